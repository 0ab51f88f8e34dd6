package transport

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinfs/twinfs/internal/net/wire"
)

type scatteredChunk struct {
	wire.Chunk
	scattered bool
}

func (c *scatteredChunk) RoomFor(field protowire.Number, length int) []byte {
	if field != 1 {
		return nil
	}
	return make([]byte, length)
}

func (c *scatteredChunk) Filled(room, later []byte) error {
	err := c.UnmarshalVT(later)
	c.Data, c.scattered = room, true
	return err
}

func TestALentMessageIsTheOrdinaryOneOnTheWire(t *testing.T) {
	for _, size := range []int{1, 1000, 1 << 10, 16 << 10, 256 << 10} {
		want := &wire.Chunk{Data: bytes.Repeat([]byte{7}, size), Checksum: 9}
		buffer := NewBuffer(size)
		copy(buffer.ReadOnlyData(), want.Data)
		message := Lend(1, buffer, &wire.Chunk{Checksum: want.Checksum})
		buffer.Free() // the message is its user now
		sent, _ := codec{}.Marshal(message)
		if plain, _ := want.MarshalVT(); !bytes.Equal(sent.Materialize(), plain) {
			t.Errorf("%d bytes are sent in another form", size)
		}
		var got scatteredChunk
		if err := (codec{}).Unmarshal(sent, &got); err != nil || !got.EqualVT(want) || got.scattered != (size >= 1<<10) {
			t.Errorf("%d bytes came as %d, scattered: %v, %v", size, len(got.Data), got.scattered, err)
		}
	}
}

func FuzzScatter(f *testing.F) {
	f.Add([]byte{0x0a, 0x80, 0x10}, []byte{0x15, 1, 2, 3, 4}, uint8(100))
	f.Add([]byte{0x0a, 0xff, 0xff, 0xff, 0xff, 0x7f}, []byte{}, uint8(0))
	f.Fuzz(func(t *testing.T, head, later []byte, frame uint8) {
		message := slices.Concat(head, make([]byte, 2<<10), later)
		var frames mem.BufferSlice
		for piece := range slices.Chunk(message, int(frame)+1) {
			frames = append(frames, mem.SliceBuffer(piece))
		}
		var got scatteredChunk
		var want wire.Chunk
		if err := (codec{}).Unmarshal(frames, &got); (err == nil) != (want.UnmarshalVT(message) == nil) {
			t.Fatalf("only one decoder failed: %v", err)
		} else if err == nil && got.Checksum != want.Checksum {
			t.Fatalf("the checksum is %d, want %d", got.Checksum, want.Checksum)
		}
	})
}
