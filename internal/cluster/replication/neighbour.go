package replication

import (
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Only a primary sends records, so a server that comes back at a cut-off site would stay on its old
// disk, and answer from that once its neighbour had failed. So it fetches the neighbour's committed
// state, and is sent the records after that, which may have been confirmed just before the cut.
// That makes its disk less old and no more: it is vouched for by nobody, and has no lease.

// adriftAfter is how long a server waits for a primary before it turns to its neighbour.
// A usual failover is over by then.
const adriftAfter = 2 * membership.Lease

// reviewNeighbour offers this server's commits to a neighbour that lacks them, or fetches the neighbour's.
func (r *Replica) reviewNeighbour(now time.Duration) {
	neighbour := r.ID.Neighbour()
	g := r.voter.Gossip(neighbour)
	if r.primary != nil || r.voter.Vacant(now) {
		r.adriftSince = now
	}
	adrift := now-max(r.adriftSince, r.following.heard) > adriftAfter && !r.InConflict() && !r.following.restoring &&
		r.journal.Whole() && r.voter.Heard(now, neighbour) && g.GetJournal().GetWhole()
	r.offering = adrift && g.Journal.Last.Compare(r.lastCommit()) < 0
	if adrift && now >= r.nextOffer {
		r.nextOffer = now + membership.Beat
		r.offerTail(g.Journal.Last)
	}
	if tail := r.tail; tail != nil && !r.following.restoring && adrift && r.voter.HasLogOf(neighbour) {
		r.takeTail(tail)
	} else if now-r.following.heard <= membership.Lease || r.primary != nil {
		r.tail = nil
	}

	// Without the neighbour's memberships it could not tell what a forced promotion has given up.
	if !adrift || g.Journal.Committed == 0 || !r.voter.HasLogOf(neighbour) {
		return
	}
	common := CommonPrefix(r.journal.Epochs(), r.lastSeq(), g.Journal.Epochs, g.Journal.Committed)
	switch {
	case common == 0 || common == g.Journal.Committed:
		return // it has nothing to add to this journal
	case common < r.journal.Committed() || r.givenUp(common+1) || r.Ambiguous(r.last().Epoch):
		return // their histories may differ, and only a primary may settle that
	}
	// The import asks for what has changed since the last commit.
	if common > r.journal.Committed() {
		r.journal.Commit(common)
	}
	r.following.restoring, r.following.leaseEnd = true, 0
	r.Log.Info("no primary is in reach; fetching the neighbour's state", "since", common)
	r.host.CopyNeighbour()
}

// offerTail sends the neighbour the first of the uncommitted records that it lacks.
func (r *Replica) offerTail(theirs *wire.Position) {
	if theirs.Compare(r.last()) >= 0 {
		return
	}
	prev := r.lastCommit()
	if theirs.GetSeq() > prev.Seq && r.epochAt(theirs.Seq) == theirs.Epoch {
		prev = theirs
	}
	records := r.journal.Recent(prev.Seq+1, batchBytes)
	// Those after a checkpoint may name contents that the site lacks. The neighbour keeps a
	// checkpoint of its own only if it has commits to fetch, so until there are some they stay here.
	for _, kept := range r.journal.Checkpointed() {
		if kept != 0 && kept >= r.journal.Committed() {
			records = records[:min(uint64(len(records)), kept-min(kept, prev.Seq))]
		}
	}
	if len(records) > 0 {
		r.send(r.ID.Neighbour(), &wire.PeerMessage{Tail: &wire.Tail{Prev: prev, Records: records}})
	}
}

// takeTail adds records that follow this journal's last. It cuts, commits and acknowledges
// nothing, so to the next primary they are like any others that an earlier one left.
func (r *Replica) takeTail(tail *wire.Tail) {
	if tail.Prev.Compare(r.last()) != 0 {
		return
	}
	r.tail = nil
	seq, committed := r.lastSeq(), r.Membership()
	if len(tail.Records) == 0 || r.firstMalformed(seq, tail.Records, r.voter.Latest().Epoch) != 0 ||
		tail.Records[0].Epoch < committed.ForcedEpoch || r.Ambiguous(tail.Prev.GetEpoch()) {
		return
	}
	r.journal.Append(tail.Records)
}
