package catalog

import (
	"fmt"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestARestartOnTheSameDiskDoubtsOnlyTheNewestCopies(t *testing.T) {
	w := newWorld(t)
	w.write("old", north1, south1)
	w.sweep(south1)
	if w.restart(south1, w.serial[south1]); w.store(south1).InDoubt() {
		t.Error("there is nothing to compare, and the store is in doubt")
	}
	w.write("builds on it", north1, south1)

	w.register(south1, 0, w.serial[south1]) // without its stamp
	more := w.upload(ino, []byte("more"), north1, south1)
	w.wantError(w.append(more), wire.NeedsRepair)
	if w.backlog().StoresInSurvey != 1 || string(w.read(ino)) != "oldbuilds on it" {
		t.Errorf("backlog: %v", w.backlog())
	}
	w.survey(south1)
	w.must(w.append(more))
}

func TestAReceiptOutlivesARestartOnceItsCopyHasBeenSeen(t *testing.T) {
	w := newWorld(t)
	u := w.upload(ino, []byte("data"), north1, south1)
	w.restart(south1, w.serial[south1])
	w.wantError(w.append(u), wire.NeedsCopy)
	w.survey(south1)
	w.must(w.append(u))
	if backlog := w.backlog(); backlog.DeadCopies+backlog.Files != 0 {
		t.Errorf("backlog: %v", backlog)
	}
}

func TestAnInventoryFromBeforeADeletionIsRefused(t *testing.T) {
	w := newWorld(t)
	w.upload(ino, []byte("abandoned"), north1)
	stale := w.observe(north1, Span{FirstSerial, w.serial[north1]})
	w.sweep(north1)
	w.deleteDead(north1)
	w.wantError(w.reconcile(stale), wire.Changed)
}

func TestOneSerialOfTwoBlobsIsNotTakenForOneCopy(t *testing.T) {
	w := newWorld(t)
	u := w.write("data", north1, south1)
	// As on another store's disk, or on one from another history.
	w.disks[south1][u.Receipts[1].Copy.Serial] = kept{BlobName{ino + 1, BlobID{session, 99}}, []byte("data")}
	w.register(south1, 0, w.serial[south1])
	if w.survey(south1); w.backlog().SingleSiteFiles != 1 || w.backlog().DeadCopies != 1 {
		t.Errorf("backlog: %v", w.backlog())
	}
}

func TestADiskThatIsAheadOfTheCatalogStopsDeletion(t *testing.T) {
	w := newWorld(t)
	w.serial[south1] += 3 << wire.IncarnationShift
	w.upload(ino, []byte("saved in a history that is lost"), south1)
	w.restart(south1, w.serial[south1])
	if w.sweep(south1); w.deleteDead(south1) != 0 || !Kept(w.keys, 1) {
		t.Error("it was deleted")
	}
}

func TestAnOrphanIsKeptWhileASiteIsAway(t *testing.T) {
	w := newWorld(t)
	w.upload(ino, []byte("whose?"), north1)
	w.env.Sites = northOnly
	if w.sweep(north1); w.deleteDead(north1) != 0 {
		t.Error("it was deleted")
	}
	if w.env.Sites = wire.BothSites; w.deleteDead(north1) != 1 {
		t.Error("it was kept")
	}
}

func TestACondemnedCopyIsTakenBackOnlyOnceTheOrderIsVoid(t *testing.T) {
	w := newWorld(t)
	u := w.write("data", north1, south1)
	w.put(north2, nameOf(u), []byte("data"))
	w.sweep(north2)
	asked, doomed := w.condemn(north2) // and the order is held up
	w.restart(north1, 0)
	w.restart(south1, 0)
	w.survey(north1)
	w.survey(south1)

	if w.deleteDead(north2) != 0 || len(doomed) != 1 || w.backlog().UnreachableFiles != 1 || w.store(north2).Incarnation == asked.Incarnation {
		t.Fatalf("the order still stands, or the copy is counted: %v", w.backlog())
	}
	w.hear(north2)
	w.survey(north2)
	w.deleteDead(north2)
	if w.prove(); w.backlog().UnreachableFiles != 0 || string(w.read(ino)) != "data" {
		t.Errorf("backlog: %v", w.backlog())
	}
}

// fake makes receipts for an upload that has no bytes.
func (w *world) fake(size uint64, stores ...uint32) *wire.Upload {
	w.number++
	u := &wire.Upload{Id: BlobID{session, w.number}.Wire(), Size: size}
	for _, store := range stores {
		w.serial[store]++
		r := &wire.Receipt{Ino: ino, Blob: u.Id, Size: size, Copy: &wire.Copy{Store: store, Serial: w.serial[store]}}
		w.env.Seal.SealReceipt(r)
		u.Receipts = append(u.Receipts, r)
	}
	return u
}

func TestASaveOrAnOpenNeverLooksAtEveryBlobOfALargeFile(t *testing.T) {
	w := newWorld(t)
	for id := uint32(7); id <= 1000; id++ {
		w.serial[id] = w.alter(func(tx kv.Txn, id uint32) (*Store, error) {
			return Register(tx, fmt.Sprint("store", id), int(id%2), &wire.RegisterStore{Boot: 1})
		}, id).Began()
	}
	spare := w.fake(100, 10, 11, 13)
	w.must(w.append(spare))
	for i := range uint32(4096) {
		w.must(w.append(w.fake(256<<20, 20+2*(i%480), 21+2*(i%479))))
	}
	try := func(when string, want error) {
		t.Helper()
		reads := &meter{Reader: w.keys}
		tx := kv.NewDraft(reads)
		err := Save(tx, w.env, ino, session, w.contents(ino), []*wire.Upload{w.fake(100, 8, 9)}, []*wire.Edit{{Kind: wire.Edit_APPEND, Length: 100}})
		w.must(w.keys.Apply(tx.Changes()))
		_, _ = Sites(reads, w.env, ino, *w.contents(ino))
		if (err == nil) != (want == nil) || err != nil && wire.KindOf(err) != want || reads.keys > 20 {
			t.Errorf("%s: the save gave %v, and %d keys were read", when, err, reads.keys)
		}
	}
	survey := func(meanwhile func()) {
		var token uint64
		w.update(func(tx kv.Txn) (err error) { token, err = BeginSurvey(tx, ino, w.env.Sites); return err })
		if short, err := Shortfalls(w.keys, ino, w.env.Sites, 1); err != nil || len(short) > 0 {
			t.Fatal(short, err)
		}
		meanwhile()
		w.update(func(tx kv.Txn) error { return EndSurvey(tx, ino, token) })
	}
	w.alter(MarkDown, 1000)
	try("with a store down that has none of it", nil)
	w.alter(MarkDown, 11)
	try("with a store down that has a spare copy", wire.NeedsRepair)
	survey(func() { w.alter(MarkDown, 999) })
	try("after a survey during which a store failed", wire.NeedsRepair)
	survey(func() {})
	try("after a survey", nil)
	try("and again", nil)
	w.must(Check(w.keys))
	survey(func() {
		w.update(func(tx kv.Txn) error { return MarkDamaged(tx, nameOf(spare), spare.Receipts[2].Copy) })
	})
	try("after a survey during which a copy rotted", wire.NeedsRepair)
}

func TestX951ANewCatalogRefusesAStoreThatHasBeenInUse(t *testing.T) {
	tx := kv.NewDraft(&kv.Memory{})
	used := &wire.RegisterStore{Boot: 1, Stamp: 1, LastSerial: 1<<wire.IncarnationShift + 5}
	if _, err := Register(tx, "used", 0, used); wire.KindOf(err) != wire.NotPermitted {
		t.Errorf("registering gave %v", err)
	}
	KeepOrphans(tx, 0) // as a restore does
	if _, err := Register(tx, "used", 0, used); err != nil {
		t.Errorf("after a restore it gave %v", err)
	}
}
