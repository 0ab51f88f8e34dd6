package store

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// If this fails, a change has made every small save dearer.
func TestABundleCostsEachStoreOneSyncAndOneReply(t *testing.T) {
	const puts = 32
	r := newRig(t, 0, 1)
	stream, err := r.raw(0).Calls(t.Context())
	r.check(err)
	syncs := func() int64 { return r.nodes[0].packSyncs.Load() + r.nodes[1].packSyncs.Load() }
	// One try may meet a probe of a disk, which is a sync too.
	r.eventually("a bundle takes one sync at each store", func() bool {
		batch, grant, before := new(wire.StoreRequests), r.grant(nil), syncs()
		for i := range puts {
			data := random(1000)
			header := &wire.UploadHeader{Grant: grant, Ino: ino, Blob: r.upload(nil).ID, Forward: new(uint32(1))}
			put := &wire.PutBlob{Header: header, Chunk: &wire.Chunk{Data: data, Checksum: wire.Checksum(0, data)}}
			batch.Requests = append(batch.Requests, &wire.StoreRequest{Id: uint64(i), Put: put})
		}
		r.check(stream.Send(batch))
		replies, err := stream.Recv()
		r.check(err)
		if len(replies.Replies) != puts {
			t.Fatalf("the first message answers %d puts of %d", len(replies.Replies), puts)
		}
		forwarded := true // a starved store can be taken for dead
		for _, reply := range replies.Replies {
			forwarded = forwarded && reply.Receipt != nil && reply.Forwarded.GetReceipt() != nil
		}
		return forwarded && syncs()-before == 2
	})
}
