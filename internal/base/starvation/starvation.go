// Package starvation measures how much of a server's time its machine withholds: time that a hypervisor
// steals, in which the process is stopped or throttled, or in which other programs have its processors.
//
// Invariant: the server's own load adds nothing to the share. Load would follow the lease to another machine, and theft does not.
//
// Why it is built this way:
//   - journal/458-starved-servers.md
//   - journal/612-theft-that-wanders.md
package starvation

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/base/wait"
)

const (
	// The process takes a few short naps now and then, and sees how late it wakes.
	nap, naps = 4 * time.Millisecond, 4
	meanRest  = 80 * time.Millisecond
	// onTime is a lateness that timers have on any machine.
	onTime = 2 * time.Millisecond

	period = time.Second
	// memory is the time in which the share moves most of the way to a new level.
	memory = 5 * time.Second
	// The share starts from zero, so for settling periods a new server would seem quieter than its neighbours.
	settling = 8
)

// InVirtualTime is for simulations, whose servers must learn nothing from the real machine.
var InVirtualTime atomic.Bool

// A Gauge follows the share of the time that is withheld. The zero value is ready to be run.
type Gauge struct {
	share, felt smoothed
	periods     atomic.Int64
}

// Settled reports whether the shares can be compared with another server's.
func (g *Gauge) Settled() bool { return g.periods.Load() >= settling }

// Shares are from 0 to 1. The first is what the server would lose at work, and the second what its present
// work loses. They differ on an idle machine, from which a hypervisor may steal half of very little.
func (g *Gauge) Shares() (share, felt float64) { return g.share.get(), g.felt.get() }

// Run measures until ctx ends.
func (g *Gauge) Run(ctx context.Context) {
	read, used := readAccounts, procs.ProcessorTime
	if InVirtualTime.Load() {
		read, used = func() accounts { return accounts{} }, func() time.Duration { return 0 }
	}
	for before := read(); ctx.Err() == nil; {
		var n napper
		for began := time.Now(); time.Since(began) < period && wait.Sleep(ctx, rand.N(2*meanRest)); {
			for range naps {
				from, usedBefore := time.Now(), used()
				wait.Sleep(ctx, nap)
				n.note(time.Since(from), before.filled(used()-usedBefore, runtime.GOMAXPROCS(0)))
			}
		}
		after := read()
		share, felt := after.since(before).withheld(n.share())
		g.share.note(share)
		g.felt.note(felt)
		g.periods.Add(1)
		before = after
	}
}

type smoothed struct{ bits atomic.Uint64 }

func (s *smoothed) get() float64 { return math.Float64frombits(s.bits.Load()) }

// note takes one period's share. A long pause is still only one period, so it cannot pass for starvation.
func (s *smoothed) note(share float64) {
	old := s.get()
	s.bits.Store(math.Float64bits(old + (share-old)*period.Seconds()/memory.Seconds()))
}

// A napper adds up some naps.
type napper struct{ lost, all time.Duration }

// note takes a nap's length, and for how long the process's own work could have kept all its processors busy meanwhile.
func (n *napper) note(took, busy time.Duration) {
	n.all += took
	if lost := took - nap - busy; lost >= onTime {
		n.lost += lost
	}
}

func (n *napper) share() float64 { return n.lost.Seconds() / max(n.all, nap).Seconds() }
