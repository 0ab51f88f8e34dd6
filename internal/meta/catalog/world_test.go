package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	session = 7
	ino     = session<<32 | 1

	// The stores of a world, by number.
	north1, north2, north3, south1, south2, south3 = 1, 2, 3, 4, 5, 6

	northOnly wire.Sites = 0b01
)

type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

// A world is a catalog, and the disks of six stores that do as they are told.
type world struct {
	t      tester
	keys   *kv.Memory
	env    Env
	files  map[uint64]*Contents
	disks  map[uint32]map[uint64]kept
	serial map[uint32]uint64
	number uint64
}

type kept struct {
	name BlobName
	data []byte
}

func newWorld(t tester) *world {
	w := &world{
		t: t, keys: new(kv.Memory), env: Env{Sites: wire.BothSites, Seal: auth.NewSeal(make([]byte, 32))},
		files: map[uint64]*Contents{}, disks: map[uint32]map[uint64]kept{}, serial: map[uint32]uint64{},
	}
	_ = w.keys.Update(func(tx kv.Txn) error { gate.Record(tx); return nil })
	for id := uint32(north1); id <= south3; id++ {
		w.disks[id] = map[uint64]kept{}
		w.restart(id, 0)
	}
	return w
}

func siteOf(store uint32) int { return int(store-1) / 3 }

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatalf("%v", err)
	}
}

func (w *world) wantError(err error, kind wire.Kind) {
	w.t.Helper()
	if !errors.Is(err, kind) {
		w.t.Fatalf("got %v, want %v", err, kind)
	}
}

func (w *world) update(do func(kv.Txn) error) {
	w.t.Helper()
	w.must(w.keys.Update(do))
}

func (w *world) alter(do func(kv.Txn, uint32) (*Store, error), id uint32) (s *Store) {
	w.update(func(tx kv.Txn) (err error) {
		s, err = do(tx, id)
		return err
	})
	return s
}

func (w *world) store(id uint32) *Store {
	s, err := StoreByID(w.keys, id)
	w.must(err)
	return s
}

// restart brings a store back with only the serials through last. With none, its disk is new.
func (w *world) restart(id uint32, last uint64) {
	var stamp uint64
	if last > 0 {
		stamp = w.serial[id] >> wire.IncarnationShift
	}
	maps.DeleteFunc(w.disks[id], func(serial uint64, _ kept) bool { return serial > last })
	w.register(id, stamp, last)
}

func (w *world) register(id uint32, stamp, last uint64) {
	w.number++
	w.serial[id] = w.alter(func(tx kv.Txn, id uint32) (*Store, error) {
		return Register(tx, fmt.Sprint("store", id), siteOf(id), &wire.RegisterStore{Boot: w.number, LastSerial: last, Stamp: stamp})
	}, id).Began()
}

// survey tells the blobs of a change in a store's state.
func (w *world) survey(id uint32) {
	for s := w.store(id); s.InDoubt() && s.State != Down; s = w.store(id) {
		w.must(w.reconcile(w.observe(id, Span{s.Compared, s.Began()})))
	}
	for w.store(id).Marking() {
		w.alter(MarkLeaving, id)
	}
}

func (w *world) giveUp(id uint32) {
	w.alter(MarkDown, id)
	w.alter(GiveUp, id)
}

// hear has a store send a heartbeat, and register if it is told to.
func (w *world) hear(id uint32) {
	incarnation := w.serial[id] >> wire.IncarnationShift
	if w.store(id).Incarnation != incarnation {
		w.register(id, incarnation, w.serial[id])
		return
	}
	w.alter(func(tx kv.Txn, id uint32) (*Store, error) { return Heard(tx, id, incarnation, Room{}) }, id)
}

func (w *world) put(store uint32, name BlobName, data []byte) *wire.Receipt {
	w.serial[store]++
	w.disks[store][w.serial[store]] = kept{name, data}
	r := &wire.Receipt{
		Ino: name.Ino, Blob: name.ID.Wire(), Size: uint64(len(data)), Checksum: wire.Checksum(0, data),
		Copy: &wire.Copy{Store: store, Serial: w.serial[store]},
	}
	w.env.Seal.SealReceipt(r)
	return r
}

// upload puts data on the given stores, or inline if there are none.
func (w *world) upload(ino uint64, data []byte, stores ...uint32) *wire.Upload {
	w.number++
	id := BlobID{session, w.number}
	u := &wire.Upload{Id: id.Wire(), Size: uint64(len(data)), Checksum: wire.Checksum(0, data)}
	if len(stores) == 0 {
		u.Inline = data
	}
	for _, store := range stores {
		u.Receipts = append(u.Receipts, w.put(store, BlobName{ino, id}, data))
	}
	return u
}

func (w *world) contents(ino uint64) *Contents {
	if w.files[ino] == nil {
		w.files[ino] = new(Contents)
	}
	return w.files[ino]
}

// save keeps what Save wrote even if it failed, which should be nothing.
func (w *world) save(ino uint64, uploads []*wire.Upload, edits ...*wire.Edit) error {
	w.t.Helper()
	tx := kv.NewDraft(w.keys)
	err := Save(tx, w.env, ino, session, w.contents(ino), uploads, edits)
	if err != nil && len(tx.Changes()) > 0 {
		w.t.Fatalf("a save wrote something and then failed: %v", err)
	}
	w.must(w.keys.Apply(tx.Changes()))
	return err
}

func (w *world) append(u *wire.Upload) error {
	return w.save(ino, []*wire.Upload{u}, &wire.Edit{Kind: wire.Edit_APPEND, Length: u.Size})
}

// write appends text to the usual file.
func (w *world) write(text string, stores ...uint32) *wire.Upload {
	w.t.Helper()
	u := w.upload(ino, []byte(text), stores...)
	w.must(w.append(u))
	return u
}

func truncate(size uint64) *wire.Edit { return &wire.Edit{Kind: wire.Edit_TRUNCATE, Offset: size} }

func nameOf(u *wire.Upload) BlobName { return BlobName{ino, IDOf(u.Id)} }

func (w *world) bytesOf(b *wire.Blob) []byte {
	w.t.Helper()
	data := b.Inline
	for _, c := range b.Copies {
		copied, ok := w.disks[c.Store][c.Serial]
		if !ok && w.store(c.Store).doubts(c.Serial) {
			continue // readers may try it, but it is not counted
		}
		if !ok || copied.name.ID != IDOf(b.Id) {
			w.t.Fatalf("blob %v lists copy %v, which is not there", b.Id, c)
		}
		data = copied.data
	}
	if wire.Checksum(0, data) != b.Checksum {
		w.t.Fatalf("blob %v cannot be read", b)
	}
	return data
}

func (w *world) layout(ino, from uint64) *wire.Layout {
	layout, err := Layout(w.keys, w.env, ino, *w.contents(ino), from)
	w.must(err)
	return layout
}

// read returns a file's bytes as a client would get them, page by page.
func (w *world) read(ino uint64) []byte {
	w.t.Helper()
	data, stored := make([]byte, w.contents(ino).Size), uint64(0)
	for from, more := uint64(0), true; more; more = from != 0 {
		layout := w.layout(ino, from)
		blobs := make([][]byte, len(layout.Blobs))
		for i, b := range layout.Blobs {
			blobs[i] = w.bytesOf(b)
		}
		for _, e := range layout.Extents {
			stored += uint64(copy(data[e.Offset:][:e.Length], blobs[e.Blob][e.BlobOffset:]))
		}
		from = layout.MoreFrom
	}
	if stored != w.contents(ino).Stored {
		w.t.Fatalf("the extents have %d bytes, and the inode says %d", stored, w.contents(ino).Stored)
	}
	return data
}

func (w *world) backlog() *wire.Backlog {
	w.t.Helper()
	w.must(Check(w.keys))
	backlog, err := Backlog(w.keys)
	w.must(err)
	return backlog
}

func (w *world) queued(need Need) (backlog []QueueEntry) {
	w.must(EachQueued(w.keys, need, everything, func(d QueueEntry) bool {
		backlog = append(backlog, d)
		return true
	}))
	return backlog
}

func (w *world) addCopy(store uint32, name BlobName, data []byte) {
	r := w.put(store, name, data)
	w.update(func(tx kv.Txn) error {
		_, err := AddCopies(tx, w.env, []*wire.Receipt{r}, anyCopy)
		return err
	})
}

// observe compares the first page of a span with the disk.
func (w *world) observe(id uint32, span Span) *Comparison {
	c, err := Expect(w.keys, id, span)
	w.must(err)
	var listed []*wire.ListedCopy
	for _, serial := range slices.Sorted(maps.Keys(w.disks[id])) {
		if held := w.disks[id][serial]; c.After < serial && serial <= c.Through && !c.Store.GivenUp() {
			listed = append(listed, &wire.ListedCopy{
				Name: &wire.CopyName{Ino: held.name.Ino, Blob: held.name.ID.Wire(), Serial: serial},
				Size: uint64(len(held.data)), Checksum: wire.Checksum(0, held.data),
			})
		}
	}
	c.Observe(listed, false)
	return c
}

func (w *world) reconcile(c *Comparison) error {
	return w.keys.Update(func(tx kv.Txn) error { _, err := Reconcile(tx, c); return err })
}

// sweep compares all that a running store has.
func (w *world) sweep(id uint32) {
	w.survey(id)
	for s := w.store(id); s.State == Up && s.Compared < w.serial[id]; s = w.store(id) {
		w.must(w.reconcile(w.observe(id, Span{s.Compared, w.serial[id]})))
	}
}

// condemn judges a store's whole deletion queue, with every other copy answering.
func (w *world) condemn(id uint32, inUse ...BlobName) (s *Store, doomed []Dead) {
	var candidates []Candidate
	s, err := EachDead(w.keys, w.env.Sites, id, everything, func(c Candidate, _ Verdict) bool {
		c.InUse = slices.Contains(inUse, c.BlobName)
		candidates = append(candidates, c)
		return true
	})
	w.must(err)
	w.update(func(tx kv.Txn) (err error) {
		doomed, err = Condemn(tx, w.env, s, candidates)
		return err
	})
	return s, doomed
}

// deleteDead deletes all that the catalog allows, and returns how many.
func (w *world) deleteDead(id uint32, inUse ...BlobName) int {
	s, doomed := w.condemn(id, inUse...)
	for _, d := range doomed {
		delete(w.disks[id], d.Serial)
	}
	if len(doomed) > 0 {
		w.update(func(tx kv.Txn) error { return Deleted(tx, s, doomed) })
	}
	return len(doomed)
}

// prove has every copy that was taken back read through.
func (w *world) prove() {
	var readings []Reading
	for need := Endangered; need <= Untidy; need++ {
		for _, d := range w.queued(need) {
			for _, c := range d.Copies {
				if _, there := w.disks[c.Store][c.Serial]; c.Unproven {
					readings = append(readings, Reading{BlobName: d.BlobName, Copy: c, Intact: there})
				}
			}
		}
	}
	w.update(func(tx kv.Txn) error { return Prove(tx, w.env, readings) })
}

func (w *world) release() {
	for place := NextRelease(w.keys, everything); place != 0; place = NextRelease(w.keys, everything) {
		w.update(func(tx kv.Txn) error { return Release(tx, place) })
	}
}

func (w *world) drop(ino uint64) (calls int) {
	for done := false; !done; calls++ {
		w.update(func(tx kv.Txn) (err error) {
			done, err = Drop(tx, w.env, ino, w.contents(ino))
			return err
		})
	}
	return calls
}

// compose plans a merge and builds its blob. There are no receipts if none is due.
func (w *world) compose(ino uint64, stores ...uint32) (m *Merge, receipts []*wire.Receipt) {
	m, err := PlanMerge(w.keys, w.env.Sites, ino)
	w.must(err)
	if len(m.Pieces) == 0 {
		return m, nil
	}
	sources := map[BlobID][]byte{}
	for _, b := range m.Sources {
		sources[b.ID] = w.bytesOf(b.Wire())
	}
	var data []byte
	for _, e := range m.Pieces {
		data = append(data, sources[e.Blob][e.BlobOffset:][:e.Length]...)
	}
	w.number++
	for _, store := range stores {
		receipts = append(receipts, w.put(store, BlobName{ino, BlobID{1 << 32, w.number}}, data))
	}
	return m, receipts
}

func (w *world) commitMerge(m *Merge, receipts []*wire.Receipt) error {
	return w.keys.Update(func(tx kv.Txn) error {
		return errors.Join(CommitMerge(tx, w.env, m, receipts), Reviewed(tx, m))
	})
}
