package catalog

import (
	"crypto/sha256"
	"testing"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// setRetired says whether protocol 7 is. A real grid never goes back, but a test may.
func (w *world) setRetired(retired bool) {
	w.update(func(tx kv.Txn) error {
		if tx.Delete(kv.ProtocolTable.Key()); retired {
			gate.Record(tx)
		}
		return nil
	})
}

// tables returns the first byte of each key that holds a head or a pedigree.
func (w *world) tables() (firsts string) {
	for _, table := range []byte("FHi") {
		w.keys.Scan([]byte{table}, []byte{table + 1}, func(_, _ []byte) bool { firsts += string(table); return true })
	}
	return firsts
}

// digested returns an upload whose receipts have its digest.
func (w *world) digested(text string) *wire.Upload {
	u, digest := w.upload(ino, []byte(text), north1, south1), sha256.Sum256([]byte(text))
	for _, r := range u.Receipts {
		r.Digest = digest[:]
		w.env.Seal.SealReceipt(r)
	}
	return u
}

func (w *world) wantDigest(t *testing.T, u *wire.Upload, tables string) {
	t.Helper()
	f, b := reading(w.keys).openBlob(nameOf(u))
	if b == nil || f.pedigree(b).digest != string(u.Receipts[0].Digest) || w.tables() != tables {
		t.Errorf("the blob is %v, and the keys are in %q, want %q", b, w.tables(), tables)
	}
	w.must(Check(w.keys))
}

func TestAHeadLodgesOnlyIfItIsMadeAfterTheRetirement(t *testing.T) {
	w := newWorld(t)
	w.setRetired(false)
	u := w.digested("old")
	w.must(w.append(u))
	w.wantDigest(t, u, "FH")
	w.setRetired(true)
	u = w.digested("new")
	w.must(w.save(ino, []*wire.Upload{u}, &wire.Edit{Length: u.Size}))
	w.wantDigest(t, u, "FH")

	w = newWorld(t)
	for _, text := range []string{"one", "two"} {
		u = w.digested(text)
		w.must(w.save(ino, []*wire.Upload{u}, &wire.Edit{Length: u.Size}))
		w.wantDigest(t, u, "i")
	}
}

func TestAHeadThatGrowsMovesOutAndLeavesTheInode(t *testing.T) {
	w, inode := newWorld(t), "\x01an inode"
	first := w.digested("text")
	w.must(w.append(first))
	w.update(func(tx kv.Txn) error { kv.PutInode(tx, kv.InodeKey(ino), []byte(inode)); return nil })
	for range 40 {
		w.write("more", north1, south1)
	}
	w.wantDigest(t, first, "Fi")
	if value, _ := w.keys.Get(kv.InodeKey(ino)); string(value) != inode {
		t.Errorf("the inode's key has %q", value)
	}
}

func TestARetiredBlobTakesItsPedigreeOutOfTheHead(t *testing.T) {
	w := newWorld(t)
	old, next := w.digested("one"), w.digested("two")
	w.must(w.append(old))
	w.env.KeepAs = 5
	w.must(w.save(ino, []*wire.Upload{next}, &wire.Edit{Length: next.Size}))
	w.wantDigest(t, old, "Hi")
	w.wantDigest(t, next, "Hi")
}

func TestADamagedInodeDoesNotMakeItsBlobSeemDead(t *testing.T) {
	w := newWorld(t)
	u := w.write("text", north1, south1)
	for _, damaged := range []string{"\x02\xff", "\x09"} {
		w.update(func(tx kv.Txn) error { tx.Put(kv.InodeKey(ino), []byte(damaged)); return nil })
		_, err := FindBlob(w.keys, nameOf(u))
		w.wantError(err, wire.Damaged)
	}
}

func TestCheckFindsAFileWithTwoHeads(t *testing.T) {
	w := newWorld(t)
	w.must(w.save(ino, nil, &wire.Edit{Kind: wire.Edit_EXTEND, Offset: 5}))
	_, head, _ := reading(w.keys).storedHead(ino)
	w.update(func(tx kv.Txn) error { tx.Put(headKey(ino), head); return nil })
	if Check(w.keys) == nil {
		t.Error("it found nothing")
	}
}
