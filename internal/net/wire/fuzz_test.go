package wire

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// FuzzMessages gives the same bytes to the decoder of every message in the protocol.
func FuzzMessages(f *testing.F) {
	type message interface {
		MarshalVT() ([]byte, error)
		UnmarshalVT([]byte) error
	}
	var types []protoreflect.MessageType
	protoregistry.GlobalTypes.RangeMessages(func(t protoreflect.MessageType) bool {
		if t.Descriptor().ParentFile().Package() == "twinfs.v1" {
			types = append(types, t)
		}
		return true
	})
	for _, seed := range []message{
		&Requests{Requests: []*Request{{Id: 1, Op: &Request_Save{Save: &Save{Uploads: []*Upload{{Inline: []byte("x")}}}}}}},
		&Replies{Replies: []*Reply{{Layout: &Layout{Blobs: []*Blob{{Copies: []*Copy{{Store: 1}}}}}}}},
		&PeerMessage{Append: &Append{Records: []*Record{{Seq: 1}}}, Ack: &Ack{}},
	} {
		data, _ := seed.MarshalVT()
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, kind := range types {
			m := kind.New().Interface().(message)
			if m.UnmarshalVT(data) != nil {
				continue
			}
			if _, err := m.MarshalVT(); err != nil {
				t.Errorf("%T cannot be encoded again: %v", m, err)
			}
		}
	})
}
