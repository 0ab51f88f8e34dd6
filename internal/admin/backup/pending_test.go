package backup

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestQ26ARestoreTakesEffectOnlyIfNothingNewerIsLeft(t *testing.T) {
	empty := &wire.Gossip{}
	whole := func(seq uint64) *wire.Gossip {
		return &wire.Gossip{Journal: &wire.JournalState{Whole: true, Last: &wire.Position{Epoch: 2, Seq: seq}}}
	}
	for name, c := range map[string]struct {
		heard           [membership.Voters]*wire.Gossip
		lose            bool
		rivals, awaited membership.Set
	}{
		"all are empty":                {heard: [5]*wire.Gossip{empty, empty, empty, empty}},
		"one is silent":                {heard: [5]*wire.Gossip{empty, empty, empty, nil, empty}, awaited: 0b01000},
		"one is older than the backup": {heard: [5]*wire.Gossip{empty, whole(9), empty, empty}},
		"one has all that it has":      {heard: [5]*wire.Gossip{empty, whole(10), empty, empty}, rivals: 0b00010},
		"it has caught up itself":      {heard: [5]*wire.Gossip{whole(11), empty, empty, empty}, rivals: 0b00001},
		"a silent site is given up":    {heard: [5]*wire.Gossip{empty, empty, nil, nil, empty}, lose: true},
		"but serves":                   {heard: [5]*wire.Gossip{empty, empty, {Asks: 3}, nil, empty}, lose: true, rivals: 0b00100},
		"but is backed by the witness": {heard: [5]*wire.Gossip{empty, empty, nil, nil, {Promised: true}}, lose: true, awaited: 0b10000},
	} {
		p := Pending{LastEpoch: 2, LastSeq: 10, LoseOtherSite: c.lose}
		heard := func(member membership.ID) *wire.Gossip { return c.heard[member] }
		p.Judge(0, 0, heard)
		rivals, awaited := p.Judge(losePatience, 0, heard)
		if rivals != c.rivals || awaited != c.awaited {
			t.Errorf("%s: the rivals are %05b, and %05b are awaited; want %05b and %05b", name, rivals, awaited, c.rivals, c.awaited)
		}
	}
}

func TestX3470ASiteIsGivenUpOnlyAfterALongSilenceToAll(t *testing.T) {
	p, heard := Pending{LoseOtherSite: true}, [membership.Voters]*wire.Gossip{{}, {}}
	want := func(now time.Duration, want membership.Set) {
		t.Helper()
		if _, awaited := p.Judge(now, 0, func(member membership.ID) *wire.Gossip { return heard[member] }); awaited != want {
			t.Errorf("after %v, %05b are awaited; want %05b", now, awaited, want)
		}
	}
	want(0, 0b11100)
	heard[membership.Witness] = &wire.Gossip{}
	want(time.Hour, 0b01100)
	want(time.Hour+losePatience/2, 0b01100)
	heard[membership.Witness].Boots = []uint64{1, 1, 1, 0, 1}
	want(2*time.Hour, 0b00100)
	heard[membership.Witness].Boots = nil
	want(3*time.Hour, 0)
}

func TestX3593OfTwoPendingRestoresTheOlderBackupGivesWay(t *testing.T) {
	for seq, want := range map[uint64]membership.Set{9: 0, 10: 0, 11: 0b00100} {
		own, other := Pending{LastEpoch: 2, LastSeq: 10}, Pending{LastEpoch: 2, LastSeq: seq}
		heard := [membership.Voters]*wire.Gossip{{}, {}, {Journal: &wire.JournalState{Backup: other.Last()}}, {}}
		if rivals, _ := own.Judge(0, 0, func(member membership.ID) *wire.Gossip { return heard[member] }); rivals != want {
			t.Errorf("beside a backup of record %d, the rivals are %05b; want %05b", seq, rivals, want)
		}
	}
}
