package transport

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	frameHeader   = 9 // HTTP/2's
	messageHeader = 5 // gRPC's
	// frameCost is what gRPC keeps for a frame besides its payload, until its message is whole.
	frameCost = 96
	// briefCall is the most that may be sent in a call that is not one of bulkCalls.
	briefCall = 128 << 10
)

var bulkCalls = map[string]bool{
	wire.Meta_Calls_FullMethodName: true, wire.Store_Calls_FullMethodName: true, wire.Store_Upload_FullMethodName: true,
	wire.Store_Lane_FullMethodName: true, wire.Forwarder_Forward_FullMethodName: true,
}

// An intake is the connection of a peer that has limits.
//
// gRPC buffers a whole window for each stream, whether or not anyone reads it, and
// has no limit on their sum. So the intake follows the frames as they go by, and
// charges each to its call until the call's handler has dealt with it.
type intake struct {
	*conn
	limits *peerLimits
	who    limits.Person
	leave  func()

	// Only gRPC's reading goroutine uses these, in Read and in admitCall.
	header [frameHeader]byte
	unsent []byte // of header
	rest   int    // of the present frame

	mu    sync.Mutex
	calls map[uint32]*callUsage // by stream
}

func newIntake(c *conn, l *peerLimits, who limits.Person) *intake {
	return &intake{
		conn: c, limits: l, who: who, leave: sync.OnceFunc(func() { l.connections.Release(who, 1) }),
		rest: len(http2.ClientPreface), calls: map[uint32]*callUsage{},
	}
}

func (in *intake) Close() error {
	in.leave()
	return in.conn.Close()
}

func (in *intake) stream() uint32 { return binary.BigEndian.Uint32(in.header[5:]) &^ (1 << 31) }

// Read never goes past the end of a frame. So when gRPC admits a call, the last
// header that was read is that call's.
func (in *intake) Read(p []byte) (int, error) {
	if len(in.unsent) == 0 && in.rest == 0 {
		if err := in.beginFrame(); err != nil {
			return 0, err
		}
	}
	if len(in.unsent) > 0 {
		n := copy(p, in.unsent)
		in.unsent = in.unsent[n:]
		return n, nil
	}
	n, err := in.conn.Read(p[:min(len(p), in.rest)])
	in.rest -= n
	return n, err
}

func (in *intake) beginFrame() error {
	if _, err := io.ReadFull(in.conn, in.header[:]); err != nil {
		return err
	}
	in.unsent, in.rest = in.header[:], int(binary.BigEndian.Uint32(in.header[:])>>8)
	if http2.FrameType(in.header[3]) != http2.FrameData {
		return nil
	}
	in.mu.Lock()
	t := in.calls[in.stream()]
	in.mu.Unlock()
	if t == nil {
		return nil // gRPC drops it
	}
	if arrived := t.noteFrame(int64(in.rest)); !t.bulk && arrived > briefCall {
		return overLimit(in.who, "has sent more than its call could need")
	}
	if err := t.charge(frameCost + int64(in.rest)); t.ctx.Err() == nil {
		return err
	}
	return nil // only that call is over
}

// A callUsage is what one call has been charged.
type callUsage struct {
	ctx    context.Context
	limits *peerLimits
	who    limits.Person
	bulk   bool
	stream *chargedStream // nil in a unary call

	mu                 sync.Mutex
	charged            int64
	closed             bool
	arrived, dealtWith int64   // bytes of the stream
	frameEnds          []int64 // of the frames that are still charged
}

func (t *callUsage) noteFrame(size int64) (arrived int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.arrived += size
	t.frameEnds = append(t.frameEnds, t.arrived)
	return t.arrived
}

type callUsageKey struct{}

// admitCall starts to count what a call uses.
func admitCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	p, _ := peer.FromContext(ctx)
	in := p.AuthInfo.(peerInfo).intake
	if in == nil {
		return ctx, nil
	}
	ctx, t, err := countCall(ctx, in.limits, in.who, call.FullMethodName)
	if err != nil {
		return ctx, err
	}
	stream := in.stream()
	in.mu.Lock()
	defer in.mu.Unlock()
	in.calls[stream] = t
	context.AfterFunc(ctx, func() {
		in.mu.Lock()
		delete(in.calls, stream)
		in.mu.Unlock()
		t.close()
	})
	return ctx, nil
}

// countCall gives a call its place among its peer's. The caller closes the usage.
func countCall(ctx context.Context, l *peerLimits, who limits.Person, method string) (context.Context, *callUsage, error) {
	if !l.calls.TryAcquire(who, 1) {
		return ctx, nil, status.Error(codes.ResourceExhausted, wire.FailureOf(overLimit(who, "has too many calls open")).Detail)
	}
	t := &callUsage{ctx: ctx, limits: l, who: who, bulk: bulkCalls[method]}
	return context.WithValue(ctx, callUsageKey{}, t), t, nil
}

func (t *callUsage) charge(bytes int64) error {
	if err := t.limits.takeBytes(t.ctx, t.who, bytes); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		t.limits.bytes.Release(t.who, bytes)
	} else {
		t.charged += bytes
	}
	return nil
}

// refund gives back what the next message cost: its length, its growth, and the frames that ended within it.
func (t *callUsage) refund(length, growth int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dealtWith += length
	frames, _ := slices.BinarySearch(t.frameEnds, t.dealtWith+1)
	t.frameEnds = t.frameEnds[frames:]
	bytes := min(length+growth+int64(frames)*frameCost, t.charged)
	t.charged -= bytes
	t.limits.bytes.Release(t.who, bytes)
}

func (t *callUsage) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.limits.bytes.Release(t.who, t.charged)
	t.limits.calls.Release(t.who, 1)
	t.charged, t.closed = 0, true
}

// keepTab is a grpc.StreamServerInterceptor.
func keepTab(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if t, ok := stream.Context().Value(callUsageKey{}).(*callUsage); ok {
		t.stream = &chargedStream{ServerStream: stream, usage: t}
		stream = t.stream
	}
	return handler(server, stream)
}

// A chargedStream counts a message as dealt with when the next is asked for.
type chargedStream struct {
	grpc.ServerStream
	usage *callUsage

	into           any   // for the codec
	length, growth int64 // of the last message
}

func (s *chargedStream) RecvMsg(m any) error {
	s.settle()
	s.into = m
	err := s.ServerStream.RecvMsg(s)
	s.into = nil
	return err
}

func (s *chargedStream) settle() {
	s.usage.refund(s.length, s.growth)
	s.length, s.growth = 0, 0
}

// DealtWith ends the charge for a stream's last message. It is for a reader who may not ask for the next for long.
func DealtWith(call context.Context) {
	if t, ok := call.Value(callUsageKey{}).(*callUsage); ok && t.stream != nil {
		t.stream.settle()
	}
}

// admit charges for what a message will grow to as it is decoded.
func (s *chargedStream) admit(data []byte) error {
	growth, err := GrowthOf(s.into, data)
	if err == nil {
		err = s.usage.charge(growth)
	}
	s.growth = growth
	return err
}
