package procs

import "golang.org/x/sys/unix"

// roomyDescriptors cost the kernel 8 bytes each.
const roomyDescriptors = 1 << 14

// WidenDescriptors grows the process's table of file descriptors now. Linux doubles
// it when it is full, at 64, 128 and so on, and each time makes the caller wait for
// every processor to pass a quiet point. That takes about 30 ms, and would otherwise
// fall on a commit that begins a journal file. A failure costs only that.
// See journal/059-one-off-stalls.md.
func WidenDescriptors() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if high, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, roomyDescriptors))-1); err == nil {
		unix.Close(high)
	}
}
