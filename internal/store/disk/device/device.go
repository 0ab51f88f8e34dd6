// Package device is a store's I/O: it lists, reads and writes the files in one folder, and knows how
// long the disk has kept each operation waiting. It knows nothing of what the files hold.
package device

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/durable"
)

const (
	// WriteCategory is given to every file that is created.
	WriteCategory = vfs.WriteCategoryUnspecified
	// SectorSize is what direct reads are aligned to, and how much a bad sector spoils.
	SectorSize = 4096
)

// A Device is the file system under a store's data folder, whichever disk is there.
type Device struct {
	FS    vfs.FS
	Dir   string
	Log   *slog.Logger
	Waits Waits

	Segments Segments
}

// Close comes after that of every Appender.
func (d *Device) Close() error { return d.Segments.unmap() }

// Path names a file in the folder.
func (d *Device) Path(names ...string) string {
	return d.FS.PathJoin(append([]string{d.Dir}, names...)...)
}

// SyncDir makes a folder's entries durable.
func (d *Device) SyncDir(dir string) error { return durable.SyncDirVia(d.FS.OpenDir, dir) }

// List treats a missing folder as an empty one.
func (d *Device) List(dir string) ([]string, error) {
	defer d.Waits.End(d.Waits.Begin())
	names, err := d.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// SizeOf returns -1 for a file that is missing.
func (d *Device) SizeOf(path string) (int64, error) {
	defer d.Waits.End(d.Waits.Begin())
	info, err := d.FS.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return -1, nil
	} else if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// ReadUncached reads up to length bytes from the device itself, unless the file
// system cannot do that. The kernel's cache would answer long after a disk has died.
func (d *Device) ReadUncached(path string, offset int64, length int) ([]byte, error) {
	defer d.Waits.End(d.Waits.Begin())
	skip := int(offset % SectorSize)
	span := (skip + length + SectorSize - 1) / SectorSize * SectorSize
	b := make([]byte, span+SectorSize)
	b = b[-uintptr(unsafe.Pointer(&b[0]))%SectorSize:][:span]
	read := func(direct bool) (int, error) {
		file, err := d.FS.Open(path)
		if err != nil {
			return 0, err
		}
		defer file.Close()
		if direct {
			_ = bypassCache(file)
		}
		return file.ReadAt(b, offset-int64(skip))
	}
	n, err := read(true)
	if n < skip+length && errors.Is(err, syscall.EINVAL) { // it wants some other alignment
		n, err = read(false)
	}
	if n < skip+length && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return b[min(skip, n):min(skip+length, n)], nil
}

func bypassCache(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err
}

// Evict asks the kernel to forget the clean pages that hold a part of a file.
func Evict(file vfs.File, from, to int64) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		from -= from % SectorSize
		_ = unix.Fadvise(int(fd), from, (to-from)/SectorSize*SectorSize+SectorSize, unix.FADV_DONTNEED)
	}
}

// Exhausted reports whether an error is about this process, and says nothing of the disk.
func Exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
