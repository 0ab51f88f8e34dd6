package diskhealth

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BallastFile is the name of the ballast in a node's data folder.
const BallastFile = "ballast"

// CompactionWrites marks the files of a compaction, which can fail and leave no harm.
const CompactionWrites vfs.DiskWriteCategory = "pebble-compaction"

const blockBytes = 4 << 10

// A Ballast is a file that holds room against the disk's other users. Whatever has filled a disk will take all that is
// freed there. So the ballast gives up only what a write lacks, just as that is made, and takes back what a removal frees.
// See journal/385-full-disks.md.
type Ballast struct {
	fs        vfs.FS
	dir, path string

	short atomic.Bool // it has room to take back

	mu   sync.Mutex // held while the file's size changes
	size int64      // that it should have
}

// NewBallast returns the ballast of a data folder. It takes no room until Take.
func NewBallast(fs vfs.FS, dir string) *Ballast {
	return &Ballast{fs: fs, dir: dir, path: fs.PathJoin(dir, BallastFile)}
}

// Held returns how much room it has.
func (b *Ballast) Held() int64 {
	held, _ := b.stat()
	return held
}

func (b *Ballast) stat() (held int64, exists bool) {
	info, err := b.fs.Stat(b.path)
	if err != nil {
		return 0, false
	}
	return info.Size(), true
}

// Take grows it towards a size, as far as there is room. It begins a file only if the disk has plenty.
func (b *Ballast) Take(size int64, plenty bool) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.size = size
	return b.grow(plenty)
}

// TakeBack follows a removal.
func (b *Ballast) TakeBack() {
	if b.short.Load() {
		b.mu.Lock()
		defer b.mu.Unlock()
		_ = b.grow(false) // or else the next Take does
	}
}

func (b *Ballast) grow(plenty bool) error {
	held, exists := b.stat()
	b.short.Store(exists && held < b.size)
	if held >= b.size || !exists && !plenty {
		return nil
	}
	size := b.size
	if usage, err := b.fs.GetDiskUsage(b.dir); err == nil {
		size = held + int64(min(uint64(size-held), usage.AvailBytes))
	}
	if size == held {
		return nil
	}
	file, err := b.fs.OpenReadWrite(b.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Where blocks cannot be set aside, the file is a hole: useless, and harmless.
	if err = file.Preallocate(held, size-held); err == nil || errors.Is(err, errors.ErrUnsupported) {
		_, err = file.WriteAt([]byte{0}, size-1)
	}
	b.short.Store(err != nil || size < b.size)
	return errors.Join(err, file.Close())
}

// giveUp frees at least so many bytes, or all that it has, and reports whether it had any.
func (b *Ballast) giveUp(bytes int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	held, _ := b.stat()
	if held == 0 {
		return false
	}
	b.short.Store(true)
	return b.truncate(max(held-bytes, 0)/blockBytes*blockBytes) == nil || b.fs.Remove(b.path) == nil
}

func (b *Ballast) truncate(size int64) error {
	file, err := b.fs.OpenReadWrite(b.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	if err := syscall.Ftruncate(int(file.Fd()), size); err != nil {
		return err
	}
	_, _ = b.fs.GetDiskUsage(b.dir) // a vfs.FS that counts the room has not seen what was done to the descriptor
	return nil
}

// Lend repeats a write of about so many bytes while that lacks room, and gives up more each time. It leaves keep bytes.
func (b *Ballast) Lend(bytes, keep int64, write func() error) error {
	for bytes = max(bytes, blockBytes); ; bytes *= 2 {
		err := write()
		if !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		if spare := b.Held() - keep; spare <= 0 || !b.giveUp(min(bytes, spare)) {
			return err
		}
	}
}

// Backing returns the disk with the ballast behind its writes, other than those of compactions.
func (b *Ballast) Backing() vfs.FS { return backedFS{b.fs, b} }

type backedFS struct {
	vfs.FS
	ballast *Ballast
}

func (d backedFS) open(open func() (vfs.File, error)) (file vfs.File, err error) {
	if err := d.ballast.Lend(0, 0, func() error { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return &backedFile{File: file, ballast: d.ballast}, nil
}

func (d backedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == CompactionWrites {
		return d.FS.Create(name, category)
	}
	return d.open(func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d backedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, opts...) })
}

func (d backedFS) MkdirAll(dir string, perm fs.FileMode) error {
	return d.ballast.Lend(0, 0, func() error { return d.FS.MkdirAll(dir, perm) })
}

func (d backedFS) Link(from, to string) error {
	return d.ballast.Lend(0, 0, func() error { return d.FS.Link(from, to) })
}

func (d backedFS) Rename(from, to string) error {
	defer d.ballast.TakeBack()
	return d.ballast.Lend(0, 0, func() error { return d.FS.Rename(from, to) })
}

func (d backedFS) Remove(name string) error {
	defer d.ballast.TakeBack()
	return d.FS.Remove(name)
}

func (d backedFS) RemoveAll(name string) error {
	defer d.ballast.TakeBack()
	return d.FS.RemoveAll(name)
}

func (d backedFS) Unwrap() vfs.FS { return d.FS }

type backedFile struct {
	vfs.File
	ballast  *Ballast
	appended int64
}

// Write lets no large file take the last of the ballast. A start needs that for small ones, before it can remove the large.
func (f *backedFile) Write(p []byte) (done int, err error) {
	err = f.ballast.Lend(int64(len(p)), f.appended/16, func() error {
		n, err := f.File.Write(p[done:])
		done += n
		return err
	})
	f.appended += int64(done)
	return done, err
}

func (f *backedFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.ballast.Lend(int64(len(p)), 0, func() error { n, err = f.File.WriteAt(p, offset); return err })
	return n, err
}

func (f *backedFile) Sync() error     { return f.synced(f.File.Sync()) }
func (f *backedFile) SyncData() error { return f.synced(f.File.SyncData()) }

// synced makes room for the next start, on a file system that finds out so late. A sync cannot be repeated.
func (f *backedFile) synced(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		f.ballast.giveUp(f.ballast.Held()/2 + 1)
	}
	return err
}
