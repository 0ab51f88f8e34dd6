package catalog

import (
	"bytes"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// readablePages returns every page of the usual file's layout, as an open shows them.
func (w *world) readablePages() (pages []*wire.Layout) {
	for from := uint64(0); ; {
		page, err := Layout(w.keys, w.env, ino, *w.contents(ino), from)
		w.must(err)
		w.must(MakeReadable(w.keys, w.env, ino, 0, page, true))
		if pages, from = append(pages, page), page.MoreFrom; from == 0 {
			return pages
		}
	}
}

func TestX210PassesCoverWhatTheFileUsesAndNothingElse(t *testing.T) {
	const gaps = 3 * lookAhead
	w := newWorld(t)
	upload := w.write(string(bytes.Repeat([]byte("--S"), gaps)), north1, south3)
	var erasures []*wire.Edit
	for i := range uint64(gaps) {
		erasures = append(erasures, &wire.Edit{Kind: wire.Edit_ZERO, Offset: 3*i + 2, Length: 1})
	}
	w.must(w.save(ino, nil, erasures...))

	extents := 0
	for _, page := range w.readablePages() {
		blob := page.Blobs[0]
		for _, e := range page.Extents {
			if pass := blob.PassFor(e.BlobOffset, e.Length); !w.env.Seal.CheckPass(pass, ino, blob.Id) {
				t.Fatalf("the extent %v has the pass %v", e, pass)
			}
			extents++
		}
		for _, pass := range blob.Passes {
			for b := pass.Bounds; len(b) > 0; b = b[2:] {
				if b[0]%3 != 0 || b[1] != b[0]+2 || len(b) > 2*wire.MaxPassRanges {
					t.Fatalf("a pass has the bounds %v", pass.Bounds)
				}
			}
		}
		if blob.Checksum == upload.Checksum {
			t.Fatal("a reader is shown a checksum of the erased bytes")
		}
	}
	if extents != gaps {
		t.Errorf("the pages have %d extents, not %d", extents, gaps)
	}
}

// Two writers have taken turns. Each one's blob is wholly in use, but not by any one page.
func TestTheBlobsOfAnInterleavedFileCanBeFetchedWhole(t *testing.T) {
	const turns = 4 * firstPageExtents
	w := newWorld(t)
	for writer := range uint64(2) {
		var edits []*wire.Edit
		for i := range uint64(turns) {
			edits = append(edits, &wire.Edit{Kind: wire.Edit_WRITE, Offset: 2*i + writer, Length: 1, BlobOffset: i})
		}
		w.must(w.save(ino, []*wire.Upload{w.upload(ino, make([]byte, turns), north1, south3)}, edits...))
	}
	for _, blob := range w.readablePages()[0].Blobs {
		if blob.PassFor(0, turns) == nil || blob.Checksum != wire.Checksum(0, make([]byte, turns)) {
			t.Errorf("the first page has %v", blob)
		}
	}
}
