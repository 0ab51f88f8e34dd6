package storeclient

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// AdmitBlock is for a relay. It asks a store that has the blob whether a request's grant is good.
func (c *Client) AdmitBlock(ctx context.Context, req *wire.BlockRequest) error {
	return c.askHolders(ctx, req, func(op *operation, req *wire.BlockRequest) error {
		_, err := wire.NewBlocksClient(op.peer.conns[0]).Admit(op, req)
		return err
	})
}

// FetchBlock is for a relay. It returns an encrypted block, which only the relay's client can verify. The caller frees it.
func (c *Client) FetchBlock(ctx context.Context, req *wire.BlockRequest) (transport.Buffer, error) {
	room, size := relay.NewBlock(req.Length), int(req.Length)+relay.BlockOverhead
	defer room.Free()
	var block []byte
	err := c.askHolders(ctx, req, func(op *operation, req *wire.BlockRequest) error {
		blocks := wire.NewBlocksClient(op.peer.conns[0])
		if req.Length > SmallBlob {
			lane := op.peer.lanes.take()
			defer lane.release()
			defer func() { op.peer.lanes.carried(len(block)) }()
			blocks = lane.blocks
		}
		chunks, err := blocks.Fetch(op, req)
		var chunk receivedChunk
		defer chunk.release()
		for block = room.ReadOnlyData()[:0]; err == nil && len(block) <= size; {
			chunk.into = block[len(block):size]
			if err = chunks.RecvMsg(&chunk); err == nil {
				block = append(block, chunk.Data...) // the bytes are in place already, unless they are few or too many
			}
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		} else if len(block) <= int(req.Length) || len(block) > size {
			return wire.Errorf(wire.Internal, "a block of the wrong length")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return room.Slice(0, len(block)), nil
}

// askHolders tries each copy's store once, until one answers. Waiting, and reporting bad copies, are left to the relay's client.
func (c *Client) askHolders(ctx context.Context, req *wire.BlockRequest, ask func(*operation, *wire.BlockRequest) error) error {
	holders, err := (&reading{Range: Range{Blob: &wire.Blob{Copies: req.Copies}}, client: c}).holders(ctx)
	if err != nil {
		return err
	}
	err = wire.Errorf(wire.Unreachable, "no known store holds the contents of inode %d", req.Ino)
	for i := 0; i < len(holders) && errors.Is(err, wire.Unreachable); i++ {
		one := req.CloneVT()
		own := slices.IndexFunc(one.Copies, holders[i].copy.EqualVT)
		one.Copies[0], one.Copies[own], one.Far = one.Copies[own], one.Copies[0], int(holders[i].store.Site) != c.site
		err = c.askHolder(ctx, holders[i].store, i < len(holders)-1, func(op *operation) error { return ask(op, one) })
	}
	return err
}

// askHolder gives up a store whose disk is stalled, if there is another to turn to.
func (c *Client) askHolder(ctx context.Context, store *wire.StoreInfo, hasNext bool, ask func(*operation) error) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	if hasNext {
		defer time.AfterFunc(hedgeAfter, func() {
			for wait.Sleep(ctx, hedgeAfter) {
				if c.health(store).stalled {
					giveUp(wire.Errorf(wire.Unreachable, "the disk of %s is stalled", store.Name))
				}
			}
		}).Stop()
	}
	op, err := c.begin(ctx, store)
	if err != nil {
		return err
	}
	defer op.end()
	return op.outcome(ask(op))
}
