package meta

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

const (
	probeEvery = 100 * time.Millisecond
	// longQueue is a wait in Go's run queue that only an excess of work explains.
	longQueue = 20 * time.Millisecond
	// A server is overloaded if so many of its last probesKept probes met a long queue. One may have met a pause of the whole process.
	longQueues, probesKept = 3, 16
)

// An overloadGauge tells a server that is slow because of its load from one that is faulty.
// It times a trip through Go's run queue, which is short in a process that is stopped, or waits for its disk.
type overloadGauge struct {
	long atomic.Uint32 // has a bit for each of the last probes
}

func (g *overloadGauge) run(ctx context.Context) {
	for wait.Sleep(ctx, probeEvery/2+rand.N(probeEvery)) { // out of step with any regular pause
		began := time.Now()
		runtime.Gosched()
		g.note(time.Since(began))
	}
}

func (g *overloadGauge) note(queued time.Duration) {
	long := g.long.Load() << 1 % (1 << probesKept)
	if queued >= longQueue {
		long++
	}
	g.long.Store(long)
}

func (g *overloadGauge) overloaded() bool { return bits.OnesCount32(g.long.Load()) >= longQueues }
