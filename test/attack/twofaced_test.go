package attack

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A size and a CRC32C are not enough to tie a blob's two receipts together: a client may get each by itself.
func TestG11OneGenerationHasOneContentsAndATrueDigest(t *testing.T) {
	g := newTarget(t)
	ctx, m := t.Context(), g.connect(t, "mallory")
	shown := bytes.Repeat([]byte("harmless "), 100)
	hidden := bytes.Clone(shown)
	for i, b := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} { // the CRC's polynomial
		hidden[i] ^= b
	}
	ino, blob, sum := wire.FirstIno(m.session)+1, &wire.BlobID{Session: m.session, Number: 1}, wire.Checksum(0, shown)
	upload := &wire.Upload{Id: blob, Size: uint64(len(shown)), Checksum: sum}
	for store, data := range map[string][]byte{"northgate-store1": shown, "southmere-store1": hidden} {
		stream, err := wire.NewStoreClient(g.dial(t, "mallory", g.node(t, store))).Calls(patiently(t))
		succeed(t, err)
		put := &wire.PutBlob{Header: &wire.UploadHeader{Grant: m.grant, Ino: ino, Blob: blob}, Chunk: &wire.Chunk{Data: data, Checksum: sum}}
		succeed(t, stream.Send(&wire.StoreRequests{Requests: []*wire.StoreRequest{{Id: 1, Put: put}}}))
		replies, err := stream.Recv()
		succeed(t, err)
		if replies.Replies[0].Failure != nil {
			return
		}
		upload.Receipts = append(upload.Receipts, replies.Replies[0].Receipt)
	}
	save := &wire.Save{Uploads: []*wire.Upload{upload}, Edits: []*wire.Edit{{Length: upload.Size}}}
	if _, err := m.do(&wire.Create{Dir: root, Name: []byte("tool"), Ino: ino, Mode: 0o755, Save: save}); err != nil {
		return
	}

	// This is what a gateway at Northgate does for the first Want-Digest.
	f, err := g.Client(gridtest.North).Open(ctx, "/tool")
	succeed(t, err)
	defer f.Close()
	_, err = f.Digest(client.SHA256)
	succeed(t, err)

	ada := g.ClientOf("ada", gridtest.South)
	info, err := ada.Stat(ctx, "/tool")
	succeed(t, err)
	data, err := ada.ReadFile(ctx, "/tool")
	succeed(t, err)
	if got := sha256.Sum256(data); !bytes.Equal(got[:], info.Digest(client.SHA256)) {
		t.Errorf("the grid gives generation %d the SHA-256 %.4x..., but at Southmere its bytes have %.4x...", info.Generation(), info.Digest(client.SHA256), got)
	}
}
