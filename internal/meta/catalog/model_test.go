package catalog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A model is a world and what its files should hold. It does whatever clients,
// stores and repair might, in any order, except lose the last copy of a blob.
type model struct {
	*world
	random   *rand.Rand
	want     map[uint64][]byte
	merge    *Merge
	receipts []*wire.Receipt
}

func TestFilesMatchAByteSliceWhateverHappensToTheirCopies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		m := &model{world: newWorld(t), random: random, want: map[uint64][]byte{}}
		step := func(do func()) func(*rapid.T) { return func(*rapid.T) { do() } }
		m.setRetired(random.IntN(2) == 0)
		t.Repeat(map[string]func(*rapid.T){
			"retire":   step(func() { m.setRetired(true) }),
			"edit":     step(func() { m.edit(1+random.IntN(2), 1+random.IntN(4), 600) }),
			"scatter":  step(func() { m.edit(1+random.IntN(12), random.IntN(300), 4) }),
			"drop":     step(m.dropOne),
			"mode":     step(func() { m.env.Sites = []wire.Sites{1, 2, 3, 3, 3}[random.IntN(5)] }),
			"mishap":   step(m.mishap),
			"upkeep":   step(func() { m.upkeep(m.anyStore()) }),
			"repair":   step(m.repair),
			"compact":  step(m.compact),
			"compact2": step(m.compact),
			"":         step(m.check),
		})
		m.recover()
	})
}

func (m *model) anyStore() uint32 { return north1 + m.random.Uint32N(6) }
func (m *model) anyFile() uint64  { return ino + m.random.Uint64N(2) }

func (m *model) twoStores() []uint32 {
	first, second := m.random.Uint32N(3), 1+m.random.Uint32N(2)
	switch m.env.Sites {
	case wire.SiteSet(0):
		return []uint32{north1 + first, north1 + (first+second)%3}
	case wire.SiteSet(1):
		return []uint32{south1 + first, south1 + (first+second)%3}
	}
	return []uint32{north1 + first, south1 + second}
}

func (m *model) edit(blobs, edits, longest int) {
	const blobSize, fileSize = 700, 4000
	ino := m.anyFile()
	want := slices.Clone(m.want[ino])
	grow := func(size int) { want = append(want, make([]byte, max(0, size-len(want)))...) }
	uploads, data := make([]*wire.Upload, blobs), make([][]byte, blobs)
	for i := range uploads {
		for range blobSize {
			data[i] = append(data[i], byte(1+m.random.IntN(255)))
		}
		uploads[i] = m.upload(ino, data[i], m.twoStores()[:2*min(1, m.random.IntN(5))]...)
	}
	var list []*wire.Edit
	for range edits {
		kind, u := wire.Edit_Kind(m.random.IntN(5)), m.random.IntN(blobs)
		if edits > 10 && m.random.IntN(100) > 0 {
			kind = wire.Edit_WRITE
		}
		offset, length, from := m.random.IntN(fileSize), 1+m.random.IntN(longest), m.random.IntN(blobSize-longest)
		list = append(list, &wire.Edit{Kind: kind, Offset: uint64(offset), Length: uint64(length), Upload: uint32(u), BlobOffset: uint64(from)})
		switch kind {
		case wire.Edit_WRITE:
			grow(offset + length)
			copy(want[offset:], data[u][from:][:length])
		case wire.Edit_APPEND:
			want = append(want, data[u][from:][:length]...)
		case wire.Edit_TRUNCATE:
			grow(offset)
			want = want[:offset]
		case wire.Edit_ZERO:
			clear(want[min(offset, len(want)):min(offset+length, len(want))])
		case wire.Edit_EXTEND:
			grow(offset)
		}
	}
	before := m.contents(ino).Generation
	if err := m.save(ino, uploads, list...); errors.Is(err, wire.NeedsCopy) || errors.Is(err, wire.NeedsRepair) {
		return
	} else {
		m.must(err)
	}
	m.want[ino] = want
	if sites := wire.Sites(m.layout(ino, 0).Sites); m.contents(ino).Generation > before && sites&m.env.Sites != m.env.Sites {
		m.t.Fatalf("a save for sites %02b left the file at %02b", m.env.Sites, sites)
	}
}

func (m *model) dropOne() {
	if ino := m.anyFile(); m.random.IntN(4) == 0 && m.merge == nil {
		m.drop(ino)
		delete(m.want, ino)
	}
}

// dispensable reports whether every blob has a sound copy on some other store.
func (m *model) dispensable(store uint32) bool {
	safe := true
	for ino := range m.want {
		m.must(EachBlob(m.keys, ino, func(b *Blob) bool {
			safe = safe && (b.Inline != 0 || slices.ContainsFunc(b.Copies, func(c Copy) bool {
				_, there := m.disks[c.Store][c.Serial]
				return c.Store != store && !c.Damaged && there
			}))
			return safe
		}))
	}
	return safe
}

func (m *model) mishap() {
	id := m.anyStore()
	switch kind := m.random.IntN(8); {
	case kind == 0:
		m.alter(MarkDown, id)
	case kind == 1:
		m.alter(Drain, id)
	case kind == 2:
		m.alter(Reinstate, id)
	case kind == 3:
		m.hear(id)
	case !m.dispensable(id):
	case kind == 4:
		m.giveUp(id)
	case kind == 5:
		m.restart(id, m.serial[id]-m.random.Uint64N(4))
	case kind == 6:
		m.restart(id, 0)
	default:
		c := &wire.Copy{Store: id, Serial: m.serial[id]}
		m.update(func(tx kv.Txn) error { return MarkDamaged(tx, m.disks[id][c.Serial].name, c) })
	}
}

func (m *model) upkeep(id uint32) {
	m.survey(id)
	m.sweep(id)
	m.deleteDead(id)
}

func (m *model) repair() {
	m.prove()
	// Inline bytes stay until the rest of their file has crossed, so they get a second turn.
	for _, need := range []Need{Endangered, Undestaged, OneSite, Undestaged, Untidy} {
		for _, d := range m.queued(need) {
			blob := d.Wire()
			blob.Inline = d.Bytes
			data := m.bytesOf(blob)
			for _, store := range m.twoStores() {
				m.addCopy(store, d.BlobName, data)
			}
			m.update(func(tx kv.Txn) error { return Tidy(tx, m.env, []BlobName{d.BlobName}, anyCopy) })
		}
	}
}

// compact takes two steps, so that anything can happen between them.
func (m *model) compact() {
	if m.merge == nil {
		m.merge, m.receipts = m.compose(m.anyFile(), m.twoStores()...)
		return
	}
	if err := m.commitMerge(m.merge, m.receipts); !errors.Is(err, wire.NeedsCopy) {
		m.must(err)
	}
	m.merge = nil
}

func (m *model) check() {
	m.must(Check(m.keys))
	for ino, want := range m.want {
		if !bytes.Equal(m.read(ino), want) {
			m.t.Fatalf("inode %d has the wrong bytes", ino)
		}
	}
}

// recover ends the faults, and requires that every missing copy is made and that the
// disks are empty once the files are gone.
func (m *model) recover() {
	m.env.Sites = wire.BothSites
	for id := uint32(north1); id <= south3; id++ {
		m.alter(Reinstate, id)
		m.hear(id)
		m.upkeep(id)
	}
	m.repair()
	m.check()
	if backlog := m.backlog(); backlog.Files+backlog.SingleSiteFiles+backlog.Bytes+backlog.UntidyBlobs != 0 {
		m.t.Fatalf("a backlog is left: %v", backlog)
	}
	for ino := range m.files {
		m.drop(ino)
	}
	m.release()
	for id := uint32(north1); id <= south3; id++ {
		if m.upkeep(id); len(m.disks[id]) > 0 {
			m.t.Fatalf("store %d is left with %d copies", id, len(m.disks[id]))
		}
	}
	m.must(Check(m.keys))
}
