package sim

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func TestKJ5TheStoresKnowOfAPromotionBeforeItsFirstChange(t *testing.T) {
	forgetAPromotion(t, 2*site, func(s story) { s.SlowStores(time.Second, allStores...) }, func(story) {})
}

func TestX3957SoDoStoresThatTakeLongerThanALease(t *testing.T) {
	forgetAPromotion(t, 2*site, func(s story) { s.SlowStores(5*time.Second, allStores...) }, func(story) {})
}

func TestX3957AndLongerThanAFailoverWouldWait(t *testing.T) {
	forgetAPromotion(t, 4*site, func(s story) { s.SlowStores(14*time.Second, allStores...) }, func(story) {})
}

func TestX3957AndIfThePromotedServerIsElectedAgainMeanwhile(t *testing.T) {
	forgetAPromotion(t, 4*site, func(s story) { s.SlowStores(12*time.Second, allStores...) }, func(s story) {
		s.Run(3 * time.Second)
		s.Pause(N1)
		s.Run(3 * time.Second)
		s.Resume(N1)
	})
}

func TestX4080SoDoStoresThatAreDown(t *testing.T) {
	knownbug.Open(t, "X4080")
	forgetAPromotion(t, 2*site, func(s story) { s.KillStores(allStores...) }, func(story) {})
}

func TestX3957APromotionOutlastsStoresWhoseDisksHang(t *testing.T) {
	tell(t, func(s story) {
		s.leaveNorthBehind()
		s.HangStores(true, allStores...)
		s.expect(s.Force(N1) == nil, "the operator's order to be taken")
		s.expect(s.writesWithin(5*site), "a primary")
	})
}

func (s story) leaveNorthBehind() {
	s.Kill(N1, N2)
	s.saves(south, site, southOnly)
	s.Kill(S1, S2)
	s.Start(N1, N2)
	s.Run(site)
}

// Northgate is promoted and confirms a change. Its servers and the witness at once go back to disks from before that.
func forgetAPromotion(t *testing.T, within time.Duration, beforeOrder, afterOrder func(story)) {
	tell(t, func(s story) {
		s.leaveNorthBehind()
		s.Backup(N1, N2, W)
		beforeOrder(s)
		s.expect(s.Force(N1) == nil, "the operator's order to be taken")
		afterOrder(s)
		s.expect(s.writesWithin(within), "a primary")
		s.RollBack(N1, N2, W)
		s.powerCutAtTheStores()
		s.SlowStores(0, allStores...)
		s.StartStores(allStores...)
		s.Start(all...)
		s.staysReadOnly()
		s.statusSays("a later history")
	})
}

func TestKJ15TwoSitesPromotionsLandApartWhateverTheClocksSay(t *testing.T) {
	tell(t, func(s story) {
		s.setBack = time.Hour
		s.Kill(N1, N2)
		s.saves(south, site, southOnly)
		s.Kill(S1, S2)
		s.Start(N1, N2)
		s.Run(site)
		s.expect(s.Force(N1) == nil, "the operator's order to be taken")
		s.expect(s.writesWithin(2*site), "a primary")
		forgotten := s.nodes[N1].disk.last().Epoch
		s.Kill(N1, N2)
		s.referee.amnesia = true
		s.Wipe(W)
		s.Start(S1, S2, W)
		s.Run(site)
		s.expect(s.Force(S1) == nil, "the operator's order to be taken")
		s.expect(s.writesWithin(2*site), "a primary")
		later := s.nodes[S1].disk.last().Epoch
		s.expect(wire.EpochLeapt(forgotten+5, later) && wire.EpochLeapt(later+5, forgotten), "a leap in the epoch, whichever came first")
	})
}
