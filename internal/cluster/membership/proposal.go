package membership

import (
	"fmt"
	"io"
	"log"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A proposal is a membership that this voter is trying to commit. Each attempt is a
// new election, so a voter that can speak but not hear never gets a proposal into
// a log, where it would cast doubt on the servers that it drops.
type proposal struct {
	membership *wire.Membership
	attempts   int            // elections so far
	retryAt    time.Duration  // when the next begins
	askedAt    time.Duration  // when this attempt last sent a Raft message
	boots      [Voters]uint64 // of the voters that have answered this attempt

	witnessSaves bool                    // it has given this attempt an answer that waited for its disk
	witnessed    uint64                  // the last entry that the witness has acknowledged in this attempt
	held         [Voters]*raftpb.Message // see afterWitness
}

// Propose tries to commit next, as a compare-and-swap on the membership whose version
// is one lower. The attempts go on until that version is decided, one way or the
// other, or this voter becomes bound to another primary, or a witness that is needed falls silent.
func (v *Voter) Propose(now time.Duration, next *wire.Membership) {
	v.proposal = &proposal{membership: next}
	v.advance(now)
}

// Proposing reports whether a proposal is still being tried.
func (v *Voter) Proposing() bool { return v.proposal != nil }

// Withdraw stops trying. The proposal may still be committed by another voter.
func (v *Voter) Withdraw() { v.proposal = nil }

func (v *Voter) pursueProposal(now time.Duration) {
	m := v.proposal
	if m == nil || v.err != nil {
		return
	}
	if !v.heeds(now, v.ID, v.ownLease.epoch) || v.needsWitness() && !v.Heard(now, Witness) {
		v.proposal = nil
		return
	}
	if m.attempts > 0 && (v.saving() || !v.majorityAnswered(m.askedAt) || v.rivalIsSaving(now)) {
		m.retryAt = now + v.retryAfter(m.attempts-1) // the answers may be waiting for slow disks
	}
	if decided := v.log.base.Membership.Version >= m.membership.Version; !decided && now >= m.retryAt && now >= v.deferUntil {
		m.retryAt = now + v.retryAfter(m.attempts)
		m.attempts++
		m.boots, m.witnessSaves, m.witnessed, m.held = [Voters]uint64{}, false, 0, [Voters]*raftpb.Message{}
		v.raft = nil
		v.drive(func(node *raft.RawNode) error { return node.Campaign() })
	}
	// Once it is in a log it must be decided, and all else would wait for a witness that had just died, or whose disk hangs.
	elected := v.raft != nil && v.raft.BasicStatus().RaftState == raft.StateLeader && (m.witnessSaves || !v.needsWitness())
	if elected && v.Latest().Version+1 == m.membership.Version {
		data, _ := m.membership.MarshalVT() // it cannot fail
		v.drive(func(node *raft.RawNode) error { return node.Propose(data) })
	}
	if v.Committed().Version >= m.membership.Version {
		v.proposal = nil
	}
}

// rivalIsSaving reports whether another candidate may be about to ask for votes. Two that each
// began again while the other wrote its own vote would split every election. A primary has
// no rival, and a candidate with a quick disk wins by being first.
func (v *Voter) rivalIsSaving(now time.Duration) bool {
	if v.ownLease.epoch != 0 || !v.disk.slow {
		return false
	}
	for member := range Servers.Without(v.ID).All() {
		g := v.peers[member].gossip
		if v.Heard(now, member) && g.Saving && g.Journal.GetWilling() && !g.Journal.GetHung() {
			return true
		}
	}
	return false
}

// majorityAnswered reports whether a majority has echoed what was sent at some time, or later, with
// nothing held back. Any answer of theirs that has not come by then never will.
func (v *Voter) majorityAnswered(sent time.Duration) bool {
	reached := Set(0).With(v.ID)
	for member := range everyone.All() {
		if v.peers[member].answered >= sent {
			reached = reached.With(member)
		}
	}
	return reached.IsMajority() && (reached.Has(Witness) || !v.needsWitness())
}

// retryAfter differs from member to member, so that rivals do not split the vote twice, and differs
// more after each failure.
func (v *Voter) retryAfter(failures int) time.Duration {
	return (2*Beat + time.Duration(v.ID)*Beat/2) << min(failures/2, 3)
}

func (v *Voter) stepRaft(now time.Duration, from ID, g *wire.Gossip) {
	for _, data := range g.Raft {
		m := &raftpb.Message{}
		if proto.Unmarshal(data, m) != nil || m.GetFrom() != raftID(from) || m.GetTo() != raftID(v.ID) || from == Witness && !v.believesRaft(m) {
			continue
		}
		var ok bool
		switch m.GetType() {
		case raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgApp, raftpb.MsgSnap:
			ok = v.heeds(now, from, g.Asks)
		case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp, raftpb.MsgAppResp:
			ok = v.proposal != nil && v.heeds(now, v.ID, v.ownLease.epoch)
			if ok {
				ok = v.tally(from, g)
			}
		}
		if ok {
			for _, m := range v.afterWitness(from, m) {
				v.drive(func(node *raft.RawNode) error { return node.Step(m) })
			}
			v.deferTo(now, from, g, m.GetType())
		}
	}
}

// deferTo leaves a candidate that has this voter's vote the time to finish, as Raft's election
// timer would. A pre-vote does not count, since one that can speak but not hear sends those for ever.
func (v *Voter) deferTo(now time.Duration, from ID, g *wire.Gossip, kind raftpb.MessageType) {
	candidate := g.Asks == 0
	if candidate && v.log.vote == raftID(from) && (kind == raftpb.MsgVote || kind == raftpb.MsgApp) {
		v.deferUntil = now + Lease
	}
}

// keepDeferring keeps the time that an election spends waiting for a disk from counting against it.
func (v *Voter) keepDeferring(now time.Duration) {
	if now < v.deferUntil {
		v.deferUntil = now + Lease
	}
}

// tally notes an answer to the proposal, and returns whether Raft may count it toward a majority.
func (v *Voter) tally(from ID, g *wire.Gossip) (counts bool) {
	m := v.proposal
	answered := Set(0).With(v.ID).With(from)
	for member, boot := range m.boots {
		if boot == 0 {
			continue
		}
		if g.Boots[member] != 0 && g.Boots[member] != boot {
			// One who answered has restarted, and may have forgotten its answer.
			v.raft = nil
			return false
		}
		answered = answered.With(ID(member))
	}
	if v.tooManyFromAway(answered) {
		return false
	}
	m.boots[from] = v.peers[from].boot
	return true
}

// tooManyFromAway reports whether a site that is out, or may be, would have both its voices in a
// majority. With one at most, every commit is on two of the sole site's servers and the witness,
// which is what soleSiteSuffices rests on. Only a forced promotion disregards the log's memberships.
func (v *Voter) tooManyFromAway(answered Set) bool {
	outvotes := func(r *wire.Membership) bool { return home(r) != 0 && (answered&^home(r)).Count() > 1 }
	for index := v.log.base.Index; index <= v.log.lastIndex() && !v.forcing; index++ {
		if outvotes(v.log.membershipAt(index)) {
			return true
		}
	}
	return outvotes(v.proposal.membership)
}

// Raft's own account of each election is noise beside the membership's events.
var quiet = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// drive gives Raft one input, has what comes of it saved, and queues its messages.
func (v *Voter) drive(input func(*raft.RawNode) error) {
	if v.Recovering() {
		invariant.Panicf("a voter is taking part in Raft before it has caught up") // it could vote twice in a term
	}
	if v.raft == nil && v.err == nil {
		v.raft, v.err = raft.NewRawNode(&raft.Config{
			ID: raftID(v.ID), Storage: &v.log, Applied: v.log.base.Index, Logger: quiet,
			PreVote: true, DisableProposalForwarding: true,
			ElectionTick: 2, HeartbeatTick: 1, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 16,
		})
	}
	if v.err != nil {
		return
	}
	if err := input(v.raft); err != nil {
		return // an input that Raft refuses is like one that was lost
	}
	for v.err == nil && v.raft.HasReady() {
		rd := v.raft.Ready()
		v.err = v.log.record(rd)
		if v.err != nil {
			return
		}
		v.raft.Advance(rd)
		if n := len(rd.CommittedEntries); n > 0 {
			v.log.commit(rd.CommittedEntries[n-1].GetTerm(), rd.CommittedEntries[n-1].GetIndex())
		}
		if rd.MustSync || len(rd.CommittedEntries) > 0 || !raft.IsEmptySnap(rd.Snapshot) {
			v.save()
		}
		for _, m := range rd.Messages {
			data, err := proto.Marshal(m)
			if err != nil {
				v.err = fmt.Errorf("encode a Raft message: %w", err)
				return
			}
			p := &v.peers[m.GetTo()-1]
			p.raft = append(p.raft, data)
		}
	}
}
