package namespace

import (
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/kv"
)

func (g *grid) noteTime(clock uint64) {
	g.update(func(tx kv.Txn) error {
		gate.Record(tx)
		NoteTime(tx, clock, g.env.Now)
		return nil
	})
}

func TestQ27TheTrashIsKeptForAWeekAfterARestore(t *testing.T) {
	root, owner, _ := snapProject(t)
	root.keepTrash("p", time.Hour)
	owner.setText("p/f", "results")
	owner.ok(owner.removeOf("p/f", false))
	root.env.Now += 30 * fullDay
	root.update(func(tx kv.Txn) error { SkipNumbers(tx, 30*24*time.Hour); return nil })
	root.noteTime(1)
	for day, want := range append(slices.Repeat([]string{"/p/f"}, 7), "") {
		if root.expireTrash(); root.trash("p") != want {
			t.Fatalf("after %d days the trash has %q, want %q", day, root.trash("p"), want)
		}
		root.env.Now += fullDay
	}
}

func TestKL39AClockThatLeapsEndsNoSnapshot(t *testing.T) {
	root, _, _ := snapProject(t)
	root.noteTime(1)
	root.passDays(3)
	root.noteTime(2) // so the days that follow are on a new clock
	root.env.Now += 30 * fullDay
	root.passDays(1)
	equal(t, "the snapshots after the leap", len(root.snapsOf("p").Snapshots), 4)
	root.passDays(10)
	equal(t, "the snapshots once they have had their week", len(root.snapsOf("p").Snapshots), 7)
}
