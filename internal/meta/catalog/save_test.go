package catalog

import (
	"bytes"
	"math"
	"testing"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A meter counts what a call reads.
type meter struct {
	kv.Reader
	keys, scans int
}

func (m *meter) Get(key []byte) ([]byte, bool) {
	m.keys++
	return m.Reader.Get(key)
}

func (m *meter) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	m.scans++
	m.Reader.Scan(lo, hi, func(key, value []byte) bool {
		m.keys++
		return visit(key, value)
	})
}

// cost returns what a save reads, and the size of its record.
func (w *world) cost(uploads []*wire.Upload, edits ...*wire.Edit) (reads *meter, written int) {
	reads = &meter{Reader: w.keys}
	tx := kv.NewDraft(reads)
	w.must(Save(tx, w.env, ino, session, w.contents(ino), uploads, edits))
	w.must(w.keys.Apply(tx.Changes()))
	return reads, len(tx.Changes())
}

func TestAFileOfOneBlobCostsOneKeyAndNoScan(t *testing.T) {
	w := newWorld(t)
	before := w.keys.Len()
	reads, written := w.cost([]*wire.Upload{w.upload(ino, make([]byte, 4096), north1, south1)}, &wire.Edit{Length: 4096})
	_, err := Layout(reads, w.env, ino, *w.contents(ino), 0)
	w.must(err)
	if keys := w.keys.Len() - before; keys != 3 || reads.scans != 0 || written > 100 {
		t.Errorf("%d keys with the index, %d bytes and %d scans", keys, written, reads.scans)
	}
	t.Logf("%d bytes", written)
}

func TestAChangeToAFragmentedFileCostsWhatChanged(t *testing.T) {
	const saves, strides = 4, MaxEdits
	w := newWorld(t)
	for save := range uint64(saves) {
		edits := make([]*wire.Edit, strides)
		for i := range uint64(strides) {
			edits[i] = &wire.Edit{Offset: 2 * (i*saves + save), Length: 1, BlobOffset: i}
		}
		w.must(w.save(ino, []*wire.Upload{w.upload(ino, make([]byte, strides), north1, south1)}, edits...))
	}
	for range 1000 {
		w.write("line", north1, south1)
	}
	for _, edit := range []*wire.Edit{{Kind: wire.Edit_APPEND, Length: 5}, {Offset: strides, Length: 5}} {
		reads, written := w.cost([]*wire.Upload{w.upload(ino, []byte("hello"), north1, south1)}, edit)
		if reads.keys > 20 || written > 2500 {
			t.Errorf("%v read %d keys and wrote %d bytes", edit, reads.keys, written)
		}
		t.Logf("%v read %d keys and wrote %d bytes", edit, reads.keys, written)
	}
	if size := w.layout(ino, 0).SizeVT(); size > 4096 {
		t.Errorf("an open's layout has %d bytes", size)
	}
	w.must(Check(w.keys))
	if calls := w.drop(ino); calls < 2 {
		t.Error("the file was dropped in one transaction")
	}
	if w.release(); w.backlog().DeadCopies != 2*(saves+1002) {
		t.Errorf("after the drop: %v", w.backlog())
	}
}

func TestTruncatingManyBlobsLeavesMostOfTheWorkForLater(t *testing.T) {
	w := newWorld(t)
	for range 4 * batch {
		w.write("x", north1, south1)
	}
	w.must(w.save(ino, nil, truncate(1)))
	if dead := w.backlog().DeadCopies; dead != 2*batch {
		t.Errorf("%d copies died at once", dead)
	}
	if w.release(); w.backlog().DeadCopies != 2*(4*batch-1) || string(w.read(ino)) != "x" {
		t.Errorf("in the end: %v", w.backlog())
	}
}

func TestASaveWhoseRecordWouldNotFitInAMessageIsRefused(t *testing.T) {
	const saves, gap = 12, 1 << 40
	w := newWorld(t)
	edits := make([]*wire.Edit, MaxEdits)
	strides := func(first, step uint64) error {
		for i := range edits {
			edits[i] = &wire.Edit{Offset: first + uint64(i)*step, Length: 1, BlobOffset: 1 << 15}
		}
		u := w.upload(ino, make([]byte, 1<<16), north1, south1)
		return w.save(ino, []*wire.Upload{u}, edits...)
	}
	w.number = 1 << 40 // long names make for large pages
	for save := range uint64(saves) {
		w.must(strides(save*MaxEdits*gap, gap))
	}
	w.wantError(strides(1, saves*gap), wire.TooLarge)
}

func TestALayoutBoundsItsInlineBytes(t *testing.T) {
	w := newWorld(t)
	data := bytes.Repeat([]byte{1}, MaxInline)
	for range 20 {
		w.must(w.append(w.upload(ino, data)))
	}
	first := w.layout(ino, 0)
	if size := w.layout(ino, first.MoreFrom).SizeVT(); len(first.Blobs) != 1 || size > laterPageInline+1000 {
		t.Errorf("the first page has %d blobs, and the second %d bytes", len(first.Blobs), size)
	}
	if !bytes.Equal(w.read(ino), bytes.Repeat(data, 20)) {
		t.Error("wrong bytes")
	}
}

func TestSaveTrustsNothing(t *testing.T) {
	reseal := func(w *world, u *wire.Upload, change func(*wire.Receipt)) {
		change(u.Receipts[0])
		w.env.Seal.SealReceipt(u.Receipts[0])
	}
	for name, c := range map[string]struct {
		spoil func(*world, *wire.Upload, *wire.Edit)
		want  wire.Kind
	}{
		"forged receipt":  {func(_ *world, u *wire.Upload, _ *wire.Edit) { u.Receipts[0].Copy.Store = north2 }, wire.Unauthorized},
		"another size":    {func(_ *world, u *wire.Upload, _ *wire.Edit) { u.Size++ }, wire.Unauthorized},
		"another sum":     {func(_ *world, u *wire.Upload, _ *wire.Edit) { u.Checksum++ }, wire.Unauthorized},
		"another session": {func(_ *world, u *wire.Upload, _ *wire.Edit) { u.Id.Session++ }, wire.Unauthorized},
		"another inode":   {func(w *world, u *wire.Upload, _ *wire.Edit) { reseal(w, u, func(r *wire.Receipt) { r.Ino++ }) }, wire.Unauthorized},
		"unknown store": {func(w *world, u *wire.Upload, _ *wire.Edit) {
			reseal(w, u, func(r *wire.Receipt) { r.Copy.Store = 99 })
		}, wire.NeedsCopy},
		"one receipt":    {func(_ *world, u *wire.Upload, _ *wire.Edit) { u.Receipts = u.Receipts[:1] }, wire.NeedsCopy},
		"one site":       {func(w *world, u *wire.Upload, _ *wire.Edit) { u.Receipts[1] = w.put(north2, nameOf(u), []byte("data")) }, wire.NeedsCopy},
		"wiped store":    {func(w *world, _ *wire.Upload, _ *wire.Edit) { w.restart(south1, 0) }, wire.NeedsCopy},
		"store given up": {func(w *world, _ *wire.Upload, _ *wire.Edit) { w.giveUp(south1) }, wire.NeedsCopy},
		"store drained":  {func(w *world, _ *wire.Upload, _ *wire.Edit) { w.alter(Drain, south1) }, wire.NeedsCopy},
		"store down":     {func(w *world, _ *wire.Upload, _ *wire.Edit) { w.alter(MarkDown, south1) }, wire.NeedsCopy},
		"older disk":     {func(w *world, _ *wire.Upload, _ *wire.Edit) { w.restart(south1, w.serial[south1]-1); w.survey(south1) }, wire.NeedsCopy},
		"condemned":      {func(w *world, _ *wire.Upload, _ *wire.Edit) { w.sweep(south1); w.condemn(south1) }, wire.NeedsCopy},
		"committed":      {func(w *world, u *wire.Upload, _ *wire.Edit) { w.must(w.append(u)) }, wire.Invalid},
		"wrong inline":   {func(_ *world, u *wire.Upload, _ *wire.Edit) { u.Inline = []byte("date") }, wire.Invalid},
		"past the blob":  {func(_ *world, _ *wire.Upload, e *wire.Edit) { e.BlobOffset = math.MaxUint64 }, wire.Invalid},
		"no such upload": {func(_ *world, _ *wire.Upload, e *wire.Edit) { e.Upload = 1 }, wire.Invalid},
		"past all files": {func(_ *world, _ *wire.Upload, e *wire.Edit) { e.Offset = MaxFileSize }, wire.TooLarge},
		"one store twice": {func(w *world, u *wire.Upload, _ *wire.Edit) {
			w.env.Sites, u.Receipts[1] = northOnly, w.put(north1, nameOf(u), []byte("data"))
		}, wire.NeedsCopy},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			u, edit := w.upload(ino, []byte("data"), north1, south1), &wire.Edit{Length: 4}
			c.spoil(w, u, edit)
			w.wantError(w.save(ino, []*wire.Upload{u}, edit), c.want)
		})
	}
}

func TestAChangeNeedsItsBaseAtBothSites(t *testing.T) {
	w := newWorld(t)
	w.env.Sites = northOnly
	base := w.write("base", north1, north2)
	w.env.Sites = wire.BothSites
	if sites := wire.Sites(w.layout(ino, 0).Sites); sites != northOnly || w.backlog().SingleSiteFiles != 1 {
		t.Errorf("sites %02b, missing copies %v", sites, w.backlog())
	}
	more := w.upload(ino, []byte("more"), north1, south1)
	w.wantError(w.append(more), wire.NeedsRepair)
	w.wantError(w.save(ino, nil, truncate(2)), wire.NeedsRepair)

	w.addCopy(south2, nameOf(base), []byte("base"))
	w.must(w.append(more))
	if backlog := w.backlog(); backlog.Files != 0 || backlog.DeadCopies != 1 {
		t.Errorf("the extra copy should be dead, and nothing underReplicated: %v", backlog)
	}
}

func TestABaseOnAFailedStoreNeedsRepairUnlessItIsReplaced(t *testing.T) {
	for name, fail := range map[string]func(*world){
		"down":      func(w *world) { w.alter(MarkDown, south1) },
		"gone":      func(w *world) { w.giveUp(south1) },
		"wiped":     func(w *world) { w.restart(south1, 0) },
		"site away": func(w *world) { w.env.Sites = northOnly },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.write("base", north1, south1)
			fail(w)
			next := w.upload(ino, []byte("x"), north1, north2, south2)
			w.wantError(w.append(next), wire.NeedsRepair)
			w.must(w.save(ino, []*wire.Upload{next}, truncate(0), &wire.Edit{Length: 1}))
		})
	}
}

func TestASaveThatChangesNothingKeepsTheGeneration(t *testing.T) {
	w := newWorld(t)
	w.write("data", north1, south1)
	w.must(w.save(ino, nil, truncate(4), &wire.Edit{Kind: wire.Edit_EXTEND, Offset: 2}))
	if c := w.contents(ino); c.Generation != 1 {
		t.Errorf("%+v", c)
	}
}

func BenchmarkSaveNewFile(b *testing.B) {
	w := newWorld(b)
	uploads, edits := []*wire.Upload{w.upload(ino, make([]byte, 4096), north1, south1)}, []*wire.Edit{{Length: 4096}}
	for b.Loop() {
		w.must(Save(kv.NewDraft(w.keys), w.env, ino, session, new(Contents), uploads, edits))
	}
}

// FuzzValues puts arbitrary bytes under each key of a small catalog.
func FuzzValues(f *testing.F) {
	w := newWorld(f)
	for range 2 * pageLimit {
		w.write("x", north1, south1)
	}
	w.write("inline")
	w.must(w.save(ino, nil, &wire.Edit{Kind: wire.Edit_ZERO, Length: 2}))
	var keys [][]byte
	w.keys.Scan([]byte{'A'}, []byte{'Z'}, func(key, value []byte) bool {
		if len(keys) == 0 || keys[len(keys)-1][0] != key[0] {
			f.Add(uint8(len(keys)), value)
			f.Add(uint8(len(keys)), value[:len(value)-1])
			keys = append(keys, key)
		}
		return true
	})
	f.Fuzz(func(t *testing.T, which uint8, value []byte) {
		tx, c := kv.NewDraft(w.keys), *w.contents(ino)
		tx.Put(keys[int(which)%len(keys)], value)
		_, _, _ = DecodeContents(value)
		_ = Check(tx)
		_, _ = Layout(tx, w.env, ino, c, 0)
		mayAssert(func() { _ = Save(tx, w.env, ino, session, &c, nil, []*wire.Edit{truncate(3)}) })
		mayAssert(func() { _, _ = Drop(tx, w.env, ino, &c) })
	})
}

// mayAssert runs a change that may find values which contradict each other. Saying so fails one
// transaction. What only decodes, checks or reads them has no such excuse.
func mayAssert(change func()) {
	defer func() {
		failure := recover()
		if _, asserted := failure.(*invariant.Violation); failure != nil && !asserted {
			panic(failure)
		}
	}()
	change()
}

func TestInlineBytesAreNotSaidToBeAtASiteThatHasBeenDropped(t *testing.T) {
	w := newWorld(t)
	w.must(w.append(w.upload(ino, []byte("numbered for both sites"))))
	w.env.Sites = wire.SiteSet(0)
	if sites := wire.Sites(w.layout(ino, 0).Sites); sites != wire.SiteSet(0) {
		t.Errorf("they are said to be at sites %02b", sites)
	}
	if backlog, err := BacklogFor(w.keys, w.env.Sites); err != nil || backlog.SingleSiteFiles != 1 {
		t.Errorf("the file is not counted as it is marked: %v, %v", backlog, err)
	}
}

func TestAMarkFollowsTheRecordAndNotTheModeThatItWasNumberedIn(t *testing.T) {
	w := newWorld(t)
	w.env.Record = 100
	w.must(w.append(w.upload(ino, []byte("at both sites' stores"), north1, south1)))
	w.env.Sites = wire.SiteSet(0)
	for parted, want := range map[uint64]wire.Sites{100: wire.SiteSet(0), 101: wire.BothSites} {
		if w.env.Parted = parted; wire.Sites(w.layout(ino, 0).Sites) != want {
			t.Errorf("with the sites parted at record %d, it is marked %02b", parted, w.layout(ino, 0).Sites)
		}
	}
}

func TestASingleSiteSaveIsCountedThoughItsContentsReachedTheDroppedSite(t *testing.T) {
	w := newWorld(t)
	w.env.Sites = wire.SiteSet(0)
	w.must(w.append(w.upload(ino, []byte("sent before the drop"), north1, north2, south1)))
	if backlog, err := BacklogFor(w.keys, w.env.Sites); err != nil || backlog.SingleSiteFiles != 1 {
		t.Errorf("%v, %v", backlog, err)
	}
}
