package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A node is a voter's machine.
type node struct {
	world   *World
	member  membership.ID
	rate    float64 // of its clock
	disk    *disk
	backup  *disk
	stalled bool     // its journal's syncs do not finish
	hung    bool     // nor do its writes of the membership
	process *process // nil while it is down

	membershipWrite time.Duration                    // how long a write of the membership takes
	journalSync     time.Duration                    // added to each
	lastArrival     [membership.Voters]time.Duration // of what it has sent to each, while those are slow

	lastCurrentRead time.Duration // when a client last had an unflagged answer from it
}

// A process is one life of a node's server, and the Host of its core.
type process struct {
	*node
	began   time.Duration
	replica *replication.Replica // or, at the witness:
	voter   *membership.Voter

	paused  bool
	backlog []func()
	syncing bool
	leftOut bool // as the last Append said
	reading bool // a change is stuck in a read, and no other can run
	waiters []waiter
	upkeep  *upkeep // nil unless it is primary
}

func (n *node) clock() time.Duration {
	if n.process == nil {
		return 0
	}
	return time.Second + time.Duration(float64(n.world.now-n.process.began)*n.rate)
}

func (n *node) availability() replication.Availability {
	if n.process == nil || n.process.replica == nil {
		return replication.Availability{}
	}
	return n.process.replica.Availability(n.clock())
}

func (n *node) recovering() bool {
	if n.member == W {
		return n.process.voter.Recovering()
	}
	return n.process.replica.Recovering()
}

func (n *node) start() {
	w := n.world
	p := &process{node: n, began: w.now}
	n.process = p
	var err error
	if boot, log := w.random.Uint64()|1, w.logger(n.member); n.member == W {
		p.voter, err = membership.New(membership.Config{ID: W, Boot: boot, Saved: n.disk.membership, Log: log}, p, n.clock())
	} else {
		p.replica, err = replication.New(replication.Config{
			ID: n.member, Boot: boot, Saved: n.disk.membership, Names: names, Past: w.past, Stores: p, Log: log,
			Overloaded: func() bool { return w.Overloaded.Has(n.member) },
			Withheld:   gauge{w, n.member},
		}, n.disk, p, n.clock())
	}
	if err != nil {
		w.referee.fatalf("%s cannot start: %v", names[n.member], err)
	}
	p.after(w.between(0, membership.Tick), p.tick)
}

// crash stops the process, and loses some of what it had not synced.
func (n *node) crash() {
	w, d := n.world, n.disk
	n.process = nil
	keep := d.synced + w.random.Uint64N(d.end()-d.synced+1)
	n.disk = d.image(keep, max(d.first-1, d.committed-min(d.committed, w.random.Uint64N(4))))
	w.referee.noteSynced(n.member, n.disk)
}

// run does something in the process, when and if it is running.
func (p *process) run(do func()) {
	switch {
	case p.process != p:
	case p.paused:
		p.backlog = append(p.backlog, do)
	default:
		do()
		p.settle()
	}
}

func (p *process) after(d time.Duration, do func()) { p.world.after(d, func() { p.run(do) }) }

func (p *process) tick() {
	if p.voter != nil {
		p.voter.Tick(p.clock())
	} else {
		p.replica.Tick(p.clock())
	}
	p.after(membership.Tick, p.tick)
}

// settle follows up on whatever the core has just done.
func (p *process) settle() {
	w := p.world
	if p.voter != nil {
		if err := p.voter.Err(); err != nil {
			w.referee.fatalf("the witness stopped: %v", err)
		}
		return
	}
	if err := p.replica.Err(); errors.Is(err, replication.ErrDiverged) && w.referee.forced {
		w.notef("%s sets its journal aside", names[p.member])
		saved := p.disk.membership
		p.disk = w.newDisk()
		p.disk.membership = saved
		p.start()
		return
	} else if err != nil {
		w.referee.fatalf("%s stopped: %v", names[p.member], err)
	}
	w.referee.inspect(p.node)
	p.followEpoch()
	p.answerWaiters()
	if !p.syncing && !p.stalled && p.disk.synced < p.disk.end() {
		p.sync()
	}
}

func (p *process) sync() {
	w := p.world
	delay := w.between(100*time.Microsecond, 3*time.Millisecond)
	if w.chance(w.Weather.SlowSync) {
		delay = w.between(0, 500*time.Millisecond)
	}
	epoch, seq := p.disk.Last()
	p.syncing = true
	p.after(delay+p.journalSync, func() {
		p.syncing = false
		if p.disk.has(epoch, seq) {
			p.disk.synced = max(p.disk.synced, seq)
			w.referee.noteSynced(p.member, p.disk)
			p.replica.Synced(p.clock())
		}
	})
}

func (p *process) Send(to membership.ID, m *wire.PeerMessage) {
	p.world.carry(p.member, to, func() {
		if peer := p.world.nodes[to].process; peer != nil {
			peer.run(func() { peer.step(m) })
		}
	})
}

func (p *process) step(m *wire.PeerMessage) {
	if m.Append != nil {
		if m.Append.LeftOut && !p.leftOut && p.disk.whole {
			p.disk.checkpointed = append(slices.Clip(p.disk.checkpointed), p.disk.end())
		}
		p.leftOut = m.Append.LeftOut
	}
	if p.voter != nil {
		p.voter.Step(p.clock(), m)
	} else {
		p.replica.Step(p.clock(), m)
	}
}

func (p *process) SaveMembership(log *wire.MembershipLog) {
	delay := p.membershipWrite
	if p.world.chance(10 * p.world.Weather.SlowSync) {
		delay += p.world.between(0, 500*time.Millisecond)
	}
	p.after(delay, func() { p.finishWrite(log) })
}

func (p *process) finishWrite(log *wire.MembershipLog) {
	if p.hung {
		p.after(membership.Tick, func() { p.finishWrite(log) })
		return
	}
	p.disk.membership = log
	p.world.referee.noteMembership(p.member, log.Base.Membership)
	if p.voter != nil {
		p.voter.Saved(p.clock(), nil)
	} else {
		p.replica.Saved(p.clock(), nil)
	}
}

func (p *process) Fetch(follower membership.ID, from uint64, _ int) {
	records := p.disk.read(from)
	p.after(p.world.between(0, 5*time.Millisecond), func() { p.replica.Fetched(p.clock(), follower, from, records) })
}

func (p *process) Restore(from membership.ID) {
	w, source := p.world, p.world.nodes[from]
	p.disk.truncate(p.disk.committed)
	state := source.disk.image(source.disk.committed, source.disk.committed)
	p.after(w.between(10*time.Millisecond, time.Second), func() {
		if source.process != nil && !w.cut[from][p.member] && !w.cut[p.member][from] && state.end() >= p.disk.end() {
			state.membership, state.whole, state.first, state.retained = p.disk.membership, p.disk.whole, state.end()+1, p.disk.retained
			state.full, state.suspect = p.disk.full, p.disk.suspect
			*p.disk = *state
			w.referee.noteSynced(p.member, p.disk)
		}
		p.replica.Restored(p.clock())
	})
}

func (p *process) CopyNeighbour() { p.Restore(p.member.Neighbour()) }

func (p *process) OpenEpoch(r *wire.Membership) ([]byte, error) {
	tx := kv.NewDraft(p.disk.view())
	namespace.Format(tx, int64(p.world.now), namespace.OpenRoot)
	last, _ := p.disk.Last()
	if err := namespace.RecoverFromForce(tx, replication.ForcedSince(r, last), r.ForcedEpoch); err != nil {
		return nil, err
	}
	// The stores' first lives begin with the grid, so that their numbers are known.
	for i := 0; i < storeCount && p.disk.end() == 0; i++ {
		s := p.world.stores[i]
		if _, err := catalog.Register(tx, s.name(), s.site(), &wire.RegisterStore{Boot: 1, Capacity: 1 << 40, Free: 1 << 40}); err != nil {
			return nil, err
		}
	}
	return tx.Changes(), nil
}

func (p *process) WallTime() time.Time { return time.Unix(0, int64(p.world.now-p.world.setBack)) }

type gauge struct {
	world  *World
	member membership.ID
}

func (g gauge) Settled() bool { return !g.world.Unsettled.Has(g.member) }

func (g gauge) Shares() (share, felt float64) {
	share = g.world.Withheld[g.member]
	return share, share * (1 - g.world.Unfelt)
}
