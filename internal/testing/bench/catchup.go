package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// The quiet figures leave out a new grid's first moments, which would flatter the rest.
	warmFor  = 2 * time.Second
	quietFor = 5 * time.Second
	// stuckAfter is how long a grid may show no change before a run gives up.
	stuckAfter = 2 * time.Minute
)

// CatchUp saves files while the far site is stopped, starts it, and follows the copying.
type CatchUp struct {
	Options // of the files that are saved meanwhile
	// LiveMbit of saves, in files of LiveSize, go on during the copying. They are also
	// measured beforehand, with nothing else running.
	LiveMbit    float64
	LiveSize    int
	Stop, Start func(context.Context) error // the far site
	Gauge       Gauge
}

// Run leaves the far site running, even if it fails.
func (u CatchUp) Run(ctx context.Context) (*Course, error) {
	c := &Course{Title: "catch-up", Seed: u.Seed}
	backlog, quiet, live, err := u.loads()
	if err != nil {
		return nil, err
	}
	if u.LiveMbit > 0 {
		brief, cancel := context.WithTimeout(ctx, warmFor+quietFor)
		defer cancel()
		began := time.Now().Add(warmFor)
		if err := quiet.work(brief); err != nil {
			return nil, err
		}
		c.liveFigures("quiet", quiet, began, began.Add(quietFor))
	}
	if err := u.Stop(ctx); err != nil {
		return nil, err
	}
	err = u.fallBehind(ctx, backlog)
	returned := time.Now()
	if err := cmp.Or(u.Start(context.WithoutCancel(ctx)), err); err != nil {
		return nil, err
	}
	if err := u.await(ctx, "two-site saves", func(r Reading) bool { return r.TwoSite }); err != nil {
		return nil, err
	}
	c.figure("return to two-site saves, s", time.Since(returned).Seconds())
	if err := u.follow(ctx, c, backlog, live); err != nil {
		return nil, err
	}
	return c, c.verify(ctx, backlog, quiet, live)
}

func (u CatchUp) loads() (backlog, quiet, live *load, err error) {
	if u.LiveMbit < 0 || u.LiveSize < 1 {
		return nil, nil, nil, errors.New("the live load's rate may not be below zero, and its files need a size")
	}
	o := u.Options
	o.Workers, o.Size, o.LeastSize, o.Census, o.Rate = 64, u.LiveSize, 0, false, u.LiveMbit*1e6/8/float64(u.LiveSize)
	if backlog, err = newLoad(u.Options, 0, 0); err == nil {
		quiet, err = newLoad(o, 1, 0)
	}
	if err == nil {
		live, err = newLoad(o, 2, 0)
	}
	return backlog, quiet, live, err
}

func (u CatchUp) fallBehind(ctx context.Context, backlog *load) error {
	if err := u.await(ctx, "single-site saves", func(r Reading) bool { return !r.TwoSite }); err != nil {
		return err
	}
	_, _, err := each(ctx, backlog.workers, u.Files, u.Limit, func(w *worker, n int) error { return backlog.saveOne(w, n, time.Now()) })
	return err
}

func (u CatchUp) await(ctx context.Context, what string, done func(Reading) bool) error {
	for least, since := ^uint64(0), time.Now(); time.Since(since) < stuckAfter; {
		r := u.Gauge(ctx)
		if r.Known && done(r) {
			return nil
		} else if r.Known && r.SingleSite < least {
			least, since = r.SingleSite, time.Now()
		}
		if err := sleep(ctx, readEvery/5); err != nil {
			return err
		}
	}
	return fmt.Errorf("there was no progress towards %s in %v", what, stuckAfter)
}

// follow measures from the site's rejoining until no file is single-site.
func (u CatchUp) follow(ctx context.Context, c *Course, backlog, live *load) error {
	stopRecording := record(ctx, u.Gauge)
	working, stopWork := context.WithCancel(ctx)
	var task sync.WaitGroup
	var liveErr error
	if u.LiveMbit > 0 {
		task.Go(func() { liveErr = live.work(working) })
	}
	err := u.await(ctx, "having every file at both sites", func(r Reading) bool { return r.TwoSite && r.SingleSite == 0 })
	readings := stopRecording()
	stopWork()
	task.Wait()
	if err := cmp.Or(err, liveErr); err != nil {
		return err
	}
	first, last := readings[0], readings[len(readings)-1]
	took, files := last.at.Sub(first.at), min(int(first.SingleSite), len(backlog.saves))
	c.figure("files copied", float64(files))
	c.figure("seconds", took.Seconds())
	c.figure("files a second", float64(files)/took.Seconds())
	c.figure("copied data, Mbit/s", megabits(backlog.totalSize(files), took))
	if sent := crossed(first, last); sent > 0 {
		c.figure("link, Mbit/s", megabits(sent, took))
	}
	if u.LiveMbit > 0 {
		c.liveFigures("live", live, first.at, last.at)
	}
	c.figure("failovers", float64(max(last.Epoch, first.Epoch)-first.Epoch))
	c.traceLink(readings)
	c.trace("single-site files", readings, func(_, to stamped) float64 { return float64(to.SingleSite) })
	c.traceSlowest("slowest live save, ms", readings, live)
	return nil
}

func (c *Course) liveFigures(name string, l *load, from, to time.Time) {
	bytes, latency := l.between(from, to)
	c.figure(name+" saves, Mbit/s", megabits(bytes, to.Sub(from)))
	c.figure(name+" p50, ms", latency.P50)
	c.figure(name+" p99, ms", latency.P99)
}
