package sim

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// In these stories S2 acknowledges a record, and comes back on a disk that lacks it, all before the
// primary has committed it. To the primary, that disk has every commit.

func only(member membership.ID) membership.Set { return membership.Set(0).With(member) }

// acknowledgeAndForget returns that record. The primary must be kept from committing meanwhile.
// S2 is left running, but unable to sync.
func (s story) acknowledgeAndForget() (seq uint64) {
	s.Run(20 * time.Millisecond)
	s.Backup(S2)
	primary := s.nodes[N1].process
	primary.run(func() { // the clients may all be waiting
		primary.upkeep.commit(func(tx kv.Txn, _ catalog.Env) error { return catalog.SetLinkPolicy(tx, &wire.LinkPolicy{}) })
	})
	seq = primary.disk.end()
	s.Run(20 * time.Millisecond)
	s.expect(s.nodes[S2].disk.synced >= seq && s.nodes[S2].backup.end() < seq, "S2 to have synced a record since its backup")
	s.expect(s.nodes[S2].backup.end() >= primary.disk.committed, "the backup to have all that the primary has committed")
	s.RollBack(S2)
	s.StallDisks(true, S2)
	s.Start(S2)
	return seq
}

func TestAnOldDiskIsNotLevelWithoutWhatTheFarSiteCommittedOnItsWord(t *testing.T) {
	tell(t, func(s story) {
		s.Mute(only(S2), only(N1))
		seq := s.acknowledgeAndForget()
		s.expect(s.nodes[S1].disk.committed >= seq, "S1 to have committed the record")
		s.Heal()
		s.expect(!s.Until(site, func() bool { return s.Role(S2) == wire.Availability_FOLLOWER }), "S2 to get no read lease")
		s.StallDisks(false, S2)
		s.recovers()
	})
}

func TestTheFarSiteCommitsNothingOnTheWordOfAProcessThatHasGone(t *testing.T) {
	tell(t, func(s story) {
		s.Mute(only(N2), only(N1))
		seq := s.acknowledgeAndForget()
		s.Mute(only(S2), only(S1)) // or the new process's word would replace the old one's
		s.expect(s.Until(time.Second, func() bool { return s.Role(S2) == wire.Availability_FOLLOWER }), "S2 to get a read lease")
		s.Heal() // the primary now passes on that its own site has the record
		s.Until(site, func() bool { return s.nodes[S1].disk.committed >= seq })
		s.expect(!membership.InSync(s.Membership()).Has(S2), "no commit while S2 is in sync and lacks the record")
		s.StallDisks(false, S2)
		s.recovers()
	})
}
