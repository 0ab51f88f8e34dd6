package replication

import (
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// reunion is how long a server that a primary has reached again, after a silence,
// gives no flagged answers. It is racing through old states, whose contents may
// have been deleted, and its clients are about to reach that primary too.
const reunion = time.Second

// following is a follower's state under one primary.
type following struct {
	// epoch is the latest in which a primary has spoken to it, and primary is that server. It
	// never falls, which is what keeps a deposed primary from committing.
	epoch   uint64
	primary membership.ID
	round   uint64 // of the last Append, for Acks to echo

	// matched is how far the journal is known to be the primary's. Records beyond it may be
	// left from an earlier epoch, so they are neither acknowledged nor committed.
	matched   uint64
	acked     uint64 // the Synced of the last Ack
	malformed uint64 // the record that the last batch was dropped for, or zero

	leaseEnd time.Duration // of its read lease
	// revoked means that it takes no more read leases in this epoch. Once an Ack has said so the
	// primary stops waiting for leaseEnd, so a grant that arrives late must not be used.
	revoked bool

	heard      time.Duration // when the last Append came
	reunionEnd time.Duration // see reunion

	// restoring means that the host is importing a snapshot, and nothing else may write to the
	// journal. It outlasts the epoch.
	restoring bool

	singleSiteIn uint64 // as the primary has said: the latest membership that is single-site
	farCommits
}

// mayFollow reports whether an Append is from a primary to follow.
func (r *Replica) mayFollow(m *wire.Append) bool {
	// This is the fence. A deposed primary commits nothing without this server's Ack.
	if lastEpoch, _ := r.journal.Last(); m.Epoch < max(r.following.epoch, lastEpoch, r.Membership().Epoch) {
		return false
	}
	// One that may have been forced must wait: until the membership says, givenUp cannot tell what to keep.
	return m.Epoch/forcedEpochs <= r.Membership().Epoch/forcedEpochs
}

// becomeFollower notes that a primary has spoken.
func (r *Replica) becomeFollower(now time.Duration, from membership.ID, m *wire.Append) {
	f := &r.following
	if r.primary != nil {
		r.primary.stepDown(now, "a later primary has spoken")
	}
	if m.Epoch > f.epoch {
		*f = following{epoch: m.Epoch, primary: from, restoring: f.restoring}
	}
	if f.heard == 0 || now-f.heard > membership.Lease {
		f.reunionEnd = now + reunion
	}
	f.round, f.heard = m.Round, now
	if m.Beat {
		r.ownGait.hear(m.Limp)
	}
	if m.Revoke || r.candidacy.retired {
		f.revoked, f.leaseEnd = true, 0
	}
}

// follow takes in an Append.
func (r *Replica) follow(now time.Duration, from membership.ID, m *wire.Append) {
	if !r.mayFollow(m) {
		return
	}
	r.becomeFollower(now, from, m)
	if !r.continuesJournal(now, m) {
		return
	}
	if accepted := r.accept(m.Prev.GetSeq(), m.Records); !accepted {
		return
	}
	f := &r.following
	f.singleSiteIn = max(f.singleSiteIn, m.SingleSiteIn)
	// The primary's commit says nothing of records beyond matched, which may be another epoch's.
	if commit := min(m.Commit, f.matched); commit > r.journal.Committed() && r.knowsOfDrop() {
		r.journal.Commit(commit)
	}
	if m.Restore {
		r.startRestoring(now, from, m.Prev.GetSeq())
		return
	}
	if retain := min(m.Retain, r.journal.Committed()); retain > r.journal.Retained() {
		r.journal.Retain(retain)
	}
	if m.Level {
		// This process has every commit, and the primary makes no more without it.
		r.vouched = true
		r.setWhole()
	}
	if m.LeaseNanos > 0 && !f.revoked {
		// LeaseFrom is this server's own time from before the grant, so no delay can stretch the lease.
		f.leaseEnd = max(f.leaseEnd, time.Duration(m.LeaseFrom)+membership.Shorten(time.Duration(m.LeaseNanos)))
	}
	if m.Beat {
		r.ack(now, false)
	} else {
		r.ackProgress(now)
	}
}

// continuesJournal reports whether an Append's records follow one that this journal has. As in Raft,
// the two journals are then the same up to there. Otherwise it refuses the Append, or stops the replica.
func (r *Replica) continuesJournal(now time.Duration, m *wire.Append) bool {
	f, prev := &r.following, m.Prev.GetSeq()
	switch {
	case f.restoring:
		// The journal is the import's. Restored will answer.
	case r.journal.Whole() && r.Ambiguous(r.last().Epoch):
		// Comparing it with the primary's could take it for a prefix, and splice the two. One
		// that is not whole was emptied since, and is being filled with the chosen history.
		r.err = ErrDiverged
	case m.Diverged && r.journal.Committed() > max(prev, f.matched):
		// The word may be old, but we have seen for ourselves that a commit is at stake.
		r.diverge()
	case m.Diverged || prev > r.lastSeq() || r.epochAt(prev) != m.Prev.GetEpoch():
		r.ack(now, true)
	default:
		return true
	}
	return false
}

// startRestoring obeys a primary which no longer has the records after prev.
func (r *Replica) startRestoring(now time.Duration, from membership.ID, prev uint64) {
	switch f := &r.following; {
	case r.journal.Committed() > prev:
		r.ack(now, true) // it has been done, and the primary has not heard
	case r.givenUp(prev + 1):
		r.err = ErrDiverged // the import would drop records that salvage may want
	default:
		f.restoring, f.leaseEnd = true, 0
		r.Log.Info("too far behind for the journal; fetching the state", "from", r.Names[from], "since", prev)
		r.host.Restore(from)
	}
}

// knowsOfDrop reports whether the follower may commit. Until it has heard that a site was
// dropped, it would take the commits since then to be at both.
func (r *Replica) knowsOfDrop() bool {
	return r.voter.LatestSaved().Version >= r.following.singleSiteIn
}

// accept adds the records that follow prev, cutting any that conflict with them. It reports
// whether it did. A record that conflicts was never committed, since every primary has all
// commits, unless disks have gone back in time or an operator has forced a promotion.
func (r *Replica) accept(prev uint64, records []*wire.Record) bool {
	f, end := &r.following, prev+uint64(len(records))
	if bad := r.firstMalformed(prev, records, f.epoch); bad != 0 {
		if bad != f.malformed {
			r.Log.Error("dropping a malformed record", "seq", bad, "from", r.Names[f.primary])
		}
		f.malformed = bad
		return false
	}
	if end >= f.malformed {
		f.malformed = 0
	}
	for len(records) > 0 && records[0].Seq <= r.lastSeq() && r.epochAt(records[0].Seq) == records[0].Epoch {
		records = records[1:]
	}
	if len(records) > 0 {
		switch first := records[0].Seq; {
		case first <= r.journal.Committed() || r.givenUp(first):
			r.diverge()
			return false
		case first <= r.lastSeq():
			r.Log.Info("cutting records that were never committed", "from", first, "through", r.lastSeq())
			r.err = r.journal.Cut(first - 1)
		}
		if r.err != nil {
			return false
		}
		r.journal.Append(records)
	}
	f.matched = max(f.matched, end)
	return true
}

// firstMalformed returns the first record of a batch that is unfit to be journaled, or zero.
// Every follower is sent the same records, so if a bad one stopped its receiver it would stop all
// three, and again after each restart. A dropped batch is like a lost one: a beat finds the gap.
func (r *Replica) firstMalformed(prev uint64, records []*wire.Record, maxEpoch uint64) uint64 {
	epoch := r.epochAt(prev)
	for i, record := range records {
		seq := prev + 1 + uint64(i)
		if record.GetSeq() != seq || record.Epoch < epoch || record.Epoch > maxEpoch || r.journal.Check(record) != nil {
			return seq
		}
		epoch = record.Epoch
	}
	return 0
}

// diverge deals with a journal that has commits which the primary's lacks. If an operator
// has given them up, it is set aside. Otherwise the primary's disks may be the old ones,
// and the grid stops until an operator says which history to keep.
func (r *Replica) diverge() {
	committed, epoch := r.Membership(), r.last().Epoch
	if epoch < max(committed.ForcedEpoch, committed.Choice.GetEpoch()) {
		r.err = ErrDiverged
	} else {
		r.voter.ReportConflict(max(epoch, r.following.epoch))
	}
}

// givenUp reports whether the journal has a record that a forced promotion left
// behind. It may have been committed, though a crash has lost the mark that said so.
// So it is set aside, and not cut. That holds at the promoted site too, which an
// earlier promotion may have given up.
func (r *Replica) givenUp(seq uint64) bool {
	return seq <= r.lastSeq() && r.epochAt(seq) < r.Membership().ForcedEpoch
}

// Restored ends a Host's Restore, whether it worked or not.
func (r *Replica) Restored(now time.Duration) {
	f := &r.following
	f.restoring = false
	// An import that worked has dropped the uncommitted tail, and brought only commits.
	f.matched = min(f.matched, r.journal.Committed())
	if f.heard != 0 { // a copy of the neighbour's state may have no primary to tell
		r.ack(now, true)
	}
}

func (r *Replica) ackProgress(now time.Duration) {
	if f := &r.following; !f.restoring && min(f.matched, r.journal.Synced()) > f.acked {
		r.ack(now, false)
	}
}

// ack tells the primary how far this disk has the primary's records. A refusal also describes
// the journal, so that the primary can find in one round trip where the two part.
func (r *Replica) ack(now time.Duration, refused bool) {
	f := &r.following
	synced := min(f.matched, r.journal.Synced())
	news := synced > f.acked
	f.acked = synced
	ack := &wire.Ack{
		Epoch: f.epoch, Round: f.round, Sent: int64(now), Synced: f.acked,
		Last: r.last(), Whole: r.journal.Whole(), Revoked: f.revoked, Refused: refused, NearlyFull: r.journal.NearlyFull(),
		DiskStalled: r.journal.DiskStalled(), Malformed: f.malformed,
	}
	if refused {
		ack.Committed, ack.Epochs = r.journal.Committed(), r.journal.Epochs()
	}
	r.send(f.primary, &wire.PeerMessage{Ack: ack})
	if news && !refused && r.atFarSite() {
		r.send(r.ID.Neighbour(), &wire.PeerMessage{Ack: ack})
	}
}
