package disk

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
	writeCategory = vfs.WriteCategoryUnspecified
	sectorSize    = 4096 // direct reads are aligned to this, and a bad sector spoils this much
)

// A device is the file system under a store's data folder, whichever disk is there.
type device struct {
	fs       vfs.FS
	dir      string
	logger   *slog.Logger
	waits    diskWaits
	segments segments
}

func (d *device) path(names ...string) string {
	return d.fs.PathJoin(append([]string{d.dir}, names...)...)
}

func (d *device) syncDir(dir string) error { return durable.SyncDirVia(d.fs.OpenDir, dir) }

// list treats a missing folder as an empty one.
func (d *device) list(dir string) ([]string, error) {
	defer d.waits.end(d.waits.begin())
	names, err := d.fs.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// sizeOf returns -1 for a file that is missing.
func (d *device) sizeOf(path string) (int64, error) {
	defer d.waits.end(d.waits.begin())
	info, err := d.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return -1, nil
	} else if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// readUncached reads up to length bytes from the device itself, unless the file
// system cannot do that. The kernel's cache would answer long after a disk has died.
func (d *device) readUncached(path string, offset int64, length int) ([]byte, error) {
	defer d.waits.end(d.waits.begin())
	skip := int(offset % sectorSize)
	span := (skip + length + sectorSize - 1) / sectorSize * sectorSize
	b := make([]byte, span+sectorSize)
	b = b[-uintptr(unsafe.Pointer(&b[0]))%sectorSize:][:span]
	read := func(direct bool) (int, error) {
		file, err := d.fs.Open(path)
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

// evict asks the kernel to forget the clean pages that hold a part of a file.
func evict(file vfs.File, from, to int64) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		from -= from % sectorSize
		_ = unix.Fadvise(int(fd), from, (to-from)/sectorSize*sectorSize+sectorSize, unix.FADV_DONTNEED)
	}
}

// exhausted reports whether an error is about this process, and says nothing of the disk.
func exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
