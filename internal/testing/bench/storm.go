package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// The users beside the storm's own. Only root can act as them.
const (
	bystanderUID = 60001
	rivalUID     = 60002
)

// Storm is many writers saving large files flat out, while a bystander saves small ones.
type Storm struct {
	Options           // of the writers. None starts a file after Limit
	Bystander float64 // files of 4 KiB a second, through the last mount, which the writers use only if it is alone
	Rivals    int     // writers of a second user
	AsOthers  bool    // the bystander and the rivals have users of their own
	// AtPeak, if set, is called halfway to Limit. Saves may fail from then on.
	AtPeak func(context.Context) error
	Gauge  Gauge
}

// Run raises the storm, and then reads everything back.
func (s Storm) Run(ctx context.Context) (*Course, error) {
	writers, rivals, bystander, err := s.loads()
	if err != nil {
		return nil, err
	}
	stopRecording := record(ctx, s.Gauge)
	blowing, calm := context.WithTimeout(ctx, s.Limit)
	defer calm()
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	var large, rest sync.WaitGroup
	var errs [3]error
	var peakErr error
	large.Go(func() { errs[0] = writers.work(blowing) })
	large.Go(func() { errs[1] = rivals.work(blowing) })
	rest.Go(func() { errs[2] = bystander.work(watching) })
	if s.AtPeak != nil {
		rest.Go(func() {
			if peakErr = sleep(watching, s.Limit/2); peakErr == nil {
				peakErr = s.AtPeak(ctx)
			}
		})
	}
	large.Wait()
	stopWatching()
	readings := stopRecording()
	rest.Wait()
	if err := cmp.Or(errs[:]...); err != nil && (s.AtPeak == nil || peakErr != nil) {
		return nil, fmt.Errorf("storm with seed %d: %w", s.Seed, err)
	}
	if err := cmp.Or(peakErr, sleep(ctx, s.Settle), ctx.Err()); err != nil {
		return nil, err
	}
	c := s.sumUp(readings, writers, rivals, bystander)
	return c, c.verify(ctx, writers, rivals, bystander)
}

func (s Storm) loads() (writers, rivals, bystander *load, err error) {
	if s.Bystander <= 0 || s.Rivals < 0 || s.Rivals > 0 && !s.AsOthers {
		return nil, nil, nil, errors.New("the bystander's rate must be above zero, and only root can have rivals")
	}
	rivalUser, smallUser := 0, 0
	if s.AsOthers {
		rivalUser, smallUser = rivalUID, bystanderUID
	}
	o := s.Options
	o.On = s.On[:max(len(s.On)-1, min(len(s.On), 1))]
	if writers, err = newLoad(o, 0, 0); err != nil {
		return nil, nil, nil, err
	}
	o.Workers, o.Dirs = max(s.Rivals, 1), max(s.Rivals, 1)
	if rivals, err = newLoad(o, 1, rivalUser); err != nil {
		return nil, nil, nil, err
	}
	rivals.workers = rivals.workers[:s.Rivals]
	o.On, o.Workers, o.Dirs, o.Rate, o.Size, o.LeastSize = s.On[len(s.On)-1:], 16, 16, s.Bystander, 4<<10, 0
	bystander, err = newLoad(o, 2, smallUser)
	return writers, rivals, bystander, err
}

func (s Storm) sumUp(readings []stamped, writers, rivals, bystander *load) *Course {
	c := &Course{Title: "storm", Seed: s.Seed}
	first, last := readings[0], readings[len(readings)-1]
	own, latency := writers.between(first.at, last.at)
	others, _ := rivals.between(first.at, last.at)
	_, small := bystander.between(first.at, time.Now())
	c.figure("seconds", last.at.Sub(first.at).Seconds())
	c.figure("files confirmed", float64(len(writers.saves)+len(rivals.saves)))
	c.figure("file data, Mbit/s", megabits(own+others, last.at.Sub(first.at)))
	if sent := crossed(first, last); sent > 0 && own > 0 {
		c.figure("link bytes for each file byte", float64(sent)/float64(own+others))
	}
	c.figure("median file, s", latency.P50/1000)
	c.figure("bystander p50, ms", small.P50)
	c.figure("bystander p99, ms", small.P99)
	if s.Rivals > 0 {
		own, _ := writers.between(first.at, first.at.Add(s.Limit))
		others, _ := rivals.between(first.at, first.at.Add(s.Limit))
		c.figure("rivals' share until the limit, %", 100*float64(others)/float64(max(own+others, 1)))
	}
	if s.AtPeak != nil {
		c.figure("saves that failed", float64(len(writers.failed)+len(rivals.failed)+len(bystander.failed)))
	}
	if first.Known {
		var singleSite, epoch uint64
		for _, r := range readings {
			if epoch = max(epoch, r.Epoch); s.AtPeak == nil || r.at.Sub(first.at) < s.Limit/2 {
				singleSite = max(singleSite, r.SingleSite)
			}
		}
		c.figure("most single-site files", float64(singleSite))
		c.figure("failovers", float64(epoch-first.Epoch))
	}
	c.traceLink(readings)
	c.trace("files confirmed", readings, func(_, to stamped) float64 {
		_, so := writers.between(first.at, to.at)
		return float64(so.Count)
	})
	c.traceSlowest("bystander's slowest save, ms", readings, bystander)
	return c
}
