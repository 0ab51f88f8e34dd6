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
}

func (d *Device) newWorker() *worker { return &worker{Device: d} }

func header(request []byte) *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(&request[0])) }

// receive returns the next request, which is valid until it has been answered. If there is
// none, the first turn waits, and any other gets EAGAIN.
func (w *worker) receive(t *turn) ([]byte, error) {
	buffer := w.buffers.Get().(*[]byte)
	var n int
	var err, pollErr error
	if t == &w.turns[0] {
		began := time.Now()
		pollErr = w.conn.Read(func(fd uintptr) bool {
			for {
				n, err = w.read(fd, *buffer)
				if err != unix.EAGAIN {
					return true
				}
				t.streak = 0
				if w.pollFor == 0 || time.Since(began) >= w.pollFor {
					return false
				}
				if runtime.GOMAXPROCS(0) == 1 {
					runtime.Gosched() // with more, that would wake a thread each time
				}
			}
		})
	} else {
		pollErr = w.conn.Control(func(fd uintptr) { n, err = w.read(fd, *buffer) })
	}
	switch {
	case pollErr != nil: // an unmount shows as an error on the descriptor
		return nil, fmt.Errorf("%w: %w", unix.ENODEV, pollErr)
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

// read takes one request from the kernel, without waiting.
func (d *Device) read(fd uintptr, buffer []byte) (int, error) {
	d.reading.Lock()
	defer d.reading.Unlock()
	for {
		switch n, err := nonblock.Read(fd, buffer); {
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
	reply := w.out[:]
	if payloadWanted(request) > len(reply)-headroom {
		buffer := w.buffers.Get().(*[]byte)
		defer w.buffers.Put(buffer)
		reply = *buffer
	}
	unique, write := header(request).Unique, writerOfReply(header(request).Opcode)
	w.vectors = [2][]byte{request, reply}
	n, status := 0, fuse.EACCES
	if w.admits == nil || !isProgramsCall(request) || w.admits(header(request).Caller) {
		n, status = w.protocol.HandleRequest(w.vectors[:1], w.vectors[1:])
	}
	w.vectors = [2][]byte{}
	if !status.Ok() { // the reason has been logged, and its caller must not wait for ever
		n = int(unsafe.Sizeof(fuse.OutHeader{}))
		*(*fuse.OutHeader)(unsafe.Pointer(&reply[0])) = fuse.OutHeader{Length: uint32(n), Status: -int32(status), Unique: unique}
	}
	if n > 0 {
		w.sendBy(write, reply[:n])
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
	case opLookup, opGetAttr, opMknod, opOpen, opRead, opWrite, opFlush:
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
