package store

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestEachPutOfOneMessageHasItsOwnOutcome(t *testing.T) {
	r := newRig(t, 0, 1, 1)
	r.nodes[2].withRoomFor(100 << 10)
	// That restarted the store, and the forwarder may have found it dead meanwhile.
	r.nodes[0].stop()
	r.nodes[0].start()
	const made = "a receipt"
	rows := []struct {
		size      int
		forward   *uint32
		spoil     func(*wire.PutBlob)
		near, far any // made, a wire.Kind, or nil for nothing
	}{
		{size: 1000, forward: new(uint32(1)), near: made, far: made},
		{size: 2000, near: made},
		{size: 3000, forward: new(uint32(1)), spoil: func(p *wire.PutBlob) { p.Chunk.Checksum++ }, near: wire.Damaged},
		{size: 4000, forward: new(uint32(1)), spoil: func(p *wire.PutBlob) { p.Header.Grant.Session++ }, near: wire.Unauthorized},
		{size: 5000, forward: new(uint32(1)), spoil: func(p *wire.PutBlob) { p.Header.Blob.Session++ }, near: wire.Unauthorized},
		{size: 6000, spoil: func(p *wire.PutBlob) { p.Header = nil }, near: wire.Invalid},
		{size: 7000, forward: new(uint32(1)), near: made, far: made},
		{size: 200 << 10, forward: new(uint32(2)), near: made, far: wire.NoSpace},
		{size: 8000, forward: new(uint32(2)), near: made, far: made},
		{size: 9000, forward: new(uint32(99)), near: made, far: wire.Unreachable},
	}
	batch, grant := new(wire.StoreRequests), r.grant(nil)
	for i, row := range rows {
		data := random(row.size)
		header := &wire.UploadHeader{Grant: grant.CloneVT(), Ino: ino, Blob: r.upload(nil).ID, Forward: row.forward}
		put := &wire.PutBlob{Header: header, Chunk: &wire.Chunk{Data: data, Checksum: wire.Checksum(0, data)}}
		if row.spoil != nil {
			row.spoil(put)
		}
		batch.Requests = append(batch.Requests, &wire.StoreRequest{Id: uint64(i), Put: put})
	}
	stream, err := r.raw(0).Calls(t.Context())
	r.check(err)
	r.check(stream.Send(batch))
	for answered := 0; answered < len(rows); {
		replies, err := stream.Recv()
		r.check(err)
		for _, reply := range replies.Replies {
			outcome := func(p *wire.Placed) any {
				switch {
				case p.GetFailure() != nil:
					return wire.KindOf(p.Failure.Err())
				case p.GetReceipt() != nil:
					r.expectBytes(blobIn(p.Receipt), batch.Requests[reply.Id].Put.Chunk.Data)
					return made
				}
				return nil
			}
			near, far := outcome(&wire.Placed{Receipt: reply.Receipt, Failure: reply.Failure}), outcome(reply.Forwarded)
			if row := rows[reply.Id]; near != row.near || far != row.far {
				t.Errorf("the put of %d bytes got %v and %v, want %v and %v", row.size, near, far, row.near, row.far)
			}
			answered++
		}
	}
}
