package relay

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAnyRangeIsReadFromItsWholeBlockAndNothingElseIsTaken(t *testing.T) {
	g, r := testgrid.New(t), rand.NewChaCha8([32]byte{})
	store, reader, pick := g.Dialer(g.Stores()[0].Name).Cred, g.Issue(auth.RoleCentre, "harwell"), rand.New(r)
	contents := make([]byte, 3*MaxBlock)
	_, _ = r.Read(contents) // it cannot fail
	bounds := []uint64{5, 70_000, 70_001, 2*MaxBlock + 3*leafBytes}
	pass := g.Seal().Pass(7, &wire.BlobID{Number: 1}, bounds)
	for range 100 {
		i := 2 * pick.IntN(2)
		req := &wire.BlockRequest{Offset: bounds[i] + pick.Uint64N(bounds[i+1]-bounds[i]), Leaves: true}
		req.Length = 1 + pick.Uint64N(min(bounds[i+1]-req.Offset, MaxBlock-req.Offset%MaxBlock))>>pick.IntN(12)
		key := keysOf(pass, req).whole
		if err := CheckRequest(req); err != nil {
			t.Fatal(err)
		}
		whole, span := Whole(req)
		if !pass.Covers(whole.Offset, whole.Length) || KeyOf(pass, whole).Name != key.Name {
			t.Fatalf("a store would refuse %v, which is the whole of %v", whole, req)
		}
		cut := func(block []byte) []byte { return slices.Concat(block[span.From:span.To], block[span.Tail:]) }
		sent, got := cut(key.Encrypt(store, contents[whole.Offset:][:whole.Length])), make([]byte, req.Length)
		reads := func(sent []byte) bool { return key.decryptLeaves(reader, got, sent, req.Offset-whole.Offset) }
		if !reads(sent) || !bytes.Equal(got, contents[req.Offset:][:req.Length]) {
			t.Fatalf("%v was not read from %v", req, span)
		}
		// Every reader has the key, and so can make leaves of other bytes.
		forged, leaves := cut(key.Encrypt(reader, make([]byte, whole.Length))), span.To-span.From
		flipped := bytes.Clone(sent)
		flipped[pick.IntN(len(sent))] ^= 1
		for name, bad := range map[string][]byte{
			"a flipped bit": flipped, "a short one": sent[:pick.IntN(len(sent))], "a reader's": forged, "a reader's leaves": slices.Concat(forged[:leaves], sent[leaves:]),
		} {
			if reads(bad) {
				t.Fatalf("%s was taken for %v", name, req)
			}
		}
	}
}

func TestARangeOutsideItsWholeIsRefused(t *testing.T) {
	name := make([]byte, len(Name{}))
	for _, whole := range []*wire.WholeBlock{{Offset: 101, Length: 50}, {Offset: 0, Length: 109}, {Length: MaxBlock + 1}, {Offset: 100, Length: 9}} {
		if whole.Name = name; CheckRequest(&wire.BlockRequest{Name: name, Offset: 100, Length: 10, Leaves: true, Whole: whole}) == nil {
			t.Errorf("%v was taken", whole)
		}
	}
}
