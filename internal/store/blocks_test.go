package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	netrelay "github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestARelayGetsOnlyWhatItsClientMayReadAndCannotReadThat(t *testing.T) {
	r := newRig(t, 0, 1)
	contents := bytes.Repeat([]byte("a secret. "), 100)
	blob := blobIn(r.save(contents).Receipts[0])
	r.grid.Issue(auth.RoleRelay, "relay1")
	reader := r.grid.Issue(auth.RoleCentre, "harwell")
	channel := r.connect(r.grid.Dialer("relay1"), 0)
	grant := func(change func(*wire.Grant)) *wire.Grant {
		return r.grant(func(g *wire.Grant) { g.Holder, g.Ino, g.Read = "centre/harwell", ino, true; change(g) })
	}
	pass := r.seal.Pass(ino, blob.Id, []uint64{0, 500})
	for name, spoil := range map[string]func(*wire.BlockRequest){
		"":                      func(*wire.BlockRequest) {},
		"no grant":              func(q *wire.BlockRequest) { q.Grant = nil },
		"a changed grant":       func(q *wire.BlockRequest) { q.Grant.Expires++ },
		"an expired grant":      func(q *wire.BlockRequest) { q.Grant = grant(func(g *wire.Grant) { g.Expires, g.Dated = 1, 1 }) },
		"another file's grant":  func(q *wire.BlockRequest) { q.Grant = grant(func(g *wire.Grant) { g.Ino++ }) },
		"a grant only to write": func(q *wire.BlockRequest) { q.Grant = grant(func(g *wire.Grant) { g.Read = false }) },
		"another centre":        func(q *wire.BlockRequest) { q.Holder = "centre/other" },
		"bytes beyond the pass": func(q *wire.BlockRequest) { q.Length++ },
		"wider bounds":          func(q *wire.BlockRequest) { q.Bounds = []uint64{0, 600} },
		"a guess at the sum":    func(q *wire.BlockRequest) { q.Checksum = blob.Checksum },
		"another store's copy":  func(q *wire.BlockRequest) { q.Copies = []*wire.Copy{{Store: 9, Serial: blob.Copies[0].Serial}} },
	} {
		req := &wire.BlockRequest{
			Ino: ino, Blob: blob.Id, Bounds: pass.Bounds, Checksum: r.seal.Disguise(ino, blob.Id, blob.Checksum), Offset: 100, Length: 400,
			Grant: grant(func(*wire.Grant) {}), Copies: blob.Copies, Holder: "centre/harwell",
		}
		spoil(req)
		key := netrelay.KeyOf(pass, req)
		req.Name = key.Name[:]
		stream, err := wire.NewBlocksClient(channel).Fetch(t.Context(), req)
		r.check(err)
		chunk, err := stream.Recv()
		got := make([]byte, req.Length)
		switch {
		case name != "" && !errors.Is(transport.FromError(err), wire.Unauthorized):
			t.Errorf("with %s, the answer was %v", name, err)
		case name == "" && (!key.Decrypt(reader, got, chunk.GetData()) || !bytes.Equal(got, contents[100:500]) || bytes.Contains(chunk.Data, contents[:10])):
			t.Errorf("a good request got a block that is wrong, or plain: %v", err)
		}
	}
	if _, err := wire.NewStoreClient(channel).Ping(t.Context(), &wire.StorePing{}); !errors.Is(transport.FromError(err), wire.Unauthorized) {
		t.Errorf("a relay made a client's call, and got %v", err)
	}
}
