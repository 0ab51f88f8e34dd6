package store

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestBothReceiptsHaveTheDigestWhoeverMadeIt(t *testing.T) {
	withLanes, _, _ := newRigWithLanes(t)
	for name, r := range map[string]*rig{"protocol 8": withLanes, "protocol 7": newRig(alone{t}, 0, 1)} {
		data := random(long)
		for _, receipt := range r.save(data).Receipts {
			if want := sha256.Sum256(data); !bytes.Equal(receipt.Digest, want[:]) {
				t.Errorf("in %s, store %d gave the digest %x, want %x", name, receipt.Copy.Store, receipt.Digest, want)
			}
		}
	}
}

func TestOnlyAStoreIsBelievedAboutADigest(t *testing.T) {
	r := newRig(t, 0, 1)
	data, told := random(large), bytes.Repeat([]byte{7}, sha256.Size)
	upload := func(to wire.StoreClient, digest []byte) (reply *wire.UploadReply, err error) {
		stream, err := to.Upload(t.Context())
		r.check(err)
		for _, part := range []*wire.UploadPart{
			{Header: &wire.UploadHeader{Grant: r.grant(nil), Ino: ino, Blob: &wire.BlobID{Session: session}, DigestFollows: true}},
			{Data: data, Last: true, Size: large, Checksum: wire.Checksum(0, data)},
			{Digest: digest},
		} {
			_ = stream.Send(part) // the reply has the reason for any failure
		}
		for err == nil && reply.GetReceipt() == nil {
			reply, err = stream.Recv()
		}
		return reply, err
	}
	_, err := upload(r.raw(1), told)
	r.expectError("a client's digest", err, wire.Unauthorized)

	fromStore := wire.NewStoreClient(r.connect(r.grid.Dialer(r.nodes[0].info.Name), 1))
	_, err = upload(fromStore, nil)
	r.expectError("no digest", err, wire.Invalid)
	reply, err := upload(fromStore, told)
	if r.check(err); !bytes.Equal(reply.Receipt.Digest, told) {
		t.Errorf("the store made its own digest, %x", reply.Receipt.Digest)
	}
}
