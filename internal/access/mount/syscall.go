package mount

import (
	"bytes"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// systemCall is the call that a thread is blocked in. It adds what FUSE withholds. Every
// method gives the safe answer for a call that is unknown.
type systemCall struct {
	number int
	args   [6]uint64
}

var unknownCall = systemCall{number: -1}

func parseSystemCall(text []byte) systemCall {
	call, i := unknownCall, 0
	for word := range bytes.FieldsSeq(text) {
		switch {
		case i == 0:
			number, err := strconv.Atoi(string(word))
			if err != nil {
				return unknownCall
			}
			call.number = number
		case i > len(call.args):
			return call
		default:
			call.args[i-1], _ = strconv.ParseUint(string(word), 0, 64)
		}
		i++
	}
	return unknownCall
}

// getsXattrOfPath reports whether the call is getxattr or lgetxattr.
func (c systemCall) getsXattrOfPath() bool {
	return c.number == unix.SYS_GETXATTR || c.number == unix.SYS_LGETXATTR
}

// writeFlags returns the RWF flags of a pwritev2.
func (c systemCall) writeFlags() uint64 {
	if c.number != unix.SYS_PWRITEV2 {
		return 0
	}
	return c.args[5]
}

// locksOpenFile reports whether the call sets an fcntl lock that belongs to an open file.
func (c systemCall) locksOpenFile() bool {
	return c.number == unix.SYS_FCNTL && (c.args[1] == unix.F_OFD_SETLK || c.args[1] == unix.F_OFD_SETLKW)
}

// needs returns the permissions that the call needs on a special file.
func (c systemCall) needs() uint32 {
	switch {
	case c.number == unix.SYS_CONNECT:
		return unix.W_OK
	case c.number != unix.SYS_OPENAT, c.args[2]&(unix.O_PATH|unix.O_DIRECTORY|unix.O_EXCL) != 0:
		return 0
	case c.args[2]&unix.O_ACCMODE == unix.O_RDONLY:
		return unix.R_OK
	case c.args[2]&unix.O_ACCMODE == unix.O_WRONLY:
		return unix.W_OK
	}
	return unix.R_OK | unix.W_OK
}

type syscallFile struct {
	mu     sync.Mutex
	thread thread // zero if it is not open
	fd     int
}

const (
	// quickTries is how often a thread is asked again before the mount sleeps between tries.
	quickTries = 16
	// sleepWithin bounds the wait for a thread to fall asleep. On a busy machine it may be
	// waiting for a processor, and only calls that nobody waits for never sleep.
	sleepWithin = time.Second
)

// systemCallOf returns the call that a thread is in. A request can get here before its sender has gone
// to sleep, and until then /proc says only that it is running.
func systemCallOf(threads Threads, tid uint32, beforeWaiting func()) systemCall {
	var text [256]byte
	for try, began := 0, time.Now(); tid != 0; try++ {
		line := threads.Syscall(tid, text[:])
		switch waited := time.Since(began); {
		case !bytes.HasPrefix(line, []byte("running")):
			return parseSystemCall(line)
		case waited > sleepWithin:
			return unknownCall
		case try < quickTries:
			runtime.Gosched()
		default:
			beforeWaiting()
			time.Sleep(waited / 2)
		}
	}
	return unknownCall
}

func (f *syscallFile) read(t thread, into []byte) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.thread == t {
		// This fails if the thread has ended, even if another now has its number.
		if n, err := unix.Pread(f.fd, into, 0); err == nil {
			return into[:n]
		}
	}
	f.close()
	fd, err := unix.Open(t.path("syscall"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	f.thread, f.fd = t, fd
	n, _ := unix.Pread(fd, into, 0)
	return into[:max(n, 0)]
}

func (f *syscallFile) close() {
	if f.thread != 0 {
		unix.Close(f.fd)
		f.thread = 0
	}
}
