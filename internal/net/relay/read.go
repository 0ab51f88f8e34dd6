package relay

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// blocksAtOnce is how many blocks one client asks one relay for. So many fill 1 GB/s at 16 ms.
const blocksAtOnce = 16

// keeperTicks is for how long a block is asked for again. It matters only while no other way answers.
const keeperTicks = 100

var (
	relaysLeft = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_client_relays_left_total", Help: "Times that this client has left a relay that did not answer.",
	})
	badBlocks = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_client_relay_bad_blocks_total", Help: "Blocks from a relay that failed their check, and were read from a store instead.",
	})
)

// ReadAt fills as much of the start of contents as the relays can give, and returns how much that is.
// The caller reads the rest from the stores, and so learns from a store itself whatever is wrong.
func (p *Pool) ReadAt(ctx context.Context, grant *wire.Grant, ino uint64, blob *wire.Blob, contents []byte, offset int64) (filled int) {
	if p == nil || !p.caches || !grant.GetRead() || grant.Ino != ino || offset < 0 {
		return 0
	}
	for filled < len(contents) {
		at := uint64(offset) + uint64(filled)
		length := min(uint64(len(contents)-filled), MaxBlock-at%MaxBlock)
		pass := blob.PassFor(at, length)
		if len(pass.GetSeal()) == 0 { // the bytes are inline, or the client's own upload
			break
		}
		req := p.requestFor(ino, blob, pass)
		req.Offset, req.Length, req.Grant = at, length, grant
		if !p.readBlock(ctx, keysOf(pass, req), req, contents[filled:][:length]) {
			break
		}
		filled += int(length)
	}
	return filled
}

// requestFor returns a request that lacks only its range, its names and its grant.
func (p *Pool) requestFor(ino uint64, blob *wire.Blob, pass *wire.Pass) *wire.BlockRequest {
	return &wire.BlockRequest{Ino: ino, Blob: blob.Id, Bounds: pass.Bounds, Checksum: blob.Checksum, Copies: blob.Copies, Leaves: p.direct.Retired()}
}

// blockKeys are those of a range, and of the whole block that holds it. They may be the same.
type blockKeys struct{ own, whole BlockKey }

// keysOf also puts their names in the request.
func keysOf(pass *wire.Pass, req *wire.BlockRequest) (k blockKeys) {
	k.own = KeyOf(pass, req)
	k.whole, req.Name = k.own, k.own.Name[:]
	if offset, length := wholeAround(pass, req.Offset); req.Leaves && length > req.Length {
		k.whole = KeyOf(pass, &wire.BlockRequest{Checksum: req.Checksum, Offset: offset, Length: length, Copies: req.Copies, Leaves: true})
		req.Whole = &wire.WholeBlock{Name: k.whole.Name[:], Offset: offset, Length: length}
	}
	return k
}

func (p *Pool) readBlock(ctx context.Context, key blockKeys, req *wire.BlockRequest, contents []byte) bool {
	patience := keeperTicks
	for _, w := range p.keepersOf(key.whole.Name) {
		good := false
		err := p.call(ctx, w, func(ctx context.Context) (err error) {
			for {
				good, err = p.readFrom(ctx, w, key, req, contents)
				if patience--; patience < 0 || !w.mayBeLoad(err) || !wait.Sleep(ctx, tick) {
					return err
				}
			}
		})
		if err == nil || ctx.Err() != nil || transport.FromHandler(err) {
			return good
		}
	}
	return false
}

// mayBeLoad reports whether load alone could explain a failure to get a block. The same relay is then asked again,
// until the judge leaves it. Otherwise:
//  1. In a crowd, a few clients' handshakes with a block's keeper run out of time.
//  2. Each asks the next relay, which fetches the block too. One such client is enough for that.
//  3. Soon every relay has fetched every block.
func (w *way) mayBeLoad(err error) bool {
	return !transport.FromHandler(err) && errors.Is(transport.FromError(err), wire.Unreachable) && (w.pulse.Accepted() || w.pulse.Jammed())
}

// keepersOf orders the relays for one block, by rendezvous hashing. All clients agree on the order, so
// a centre fetches and keeps each block once, and a relay's loss moves only its own blocks.
func (p *Pool) keepersOf(name Name) []*way {
	weight := func(w *way) uint64 {
		sum := sha256.Sum256(append(name[:], w.name...))
		return binary.BigEndian.Uint64(sum[:])
	}
	return slices.SortedFunc(slices.Values(p.relays), func(a, b *way) int { return cmp.Compare(weight(a), weight(b)) })
}

// readFrom fails if the relay sends no block, and otherwise reports whether the block was good.
func (p *Pool) readFrom(ctx context.Context, w *way, key blockKeys, req *wire.BlockRequest, contents []byte) (good bool, err error) {
	select {
	case w.blocks <- struct{}{}:
		defer func() { <-w.blocks }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	buffer := blockBuffers.Get(0)
	defer blockBuffers.Put(buffer)
	block, ofWhole, err := w.receive(ctx, req, (*buffer)[:0:max(req.Length, req.Whole.GetLength())+BlockOverhead])
	if ofWhole && req.Whole != nil {
		good = err == nil && key.whole.decryptLeaves(p.direct.Cred, contents, block, req.Offset-req.Whole.Offset)
	} else {
		good = err == nil && key.own.Decrypt(p.direct.Cred, contents, block)
	}
	if err != nil || good {
		return good, err
	} else if whole, _ := Whole(req); ofWhole && whole != nil {
		req = whole
	}
	badBlocks.Inc()
	p.log.Warn("a relay has sent a bad block; reading it from a store", "relay", w.name, "ino", req.Ino)
	req.Discard = true
	_, _, _ = w.receive(ctx, req, nil) // otherwise the next reader tells it
	return false, nil
}

// connFor returns the connection for a block. A lane costs the relay a handshake, so a client that reads little has none.
// A short block keeps off it, where it would wait behind long ones.
func (w *way) connFor(length uint64) grpc.ClientConnInterface {
	if length <= leafBytes || w.asked.Add(length) < sizes.FirstWindow {
		return w.channel
	} else if w.lane.Connect(); !w.lane.Ready() {
		return w.channel
	}
	return w.lane
}

// receive appends a relay's answer to block. It stops once that has more than block had room for.
func (w *way) receive(ctx context.Context, req *wire.BlockRequest, block []byte) (_ []byte, ofWhole bool, err error) {
	stream, err := wire.NewCentreRelayClient(w.connFor(req.Length)).Block(ctx, req)
	for room := cap(block); err == nil && len(block) <= room; {
		part := segmentInto{room: block[len(block):]}
		if err = stream.RecvMsg(&part); err == nil {
			w.hear()
			block, ofWhole = append(block, part.Data...), part.OfWhole // the bytes are in place already, unless they are too many
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return block, ofWhole, err
}

// A segmentInto is decoded into room, since the generated decoder appends to a message's bytes.
type segmentInto struct {
	wire.Segment
	room []byte
}

func (s *segmentInto) UnmarshalVT(data []byte) error {
	s.Data = s.room
	return s.Segment.UnmarshalVT(data)
}

const segmentData protowire.Number = 2

// RoomFor and Filled spare a long segment one copy. See transport.Lend.
func (s *segmentInto) RoomFor(field protowire.Number, length int) []byte {
	if field != segmentData || length > cap(s.room) {
		return nil
	}
	return s.room[:length]
}

func (s *segmentInto) Filled(room, later []byte) error {
	err := s.Segment.UnmarshalVT(later)
	s.Data = room
	return err
}

// LentSegment returns part of a block, as a Segment that is sent without being copied.
func LentSegment(data transport.Buffer, ofWhole bool) *transport.Lent {
	return transport.Lend(segmentData, data, &wire.Segment{OfWhole: ofWhole})
}
