package disk

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An indexFS keeps failed writes from Pebble, which would end the process or retry
// without a pause. At the first one it detaches: the disk is left as a power cut
// would have left it, and new files go to memory. Look-ups then go on, so that a full
// or read-only disk still serves reads. Nothing is lost, since the index trails the packs.
type indexFS struct {
	vfs.FS
	dir      string
	memory   *vfs.MemFS
	cause    atomic.Pointer[error] // nil until it detaches
	onDetach func()
}

func newIndexFS(disk vfs.FS, dir string, onDetach func()) *indexFS {
	x := &indexFS{FS: disk, dir: dir, memory: vfs.NewMem(), onDetach: onDetach}
	_ = x.memory.MkdirAll(dir, 0o700) // an empty MemFS has nothing in the way
	return x
}

func (x *indexFS) detach(cause error) {
	if x.cause.CompareAndSwap(nil, &cause) {
		x.onDetach()
	}
}

// detached returns why changes no longer reach the disk, or nil if they do.
func (x *indexFS) detached() error {
	if cause := x.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// attempt makes a change on the disk, and returns an error if that was not done.
func (x *indexFS) attempt(change func() error) error {
	if x.detached() == nil {
		err := change()
		if err == nil {
			return nil
		}
		x.detach(err)
	}
	return x.detached()
}

func (x *indexFS) inMemory(name string) bool {
	_, err := x.memory.Stat(name)
	return err == nil
}

func (x *indexFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if x.attempt(func() error { file, err = x.FS.Create(name, category); return err }) != nil {
		return x.memory.Create(name, category)
	}
	return &indexFile{file, x, strings.HasSuffix(name, ".sst")}, nil
}

func (x *indexFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if x.inMemory(name) {
		return x.memory.Open(name, opts...)
	}
	return x.FS.Open(name, opts...)
}

func (x *indexFS) Stat(name string) (vfs.FileInfo, error) {
	if x.inMemory(name) {
		return x.memory.Stat(name)
	}
	return x.FS.Stat(name)
}

func (x *indexFS) OpenDir(name string) (dir vfs.File, err error) {
	if x.attempt(func() error { dir, err = x.FS.OpenDir(name); return err }) != nil {
		return x.memory.OpenDir(x.dir)
	}
	return &indexFile{dir, x, false}, nil
}

func (x *indexFS) List(dir string) ([]string, error) {
	names, err := x.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) && x.detached() != nil {
		err = nil
	}
	more, _ := x.memory.List(dir)
	return slices.Concat(names, more), err
}

func (x *indexFS) MkdirAll(dir string, perm fs.FileMode) error {
	_ = x.attempt(func() error { return x.FS.MkdirAll(dir, perm) })
	return nil
}

func (x *indexFS) Remove(name string) error {
	if x.attempt(func() error { return x.FS.Remove(name) }) != nil {
		_ = x.memory.Remove(name)
	}
	return nil
}

func (x *indexFS) Rename(from, to string) error {
	if x.attempt(func() error { return x.FS.Rename(from, to) }) != nil {
		_ = x.memory.Rename(from, to)
	}
	return nil
}

// Lock does nothing: the store holds a lock on the whole data folder.
func (x *indexFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// An indexFile is a file on the disk that Pebble is writing.
type indexFile struct {
	vfs.File
	fs *indexFS
	// Pebble reads a table back, so it must hear that one is incomplete. It then writes
	// another, in memory. The other files it reads only at the next start.
	table bool
}

func (f *indexFile) change(do func() error) error {
	if err := f.fs.attempt(do); f.table {
		return err
	}
	return nil
}

func (f *indexFile) Write(p []byte) (int, error) {
	return len(p), f.change(func() error { _, err := f.File.Write(p); return err })
}

func (f *indexFile) SyncTo(length int64) (full bool, err error) {
	err = f.change(func() error { full, err = f.File.SyncTo(length); return err })
	return full, err
}

func (f *indexFile) Sync() error     { return f.change(f.File.Sync) }
func (f *indexFile) SyncData() error { return f.change(f.File.SyncData) }

func (f *indexFile) Close() error {
	err := f.File.Close()
	return f.change(func() error { return err })
}
