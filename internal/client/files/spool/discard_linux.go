package spool

import "golang.org/x/sys/unix"

// Discard implements File. If it fails, the space is still reused.
func (f osFile) Discard(offset, length int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}
