package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const payer = 77

func newVersionedModel(t *testing.T) *versionedModel {
	return &versionedModel{model: &model{world: newWorld(t), random: rand.New(rand.NewPCG(1, 2)), want: map[uint64][]byte{}}, kept: map[uint64]keptVersion{}}
}

func (m *versionedModel) pin() {
	if c := *m.contents(ino); c.Generation > 0 {
		m.last++
		m.update(func(tx kv.Txn) error { return Pin(tx, ino, m.last, payer, c) })
		m.kept[m.last] = keptVersion{ino, c, m.want[ino]}
	}
}

func (m *versionedModel) empty() {
	m.update(func(tx kv.Txn) error { return Empty(tx, ino, m.contents(ino)) })
	m.want[ino] = nil
}

func (m *versionedModel) overwrite(text string, stores ...uint32) {
	m.must(m.save(ino, nil, truncate(0)))
	m.write(text, stores...)
}

func (m *versionedModel) wantKept(want uint64) {
	m.t.Helper()
	m.release()
	if kept, err := KeptBytes(m.keys, payer); kept != want || err != nil {
		m.t.Fatalf("%d bytes are kept, and should be %d: %v", kept, want, err)
	}
	m.must(Check(m.keys))
}

func TestDroppingVersionsInAnyOrderFreesWhatOnlyEachHeld(t *testing.T) {
	m := newVersionedModel(t)
	for range 100 {
		m.overwrite("0123456789", north1, south1)
		m.pin()
	}
	m.empty()
	for dropped, i := range m.random.Perm(100) {
		m.wantKept(uint64(1000 - 10*dropped))
		m.dropVersion(uint64(i + 1))
	}
	m.wantKept(0)
}

func TestASiftingPassesOverWhatOlderVersionsStillUse(t *testing.T) {
	m := newVersionedModel(t)
	for range 2 {
		for range 3 * batch {
			m.write("x", north1, south1)
		}
		m.pin()
	}
	m.empty()
	m.wantKept(6 * batch)
	m.dropVersion(2)
	m.wantKept(3 * batch)
	m.must(CheckVersion(m.keys, ino, 1, m.kept[1].contents))
}

func TestWhatOnlyAPlainVersionKeepsCountsAgainstNoSnapshot(t *testing.T) {
	m := newVersionedModel(t)
	m.write("abc", north1, south1)
	m.pin()
	m.env.KeepAs = 2
	m.must(m.save(ino, nil, truncate(0)))
	m.wantKept(3)
	m.dropVersion(1)
	m.wantKept(0)
	m.must(CheckVersion(m.keys, ino, 2, Contents{Size: 3, Stored: 3}))
}

func TestWhatCompactionLeavesToASnapshotIsCounted(t *testing.T) {
	m := newVersionedModel(t)
	for range 2 * reviewAfter {
		m.write("x", north1, south1)
	}
	m.pin()
	m.wantKept(0)
	m.must(m.commitMerge(m.compose(ino, north1, south1)))
	m.wantKept(2 * reviewAfter)
}

func TestAVersionIsNotMarkedForTheBlobsOfAnother(t *testing.T) {
	m := newVersionedModel(t)
	m.write("both", north1, south1)
	m.pin()
	m.env.Sites = wire.SiteSet(0)
	m.overwrite("north", north1, north2)
	m.pin()
	m.env.Sites = wire.BothSites
	m.overwrite("both again", north1, south1)
	for number, want := range map[uint64]wire.Sites{1: wire.BothSites, 2: wire.SiteSet(0)} {
		if layout, err := VersionLayout(m.keys, m.env, ino, number, 0); err != nil || wire.Sites(layout.Sites) != want {
			t.Errorf("version %d is at sites %02b, and should be at %02b: %v", number, layout.GetSites(), want, err)
		}
	}
}
