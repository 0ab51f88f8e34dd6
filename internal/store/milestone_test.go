package store

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX960AStoreRemembersItsMilestoneThroughAPowerCut(t *testing.T) {
	r := newRig(t, 0)
	n, given := r.nodes[0], &wire.Milestone{Epoch: 3, Version: 7, Boot: 1 << 63}
	n.given.Store(given)
	r.eventually("the milestone is written", func() bool {
		return milestoneDisk{n.fs, "/data"}.readAt(slotsFile, 0) != nil
	})
	n.given.Store(nil)
	n.stop() // which waits for the write to end
	if r.restart(n); !n.shown.Load().EqualVT(given) {
		t.Errorf("it registered with %v", n.shown.Load())
	}
}

func TestAStoreAnswersAnOrderToRememberOnlyFromItsDisk(t *testing.T) {
	r := newRig(t, 0)
	n := r.nodes[0]
	ancestry := func(version uint64, boots ...uint64) *wire.Ancestry {
		a := &wire.Ancestry{Version: version}
		for i, boot := range boots {
			a.Epochs = append(a.Epochs, &wire.Milestone{Epoch: uint64(i + 1), Version: uint64(10 * (i + 1)), Boot: boot})
		}
		return a
	}
	first := &wire.Milestone{Epoch: 1, Version: 11, Boot: 7}
	rejoining := &wire.Milestone{Epoch: 1, Version: 11, Boot: 7, Rejoining: true, Committed: &wire.Position{Epoch: 1, Seq: 1 << 40}}
	second := &wire.Milestone{Epoch: 2, Version: 20, Boot: 8, Committed: rejoining.Committed}
	for _, step := range []struct {
		name  string
		order *wire.Remember
		want  *wire.Milestone
	}{
		{"the first", &wire.Remember{Milestone: first, Ancestry: ancestry(11, 7)}, first},
		{"a rejoin", &wire.Remember{Milestone: rejoining, Ancestry: ancestry(11, 7)}, rejoining},
		{"the first again, late", &wire.Remember{Milestone: first, Ancestry: ancestry(11, 7)}, rejoining},
		{"the next epoch", &wire.Remember{Milestone: second, Ancestry: ancestry(20, 7, 8)}, second},
		{"a deposed primary's", &wire.Remember{Milestone: first, Ancestry: ancestry(11, 7)}, second},
		{"another history's", &wire.Remember{Milestone: &wire.Milestone{Epoch: 3, Version: 30, Boot: 5}, Ancestry: ancestry(30, 7, 9, 5)}, second},
		{"an empty one", &wire.Remember{}, second},
	} {
		if got := r.command(0, &wire.StoreCommand{Remember: step.order}).Milestone; !got.EqualVT(step.want) {
			t.Fatalf("%s: it answered %v", step.name, got)
		}
		if r.restart(n); !n.shown.Load().EqualVT(step.want) {
			t.Fatalf("%s: after a power cut it has %v", step.name, n.shown.Load())
		}
	}
}

// A primary that is about to drop the other site asks for the milestone that the store has already.
func TestX1664AStoreThatCannotWriteAMilestoneDoesNotSayThatItCould(t *testing.T) {
	r := newRig(t, 0)
	n := r.nodes[0]
	ancestry := &wire.Ancestry{Version: 11, Epochs: []*wire.Milestone{{Epoch: 1, Version: 10, Boot: 7}}}
	remembers := func(seq uint64) bool {
		milestone := &wire.Milestone{Epoch: 1, Version: 11, Boot: 7, Committed: &wire.Position{Epoch: 1, Seq: seq}}
		_, err := r.tryCommand(0, &wire.StoreCommand{Remember: &wire.Remember{Milestone: milestone, Ancestry: ancestry}})
		return err == nil
	}
	r.eventually("the milestone is written", func() bool { return remembers(1) })
	n.noRoomForMilestones.Store(true)
	r.eventually("the store refuses", func() bool { return !remembers(2) })
	n.noRoomForMilestones.Store(false)
	r.eventually("the store agrees again", func() bool { return remembers(2) })
}

// The disk fills before the store has been given any milestone, as it may before protocol 5 is retired.
func TestX1742AFullStoreRecordsItsMilestone(t *testing.T) {
	r := newRig(t, 0)
	n := r.nodes[0]
	r.eventually("room is set aside", func() bool {
		_, err := n.fs.Stat("/data/" + slotsFile)
		return err == nil
	})
	n.noRoomForNewMilestones.Store(true)
	for version := uint64(11); version <= 13; version++ {
		want := &wire.Milestone{Epoch: 1, Version: version, Boot: 7, Committed: &wire.Position{Epoch: 1, Seq: 5}}
		ancestry := &wire.Ancestry{Version: version, Epochs: []*wire.Milestone{{Epoch: 1, Version: 10, Boot: 7}}}
		if got := r.command(0, &wire.StoreCommand{Remember: &wire.Remember{Milestone: want, Ancestry: ancestry}}).Milestone; !got.EqualVT(want) {
			t.Fatalf("it answered %v", got)
		}
		if r.restart(n); !n.shown.Load().EqualVT(want) {
			t.Fatalf("after a power cut it has %v", n.shown.Load())
		}
	}
}

func TestAMilestoneOfRelease020IsReadAndADamagedOneIsNot(t *testing.T) {
	plain := &wire.Milestone{Epoch: 3, Version: 7, Boot: 9}
	old := fmt.Sprintf("3 7 9 %d\n", wire.Checksum(0, []byte("3 7 9")))
	if got := parseMilestone(old); !got.EqualVT(plain) || milestoneText(plain) != old {
		t.Errorf("%q is read as %v, and written as %q", old, got, milestoneText(plain))
	}
	text := milestoneText(&wire.Milestone{Epoch: 3, Version: 7, Boot: 9, Rejoining: true, Committed: &wire.Position{Epoch: 3, Seq: 5}})
	for i := range text {
		if got := cmp.Or(parseMilestone(text[:i]), parseMilestone(text[:i]+"#"+text[i+1:])); got != nil {
			t.Errorf("damage at byte %d gave %v", i, got)
		}
	}
}
