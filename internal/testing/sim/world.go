// Package sim runs the real membership, replication protocol, file system rules and
// catalog under a simulated clock, network and disk, and checks the promises as it goes.
//
// Everything happens on one goroutine, in an order fixed by the seed, so a seed
// replays a run exactly. The clocks drift, the network loses, repeats and reorders,
// and the disks lose what was not synced and can be emptied or rolled back.
// The stores also fill up, rot, hang, and are added and removed.
//
// journal/034-mutation-testing.md lists the broken guards that it was shown to catch.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The members, by their short names.
const (
	N1 membership.ID = iota
	N2
	S1
	S2
	W
)

var names = [membership.Voters]string{"N1", "N2", "S1", "S2", "W"}

// Weather is how badly the network and the disks behave short of a fault.
type Weather struct {
	Loss, Repeat float64 // shares of messages
	Straggle     float64 // the share that is held up for as long as seconds
	SlowSync     float64 // the share of syncs that take up to half a second

	// Detour is added to each crossing of the link. Messages then keep their order, as on a connection:
	// each that was overtaken would cost a follower a whole round trip.
	Detour time.Duration
}

// A World is one simulated grid, with its clients.
type World struct {
	Weather    Weather
	Overloaded membership.Set // the servers that say so
	Withheld   [W]float64     // the share of its time that each says its machine keeps from it
	Unfelt     float64        // the part of that which holds no work up
	Unsettled  membership.Set // those that have not yet measured it

	now    time.Duration
	events eventQueue
	issued uint64
	random *rand.Rand
	trace  io.Writer
	seal   *auth.Seal

	nodes   [membership.Voters]*node
	cut     [membership.Voters][membership.Voters]bool // from, to
	stores  [storeCount]*store
	spares  [2 * sparesPerSite]*store
	clients []*client
	quiet   bool // the clients start nothing new
	referee referee
	states  map[*wire.Record]*kv.Memory

	// crowded puts the stores on the servers' machines for the servers' calls too. Otherwise
	// a call reaches a store if the caller reaches either server at the store's site.
	crowded    bool
	deafStores bool          // heartbeats teach only a store that has no milestone
	setBack    time.Duration // how far the time of day is behind, for promotions
	noKeepers  bool          // to show what the stores' milestones cost
}

// New starts a grid with empty disks. If trace is not nil, it gets the nodes' logs.
func New(seed uint64, trace io.Writer) *World {
	w := &World{random: rand.New(rand.NewPCG(seed, 0)), trace: trace, seal: auth.NewSeal(make([]byte, 32))}
	w.referee, w.states = newReferee(w), map[*wire.Record]*kv.Memory{}
	for member := range membership.ID(membership.Voters) {
		w.nodes[member] = &node{world: w, member: member, disk: w.newDisk(), rate: 0.975 + 0.05*w.random.Float64()}
	}
	for i := range w.stores {
		w.stores[i] = newStore(w, i)
	}
	for i := range w.spares {
		w.spares[i] = newSpare(w, i)
	}
	w.Start(N1, N2, S1, S2, W)
	for i := range 4 {
		w.clients = append(w.clients, newClient(w, i))
	}
	return w
}

// Run lets time pass, or stops at the first broken promise.
func (w *World) Run(d time.Duration) { w.Until(d, func() bool { return false }) }

// Until runs until done is true, for at most limit, and reports whether it was.
func (w *World) Until(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for w.Err() == nil && !done() {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		next := heap.Pop(&w.events).(event)
		w.now = next.at
		next.do()
	}
	return w.Err() == nil
}

// Now returns the time since the world began.
func (w *World) Now() time.Duration { return w.now }

// Err returns the first promise that was broken.
func (w *World) Err() error { return w.referee.err }

// Digest sums up everything that clients were told, and when.
func (w *World) Digest() uint64 { return w.referee.digest.Sum64() }

func (w *World) after(d time.Duration, do func()) {
	w.issued++
	heap.Push(&w.events, event{at: w.now + d, order: w.issued, do: do})
}

func (w *World) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.random.Int64N(int64(hi-lo)))
}

func (w *World) chance(p float64) bool { return w.random.Float64() < p }

// carry delivers something from one machine to another, or does not.
func (w *World) carry(from, to membership.ID, deliver func()) {
	if w.cut[from][to] || w.chance(w.Weather.Loss) {
		return
	}
	for again := true; again; again = w.chance(w.Weather.Repeat) {
		delay := w.between(50*time.Microsecond, 500*time.Microsecond)
		if from.Site() != to.Site() {
			delay += 4500*time.Microsecond + w.Weather.Detour
		}
		if w.chance(w.Weather.Straggle) {
			delay += w.between(0, 4*time.Second)
		}
		if n := w.nodes[from]; n.membershipWrite > 0 || w.Weather.Detour > 0 {
			// What waited for a write leaves all at once. A connection would keep it in order.
			delay = max(delay, n.lastArrival[to]+1-w.now)
			n.lastArrival[to] = w.now + delay
		}
		w.after(delay, deliver)
	}
}

func (w *World) notef(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.3f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// logger returns a log whose lines go into the trace, with the simulated time.
func (w *World) logger(member membership.ID) *slog.Logger {
	if w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(w.trace, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			switch a.Key {
			case slog.TimeKey:
				return slog.String("t", fmt.Sprintf("%.3f", w.now.Seconds()))
			case slog.LevelKey:
				return slog.String("node", names[member])
			}
			return a
		},
	}))
}

// Primary returns the server that holds the write lease and takes changes.
func (w *World) Primary() (membership.ID, bool) {
	for _, n := range w.nodes {
		if n.availability().Writable {
			return n.member, true
		}
	}
	return 0, false
}

// Role returns what a server can do for clients just now.
func (w *World) Role(member membership.ID) wire.Availability_Role {
	return w.nodes[member].availability().Role
}

// Membership returns the newest membership that has been committed.
func (w *World) Membership() *wire.Membership { return w.referee.membership }

// Healthy reports whether every voter is caught up and every server current.
func (w *World) Healthy() bool {
	for _, n := range w.nodes {
		if n.process == nil || n.recovering() || n.member != W && !n.availability().Current(n.clock()) {
			return false
		}
	}
	_, writable := w.Primary()
	return writable && membership.InSync(w.Membership()) == membership.Servers
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}
func (q *eventQueue) Push(e any) { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
