package treecopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A localFile is a descriptor, usually opened with O_PATH. Calls that take no such
// descriptor reach the inode through /proc, which goes no further even if that is a symbolic link.
type localFile struct {
	fd   int
	path string // for messages, and for finding it again
	stat *info
	side localSide
}

// newFile takes the descriptor over, even if it fails.
func (side localSide) newFile(fd int, path string) (*localFile, error) {
	f := &localFile{fd: fd, path: path, side: side}
	var s unix.Stat_t
	if err := unix.Fstat(fd, &s); err != nil {
		f.close()
		return nil, f.failure("stat", err)
	}
	f.stat = localInfo(filepath.Base(path), &s)
	return f, nil
}

var (
	fileTypes = map[uint32]fs.FileMode{
		unix.S_IFDIR: fs.ModeDir, unix.S_IFLNK: fs.ModeSymlink, unix.S_IFIFO: fs.ModeNamedPipe,
		unix.S_IFSOCK: fs.ModeSocket, unix.S_IFBLK: fs.ModeDevice, unix.S_IFCHR: fs.ModeDevice | fs.ModeCharDevice,
	}
	specialBits = map[uint32]fs.FileMode{unix.S_ISUID: fs.ModeSetuid, unix.S_ISGID: fs.ModeSetgid, unix.S_ISVTX: fs.ModeSticky}
)

func unixType(kind fs.FileMode) uint32 {
	for bits, k := range fileTypes {
		if k == kind {
			return bits
		}
	}
	return unix.S_IFREG
}

func unixBits(mode fs.FileMode) uint32 {
	bits := uint32(mode.Perm())
	for bit, special := range specialBits {
		if mode&special != 0 {
			bits |= bit
		}
	}
	return bits
}

func localInfo(name string, s *unix.Stat_t) *info {
	mode := fs.FileMode(s.Mode).Perm() | fileTypes[s.Mode&unix.S_IFMT]
	for bit, special := range specialBits {
		if s.Mode&bit != 0 {
			mode |= special
		}
	}
	const smallestHole = 512
	return &info{
		name: name, id: fileID{uint64(s.Dev), s.Ino}, mode: mode, links: int(s.Nlink), uid: s.Uid, gid: s.Gid, size: s.Size,
		dense: s.Size < smallestHole, atime: time.Unix(s.Atim.Unix()), mtime: time.Unix(s.Mtim.Unix()), device: uint32(s.Rdev),
	}
}

func (f *localFile) procPath() string { return "/proc/self/fd/" + strconv.Itoa(f.fd) }

func (f *localFile) failure(op string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op, Path: strings.TrimPrefix(f.path, "./"), Err: err}
}

func (f *localFile) info() *info { return f.stat }

// identity has the time of birth too, where that is known, as inode numbers are used
// again. It has the path in place of the device, whose number may change at each mounting.
func (f *localFile) identity() string {
	var s unix.Statx_t
	if unix.Statx(f.fd, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &s) != nil || s.Mask&unix.STATX_BTIME == 0 {
		s.Btime = unix.StatxTimestamp{}
	}
	path, _ := filepath.Abs(f.path) // without it the identity is merely less exact
	return fmt.Sprint(path, " ", f.stat.id.inode, s.Btime.Sec, s.Btime.Nsec)
}

func (f *localFile) ref() fileRef { return fileRef{id: f.stat.id, path: f.path} }

// sized calls get with a buffer that is large enough for its answer.
func sized(get func([]byte) (int, error)) ([]byte, error) {
	const largest = 64 << 10 // Linux's limit for a value, and for a list of names
	buffer := make([]byte, 256)
	n, err := get(buffer)
	if errors.Is(err, unix.ERANGE) || n == len(buffer) {
		buffer = make([]byte, largest)
		n, err = get(buffer)
	}
	return buffer[:max(n, 0)], err
}

func (f *localFile) xattrs(ctx context.Context) (map[string][]byte, error) {
	names, err := sized(func(b []byte) (int, error) { return unix.Listxattr(f.procPath(), b) })
	if err != nil && !errors.Is(err, unix.ENOTSUP) {
		return nil, f.failure("listxattr", err)
	}
	all := map[string][]byte{}
	for name := range strings.FieldsFuncSeq(string(names), func(r rune) bool { return r == 0 }) {
		if !travels(name) {
			continue
		}
		value, err := f.xattr(ctx, name)
		if err != nil {
			return nil, err
		} else if value != nil {
			all[name] = value
		}
	}
	return all, nil
}

func (f *localFile) xattr(_ context.Context, name string) ([]byte, error) {
	value, err := sized(func(b []byte) (int, error) { return unix.Getxattr(f.procPath(), name, b) })
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	return value, f.failure("getxattr "+name, err)
}

func (f *localFile) readlink(context.Context) (string, error) {
	target, err := sized(func(b []byte) (int, error) { return unix.Readlinkat(f.fd, "", b) })
	return string(target), f.failure("readlink", err)
}

func (f *localFile) open(context.Context) (contents, error) {
	fd, err := unix.Open(f.procPath(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, f.failure("open", err)
	}
	opened, err := f.side.newFile(fd, f.path)
	if err != nil {
		return nil, err
	}
	if err := opened.checkFlag(fd); err != nil {
		opened.close()
		return nil, err
	}
	return opened, nil
}

func (f *localFile) ReadAt(p []byte, offset int64) (read int, err error) {
	for read < len(p) {
		n, err := unix.Pread(f.fd, p[read:], offset+int64(read))
		if err != nil {
			return read, f.failure("read", err)
		} else if n == 0 {
			return read, io.EOF
		}
		read += n
	}
	return read, nil
}

func (f *localFile) NextData(offset int64) (start, end int64, err error) {
	if start, err = unix.Seek(f.fd, offset, unix.SEEK_DATA); err == nil {
		end, err = unix.Seek(f.fd, start, unix.SEEK_HOLE)
	}
	switch {
	case errors.Is(err, unix.ENXIO):
		return 0, 0, io.EOF
	case errors.Is(err, unix.EINVAL), errors.Is(err, unix.ENOTSUP), err == nil && end <= start: // it cannot tell
		return offset, math.MaxInt64, nil
	}
	return start, end, f.failure("seek", err)
}

func (f *localFile) checkUnchanged() error {
	var s unix.Stat_t
	if err := unix.Fstat(f.fd, &s); err != nil {
		return f.failure("stat", err)
	}
	if now := localInfo(f.stat.name, &s); now.size != f.stat.size || !now.mtime.Equal(f.stat.mtime) {
		return fmt.Errorf("%s changed while it was read, and was left out; copy it again once it is at rest", f.path)
	}
	return f.checkFlag(f.fd)
}

// checkFlag follows a read through a descriptor of the file's. The kernel's answers cannot say that a mount may be stale.
func (f *localFile) checkFlag(fd int) error {
	const flag = wire.StateXattrs + "stale"
	if device := f.stat.id.device; !slices.Contains(f.side.Flagging, fmt.Sprint(unix.Major(device), ":", unix.Minor(device))) {
		return nil
	}
	value := make([]byte, 1)
	_, err := unix.Fgetxattr(fd, flag, value)
	if errors.Is(err, unix.EBADF) { // it has O_PATH
		_, err = unix.Getxattr(f.procPath(), flag, value)
	}
	if errors.Is(err, unix.EACCES) {
		_, err = unix.Getxattr(f.procPath(), wire.OpenStateXattrs+"stale", value)
	}
	if err == nil && value[0] == '1' {
		err = f.side.Stale()
	}
	return f.failure("read", err)
}

func (f *localFile) enter(context.Context) (dir, error) {
	fd, err := unix.FcntlInt(uintptr(f.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, f.failure("open", err)
	}
	return localDir{self: &localFile{fd: fd, path: f.path, stat: f.stat, side: f.side}}, nil
}

func (f *localFile) set(_ context.Context, change client.Attrs) error {
	if change.UID != nil || change.GID != nil {
		if err := unix.Fchownat(f.fd, "", idOrNone(change.UID), idOrNone(change.GID), unix.AT_EMPTY_PATH); err != nil {
			return f.failure("chown", err)
		}
	}
	if change.Mode != nil {
		if err := unix.Chmod(f.procPath(), unixBits(*change.Mode)); err != nil {
			return f.failure("chmod", err)
		}
	}
	if change.ModTime.IsZero() {
		return nil
	}
	return f.failure("chtimes", unix.UtimesNano(f.procPath(), []unix.Timespec{timespec(change.AccessTime), timespec(change.ModTime)}))
}

func idOrNone(id *uint32) int {
	if id == nil {
		return -1
	}
	return int(*id)
}

func timespec(t time.Time) unix.Timespec {
	if t.IsZero() {
		return unix.Timespec{Nsec: unix.UTIME_OMIT}
	}
	return unix.Timespec{Sec: t.Unix(), Nsec: int64(t.Nanosecond())}
}

func (f *localFile) setXattr(_ context.Context, name string, value []byte) error {
	return f.failure("setxattr "+name, unix.Setxattr(f.procPath(), name, value, 0))
}

func (f *localFile) removeXattr(_ context.Context, name string) error {
	return f.failure("removexattr "+name, unix.Removexattr(f.procPath(), name))
}

func (f *localFile) close() { unix.Close(f.fd) }
