package kernel

import (
	"encoding/binary"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

func (t *Thread) getattr(n *inode) (fuse.Attr, error) {
	if time.Now().Before(n.attrUntil) {
		return n.attr, nil
	}
	in, out, asked := &fuse.GetAttrIn{InHeader: t.header(n)}, &fuse.AttrOut{}, t.kernel.version
	t.waking = true
	err := t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.GetAttr(c, in, out) })
	if t.wake(out.Timeout()); err == nil {
		t.kernel.learn(n, out.Attr, out.Timeout(), asked)
	}
	return out.Attr, err
}

// Lstat is lstat(2).
func (t *Thread) Lstat(path string) (attr fuse.Attr, err error) {
	err = t.on(unix.SYS_NEWFSTATAT, [6]uint64{3: unix.AT_SYMLINK_NOFOLLOW}, path, func(n *inode) (err error) {
		attr, err = t.getattr(n)
		return err
	})
	return attr, err
}

func (t *Thread) setattr(n *inode, change fuse.SetAttrInCommon) error {
	n.lock.Lock()
	defer n.lock.Unlock()
	k, in, out := t.kernel, &fuse.SetAttrIn{SetAttrInCommon: change}, &fuse.AttrOut{}
	in.InHeader = t.header(n)
	err := t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.SetAttr(c, in, out) })
	if err == nil {
		k.version++
		k.learn(n, out.Attr, out.Timeout(), k.version)
		n.version = k.version
	}
	return err
}

// SetAttr is chmod(2), chown(2), utimes(2) or truncate(2), as change.Valid says.
func (t *Thread) SetAttr(path string, change fuse.SetAttrInCommon) error {
	return t.on(unix.SYS_FCHMODAT, [6]uint64{}, path, func(n *inode) error {
		if change.Valid&fuse.FATTR_SIZE != 0 && !n.is(syscall.S_IFREG) {
			return syscall.EINVAL
		}
		return t.setattr(n, change)
	})
}

// Access is access(2).
func (t *Thread) Access(path string, mask uint32) error {
	return t.on(unix.SYS_FACCESSAT, [6]uint64{}, path, func(n *inode) error {
		in := &fuse.AccessIn{InHeader: t.header(n), Mask: mask}
		return t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.Access(c, in) })
	})
}

// Statfs is statfs(2).
func (t *Thread) Statfs(path string) (out fuse.StatfsOut, err error) {
	err = t.on(unix.SYS_STATFS, [6]uint64{}, path, func(n *inode) error {
		in := t.header(n)
		return t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.StatFs(c, &in, &out) })
	})
	return out, err
}

// fill sends a request whose answer is some bytes.
func (t *Thread) fill(n *inode, r func(fuse.RawFileSystem, <-chan struct{}, *fuse.InHeader, []byte) (uint32, fuse.Status)) ([]byte, error) {
	in, value, size := t.header(n), make([]byte, 1024), uint32(0)
	err := t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) (status fuse.Status) {
		size, status = r(fs, c, &in, value)
		return status
	})
	if err != nil {
		return nil, err
	}
	return value[:size], nil
}

func (t *Thread) getxattr(n *inode, name string) ([]byte, error) {
	return t.fill(n, func(fs fuse.RawFileSystem, c <-chan struct{}, in *fuse.InHeader, into []byte) (uint32, fuse.Status) {
		return fs.GetXAttr(c, in, name, into)
	})
}

// Getxattr is lgetxattr(2).
func (t *Thread) Getxattr(path, name string) (value []byte, err error) {
	err = t.on(unix.SYS_LGETXATTR, [6]uint64{}, path, func(n *inode) (err error) {
		value, err = t.getxattr(n, name)
		return err
	})
	return value, err
}

// Listxattr is llistxattr(2).
func (t *Thread) Listxattr(path string) (names []string, err error) {
	err = t.on(unix.SYS_LLISTXATTR, [6]uint64{}, path, func(n *inode) error {
		list, err := t.fill(n, fuse.RawFileSystem.ListXAttr)
		names = strings.FieldsFunc(string(list), func(r rune) bool { return r == 0 })
		return err
	})
	return names, err
}

// Setxattr is lsetxattr(2), or with a nil value, lremovexattr(2).
func (t *Thread) Setxattr(path, name string, value []byte, flags uint32) error {
	return t.on(unix.SYS_LSETXATTR, [6]uint64{}, path, func(n *inode) error {
		n.lock.Lock()
		defer n.lock.Unlock()
		in := &fuse.SetXAttrIn{InHeader: t.header(n), Size: uint32(len(value)), Flags: flags}
		n.attrUntil = time.Time{}
		return t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status {
			if value == nil {
				return fs.RemoveXAttr(c, &in.InHeader, name)
			}
			return fs.SetXAttr(c, in, name, value)
		})
	})
}

// ReadDir lists the rest of an open directory, without "." and "..".
func (f *File) ReadDir(t *Thread) (names []string, err error) {
	if !f.inode.is(unix.S_IFDIR) {
		return nil, unix.ENOTDIR
	}
	const header = 24 // of a fuse_dirent
	for more := true; more && err == nil; {
		err = t.call(unix.SYS_GETDENTS64, [6]uint64{}, func() error {
			f.inode.lock.RLock()
			defer f.inode.lock.RUnlock()
			in := &fuse.ReadIn{InHeader: t.header(f.inode), Fh: f.handle, Offset: uint64(f.offset), Size: pageSize}
			out := fuse.NewDirEntryList(make([]byte, pageSize), in.Offset)
			if err := t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.ReadDir(c, in, out) }); err != nil {
				return err
			}
			rest := out.Bytes()
			for more = len(rest) > 0; len(rest) > 0; {
				length := int(binary.NativeEndian.Uint32(rest[16:]))
				if name := string(rest[header:][:length]); name != "." && name != ".." {
					names = append(names, name)
				}
				f.offset, rest = int64(binary.NativeEndian.Uint64(rest[8:])), rest[(header+length+7)&^7:]
			}
			return nil
		})
	}
	return names, err
}
