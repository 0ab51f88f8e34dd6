package device

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A bell wakes a goroutine when the kernel has a request. It is an epoll descriptor that Go's poller watches in the place of /dev/fuse.
// Were /dev/fuse itself watched, each request would wake an idle thread of the runtime's, even while the mount is awake.
// That costs the caller as much as the request does. A bell is for the goroutine that has the first turn.
type bell struct {
	file  *os.File
	conn  syscall.RawConn
	fd    int
	armed bool
}

func newBell() (*bell, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(fd, true); err != nil { // or Go would not watch it
		return nil, errors.Join(err, unix.Close(fd))
	}
	b := &bell{file: os.NewFile(uintptr(fd), "epoll"), fd: fd}
	if b.conn, err = b.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, b.file.Close())
	}
	return b, nil
}

// arm comes before a sleep. The bell rings at once if a request is waiting already.
func (b *bell) arm(device int) error {
	if b.armed {
		return nil
	}
	err := unix.EpollCtl(b.fd, unix.EPOLL_CTL_ADD, device, &unix.EpollEvent{Events: unix.EPOLLIN})
	b.armed = err == nil
	return err
}

func (b *bell) silence(device int) {
	b.armed = b.armed && unix.EpollCtl(b.fd, unix.EPOLL_CTL_DEL, device, nil) != nil
}
