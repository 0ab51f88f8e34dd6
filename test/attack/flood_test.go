package attack

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestOneUserCannotExhaustAServer(t *testing.T) {
	gridtest.Long(t)
	g := newTarget(t)
	t.Run("arbitrary requests", g.sendNonsense)
	t.Run("a message that grows as it is decoded", g.sendEmptyParts)
	t.Run("holds", g.holdEverything)
	t.Run("sessions", g.churnSessions)
	g.unharmed(t)
}

func (g *target) sendEmptyParts(t *testing.T) {
	m := g.connect(t, "mallory")
	var batch wire.Requests // eight million empty requests
	batch.ProtoReflect().SetUnknown(bytes.Repeat([]byte{1<<3 | 2, 0}, transport.MaxMessage/2))
	m.stream.Send(&batch)
	for {
		if replies, err := m.stream.Recv(); err != nil {
			return
		} else if len(replies.Replies) > 0 {
			t.Fatal("the server decoded it")
		}
	}
}

// untilOverLimit sends a batch again and again, until some of it is refused.
func untilOverLimit(t *testing.T, m *speaker, times int, batch func() []*wire.Request) {
	for range times {
		replies, err := m.send(batch()...)
		succeed(t, err)
		for _, reply := range replies {
			if errors.Is(reply.Failure.Err(), wire.OverLimit) {
				return
			}
		}
	}
	t.Error("there was no limit")
}

func (g *target) holdEverything(t *testing.T) {
	m, keep := g.connect(t, "mallory"), &wire.KeepAlive{}
	for range 1 << 18 {
		keep.Holds = append(keep.Holds, &wire.Hold{})
	}
	untilOverLimit(t, m, 40, func() []*wire.Request { return []*wire.Request{m.request(keep)} })
}

// A person may start 20 clients a second, and save that up for 100 s.
func (g *target) churnSessions(t *testing.T) {
	m, began := g.connect(t, "mallory"), time.Now()
	for range 2100 / 100 {
		var opens, closes []*wire.Request
		for range 100 {
			opens = append(opens, m.request(&wire.OpenSession{}))
		}
		opened, err := m.send(opens...)
		succeed(t, err)
		for _, reply := range opened {
			succeed(t, reply.Failure.Err())
			m.session, m.secret = reply.Session, reply.Secret
			closes = append(closes, m.request(&wire.CloseSession{}))
		}
		_, err = m.send(closes...)
		succeed(t, err)
	}
	if time.Since(began) < 4*time.Second {
		t.Error("there was no limit")
	}
}

// sendNonsense fills every kind of request with extremes, and with enough that is
// right to get past the first checks.
func (g *target) sendNonsense(t *testing.T) {
	for seed, credential := range []string{"mallory", "harwell"} {
		m := g.connect(t, credential)
		own := m.must(&wire.Create{Dir: root, Name: []byte(credential), Ino: m.session<<32 | 1, Mode: 0o666})
		f := filler{rand.New(rand.NewPCG(1, uint64(seed))), m, []*wire.Ref{root, own.Attr.Ref(), m.lookup("secret").Ref()}}
		ops := (&wire.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
		var batch []*wire.Request
		for i := range 100 * ops.Len() {
			op := (&wire.Request{}).ProtoReflect().NewField(ops.Get(i % ops.Len())).Message()
			if _, closes := op.Interface().(*wire.CloseSession); !closes {
				f.fill(op)
				batch = append(batch, m.request(op.Interface()))
			}
		}
		replies, err := m.send(batch...)
		succeed(t, err)
		for _, reply := range replies {
			if errors.Is(reply.Failure.Err(), wire.Internal) {
				t.Errorf("%.300v gave %v", batch[reply.Id-batch[0].Id], reply.Failure)
			}
		}
	}
}

type filler struct {
	*rand.Rand
	speaker *speaker
	refs    []*wire.Ref
}

func (f filler) fill(m protoreflect.Message) {
	if ref, ok := m.Interface().(*wire.Ref); ok {
		known := f.refs[f.IntN(len(f.refs))]
		ref.Ino, ref.Signature = known.Ino, known.Signature
		return
	}
	for i := range m.Descriptor().Fields().Len() {
		switch field := m.Descriptor().Fields().Get(i); {
		case f.IntN(4) == 0:
		case field.IsList():
			for list, n := m.Mutable(field).List(), f.IntN(3); n > 0; n-- {
				list.Append(f.value(field, list.NewElement()))
			}
		default:
			m.Set(field, f.value(field, m.NewField(field)))
		}
	}
}

func (f filler) value(field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	session := f.speaker.session
	numbers := []uint64{0, 0, 1, 2, 0o40755, session, session<<32 | f.Uint64N(1000), math.MaxUint32, math.MaxInt64, math.MaxUint64}
	texts := []string{"", ".", "..", "a", "b", "secret", "user.a", "system.posix_acl_access", "a/b", string(make([]byte, 300))}
	number, text := numbers[f.IntN(len(numbers))], texts[f.IntN(len(texts))]
	switch zero.Interface().(type) {
	case protoreflect.Message:
		f.fill(zero.Message())
	case bool:
		return protoreflect.ValueOf(f.IntN(2) == 0)
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case uint64:
		return protoreflect.ValueOf(number)
	case int64:
		return protoreflect.ValueOf(int64(number))
	case string:
		return protoreflect.ValueOf(text)
	case []byte:
		return protoreflect.ValueOf([]byte(text))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(f.IntN(field.Enum().Values().Len()+2) - 1))
	}
	return zero
}
