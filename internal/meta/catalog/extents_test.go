package catalog

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// sieve gives the usual file so many times MaxEdits extents of a byte, with holes between them.
func (w *world) sieve(saves uint64) {
	edits := make([]*wire.Edit, MaxEdits)
	for save := range saves {
		for i := range edits {
			edits[i] = &wire.Edit{Offset: 2 * (save*MaxEdits + uint64(i)), Length: 1}
		}
		w.must(w.save(ino, []*wire.Upload{w.fake(1, north1, south1)}, edits...))
	}
}

func TestACutOfAnySizeReadsAFewPagesWhetherOrNotItIsRefused(t *testing.T) {
	const saves = 4
	sieve := newWorld(t)
	sieve.sieve(saves)
	size := sieve.contents(ino).Size
	for name, c := range map[string]struct {
		edits  []*wire.Edit
		stored uint64
	}{
		"refused":   {[]*wire.Edit{truncate(0), {Kind: 99}}, saves * MaxEdits},
		"emptied":   {[]*wire.Edit{truncate(0)}, 0},
		"shortened": {[]*wire.Edit{truncate(2001)}, 1001},
		"punched":   {[]*wire.Edit{{Kind: wire.Edit_ZERO, Offset: 1000, Length: size - 2000}}, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			w, contents := newWorld(t), *sieve.contents(ino)
			w.keys, w.files[ino] = sieve.keys.Clone(), &contents
			reads := &meter{Reader: w.keys}
			tx := kv.NewDraft(reads)
			err := Save(tx, w.env, ino, session, &contents, nil, c.edits)
			t.Logf("%d keys read, %d bytes written", reads.keys, len(tx.Changes()))
			if (err != nil) != (name == "refused") || reads.keys > 40 || len(tx.Changes()) > 4096 || contents.Stored != c.stored {
				t.Errorf("it gave %v, and left %d bytes", err, contents.Stored)
			}
			w.must(w.keys.Apply(tx.Changes()))
			w.must(Check(w.keys))
			for place := NextRelease(w.keys, everything); place != 0; place = NextRelease(w.keys, everything) {
				reads = &meter{Reader: w.keys}
				tx = kv.NewDraft(reads)
				if w.must(Release(tx, place)); reads.keys > 2*releasePages {
					t.Fatalf("one step read %d keys", reads.keys)
				}
				w.must(w.keys.Apply(tx.Changes()))
			}
			w.must(CheckContents(w.keys, ino, contents))
			if dead := w.backlog().DeadCopies; name == "emptied" && dead != 2*saves {
				t.Errorf("%d copies died", dead)
			}
		})
	}
}

// As a database or a disk image is. Files once took no more than three million extents.
func TestAFileOfMillionsOfExtentsCanStillBeUpdatedInPlace(t *testing.T) {
	w, random := newWorld(t), rand.New(rand.NewPCG(1, 1))
	w.sieve(64)
	for range 5 {
		edits := make([]*wire.Edit, 2000)
		for i := range edits {
			edits[i] = &wire.Edit{Offset: 2*random.Uint64N(64*MaxEdits) + 1, Length: 1}
		}
		w.must(w.save(ino, []*wire.Upload{w.fake(1, north1, south1)}, edits...))
	}
}

func TestAHugeFileTakesMillionsOfRandomUpdates(t *testing.T) {
	if os.Getenv("TWINFS_TEST_LONG") != "1" {
		t.Skip("it is long; TWINFS_TEST_LONG=1 runs it")
	}
	const page, pages, perSave = 4096, 1 << 29, 2000
	w, random := newWorld(t), rand.New(rand.NewPCG(1, 1))
	for range page * pages >> 30 {
		w.must(w.append(w.fake(1<<30, north1, south1)))
	}
	for range 3_000_000 / perSave {
		edits := make([]*wire.Edit, perSave)
		for i := range edits {
			edits[i] = &wire.Edit{Offset: random.Uint64N(pages) * page, Length: page, BlobOffset: uint64(i) * page}
		}
		w.must(w.save(ino, []*wire.Upload{w.fake(perSave*page, north1, south1)}, edits...))
	}
}

func TestATallTreeOfExtentsMatchesAByteSlice(t *testing.T) {
	const size = 60_000
	w, random, want := newWorld(t), rand.New(rand.NewPCG(2, 2)), make([]byte, size)
	w.must(w.save(ino, nil, truncate(size)))
	tallest := 0
	for round := range 60 {
		data := make([]byte, size)
		for i := range data {
			data[i] = byte(1 + random.IntN(255))
		}
		var edits []*wire.Edit
		for range 3000 {
			at, length, from := random.IntN(size), 1, random.IntN(size)
			kind := wire.Edit_WRITE
			if round%4 == 3 && random.IntN(1000) == 0 || round%8 == 7 && len(edits) == 0 {
				length = 1 + random.IntN(size-max(at, from))
				kind = []wire.Edit_Kind{wire.Edit_WRITE, wire.Edit_ZERO}[random.IntN(2)]
			}
			edits = append(edits, &wire.Edit{Kind: kind, Offset: uint64(at), Length: uint64(length), BlobOffset: uint64(from)})
			if copy(want[at:], data[from:][:length]); kind == wire.Edit_ZERO {
				clear(want[at:][:length])
			}
		}
		w.must(w.save(ino, []*wire.Upload{w.upload(ino, data, north1, south1)}, edits...))
		if w.must(Check(w.keys)); !bytes.Equal(w.read(ino), want) {
			t.Fatalf("wrong bytes after round %d", round)
		}
		if round%16 == 0 {
			w.release()
		}
		f, _ := reading(w.keys).open(ino)
		tallest = max(tallest, f.root.level)
	}
	w.drop(ino)
	if w.release(); w.backlog().DeadCopies != 2*60 || tallest < 2 {
		t.Errorf("the tree reached level %d; backlog: %v", tallest, w.backlog())
	}
}
