package spool

import "golang.org/x/sys/unix"

// Discard implements File. If it fails, the space is still reused.
func (f osFile) Discard(offset, length int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// Room returns the free space on the file's disk.
func (f osFile) Room() int64 {
	var disk unix.Statfs_t
	_ = unix.Fstatfs(int(f.Fd()), &disk) // a failure shows none
	return int64(disk.Bavail * uint64(disk.Bsize))
}
