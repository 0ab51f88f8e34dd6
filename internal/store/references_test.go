package store

import (
	"context"
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// copyOf uploads references, each to a range of a blob whose bytes from 1000 to 2000 are hidden.
func (r *rig) copyOf(blob *wire.Blob, change func(*wire.Reference), bounds ...uint64) (*wire.Upload, error) {
	grant := r.grant(func(g *wire.Grant) { g.Write, g.Session, g.Read, g.Ino = false, 0, true, ino })
	var references []*wire.Reference
	var size uint64
	for pair := range slices.Chunk(bounds, 2) {
		ref := &wire.Reference{Grant: grant, Ino: ino, Blob: blob.CloneVT(), Offset: pair[0], Length: pair[1] - pair[0]}
		ref.Blob.Passes, ref.Pass = nil, r.seal.Pass(ino, blob.Id, []uint64{0, 1000, 2000, blob.Size})
		if change != nil {
			change(ref)
		}
		references, size = append(references, ref), size+ref.Length
	}
	job := r.upload(&storeclient.Copied{Size: int64(size), References: func(context.Context) []*wire.Reference { return references }})
	job.Ino++
	return r.client.Upload(r.t.Context(), job)
}

func TestStoresCopyFromWhicheverCopyIsGood(t *testing.T) {
	r := newRig(t, 0, 1)
	data := random(large)
	saved := r.save(data)
	check := func(what string, blob *wire.Blob) {
		u, err := r.copyOf(blob, nil, 2000, large, 5, 1000)
		r.check(err)
		want := slices.Concat(data[2000:], data[5:1000])
		for _, receipt := range u.Receipts {
			got := make([]byte, receipt.Size)
			r.check(r.client.ReadAt(t.Context(), r.grant(nil), ino+1, blobIn(receipt), got, 0))
			if !slices.Equal(got, want) || len(u.Receipts) != 2 || !slices.Equal(receipt.Digest, u.Receipts[0].Digest) {
				t.Errorf("from %s, store %d has a wrong copy", what, receipt.Copy.Store)
			}
		}
	}
	check("its own copy", blobIn(saved.Receipts[0]))
	check("the other site", blobIn(saved.Receipts[1]))
	r.nodes[0].rot(data[:600_000])
	check("a copy that is damaged halfway", storeclient.BlobOf(saved))
}

func TestAStoreCopiesOnlyWhatItsClientMayRead(t *testing.T) {
	r := newRig(t, 0, 1)
	blob := storeclient.BlobOf(r.save(random(large)))
	_, err := r.copyOf(blob, nil, 0, 1000, 1999, large)
	r.expectError("a hidden byte", err, wire.Gone)
	for what, change := range map[string]func(*wire.Reference){
		"no grant": func(ref *wire.Reference) { ref.Grant = nil },
		"another file's grant": func(ref *wire.Reference) {
			ref.Grant = r.grant(func(g *wire.Grant) { g.Write, g.Read, g.Ino = false, true, ino+1 })
		},
		"no pass":             func(ref *wire.Reference) { ref.Pass = nil },
		"no copy":             func(ref *wire.Reference) { ref.Blob.Copies = nil },
		"no blob":             func(ref *wire.Reference) { ref.Blob = nil },
		"past the blob's end": func(ref *wire.Reference) { ref.Length++ },
	} {
		_, err := r.copyOf(blob, change, 2000, large)
		r.expectError(what, err, wire.Gone)
	}
}
