package store

import (
	"bytes"
	"testing"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// everyOther returns a range of each two of a length, and their bytes.
func everyOther(data []byte, length uint64) (set ranges.Set, want []byte) {
	for at := uint64(0); at+length <= uint64(len(data)); at += 2 * length {
		set, want = append(set, ranges.Of(at, length)), append(want, data[at:][:length]...)
	}
	return set, want
}

func TestRangesAreReadInEitherProtocol(t *testing.T) {
	withLists, _, _ := newRigWithLanes(t)
	for name, r := range map[string]*rig{"protocol 8": withLists, "protocol 7": newRig(alone{t}, 0, 1)} {
		data := random(large)
		blob := storeclient.BlobOf(r.save(data))
		for _, length := range []uint64{700, wire.ChecksumBlock, 100_000, 300_000} {
			set, want := everyOther(data, length)
			got := make([]byte, len(want))
			if err := r.client.ReadRanges(t.Context(), r.grant(nil), ino, blob, got, set); err != nil || !bytes.Equal(got, want) {
				t.Errorf("in %s, ranges of %d bytes read wrong: %v", name, length, err)
			}
		}
	}
}

func TestAListIsReadFromCopiesThatAreDamagedInDifferentPlaces(t *testing.T) {
	r, _, _ := newRigWithLanes(t)
	data := random(400_000)
	blob := storeclient.BlobOf(r.save(data))
	r.nodes[0].rot(data[:1000])
	r.nodes[1].rot(data[:200_000])
	set, want := everyOther(data, 1<<10)
	got := make([]byte, len(want))
	if err := r.client.ReadRanges(t.Context(), r.grant(nil), ino, blob, got, set); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the ranges read wrong: %v", err)
	}
}

func TestAListShowsOnlyWhatItsPassDoes(t *testing.T) {
	r := newRig(t, 0, 1)
	data := random(large)
	receipt := r.save(data).Receipts[0]
	reader := r.grant(func(g *wire.Grant) { g.Write, g.Session, g.Read, g.Ino = false, 0, true, ino })
	read := func(length uint64, bounds ...uint64) ([]byte, error) {
		pass := r.seal.Pass(ino, receipt.Blob, []uint64{0, 1000, 2000, 2 * large})
		stream, err := r.raw(0).Read(t.Context(), &wire.ReadCopy{Grant: reader, Copy: nameIn(receipt), Pass: pass, Offset: large, Length: length, Bounds: bounds})
		r.check(err)
		chunk, err := stream.Recv()
		return chunk.GetData(), err
	}
	got, err := read(20, 990, 1000, 2000, 2010)
	if r.check(err); !bytes.Equal(got, append(data[990:1000:1000], data[2000:2010]...)) {
		t.Error("two ranges read wrong")
	}
	_, err = read(21, 990, 1000, 1999, 2010)
	r.expectError("a later range with a hidden byte", err, wire.Unauthorized)
	many, _ := everyOther(data[:1000], 1)
	for what, bounds := range map[string][]uint64{
		"out of order": {2000, 2010, 0, 10}, "overlapping": {0, 15, 10, 20}, "with no end": {0, 20, 30}, "of another length": {0, 10, 20, 31},
		"past the blob's end": {0, 10, large - 5, large + 5},
	} {
		_, err = read(20, bounds...)
		r.expectError("a list "+what, err, wire.Invalid)
	}
	_, err = read(many.Size(), many.Bounds()...)
	r.expectError("too many ranges", err, wire.Invalid)
	_, err = read(300_010, 0, 10, 2000, 302_000)
	r.expectError("too many bytes", err, wire.Invalid)
}
