package device

import (
	"fmt"
	"runtime"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/nonblock"
)

// A worker is one goroutine's buffers. The kernel insists on room for the largest
// request at every read, but a worker that waits should not keep a megabyte.
type worker struct {
	*Device
	in, out [smallMessage]byte
	large   *[]byte // holds the present request, unless in does
	vectors [2][]byte
	replied bool // since it took its turn, so that a caller is running
}

func (d *Device) newWorker() *worker { return &worker{Device: d} }

func header(request []byte) *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(&request[0])) }

// receive returns the next request, which is valid until it has been answered. If there is
// none, the first turn waits, and any other gets EAGAIN.
func (w *worker) receive(t *turn) ([]byte, error) {
	buffer := w.buffers.Get().(*[]byte)
	n, err := w.read(*buffer)
	if t == &w.turns[0] {
		if err == unix.EAGAIN {
			t.streak = 0
			n, err = w.await(*buffer)
		} else if t.streak >= backlog {
			w.bell.silence(w.fd)
		}
	}
	switch {
	case err != nil:
		w.buffers.Put(buffer)
		return nil, err
	case n > len(w.in):
		w.large = buffer
		return (*buffer)[:n], nil
	}
	defer w.buffers.Put(buffer)
	return w.in[:copy(w.in[:], (*buffer)[:n])], nil
}

// await is read for when the kernel's queue is empty.
func (w *worker) await(buffer []byte) (n int, err error) {
	if !w.mayPoll || !w.replied {
		return w.sleep(buffer)
	}
	began := time.Now()
	now, err := began, unix.EAGAIN
	if w.polling.pays(began, w.inProgress.Load(), processors) {
		w.bell.silence(w.fd)
		for err == unix.EAGAIN && now.Sub(began) < pollFor {
			before := time.Now()
			unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) // the caller may have been woken on this very processor
			now = time.Now()
			w.polling.yielded(now, now.Sub(before))
			n, err = w.read(buffer)
		}
	}
	if err == unix.EAGAIN {
		n, err = w.sleep(buffer)
		now = time.Now()
		w.polling.slept = now
	}
	w.polling.came(now.Sub(began))
	return n, err
}

func processors() int { return runtime.GOMAXPROCS(0) }

// A sleeper is the read that the bell wakes. It is kept with its step, so that a sleep allocates nothing.
type sleeper struct {
	buffer []byte
	n      int
	err    error
	step   func(uintptr) (over bool)
}

func (d *Device) sleep(buffer []byte) (int, error) {
	for d.bell.arm(d.fd) != nil { // the kernel is short of memory, or the user of epoll watches
		if n, err := d.read(buffer); err != unix.EAGAIN {
			return n, err
		}
		time.Sleep(tick)
	}
	s := &d.sleeper
	s.buffer = buffer
	if err := d.bell.conn.Read(s.step); err != nil {
		return 0, err
	}
	return s.n, s.err
}

func (d *Device) readForSleeper(uintptr) (over bool) {
	s := &d.sleeper
	s.n, s.err = d.read(s.buffer)
	return s.err != unix.EAGAIN
}

// read takes one request from the kernel, without waiting.
func (d *Device) read(buffer []byte) (int, error) {
	d.reading.Lock()
	defer d.reading.Unlock()
	for {
		switch n, err := nonblock.Read(uintptr(d.fd), buffer); {
		case err == unix.ENOENT: // a request that was withdrawn as it was being read
		case err != nil:
			return 0, err
		case n < int(unsafe.Sizeof(fuse.InHeader{})):
			return 0, fmt.Errorf("a request of %d bytes", n)
		default:
			d.note(buffer[:n])
			return n, nil
		}
	}
}

// answer runs a request's handler, and sends the reply if there is one.
func (w *worker) answer(request []byte) {
	if !w.shut.Load() {
		w.inProgress.Add(1)
		defer w.inProgress.Add(-1)
	}
	reply := w.out[:]
	if wanted := payloadWanted(request); wanted > len(reply)-headroom {
		pool := &w.buffers
		if wanted <= usualRead {
			pool = &w.readBuffers
		}
		buffer := pool.Get().(*[]byte)
		defer pool.Put(buffer)
		reply = *buffer
	}
	unique, write := header(request).Unique, writerOfReply(header(request).Opcode)
	w.vectors = [2][]byte{request, reply}
	n, status := 0, w.judge(request)
	if status.Ok() {
		n, status = w.protocol.HandleRequest(w.vectors[:1], w.vectors[1:])
	}
	w.vectors = [2][]byte{}
	if !status.Ok() { // the reason has been logged, and its caller must not wait for ever
		n = int(unsafe.Sizeof(fuse.OutHeader{}))
		*(*fuse.OutHeader)(unsafe.Pointer(&reply[0])) = fuse.OutHeader{Length: uint32(n), Status: -int32(status), Unique: unique}
	}
	if n > 0 {
		_, err := write(uintptr(w.fd), reply[:n])
		w.noteRefusal(err)
		w.replied = true
	}
	w.background.end(request)
	if w.large != nil {
		w.buffers.Put(w.large)
		w.large = nil
	}
	if sent, awaited := w.replies.LoadAndDelete(unique); awaited {
		close(sent.(chan struct{}))
	}
}

// writerOfReply returns the call with which to answer a request. The kernel only copies a reply and wakes
// its caller, but after a release it may go on to evict the inode, which waits for its pages.
func writerOfReply(opcode uint32) func(uintptr, []byte) (int, error) {
	switch opcode {
	case opLookup, opGetAttr, opMknod, opOpen, opRead, opWrite, opFlush, opGetXattr, opListXattr, opOpenDir, opReadDir, opAccess:
		return nonblock.Write
	}
	return blockingWrite
}

func blockingWrite(fd uintptr, message []byte) (int, error) { return unix.Write(int(fd), message) }

// payloadWanted returns how many bytes a request asks for.
func payloadWanted(request []byte) int {
	var at uintptr
	switch header(request).Opcode {
	case opRead, opReadDir, opReadDirPlus:
		at = unsafe.Offsetof(fuse.ReadIn{}.Size)
	case opGetXattr, opListXattr:
		at = unsafe.Offsetof(fuse.GetXAttrIn{}.Size)
	case opIoctl:
		at = unsafe.Offsetof(fuse.IoctlIn{}.OutSize)
	}
	if at == 0 || len(request) < int(at)+4 {
		return 0
	}
	return int(native.Uint32(request[at:]))
}
