package kernel

import (
	"cmp"
	"math"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/device"
)

const maxTransfer = 1 << 20

// A File is an open file or directory, with one descriptor. Any thread may use it.
type File struct {
	inode   *inode
	handle  uint64
	flags   uint32
	direct  bool
	owner   uint64 // of its fcntl locks: the process that opened it
	offset  int64
	flocked bool
	closed  bool
}

// Open is open(2).
func (t *Thread) Open(name string, flags int, mode uint32) (f *File, err error) {
	args := t.withPaths(name)
	args[2] = uint64(flags)
	err = t.callByPath(unix.SYS_OPENAT, args, func() (err error) {
		for at, links := name, 0; links < maxLinks; links++ {
			var n *inode
			if f, n, err = t.findOrCreate(at, uint32(flags), mode); f != nil || err != nil {
				return err
			}
			if !n.is(syscall.S_IFLNK) {
				f, err = t.open(n, uint32(flags))
				return err
			}
			target, err := t.readlink(n)
			if err != nil {
				return err
			}
			at = path.Join(path.Dir(at), target)
		}
		return syscall.ELOOP
	})
	return f, err
}

// findOrCreate returns a file that it has made, or else what is at the path.
func (t *Thread) findOrCreate(path string, flags, mode uint32) (*File, *inode, error) {
	if flags&unix.O_CREAT == 0 {
		n, err := t.find(path)
		return nil, n, err
	}
	dir, name, err := t.parent(path)
	if err != nil {
		return nil, nil, err
	}
	dir.lock.Lock()
	defer dir.lock.Unlock()
	t.afresh = t.afresh || flags&unix.O_EXCL != 0
	n, err := t.lookup(dir, name, true)
	if err == nil && flags&unix.O_EXCL != 0 {
		return nil, nil, syscall.EEXIST
	} else if err != syscall.ENOENT {
		return nil, n, err
	}
	dir.attrUntil, mode = time.Time{}, mode|syscall.S_IFREG
	if !t.kernel.noCreate {
		in, out := &fuse.CreateIn{InHeader: t.header(dir), Flags: flags, Mode: mode, Umask: t.Umask}, &fuse.CreateOut{}
		n, err = t.enter(dir, name, &out.EntryOut, func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.Create(c, in, name, out) })
		if err == nil {
			return t.opened(n, flags, &out.OpenOut), nil, nil
		} else if err != syscall.ENOSYS {
			return nil, nil, err
		}
		t.kernel.noCreate = true
	}
	in, out := &fuse.MknodIn{InHeader: t.header(dir), Mode: mode, Umask: t.Umask}, &fuse.EntryOut{}
	n, err = t.enter(dir, name, out, func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.Mknod(c, in, name, out) })
	return nil, n, err
}

func (t *Thread) open(n *inode, flags uint32) (*File, error) {
	open := fuse.RawFileSystem.Open
	switch {
	case n.is(syscall.S_IFDIR) && flags&(unix.O_ACCMODE|unix.O_CREAT|unix.O_TRUNC) != 0:
		return nil, syscall.EISDIR
	case n.is(syscall.S_IFDIR):
		open = fuse.RawFileSystem.OpenDir
	case flags&unix.O_DIRECTORY != 0:
		return nil, syscall.ENOTDIR
	case !n.is(syscall.S_IFREG):
		return nil, syscall.ENXIO
	case flags&unix.O_TRUNC != 0:
		n.lock.Lock()
		defer n.lock.Unlock()
	}
	in, out := &fuse.OpenIn{InHeader: t.header(n), Flags: flags &^ (unix.O_CREAT | unix.O_EXCL)}, &fuse.OpenOut{}
	if err := t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return open(fs, c, in, out) }); err != nil {
		return nil, err
	}
	return t.opened(n, flags, out), nil
}

func (t *Thread) opened(n *inode, flags uint32, out *fuse.OpenOut) *File {
	k := t.kernel
	n.users++
	if flags&unix.O_TRUNC != 0 {
		k.resize(n, 0)
		k.cutPages(n)
	} else if out.OpenFlags&fuse.FOPEN_KEEP_CACHE == 0 {
		k.dropPages(n)
	}
	direct := out.OpenFlags&fuse.FOPEN_DIRECT_IO != 0 || flags&unix.O_DIRECT != 0
	return &File{inode: n, handle: out.Fh, flags: flags &^ (unix.O_CREAT | unix.O_EXCL | unix.O_TRUNC), direct: direct, owner: uint64(t.id)}
}

// resize notes a size that the kernel has brought about.
func (k *Kernel) resize(n *inode, size uint64) {
	k.version++
	n.attr.Size, n.attrUntil, n.version = size, time.Time{}, k.version
}

// use runs a system call on an open file.
func (f *File) use(t *Thread, number int, body func() error) error {
	switch {
	case f.closed:
		return syscall.EBADF
	case f.inode.is(syscall.S_IFDIR) && !slices.Contains([]int{unix.SYS_CLOSE, unix.SYS_FSYNC, unix.SYS_FSTAT, unix.SYS_FGETXATTR}, number):
		return syscall.EISDIR // or Linux answers by itself, as for a lock
	}
	return t.call(number, [6]uint64{}, body)
}

// Close is close(2).
func (f *File) Close(t *Thread) error {
	k, n := t.kernel, f.inode
	defer func() { f.closed = true }()
	return f.use(t, unix.SYS_CLOSE, func() (err error) {
		release := &fuse.ReleaseIn{InHeader: k.header(n), Fh: f.handle, Flags: f.flags}
		if n.is(syscall.S_IFDIR) {
			k.post(func(fs fuse.RawFileSystem) { fs.ReleaseDir(release) })
			k.put(n)
			return nil
		}
		err = k.writeBack(n)
		in := &fuse.FlushIn{InHeader: t.header(n), Fh: f.handle, LockOwner: f.owner}
		err = cmp.Or(err, t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.Flush(c, in) }))
		if n.attrUntil = (time.Time{}); n.mapper == f {
			n.mapper = nil
		}
		if f.flocked {
			release.ReleaseFlags, release.LockOwner = fuse.FUSE_RELEASE_FLOCK_UNLOCK, f.flockOwner()
		}
		if watcher, ok := k.handlers.(device.ReleaseWatcher); ok && !k.Aborted() {
			watcher.Releasing(f.handle)
		}
		k.post(func(fs fuse.RawFileSystem) {
			fs.Release(nil, release)
			k.put(n)
		})
		return err
	})
}

// Sync is fsync(2) and msync(2).
func (f *File) Sync(t *Thread) error {
	return f.use(t, unix.SYS_FSYNC, func() error {
		f.inode.lock.Lock()
		defer f.inode.lock.Unlock()
		return f.sync(t)
	})
}

func (f *File) sync(t *Thread) error {
	if err := t.kernel.writeBack(f.inode); err != nil {
		return err
	}
	in, sync := &fuse.FsyncIn{InHeader: t.header(f.inode), Fh: f.handle}, fuse.RawFileSystem.Fsync
	if f.inode.is(syscall.S_IFDIR) {
		sync = fuse.RawFileSystem.FsyncDir
	}
	return t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return sync(fs, c, in) })
}

// Stat is fstat(2).
func (f *File) Stat(t *Thread) (attr fuse.Attr, err error) {
	err = f.use(t, unix.SYS_FSTAT, func() (err error) {
		attr, err = t.getattr(f.inode)
		return err
	})
	return attr, err
}

// Getxattr is fgetxattr(2).
func (f *File) Getxattr(t *Thread, name string) (value []byte, err error) {
	err = f.use(t, unix.SYS_FGETXATTR, func() (err error) {
		value, err = t.getxattr(f.inode, name)
		return err
	})
	return value, err
}

// Truncate is ftruncate(2).
func (f *File) Truncate(t *Thread, size int64) error {
	return f.use(t, unix.SYS_FTRUNCATE, func() error {
		if f.flags&unix.O_ACCMODE == unix.O_RDONLY {
			return syscall.EINVAL
		}
		return t.setattr(f.inode, fuse.SetAttrInCommon{Valid: fuse.FATTR_SIZE | fuse.FATTR_FH, Fh: f.handle, Size: uint64(size)})
	})
}

// ReadAt is pread(2).
func (f *File) ReadAt(t *Thread, p []byte, offset int64) (read int, err error) {
	err = f.use(t, unix.SYS_PREAD64, func() (err error) {
		switch {
		case f.flags&unix.O_ACCMODE == unix.O_WRONLY:
			return syscall.EBADF
		case !f.direct:
			read, err = f.readCached(t, p, offset)
			return err
		}
		err = t.kernel.writeBack(f.inode)
		for got := maxTransfer; err == nil && got == maxTransfer && read < len(p); read += got {
			got, err = f.read(t, p[read:min(len(p), read+maxTransfer)], offset+int64(read), fuse.READ_LOCKOWNER)
		}
		return err
	})
	return read, err
}

func (f *File) read(t *Thread, p []byte, offset int64, flags uint32) (read int, err error) {
	in := &fuse.ReadIn{InHeader: t.header(f.inode), Fh: f.handle, Offset: uint64(offset), Size: uint32(len(p)), ReadFlags: flags, Flags: f.flags}
	err = t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status {
		result, status := fs.Read(c, in, p)
		if status.Ok() && result != nil {
			data, _ := result.Bytes(p)
			read = copy(p, data)
			result.Done()
		}
		return status
	})
	return read, err
}

// Write is write(2).
func (f *File) Write(t *Thread, p []byte) (int, error) {
	n, err := f.WriteAt(t, p, f.offset)
	f.offset += int64(n)
	return n, err
}

// WriteAt is pwrite(2).
func (f *File) WriteAt(t *Thread, p []byte, offset int64) (written int, err error) {
	k, n := t.kernel, f.inode
	err = f.use(t, unix.SYS_PWRITE64, func() error {
		if f.flags&unix.O_ACCMODE == unix.O_RDONLY {
			return syscall.EBADF
		}
		n.lock.Lock()
		defer n.lock.Unlock()
		if f.flags&unix.O_APPEND != 0 {
			offset = int64(n.attr.Size)
		}
		var flags uint32
		if f.direct {
			flags = fuse.WRITE_LOCKOWNER
			defer k.dropPages(n)
			k.dropPages(n)
		}
		for written < len(p) {
			part, at := p[written:min(len(p), written+maxTransfer)], offset+int64(written)
			in := &fuse.WriteIn{InHeader: t.header(n), Fh: f.handle, Offset: uint64(at), Size: uint32(len(part)), WriteFlags: flags, Flags: f.flags}
			if err := t.send(writing(in, part)); err != nil {
				return err
			}
			written += len(part)
			k.resize(n, max(n.attr.Size, uint64(at)+uint64(len(part))))
			n.patchPages(part, at)
		}
		if !f.direct && f.flags&unix.O_DSYNC != 0 {
			return f.sync(t)
		}
		return nil
	})
	return written, err
}

// writing hands the mount a buffer that is then reused, as a real one is.
func writing(in *fuse.WriteIn, data []byte) request {
	buffer := append([]byte(nil), data...)
	return func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status {
		_, status := fs.Write(c, in, buffer)
		clear(buffer)
		return status
	}
}

// Fallocate is fallocate(2).
func (f *File) Fallocate(t *Thread, mode uint32, offset, length int64) error {
	k, n := t.kernel, f.inode
	return f.use(t, unix.SYS_FALLOCATE, func() error {
		if f.flags&unix.O_ACCMODE == unix.O_RDONLY {
			return syscall.EBADF
		}
		n.lock.Lock()
		defer n.lock.Unlock()
		in := &fuse.FallocateIn{InHeader: t.header(n), Fh: f.handle, Offset: uint64(offset), Length: uint64(length), Mode: mode}
		err := cmp.Or(k.writeBack(n), t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.Fallocate(c, in) }))
		if err == nil && mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
			k.resize(n, max(n.attr.Size, uint64(offset+length)))
		}
		k.dropPages(n)
		return err
	})
}

// SeekHoles is lseek(2) with SEEK_DATA or SEEK_HOLE.
func (f *File) SeekHoles(t *Thread, offset int64, whence uint32) (int64, error) {
	out := &fuse.LseekOut{}
	err := f.use(t, unix.SYS_LSEEK, func() error {
		in := &fuse.LseekIn{InHeader: t.header(f.inode), Fh: f.handle, Offset: uint64(offset), Whence: whence}
		return t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.Lseek(c, in, out) })
	})
	return int64(out.Offset), err
}

func (f *File) flockOwner() uint64 { return 1<<32 + f.handle }

// Flock is flock(2).
func (f *File) Flock(t *Thread, how int) error {
	kind := map[int]uint32{unix.LOCK_SH: unix.F_RDLCK, unix.LOCK_EX: unix.F_WRLCK, unix.LOCK_UN: unix.F_UNLCK}[how&^unix.LOCK_NB]
	f.flocked = true
	in := fuse.LkIn{Owner: f.flockOwner(), LkFlags: fuse.LK_FLOCK, Lk: fuse.FileLock{Typ: kind, End: math.MaxInt64}}
	return f.lock(t, unix.SYS_FLOCK, in, how&unix.LOCK_NB == 0)
}

// Lock is fcntl(2) with F_SETLK or F_SETLKW.
func (f *File) Lock(t *Thread, lock fuse.FileLock, wait bool) error {
	return f.lock(t, unix.SYS_FCNTL, fuse.LkIn{Owner: f.owner, Lk: lock}, wait)
}

func (f *File) lock(t *Thread, number int, in fuse.LkIn, wait bool) error {
	return f.use(t, number, func() error {
		in.InHeader, in.Fh, in.Lk.Pid = t.header(f.inode), f.handle, t.id
		set := fuse.RawFileSystem.SetLk
		if wait {
			set = fuse.RawFileSystem.SetLkw
		}
		return t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return set(fs, c, &in) })
	})
}

// TestLock is fcntl(2) with F_GETLK.
func (f *File) TestLock(t *Thread, lock fuse.FileLock) (fuse.FileLock, error) {
	out := &fuse.LkOut{}
	err := f.use(t, unix.SYS_FCNTL, func() error {
		in := &fuse.LkIn{InHeader: t.header(f.inode), Fh: f.handle, Owner: f.owner, Lk: lock}
		return t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.GetLk(c, in, out) })
	})
	return out.Lk, err
}
