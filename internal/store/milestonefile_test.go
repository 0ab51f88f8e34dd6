package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func milestoneAt(seq uint64) *wire.Milestone {
	return &wire.Milestone{Epoch: 1, Version: 11, Boot: 7, Committed: &wire.Position{Epoch: 1, Seq: seq}}
}

func diskWithMilestones(t *testing.T, written ...*wire.Milestone) milestoneDisk {
	t.Helper()
	d := milestoneDisk{vfs.NewMem(), "/"}
	for _, m := range written {
		if err := errors.Join(d.allocate(), d.write(m)); err != nil || !d.read().EqualVT(m) {
			t.Fatalf("wrote %v and read %v: %v", m, d.read(), err)
		}
	}
	return d
}

func spoilSlot(t *testing.T, d milestoneDisk, offset int64) {
	t.Helper()
	file, err := d.fs.OpenReadWrite(d.path(slotsFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt([]byte("#"), offset)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestAnEarlierReleasesMilestoneCountsUntilAnotherIsWritten(t *testing.T) {
	plain := &wire.Milestone{Epoch: 3, Version: 7, Boot: 9}
	d := diskWithMilestones(t)
	if err := errors.Join(durable.Replace(d.fs, d.path(milestoneFile), []byte(milestoneText(plain))), d.allocate()); err != nil || !d.read().EqualVT(plain) {
		t.Errorf("what it wrote is read as %v: %v", d.read(), err)
	}
	plain.Version++
	if err := d.write(plain); err != nil || !d.read().EqualVT(plain) {
		t.Errorf("the next is read as %v: %v", d.read(), err)
	}
	diskWithMilestones(t, plain, milestoneAt(1), plain)
}

func TestDamageNeverTakesAMilestoneBack(t *testing.T) {
	for _, offset := range []int64{0, slotBytes} {
		d := diskWithMilestones(t, &wire.Milestone{Epoch: 1}, milestoneAt(1), milestoneAt(2))
		if spoilSlot(t, d, offset); !d.read().EqualVT(milestoneAt(2)) {
			t.Errorf("damage at %d gave %v", offset, d.read())
		}
		if spoilSlot(t, d, slotBytes-offset); d.read() != nil {
			t.Errorf("damage to both slots gave %v", d.read())
		}
	}
}

func TestTornWritesInARowLeaveAMilestone(t *testing.T) {
	for tears := range 8 { // each bit says which of a milestone's two writes is torn
		d := diskWithMilestones(t, milestoneAt(1))
		for round := range 3 {
			before, next, whole := d.read(), milestoneAt(uint64(round+2)), tears>>round&1
			tearing := errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind != errorfs.OpFileWriteAt {
					return nil
				}
				if whole--; whole >= 0 {
					return nil
				}
				spoilSlot(t, d, op.Offset)
				return errorfs.ErrInjected
			}))
			err := milestoneDisk{tearing, d.dir}.write(next)
			if got := d.read(); err == nil || !got.EqualVT(before) && !got.EqualVT(next) {
				t.Fatalf("tears %03b, round %d: %v became %v: %v", tears, round, before, got, err)
			}
		}
	}
}
