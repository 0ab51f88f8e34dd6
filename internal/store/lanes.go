package store

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An upload's parts may come on other connections, its lanes. Its own stream says which lane has each, so one
// goroutine takes them all in order. Until then they lie in the transport, within the upload's window and the
// peer's limits, as they would on one stream. See journal/478-lanes.md.

// A junction is where an upload meets its lanes. Any of them may come first.
type junction struct {
	joining [wire.MaxLanes]chan wire.Store_LaneServer
	begun   chan struct{} // closed once the upload has come
	ended   chan struct{}
	users   int // guarded by junctions.mu
}

type junctionKey struct {
	holder string
	ticket uint64
}

type junctions struct {
	mu  sync.Mutex
	all map[junctionKey]*junction
}

// enter returns the junction with a ticket of the caller's, which lasts at least as long as the call.
func (js *junctions) enter(call context.Context, ticket uint64) *junction {
	key := junctionKey{transport.Peer(call).Holder(), ticket}
	js.mu.Lock()
	defer js.mu.Unlock()
	j := js.all[key]
	if j == nil {
		j = &junction{begun: make(chan struct{}), ended: make(chan struct{})}
		for i := range j.joining {
			j.joining[i] = make(chan wire.Store_LaneServer, 1)
		}
		js.all[key] = j
	}
	j.users++
	context.AfterFunc(call, func() {
		js.mu.Lock()
		defer js.mu.Unlock()
		if j.users--; j.users == 0 {
			delete(js.all, key)
		}
	})
	return j
}

// begin is enter, for the upload itself. It returns nil if there is no ticket.
func (js *junctions) begin(call context.Context, ticket uint64) (*junction, error) {
	if ticket == 0 {
		return nil, nil
	}
	j := js.enter(call, ticket)
	js.mu.Lock()
	defer js.mu.Unlock()
	select {
	case <-j.begun:
		return nil, wire.Errorf(wire.Invalid, "another upload has that ticket")
	default:
	}
	close(j.begun)
	context.AfterFunc(call, func() { close(j.ended) })
	return j, nil
}

var errNoSuchLane = wire.Errorf(wire.Invalid, "a lane needs its upload's ticket, and a number of its own from 1 to %d", wire.MaxLanes)

// Lane implements wire.StoreServer. It only lends its stream to the upload.
func (s *server) Lane(stream wire.Store_LaneServer) error {
	ctx := stream.Context()
	return s.serveStream(func(timer peerTimer) error {
		var first boundedPart
		err := timer.during(func() error { return stream.RecvMsg(&first) })
		if first.Release(); err != nil {
			return err
		}
		if first.Ticket == 0 || first.Lane == 0 || first.Lane > wire.MaxLanes {
			return errNoSuchLane
		}
		j := s.junctions.enter(ctx, first.Ticket)
		select {
		case j.joining[first.Lane-1] <- stream:
		default:
			return errNoSuchLane
		}
		if err := timer.during(func() error { return await(ctx, j.begun) }); err != nil {
			return err
		}
		if err := await(ctx, j.ended); err != nil {
			return err
		}
		return stream.SendAndClose(&wire.UploadReply{})
	})
}

func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A partReader takes an upload's parts in order, wherever they come.
type partReader struct {
	own      wire.Store_UploadServer
	timer    peerTimer
	junction *junction // nil if the upload has no ticket
	lanes    [wire.MaxLanes]wire.Store_LaneServer

	last     boundedPart
	lastLane wire.Store_LaneServer // nil if that came on the upload's own stream
}

// next returns a part, whose bytes last until the next call or release.
func (r *partReader) next() (*storeclient.ReceivedPart, error) {
	r.release() // the wait may be long
	err := r.timer.during(func() error {
		if err := r.own.RecvMsg(&r.last); err != nil || r.last.Lane == 0 {
			return err
		}
		return r.takeFromLane(r.last.Lane - 1)
	})
	if errors.Is(err, io.EOF) {
		err = wire.Errorf(wire.Invalid, "the upload ended before its last part")
	}
	return &r.last.ReceivedPart, err
}

func (r *partReader) takeFromLane(i uint32) error {
	if r.junction == nil || i >= wire.MaxLanes {
		return errNoSuchLane
	}
	r.release()
	if r.lanes[i] == nil {
		select {
		case r.lanes[i] = <-r.junction.joining[i]:
		case <-r.junction.ended:
			return r.own.Context().Err()
		}
	}
	r.lastLane = r.lanes[i]
	return r.lastLane.RecvMsg(&r.last)
}

func (r *partReader) release() {
	r.last.Release()
	if r.lastLane != nil {
		transport.DealtWith(r.lastLane.Context())
		r.lastLane = nil
	}
}
