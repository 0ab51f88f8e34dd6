package transport

import (
	"fmt"
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// codec encodes with the generated vtprotobuf methods. A decoded message copies
// the bytes that it keeps, so buffers go back to the pool in both directions.
type codec struct{}

type fastMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
	Reset()
}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	switch m := v.(type) {
	case *Lent:
		return m.data, nil
	case fastMessage:
		buffer := NewBuffer(m.SizeVT())
		if _, err := m.MarshalToSizedBufferVT(buffer.ReadOnlyData()); err != nil {
			buffer.Free()
			return nil, err
		}
		return mem.BufferSlice{buffer}, nil
	case proto.Message:
		data, err := proto.Marshal(m)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	return nil, fmt.Errorf("%T is not a protobuf message", v)
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	stream, charged := v.(*chargedStream)
	if charged {
		v, stream.length = stream.into, messageHeader+int64(data.Len())
	}
	if m, ok := v.(scattered); ok {
		if done, err := scatter(data, m); done {
			return err
		}
	}
	buffer := data.MaterializeToBuffer(&buffers)
	defer buffer.Free()
	if charged {
		if err := stream.admit(buffer.ReadOnlyData()); err != nil {
			return err
		}
	}
	switch m := v.(type) {
	case fastMessage:
		m.Reset() // UnmarshalVT merges
		return m.UnmarshalVT(buffer.ReadOnlyData())
	case proto.Message:
		return proto.Unmarshal(buffer.ReadOnlyData(), m)
	}
	return fmt.Errorf("%T is not a protobuf message", v)
}

var buffers bufferPool

// bufferPool stands in for gRPC's, which rounds anything over 32 KiB up to
// 1 MiB. Buffers are not cleared, since every user fills what it asks for.
type bufferPool struct {
	classes [bits.UintSize]sync.Pool // class n holds 1<<n + headroom bytes
}

// headroom keeps a power of two of contents, with its envelope, in that class.
const headroom = 1 << 10

func sizeClass(size int) int { return bits.Len(uint(max(size-headroom, 1) - 1)) }

func (p *bufferPool) Get(size int) *[]byte {
	class := sizeClass(size)
	if b, ok := p.classes[class].Get().(*[]byte); ok {
		*b = (*b)[:size]
		return b
	}
	return new(make([]byte, size, 1<<class+headroom))
}

func (p *bufferPool) Put(b *[]byte) {
	if class := sizeClass(cap(*b)); cap(*b) == 1<<class+headroom {
		p.classes[class].Put(b)
	}
}
