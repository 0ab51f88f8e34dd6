package engine

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/diskhealth"
)

// guardedFS is the disk as Pebble sees it. Pebble answers a failed write by ending the
// process, or by trying again for ever while its writers wait. A server must outlive its
// disk, to say what is wrong and to come back. So a failed write stops the database, and
// Pebble is told that it worked. From then on nothing that Pebble does reaches the disk,
// which stays as a crash at that moment would have left it, and Pebble can be closed.
//
// The price is that Pebble's word that something is durable counts only if the database
// has not stopped by the time that it was given.
type guardedFS struct {
	vfs.FS
	lifetime *Lifetime
}

// change makes a change whose failure Pebble could not bear.
func (g guardedFS) change(do func() error) error {
	if err := g.attempt(do); err != nil {
		g.lifetime.Stop(err)
	}
	return nil
}

// attempt makes a change whose failure Pebble deals with.
func (g guardedFS) attempt(do func() error) error {
	if g.lifetime.failed.Load() {
		return nil
	}
	return do()
}

// watch stops the database if the system has refused a read, so that what Pebble makes
// of the error is not taken for damage. A file that is missing or short is damage.
func (g guardedFS) watch(err error) error {
	if err != nil && err != io.EOF && !errors.Is(err, fs.ErrNotExist) {
		g.lifetime.Stop(err)
	}
	return err
}

func (g guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f := &guardedFile{guard: g, expendable: category == diskhealth.CompactionWrites}
	err := f.change(func() error {
		created, err := g.FS.Create(name, category)
		if err == nil {
			f.File = created
		}
		return err
	})
	if err == nil && f.File == nil {
		f.File, err = vfs.NewMem().Create("unused", category) // nothing is written to it
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (g guardedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return g.opened(g.FS.Open(name, opts...))
}

func (g guardedFS) OpenDir(name string) (vfs.File, error) { return g.opened(g.FS.OpenDir(name)) }

func (g guardedFS) opened(f vfs.File, err error) (vfs.File, error) {
	if g.watch(err) != nil {
		return nil, err
	}
	return &guardedFile{File: f, guard: g}, nil
}

func (g guardedFS) List(dir string) ([]string, error) {
	names, err := g.FS.List(dir)
	return names, g.watch(err)
}

func (g guardedFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := g.FS.Stat(name)
	return info, g.watch(err)
}

func (g guardedFS) Lock(name string) (io.Closer, error) {
	lock, err := g.FS.Lock(name)
	return lock, g.watch(err)
}

func (g guardedFS) Rename(from, to string) error {
	return g.change(func() error { return g.FS.Rename(from, to) })
}

func (g guardedFS) MkdirAll(dir string, perm os.FileMode) error {
	return g.change(func() error { return g.FS.MkdirAll(dir, perm) })
}

func (g guardedFS) Link(from, to string) error {
	return g.attempt(func() error { return g.FS.Link(from, to) })
}

func (g guardedFS) Remove(name string) error {
	return g.attempt(func() error { return g.FS.Remove(name) })
}

func (g guardedFS) RemoveAll(name string) error {
	return g.attempt(func() error { return g.FS.RemoveAll(name) })
}

func (g guardedFS) Unwrap() vfs.FS { return g.FS }

// A guardedFile has the methods that Pebble uses while its own log is off.
type guardedFile struct {
	vfs.File
	guard      guardedFS
	expendable bool // it is a compaction's, for which a full disk need not stop the database
}

func (f *guardedFile) change(do func() error) error {
	err := f.guard.attempt(do)
	if f.expendable && errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return f.guard.change(func() error { return err })
}

func (f *guardedFile) Write(p []byte) (int, error) {
	if err := f.change(func() error { _, err := f.File.Write(p); return err }); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *guardedFile) Sync() error     { return f.change(f.File.Sync) }
func (f *guardedFile) SyncData() error { return f.change(f.File.SyncData) }

func (f *guardedFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.change(func() (err error) { fullSync, err = f.File.SyncTo(length); return err })
	return fullSync, err
}

func (f *guardedFile) Close() error {
	err := f.File.Close()
	return f.change(func() error { return err })
}

func (f *guardedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, f.guard.watch(err)
}

// ReadAt is used only for tables, whose length Pebble takes on trust once they are open.
func (f *guardedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if err == io.EOF && n < len(p) {
		f.guard.lifetime.fail(errors.New("a table is cut short"))
	}
	return n, f.guard.watch(err)
}

func (f *guardedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.guard.watch(err)
}
