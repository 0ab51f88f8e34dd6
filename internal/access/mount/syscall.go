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

// parseSystemCall reads the call's number, its arguments, the stack pointer and the program counter.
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
		case i <= len(call.args):
			call.args[i-1], _ = strconv.ParseUint(string(word), 0, 64)
		case i > len(call.args)+1 && string(word) != "0x0":
			// An io_uring worker has no program counter, and shows the call that its maker was in.
			return call.modern()
		}
		i++
	}
	return unknownCall
}

// getsXattrOfPath reports whether the call is getxattr or lgetxattr.
func (c systemCall) getsXattrOfPath() bool {
	return c.number == unix.SYS_GETXATTR || c.number == unix.SYS_LGETXATTR
}

// changesAttrsOfPath reports whether the call sets a mode, an owner or an extended attribute, and is tried again after ESTALE.
func (c systemCall) changesAttrsOfPath() bool {
	switch c.number {
	case unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT, unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR:
		return true
	}
	return false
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

// openFlags returns the flags of an open. Those of openat2 are not in its arguments.
func (c systemCall) openFlags() (flags uint64, opens bool) {
	if c.number != unix.SYS_OPENAT {
		return 0, false
	}
	return c.args[2], true
}

// looks reports whether the call opens, or only asks about, what a path leads to. These start
// again after ESTALE from any request, which mkdir and its like do not.
func (c systemCall) looks() bool {
	switch c.number {
	case unix.SYS_STATX, unix.SYS_NEWFSTATAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_OPENAT, unix.SYS_READLINKAT,
		unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR:
		return true
	}
	return false
}

func (c systemCall) mayGetXattr() bool {
	return c == unknownCall || c.getsXattrOfPath() || c.number == unix.SYS_FGETXATTR || c.number == unix.SYS_GETXATTRAT
}

func (c systemCall) opensToWrite() bool {
	flags, _ := c.openFlags()
	return flags&(unix.O_CREAT|unix.O_TRUNC|unix.O_ACCMODE) != 0
}

// looksByPath is looks, for a call that cannot be about a descriptor alone, as fstat is.
func (c systemCall) looksByPath() bool {
	switch c.number {
	case unix.SYS_STATX:
		return c.args[2]&unix.AT_EMPTY_PATH == 0
	case unix.SYS_NEWFSTATAT, unix.SYS_FACCESSAT2:
		return c.args[3]&unix.AT_EMPTY_PATH == 0
	}
	return c.looks()
}

// followsTwoPaths reports whether the call is a rename, an exchange or a link.
func (c systemCall) followsTwoPaths() bool {
	return c.number == unix.SYS_RENAMEAT || c.number == unix.SYS_RENAMEAT2 || c.number == unix.SYS_LINKAT
}

func (c systemCall) mayRename() bool {
	return c == unknownCall || c.number == unix.SYS_RENAMEAT || c.number == unix.SYS_RENAMEAT2
}

// writes reports whether the call may write to a file, and never truncates one.
func (c systemCall) writes() bool {
	switch c.number {
	case unix.SYS_IO_SUBMIT, unix.SYS_IO_URING_ENTER, unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2,
		unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		return true
	}
	return false
}

// reads reports whether the call is read or one of its variants.
func (c systemCall) reads() bool {
	switch c.number {
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return true
	}
	return false
}

// readsLink reports whether the call is readlink.
func (c systemCall) readsLink() bool { return c.number == unix.SYS_READLINKAT }

// letsGo reports whether the call is sure to keep no hold on what its path leads to, unless a
// later request allows that. No 32-bit call that keeps one has any of these numbers.
func (c systemCall) letsGo() bool {
	switch c.number {
	case unix.SYS_OPENAT:
		return c.args[2]&unix.O_PATH == 0
	case unix.SYS_SETXATTR:
		// Elsewhere, a 32-bit open has the same number.
		return runtime.GOARCH == "amd64" || c.args[1]>>32 != 0 || c.args[1]&unix.O_PATH == 0
	case unix.SYS_LSETXATTR, unix.SYS_SETXATTRAT, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR, unix.SYS_REMOVEXATTRAT:
		return true
	case unix.SYS_STATX, unix.SYS_NEWFSTATAT, unix.SYS_STATFS, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_READLINKAT,
		unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_GETXATTRAT, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR, unix.SYS_LISTXATTRAT,
		unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_LINKAT, unix.SYS_UNLINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2,
		unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT, unix.SYS_TRUNCATE:
		return true
	}
	return false
}

// needs returns the permissions that the call needs on a special file, if the call shows all that can come of it.
func (c systemCall) needs() (mask uint32, known bool) {
	const creates = unix.O_CREAT | unix.O_EXCL
	switch flags, opens := c.openFlags(); {
	case c.number == unix.SYS_CONNECT:
		return unix.W_OK, true
	case opens && (flags&unix.O_DIRECTORY != 0 || flags&(creates|unix.O_PATH) == creates): // it will fail
		return 0, true
	case !opens || flags&unix.O_PATH != 0:
		return 0, c.letsGo()
	case flags&unix.O_ACCMODE == unix.O_RDONLY:
		return unix.R_OK, true
	case flags&unix.O_ACCMODE == unix.O_WRONLY:
		return unix.W_OK, true
	}
	return unix.R_OK | unix.W_OK, true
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
