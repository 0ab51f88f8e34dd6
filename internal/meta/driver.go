package meta

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/admission"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/primary"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// availability is a replication.Availability, published for goroutines that take no lock.
type availability struct {
	replication.Availability
	// edition rises when anything but the end of the lease changes.
	edition uint64
}

type outgoing struct {
	to      membership.ID
	message *wire.PeerMessage
}

// A driver runs the replica, which is for one caller at a time. It publishes the outcome of
// each step, and starts and stops the server's primaries.
type driver struct {
	holder       *voter.Process
	fail         func(error) // stops the server
	startPrimary func(epoch uint64) *primary.Primary

	availability atomic.Pointer[availability]
	membership   atomic.Pointer[wire.Membership]
	lastWhole    atomic.Int64
	flagged      atomic.Bool                     // an answer has been flagged since the replica last asked
	news         wait.Notifier                   // rings when the availability's edition rises
	primary      atomic.Pointer[primary.Primary] // nil unless the server is primary
	commits      commitWatch
	revocations  promotionList

	mu          sync.Mutex
	replica     *replication.Replica // nil before it starts and after it stops
	cacheLeases primary.CacheLeases  // of the present primary, or the last
	promoter    string               // the serial of the credential that last ordered a promotion here, which that spares
	outbox      []outgoing           // what the present step has sent
	lags        [membership.Witness]lagGauge
	ticked      time.Duration
	tickGap     monitor.Peak
}

// step gives the replica one input, and carries out what follows from it.
func (d *driver) step(input func(*replication.Replica, time.Duration)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.replica == nil {
		return
	}
	now := d.holder.Now()
	bug := invariant.Run(func() {
		input(d.replica, now)
		if err := d.replica.Err(); err != nil {
			d.fail(err)
		}
		d.publish(now)
		d.commits.advance(d.replica.AtBothSites())
	})
	if bug != nil {
		d.abandonReplica(bug)
		return
	}
	for _, out := range d.outbox {
		d.holder.Send(out.to, out.message)
	}
	clear(d.outbox)
	d.outbox = d.outbox[:0]
}

// abandonReplica stops a server whose replica was left half way through a step. It takes no
// further input, and nothing that the step produced is sent. To the others that is a crash.
func (d *driver) abandonReplica(bug error) {
	d.replica, d.outbox = nil, nil
	old := d.availability.Load()
	d.availability.Store(&availability{replication.Availability{Epoch: old.Epoch, Primary: old.Primary, Sites: old.Sites}, old.edition + 1})
	d.fail(bug)
}

// request is step for an input that can be refused, as all are by a server that is stopping.
func (d *driver) request(input func(*replication.Replica, time.Duration) error) error {
	var err error = wire.WrongServer
	d.step(func(r *replication.Replica, now time.Duration) { err = input(r, now) })
	return err
}

// publish brings the primary and the availability into line with the replica.
func (d *driver) publish(now time.Duration) {
	d.membership.Store(d.replica.Membership())
	epoch := d.replica.ServingEpoch()
	if p := d.primary.Load(); p != nil && p.Epoch() != epoch {
		p.Stop()
		d.primary.Store(nil)
	}
	if d.primary.Load() == nil && epoch != 0 {
		p := d.startPrimary(epoch)
		d.primary.Store(p)
		d.cacheLeases = p.CacheLeases()
	}

	old, next := d.availability.Load(), d.replica.Availability(now)
	if next.Role > wire.Availability_STALE && next.Current(now) && membership.InSync(d.replica.Membership()) == membership.Servers {
		d.lastWhole.Store(int64(now))
	}
	if old == nil {
		d.availability.Store(&availability{next, 0})
		return
	}
	renewed := old.Availability
	renewed.Until, renewed.Misled = next.Until, next.Misled
	switch {
	case old.Availability == next:
	case renewed == next:
		d.availability.Store(&availability{next, old.edition})
	default:
		d.availability.Store(&availability{next, old.edition + 1})
		d.news.Notify()
	}
}

func (d *driver) setReplica(r *replication.Replica) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.replica = r
	if r != nil {
		d.publish(d.holder.Now())
	}
}

// tick sends the heartbeats that keep the write lease, so it must take no lock that clients queue on.
func (d *driver) tick() {
	d.step(func(r *replication.Replica, now time.Duration) {
		d.tickGap.Note(now, now-cmp.Or(d.ticked, now))
		d.ticked = now
		// A follower that has stopped sends no acknowledgement at which its lag could be noted.
		for follower := range membership.Servers.All() {
			d.lags[follower].peak.Note(now, r.Lag(now, follower))
		}
		r.Tick(now)
	})
}

// deliver gives the replica a peer's message.
func (d *driver) deliver(m *wire.PeerMessage) {
	d.step(func(r *replication.Replica, now time.Duration) {
		if m.Ack != nil {
			d.noteLag(r, now, membership.ID(m.From))
		}
		r.Step(now, m)
	})
}

// endCacheLeases is for the replica, which must not hand over while a client has one.
func (d *driver) endCacheLeases(now time.Duration) (end time.Duration) {
	if d.cacheLeases == nil {
		return 0
	}
	return d.cacheLeases.Close(now)
}

// Begin implements primary.Replica.
func (d *driver) Begin(epoch uint64) (sites wire.Sites, err error) {
	err = wire.WrongServer
	d.step(func(r *replication.Replica, now time.Duration) { sites, err = r.Begin(now, epoch) })
	return sites, err
}

// Propose implements primary.Replica.
func (d *driver) Propose(epoch uint64, changes []byte, touched []uint64) (seq uint64, at time.Duration, err error) {
	err = wire.WrongServer
	d.step(func(r *replication.Replica, now time.Duration) {
		at, err = now, wire.Deposed // which stands if the step is abandoned half way
		seq, err = r.Propose(now, epoch, changes, touched...)
	})
	return seq, at, err
}

// Availability implements primary.Replica.
func (d *driver) Availability() *replication.Availability { return &d.availability.Load().Availability }

// Membership implements primary.Replica.
func (d *driver) Membership() *wire.Membership { return d.membership.Load() }

// LastWhole implements primary.Replica.
func (d *driver) LastWhole() time.Duration { return time.Duration(d.lastWhole.Load()) }

// Milestone implements primary.Replica.
func (d *driver) Milestone(epoch uint64) (milestone *wire.Milestone) {
	d.step(func(r *replication.Replica, _ time.Duration) { milestone = r.Milestone(epoch) })
	return milestone
}

// AwaitStep implements primary.Replica.
func (d *driver) AwaitStep() {
	d.mu.Lock()
	defer d.mu.Unlock()
}

// stillCurrent reports whether the lease under which a read began covers it yet.
// The time is read first, so a pause between the two can only refuse.
func (d *driver) stillCurrent(before *availability) bool {
	now, after := d.holder.Now(), d.availability.Load()
	return after.edition == before.edition && after.Current(now)
}

// describe is the availability as clients are told it.
func (d *driver) describe(st *availability, l *metadb.DB) *wire.Availability {
	inline := d.inlineLimits()
	described := &wire.Availability{
		Role: st.Role, Epoch: st.Epoch, Primary: d.holder.Names()[st.Primary], Sites: uint32(st.Sites),
		Writable: st.Writable, Saves: st.Saves, LeftOut: st.LeftOut, Marooned: st.Marooned,
		InlineLimit: inline.Small, MiddlingLimit: inline.Middling, InlineBurst: inline.Burst, Full: st.Full,
		Lagging:         st.Lagging,
		DiskHungSeconds: uint32(d.holder.Disk.Waited() / time.Second),
	}
	if st.Role > wire.Availability_STALE && !st.Current(d.holder.Now()) {
		described.Role, described.Writable = wire.Availability_STALE, false
	}
	// Clients compare only stale servers by these. Both take the journal's lock, on which a crowd's pings would hold up the sequencer.
	if described.Role <= wire.Availability_STALE {
		epoch, seq := l.Last()
		described.Position, described.Checkpoints = &wire.Position{Epoch: epoch, Seq: seq}, l.Checkpoints.Ends()
	}
	return described
}

// standing is the availability as it is told to clients that wait to connect.
func (d *driver) standing() transport.Standing {
	switch st := d.availability.Load(); {
	case st.Role <= wire.Availability_STALE || !st.Current(d.holder.Now()):
		return transport.Running
	case st.Writable:
		return transport.Writable
	}
	return transport.Current
}

// inlineLimits returns the most bytes that this server wants a save to carry inline.
func (d *driver) inlineLimits() admission.Limits {
	if p := d.primary.Load(); p != nil {
		return p.InlineLimits()
	}
	return admission.Limits{}
}
