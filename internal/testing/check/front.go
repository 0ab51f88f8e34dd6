package check

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
)

// Front is one way into the grid: a mount, or a Go client.
type Front struct {
	name, site string
	door

	// Each call holds calls for reading, so that a dead mount can be replaced between
	// them. Its bare folder would otherwise answer for a moment.
	calls sync.RWMutex
	lives atomic.Int32 // how often it has been replaced
}

// door hides the differences between package os and package client.
type door interface {
	open(name string, flag int) (file, error)
	mkdir(name string) error
	remove(name string, isDir bool) error
	rename(from, to string) error
	chmod(name string, mode fs.FileMode) error
	stat(name string) error
	sites(name string) ([]string, error)
	// flagged runs a call by name, and says if its answer may have been stale.
	flagged(call func() error) (stale bool, err error)
	// own keeps the front's other workers off a file, if they would share its view.
	own(name string) (release func())
}

type file interface {
	io.ReaderAt
	io.WriterAt
	io.WriteCloser
	Sync() error
	size() (int64, error)
	stale() (bool, error)
}

// Mount returns the front for a folder in a mount.
func Mount(name, site, dir string) *Front {
	return &Front{name: name, site: site, door: &mountDoor{dir: dir}}
}

type mountDoor struct {
	dir    string
	owners sync.Map // name to *sync.Mutex
}

func (m *mountDoor) path(name string) string { return filepath.Join(m.dir, name) }

func (m *mountDoor) open(name string, flag int) (file, error) {
	f, err := os.OpenFile(m.path(name), flag, 0o644)
	return mountFile{f}, err
}

func (m *mountDoor) mkdir(name string) error      { return os.Mkdir(m.path(name), 0o755) }
func (m *mountDoor) rename(from, to string) error { return unix.Rename(m.path(from), m.path(to)) }
func (m *mountDoor) stat(name string) error       { return unix.Stat(m.path(name), new(unix.Stat_t)) }

func (m *mountDoor) chmod(name string, mode fs.FileMode) error { return os.Chmod(m.path(name), mode) }

// remove makes one call, where os.Remove would follow a failure with a second.
func (m *mountDoor) remove(name string, isDir bool) error {
	if isDir {
		return unix.Rmdir(m.path(name))
	}
	return unix.Unlink(m.path(name))
}

func (m *mountDoor) attribute(name, attribute string) (string, error) {
	var value [256]byte
	n, err := unix.Getxattr(m.path(name), "user.twinfs."+attribute, value[:])
	return string(value[:max(n, 0)]), err
}

func (m *mountDoor) sites(name string) ([]string, error) {
	value, err := m.attribute(name, "sites")
	return strings.Split(value, ","), err
}

// flagged asks the folder before and after, since an errno has no flag.
func (m *mountDoor) flagged(call func() error) (bool, error) {
	before := m.unsure()
	err := call()
	return before || m.unsure(), err
}

func (m *mountDoor) unsure() bool {
	value, err := m.attribute(".", "stale")
	return value != "0" && !isAbsent(err)
}

func (m *mountDoor) own(name string) func() {
	owner, _ := m.owners.LoadOrStore(name, new(sync.Mutex))
	owner.(*sync.Mutex).Lock()
	return owner.(*sync.Mutex).Unlock
}

type mountFile struct{ *os.File }

func (f mountFile) size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f mountFile) stale() (bool, error) {
	var value [1]byte
	_, err := unix.Fgetxattr(int(f.Fd()), "user.twinfs.stale", value[:])
	return value[0] == '1', err
}

// Client returns the front for a folder of the grid, through the Go client.
func Client(ctx context.Context, name, site string, c *client.Client, dir string) *Front {
	return &Front{name: name, site: site, door: &clientDoor{ctx, c, dir}}
}

type clientDoor struct {
	ctx    context.Context
	client *client.Client
	dir    string
}

func (c *clientDoor) path(name string) string { return path.Join(c.dir, name) }
func (c *clientDoor) mkdir(name string) error { return c.client.Mkdir(c.ctx, c.path(name), 0o755) }
func (c *clientDoor) own(string) func()       { return func() {} }

func (c *clientDoor) open(name string, flag int) (file, error) {
	f, err := c.client.OpenFile(c.ctx, c.path(name), flag, 0o644)
	return clientFile{f}, err
}

func (c *clientDoor) remove(name string, _ bool) error { return c.client.Remove(c.ctx, c.path(name)) }

func (c *clientDoor) rename(from, to string) error {
	return c.client.Rename(c.ctx, c.path(from), c.path(to))
}

func (c *clientDoor) chmod(name string, mode fs.FileMode) error {
	return c.client.Chmod(c.ctx, c.path(name), mode)
}

// errFlagged carries a successful stat's flag to flagged.
var errFlagged = errors.New("flagged")

func (c *clientDoor) stat(name string) error {
	info, err := c.client.Stat(c.ctx, c.path(name))
	if err == nil && info.Stale() {
		return errFlagged
	}
	return err
}

func (c *clientDoor) sites(name string) ([]string, error) {
	info, err := c.client.Stat(c.ctx, c.path(name))
	if err != nil {
		return nil, err
	}
	return info.Sites(), nil
}

func (c *clientDoor) flagged(call func() error) (bool, error) {
	err := call()
	if err == errFlagged {
		return true, nil
	}
	return errors.Is(err, client.ErrStale), err
}

type clientFile struct{ *client.File }

func (f clientFile) size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f clientFile) stale() (bool, error) {
	info, err := f.Stat()
	return err == nil && info.Stale(), err
}

func isAbsent(err error) bool { return errors.Is(err, fs.ErrNotExist) }

// errnoOf names an error as a program would see it. EIO comes last, since the
// client's flag of staleness is one too.
func errnoOf(err error) string {
	for _, errno := range []syscall.Errno{unix.EROFS, unix.ENOSPC, unix.ENOENT, unix.EEXIST, unix.ESTALE, unix.EACCES, unix.EINTR, unix.EIO} {
		if errors.Is(err, errno) {
			return unix.ErrnoName(errno)
		}
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return unix.ErrnoName(errno)
	}
	return "OTHER"
}
