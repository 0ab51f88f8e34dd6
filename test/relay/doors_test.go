package relay

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/outside/way"
)

const labelName = "user.label"

// A door is one client at one site.
type door struct {
	way.Way
	name, site string
	mount      *way.Mount // if it is one
	files      files      // nil for a gateway

	dead  atomic.Bool  // from just before it is killed
	inUse sync.RWMutex // held by each call, so that none meets a mount's bare folder
}

// files is what mounts and the Go client can do beyond a Way.
type files interface {
	open(path string, flag int) (handle, error)
	chmod(path string, mode fs.FileMode) error
	truncate(path string, size int64) error
	label(path, value string) error
	// describe gives a file's mode or its label.
	describe(path string, label bool) (f file, stale bool, err error)
	list(dir string) (names int, stale bool, err error)
}

type handle interface {
	io.WriteCloser
	Sync() error
}

type mountFiles struct{ *way.Mount }

func (m mountFiles) open(path string, flag int) (handle, error) {
	return os.OpenFile(m.Path(path), flag, 0o644)
}

func (m mountFiles) chmod(path string, mode fs.FileMode) error { return os.Chmod(m.Path(path), mode) }
func (m mountFiles) truncate(path string, size int64) error    { return os.Truncate(m.Path(path), size) }

func (m mountFiles) label(path, value string) error {
	return unix.Setxattr(m.Path(path), labelName, []byte(value), 0)
}

func (m mountFiles) describe(path string, label bool) (f file, stale bool, err error) {
	opened, err := os.Open(m.Path(path))
	if err != nil {
		return f, false, err
	}
	defer opened.Close()
	attribute := func(name string) string {
		var value [64]byte
		n, failure := unix.Fgetxattr(int(opened.Fd()), name, value[:])
		if failure != syscall.ENODATA {
			err = errors.Join(err, failure)
		}
		return string(value[:max(n, 0)])
	}
	stale = attribute("user.twinfs.stale") != "0"
	if label {
		f.label = attribute(labelName)
	} else if info, failure := opened.Stat(); failure == nil {
		f.mode = info.Mode().Perm()
	} else {
		err = failure
	}
	stale = attribute("user.twinfs.stale") != "0" || stale
	return f, stale, err
}

func (m mountFiles) list(dir string) (names int, stale bool, err error) {
	opened, err := os.Open(m.Path(dir))
	if err != nil {
		return 0, false, err
	}
	defer opened.Close()
	flagged := func() bool {
		var value [1]byte
		unix.Fgetxattr(int(opened.Fd()), "user.twinfs.stale", value[:])
		return value[0] != '0'
	}
	stale = flagged()
	entries, err := opened.ReadDir(0)
	return len(entries), flagged() || stale, err
}

type clientFiles struct {
	ctx  context.Context
	grid *client.Client
}

func (c clientFiles) open(path string, flag int) (handle, error) {
	return c.grid.OpenFile(c.ctx, path, flag, 0o644)
}

func (c clientFiles) chmod(path string, mode fs.FileMode) error {
	return c.grid.Chmod(c.ctx, path, mode)
}

func (c clientFiles) truncate(path string, size int64) error {
	return c.grid.Truncate(c.ctx, path, size)
}

func (c clientFiles) label(path, value string) error {
	return c.grid.SetXattr(c.ctx, path, labelName, []byte(value))
}

func (c clientFiles) describe(path string, label bool) (f file, stale bool, err error) {
	if !label {
		info, err := c.grid.Stat(c.ctx, path)
		if err != nil {
			return f, false, err
		}
		return file{mode: info.Mode().Perm()}, info.Stale(), nil
	}
	before := c.grid.StaleAnswers()
	value, err := c.grid.GetXattr(c.ctx, path, labelName)
	if errors.Is(err, syscall.ENODATA) {
		err = nil
	}
	return file{label: string(value)}, c.grid.StaleAnswers() != before, err
}

func (c clientFiles) list(dir string) (names int, stale bool, err error) {
	before := c.grid.StaleAnswers()
	for _, err := range c.grid.ReadDir(c.ctx, dir) {
		if err != nil {
			return 0, false, err
		}
		names++
	}
	return names, c.grid.StaleAnswers() != before, nil
}
