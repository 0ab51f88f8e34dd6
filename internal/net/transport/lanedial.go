package transport

import (
	"context"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
)

// laneRedial is the least time from a lane's failure to its next attempt.
const laneRedial = time.Second

// A Lane is the dialer's end of a lane. It connects only when it is told to, and nothing waits for that.
// Generated clients can use it for their streaming calls. It is safe for concurrent use.
type Lane struct {
	dialer  *Dialer
	to      config.Node
	workers *wait.Workers
	trying  atomic.Bool                // it is connected, connecting, or resting after either
	ready   atomic.Pointer[dialedLane] // once the server has answered
}

type dialedLane struct {
	*laneConn
	peer *peer.Peer
}

// Lane returns a lane to a node, which the caller closes.
func (d *Dialer) Lane(to config.Node) *Lane {
	return &Lane{dialer: d, to: to, workers: wait.NewWorkers()}
}

// Connect begins to connect, unless that has been done. It does nothing until protocol 7 is retired.
func (l *Lane) Connect() {
	if l.dialer.Retired() && l.trying.CompareAndSwap(false, true) {
		l.workers.Spawn(func(ctx context.Context) {
			defer l.trying.Store(false)
			l.run(ctx)
			wait.Sleep(ctx, laneRedial)
		})
	}
}

// Ready reports whether calls can be made just now.
func (l *Lane) Ready() bool { return l.ready.Load() != nil }

// Close ends the lane's calls.
func (l *Lane) Close() { l.workers.Stop() }

// run tells nobody of a failure to connect. The node's other connections meet the same, and say why.
func (l *Lane) run(ctx context.Context) {
	d, busy := l.dialer, l.dialer.busyWaitFor(l.to)
	raw, err := d.connector(l.to, busy)(ctx, "")
	if err != nil {
		return
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	var dialed atomic.Pointer[dialedLane]
	h := d.handshaker(l.to, busy, func(context.Context) {
		if c := dialed.Load(); c != nil {
			c.say(pingFrame, 0, nil)
		}
	})
	h.wantsLane = true
	secure, info, err := h.ClientHandshake(ctx, "", raw)
	if err != nil {
		return
	}
	c := &dialedLane{newLaneConn(secure.(*conn), toServerWindow, toDialerWindow), &peer.Peer{Addr: raw.RemoteAddr(), AuthInfo: info}}
	dialed.Store(c)
	c.say(pingFrame, 0, nil) // the server judges last, and only its answer shows that it took the connection
	defer l.ready.Store(nil)
	c.run(func(kind frameKind, number uint32, data []byte) error {
		var outcome spb.Status
		switch call := c.call(number); {
		case kind == pongFrame:
			l.ready.Store(c)
		case kind != outcomeFrame || proto.Unmarshal(data, &outcome) != nil:
			return errBadFrame
		case call != nil && outcome.Code == int32(codes.OK):
			call.finish(io.EOF)
		case call != nil:
			call.finish(status.ErrorProto(&outcome))
		}
		return nil
	})
}

// Invoke implements grpc.ClientConnInterface.
func (*Lane) Invoke(_ context.Context, method string, _, _ any, _ ...grpc.CallOption) error {
	return status.Errorf(codes.Internal, "%s is not a stream, and so cannot go on a lane", method)
}

// NewStream implements grpc.ClientConnInterface. The call lasts until its outcome has come, or ctx ends.
func (l *Lane) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	c := l.ready.Load()
	if c == nil {
		return nil, status.Error(codes.Unavailable, "the connection has failed")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.broken != nil {
		return nil, c.broken
	} else if c.last == math.MaxUint32 {
		_ = c.socket.Conn.Close()
		return nil, status.Error(codes.Unavailable, "the connection has used up its numbers")
	}
	call := c.addCallLocked(peer.NewContext(ctx, c.peer), c.last+1)
	stop := context.AfterFunc(ctx, func() {
		call.finish(status.FromContextError(ctx.Err()).Err())
		c.say(cancelFrame, call.number, nil)
	})
	call.ended = func() { stop() }
	c.enqueueLocked(frame{kind: openFrame, number: call.number, data: sliceOf([]byte(method + " " + userAgent()))})
	return renewingStream{dialedCall{call}, l.dialer.Cred}, nil
}

var userAgent = sync.OnceValue(func() string { return agent + Build() })

// A dialedCall is a grpc.ClientStream. Lanes carry no metadata.
type dialedCall struct{ *laneCall }

func (dialedCall) Header() (metadata.MD, error) { return nil, nil }
func (dialedCall) Trailer() metadata.MD         { return nil }

func (c dialedCall) CloseSend() error {
	c.lane.say(sentAllFrame, c.number, nil)
	return nil
}
