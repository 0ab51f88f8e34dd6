package replication

import (
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
)

// Only a primary sends records, so a server that comes back at a cut-off site would stay on its old
// disk, and answer from that once its neighbour had failed. So it fetches the neighbour's committed
// state. That makes its disk less old and no more: it is vouched for by nobody, and has no lease.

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

	// Without the neighbour's memberships it could not tell what a forced promotion has given up.
	if !adrift || g.Journal.Committed == 0 || !r.voter.HasLogOf(neighbour) {
		return
	}
	common := CommonPrefix(r.journal.Epochs(), r.lastSeq(), g.Journal.Epochs, g.Journal.Committed)
	switch {
	case common == 0 || common == g.Journal.Committed:
		return // it has nothing to add to this journal
	case common < r.journal.Committed() || r.givenUp(common+1) || Ambiguous(r.Membership(), r.ID.Site(), r.last().Epoch):
		return // their histories may differ, and only a primary may settle that
	}
	// The import drops what is not marked as committed, and may then fail.
	if common > r.journal.Committed() {
		r.journal.Commit(common)
	}
	r.following.restoring, r.following.leaseEnd = true, 0
	r.Log.Info("no primary is in reach; fetching the neighbour's state", "since", common)
	r.host.CopyNeighbour()
}
