package store

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/zeebo/blake3"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestBothReceiptsHaveTheDigestWhoeverMadeIt(t *testing.T) {
	withLanes, _, _ := newRigWithLanes(t)
	for name, r := range map[string]*rig{"protocol 8": withLanes, "protocol 7": newRig(alone{t}, 0, 1)} {
		data := random(long)
		sha, tree := sha256.Sum256(data), blake3.Sum256(data)
		want, both := sha[:], sha[:]
		if r.retired {
			want = append([]byte{wire.TreeDigest}, tree[:]...)
			both = append(both, want...)
		}
		saved := r.save(data)
		for _, receipt := range saved.Receipts {
			if !bytes.Equal(receipt.Digest, want) {
				t.Errorf("in %s, store %d gave the digest %x, want %x", name, receipt.Copy.Store, receipt.Digest, want)
			}
		}
		first := saved.Receipts[0]
		verified := r.command(0, &wire.StoreCommand{Verify: []*wire.CopyName{nameIn(first)}, Digest: true}).Results[0]
		copied := r.command(1, &wire.StoreCommand{Replicate: []*wire.InodeBlob{{Ino: ino, Blob: blobIn(first)}}}).Results[0]
		if !bytes.Equal(verified.Digest, both) || !bytes.Equal(copied.Receipt.GetDigest(), both) {
			t.Errorf("in %s, repair was given %x and %x, want %x", name, verified.Digest, copied.Receipt.GetDigest(), both)
		}
	}
}

func TestAnUploadKeepsItsKindOfDigestAcrossTheRetirement(t *testing.T) {
	r := newRig(t, 0, 1)
	data := random(large)
	before := r.save(data)
	r.check(r.user.Cred.Gate().Retire())
	after := r.save(data)
	for _, have := range []*wire.Upload{before, after} {
		for _, sound := range [][]*wire.Receipt{nil, have.Receipts[:1]} { // it is sent again, or fetched from a store
			job := r.upload(whole(data))
			job.ID = have.Id
			u, err := r.client.Complete(t.Context(), job, have, sound)
			r.check(err)
			for _, receipt := range u.Receipts {
				if !bytes.Equal(receipt.Digest, have.Receipts[0].Digest) || wire.IsTreeDigest(receipt.Digest) != (have == after) {
					t.Errorf("a further copy has the digest %x, and the first %x", receipt.Digest, have.Receipts[0].Digest)
				}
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
