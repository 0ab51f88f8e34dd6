package storeclient

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The numbers of UploadPart's data and of Chunk's.
const partData, chunkData = 2, 1

// A Part is the next bytes of an upload, and nothing else that its sender may have said.
type Part struct {
	Bytes transport.Buffer
	// The last has the size and checksum of the whole.
	Last     bool
	Size     uint64
	Checksum uint32
}

func (p Part) lent() *transport.Lent {
	return transport.Lend(partData, p.Bytes, &wire.UploadPart{Last: p.Last, Size: p.Size, Checksum: p.Checksum})
}

// A ReceivedPart receives the parts of a stream into counted buffers. Each must be released before the next is received.
type ReceivedPart struct {
	wire.UploadPart
	counted transport.Buffer // has Data; nil if that is short or odd, and so is garbage
}

// RoomFor is for the transport.
func (p *ReceivedPart) RoomFor(field protowire.Number, length int) []byte {
	if field != partData || length > PartSize {
		return nil
	}
	p.counted = transport.NewBuffer(length)
	return p.counted.ReadOnlyData()
}

// Filled is for the transport.
func (p *ReceivedPart) Filled(room, later []byte) error {
	err := p.UploadPart.UnmarshalVT(later)
	p.Data = room
	return err
}

// Adopt is for the transport.
func (p *ReceivedPart) Adopt(field protowire.Number, bytes transport.Buffer, later []byte) (bool, error) {
	if field != partData || bytes.Len() > PartSize {
		return false, nil
	}
	bytes.Ref()
	p.counted = bytes
	return true, p.Filled(bytes.ReadOnlyData(), later)
}

// Take makes it a part with just some bytes, whose user it becomes in the caller's place.
func (p *ReceivedPart) Take(bytes transport.Buffer) { p.counted, p.Data = bytes, bytes.ReadOnlyData() }

// Part returns what was received. Whoever keeps its bytes past Release must count as their user.
func (p *ReceivedPart) Part() Part {
	bytes := p.counted
	if bytes == nil {
		bytes = transport.BufferOf(p.Data)
	}
	return Part{Bytes: bytes, Last: p.Last, Size: p.Size, Checksum: p.Checksum}
}

// Release gives up the bytes.
func (p *ReceivedPart) Release() {
	if p.counted != nil {
		p.counted.Free()
	}
	p.Data, p.counted = nil, nil
}

// LentChunk returns a Chunk that is sent without being copied.
func LentChunk(data transport.Buffer, checksum uint32) *transport.Lent {
	return transport.Lend(chunkData, data, &wire.Chunk{Checksum: checksum})
}

// A receivedChunk receives the chunks of a read, at the start of into if they fit. Their bytes last until the next is received.
type receivedChunk struct {
	wire.Chunk
	into  []byte
	spare transport.Buffer // nil until one has not fitted
}

func (c *receivedChunk) RoomFor(field protowire.Number, length int) []byte {
	switch {
	case field != chunkData || length > PartSize:
		return nil
	case length <= len(c.into):
		return c.into[:length]
	case c.spare == nil:
		c.spare = transport.NewBuffer(PartSize)
	}
	return c.spare.ReadOnlyData()[:length]
}

func (c *receivedChunk) Filled(room, later []byte) error {
	err := c.Chunk.UnmarshalVT(later)
	c.Data = room
	return err
}

func (c *receivedChunk) release() {
	if c.spare != nil {
		c.spare.Free()
	}
}
