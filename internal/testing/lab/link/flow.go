package link

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/twinfs/twinfs/internal/base/nonblock"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
)

const (
	// window bounds the memory of one flow, as a receive window would.
	window = 32 << 20
	// parcelOverhead is charged to the window for each parcel.
	parcelOverhead = 128
	// Smaller reads are copied, so that they do not pin a whole buffer.
	copyBelow = maxBurst / 4
	// senderBuffer keeps the kernel from hiding a full link from the sender.
	senderBuffer = 2 * maxBurst
)

type buffer = [maxBurst]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// parcel is what one read returned, on its way.
type parcel struct {
	data   []byte  // empty at the end of the stream
	pooled *buffer // what holds data, if it is from the pool
	due    time.Time
}

func (p parcel) cost() int64 { return int64(cap(p.data)) + parcelOverhead }

// flow is one direction of one connection. One goroutine sends, and one delivers.
type flow struct {
	path, hop *path
	alarms    *alarms
	src, dst  *nonblock.Conn
	room      *semaphore.Weighted
	arrived   wait.Notifier // signals that inFlight has grown

	mu       sync.Mutex
	inFlight []parcel
}

func newFlow(p, hop *path, a *alarms, src, dst *net.TCPConn) *flow {
	src.SetReadBuffer(senderBuffer)
	transport.SuitDistance(dst)
	return &flow{path: p, hop: hop, alarms: a, src: nonblock.Wrap(src), dst: nonblock.Wrap(dst), room: semaphore.NewWeighted(window), arrived: wait.NewNotifier()}
}

// send reads from the source as fast as the path and the congestion window
// allow, and gives each parcel its time of arrival.
func (f *flow) send(ctx context.Context) {
	tcp := newCongestion()
	buf := buffers.Get().(*buffer)
	for {
		limit := min(f.path.burst(), f.hop.burst(), tcp.burst())
		n, _ := f.src.Read(buf[:limit]) // an error, like EOF, ends the stream
		p := parcel{data: buf[:n], pooled: buf}
		if n < copyBelow {
			p = parcel{data: bytes.Clone(buf[:n])}
		} else {
			buf = buffers.Get().(*buffer)
		}
		if f.room.Acquire(ctx, p.cost()) != nil || !f.path.awaitOpen(ctx) {
			return
		}
		now := time.Now()
		leaves, conditions := f.path.enqueue(now, n)
		holdUp, resume := tcp.send(now, n, n < limit, conditions)
		leaves, hop := f.hop.enqueue(leaves, n)
		p.due = leaves.Add((conditions.RTT+hop.RTT)/2 + holdUp)
		f.push(p)
		if n == 0 {
			buffers.Put(buf)
			return
		}
		if hasRoom := leaves.Add(-queueDepth); hasRoom.After(now) {
			f.path.waiting.Add(1)
			f.alarms.sleepUntil(ctx, hasRoom)
			f.path.waiting.Add(-1)
		}
		f.alarms.sleepUntil(ctx, resume)
	}
}

func (f *flow) push(p parcel) {
	f.mu.Lock()
	f.inFlight = append(f.inFlight, p)
	f.mu.Unlock()
	f.arrived.Notify()
}

// next waits for a parcel to be in flight, and returns when the first is due.
func (f *flow) next(ctx context.Context) (due time.Time, ok bool) {
	for {
		f.mu.Lock()
		if ok = len(f.inFlight) > 0; ok {
			due = f.inFlight[0].due
		}
		f.mu.Unlock()
		if ok {
			return due, true
		}
		select {
		case <-f.arrived:
		case <-ctx.Done():
			return due, false
		}
	}
}

// takeDue moves the parcels that have arrived, up to about one burst, to batch.
// One that is late holds up all behind it.
func (f *flow) takeDue(batch []parcel, now time.Time) []parcel {
	f.mu.Lock()
	defer f.mu.Unlock()
	for size := 0; size < maxBurst && len(f.inFlight) > 0 && !f.inFlight[0].due.After(now); {
		batch = append(batch, f.inFlight[0])
		size += len(f.inFlight[0].data)
		f.inFlight[0] = parcel{}
		f.inFlight = f.inFlight[1:]
	}
	return batch
}

// deliver writes parcels when they are due, until the stream or its reader ends.
func (f *flow) deliver(ctx context.Context) {
	var batch []parcel
	for {
		due, ok := f.next(ctx)
		if !ok {
			return
		}
		f.alarms.sleepUntil(ctx, due)
		if !f.path.awaitOpen(ctx) {
			return
		}
		batch = f.takeDue(batch[:0], time.Now())
		if !f.write(batch) {
			return
		}
		clear(batch)
	}
}

// write delivers a batch, and reports whether more can follow.
func (f *flow) write(batch []parcel) bool {
	data := make(net.Buffers, len(batch))
	for i, p := range batch {
		data[i] = p.data
		// Counted first, so that whoever has received bytes finds them counted.
		f.path.delivered.Add(uint64(len(p.data)))
	}
	var err error
	if len(data) == 1 { // as most are
		_, err = f.dst.Write(data[0])
	} else {
		_, err = data.WriteTo(f.dst.TCPConn)
	}
	if err != nil {
		return false
	}
	for _, p := range batch {
		if len(p.data) == 0 {
			f.dst.CloseWrite()
			return false
		}
		f.room.Release(p.cost())
		if p.pooled != nil {
			buffers.Put(p.pooled)
		}
	}
	return true
}
