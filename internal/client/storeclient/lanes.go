package storeclient

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// One connection is decrypted by one processor, has one window, and slows down as a whole for each lost packet.
// So large transfers to and from a store spread over several, its lanes. See journal/478-lanes.md and journal/531-lanes-leave-grpc.md.
const (
	// nearLanes is enough for a store on the local network. A distant one gets wire.MaxLanes.
	nearLanes = 3
	// Each sizes.FirstWindow that moves within quickSpell earns another lane. On a narrower path more would only queue.
	quickSpell = time.Second
	// lanesLast is how long they are used after the last such spell.
	lanesLast = time.Minute
	// lanesRest is how long they are not used after one has failed an upload.
	lanesRest = 10 * time.Second
	// maxLaneStreams bounds the streams that all uploads to a store have on its lanes. Further uploads keep to one lane each.
	maxLaneStreams = 8 * wire.MaxLanes
)

// lanes are the connections for one store's large transfers. They connect as they are earned, and nothing waits for one that is not ready.
type lanes struct {
	all     [wire.MaxLanes]lane
	bulk    lane // the peer's connection of that name, for when none is
	pulse   *transport.Pulse
	streams atomic.Int32

	mu         sync.Mutex
	earned     int
	turn       int
	moved      uint64 // since spellBegan
	spellBegan time.Time
	lastEarned time.Time
	failed     time.Time
}

type lane struct {
	conn *transport.Lane
	wire.StoreClient
	blocks wire.BlocksClient
	load   atomic.Int32 // reads, and uploads' own streams
}

// carried counts the bytes of a large transfer.
func (l *lanes) carried(bytes int) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.spellBegan) > quickSpell {
		l.spellBegan, l.moved = now, 0
	}
	if l.moved += uint64(bytes); l.moved < sizes.FirstWindow {
		return
	}
	most := wire.MaxLanes
	if l.pulse.IsNearby() {
		most = nearLanes
	}
	l.earned, l.spellBegan, l.moved, l.lastEarned = min(max(l.earned+1, 2), most), now, 0, now
	for i := range l.earned {
		l.all[i].conn.Connect()
	}
}

// rest follows the failure of a lane. Whatever ails it, the next attempt must not meet that again.
func (l *lanes) rest() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failed = time.Now()
}

// width returns how many lanes are worth using just now.
func (l *lanes) width() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.lastEarned) > lanesLast || time.Since(l.failed) < lanesRest {
		return 0
	}
	return l.earned
}

func (l *lanes) isReady(i int) bool { return l.all[i].conn.Ready() }

// take returns the lane with the least load, which it raises. Equals take turns, and so all stay warm.
func (l *lanes) take() *lane {
	width := l.width()
	l.mu.Lock()
	defer l.mu.Unlock()
	var best *lane
	l.turn++
	for n := range width {
		if i := (l.turn + n) % width; l.isReady(i) && (best == nil || l.all[i].load.Load() < best.load.Load()) {
			best = &l.all[i]
		}
	}
	best = cmp.Or(best, &l.bulk)
	best.load.Add(1)
	return best
}

// takeForUpload returns the bulk connection if that is idle, and otherwise a lane.
// So a lone writer's files all begin on one connection, whose window is wide by the second.
func (l *lanes) takeForUpload() *lane {
	if l.bulk.load.CompareAndSwap(0, 1) {
		return &l.bulk
	}
	return l.take()
}

func (l *lane) release() { l.load.Add(-1) }
