// Package device is a mount's connection to the kernel: it attaches /dev/fuse to a
// directory, and carries requests and replies. The library go-fuse decodes them.
//
// Most requests are answered from memory in a few microseconds, which is less than
// it costs to wake a thread for them. So one goroutine has the turn to read, and
// answers each request itself. A handler that is about to wait steps aside, and
// another goroutine takes the turn. One goroutine cannot answer more than some 20,000
// requests a second, so while the kernel's queue does not empty there are extra turns.
//
// Invariants:
//   - Exactly one goroutine has the first turn, until the connection ends. Only it waits
//     for requests; an extra turn ends when it finds none.
//   - Requests are read, and noted, one at a time.
//   - No request holds up the others for long: if its handler waits without stepping
//     aside, the turn is taken from it within two ticks.
package device

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
)

const (
	// Requests and replies up to smallMessage use their goroutine's own buffers.
	smallMessage = 4<<10 + headroom
	headroom     = 512 // beside a payload, for the headers
	// A transfer over quickTransfer takes long enough to be worth another processor.
	quickTransfer = 64 << 10
	maxSpares     = 128
	// usualRead is the most that cat and the like ask for. Hundreds of such reads may be waiting, and none should keep a megabyte.
	usualRead = 256 << 10
	// A turn that has found backlog requests in a row adds another.
	backlog  = 8
	maxTurns = 8
	// One that has found crowd in a row is falling behind, and asks for processors at once.
	crowd = 32

	tick      = 2 * time.Millisecond
	idleTicks = 50
)

// The opcodes that need telling apart here.
const (
	opLookup      = 1
	opGetAttr     = 3
	opMknod       = 8
	opOpen        = 14
	opRead        = 15
	opWrite       = 16
	opRelease     = 18
	opGetXattr    = 22
	opListXattr   = 23
	opFlush       = 25
	opInit        = 26
	opOpenDir     = 27
	opReadDir     = 28
	opAccess      = 34
	opIoctl       = 39
	opNotifyReply = 41
	opReadDirPlus = 44
)

var native = binary.NativeEndian

// A Device is one mounted connection.
type Device struct {
	file     *os.File
	conn     syscall.RawConn // for messages, which may be sent after Serve has closed the file
	fd       int             // for workers, which Serve outlasts
	protocol *fuse.ProtocolServer
	log      *slog.Logger
	settings fuse.InitIn
	buffers  sync.Pool // of *[]byte that hold the largest message

	readBuffers sync.Pool // likewise, for the reply to a usualRead

	releasing func(handle uint64)    // may be nil
	admits    func(fuse.Caller) bool // may be nil
	drains    sync.Map               // of channels, by the number that the kernel will send back
	lastDrain atomic.Uint64
	replies   sync.Map // of channels, by request; see Replied

	background background
	inProgress atomic.Int32 // of the requests that came before Shut
	shut       atomic.Bool

	// These are the first turn's.
	mayPoll bool
	polling pollPolicy
	bell    *bell
	sleeper sleeper

	reading  wait.Latch
	turns    [maxTurns]turn
	received atomic.Uint64
	watched  atomic.Bool
	rouse    wait.Notifier
	vacant   chan *turn // spare goroutines wait here
	spares   atomic.Int32
	workers  sync.WaitGroup
	ended    chan struct{}
}

// A turn is the duty to read requests, which passes from one goroutine to another.
type turn struct {
	current atomic.Uint64 // the request that its goroutine is answering, or zero
	taken   atomic.Bool   // an extra turn is under way
	streak  int           // requests found without waiting; its goroutine's own
}

// open takes over a descriptor, and answers the kernel's first request.
func open(fd int, fs fuse.RawFileSystem, o *fuse.MountOptions, log *slog.Logger) (*Device, error) {
	file := os.NewFile(uintptr(fd), "/dev/fuse") // while it blocks, so that Go's poller does not watch it
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	bell, err := newBell()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	d := &Device{
		file: file, fd: fd, bell: bell, protocol: fuse.NewProtocolServer(fs, o), log: log,
		rouse: wait.NewNotifier(), vacant: make(chan *turn), ended: make(chan struct{}),
	}
	if watcher, ok := fs.(ReleaseWatcher); ok {
		d.releasing = watcher.Releasing
	}
	if gate, ok := fs.(Gate); ok {
		d.admits = gate.Admits
	}
	d.background.limit = uint64(max(o.MaxBackground/2, 1))
	size := max(o.MaxWrite, quickTransfer) + os.Getpagesize()
	d.buffers.New = func() any { return new(make([]byte, size)) }
	d.readBuffers.New = func() any { return new(make([]byte, usualRead+headroom)) }
	d.sleeper.step = d.readForSleeper
	if d.conn, err = d.file.SyscallConn(); err == nil {
		err = d.greet()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), bell.file.Close())
	}
	return d, nil
}

func (d *Device) greet() error {
	w := d.newWorker()
	request, err := w.receive(&d.turns[0])
	if err != nil {
		return err
	}
	if header(request).Opcode != opInit {
		return errors.New("the kernel's first request is not INIT")
	}
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&d.settings)), unsafe.Sizeof(d.settings)), request)
	w.answer(request)
	return nil
}

// Settings returns what the kernel said that it can do.
func (d *Device) Settings() *fuse.InitIn { return &d.settings }

// AllowPolling lets the first turn look for the next request for a moment before it sleeps. It must come before Serve.
func (d *Device) AllowPolling() { d.mayPoll = true }

// Serve answers requests until the kernel ends the connection, and they have all returned.
func (d *Device) Serve() {
	d.handOver(&d.turns[0])
	d.watch()
	d.workers.Wait()
	d.file.Close()
	d.bell.file.Close()
}

// Ended is closed once the connection is unmounted or aborted. No more requests come then,
// not even the interrupts of those that are being answered.
func (d *Device) Ended() <-chan struct{} { return d.ended }

// StepAside says that a request's handler is about to wait. It does nothing the second time.
func (d *Device) StepAside(unique uint64) {
	for i := range d.turns {
		if t := &d.turns[i]; unique != 0 && t.current.Load() == unique && t.current.CompareAndSwap(unique, 0) {
			d.handOver(t)
			return
		}
	}
}

// Replied is for a request's handler, once. The channel is closed when the reply has been sent.
func (d *Device) Replied(unique uint64) <-chan struct{} {
	sent := make(chan struct{})
	d.replies.Store(unique, sent)
	return sent
}

func (d *Device) handOver(t *turn) {
	select {
	case d.vacant <- t:
	default:
		d.workers.Go(func() {
			for w := d.newWorker(); t != nil; t = d.awaitTurn() {
				w.work(t)
			}
		})
	}
}

// work answers requests until the turn ends, or passes to another goroutine.
func (w *worker) work(t *turn) {
	for w.replied = false; ; {
		request, err := w.receive(t)
		switch {
		case err != nil && t != &w.turns[0]: // the first turn will meet any real failure too
			t.streak = 0
			t.taken.Store(false)
			return
		case err != nil:
			if !errors.Is(err, unix.ENODEV) {
				w.log.Error("the connection to the kernel has failed", "error", err)
			}
			close(w.ended)
			return
		case header(request).Opcode == opNotifyReply: // it was for the device itself
			continue
		}
		t.streak++
		if t.streak%backlog == 0 {
			w.addTurn()
		}
		if t.streak == crowd {
			procs.Expect()
		}
		unique := header(request).Unique
		t.current.Store(unique)
		w.received.Add(1)
		if !w.watched.Load() {
			w.rouse.Notify()
		}
		if header(request).Opcode == opWrite && len(request) > quickTransfer+headroom || payloadWanted(request) > quickTransfer {
			w.StepAside(unique)
		}
		w.answer(request)
		if !t.current.CompareAndSwap(unique, 0) {
			return
		}
	}
}

// addTurn begins an extra turn, if there is a processor for it.
func (d *Device) addTurn() {
	for i := 1; i < min(maxTurns, runtime.GOMAXPROCS(0)); i++ {
		if t := &d.turns[i]; t.taken.CompareAndSwap(false, true) {
			d.handOver(t)
			return
		}
	}
}

// awaitTurn returns nil if the goroutine is not needed.
func (d *Device) awaitTurn() *turn {
	defer d.spares.Add(-1)
	if d.spares.Add(1) > maxSpares {
		return nil
	}
	select {
	case t := <-d.vacant:
		return t
	case <-d.ended:
		return nil
	}
}

// watch takes the turn from a handler that waits for a lock or a disk. It sleeps
// while the mount is idle.
func (d *Device) watch() {
	var last uint64
	var answering [maxTurns]uint64
	for idle := 0; ; idle++ {
		if received := d.received.Load(); received != last {
			last, idle = received, 0
		}
		for i, was := range answering {
			answering[i] = d.turns[i].current.Load()
			if answering[i] == was {
				d.StepAside(was)
			}
		}
		if idle >= idleTicks {
			// Whoever counts a request after this check sees the flag, and rings.
			d.watched.Store(false)
			if d.received.Load() == last {
				select {
				case <-d.rouse:
				case <-d.ended:
					return
				}
			}
			idle = 0
		}
		d.watched.Store(true)
		time.Sleep(tick)
	}
}

// DropPages has the kernel forget a node's attributes, and its cached pages in a range. It
// waits for those that are being read.
func (d *Device) DropPages(node uint64, r ranges.Range) {
	const invalidateInode, size = 2, 40
	var message [size]byte
	native.PutUint32(message[0:], size)
	native.PutUint32(message[4:], invalidateInode)
	native.PutUint64(message[16:], node)
	native.PutUint64(message[24:], r.From)
	if r.To < ranges.End { // no length is to the end
		native.PutUint64(message[32:], r.To-r.From)
	}
	d.send(message[:])
}

// ExpireName has the kernel ask again before it next uses a name, or its absence. It waits for the
// look-ups that are under way in the directory. The kernel must have CAP_HAS_EXPIRE_ONLY.
func (d *Device) ExpireName(dir uint64, name string) {
	const invalidateEntry, headers = 3, 32
	message := make([]byte, headers+len(name)+1)
	native.PutUint32(message[0:], uint32(len(message)))
	native.PutUint32(message[4:], invalidateEntry)
	native.PutUint64(message[16:], dir)
	native.PutUint32(message[24:], uint32(len(name)))
	native.PutUint32(message[28:], fuse.EXPIRE_ONLY)
	copy(message[headers:], name)
	d.send(message)
}

// Grow raises the size that the kernel has for a node, if that is smaller. It may wait for
// the last page.
//
// FUSE has no message for this. But the one that stores bytes in the page cache raises the
// size before it copies them. A real byte could overwrite what a program has just stored
// through a mapping, so this one is at an address that cannot be read.
func (d *Device) Grow(node, size uint64) {
	if size == 0 {
		return
	}
	const store, headers = 4, 40
	var message [headers]byte
	native.PutUint32(message[0:], headers+1)
	native.PutUint32(message[4:], store)
	native.PutUint64(message[16:], node)
	native.PutUint64(message[24:], size-1)
	native.PutUint32(message[32:], 1)
	parts := [...]unix.Iovec{{Base: &message[0], Len: headers}, {Len: 1}}
	d.conn.Control(func(fd uintptr) { // the answer is EFAULT
		unix.Syscall(unix.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&parts)), uintptr(len(parts)))
	})
}

// Prune asks the kernel to forget those of the nodes that nothing uses. It needs Linux 6.18.
func (d *Device) Prune(nodes []uint64) {
	const prune, headers = 9, 32
	size := headers + 8*len(nodes)
	message := make([]byte, headers, size)
	native.PutUint32(message[0:], uint32(size))
	native.PutUint32(message[4:], prune)
	native.PutUint32(message[16:], uint32(len(nodes)))
	for _, node := range nodes {
		message = native.AppendUint64(message, node)
	}
	d.send(message)
}

// Ticks reads the clock that moves with the kernel's jiffies, by which time-outs end, and returns its step too.
func (*Device) Ticks() (now, step time.Duration) {
	var t, resolution unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_COARSE, &t) // Linux has had it since 2.6.32
	_ = unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &resolution)
	return time.Duration(t.Nano()), time.Duration(resolution.Nano())
}

// send reports whether the kernel took the message.
func (d *Device) send(message []byte) bool {
	var err error
	if d.conn.Control(func(fd uintptr) { _, err = blockingWrite(fd, message) }) != nil {
		return false
	}
	d.noteRefusal(err)
	return err == nil
}

func (d *Device) noteRefusal(err error) {
	// The first means that nobody awaits the message any more; the second, that nobody can.
	if err != nil && err != unix.ENOENT && err != unix.ENODEV {
		d.log.Warn("the kernel refused a message", "error", err)
	}
}
