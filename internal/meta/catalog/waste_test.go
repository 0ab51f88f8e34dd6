package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX133AVersionIsChargedForDeadBytesHoweverManyBlobsItsFileHas(t *testing.T) {
	w := newWorld(t)
	for range 2 * MaxUploads {
		w.write("x", north1, south1)
	}
	u := w.upload(ino, make([]byte, 2*worthSaving), north1, south1)
	w.must(w.save(ino, []*wire.Upload{u}, &wire.Edit{Kind: wire.Edit_APPEND, Length: u.Size}, truncate(2*MaxUploads+1)))
	if waste, err := Waste(w.keys, ino); err != nil || waste != u.Size-1 {
		t.Errorf("a version would keep %d dead bytes, and be charged for %d: %v", u.Size-1, waste, err)
	}
}

func TestX133TheCountOfDeadBytesFollowsTheBlobs(t *testing.T) {
	const unit = worthSaving / 2
	random := rand.New(rand.NewPCG(1, 2))
	m := &versionedModel{model: &model{world: newWorld(t), random: random, want: map[uint64][]byte{}}, kept: map[uint64]keptVersion{}}
	for step := range 400 {
		at, length := uint64(unit*random.IntN(16)), uint64(unit*(1+random.IntN(8)))
		switch random.IntN(8) {
		case 0, 1:
			u := m.upload(ino, make([]byte, 8*unit), north1, south1)
			m.keeping(func() {
				m.must(m.save(ino, []*wire.Upload{u}, &wire.Edit{Kind: wire.Edit_WRITE, Offset: at, Length: length}))
			})
		case 2:
			m.keeping(func() { m.must(m.save(ino, nil, &wire.Edit{Kind: wire.Edit_ZERO, Offset: at, Length: length})) })
		case 3:
			m.keeping(m.revert)
		case 4:
			m.release()
		default:
			m.dropVersion(m.anyVersion())
		}
		var want waste
		f, _ := reading(m.keys).open(ino)
		f.eachBlob(func(b *Blob) bool {
			if want.all += b.wasted(); !f.sharesBlob(b) {
				want.unshared += b.wasted()
			}
			return true
		})
		if got := f.waste(); got != want {
			t.Fatalf("after step %d the count is %+v, and the blobs have %+v", step, got, want)
		}
	}
	for len(m.kept) > 0 {
		m.dropVersion(m.anyVersion())
	}
	for done := false; !done; {
		m.update(func(tx kv.Txn) (err error) {
			done, err = Drop(tx, m.env, ino, m.contents(ino))
			return err
		})
	}
	m.keys.Scan([]byte{'G'}, []byte{'I'}, func(key, _ []byte) bool { t.Fatalf("%q outlives its file", key); return false })
}
