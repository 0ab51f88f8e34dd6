package membership

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The witness is kept at a third place, and trusted less than the servers. It never stands, so every
// number that it tells of began at a server. Voters save those and pass them on, and one that had
// been driven to the end of its range would stop the grid for good. So the witness's word can raise
// them only as far as these, which no honest grid reaches, and from which the servers can count on.
const (
	maxWitnessCount = 1 << 62 // terms, indexes and versions
	maxWitnessEpoch = 1 << 42 // a restore's is the time in milliseconds, which reaches this in 2109
)

// believes reports whether the witness's gossip is within those bounds, or what this voter knows already.
func (v *Voter) believes(g *wire.Gossip) bool {
	latest := v.Latest()
	count := max(g.Term, g.Log.GetTerm())
	epoch := max(g.Conflict.GetThroughEpoch(), g.History.GetEpoch())
	for _, e := range append([]*wire.MembershipEntry{g.Log.GetBase()}, g.Log.GetTail()...) {
		m := e.GetMembership()
		count = max(count, e.GetIndex(), m.GetVersion())
		epoch = max(epoch, m.GetEpoch(), m.GetForcedEpoch(), m.GetChoice().GetEpoch())
	}
	return count <= max(maxWitnessCount, v.log.term, v.log.lastIndex(), latest.Version) &&
		epoch <= max(maxWitnessEpoch, latest.Epoch, v.conflict.GetThroughEpoch())
}

// believesRaft is believes for a Raft message. The witness only ever answers, at most for the next term.
func (v *Voter) believesRaft(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp, raftpb.MsgAppResp:
		return m.GetTerm() <= max(maxWitnessCount, v.log.term+1) && (m.GetReject() || m.GetIndex() <= v.log.lastIndex())
	}
	return false
}

// HasWitness reports whether the witness is in reach, and votes.
func (v *Voter) HasWitness(now time.Duration) bool {
	return v.Heard(now, Witness) && !v.peers[Witness].gossip.GetRecovering()
}

// Witnessed asks the witness to save the HighWater, and returns the one that it is known to have saved.
func (v *Voter) Witnessed(now time.Duration) *wire.Position {
	saved := v.peers[Witness].gossip.GetWitnessed()
	// One request at a time, so that commits share the witness's writes. The beat makes up for a lost one.
	if saved.Compare(v.highWater) < 0 && saved.Compare(v.toWitness) >= 0 {
		v.toWitness = v.highWater
		v.speakTo(now, Witness)
	}
	return saved
}

// needsWitness reports whether a majority must include the witness: if a membership in the log, or
// the one that is proposed, is single-site. A witness that had missed the end of such a time would
// vouch for backups of the sole site's disks, which could then go on as if the other site had not.
func (v *Voter) needsWitness() bool {
	needs := v.proposal != nil && home(v.proposal.membership) != 0
	for index := v.log.base.Index; index <= v.log.lastIndex(); index++ {
		needs = needs || home(v.log.membershipAt(index)) != 0
	}
	return needs && !v.forcing
}

// afterWitness takes in a Raft message, and returns those that Raft may now see. If the witness is
// needed, a server's acknowledgement is held back until the witness has the same entries.
func (v *Voter) afterWitness(from ID, m *raftpb.Message) (ready []*raftpb.Message) {
	p := v.proposal
	if from == Witness && m.GetType() != raftpb.MsgPreVoteResp {
		p.witnessSaves = true
	}
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() || m.GetTerm() != v.log.term || !v.needsWitness() {
		return []*raftpb.Message{m}
	}
	if from == Witness {
		p.witnessed = max(p.witnessed, m.GetIndex())
	}
	p.held[from] = m
	for member, ack := range p.held {
		if ack != nil && ack.GetIndex() <= p.witnessed {
			ready, p.held[member] = append(ready, ack), nil
		}
	}
	return ready
}
