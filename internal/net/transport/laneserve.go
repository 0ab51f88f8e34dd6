package transport

import (
	"cmp"
	"context"
	"io"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/limits"
)

// A laneService is the calls that a server takes on lanes.
type laneService struct {
	handlers map[string]func(grpc.ServerStream) error // by method
	workers  *wait.Workers
}

// RegisterOnLanes has the server take some of a service's streaming calls on lanes too. It is called before Serve.
func (s *Server) RegisterOnLanes(service *grpc.ServiceDesc, server any, methods ...string) {
	if s.handshaker.lanes == nil {
		s.handshaker.lanes = &laneService{handlers: map[string]func(grpc.ServerStream) error{}, workers: wait.NewWorkers()}
	}
	for _, method := range methods {
		for _, stream := range service.Streams {
			if method == "/"+service.ServiceName+"/"+stream.StreamName {
				s.handshaker.lanes.handlers[method] = func(call grpc.ServerStream) error { return keepTab(server, call, nil, stream.Handler) }
			}
		}
	}
}

// A servedLane is the server's end of a lane.
type servedLane struct {
	*laneConn
	h       *handshaker
	who     limits.Person
	limited bool
	ctx     context.Context
	running sync.WaitGroup
}

// serveLane takes over a connection that has been admitted.
func (h *handshaker) serveLane(c *conn, info peerInfo, who limits.Person) {
	l := &servedLane{laneConn: newLaneConn(c, toDialerWindow, toServerWindow), h: h, who: who, limited: !unlimited(info.identity)}
	l.ctx = peer.NewContext(c.open, &peer.Peer{Addr: c.RemoteAddr(), AuthInfo: info})
	h.lanes.workers.SpawnAlways(func() {
		l.running.Go(l.keepAlive)
		l.run(l.handle)
		l.running.Wait()
		if l.limited {
			h.limits.connections.Release(who, 1)
		}
	})
}

// keepAlive frees what a vanished client held.
func (l *servedLane) keepAlive() {
	for silent := 0; ; silent++ {
		reads := l.socket.reads.Load()
		switch {
		case !wait.Sleep(l.open, keepAliveAfter):
			return
		case l.socket.reads.Load() != reads:
			silent = -1
		case silent == 0:
			l.say(pingFrame, 0, nil)
		case silent >= int(keepAliveTimeout/keepAliveAfter):
			l.socket.Close()
		}
	}
}

func (l *servedLane) handle(kind frameKind, number uint32, data []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch c := l.calls[number]; {
	case kind == openFrame && number > l.last && len(l.calls) < maxStreams:
		l.openLocked(number, string(data))
	case kind != pongFrame && kind != cancelFrame && kind != sentAllFrame:
		return errBadFrame
	case c != nil && kind == cancelFrame:
		c.finishLocked(status.FromContextError(context.Canceled).Err())
	case c != nil && kind == sentAllFrame:
		c.last = cmp.Or(c.last, io.EOF)
		c.readable.Notify()
	}
	return nil
}

func (l *servedLane) openLocked(number uint32, request string) {
	method, from, _ := strings.Cut(request, " ")
	ctx, cancel := context.WithCancel(l.ctx)
	ctx, err := l.h.peers.admitCall(ctx, &tap.Info{FullMethodName: method, Header: metadata.MD{"user-agent": {from}}})
	handler := l.h.lanes.handlers[method]
	if err == nil && handler == nil {
		err = status.Errorf(codes.Unimplemented, "%.100q cannot go on a lane", method)
	}
	var usage *callUsage
	if err == nil && l.limited {
		ctx, usage, err = countCall(ctx, l.h.limits, l.who, method)
	}
	if err != nil {
		cancel()
		l.last = number
		l.enqueueLocked(outcomeOf(number, err))
		return
	}
	c := l.addCallLocked(ctx, number)
	c.usage, c.ended = usage, cancel
	l.running.Go(func() {
		if usage != nil {
			defer usage.close()
		}
		c.answer(contain(method, func() error { return handler(servedCall{c}) }))
	})
}

// answer ends a call once its messages have left, so that a peer who reads nothing runs out of calls.
func (c *laneCall) answer(outcome error) {
	l := c.lane
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.awaitLocked(c.drained, func() bool { return c.queued == 0 }) == nil {
		l.enqueueLocked(outcomeOf(c.number, outcome))
	}
	c.finishLocked(io.EOF)
}

func outcomeOf(number uint32, err error) frame {
	outcome, err := proto.Marshal(status.Convert(err).Proto())
	if err != nil || len(outcome) > mostInControl {
		outcome, _ = proto.Marshal(status.New(codes.Internal, "the call's failure cannot be told").Proto())
	}
	return frame{kind: outcomeFrame, number: number, data: sliceOf(outcome)}
}

// A servedCall is a grpc.ServerStream. Lanes carry no metadata.
type servedCall struct{ *laneCall }

func (servedCall) SetHeader(metadata.MD) error  { return nil }
func (servedCall) SendHeader(metadata.MD) error { return nil }
func (servedCall) SetTrailer(metadata.MD)       {}
