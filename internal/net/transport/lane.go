package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// A lane is a connection for contents. It has the same TLS, and carries the same streaming calls, but without HTTP/2: that cuts
// a message into frames of 16 KiB, copies each, and wakes a thread for each. Here a frame is a whole message, which
// is encrypted from where it lies and decrypted into the buffer that is passed on. It is of protocol 8. See journal/531-lanes-leave-grpc.md.
//
// A frame is a byte for its kind, four for the number of its call, four for its length, and so many bytes.
type frameKind byte

const (
	openFrame    frameKind = iota + 1 // from the dialer: the method, a space, and its user-agent. Each has a higher number than the last
	messageFrame                      // either way
	creditFrame                       // either way: four bytes, for how much more of a call's messages has been taken
	sentAllFrame                      // from the dialer
	cancelFrame                       // from the dialer
	outcomeFrame                      // from the server: a google.rpc.Status
	pingFrame
	pongFrame
)

const (
	// laneOffer is among the offers of a dialer who wants a lane.
	laneOffer = "twinfs/lane"

	laneHeader = 9
	// mostInFrame leaves room for a part of contents, and mostInControl for any frame that is not a message.
	mostInFrame, mostInControl = 2 << 20, 16 << 10
	// A message may be begun while less than the window has been sent and not taken.
	toDialerWindow, toServerWindow = streamWindow, 32 << 20
	// A sender waits while so much of its call has yet to be picked up for writing.
	mostQueued = 64 << 10
	// A peer that lets so many frames wait is not reading.
	mostFrames = 4 * maxStreams
)

var errBadFrame = errors.New("the peer has broken the rules of a lane")

type frame struct {
	kind   frameKind
	number uint32
	data   mem.BufferSlice
	call   *laneCall // if the frame counts among its queued bytes
}

func sliceOf(data []byte) mem.BufferSlice { return mem.BufferSlice{BufferOf(data)} }

// costOf is what a message counts against a window. An empty one takes memory too.
func costOf(length int) int { return length + frameCost }

// A laneConn is either end of a lane.
type laneConn struct {
	*conn
	sendWindow, takeWindow int
	queued                 wait.Notifier

	mu     sync.Mutex
	calls  map[uint32]*laneCall
	last   uint32 // the number of the latest call
	queue  []frame
	broken error // a status
}

func newLaneConn(c *conn, sendWindow, takeWindow int) *laneConn {
	return &laneConn{conn: c, sendWindow: sendWindow, takeWindow: takeWindow, queued: wait.NewNotifier(), calls: map[uint32]*laneCall{}}
}

// run carries frames until the connection fails, and then ends every call. handle is given the frames that the two ends treat differently.
func (l *laneConn) run(handle func(kind frameKind, number uint32, data []byte) error) {
	var writer sync.WaitGroup
	writer.Go(l.write)
	var err error
	for err == nil {
		err = l.readFrame(handle)
	}
	l.Close()
	writer.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.broken, l.queue = status.Errorf(codes.Unavailable, "the connection has failed: %v", err), nil
	for _, c := range l.calls {
		c.finishLocked(l.broken)
	}
}

func (l *laneConn) readFrame(handle func(frameKind, uint32, []byte) error) error {
	var header [laneHeader]byte
	if _, err := io.ReadFull(l.conn, header[:]); err != nil {
		return err
	}
	kind, number, length := frameKind(header[0]), binary.BigEndian.Uint32(header[1:]), int(binary.BigEndian.Uint32(header[5:]))
	if length > mostInFrame || kind != messageFrame && length > mostInControl {
		return errBadFrame
	}
	c := l.call(number)
	if kind == messageFrame {
		return l.readMessage(c, length)
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(l.conn, data); err != nil {
		return err
	}
	switch {
	case kind == pingFrame:
		l.say(pongFrame, 0, nil)
	case kind != creditFrame || length != 4:
		return handle(kind, number, data)
	case c != nil:
		c.credit(int(binary.BigEndian.Uint32(data)))
	}
	return nil
}

// readMessage drops one whose call has ended.
func (l *laneConn) readMessage(c *laneCall, length int) error {
	if c != nil && c.usage != nil {
		if arrived := c.usage.noteFrame(int64(messageHeader + length)); !c.usage.bulk && arrived > briefCall {
			return errBadFrame
		}
		if err := c.usage.charge(int64(costOf(messageHeader + length))); err != nil && c.ctx.Err() == nil {
			return err
		}
	}
	if c == nil || c.ctx.Err() != nil {
		_, err := io.CopyN(io.Discard, l.conn, int64(length))
		return err
	}
	message := NewBuffer(length)
	if _, err := io.ReadFull(l.conn, message.ReadOnlyData()); err != nil {
		return err
	}
	return c.deliver(message)
}

// call returns nil for one that has ended.
func (l *laneConn) call(number uint32) *laneCall {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.calls[number]
}

// say sends a frame that is not a message. It does not wait.
func (l *laneConn) say(kind frameKind, number uint32, data []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.enqueueLocked(frame{kind: kind, number: number, data: sliceOf(data)})
}

func (l *laneConn) enqueueLocked(f frame) {
	switch {
	case l.broken != nil:
	case len(l.queue) >= mostFrames:
		_ = l.socket.Conn.Close() // the reader does the rest
	default:
		if l.queue = append(l.queue, f); f.call != nil {
			f.call.queued += costOf(f.data.Len())
		}
		l.queued.Notify()
	}
}

func (l *laneConn) write() {
	var batch []frame
	for {
		if batch = l.nextBatch(batch[:0]); len(batch) == 0 {
			select {
			case <-l.queued:
				continue
			case <-l.open.Done():
				return
			}
		}
		if l.writeFrames(batch) != nil {
			_ = l.socket.Conn.Close()
			return
		}
		clear(batch)
	}
}

// nextBatch takes frames that are to share a system call.
func (l *laneConn) nextBatch(batch []frame) []frame {
	l.mu.Lock()
	defer l.mu.Unlock()
	for size := 0; len(batch) < len(l.queue) && size < mostQueued; {
		f := l.queue[len(batch)]
		if batch, size = append(batch, f), size+f.data.Len(); f.call != nil {
			f.call.queued -= costOf(f.data.Len())
			f.call.writable.Notify()
			f.call.drained.Notify()
		}
	}
	l.queue = slices.Delete(l.queue, 0, len(batch))
	return batch
}

// writeFrames joins the short pieces, since each write makes a TLS record.
func (l *laneConn) writeFrames(batch []frame) error {
	const short = 1 << 10
	var pieces [][]byte
	var joined []byte
	for _, f := range batch {
		joined = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(joined, byte(f.kind)), f.number), uint32(f.data.Len()))
		for _, b := range f.data {
			if b.Len() < short {
				joined = append(joined, b.ReadOnlyData()...)
			} else {
				pieces, joined = append(pieces, joined, b.ReadOnlyData()), nil
			}
		}
		defer f.data.Free()
	}
	return l.writeAll(append(pieces, joined))
}

// A laneCall is either end of one call. As with gRPC, one goroutine may send while another receives.
type laneCall struct {
	lane   *laneConn
	number uint32
	ctx    context.Context
	usage  *callUsage // nil unless the peer has limits
	ended  func()     // is called once the peer will neither send nor take more

	readable, writable, drained wait.Notifier

	// Guarded by lane.mu.
	inbox           []Buffer
	last            error // what follows the inbox: io.EOF or a status; nil while more may come
	finished        bool
	queued, untaken int // of what it has sent
	held, taken     int // of what it has been sent, and has not yet given credit for
}

func (l *laneConn) addCallLocked(ctx context.Context, number uint32) *laneCall {
	c := &laneCall{lane: l, number: number, ctx: ctx, readable: wait.NewNotifier(), writable: wait.NewNotifier(), drained: wait.NewNotifier()}
	l.calls[number], l.last = c, number
	return c
}

// finishLocked ends the call, and drops what it has yet to send. What has come can still be received.
func (c *laneCall) finishLocked(last error) {
	if c.finished {
		return
	}
	delete(c.lane.calls, c.number)
	c.lane.queue = slices.DeleteFunc(c.lane.queue, func(f frame) bool { return f.call == c })
	c.finished, c.last = true, last
	c.readable.Notify()
	c.writable.Notify()
	c.ended()
}

func (c *laneCall) finish(last error) {
	c.lane.mu.Lock()
	defer c.lane.mu.Unlock()
	c.finishLocked(last)
}

func (c *laneCall) deliver(message Buffer) error {
	c.lane.mu.Lock()
	defer c.lane.mu.Unlock()
	if c.held >= c.lane.takeWindow {
		return errBadFrame
	}
	if c.last == nil {
		c.inbox, c.held = append(c.inbox, message), c.held+costOf(message.Len())
		c.readable.Notify()
	}
	return nil
}

func (c *laneCall) credit(bytes int) {
	c.lane.mu.Lock()
	defer c.lane.mu.Unlock()
	c.untaken = max(c.untaken-bytes, 0)
	c.writable.Notify()
}

// awaitLocked releases the lock until a condition holds. It fails once the call's context has ended.
func (c *laneCall) awaitLocked(changed wait.Notifier, holds func() bool) error {
	for c.ctx.Err() == nil && !holds() {
		c.lane.mu.Unlock()
		select {
		case <-changed:
		case <-c.ctx.Done():
		}
		c.lane.mu.Lock()
	}
	return status.FromContextError(c.ctx.Err()).Err()
}

// Context implements grpc.ClientStream and grpc.ServerStream.
func (c *laneCall) Context() context.Context { return c.ctx }

// SendMsg fails with io.EOF if the call has ended. RecvMsg then says why.
func (c *laneCall) SendMsg(m any) error {
	data, err := codec{}.Marshal(m)
	if err != nil || data.Len() > mostInFrame {
		return status.Errorf(codes.Internal, "a message of %d bytes cannot go on a lane: %v", data.Len(), err)
	}
	l := c.lane
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.awaitLocked(c.writable, func() bool { return c.finished || c.queued < mostQueued && c.untaken < l.sendWindow }) != nil || c.finished {
		data.Free()
		return io.EOF
	}
	c.untaken += costOf(data.Len())
	l.enqueueLocked(frame{messageFrame, c.number, data, c})
	return nil
}

// RecvMsg implements grpc.ClientStream and grpc.ServerStream.
func (c *laneCall) RecvMsg(m any) error {
	message, err := c.next()
	if err != nil {
		return err
	}
	defer message.Free()
	if err := (codec{}).Unmarshal(mem.BufferSlice{message}, m); err != nil {
		return status.Errorf(codes.Internal, "a message cannot be decoded: %v", err)
	}
	return nil
}

func (c *laneCall) next() (Buffer, error) {
	l := c.lane
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := c.awaitLocked(c.readable, func() bool { return len(c.inbox) > 0 || c.last != nil }); err != nil {
		return nil, err
	} else if len(c.inbox) == 0 {
		return nil, c.last
	}
	message := c.inbox[0]
	c.inbox[0], c.inbox = nil, c.inbox[1:]
	if c.taken += costOf(message.Len()); c.taken >= l.takeWindow/4 && !c.finished {
		l.enqueueLocked(frame{kind: creditFrame, number: c.number, data: sliceOf(binary.BigEndian.AppendUint32(nil, uint32(c.taken)))})
		c.held, c.taken = c.held-c.taken, 0
	}
	return message, nil
}
