package transport

import (
	"encoding/binary"
	"io"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

// A message of contents is one long field and a few short ones. The long one is sent from where it lies,
// and is received straight to where it is wanted. On the wire it is the ordinary message.

// A Buffer is bytes that count their users, and return to a pool at the last Free. Nobody may change those that have been lent.
type Buffer = mem.Buffer

// NewBuffer returns a Buffer with one user. Its bytes are not cleared.
func NewBuffer(size int) Buffer {
	if mem.IsBelowBufferPoolingThreshold(size) {
		return make(mem.SliceBuffer, size)
	}
	return mem.NewBuffer(buffers.Get(size), &buffers)
}

// BufferOf returns a Buffer of bytes that belong to no pool.
func BufferOf(data []byte) Buffer { return mem.SliceBuffer(data) }

// A Lent is a message that may be sent once, by any goroutine.
type Lent struct{ data mem.BufferSlice }

// Lend returns a message of one field with some bytes, and the later fields of another. It counts as one of the bytes' users until it has been sent.
func Lend(field protowire.Number, bytes Buffer, later interface{ MarshalVT() ([]byte, error) }) *Lent {
	head := protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), uint64(bytes.Len()))
	rest, _ := later.MarshalVT() // which fails only for a nested message that is not generated
	bytes.Ref()
	return &Lent{mem.BufferSlice{mem.SliceBuffer(head), bytes, mem.SliceBuffer(rest)}}
}

// A scattered message has its long field copied straight from the frames that brought it.
type scattered interface {
	fastMessage
	// RoomFor returns nil if the field is not the long one, or is too long.
	RoomFor(field protowire.Number, length int) []byte
	// Filled decodes the later fields, and takes the room's bytes.
	Filled(room, later []byte) error
}

// An adopter can do without that copy, if the message came in one piece.
type adopter interface {
	// Adopt is RoomFor and Filled. It counts as a user of the bytes, unless it reports false.
	Adopt(field protowire.Number, bytes Buffer, later []byte) (bool, error)
}

// scatter reports false, and has done nothing, unless data is a long field and a few bytes more.
func scatter(data mem.BufferSlice, m scattered) (bool, error) {
	const leastLong, mostLater = 1 << 10, 32
	if data.Len() < leastLong {
		return false, nil
	}
	var head [1 + binary.MaxVarintLen32]byte
	data.CopyTo(head[:])
	field, kind, tagBytes := protowire.ConsumeTag(head[:])
	length, lengthBytes := protowire.ConsumeVarint(head[1:])
	laterBytes := int64(data.Len()-tagBytes-lengthBytes) - int64(length)
	if tagBytes != 1 || lengthBytes < 0 || kind != protowire.BytesType || laterBytes < 0 || laterBytes > mostLater {
		return false, nil
	}
	if a, ok := m.(adopter); ok && len(data) == 1 {
		start, end := tagBytes+lengthBytes, data.Len()-int(laterBytes)
		bytes := data[0].Slice(start, end)
		defer bytes.Free()
		m.Reset()
		return a.Adopt(field, bytes, data[0].ReadOnlyData()[end:])
	}
	room := m.RoomFor(field, int(length))
	if room == nil {
		return false, nil
	}
	r, later := data.Reader(), make([]byte, laterBytes)
	defer r.Close()
	for _, into := range [][]byte{head[:tagBytes+lengthBytes], room, later} {
		if _, err := io.ReadFull(r, into); err != nil {
			return true, err
		}
	}
	m.Reset()
	return true, m.Filled(room, later)
}
