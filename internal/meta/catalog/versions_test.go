package catalog

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A versionedModel is a model whose saves may keep what they replace.
type versionedModel struct {
	*model
	last uint64
	kept map[uint64]keptVersion // by number
}

type keptVersion struct {
	ino      uint64
	contents Contents
	want     []byte
}

func TestVersionsKeepTheirBytesWhateverHappensToTheFile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		m := &versionedModel{model: &model{world: newWorld(t), random: random, want: map[uint64][]byte{}}, kept: map[uint64]keptVersion{}}
		m.setRetired(random.IntN(2) == 0)
		step := func(do func()) func(*rapid.T) { return func(*rapid.T) { do() } }
		t.Repeat(map[string]func(*rapid.T){
			"edit":    step(func() { m.keeping(func() { m.edit(1+random.IntN(2), 1+random.IntN(4), 600) }) }),
			"scatter": step(func() { m.keeping(func() { m.edit(1+random.IntN(12), random.IntN(900), 2) }) }),
			"revert":  step(func() { m.keeping(m.revert) }),
			"expire":  step(func() { m.dropVersion(m.anyVersion()) }),
			"pin":     step(m.pin),
			"empty":   step(m.empty),
			"release": step(m.release),
			"mode":    step(func() { m.env.Sites = []wire.Sites{1, 2, 3, 3, 3}[random.IntN(5)] }),
			"mishap":  step(m.mishap),
			"upkeep":  step(func() { m.upkeep(m.anyStore()) }),
			"repair":  step(m.repair),
			"compact": step(m.compact),
			"":        step(m.checkVersions),
		})
		for _, number := range slices.Sorted(maps.Keys(m.kept)) {
			m.dropVersion(number)
		}
		if random.IntN(2) == 0 { // or else dropping the files has to do it
			m.release()
			m.keys.Scan([]byte{'W'}, []byte{'X'}, func(key, _ []byte) bool { t.Fatalf("%q outlives every version", key); return false })
		}
		m.recover()
	})
}

// keeping has most changes keep the generation that they replace.
func (m *versionedModel) keeping(change func()) {
	if m.random.IntN(4) == 0 {
		change()
		return
	}
	before := []keptVersion{{ino, *m.contents(ino), m.want[ino]}, {ino + 1, *m.contents(ino + 1), m.want[ino+1]}}
	m.last++
	m.env.KeepAs = m.last
	change()
	m.env.KeepAs = 0
	for _, v := range before {
		if m.contents(v.ino).Generation != v.contents.Generation {
			m.kept[m.last] = v
		}
	}
}

func (m *versionedModel) anyVersion() uint64 {
	if len(m.kept) == 0 {
		return 0
	}
	return slices.Sorted(maps.Keys(m.kept))[m.random.IntN(len(m.kept))]
}

func (m *versionedModel) dropVersion(number uint64) {
	if v, ok := m.kept[number]; ok {
		m.update(func(tx kv.Txn) error { return DropVersion(tx, v.ino, number) })
		delete(m.kept, number)
	}
}

func (m *versionedModel) revert() {
	number := m.anyVersion()
	v, ok := m.kept[number]
	if !ok {
		return
	}
	err := m.keys.Update(func(tx kv.Txn) error { return Revert(tx, m.env, v.ino, number, v.contents, m.contents(v.ino)) })
	if errors.Is(err, wire.NeedsRepair) {
		return
	}
	m.must(err)
	m.want[v.ino] = v.want
	if sites := wire.Sites(m.layout(v.ino, 0).Sites); sites&m.env.Sites != m.env.Sites {
		m.t.Fatalf("a revert for sites %02b left the file at %02b", m.env.Sites, sites)
	}
}

func (m *versionedModel) checkVersions() {
	m.check()
	for number, v := range m.kept {
		m.must(CheckVersion(m.keys, v.ino, number, v.contents))
		got := make([]byte, v.contents.Size)
		for from, more := uint64(0), true; more; more = from != 0 {
			layout, err := VersionLayout(m.keys, m.env, v.ino, number, from)
			m.must(err)
			for _, e := range layout.Extents {
				copy(got[e.Offset:], m.bytesOf(layout.Blobs[e.Blob])[e.BlobOffset:][:e.Length])
			}
			from = layout.MoreFrom
		}
		if !bytes.Equal(got, v.want) {
			m.t.Fatalf("version %d of inode %d has the wrong bytes", number, v.ino)
		}
	}
}
