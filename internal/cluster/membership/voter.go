package membership

import (
	"cmp"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Host does a voter's I/O. It must not call back into the voter.
type Host interface {
	// Send may lose the message, and must not wait.
	Send(to ID, m *wire.PeerMessage)
	// SaveMembership writes the log in the background, and calls Saved once it is on disk.
	SaveMembership(*wire.MembershipLog)
}

// Config is what a voter starts from.
type Config struct {
	ID ID
	// Boot is random, not zero, and new at each start.
	Boot uint64
	// Saved is what the disk holds: nil if it is empty.
	Saved *wire.MembershipLog
	// Journal describes this server's journal to the others. The witness has none.
	Journal func() *wire.JournalState
	// Past returns what the stores say of the grid's past. The witness cannot ask them, and has none.
	Past func() Past
	// Stores, likewise, is the way to their milestones.
	Stores Stores
	Log    *slog.Logger
}

// Past is the stores' word on whether the grid has ever had a primary. To the voters, a new
// grid looks just like one in which they have all lost their disks.
type Past int32

const (
	PastUnknown Past = iota // some have yet to answer
	NoPast                  // all have answered, and none has been in use
	SomePast
)

// A Voter is one server's part, or the witness's, in the membership. Its methods take the time on a
// monotonic clock that is above zero, and are for one caller at a time.
type Voter struct {
	Config
	host Host
	err  error // the disk failed, and the voter has stopped for good

	log  raftLog // all that it keeps on disk, but for the conflict
	disk saver
	raft *raft.RawNode // nil until needed, and whenever the log has changed under it

	trust    trust
	forcing  bool           // an operator is promoting this server; see Force
	excuse   *excuse        // nil unless it has caught up only for the sake of such an order
	conflict *wire.Conflict // the last that it has heard of, which may have been resolved
	inquiry  inquiry

	peers     [Voters]peer   // by ID; of its own, only granted is used
	highWater *wire.Position // see HighWater
	toWitness *wire.Position // the last that Witnessed has hurried to the witness
	nextBeat  time.Duration  // when it next gossips to all, news or not

	promise  promise   // its share of some primary's lease, which may be its own
	ownLease ownLease  // its side of the lease, if it is the primary
	proposal *proposal // nil unless it is proposing a membership
	// deferUntil is when it may next start an election. Another's is under way until then.
	deferUntil time.Duration
}

// trust is how far a voter's log can be relied on to hold all that it has ever agreed to.
//
//	starts with a saved log ──▶ recovering ──────┐ enough voters have
//	                                             ├───────────────────▶ caughtUp
//	starts with none ─────────▶ recoveringBlank ─┘ told it their logs
type trust int

const (
	// recovering: its disk may be old. It gossips and learns, but does not vote, acknowledge or
	// grant. Its log counts toward another's recovery only beside better evidence: see enough.
	recovering trust = iota
	// recoveringBlank: likewise, but its log is known to be no evidence of anything.
	recoveringBlank
	// caughtUp: it takes its full part, and saves each change before it speaks of it.
	caughtUp
)

// peer is what a voter knows of another.
type peer struct {
	// The last message that claimed to be from the member, to be echoed.
	echoBoot uint64
	echoSent int64

	// The process that has proved to be that voter now.
	boot     uint64
	accepted time.Duration // when it proved that
	reached  time.Duration // when the last message that it has echoed was sent
	answered time.Duration // likewise, but it had no answer waiting for its disk
	gossip   *wire.Gossip  // the newest from it

	granted time.Duration // when the last ask that it granted was sent
	raft    [][]byte      // Raft messages to go out, once the log is saved
	due     bool          // gossip should go out without waiting for the beat
}

// New returns a voter that is recovering.
func New(c Config, host Host, now time.Duration) (*Voter, error) {
	v := &Voter{Config: c, host: host, log: foundingLog(), trust: recovering}
	v.inquiry.answers = map[string]storeAnswer{}
	// It may have promised the lease to someone just before it stopped.
	v.promise = promise{to: nobody, until: now + Lease}
	if c.Saved == nil || c.Saved.Blank {
		v.trust = recoveringBlank
	}
	if c.Saved == nil {
		return v, nil
	}
	var err error
	v.log, err = logFrom(c.Saved)
	v.conflict, v.highWater = c.Saved.Conflict, c.Saved.HighWater
	return v, err
}

// Err returns the disk error that stopped the voter, if one has.
func (v *Voter) Err() error { return v.err }

// Committed returns the newest membership that is known to be committed.
func (v *Voter) Committed() *wire.Membership { return v.settled().base.Membership }

// Decided is Committed, but this voter may have yet to save that it is.
func (v *Voter) Decided() *wire.Membership { return v.log.base.Membership }

// Latest returns the newest membership in the log, which may never be committed.
func (v *Voter) Latest() *wire.Membership { return v.log.latest() }

// LatestSaved is Latest, but for what a crash could still make the voter forget.
func (v *Voter) LatestSaved() *wire.Membership { return v.settled().latest() }

// Recovering reports whether the voter's state may still be older than its word.
func (v *Voter) Recovering() bool { return v.trust != caughtUp }

// Blank reports whether the voter started with an empty disk, and is still recovering.
func (v *Voter) Blank() bool { return v.trust == recoveringBlank }

// Heard reports whether messages have gone both ways with member within a Lease.
func (v *Voter) Heard(now time.Duration, member ID) bool {
	p := &v.peers[member]
	return member == v.ID || p.gossip != nil && now-p.reached < Lease
}

// LastHeard returns when messages last went both ways with member, or zero.
func (v *Voter) LastHeard(member ID) time.Duration { return v.peers[member].reached }

// Gossip returns the last that member said, or nil.
func (v *Voter) Gossip(member ID) *wire.Gossip { return v.peers[member].gossip }

// Knows reports whether member has said that it has the committed membership.
func (v *Voter) Knows(member ID) bool {
	return v.peers[member].gossip.GetBaseIndex() >= v.log.base.Index
}

// HasLogOf reports whether this voter has settled all that member has told of its log.
func (v *Voter) HasLogOf(member ID) bool {
	g, log := v.peers[member].gossip, v.settled()
	return g != nil && g.BaseIndex <= log.base.Index && g.LastEntry.Compare(log.last()) <= 0
}

// BootOf returns the name of the process that is member, or zero.
func (v *Voter) BootOf(member ID) uint64 { return v.peers[member].boot }

// HighWater returns the newest journal commit that this voter has heard of. The
// voters pass it round, and the witness saves it, so that a journal which ends before it is seen to be old.
func (v *Voter) HighWater() *wire.Position { return v.highWater }

// RaiseHighWater tells the voter of a commit. One of an epoch beyond the log's is from
// a history that has been given up, or else will be told again once the log has come.
func (v *Voter) RaiseHighWater(commit *wire.Position) {
	epoch := v.Latest().Epoch
	if v.highWater.GetEpoch() > epoch {
		v.highWater = nil
	}
	if commit.GetEpoch() <= epoch && commit.Compare(v.highWater) > 0 {
		v.highWater = commit
	}
}

// Tick tells the voter the time.
func (v *Voter) Tick(now time.Duration) {
	if v.err != nil {
		return
	}
	if now >= v.nextBeat {
		v.nextBeat = now + Beat
		v.tellAll()
	}
	v.advance(now)
}

// Step takes in a peer's gossip.
func (v *Voter) Step(now time.Duration, m *wire.PeerMessage) {
	from, g := ID(m.From), m.Gossip
	if v.err != nil || v.hung(now) || m.From >= Voters || from == v.ID || g == nil || len(g.Boots) != Voters {
		return
	}
	if from == Witness && !v.believes(g) {
		return
	}
	v.noteForEcho(from, m)
	if v.isNewest(now, from, m) {
		v.accept(now, from, m)
		v.compareHistories(g)
		// Raft first: a proposal should arrive as one, to be acknowledged.
		v.stepRaft(now, from, g)
		v.learn(g)
		v.RaiseHighWater(g.HighWater)
		v.stepLease(now, from, g)
		if g.Saving && g.Asks == 0 && v.log.vote == raftID(from) {
			v.keepDeferring(now)
		}
	}
	v.advance(now)
}

// noteForEcho keeps any message's stamp, proved or not: a process needs the echo to prove itself.
func (v *Voter) noteForEcho(from ID, m *wire.PeerMessage) {
	if p := &v.peers[from]; m.Boot != p.echoBoot || m.Gossip.Sent > p.echoSent {
		p.due = p.due || m.Boot != p.echoBoot
		p.echoBoot, p.echoSent = m.Boot, m.Gossip.Sent
	}
}

// isNewest reports whether a message is the newest from the process that is that
// voter now. Boots are random and cannot be ordered. So a new process proves that
// it is the later one by echoing something sent since the last was accepted.
func (v *Voter) isNewest(now time.Duration, from ID, m *wire.PeerMessage) bool {
	p, echo := &v.peers[from], time.Duration(m.Gossip.Echo)
	switch {
	case m.ToBoot != v.Boot || echo > now:
		return false // it answers an earlier process with this ID
	case m.Boot != p.boot:
		return echo > p.accepted
	}
	return m.Gossip.Sent >= p.gossip.Sent
}

// accept takes a message as the member's word. Nothing that an earlier process said or granted counts any more.
func (v *Voter) accept(now time.Duration, from ID, m *wire.PeerMessage) {
	p, g := &v.peers[from], m.Gossip
	if m.Boot != p.boot {
		*p = peer{echoBoot: m.Boot, echoSent: g.Sent, boot: m.Boot, accepted: now, due: true}
		v.inquiry.began = 0
	}
	p.gossip, p.reached = g, max(p.reached, time.Duration(g.Echo))
	if !g.Saving {
		p.answered = p.reached
	}
}

// learn takes over whatever is newer in a peer's log.
func (v *Voter) learn(g *wire.Gossip) {
	changed := v.log.raiseTerm(g.Term)
	if g.Log != nil {
		if theirs, err := logFrom(g.Log); err == nil {
			adopted := v.log.adopt(theirs)
			changed = changed || adopted
		}
	}
	if changed {
		v.raft = nil
		if !v.Recovering() {
			v.save()
		}
	}
}

// advance does whatever has become possible, then speaks.
func (v *Voter) advance(now time.Duration) {
	if v.hung(now) {
		return
	}
	v.inquiry.awaited, v.inquiry.objecting = nil, nil
	if v.Recovering() {
		v.recover(now)
	}
	if v.excuse != nil {
		v.reviewExcuse(now)
	}
	if v.saving() {
		v.keepDeferring(now)
	}
	v.renewOwnPromise(now)
	v.pursueProposal(now)
	v.startSaving(now)
	for member := range everyone.Without(v.ID).All() {
		if p := &v.peers[member]; v.err == nil && (p.due || len(p.raft) > 0 && !v.saving()) {
			v.speakTo(now, member)
		}
	}
}

func (v *Voter) speakTo(now time.Duration, member ID) {
	p, g := &v.peers[member], v.gossipFor(now, member)
	if !v.saving() {
		g.Raft, p.raft = p.raft, nil
	}
	if len(g.Raft) > 0 && v.proposal != nil {
		v.proposal.askedAt = now
	}
	p.due = false
	v.host.Send(member, &wire.PeerMessage{From: uint32(v.ID), Boot: v.Boot, ToBoot: p.echoBoot, Gossip: g})
}

func (v *Voter) tellAll() {
	for member := range v.peers {
		v.peers[member].due = true
	}
}

func (v *Voter) gossipFor(now time.Duration, to ID) *wire.Gossip {
	p, log := &v.peers[to], v.settled()
	g := &wire.Gossip{
		Sent: int64(now), Echo: p.echoSent, Boots: make([]uint64, Voters),
		Recovering: v.Abstains(now), Blank: v.Blank(), Forcing: v.forcing,
		Term: log.term, LastEntry: log.last(), BaseIndex: log.base.Index, Saving: v.saving(),
		Asks: v.ownLease.epoch, Promised: v.Promised(now),
		Released: v.ownLease.released, Successors: uint32(v.ownLease.successors),
		HighWater: v.highWater, History: log.history(), Conflict: v.Conflict(),
	}
	for member := range everyone.All() {
		if v.Heard(now, member) {
			g.Boots[member] = v.peers[member].boot
		}
	}
	g.Boots[v.ID] = v.Boot
	if v.excuse != nil {
		g.Blank = v.excuse.blank
	}
	if v.Heard(now, to) && (p.gossip.LastEntry.Compare(g.LastEntry) < 0 || p.gossip.BaseIndex < g.BaseIndex) {
		g.Log = log.message()
	}
	if v.promise.to == to {
		g.Grants, g.GrantedAsk = v.promise.epoch, v.promise.ask
	}
	if v.ID == Witness {
		g.Witnessed = cmp.Or(v.disk.witnessed, &wire.Position{})
	}
	if v.Journal != nil {
		g.Journal = v.Journal()
	}
	return g
}
