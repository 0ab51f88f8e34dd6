package attack

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// One generation has one content. Any bytes that end in their own CRC-32C have the same one, so
// if that were all that tied receipts together, a writer could have a file checked at one site
// while jobs at the other read something else.
func TestK7BothSitesGiveTheSameBytesForOneGeneration(t *testing.T) {
	for how, tamper := range map[string]func(first, second *wire.Receipt){
		"as they are":       func(_, _ *wire.Receipt) {},
		"with one stripped": func(_, second *wire.Receipt) { second.Digest, second.DigestSeal = nil, nil },
		"with one copied":   func(first, second *wire.Receipt) { second.Digest, second.DigestSeal = first.Digest, first.DigestSeal },
	} {
		t.Run(how, func(t *testing.T) { saveTwoContents(t, tamper) })
	}
}

func saveTwoContents(t *testing.T, tamper func(first, second *wire.Receipt)) {
	g := newTarget(t)
	mallory := g.connect(t, "mallory")
	ino, blob := wire.FirstIno(mallory.session)+1, &wire.BlobID{Session: mallory.session, Number: 1}
	file := mallory.must(&wire.Create{Dir: root, Name: []byte("tool"), Ino: ino, Mode: 0o755}).Attr.Ref()

	upload := &wire.Upload{Id: blob}
	for name, line := range map[string]string{"northgate-store1": "harmless\n", "southmere-store1": "HOSTILE!\n"} {
		data := bytes.Repeat([]byte(line), 10_000)
		data = binary.LittleEndian.AppendUint32(data, wire.Checksum(0, data))
		upload.Size, upload.Checksum = uint64(len(data)), wire.Checksum(0, data)
		stream, err := wire.NewStoreClient(g.dial(t, "mallory", g.node(t, name))).Upload(patiently(t))
		succeed(t, err)
		succeed(t, stream.Send(&wire.UploadPart{Header: &wire.UploadHeader{Grant: mallory.grant, Ino: ino, Blob: blob}}))
		succeed(t, stream.Send(&wire.UploadPart{Data: data, Last: true, Size: upload.Size, Checksum: upload.Checksum}))
		var reply *wire.UploadReply
		for reply.GetReceipt() == nil {
			reply, err = stream.Recv()
			succeed(t, transport.FromError(err))
		}
		upload.Receipts = append(upload.Receipts, reply.Receipt)
	}
	tamper(upload.Receipts[0], upload.Receipts[1])
	if _, err := mallory.do(&wire.Save{File: file, Uploads: []*wire.Upload{upload}, Edits: []*wire.Edit{{Length: upload.Size}}}); err != nil {
		t.Logf("the save was rightly refused: %v", err)
		return
	}

	north, err := g.ClientOf("ada", gridtest.North).ReadFile(t.Context(), "/tool")
	succeed(t, err)
	south, err := g.ClientOf("ada", gridtest.South).ReadFile(t.Context(), "/tool")
	succeed(t, err)
	if !bytes.Equal(north, south) {
		report, err := g.Try("fsck", "--verify")
		t.Errorf("one generation begins %.8q at Northgate and %.8q at Southmere; fsck --verify gives %v:\n%s", north, south, err, report)
	}
}
