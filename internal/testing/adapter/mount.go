package adapter

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const staleXattr, sitesXattr = "user.twinfs.stale", "user.twinfs.sites"

// Mount returns the client for a folder in a mount.
func Mount(name, site string, calls Syscalls) *Client {
	m := &mount{calls: calls}
	return &Client{Name: name, Site: site, Kind: KindMount, Objects: m, Files: m, Syscalls: calls}
}

type mount struct {
	calls       Syscalls
	lastFlagged atomic.Int64 // when Get last saw a flag
}

func (m *mount) Put(name string, data []byte, exclusive bool) error {
	flag := os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	if exclusive {
		flag = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	}
	f, err := m.calls.Open(name, flag)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Close()); err != nil {
		return fmt.Errorf("%w: %w", ErrAfterOpen, err)
	}
	return nil
}

func (m *mount) Get(name string) (Answer, error) {
	began := time.Now()
	f, err := m.calls.Open(name, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return Answer{Stale: m.flaggedSince(began)}, err
	} else if err != nil {
		return Answer{}, err
	}
	defer f.Close()
	data, readErr := io.ReadAll(f)
	sites, sitesErr := f.Getxattr(sitesXattr)
	stale, staleErr := mountFile{f}.Stale()
	if stale {
		m.lastFlagged.Store(time.Now().UnixNano())
	}
	return Answer{Data: data, Sites: splitSites(sites), Stale: stale}, errors.Join(readErr, sitesErr, staleErr)
}

// flaggedSince stands in for the flag that an errno cannot carry. A cut may heal between
// the errno and the question, so a flag from just before counts too.
func (m *mount) flaggedSince(began time.Time) bool {
	if m.mayBeStale() {
		m.lastFlagged.Store(time.Now().UnixNano())
	}
	return m.lastFlagged.Load() > began.Add(-time.Second).UnixNano()
}

// mayBeStale asks the folder whether the mount is flagging its answers.
func (m *mount) mayBeStale() bool {
	value, err := m.calls.Getxattr(".", staleXattr)
	return value != "0" && !errors.Is(err, fs.ErrNotExist)
}

func (m *mount) Flagged(call func() error) (bool, error) {
	before := m.mayBeStale()
	err := call()
	return before || m.mayBeStale(), err
}

func (m *mount) Mkdir(name string) error                   { return m.calls.Mkdir(name) }
func (m *mount) Rename(from, to string) error              { return m.calls.Rename(from, to, 0) }
func (m *mount) Remove(name string) error                  { return m.calls.Unlink(name) }
func (m *mount) Rmdir(name string) error                   { return m.calls.Rmdir(name) }
func (m *mount) Chmod(name string, mode fs.FileMode) error { return m.calls.Chmod(name, mode) }
func (m *mount) Truncate(name string, size int64) error    { return m.calls.Truncate(name, size) }

func (m *mount) SetXattr(name, attribute, value string) error {
	return m.calls.Setxattr(name, attribute, value)
}

func (m *mount) Open(name string, flag int) (File, error) {
	f, err := m.calls.Open(name, flag)
	if err != nil {
		return nil, err
	}
	return mountFile{f}, nil
}

func (m *mount) Stat(name string) (bool, error) {
	return m.Flagged(func() error { return m.calls.Stat(name) })
}

func (m *mount) Sites(name string) ([]string, bool, error) {
	var value string
	stale, err := m.Flagged(func() (err error) {
		value, err = m.calls.Getxattr(name, sitesXattr)
		return err
	})
	return splitSites(value), stale, err
}

// inspect asks through a descriptor, since that can say whether its answers are stale.
func (m *mount) inspect(name string, ask func(Descriptor) error) (stale bool, err error) {
	f, err := m.calls.Open(name, os.O_RDONLY)
	if err != nil {
		return false, err
	}
	defer f.Close()
	before, beforeErr := mountFile{f}.Stale()
	err = ask(f)
	after, afterErr := mountFile{f}.Stale()
	return before || after, errors.Join(beforeErr, err, afterErr)
}

func (m *mount) Mode(name string) (mode fs.FileMode, stale bool, err error) {
	stale, err = m.inspect(name, func(f Descriptor) (err error) {
		_, mode, err = f.Fstat()
		return err
	})
	return mode.Perm(), stale, err
}

func (m *mount) Xattr(name, attribute string) (value string, stale bool, err error) {
	stale, err = m.inspect(name, func(f Descriptor) (err error) {
		if value, err = f.Getxattr(attribute); errors.Is(err, syscall.ENODATA) {
			return nil
		}
		return err
	})
	return value, stale, err
}

func (m *mount) List(dir string) (names []string, stale bool, err error) {
	stale, err = m.inspect(dir, func(f Descriptor) (err error) {
		names, err = f.Readdirnames(0)
		return err
	})
	return names, stale, err
}

type mountFile struct{ Descriptor }

func (f mountFile) Size() (int64, error) {
	size, _, err := f.Fstat()
	return size, err
}

func (f mountFile) Stale() (bool, error) {
	value, err := f.Getxattr(staleXattr)
	return value == "1", err
}

// splitSites gives none for an empty mark, as of a file whose copies are all in doubt.
func splitSites(mark string) []string {
	return strings.FieldsFunc(mark, func(r rune) bool { return r == ',' })
}
