package transport

import (
	"sync"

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
	if !shapeOf(message.ProtoReflect().Descriptor()).countParts(data, maxDepth, &parts) {
		return 0, wire.Errorf(wire.OverLimit, "a message is malformed, or has over %d parts", maxParts)
	}
	return int64(parts) * partBytes, nil
}

// A shape is what counting needs of a message's fields, by their numbers. A descriptor takes longer to say.
type shape struct{ fields []fieldShape }

type fieldShape struct {
	message        *shape // nil unless it is one
	packed, isList bool
}

var shapes sync.Map // protoreflect.MessageDescriptor → *shape

func shapeOf(message protoreflect.MessageDescriptor) *shape {
	known, ok := shapes.Load(message)
	if !ok {
		known, _ = shapes.LoadOrStore(message, newShape(message, map[protoreflect.FullName]*shape{}))
	}
	return known.(*shape)
}

// newShape is given those that it has begun, since a message may contain itself.
func newShape(message protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*shape) *shape {
	if s := begun[message.FullName()]; s != nil {
		return s
	}
	s := new(shape)
	begun[message.FullName()] = s
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		described := fieldShape{packed: field.IsPacked(), isList: field.IsList()}
		if field.Message() != nil {
			described.message = newShape(field.Message(), begun)
		}
		s.fields = append(s.fields, make([]fieldShape, max(int(field.Number())+1-len(s.fields), 0))...)
		s.fields[field.Number()] = described
	}
	return s
}

func (s *shape) countParts(data []byte, depth int, parts *int) bool {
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
		if kind != protowire.BytesType || int(number) >= len(s.fields) {
			continue
		}
		value, _ = protowire.ConsumeBytes(value)
		switch field := s.fields[number]; {
		case field.message != nil:
			*parts++
			if depth == 0 || !field.message.countParts(value, depth-1, parts) {
				return false
			}
		case field.packed:
			*parts += len(value) * 8 / partBytes
		case field.isList:
			*parts++
		}
		if *parts > maxParts {
			return false
		}
	}
	return true
}
