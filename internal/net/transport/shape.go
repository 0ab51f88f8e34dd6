package transport

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Two bytes can stand for an empty message that takes a hundred once decoded, so the
// parts of a client's message are counted first.
const (
	maxParts  = 1 << 19 // a KeepAlive may list half as many
	partBytes = 128
	maxDepth  = 16
	// tooShort is a length below which a message cannot grow by more than any request is charged.
	tooShort = 2 * wire.ChangeCost / partBytes
)

// GrowthOf returns about how much more than its own length data takes when decoded into m.
func GrowthOf(m any, data []byte) (int64, error) {
	message, ok := m.(proto.Message)
	if !ok || len(data) < tooShort {
		return 0, nil
	}
	parts := 0
	if !countParts(message.ProtoReflect().Descriptor(), data, maxDepth, &parts) {
		return 0, wire.Errorf(wire.OverLimit, "a message is malformed, or has over %d parts", maxParts)
	}
	return int64(parts) * partBytes, nil
}

func countParts(message protoreflect.MessageDescriptor, data []byte, depth int, parts *int) bool {
	for len(data) > 0 {
		number, kind, n := protowire.ConsumeTag(data)
		if n < 0 || kind == protowire.StartGroupType {
			return false
		}
		value := data[n:]
		n = protowire.ConsumeFieldValue(number, kind, value)
		if n < 0 {
			return false
		}
		data = value[n:]
		if kind != protowire.BytesType {
			continue
		}
		value, _ = protowire.ConsumeBytes(value)
		switch field := message.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() != nil:
			*parts++
			if depth == 0 || !countParts(field.Message(), value, depth-1, parts) {
				return false
			}
		case field.IsPacked():
			*parts += len(value) * 8 / partBytes
		case field.IsList():
			*parts++
		}
		if *parts > maxParts {
			return false
		}
	}
	return true
}
