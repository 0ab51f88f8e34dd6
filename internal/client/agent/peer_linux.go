package agent

import (
	"errors"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// peerOf returns who the other end was when it connected.
func peerOf(c *net.UnixConn) (user localUser, err error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return user, err
	}
	closed := raw.Control(func(fd uintptr) {
		var peer *unix.Ucred
		if peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
			user.Process = Process{PID: uint32(peer.Pid), UID: peer.Uid, GID: peer.Gid}
			user.groups, err = peerGroups(fd)
		}
	})
	return user, errors.Join(closed, err)
}

func peerGroups(fd uintptr) ([]uint32, error) {
	const gidSize = 4
	for size := uint32(32 * gidSize); ; { // the kernel corrects a size that is too small
		groups := make([]uint32, size/gidSize)
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_PEERGROUPS,
			uintptr(unsafe.Pointer(&groups[0])), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			return groups[:size/gidSize], nil
		} else if errno != unix.ERANGE {
			return nil, errno
		}
	}
}
