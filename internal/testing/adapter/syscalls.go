package adapter

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

// Syscalls are the system calls that programs make in one folder of a mount. Local has
// this machine's kernel make them, and the simulation has its own. Errors match errnos.
// New files have the mode 0644, and new directories 0755.
type Syscalls interface {
	Open(name string, flag int) (Descriptor, error)
	Mkdir(name string) error
	Rmdir(name string) error
	Unlink(name string) error
	// Rename takes the flags of renameat2(2).
	Rename(from, to string, flags uint) error
	Chmod(name string, mode fs.FileMode) error
	Truncate(name string, size int64) error
	// Stat only looks a name up.
	Stat(name string) error
	// StatAs is Stat by a user who has no rights but those of others. The way to the
	// folder itself is not checked.
	StatAs(uid int, name string) error
	Getxattr(name, attribute string) (string, error)
	Setxattr(name, attribute, value string) error
}

// A Descriptor is an open file or directory. Its methods are like those of os.File.
type Descriptor interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	Sync() error
	Readdirnames(n int) ([]string, error)
	Fstat() (size int64, mode fs.FileMode, err error)
	Getxattr(attribute string) (string, error)
	Flock(how int) error
}

// Local is a folder on this machine.
type Local string

// Path says where a name is on this machine.
func (l Local) Path(name string) string { return filepath.Join(string(l), name) }

// Path says where a name is on this machine. The client must be a mount of a Local.
func (c *Client) Path(name string) string { return c.Syscalls.(Local).Path(name) }

func (l Local) Open(name string, flag int) (Descriptor, error) {
	f, err := os.OpenFile(l.Path(name), flag, 0o644)
	if err != nil {
		return nil, err
	}
	return localFile{f}, nil
}

func (l Local) Mkdir(name string) error                   { return os.Mkdir(l.Path(name), 0o755) }
func (l Local) Rmdir(name string) error                   { return unix.Rmdir(l.Path(name)) }
func (l Local) Unlink(name string) error                  { return unix.Unlink(l.Path(name)) }
func (l Local) Chmod(name string, mode fs.FileMode) error { return os.Chmod(l.Path(name), mode) }
func (l Local) Truncate(name string, size int64) error    { return os.Truncate(l.Path(name), size) }
func (l Local) Stat(name string) error                    { return unix.Stat(l.Path(name), new(unix.Stat_t)) }

func (l Local) Rename(from, to string, flags uint) error {
	return unix.Renameat2(unix.AT_FDCWD, l.Path(from), unix.AT_FDCWD, l.Path(to), flags)
}

// StatAs acts as the caller, unless that is root.
func (l Local) StatAs(uid int, name string) error {
	dir, err := os.Open(string(l))
	if err != nil {
		return err
	}
	defer dir.Close()
	if os.Geteuid() == 0 {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		unix.Setfsuid(uid)
		defer unix.Setfsuid(0)
	}
	return unix.Fstatat(int(dir.Fd()), name, new(unix.Stat_t), 0)
}

const longestXattr = 256

func (l Local) Getxattr(name, attribute string) (string, error) {
	var value [longestXattr]byte
	n, err := unix.Getxattr(l.Path(name), attribute, value[:])
	return string(value[:max(n, 0)]), os.NewSyscallError("getxattr "+attribute, err)
}

func (l Local) Setxattr(name, attribute, value string) error {
	return unix.Setxattr(l.Path(name), attribute, []byte(value), 0)
}

type localFile struct{ *os.File }

func (f localFile) Flock(how int) error { return unix.Flock(int(f.Fd()), how) }

func (f localFile) Fstat() (int64, fs.FileMode, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, 0, err
	}
	return info.Size(), info.Mode(), nil
}

func (f localFile) Getxattr(attribute string) (string, error) {
	var value [longestXattr]byte
	n, err := unix.Fgetxattr(int(f.Fd()), attribute, value[:])
	return string(value[:max(n, 0)]), os.NewSyscallError("fgetxattr "+attribute, err)
}
