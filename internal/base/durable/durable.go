// Package durable writes small files so that a crash leaves either the old
// contents or the new, and a return means that the new are on disk.
package durable

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// TempPrefix starts the name of a file that a crash in WriteFile may leave.
const TempPrefix = ".incomplete-"

// syncFile is a variable so that a test can see what is synced, and when.
var syncFile = (*os.File).Sync

// WriteFile replaces the file at path.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	return WriteLater(path, 0, perm, func() ([]byte, error) { return data, nil })
}

// WriteLater is WriteFile for contents that can be had only once. It asks for them after it has taken so many bytes of room.
func WriteLater(path string, room int, perm fs.FileMode, contents func() ([]byte, error)) error {
	dir := filepath.Dir(path)
	f, err := os.CreateTemp(dir, TempPrefix)
	if err != nil {
		return err
	}
	if err = errors.Join(fill(f, room, contents), f.Chmod(perm), syncFile(f), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		os.Remove(f.Name())
		return err
	}
	return SyncDir(dir)
}

func fill(f *os.File, room int, contents func() ([]byte, error)) error {
	if room > 0 {
		_, err := f.Write(make([]byte, room))
		if err := errors.Join(err, syncFile(f)); err != nil { // NFS tells of a spent quota only at the sync
			return err
		}
	}
	data, err := contents()
	if err == nil {
		_, err = f.WriteAt(data, 0)
	}
	if err == nil && len(data) < room {
		err = f.Truncate(int64(len(data)))
	}
	return err
}

// Replace is WriteFile on a node's disk. Two callers must not replace the same file at once.
func Replace(disk vfs.FS, path string, data []byte) error {
	dir := disk.PathDir(path)
	temp := disk.PathJoin(dir, TempPrefix+disk.PathBase(path))
	f, err := disk.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.Write(bytes.Clone(data)); err == nil { // a vfs.File may change what it is given
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = disk.Rename(temp, path)
	}
	if err != nil {
		disk.Remove(temp)
		return err
	}
	return SyncDirVia(disk.OpenDir, dir)
}

// ReadFile returns the contents of a small file on a node's disk.
func ReadFile(disk vfs.FS, path string) ([]byte, error) {
	f, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// DropCache makes the next reads of a file come from the disk, as far as the kernel heeds
// advice. After a failed sync the page cache may hold, as clean, what the disk does not.
func DropCache(f vfs.File) {
	if fd := f.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED)
	}
}

// MkdirAll makes a directory and its missing parents, and syncs their names.
func MkdirAll(dir string, perm fs.FileMode) error { return MkdirAllOn(vfs.Default, dir, perm) }

// MkdirAllOn is MkdirAll on a node's disk.
func MkdirAllOn(disk vfs.FS, dir string, perm fs.FileMode) error {
	if _, err := disk.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := disk.PathDir(dir)
	if parent == dir {
		return nil // the root of a file system in memory
	}
	if err := MkdirAllOn(disk, parent, 0o755); err != nil {
		return err
	}
	if err := disk.MkdirAll(dir, perm); err != nil {
		return err
	}
	return SyncDirVia(disk.OpenDir, parent)
}

// SyncDir makes the names in a directory durable.
func SyncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(d), d.Close())
}

type syncCloser interface {
	Sync() error
	Close() error
}

// SyncDirVia is SyncDir on another file system, such as one that a test can cut the power of.
func SyncDirVia[D syncCloser](openDir func(string) (D, error), dir string) error {
	d, err := openDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
