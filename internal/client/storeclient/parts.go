package storeclient

import (
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

var parts = sync.Pool{New: func() any { return new([PartSize]byte) }}

// A loan is a buffer from the pool, taken only once there is something to put in it.
// The generated decoders append to a message's bytes, so they fill one that is there.
type loan struct{ buffer *[PartSize]byte }

func (l *loan) take() []byte {
	if l.buffer == nil {
		l.buffer = parts.Get().(*[PartSize]byte)
	}
	return l.buffer[:0]
}

func (l *loan) release() {
	if l.buffer != nil {
		parts.Put(l.buffer)
		l.buffer = nil
	}
}

// A ReusedPart receives the parts of a stream without making garbage of their bytes.
// Those last until Release, or until the next is received.
type ReusedPart struct {
	wire.UploadPart
	loan
}

// UnmarshalVT is for the transport.
func (p *ReusedPart) UnmarshalVT(data []byte) error {
	p.Data = p.take()
	return p.UploadPart.UnmarshalVT(data)
}

// Release gives up the bytes.
func (p *ReusedPart) Release() {
	p.Data = nil
	p.release()
}

// A reusedChunk is the same for a read.
type reusedChunk struct {
	wire.Chunk
	loan
}

func (c *reusedChunk) UnmarshalVT(data []byte) error {
	c.Data = c.take()
	return c.Chunk.UnmarshalVT(data)
}
