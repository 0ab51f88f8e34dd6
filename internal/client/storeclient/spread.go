package storeclient

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A spread is one upload's streams on its store's lanes. Each part takes the first that is free, and the upload's own
// stream says which that was. So the store still takes the parts in order, and no byte can come twice.
//
// A spread belongs to one attempt, and has no lane to itself. So another attempt at the same blob, at any store, can run beside it.
type spread struct {
	op     *operation
	fail   context.CancelCauseFunc // ends op
	ticket uint64                  // zero if the store may not know of lanes

	sent    uint64
	opened  [wire.MaxLanes]bool
	count   int32
	free    chan *laneStream
	running sync.WaitGroup
}

type laneStream struct {
	number uint32
	parts  chan *transport.Lent
}

// send returns what is to go on the upload's own stream: the part, or else word of the lane that has taken it.
func (s *spread) send(part Part) (any, error) {
	lanes := &s.op.peer.lanes
	if part.Bytes.Len() == 0 {
		return part.lent(), nil
	}
	lanes.carried(part.Bytes.Len())
	width := min(lanes.width(), lanesFor(s.sent))
	if s.sent += uint64(part.Bytes.Len()); s.ticket == 0 || width == 0 {
		return part.lent(), nil
	}
	l := s.open(width)
	if s.count == 0 {
		return part.lent(), nil
	}
	if l == nil {
		select {
		case l = <-s.free:
		case <-s.op.Done():
			return nil, ended(s.op)
		}
	}
	l.parts <- part.lent()
	return &wire.UploadPart{Lane: l.number}, nil
}

// lanesFor returns how many lanes an upload may use once it has sent so much. A lane that carries only a part
// now and then never widens its window, and the upload waits for its slowest. See journal/781-a-lone-writer-and-cold-lanes.md.
func lanesFor(sent uint64) int {
	if sent < 2*sizes.FirstWindow {
		return 0
	}
	return int(min(sent/sizes.FirstWindow, wire.MaxLanes))
}

// open returns a stream on a lane that has had none, or nil.
func (s *spread) open(width int) *laneStream {
	lanes := &s.op.peer.lanes
	for i := range width {
		if s.opened[i] || !lanes.isReady(i) {
			continue
		}
		if lanes.streams.Add(1) > maxLaneStreams {
			lanes.streams.Add(-1)
			return nil
		}
		if s.free == nil {
			s.free = make(chan *laneStream, wire.MaxLanes)
		}
		s.opened[i], s.count = true, s.count+1
		l := &laneStream{number: uint32(i + 1), parts: make(chan *transport.Lent, 1)}
		s.running.Go(func() { s.run(l, lanes.all[i].StoreClient) })
		return l
	}
	return nil
}

// run sends a lane's parts. Their errors say nothing: either the store has ended the upload, and
// says why on the upload's own stream, or the lane has failed, which its outcome shows.
func (s *spread) run(l *laneStream, store wire.StoreClient) {
	stream, err := store.Lane(s.op)
	if err != nil {
		s.ended(err)
		return
	}
	s.running.Go(func() { s.ended(stream.RecvMsg(new(wire.UploadReply))) })
	_ = stream.Send(&wire.UploadPart{Lane: l.number, Ticket: s.ticket})
	for {
		select {
		case part := <-l.parts:
			_ = stream.SendMsg(part)
			s.free <- l
		case <-s.op.Done():
			return
		}
	}
}

// ended takes a lane's outcome. Nobody can tell which of a failed one's parts have come, so it fails the attempt.
func (s *spread) ended(err error) {
	if err != nil && s.op.Err() == nil {
		s.op.peer.lanes.rest()
		s.fail(s.op.outcome(err))
	}
}

// close ends the operation.
func (s *spread) close() {
	s.fail(nil)
	s.running.Wait()
	s.op.peer.lanes.streams.Add(-s.count)
}
