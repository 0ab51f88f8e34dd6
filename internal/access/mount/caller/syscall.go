package caller

import (
	"bytes"
	"math"
	"strconv"

	"golang.org/x/sys/unix"
)

// Call is the call that a thread is blocked in. It adds what FUSE withholds. Every
// method gives the safe answer for a call that is unknown.
type Call struct {
	Number int // by the mount's own ABI, whatever the caller's
	Args   [6]uint64
	narrow bool // the pointers in the caller's memory have 32 bits
}

// Unknown is the Call of a thread that cannot be seen or traced.
var Unknown = Call{Number: -1}

// parseCall reads the call's number, its arguments, the stack pointer and the program counter. The kernel numbers a
// call by its program's ABI, and does not say which that is. So is32Bit is asked, unless an address rules that out.
func parseCall(text []byte, is32Bit func() bool) Call {
	const stack, counter = 7, 8
	var words [counter + 1]uint64
	count := 0
	for word := range bytes.FieldsSeq(text) {
		value, err := strconv.ParseUint(string(word), 0, 64)
		if err != nil || count == len(words) {
			return Unknown
		}
		words[count] = value
		count++
	}
	// An io_uring worker has no program counter, and shows the call that its maker was in.
	if words[counter] == 0 || words[0] >= foreignCalls {
		return Unknown
	}
	call := Call{Number: int(words[0]), Args: [6]uint64(words[1:stack])}
	if max(words[stack], words[counter]) <= math.MaxUint32 && is32Bit() || call.isOnlyNarrow() {
		call = call.widened()
	}
	return call.modern()
}

// foreignCalls is where the numbers of the x32 ABI begin.
const foreignCalls = 1 << 30

// GetsXattrOfPath reports whether the call is getxattr or lgetxattr.
func (c Call) GetsXattrOfPath() bool {
	return c.Number == unix.SYS_GETXATTR || c.Number == unix.SYS_LGETXATTR
}

// ChangesAttrsOfPath reports whether the call sets a mode, an owner or an extended attribute, and is tried again after ESTALE.
func (c Call) ChangesAttrsOfPath() bool {
	switch c.Number {
	case unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT, unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR:
		return true
	}
	return false
}

// WriteFlags returns the RWF flags of a pwritev2.
func (c Call) WriteFlags() uint64 {
	if c.Number != unix.SYS_PWRITEV2 {
		return 0
	}
	return c.Args[5]
}

// LocksOpenFile reports whether the call sets an fcntl lock that belongs to an open file.
func (c Call) LocksOpenFile() bool {
	return c.Number == unix.SYS_FCNTL && (c.Args[1] == unix.F_OFD_SETLK || c.Args[1] == unix.F_OFD_SETLKW)
}

// OpenFlags returns the flags of an open. Those of openat2 are not in its arguments.
func (c Call) OpenFlags() (flags uint64, opens bool) {
	if c.Number != unix.SYS_OPENAT {
		return 0, false
	}
	return c.Args[2], true
}

// Looks reports whether the call opens, or only asks about, what a path leads to. These start
// again after ESTALE from any request, which mkdir and its like do not.
func (c Call) Looks() bool {
	switch c.Number {
	case unix.SYS_STATX, unix.SYS_NEWFSTATAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_OPENAT, unix.SYS_READLINKAT,
		unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR:
		return true
	}
	return false
}

// MayGetXattr reports whether the call may be one that reads an extended attribute.
func (c Call) MayGetXattr() bool {
	return c == Unknown || c.GetsXattrOfPath() || c.Number == unix.SYS_FGETXATTR || c.Number == unix.SYS_GETXATTRAT
}

// OpensToWrite reports whether the call is an open that may change something.
func (c Call) OpensToWrite() bool {
	flags, _ := c.OpenFlags()
	return flags&(unix.O_CREAT|unix.O_TRUNC|unix.O_ACCMODE) != 0
}

// LooksByPath is Looks, for a call that cannot be about a descriptor alone, as fstat is.
func (c Call) LooksByPath() bool {
	switch c.Number {
	case unix.SYS_STATX:
		return c.Args[2]&unix.AT_EMPTY_PATH == 0
	case unix.SYS_NEWFSTATAT, unix.SYS_FACCESSAT2:
		return c.Args[3]&unix.AT_EMPTY_PATH == 0
	}
	return c.Looks()
}

// FollowsTwoPaths reports whether the call is a rename, an exchange or a link.
func (c Call) FollowsTwoPaths() bool {
	return c.Number == unix.SYS_RENAMEAT || c.Number == unix.SYS_RENAMEAT2 || c.Number == unix.SYS_LINKAT
}

// LockedPaths returns how many of the call's last Paths end in a name that the kernel looks up under its directory's lock.
func (c Call) LockedPaths() int {
	switch c.Number {
	case unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2:
		return 2
	case unix.SYS_UNLINKAT, unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_LINKAT:
		return 1
	}
	if flags, _ := c.OpenFlags(); flags&unix.O_CREAT != 0 {
		return 1
	}
	return 0
}

// MayRename reports whether the call may be a rename or an exchange.
func (c Call) MayRename() bool {
	return c == Unknown || c.Number == unix.SYS_RENAMEAT || c.Number == unix.SYS_RENAMEAT2
}

// Writes reports whether the call may write to a file, and never truncates one.
func (c Call) Writes() bool {
	return c.WritesOpenly() || c.Number == unix.SYS_IO_SUBMIT || c.Number == unix.SYS_IO_URING_ENTER
}

// WritesOpenly reports whether the call is a write that has no flags but its WriteFlags.
func (c Call) WritesOpenly() bool {
	switch c.Number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		return true
	}
	return false
}

// Reads reports whether the call is read or one of its variants.
func (c Call) Reads() bool {
	switch c.Number {
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return true
	}
	return false
}

// HasNoPath reports whether the call is about a descriptor alone. Some calls by int 0x80 have the same numbers, and do have paths.
func (c Call) HasNoPath() bool {
	switch c.Number {
	case unix.SYS_FSTAT, unix.SYS_FCHDIR, unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_IOCTL,
		unix.SYS_FGETXATTR, unix.SYS_FLISTXATTR, unix.SYS_FSETXATTR, unix.SYS_FREMOVEXATTR:
		return true
	}
	return c.Number == unix.SYS_UTIMENSAT && c.Args[1] == 0
}

// ReadsLink reports whether the call is readlink.
func (c Call) ReadsLink() bool { return c.Number == unix.SYS_READLINKAT }

// LetsGo reports whether the call is sure to keep no hold on what its path leads to, unless a
// later request allows that.
func (c Call) LetsGo() bool {
	switch c.Number {
	case unix.SYS_OPENAT:
		return c.Args[2]&unix.O_PATH == 0
	case unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_SETXATTRAT, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR, unix.SYS_REMOVEXATTRAT:
		return true
	case unix.SYS_STATX, unix.SYS_NEWFSTATAT, unix.SYS_STATFS, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_READLINKAT,
		unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_GETXATTRAT, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR, unix.SYS_LISTXATTRAT,
		unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_LINKAT, unix.SYS_UNLINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2,
		unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT, unix.SYS_TRUNCATE:
		return true
	}
	return false
}

// ShowsNoStat reports whether the call surely shows no attributes. The kernel asks for them all the same, if it checks permissions.
func (c Call) ShowsNoStat() bool {
	return c.Paths() != nil && c.Number != unix.SYS_STATX && c.Number != unix.SYS_NEWFSTATAT
}

// Needs returns the permissions that the call needs on a special file, if the call shows all that can come of it.
func (c Call) Needs() (mask uint32, known bool) {
	const creates = unix.O_CREAT | unix.O_EXCL
	switch flags, opens := c.OpenFlags(); {
	case c.Number == unix.SYS_CONNECT:
		return unix.W_OK, true
	case opens && (flags&unix.O_DIRECTORY != 0 || flags&(creates|unix.O_PATH) == creates): // it will fail
		return 0, true
	case !opens || flags&unix.O_PATH != 0:
		return 0, c.LetsGo()
	case flags&unix.O_ACCMODE == unix.O_RDONLY:
		return unix.R_OK, true
	case flags&unix.O_ACCMODE == unix.O_WRONLY:
		return unix.W_OK, true
	}
	return unix.R_OK | unix.W_OK, true
}

// ChecksRightsUnderLock reports whether a stat of a regular file that the kernel makes for this call is made under the inode's lock.
func (c Call) ChecksRightsUnderLock() bool {
	return c.Number == unix.SYS_FSETXATTR || c.Number == unix.SYS_FREMOVEXATTR || c.Number == unix.SYS_UTIMENSAT
}

// A Path is an argument of a call: its address, and the descriptor that it starts from, or AT_FDCWD.
type Path struct {
	From    int32
	Address uint64
}

// Paths returns those that the call follows.
func (c Call) Paths() []Path {
	at := func(i int) Path { return Path{int32(c.Args[i]), c.Args[i+1]} }
	switch c.Number {
	case unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_LINKAT:
		return []Path{at(0), at(2)}
	case unix.SYS_SYMLINKAT:
		return []Path{at(1)}
	case unix.SYS_INOTIFY_ADD_WATCH:
		return []Path{{unix.AT_FDCWD, c.Args[1]}}
	case unix.SYS_BIND, unix.SYS_CONNECT:
		const family = 2 // the bytes before an address's path
		return []Path{{unix.AT_FDCWD, c.Args[1] + family}}
	case unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_EXECVEAT, unix.SYS_STATX, unix.SYS_NEWFSTATAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2,
		unix.SYS_READLINKAT, unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_UNLINKAT, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT,
		unix.SYS_UTIMENSAT, unix.SYS_GETXATTRAT, unix.SYS_LISTXATTRAT, unix.SYS_SETXATTRAT, unix.SYS_REMOVEXATTRAT:
		return []Path{at(0)}
	case unix.SYS_CHDIR, unix.SYS_STATFS, unix.SYS_EXECVE, unix.SYS_TRUNCATE, unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR,
		unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR:
		return []Path{{unix.AT_FDCWD, c.Args[0]}}
	}
	return nil
}
