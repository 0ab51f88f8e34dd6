package simdisk

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	sectorSize = 512
	pageSize   = 4096
)

// A page that has been synced is never changed, so copies of a disk share it. Nil is all zeros.
type page [pageSize]byte

var zeros page

type inode struct {
	modified time.Time

	entries, syncedEntries map[string]*inode // nil unless it is a folder

	size, syncedSize int64
	pages, synced    []*page // equally long
	dirty            []int64 // where they differ
	unreadable       []int64
	linked           bool
}

func newDir() *inode {
	return &inode{modified: time.Now(), entries: map[string]*inode{}, syncedEntries: map[string]*inode{}}
}

func (n *inode) isDir() bool { return n.entries != nil }

func (n *inode) used() int64 {
	total := n.size
	for _, child := range n.entries {
		total += child.used()
	}
	return total
}

func (n *inode) stored() (total int64) {
	for _, p := range n.pages {
		if p != nil {
			total += pageSize
		}
	}
	for _, child := range n.entries {
		total += child.stored()
	}
	return total
}

func copyOf(p *page) *page {
	if p == nil {
		return new(page)
	}
	return new(*p)
}

func (n *inode) write(p []byte, offset int64) {
	n.size, n.modified = max(n.size, offset+int64(len(p))), time.Now()
	for int64(len(n.pages))*pageSize < n.size {
		n.pages, n.synced = append(n.pages, nil), append(n.synced, nil)
	}
	for len(p) > 0 {
		i := offset / pageSize
		part := p[:min(int64(len(p)), pageSize-offset%pageSize)]
		if n.pages[i] != nil || !bytes.Equal(part, zeros[:len(part)]) {
			if n.pages[i] == n.synced[i] {
				n.pages[i], n.dirty = copyOf(n.pages[i]), append(n.dirty, i)
			}
			copy(n.pages[i][offset%pageSize:], part)
		}
		n.unreadable = slices.DeleteFunc(n.unreadable, func(bad int64) bool { return bad == i })
		p, offset = p[len(part):], offset+int64(len(part))
	}
}

func (n *inode) sync() {
	for _, i := range n.dirty {
		n.synced[i] = n.pages[i]
	}
	n.dirty, n.syncedSize = n.dirty[:0], n.size
}

// survivor returns the file as it is after each unsynced sector has survived by some chance.
func (n *inode) survivor(chance float64) *inode {
	s := &inode{modified: n.modified, size: n.syncedSize, pages: slices.Clone(n.synced), unreadable: slices.Clone(n.unreadable)}
	if chance == 1 {
		s.size = n.size
	} else if chance > 0 {
		s.size += rand.Int64N(n.size - n.syncedSize + 1)
	}
	for _, i := range n.dirty {
		s.pages[i] = copyOf(s.pages[i])
		for at := int64(0); at < pageSize; at += sectorSize {
			if kept := min(sectorSize, s.size-i*pageSize-at); kept > 0 && rand.Float64() < chance {
				copy(s.pages[i][at:at+kept], n.pages[i][at:])
			}
		}
	}
	s.synced, s.syncedSize = slices.Clone(s.pages), s.size
	return s
}

func (n *inode) flip(offset int64, bit int) {
	i := offset / pageSize
	rotten := copyOf(n.pages[i])
	rotten[offset%pageSize] ^= 1 << bit
	if n.synced[i] == n.pages[i] {
		n.synced[i] = rotten
	}
	n.pages[i] = rotten
}

type file struct {
	disk   *Disk
	inode  *inode
	name   string
	offset int64
	closed bool
}

func (f *file) check(op string) error {
	if f.closed {
		return &fs.PathError{Op: op, Path: f.name, Err: fs.ErrClosed}
	}
	return nil
}

func (f *file) Close() error {
	err := f.check("close")
	f.closed = true
	return err
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	if f.offset += int64(n); n > 0 {
		return n, nil
	}
	return n, err
}

func (f *file) ReadAt(p []byte, offset int64) (read int, err error) {
	if err := f.check("read"); err != nil {
		return 0, err
	}
	for n := f.inode; read < len(p); {
		if offset >= n.size {
			return read, io.EOF
		}
		i, within := offset/pageSize, offset%pageSize
		if slices.Contains(n.unreadable, i) {
			return read, failure("read", f.name, syscall.EIO)
		}
		part := p[read:][:min(int64(len(p)-read), pageSize-within, n.size-offset)]
		if n.pages[i] == nil {
			clear(part)
		} else {
			copy(part, n.pages[i][within:])
		}
		read, offset = read+len(part), offset+int64(len(part))
	}
	return read, nil
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.check("write"); err != nil || len(p) == 0 {
		return 0, err
	}
	f.inode.write(p, offset)
	return len(p), nil
}

func (f *file) Sync() error {
	if err := f.check("sync"); err != nil {
		return err
	}
	time.Sleep(f.disk.SyncTime())
	if f.inode.isDir() {
		f.disk.syncDir(f.inode)
	} else {
		f.inode.sync()
	}
	return nil
}

func (f *file) SyncData() error                { return f.Sync() }
func (f *file) SyncTo(int64) (bool, error)     { return false, f.check("sync") } // it only starts the writing
func (f *file) Preallocate(int64, int64) error { return f.check("fallocate") }
func (f *file) Prefetch(int64, int64) error    { return nil }
func (f *file) Fd() uintptr                    { return vfs.InvalidFd }
func (f *file) Stat() (vfs.FileInfo, error)    { return f.inode.info(f.name), f.check("stat") }

type info struct {
	name     string
	size     int64
	mode     fs.FileMode
	modified time.Time
}

func (n *inode) info(name string) info {
	i := info{path.Base(name), n.size, 0o600, n.modified}
	if n.isDir() {
		i.mode = fs.ModeDir | 0o700
	}
	return i
}

func (i info) Name() string           { return i.name }
func (i info) Size() int64            { return i.size }
func (i info) Mode() fs.FileMode      { return i.mode }
func (i info) ModTime() time.Time     { return i.modified }
func (i info) IsDir() bool            { return i.mode.IsDir() }
func (i info) Sys() any               { return nil }
func (i info) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
