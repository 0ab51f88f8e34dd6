package faultfs

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A Fault is how a disk misbehaves.
type Fault int64

// The faults.
const (
	None     Fault = iota
	Fail           // every operation gives EIO
	ReadOnly       // every change and sync gives EROFS
	Hang           // every operation waits until the fault is changed
)

// String returns the verb of `twinfs lab disk` that brings the fault about.
func (f Fault) String() string {
	return [...]string{None: "mend", Fail: "fail", ReadOnly: "read-only", Hang: "hang"}[f]
}

// A Switch says how one disk behaves. The zero value is a sound disk. It holds no
// pointer, so that it can lie in memory that two processes share.
type Switch struct {
	fault    atomic.Int64
	capacity atomic.Int64 // the size that its files may have in all; zero for no limit

	rate, sync, seek atomic.Int64 // its Speed
}

// Fault returns the present fault.
func (s *Switch) Fault() Fault { return Fault(s.fault.Load()) }

// Set replaces the fault. None also undoes Fill.
func (s *Switch) Set(fault Fault) {
	if fault == None {
		s.capacity.Store(0)
	}
	s.fault.Store(int64(fault))
}

// Fill takes all but so many bytes of the free space of the disk that holds dir.
// Deleting files there frees space again.
func (s *Switch) Fill(base vfs.FS, dir string, leave int64) {
	if d, wrapped := base.(*disk); wrapped {
		base = d.FS
	}
	s.capacity.Store(max(sizeOf(base, dir)+leave, 1))
}

// String says in a word what is wrong, or is empty.
func (s *Switch) String() string {
	if s.Fault() == None && s.capacity.Load() != 0 {
		return "filled"
	}
	return map[Fault]string{Fail: "failed", ReadOnly: "read-only", Hang: "hung"}[s.Fault()]
}

// Share returns the switch that is kept in a file, which it makes if need be. All
// processes that share it see a change at once, even those that are paused or start
// later. The switch lasts as long as the process.
func Share(path string) (*Switch, error) {
	const size = int(unsafe.Sizeof(Switch{}))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	return (*Switch)(unsafe.Pointer(&memory[0])), nil
}
