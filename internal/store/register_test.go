package store

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func (r *rig) putInline(data []byte) *wire.Receipt {
	blob := &wire.Blob{Size: uint64(len(data)), Checksum: wire.Checksum(0, data), Inline: data}
	return r.command(0, &wire.StoreCommand{Put: []*wire.InodeBlob{{Ino: ino, Blob: blob}}}).Results[0].Receipt
}

// restart cuts a store's power, and returns the stamp that it then registers with.
func (r *rig) restart(n *node) uint64 {
	before := n.life.Load()
	n.stop()
	n.powerCycle()
	r.eventually("the store registers", func() bool { return n.life.Load() > before })
	return n.stamp.Load()
}

func TestDamageThatCouldNotBeReportedOutlastsARestart(t *testing.T) {
	r := newRig(t, 0)
	n, data := r.nodes[0], random(small)
	stamped := func() bool {
		_, err := n.fs.Stat("/data/" + stampFile)
		return err == nil
	}
	receipt := r.putInline(data)
	if stamp := r.restart(n); stamp != 1 {
		t.Errorf("a sound disk came back with the stamp %d", stamp)
	}

	r.eventually("the disk is stamped again", stamped)
	n.rot(data)
	r.metaDown.Store(true)
	r.command(0, &wire.StoreCommand{Verify: []*wire.CopyName{nameIn(receipt)}})
	r.eventually("the stamp is removed", func() bool { return !stamped() })
	n.stop()
	r.metaDown.Store(false)
	if stamp := r.restart(n); stamp != 0 {
		t.Errorf("a damaged disk came back with the stamp %d, so its inventory would not be compared", stamp)
	}
	listed := r.command(0, &wire.StoreCommand{List: &wire.ListCopies{After: receipt.Copy.Serial - 1, Limit: 1}}).Copies
	if len(listed) != 1 || !listed[0].Damaged {
		t.Errorf("the inventory does not show the damage: %v", listed)
	}
}

func TestAnOrderForAnotherIncarnationDoesNothing(t *testing.T) {
	r := newRig(t, 0)
	receipt := r.putInline(random(small))
	r.restart(r.nodes[0])
	for _, cmd := range []*wire.StoreCommand{{Delete: []*wire.CopyName{nameIn(receipt)}}, {List: &wire.ListCopies{}}} {
		cmd.Epoch, cmd.Incarnation = 1, 1
		_, err := r.primary.Command(t.Context(), r.nodes[0].info, cmd)
		r.expectError("a late order", err, wire.Changed)
	}
	if len(r.command(0, &wire.StoreCommand{List: &wire.ListCopies{After: receipt.Copy.Serial - 1, Through: receipt.Copy.Serial}}).Copies) != 1 {
		t.Error("the copy was deleted")
	}
}

func TestACopyThatIsAskedForAndMissingIsReported(t *testing.T) {
	r := newRig(t, 0)
	receipt := r.putInline(random(small))
	receipt.Copy.Serial++
	r.command(0, &wire.StoreCommand{Verify: []*wire.CopyName{nameIn(receipt)}})
	r.awaitReport(receipt.Copy)
}
