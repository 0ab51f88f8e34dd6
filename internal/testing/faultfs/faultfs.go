// Package faultfs wraps a vfs.FS so that the disk under a node can be made to fail,
// fill, turn read-only, slow down or hang, and be mended, while the node runs and without root.
//
// The errors are those that Linux gives, so a node cannot tell them from real ones.
// Closing a file always works. What a node does through a file's descriptor goes round
// the wrapper.
package faultfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// hangPoll is how often a hung operation looks whether the disk has been mended.
const hangPoll = 10 * time.Millisecond

// Wrap returns base as the switch says it should behave. The node's files are under dir.
func Wrap(base vfs.FS, dir string, s *Switch) vfs.FS { return &disk{FS: base, dir: dir, Switch: s} }

type disk struct {
	vfs.FS
	*Switch
	dir   string
	queue queue

	// While the disk has a capacity: the size of its files, as counted for that capacity.
	mu         sync.Mutex
	used       int64
	countedFor int64 // zero if they must be counted again
}

// access is what an operation asks of the disk.
type access int

const (
	reads access = iota
	writes
)

// admit returns the error that an operation gets, once any hang is over.
func (d *disk) admit(a access, op, path string) error {
	for d.Fault() == Hang {
		time.Sleep(hangPoll)
	}
	switch fault := d.Fault(); {
	case fault == Fail:
		return &fs.PathError{Op: op, Path: path, Err: syscall.EIO}
	case fault == ReadOnly && a == writes:
		return &fs.PathError{Op: op, Path: path, Err: syscall.EROFS}
	}
	return nil
}

// take takes up to so many bytes of a disk that has a capacity, and returns how many were free.
func (d *disk) take(capacity, bytes int64) (free int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.countedFor != capacity {
		d.used, d.countedFor = sizeOf(d.FS, d.dir), capacity
	}
	free = max(capacity-d.used, 0)
	d.used += min(bytes, free)
	return free
}

// recount follows an operation that may have freed space.
func (d *disk) recount() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.countedFor = 0
}

// sizeOf adds up the files at or under a path. Any that go meanwhile count for nothing.
func sizeOf(base vfs.FS, path string) (bytes int64) {
	info, err := base.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := base.List(path)
	for _, name := range names {
		bytes += sizeOf(base, base.PathJoin(path, name))
	}
	return bytes
}

func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if err := d.admit(reads, "statfs", path); err != nil {
		return vfs.DiskUsage{}, err
	}
	usage, err := d.FS.GetDiskUsage(path)
	capacity := d.capacity.Load()
	if capacity == 0 {
		return usage, err
	}
	// It is the same disk as before, which something else has filled.
	d.recount()
	free, total := uint64(d.take(capacity, 0)), max(usage.TotalBytes, uint64(capacity))
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: total, UsedBytes: total - free}, nil
}

func (d *disk) open(a access, path string, open func() (vfs.File, error)) (vfs.File, error) {
	if err := d.admit(a, "open", path); err != nil {
		return nil, err
	}
	f, err := open()
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d, path: path}, nil
}

func (d *disk) change(op, path string, change func() error) error {
	if err := d.admit(writes, op, path); err != nil {
		return err
	}
	defer d.recount()
	return change()
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer d.recount()
	return d.open(writes, name, func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d *disk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.open(reads, name, func() (vfs.File, error) { return d.FS.Open(name, opts...) })
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.open(writes, name, func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, opts...) })
}

func (d *disk) OpenDir(name string) (vfs.File, error) {
	return d.open(reads, name, func() (vfs.File, error) { return d.FS.OpenDir(name) })
}

func (d *disk) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(writes, newname, func() (vfs.File, error) { return d.FS.ReuseForWrite(oldname, newname, category) })
}

func (d *disk) Link(oldname, newname string) error {
	return d.change("link", newname, func() error { return d.FS.Link(oldname, newname) })
}

func (d *disk) Remove(name string) error {
	return d.change("remove", name, func() error { return d.FS.Remove(name) })
}

func (d *disk) RemoveAll(name string) error {
	return d.change("remove", name, func() error { return d.FS.RemoveAll(name) })
}

func (d *disk) Rename(oldname, newname string) error {
	return d.change("rename", newname, func() error { return d.FS.Rename(oldname, newname) })
}

func (d *disk) MkdirAll(dir string, perm os.FileMode) error {
	if info, err := d.Stat(dir); err == nil && info.IsDir() {
		return nil // even on a read-only disk
	}
	return d.change("mkdir", dir, func() error { return d.FS.MkdirAll(dir, perm) })
}

func (d *disk) Lock(name string) (io.Closer, error) {
	if err := d.admit(writes, "open", name); err != nil {
		return nil, err
	}
	return d.FS.Lock(name)
}

func (d *disk) List(dir string) ([]string, error) {
	if err := d.admit(reads, "readdir", dir); err != nil {
		return nil, err
	}
	return d.FS.List(dir)
}

func (d *disk) Stat(name string) (vfs.FileInfo, error) {
	if err := d.admit(reads, "stat", name); err != nil {
		return nil, err
	}
	return d.FS.Stat(name)
}

func (d *disk) Unwrap() vfs.FS { return d.FS }

type file struct {
	vfs.File
	disk   *disk
	path   string
	offset int64 // of Read and Write

	written atomic.Pointer[time.Time] // when a slow disk will have all that was written
}

// room returns how much of a write fits. As on ext4, what overwrites always does.
func (f *file) room(offset, length int64) (int64, error) {
	capacity := f.disk.capacity.Load()
	if capacity == 0 {
		return length, nil
	}
	info, err := f.File.Stat()
	if err != nil {
		return 0, err
	}
	growth := max(offset+length-info.Size(), 0)
	if lack := growth - f.disk.take(capacity, growth); lack > 0 {
		return max(length-lack, 0), &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
	}
	return length, nil
}

// write leaves behind the part that fitted, as a real disk does.
func (f *file) write(p []byte, offset int64, write func([]byte) (int, error)) (int, error) {
	if err := f.disk.admit(writes, "write", f.path); err != nil {
		return 0, err
	}
	f.slowWrite(len(p))
	fits, full := f.room(offset, int64(len(p)))
	if full == nil {
		return write(p)
	}
	if fits == 0 {
		return 0, full
	}
	n, err := write(p[:fits])
	return n, errors.Join(full, err)
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.write(p, f.offset, f.File.Write)
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	return f.write(p, offset, func(p []byte) (int, error) { return f.File.WriteAt(p, offset) })
}

func (f *file) Preallocate(offset, length int64) error {
	if err := f.disk.admit(writes, "fallocate", f.path); err != nil {
		return err
	}
	defer f.disk.recount() // the file's size stays as it is
	if _, err := f.room(offset, length); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *file) Read(p []byte) (int, error) {
	if err := f.disk.admit(reads, "read", f.path); err != nil {
		return 0, err
	}
	n, err := f.File.Read(p)
	f.slowRead(n)
	f.offset += int64(n)
	return n, err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.disk.admit(reads, "read", f.path); err != nil {
		return 0, err
	}
	n, err := f.File.ReadAt(p, offset)
	f.slowRead(n)
	return n, err
}

func (f *file) Stat() (vfs.FileInfo, error) {
	if err := f.disk.admit(reads, "stat", f.path); err != nil {
		return nil, err
	}
	return f.File.Stat()
}

func (f *file) Sync() error {
	if err := f.disk.admit(writes, "sync", f.path); err != nil {
		return err
	}
	f.slowSync()
	return f.File.Sync()
}

func (f *file) SyncData() error {
	if err := f.disk.admit(writes, "sync", f.path); err != nil {
		return err
	}
	f.slowSync()
	return f.File.SyncData()
}

func (f *file) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.disk.admit(writes, "sync", f.path); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
