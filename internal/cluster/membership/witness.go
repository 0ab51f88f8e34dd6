package membership

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The witness is kept at a third place, and trusted less than the servers. It never stands, so every
// number that it tells of began at a server. Voters save those and pass them on, and one that had
// been driven to the end of its range would stop the grid for good. So the witness's word can raise
// them only as far as these, which no honest grid reaches, and from which the servers can count on.
const (
	maxWitnessCount = 1 << 62 // terms, indexes and versions
	maxWitnessEpoch = 1 << 36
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
