package store

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk"
)

func (r *rig) putInline(data []byte) *wire.Receipt {
	blob := &wire.Blob{Size: uint64(len(data)), Checksum: wire.Checksum(0, data), Inline: data}
	return r.command(0, &wire.StoreCommand{Put: []*wire.InodeBlob{{Ino: ino, Blob: blob}}}).Results[0].Receipt
}

// restart cuts a store's power, and returns the stamp that it then registers with.
func (r *rig) restart(n *node) uint64 {
	before := n.incarnation.Load()
	n.stop()
	n.powerCycle()
	r.eventually("the store registers", func() bool { return n.incarnation.Load() > before })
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
		_, err := r.tryCommand(0, cmd)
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

func TestAReportOfDamageDescribesTheCopy(t *testing.T) {
	r, data := newRig(t, 0), random(small)
	receipt := r.putInline(data)
	r.nodes[0].rot(data)
	r.command(0, &wire.StoreCommand{Verify: []*wire.CopyName{nameIn(receipt)}})
	r.awaitReport(receipt.Copy)
	r.mu.Lock()
	defer r.mu.Unlock()
	if report := r.reports[0]; report.Size != receipt.Size || report.Checksum != receipt.Checksum {
		t.Errorf("the report is %v", report)
	}
}

// A diary is a primary that registers a store, and passes on what it is told.
type diary struct {
	entries     chan *wire.Upkeep
	incarnation uint64
}

func (d *diary) Do(_ context.Context, req *wire.Request) (*wire.Reply, error) {
	if req.GetUpkeep().GetRegister() != nil {
		d.incarnation++
	}
	d.entries <- req.GetUpkeep()
	return &wire.Reply{Upkeep: &wire.UpkeepReply{Store: 1, Incarnation: d.incarnation}}, nil
}

func TestNoHeartbeatVouchesForADiskThatWasSwappedSinceTheLast(t *testing.T) {
	grid := testgrid.New(t)
	dialer := grid.Dialer(grid.Stores()[0].Name)
	synctest.Test(t, func(t *testing.T) {
		check := (&rig{t: t}).check
		mem, log, primary := vfs.NewMem(), slog.New(slog.DiscardHandler), &diary{entries: make(chan *wire.Upkeep, 16)}
		other, err := disk.Open(mem, "/other", disk.Options{Log: log})
		check(err)
		otherID := other.ID()
		check(other.Close())
		s := &server{Options: Options{Dialer: dialer, Meta: primary, FS: mem, Dir: "/data", Log: log}, revocations: newRevocations()}
		s.disk, err = disk.Open(mem, s.Dir, disk.Options{Log: log})
		check(err)
		defer s.disk.Close()
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { s.stayRegistered(ctx) })
		for (<-primary.entries).GetHeartbeat() == nil {
		}
		time.Sleep(time.Millisecond)

		check(mem.Rename("/data", "/old"))
		check(mem.Rename("/other", "/data"))
		if s.disk.Check(ctx); s.disk.ID() != otherID || s.disk.Fault() != nil {
			t.Fatalf("the other disk is not in service: %v", s.disk.Fault())
		}
		if next := <-primary.entries; next.GetRegister() == nil {
			t.Errorf("the store said %v before it registered the other disk", next)
		}
	})
}
