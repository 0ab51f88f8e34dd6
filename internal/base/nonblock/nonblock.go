// Package nonblock reads and writes descriptors that never block, without telling Go's scheduler.
//
// The scheduler takes any system call for one that may block. It wakes its monitor thread, which
// after 20 µs gives the caller's processor to another thread. A write that wakes its reader takes about
// that long on a virtual machine, so each small message would wake three threads and not one.
// See journal/106-the-cost-of-a-save.md.
//
// Invariant: the descriptor is in non-blocking mode. A call that did block would keep its
// processor, and stop the whole program at the next collection.
package nonblock

import (
	"io"
	"net"
	"os"
	"syscall"
)

// A Conn is a TCP connection whose Read and Write use this package's. Deadlines and Close work as ever.
// Each of the two is for one goroutine at a time.
type Conn struct {
	*net.TCPConn
	raw     syscall.RawConn
	in, out transfer
}

// A transfer is the call in progress in one direction. It is kept here, with its step, so
// that a call allocates nothing.
type transfer struct {
	bytes []byte
	done  int
	err   error
	step  func(fd uintptr) (over bool)
}

// Wrap returns c as a Conn.
func Wrap(c *net.TCPConn) *Conn {
	raw, _ := c.SyscallConn() // only a nil connection has none
	w := &Conn{TCPConn: c, raw: raw}
	w.in.step, w.out.step = w.in.read, w.out.write
	return w
}

func (t *transfer) read(fd uintptr) (over bool) {
	t.done, t.err = Read(fd, t.bytes)
	return t.err != syscall.EAGAIN
}

func (t *transfer) write(fd uintptr) (over bool) {
	t.done, t.err = Write(fd, t.bytes)
	return t.err != syscall.EAGAIN
}

// Read implements net.Conn.
func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.run("read", &c.in, p, c.raw.Read)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

// Write implements net.Conn.
func (c *Conn) Write(p []byte) (done int, err error) {
	for done < len(p) && err == nil {
		var n int
		n, err = c.WriteSome(p[done:])
		done += n
	}
	return done, err
}

// WriteSome waits only until the kernel takes some of p, and returns how much.
func (c *Conn) WriteSome(p []byte) (int, error) { return c.run("write", &c.out, p, c.raw.Write) }

func (c *Conn) run(op string, t *transfer, p []byte, whenReady func(func(uintptr) bool) error) (int, error) {
	t.bytes, t.done, t.err = p, 0, nil
	err := whenReady(t.step)
	t.bytes = nil
	if err == nil && t.err != nil {
		err = &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, t.err)}
	}
	return t.done, err
}
