package agent

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A file's contents cross the socket as a stream of frames. Each frame is its kind, the length of its payload, and the payload.
type frameKind byte

const (
	// An upload is a requestFrame with its Create, then data and holes, then a requestFrame that commits it.
	// A stream that ends before that last frame saves nothing.
	requestFrame frameKind = iota + 1 // a wire.Request
	dataFrame                         // bytes of the file
	holeFrame                         // a length

	// A reading is a requestFrame with its Open, then any of the next three. Each gets a replyFrame, and a
	// readFrame that succeeds gets a dataFrame too. The end of the stream closes the file.
	readFrame     // an offset and a length
	seekDataFrame // an offset
	seekHoleFrame // an offset
	replyFrame    // a wire.Reply; that of a seek has the offset as its data

	// See copy.go. A reading's first reply has its number as its data.
	copyFrame   // in an upload: a reading's number, an offset and a length
	copiedFrame // in that reading; the reply has the length that was copied
)

const (
	frameHead  = 5
	maxPayload = maxRequest
)

var errMalformed = wire.Errorf(wire.Invalid, "the request is malformed")

func appendFrame(to []byte, kind frameKind, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(to, byte(kind)), uint32(len(payload))), payload...)
}

// A frameReader reuses one buffer, so a payload lasts only until the next frame is read.
type frameReader struct {
	from   io.Reader
	buffer []byte
}

func (r *frameReader) next() (kind frameKind, payload []byte, err error) {
	var head [frameHead]byte
	if _, err := io.ReadFull(r.from, head[:]); err != nil {
		return 0, nil, err
	}
	length := binary.BigEndian.Uint32(head[1:])
	if length > maxPayload {
		return 0, nil, errMalformed
	}
	r.buffer = slices.Grow(r.buffer[:0], int(length))[:length]
	_, err = io.ReadFull(r.from, r.buffer)
	return frameKind(head[0]), r.buffer, err
}

func encodeNumbers(numbers ...int64) (payload []byte) {
	for _, n := range numbers {
		payload = binary.BigEndian.AppendUint64(payload, uint64(n))
	}
	return payload
}

// numberAt returns the i-th number of a payload, or -1 if there is none.
func numberAt(payload []byte, i int) int64 {
	if len(payload) < 8*(i+1) {
		return -1
	}
	return int64(binary.BigEndian.Uint64(payload[8*i:]))
}
