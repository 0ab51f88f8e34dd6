package meta

import (
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/catalog"
	"github.com/twinfs/twinfs/internal/config"
	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/wire"
)

const (
	valveTick = 25 * time.Millisecond
	// valveBurst is how long the rate's allowance can be saved up for.
	valveBurst = 100 * time.Millisecond
	// tinyInline is the size that rides whatever the load: it costs the journal less
	// than the record of its copies would.
	tinyInline = 256
	// settleBacklog is how many bytes may await settling before the valve narrows.
	settleBacklog = catalog.MaxUnsettled / 8
)

// A valve decides how large a save may be and still carry its contents in the
// journal. That spares the save a round trip, but costs the grid three times the
// writing. So a quiet grid takes all small saves that way, and a busy one spends
// a fixed allowance on the smallest, where it buys the most round trips.
type valve struct {
	tuning     config.Tuning
	most, rate int64 // for now; only the regulator uses them

	limit atomic.Int64 // what clients are told
	shut  atomic.Bool  // inline bytes are refused
	taken atomic.Int64 // bytes, since the last tick

	credit int64 // bytes; only adjust uses it
}

func newValve(t config.Tuning) *valve {
	v := &valve{tuning: t}
	v.fit(0)
	v.credit = v.allowance(valveBurst)
	v.limit.Store(v.most)
	return v
}

// fit narrows the valve to a link that is full at the given rate. Zero is one that has
// room. The journal is not paced, so what rides in it must be small beside the link,
// both in all and in any one burst.
func (v *valve) fit(linkRate float64) {
	v.most, v.rate = min(v.tuning.InlineBytes, catalog.MaxInline), v.tuning.InlineRate
	if linkRate > 0 {
		v.most, v.rate = min(v.most, max(int64(linkRate/8000), tinyInline)), min(v.rate, int64(linkRate/16))
	}
}

func (v *valve) allowance(d time.Duration) int64 { return int64(float64(v.rate) * d.Seconds()) }

// take reports whether a save's inline bytes are admitted. A client may not have
// heard the latest limit, so only a valve that is shut refuses.
func (v *valve) take(bytes int64) bool {
	v.taken.Add(bytes)
	return !v.shut.Load()
}

// adjust moves the limit a step, given what has happened since the last.
func (v *valve) adjust(elapsed time.Duration, unsettled uint64, canSettle bool) {
	burst := v.allowance(valveBurst)
	spare := v.allowance(elapsed) - v.taken.Swap(0)
	v.credit = min(max(v.credit+spare, -burst), burst)
	limit := v.limit.Load()
	switch {
	case v.credit < 0 && spare < 0, unsettled > settleBacklog:
		limit /= 2
	case v.credit == burst:
		limit *= 2
	}
	v.limit.Store(min(max(limit, tinyInline), v.most))
	v.shut.Store(!canSettle || v.most == 0)
}

// regulate works the valve until the office ends.
func (o *office) regulate() {
	ticker := time.NewTicker(valveTick)
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case <-o.ctx.Done():
			return
		case <-ticker.C:
		}
		var debts *wire.Debts
		err := o.View(o.ctx, func(r kv.Reader) (err error) {
			debts, err = catalog.Debts(r)
			return err
		})
		if elapsed := time.Since(last); err == nil {
			last = last.Add(elapsed)
			o.valve.fit(o.fullLinkRate())
			o.valve.adjust(elapsed, debts.UnsettledBytes, o.repairer.CanSettle(o.Sites()))
		}
	}
}

// inlineLimit returns the most bytes that this server wants to ride in a save.
func (s *server) inlineLimit() uint32 {
	o := s.office.Load()
	if o == nil || o.valve.shut.Load() {
		return 0
	}
	return uint32(o.valve.limit.Load())
}

func inlineBytes(req *wire.Request) (bytes int64) {
	for _, save := range [...]*wire.Save{req.GetSave(), req.GetCreate().GetSave()} {
		for _, u := range save.GetUploads() {
			bytes += int64(len(u.GetInline()))
		}
	}
	return bytes
}
