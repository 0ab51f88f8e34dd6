package disk

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	scrubPage = 128
	// seekBytes is the least that a read is charged, so that tiny copies are paced too.
	seekBytes = 32 << 10
	// scrubSaveEvery bounds the work that a crash makes the scrub repeat.
	scrubSaveEvery = time.Minute
)

// ScrubPace says how fast a scrub goes.
type ScrubPace struct {
	// Period is how long a pass may take, however much the disk holds. Zero is no limit.
	Period time.Duration
	// MinRate, in bytes a second, makes short work of a disk that holds little.
	MinRate int64
	// Rest is the pause between passes.
	Rest time.Duration
}

func (p ScrubPace) rate(s summary) float64 {
	if p.Period <= 0 {
		return float64(p.MinRate)
	}
	return max(float64(p.MinRate), float64(s.used+s.copies*seekBytes)/p.Period.Seconds())
}

// scrubState has times in Unix milliseconds, or zero if there is no such time.
type scrubState struct {
	began   uint64 // the pass that is under way
	after   uint64 // the last serial that it has verified
	covered uint64 // when the last whole pass began
	ended   uint64 // and ended
}

func (s scrubState) encode() []byte { return encodeValue(s.began, s.after, s.covered, s.ended) }

// The scrubber verifies every copy in turn, and keeps its place in the index.
type scrubber struct {
	copies  *copySet
	covered atomic.Int64 // a copy of scrubState.covered, to be read without the disk
}

func (s *scrubber) load() (state scrubState, err error) {
	_, err = s.copies.index.load(key(keyScrub), &state.began, &state.after, &state.covered, &state.ended)
	s.covered.Store(int64(state.covered))
	return state, err
}

func (s *scrubber) save(state scrubState) error {
	s.covered.Store(int64(state.covered))
	return s.copies.index.update(func(u *update) error {
		u.set(key(keyScrub), state.encode())
		u.backlog.unlogged = true
		return nil
	})
}

// Scrub waits until a pass is due, and verifies every copy once. A pass that was
// interrupted, even by a restart, goes on at once from where it had got to.
func (d *Disk) Scrub(ctx context.Context, pace ScrubPace) error {
	return d.during(ctx, func(ctx context.Context, v *volume) error {
		state, err := v.scrubber.load()
		if err != nil {
			return err
		}
		if state.began == 0 {
			rested := max(time.Since(time.UnixMilli(int64(state.ended))), 0) // the clock may have been set back
			if rested < pace.Rest && !wait.Sleep(ctx, pace.Rest-rested) {
				return ctx.Err()
			}
			state.began = uint64(time.Now().UnixMilli())
		}
		err = v.scrubber.pass(ctx, pace, &state, &d.scrubbed)
		if err == nil {
			state = scrubState{covered: state.began, ended: uint64(time.Now().UnixMilli())}
		}
		return errors.Join(err, v.scrubber.save(state))
	})
}

func (s *scrubber) pass(ctx context.Context, pace ScrubPace, state *scrubState, read *atomic.Int64) error {
	// The burst lets it make up for the moments when the disk is busy with others.
	limiter := rate.NewLimiter(0, 16*verifyStep)
	charge := func(bytes int) error {
		read.Add(int64(bytes))
		return limiter.WaitN(ctx, max(bytes, seekBytes))
	}
	through, saved := s.copies.index.summarize().lastSerial, time.Now()
	for more := true; more; {
		var copies []Copy
		var err error
		if copies, more, err = s.copies.index.list(state.after, through, scrubPage); err != nil {
			return err
		}
		limiter.SetLimit(rate.Limit(pace.rate(s.copies.index.summarize())))
		for _, c := range copies {
			if err := s.copies.verify(c.Name, charge); err != nil && !errors.Is(err, wire.NotFound) && !errors.Is(err, wire.Damaged) {
				return err
			}
			state.after = c.Serial
			if time.Since(saved) > scrubSaveEvery {
				if err := s.save(*state); err != nil {
					return err
				}
				saved = time.Now()
			}
		}
	}
	return nil
}

// Scrubbed returns how many bytes scrubs have read since Open.
func (d *Disk) Scrubbed() int64 { return d.scrubbed.Load() }

// ScrubAge returns a time within which every copy has been written or verified. That is
// not known after a rebuild of the index, until a whole pass has been made.
func (d *Disk) ScrubAge() (age time.Duration, known bool) {
	v := d.volume.Load()
	if v == nil || v.scrubber.covered.Load() == 0 {
		return 0, false
	}
	return max(time.Since(time.UnixMilli(v.scrubber.covered.Load())), 0), true
}
