// Package procs fits the number of processors that a node runs on to its load.
//
// A node passes each request through several goroutines. Given idle processors, Go
// wakes a thread at every one of those steps, and the request's data moves from cache to
// cache. That can cost more than the work. With no more processors than the load needs,
// the steps run back to back.
//
// Invariant: the number stays between the least that the node asks for and Most.
//
// Why it is built this way:
//   - journal/051-thread-wake-ups.md
package procs

import (
	"context"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/wait"
)

const (
	// leastMost holds however few the processors. A goroutine that waits in the kernel
	// keeps its place until the runtime notices, and with one place all else waits too.
	leastMost = 4

	// The number doubles when more than crowded of it has been in use for crowdedTicks.
	// One tick would not do, since the garbage collector fills whatever is idle. The step
	// from one to two costs the most, as there was no waking at all, so it waits longer.
	crowded      = 0.7
	crowdedAlone = 0.9
	crowdedTicks = 3
	// It falls when less than roomy has been in use, on average, over calmTime.
	roomy    = 0.4
	calmTime = time.Second

	busyTick = 15 * time.Millisecond
	idleTick = 100 * time.Millisecond
	idle     = 0.05 // of one processor
	// With ample processors a node can carry a sudden load for a while. So under a light
	// one it seldom looks, since waking up for that would be much of its work.
	ample = 4
	light = 0.5
)

// Most returns how many goroutines may ever run at once. Size pools by it.
var Most = sync.OnceValue(func() int {
	if !chosenByOperator() && runtime.GOMAXPROCS(0) < leastMost {
		runtime.GOMAXPROCS(leastMost)
	}
	return runtime.GOMAXPROCS(0)
})

func chosenByOperator() bool { return os.Getenv("GOMAXPROCS") != "" }

// Fit follows the load until stop is called. An operator's GOMAXPROCS is left alone.
func Fit(least int) (stop func()) { return fit(least, least >= ample) }

// Huddle is Fit for one of many nodes on a machine. It starts from one processor, and
// would rather be slow to take more than wake often.
func Huddle() (stop func()) { return fit(1, true) }

func fit(least int, unhurried bool) (stop func()) {
	if chosenByOperator() || least >= Most() {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var follower sync.WaitGroup
	follower.Go(func() { follow(ctx, &governor{least: least, most: Most(), now: least}, unhurried) })
	return func() {
		cancel()
		follower.Wait()
	}
}

// bulkProcs is about how many processors a long stream of contents, or a crowd of callers, keeps busy.
const bulkProcs = 8

var expected = wait.NewNotifier()

// Expect says that a long stream of contents is passing, or that a crowd has come. To find that out from the load would take a third of a second.
func Expect() { expected.Notify() }

// pause sleeps for a tick, and takes more processors meanwhile if a stream is expected.
func pause(ctx context.Context, g *governor, tick time.Duration) bool {
	for timer := time.After(tick); ; {
		select {
		case <-expected:
			g.now, g.spent, g.span = max(g.now, min(bulkProcs, g.most)), 0, 0
			runtime.GOMAXPROCS(g.now)
		case <-timer:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

func follow(ctx context.Context, g *governor, unhurried bool) {
	defer runtime.GOMAXPROCS(g.most)
	runtime.GOMAXPROCS(g.now)
	at, used := time.Now(), ProcessorTime()
	for tick := busyTick; pause(ctx, g, tick); {
		elapsed, more := time.Since(at), ProcessorTime()-used
		at, used = at.Add(elapsed), used+more
		load := more.Seconds() / elapsed.Seconds()
		runtime.GOMAXPROCS(g.next(load, elapsed))
		switch {
		case unhurried && load < light:
			tick = wait.Lull(wait.LullEvery)
		case load < idle:
			tick = idleTick
		default:
			tick = busyTick
		}
	}
}

// ProcessorTime returns what all the process's threads have used.
func ProcessorTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // every Linux has this clock
	return time.Duration(t.Nano())
}

type governor struct {
	least, most, now int
	strained         int // ticks in a row
	spent, span      float64
}

// next takes how many processors were busy, on average, and returns how many to have.
func (g *governor) next(load float64, elapsed time.Duration) int {
	share := load / float64(g.now)
	g.strained++
	if share <= crowded || g.now == 1 && share <= crowdedAlone {
		g.strained = 0
	}
	g.spent, g.span = g.spent+share*elapsed.Seconds(), g.span+elapsed.Seconds()
	switch {
	case g.strained >= crowdedTicks:
		g.now = min(2*g.now, g.most)
	case g.span < calmTime.Seconds():
		return g.now
	case g.spent < roomy*g.span:
		g.now = max(g.now*2/3, g.least)
	}
	g.strained, g.spent, g.span = 0, 0, 0
	return g.now
}
