package attack

import (
	"bytes"
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

var rounds = flag.Int("rounds", 300, "how long the attacks at random go on")

// A babbler makes up messages, partly from pieces of the replies that it has seen.
type babbler struct {
	t       *testing.T
	pieces  map[protoreflect.FullName][]proto.Message
	numbers []uint64
}

func (b *babbler) overhear(m proto.Message) {
	const kept = 64
	name := m.ProtoReflect().Descriptor().FullName()
	if b.pieces[name] = append(b.pieces[name], m); len(b.pieces[name]) > 2*kept {
		b.pieces[name] = append(b.pieces[name][:kept/4], b.pieces[name][kept:]...)
	}
	if attr, ok := m.(*wire.Attr); ok {
		b.overhear(attr.Ref())
	}
	m.ProtoReflect().Range(func(f protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case f.Message() == nil || f.IsMap():
		case f.IsList():
			for i := range v.List().Len() {
				b.overhear(v.List().Get(i).Message().Interface())
			}
		default:
			b.overhear(v.Message().Interface())
		}
		return true
	})
}

// hear is for what the attacker itself is told.
func (b *babbler) hear(m proto.Message) {
	if encoded, _ := proto.Marshal(m); bytes.Contains(encoded, secret[:22]) {
		b.t.Fatalf("a reply has Ada's bytes: %.300v", m)
	}
	b.overhear(m)
}

func oneOf[T any](from ...T) T { return from[rand.N(len(from))] }

func (b *babbler) fill(m protoreflect.Message, depth int) {
	if seen := b.pieces[m.Descriptor().FullName()]; len(seen) > 0 && rand.N(5) > 0 {
		if proto.Merge(m.Interface(), oneOf(seen...)); rand.N(5) > 0 {
			return
		}
	}
	for _, i := range rand.Perm(m.Descriptor().Fields().Len()) {
		switch f := m.Descriptor().Fields().Get(i); {
		case depth == 0 || f.IsMap() || rand.N(4) == 0:
		case f.IsList():
			for list := m.Mutable(f).List(); rand.N(3) > 0; {
				list.Append(b.value(f, list.NewElement(), depth))
			}
		default:
			m.Set(f, b.value(f, m.NewField(f), depth))
		}
	}
}

func (b *babbler) value(f protoreflect.FieldDescriptor, blank protoreflect.Value, depth int) protoreflect.Value {
	n := oneOf(0, 0, 1, rand.Uint64N(8), rand.Uint64N(0o10000), oneOf(b.numbers...), oneOf(b.numbers...)+rand.Uint64N(4),
		oneOf[uint64](math.MaxInt32, math.MaxUint32, math.MaxInt64, 1<<63, math.MaxUint64))
	text := oneOf("", "a", "b", "c", "secret", "small", "..", "a/b", "user.a", "system.posix_acl_access", "ada", primary)
	switch blank.Interface().(type) {
	case protoreflect.Message:
		b.fill(blank.Message(), depth-1)
		return blank
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(rand.N(f.Enum().Values().Len() + 1)))
	case bool:
		return protoreflect.ValueOf(rand.N(3) == 0)
	case string:
		return protoreflect.ValueOf(text)
	case []byte:
		return protoreflect.ValueOf([]byte(text))
	case int32:
		return protoreflect.ValueOf(int32(n))
	case uint32:
		return protoreflect.ValueOf(uint32(n))
	case int64:
		return protoreflect.ValueOf(int64(n))
	case uint64:
		return protoreflect.ValueOf(n)
	}
	return blank
}

func invent[M proto.Message](b *babbler, m M) M {
	b.fill(m.ProtoReflect(), 6)
	return m
}

// toMeta babbles within a true session, so as to get past the first checks.
func (b *babbler) toMeta(s *speaker, channel *grpc.ClientConn, next *uint64) {
	ctx, cancel := context.WithTimeout(b.t.Context(), gridtest.Patience)
	defer cancel()
	var err error
	s.stream, err = wire.NewMetaClient(channel).Calls(ctx)
	succeed(b.t, err)
	var batch []*wire.Request
	for range 1 + rand.N(64) {
		op := invent(b, &wire.Request{})
		req := s.request(&wire.GetStatus{})
		if req.AllowStale, req.Caller = op.AllowStale, oneOf(s.caller, op.Caller); op.GetCloseSession() == nil {
			req.Op = op.Op
		}
		if *next++; req.GetCreate() != nil {
			req.GetCreate().Ino = s.session<<32 | *next
		}
		batch = append(batch, req)
	}
	replies, _ := s.send(batch...)
	if ctx.Err() != nil {
		b.t.Fatalf("some of these were never answered: %v", batch)
	}
	for _, reply := range replies {
		b.hear(reply)
	}
}

func (b *babbler) toStore(channel *grpc.ClientConn) {
	for method, talk := range map[string][]proto.Message{
		"Calls":  {&wire.StoreReplies{}, invent(b, &wire.StoreRequests{})},
		"Upload": {&wire.UploadReply{}, invent(b, &wire.UploadPart{}), invent(b, &wire.UploadPart{}), invent(b, &wire.UploadPart{})},
		"Read":   {&wire.Chunk{}, invent(b, &wire.ReadCopy{})},
		"TopUp":  {&wire.Placed{}, invent(b, &wire.TopUpRequest{})},
	} {
		ctx, cancel := context.WithTimeout(b.t.Context(), 100*time.Millisecond)
		if stream, err := channel.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/twinfs.v1.Store/"+method); err == nil {
			for _, m := range talk[1:] {
				stream.SendMsg(m)
			}
			for stream.CloseSend(); stream.RecvMsg(talk[0]) == nil; {
				b.hear(proto.Clone(talk[0]))
			}
		}
		cancel()
	}
}

// FuzzRequests tries the rules alone. This reaches the servers' own goroutines too, and
// the attacker has seen every handle signature, grant and layout of Ada's.
func TestBabbleGetsNothingAndStopsNothing(t *testing.T) {
	gridtest.Long(t)
	g := newTarget(t)
	for _, credential := range []string{"mallory", "harwell"} {
		ada, m := g.connect(t, "ada"), g.connect(t, credential)
		hers := ada.must(&wire.Open{File: ada.lookup("secret").Ref(), Read: true, Write: true})
		b := &babbler{t: t, pieces: map[protoreflect.FullName][]proto.Message{}, numbers: []uint64{hers.Attr.Ino, ada.session, 2001, m.session, m.session << 32}}
		for _, copy := range hers.Layout.Blobs[0].Copies {
			b.overhear(&wire.CopyName{Ino: hers.Attr.Ino, Blob: hers.Layout.Blobs[0].Id, Serial: copy.Serial})
		}
		for _, known := range []proto.Message{hers, root, root, m.grant, m.lookup("secret"), &wire.BlobID{Session: m.session, Number: 1}} {
			b.overhear(known)
		}
		channels := map[string]*grpc.ClientConn{}
		for _, node := range g.Config().Nodes {
			channels[node.Name] = g.dial(t, credential, node)
		}
		var numbered uint64
		for range *rounds {
			b.toMeta(m, channels[oneOf(primary, primary, "southmere-meta2")], &numbered)
			b.toStore(channels[oneOf("northgate-store1", "northgate-store2", "southmere-store1")])
		}
		t.Logf("%s sent %d requests, and got %d kinds of message back", credential, m.id, len(b.pieces))
	}
	g.unharmed(t)
	g.Run("fsck", "--verify")
}
