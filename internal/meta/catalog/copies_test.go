package catalog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestARestartLosesNothingAndAnOldDiskOnlyWhatCameLater(t *testing.T) {
	w := newWorld(t)
	old := w.write("old", north1, south1)
	w.restart(south1, w.serial[south1])
	if w.survey(south1); w.backlog().Files != 0 {
		t.Error("a plain restart lost a copy")
	}
	w.write("new", north1, south1)

	w.restart(south1, old.Receipts[1].Copy.Serial)
	layout := w.layout(ino, 0)
	if wire.Sites(layout.Sites) != northOnly {
		t.Errorf("even before the comparison, the lost copy should not count: %v", layout)
	}
	if len(layout.Blobs[0].Copies) != 2 {
		t.Errorf("the older blob's copies should both be readable meanwhile: %v", layout)
	}
	w.survey(south1)
	if layout = w.layout(ino, 0); len(layout.Blobs[0].Copies) != 2 || len(layout.Blobs[1].Copies) != 1 {
		t.Errorf("only the lost copy should be left out: %v", layout)
	}
	if backlog := w.backlog(); backlog.Files != 1 || backlog.Bytes != 3 || len(w.queued(Endangered)) != 1 {
		t.Errorf("backlog: %v", backlog)
	}
}

func TestRegisteringAgainWithTheSameBootKeepsTheIncarnation(t *testing.T) {
	w := newWorld(t)
	register := func(tx kv.Txn, _ uint32) (*Store, error) {
		return Register(tx, "new", 0, &wire.RegisterStore{Boot: 5, LastSerial: 9<<wire.IncarnationShift | 3})
	}
	if first, second := w.alter(register, 0), w.alter(register, 0); first.Incarnation != 10 || second.Incarnation != 10 || first.ID != second.ID {
		t.Errorf("%+v, then %+v", first, second)
	}
	if !Kept(w.keys, 0) {
		t.Error("a new store's unknown copies are not protected from deletion")
	}
}

func TestAnUploadIsEitherCommittedOrDeleted(t *testing.T) {
	w := newWorld(t)
	abandoned, slow, slower := w.upload(ino, []byte("a"), north1, south1), w.upload(ino, []byte("b"), north1, south1), w.upload(ino, []byte("c"), north1, south1)
	w.sweep(north1)
	_, doomed := w.condemn(north1, nameOf(slow), nameOf(slower))
	w.wantError(w.append(abandoned), wire.NeedsCopy)
	w.must(w.append(slow))

	if n := w.deleteDead(north1); len(doomed) != 1 || n != 2 || string(w.read(ino)) != "b" {
		t.Errorf("%d copies were condemned, and then %d deleted", len(doomed), n)
	}
	w.wantError(w.append(slower), wire.NeedsCopy)
}

func TestAReceiptCannotBringBackADeadCopy(t *testing.T) {
	w := newWorld(t)
	u := w.write("data", north1, south1)
	w.must(w.save(ino, nil, truncate(0)))
	w.wantError(w.append(u), wire.NeedsCopy)
	if w.deleteDead(north1) != 0 {
		t.Error("a copy that has not been compared was deleted")
	}
	for _, store := range []uint32{north1, south1} {
		if w.sweep(store); w.deleteDead(store) != 1 {
			t.Error("a dead copy was kept")
		}
	}
	w.wantError(w.append(u), wire.NeedsCopy)
}

func TestAnOldCopyStaysUntilItsReplacementIsAtItsSite(t *testing.T) {
	w := newWorld(t)
	w.write("old", north1, south1)
	w.env.Sites = northOnly
	w.must(w.save(ino, nil, truncate(0)))
	next := w.write("new", north1, north2)
	w.env.Sites = wire.BothSites
	if w.sweep(south1); w.deleteDead(south1) != 0 {
		t.Error("the old copy went first")
	}
	if w.addCopy(south2, nameOf(next), []byte("new")); w.deleteDead(south1) != 1 {
		t.Error("the old copy stayed")
	}
}

func TestKeepOrphansStopsDeletionAtOneSite(t *testing.T) {
	w := newWorld(t)
	w.upload(ino, []byte("diverged"), north1, south1)
	w.update(func(tx kv.Txn) error { KeepOrphans(tx, 1); return nil })
	w.hear(south1)
	w.sweep(north1)
	w.sweep(south1)
	if north, south := w.deleteDead(north1), w.deleteDead(south1); north != 1 || south != 0 {
		t.Errorf("deleted %d and %d", north, south)
	}
	w.update(func(tx kv.Txn) error { return ReleaseOrphans(tx, 1) })
	if w.sweep(south1); w.deleteDead(south1) != 1 {
		t.Error("the stray outlasted the release")
	}
}

func TestAStoreThatWasGivenUpBringsBackTheLastCopy(t *testing.T) {
	w := newWorld(t)
	w.write("data", north1, south1)
	w.sweep(south1)
	w.giveUp(south1)
	w.restart(north1, 0)
	w.survey(south1)
	w.survey(north1)
	if backlog := w.backlog(); backlog.UnreachableFiles != 1 || w.layout(ino, 0).Sites != 0 {
		t.Errorf("backlog: %v", backlog)
	}
	w.hear(south1)
	w.sweep(south1)
	w.prove()
	if w.deleteDead(south1) != 0 || string(w.read(ino)) != "data" || w.backlog().UnreachableFiles != 0 {
		t.Errorf("backlog: %v", w.backlog())
	}
}

func TestALateRegistrationCannotHaveTheLastCopyDeleted(t *testing.T) {
	w := newWorld(t)
	w.write("data", north1, south1)
	last := w.serial[south1]
	w.alter(func(tx kv.Txn, _ uint32) (*Store, error) {
		return Register(tx, w.store(south1).Name, 1, &wire.RegisterStore{Boot: 1 << 60}) // sent before that write
	}, south1)
	w.restart(south1, last)
	w.restart(north1, 0)
	w.survey(south1)
	w.survey(north1)
	w.sweep(south1)
	if w.deleteDead(south1) != 0 || string(w.read(ino)) != "data" {
		t.Errorf("backlog: %v", w.backlog())
	}
}

func TestADamagedCopyStaysUntilItIsReplaced(t *testing.T) {
	w := newWorld(t)
	u := w.write("data", north1, south1)
	for _, r := range u.Receipts {
		w.update(func(tx kv.Txn) error { return MarkDamaged(tx, nameOf(u), r.Copy) })
	}
	w.update(func(tx kv.Txn) error { return Tidy(tx, w.env, []BlobName{nameOf(u)}, anyCopy) })
	if backlog := w.backlog(); backlog.DeadCopies != 0 || len(w.layout(ino, 0).Blobs[0].Copies) != 2 {
		t.Errorf("backlog: %v", backlog)
	}
	w.addCopy(north1, nameOf(u), []byte("data"))
	w.addCopy(south2, nameOf(u), []byte("data"))
	if backlog := w.backlog(); backlog.DeadCopies != 2 || backlog.Files+backlog.UntidyBlobs != 0 {
		t.Errorf("backlog: %v", backlog)
	}
}

func TestWhatWasSavedAtBothSitesIsNotMovedToOne(t *testing.T) {
	w := newWorld(t)
	for range fanIn {
		w.write("x", north1, south1)
	}
	merge, receipts := w.compose(ino, north1, north2)
	inline := w.write("inline")
	w.env.Sites = northOnly

	w.wantError(w.commitMerge(merge, receipts), wire.NeedsCopy)
	w.addCopy(north1, nameOf(inline), inline.Inline)
	w.addCopy(north2, nameOf(inline), inline.Inline)
	if len(w.queued(Undestaged)) != 1 {
		t.Error("the inline bytes were given up")
	}
	w.env.Sites = wire.BothSites
	if w.addCopy(south1, nameOf(inline), inline.Inline); w.backlog().Files != 0 {
		t.Errorf("backlog: %v", w.backlog())
	}
}

func TestX903InlineBytesThatASiteHasCaughtUpOnAreNotMovedToTheOther(t *testing.T) {
	w := newWorld(t)
	w.env.Sites, w.env.Parted = northOnly, 10
	shared := w.write("in the first absence")
	w.env.Parted = 20 // the other site has been back
	destage := func(u *wire.Upload) {
		w.addCopy(north1, nameOf(u), u.Inline)
		w.addCopy(north2, nameOf(u), u.Inline)
	}
	destage(shared)
	destage(w.write("in the second"))
	w.update(func(tx kv.Txn) error {
		return Tidy(tx, w.env, []BlobName{nameOf(shared)}, func(Copy) bool { return true })
	})
	if left := w.queued(Undestaged); len(left) != 1 || left[0].BlobName != nameOf(shared) {
		t.Errorf("these are still inline: %v", left)
	}
	w.env.Sites, w.env.Parted = wire.BothSites, 0
	if w.addCopy(south1, nameOf(shared), shared.Inline); len(w.queued(Undestaged)) != 0 {
		t.Error("it stays inline when the site is back")
	}
}

func (w *world) compactFully() (rewritten uint64) {
	for more := true; more; {
		more = false
		w.must(EachFragmented(w.keys, everything, func(_, _ uint64) bool { more = true; return false }))
		if more {
			merge, receipts := w.compose(ino, north1, south1)
			w.must(w.commitMerge(merge, receipts))
			rewritten += merge.Size
		}
	}
	return rewritten
}

func TestTenThousandAppendsEndAsFewBlobs(t *testing.T) {
	w := newWorld(t)
	var want []byte
	var rewritten uint64
	for i := range 10_000 {
		line := bytes.Repeat([]byte{byte(i)}, 100)
		want = append(want, line...)
		w.must(w.append(w.upload(ino, line, north1, south1)))
		rewritten += w.compactFully()
	}
	layout := w.layout(ino, 0)
	t.Logf("%d blobs, %d extents; each byte was rewritten %.1f times", len(layout.Blobs), len(layout.Extents), float64(rewritten)/float64(len(want)))
	if len(layout.Blobs) > 40 || layout.MoreFrom != 0 || rewritten > 6*uint64(len(want)) {
		t.Error("too many blobs, or too much rewriting")
	}
	if !bytes.Equal(w.read(ino), want) || w.contents(ino).Generation != 10_000 {
		t.Error("compaction changed the file")
	}
}

func TestAMostlyDeadBlobIsRewrittenWithItsHoles(t *testing.T) {
	w := newWorld(t)
	w.must(w.append(w.upload(ino, bytes.Repeat([]byte{1}, 1<<20), north1, south1)))
	w.must(w.save(ino, nil, &wire.Edit{Kind: wire.Edit_ZERO, Offset: 10, Length: 1<<20 - 20}))
	want := w.read(ino)
	if rewritten := w.compactFully(); rewritten != 20 || w.backlog().DeadCopies != 2 || !bytes.Equal(w.read(ino), want) {
		t.Errorf("rewrote %d bytes; missing copies %v", rewritten, w.backlog())
	}
}

func TestInterleavedWritersEndAsFewExtents(t *testing.T) {
	const writers, strides, length = 4, 5000, 3
	w := newWorld(t)
	for writer := range uint64(writers) {
		edits := make([]*wire.Edit, strides)
		for i := range uint64(strides) {
			edits[i] = &wire.Edit{Offset: length * (i*writers + writer), Length: length, BlobOffset: length * i}
		}
		data := bytes.Repeat([]byte{1, 2, 3, 4, byte(writer)}, length*strides/5)
		w.must(w.save(ino, []*wire.Upload{w.upload(ino, data, north1, south1)}, edits...))
	}
	want := w.read(ino)
	rewritten := w.compactFully()
	if extents := len(w.layout(ino, 0).Extents); extents > 3 || rewritten > 3*uint64(len(want)) || !bytes.Equal(w.read(ino), want) {
		t.Errorf("%d extents after rewriting %d bytes", extents, rewritten)
	}
	w.must(Check(w.keys))
}

func TestADeadCopyKnowsWhichLayoutsListedIt(t *testing.T) {
	w := newWorld(t)
	var versions []uint64
	for _, text := range []string{"first", "second", "third"} {
		w.must(w.save(ino, []*wire.Upload{w.upload(ino, []byte(text), north1, south1)}, truncate(0), &wire.Edit{Kind: wire.Edit_APPEND, Length: uint64(len(text))}))
		versions = append(versions, w.layout(ino, 0).Version)
	}
	w.upload(ino, []byte("never saved"), north1, south1)
	w.sweep(north1)
	var got [][2]uint64
	w.update(func(tx kv.Txn) error {
		_, err := EachDead(tx, wire.BothSites, north1, everything, func(c Candidate, _ Verdict) bool {
			got = append(got, [2]uint64{c.Born, c.Version})
			return true
		})
		return err
	})
	if want := [][2]uint64{{0, versions[1]}, {versions[1], versions[2]}, {0, 0}}; !slices.Equal(got, want) {
		t.Errorf("the dead copies were in layouts %v, want %v", got, want)
	}
}
