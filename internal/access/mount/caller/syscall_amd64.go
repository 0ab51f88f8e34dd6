package caller

import "golang.org/x/sys/unix"

// modern turns one of the calls that only older architectures have into the call that replaced
// it, with the arguments that the mount looks at.
func (c Call) modern() Call {
	switch c.Number {
	case unix.SYS_OPEN:
		return Call{Number: unix.SYS_OPENAT, Args: [6]uint64{2: c.Args[1]}}
	case unix.SYS_CREAT:
		return Call{Number: unix.SYS_OPENAT, Args: [6]uint64{2: unix.O_CREAT | unix.O_WRONLY | unix.O_TRUNC}}
	case unix.SYS_RENAME:
		return Call{Number: unix.SYS_RENAMEAT, Args: [6]uint64{1: c.Args[0], 3: c.Args[1]}}
	case unix.SYS_ACCESS:
		// A 32-bit mount(2) has the same number, and an address in place of the mask.
		if c.Args[1] > unix.R_OK|unix.W_OK|unix.X_OK {
			return Unknown
		}
	}
	if number, ok := replacedBy[c.Number]; ok {
		return Call{Number: number}
	}
	return c
}

var replacedBy = map[int]int{
	unix.SYS_STAT: unix.SYS_NEWFSTATAT, unix.SYS_LSTAT: unix.SYS_NEWFSTATAT, unix.SYS_ACCESS: unix.SYS_FACCESSAT,
	unix.SYS_READLINK: unix.SYS_READLINKAT, unix.SYS_MKDIR: unix.SYS_MKDIRAT, unix.SYS_MKNOD: unix.SYS_MKNODAT,
	unix.SYS_RMDIR: unix.SYS_UNLINKAT, unix.SYS_UNLINK: unix.SYS_UNLINKAT,
	unix.SYS_LINK: unix.SYS_LINKAT, unix.SYS_SYMLINK: unix.SYS_SYMLINKAT, unix.SYS_CHMOD: unix.SYS_FCHMODAT,
	unix.SYS_CHOWN: unix.SYS_FCHOWNAT, unix.SYS_LCHOWN: unix.SYS_FCHOWNAT,
	// A 32-bit program's rename, renameat and renameat2. No 64-bit call with one of these numbers follows a path.
	38: unix.SYS_RENAMEAT, 302: unix.SYS_RENAMEAT, 353: unix.SYS_RENAMEAT2,
	248: unix.SYS_IO_SUBMIT, // likewise
}
