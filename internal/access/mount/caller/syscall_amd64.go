package caller

import (
	"math"

	"golang.org/x/sys/unix"
)

// modern turns one of the calls that only older architectures have into the call that replaced
// it, with the arguments that the mount looks at.
func (c Call) modern() Call {
	const cwd = unix.AT_FDCWD & math.MaxUint32
	switch c.Number {
	case unix.SYS_OPEN:
		return Call{Number: unix.SYS_OPENAT, Args: [6]uint64{cwd, c.Args[0], c.Args[1]}}
	case unix.SYS_CREAT:
		return Call{Number: unix.SYS_OPENAT, Args: [6]uint64{cwd, c.Args[0], unix.O_CREAT | unix.O_WRONLY | unix.O_TRUNC}}
	case unix.SYS_RENAME:
		return Call{Number: unix.SYS_RENAMEAT, Args: [6]uint64{cwd, c.Args[0], cwd, c.Args[1]}}
	case unix.SYS_LINK:
		return Call{Number: unix.SYS_LINKAT, Args: [6]uint64{cwd, c.Args[0], cwd, c.Args[1]}}
	case unix.SYS_SYMLINK:
		return Call{Number: unix.SYS_SYMLINKAT, Args: [6]uint64{c.Args[0], cwd, c.Args[1]}}
	}
	if number, ok := replacedBy[c.Number]; ok {
		return Call{Number: number, Args: [6]uint64{cwd, c.Args[0]}}
	}
	return c
}

var replacedBy = map[int]int{
	unix.SYS_STAT: unix.SYS_NEWFSTATAT, unix.SYS_LSTAT: unix.SYS_NEWFSTATAT, unix.SYS_ACCESS: unix.SYS_FACCESSAT,
	unix.SYS_READLINK: unix.SYS_READLINKAT, unix.SYS_MKDIR: unix.SYS_MKDIRAT, unix.SYS_MKNOD: unix.SYS_MKNODAT,
	unix.SYS_RMDIR: unix.SYS_UNLINKAT, unix.SYS_UNLINK: unix.SYS_UNLINKAT, unix.SYS_CHMOD: unix.SYS_FCHMODAT,
	unix.SYS_CHOWN: unix.SYS_FCHOWNAT, unix.SYS_LCHOWN: unix.SYS_FCHOWNAT,
}

// isOnlyNarrow is for a 64-bit program, which can make a 32-bit call with int 0x80. It reports a rename or a symlink. The
// 64-bit calls with a rename's numbers send no request, and no mode for mkdir is as large as an address. Any other
// such call is either taken to have the paths that it has, or to have none that are known.
func (c Call) isOnlyNarrow() bool {
	switch c.Number {
	case 38, 302, 353:
		return true
	}
	return c.Number == unix.SYS_MKDIR && uint32(c.Args[1]) > math.MaxUint16 && c.Args[0] <= math.MaxUint32
}

// widened turns a 32-bit program's call into the 64-bit call that does the same.
func (c Call) widened() Call {
	number, known := i386[c.Number]
	if !known {
		return Unknown
	}
	c.Number, c.narrow = number, true
	for i, arg := range c.Args {
		c.Args[i] = arg & math.MaxUint32
	}
	if number == unix.SYS_PREAD64 || number == unix.SYS_PREADV || number == unix.SYS_PREADV2 {
		c.Args[3] |= c.Args[4] << 32 // the offset comes in halves
	}
	return c
}

// i386 goes by the numbers in Linux's asm/unistd_32.h.
var i386 = map[int]int{
	3: unix.SYS_READ, 145: unix.SYS_READV, 180: unix.SYS_PREAD64, 333: unix.SYS_PREADV, 378: unix.SYS_PREADV2,
	4: unix.SYS_WRITE, 146: unix.SYS_WRITEV, 181: unix.SYS_PWRITE64, 334: unix.SYS_PWRITEV, 379: unix.SYS_PWRITEV2,
	187: unix.SYS_SENDFILE, 239: unix.SYS_SENDFILE, 313: unix.SYS_SPLICE, 377: unix.SYS_COPY_FILE_RANGE, 248: unix.SYS_IO_SUBMIT,
	426: unix.SYS_IO_URING_ENTER, 19: unix.SYS_LSEEK, 140: unix.SYS_LSEEK, 55: unix.SYS_FCNTL, 221: unix.SYS_FCNTL, 143: unix.SYS_FLOCK,
	5: unix.SYS_OPEN, 8: unix.SYS_CREAT, 295: unix.SYS_OPENAT, 437: unix.SYS_OPENAT2, 11: unix.SYS_EXECVE, 358: unix.SYS_EXECVEAT,
	6: unix.SYS_CLOSE, 118: unix.SYS_FSYNC, 148: unix.SYS_FDATASYNC, 141: unix.SYS_GETDENTS, 220: unix.SYS_GETDENTS64, 12: unix.SYS_CHDIR, 133: unix.SYS_FCHDIR,
	92: unix.SYS_TRUNCATE, 193: unix.SYS_TRUNCATE, 93: unix.SYS_FTRUNCATE, 194: unix.SYS_FTRUNCATE, 324: unix.SYS_FALLOCATE,
	106: unix.SYS_STAT, 107: unix.SYS_LSTAT, 195: unix.SYS_STAT, 196: unix.SYS_LSTAT, 300: unix.SYS_NEWFSTATAT, 383: unix.SYS_STATX,
	108: unix.SYS_FSTAT, 197: unix.SYS_FSTAT, 99: unix.SYS_STATFS, 268: unix.SYS_STATFS, 85: unix.SYS_READLINK, 305: unix.SYS_READLINKAT,
	33: unix.SYS_ACCESS, 307: unix.SYS_FACCESSAT, 439: unix.SYS_FACCESSAT2, 362: unix.SYS_CONNECT,
	39: unix.SYS_MKDIR, 296: unix.SYS_MKDIRAT, 14: unix.SYS_MKNOD, 297: unix.SYS_MKNODAT, 83: unix.SYS_SYMLINK, 304: unix.SYS_SYMLINKAT,
	9: unix.SYS_LINK, 303: unix.SYS_LINKAT, 40: unix.SYS_RMDIR, 10: unix.SYS_UNLINK, 301: unix.SYS_UNLINKAT,
	38: unix.SYS_RENAME, 302: unix.SYS_RENAMEAT, 353: unix.SYS_RENAMEAT2,
	15: unix.SYS_CHMOD, 94: unix.SYS_FCHMOD, 306: unix.SYS_FCHMODAT, 452: unix.SYS_FCHMODAT2, 320: unix.SYS_UTIMENSAT, 412: unix.SYS_UTIMENSAT,
	212: unix.SYS_CHOWN, 198: unix.SYS_LCHOWN, 207: unix.SYS_FCHOWN, 298: unix.SYS_FCHOWNAT,
	229: unix.SYS_GETXATTR, 230: unix.SYS_LGETXATTR, 231: unix.SYS_FGETXATTR, 464: unix.SYS_GETXATTRAT,
	226: unix.SYS_SETXATTR, 227: unix.SYS_LSETXATTR, 228: unix.SYS_FSETXATTR, 463: unix.SYS_SETXATTRAT,
	232: unix.SYS_LISTXATTR, 233: unix.SYS_LLISTXATTR, 234: unix.SYS_FLISTXATTR, 465: unix.SYS_LISTXATTRAT,
	235: unix.SYS_REMOVEXATTR, 236: unix.SYS_LREMOVEXATTR, 237: unix.SYS_FREMOVEXATTR, 466: unix.SYS_REMOVEXATTRAT,
}
