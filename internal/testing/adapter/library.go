package adapter

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"syscall"

	"github.com/twinfs/twinfs/client"
)

// Library returns the client for a folder of the grid, through the Go package.
func Library(ctx context.Context, name, site string, c *client.Client, dir string) *Client {
	l := &library{ctx, c, dir}
	return &Client{Name: name, Site: site, Kind: KindLibrary, Objects: l, Files: l}
}

type library struct {
	ctx  context.Context
	grid *client.Client
	dir  string
}

func (l *library) path(name string) string { return path.Join(l.dir, name) }

func (l *library) Put(name string, data []byte, exclusive bool) error {
	return l.grid.Put(l.ctx, l.path(name), bytes.NewReader(data), client.PutOptions{Exclusive: exclusive})
}

// A Copier is a Client's Objects, if those can have the stores copy a file.
type Copier interface {
	// Copy reports how many bytes the stores copied, and whether the source may be old.
	Copy(from, to string) (onStores int64, stale bool, err error)
}

func (l *library) Copy(from, to string) (onStores int64, stale bool, err error) {
	source, err := l.grid.Open(l.ctx, l.path(from))
	if err != nil {
		return 0, false, err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return 0, false, err
	}
	u, err := l.grid.Upload(l.ctx, l.path(to), client.NewFile{Mode: 0o644})
	if err != nil {
		return 0, false, err
	}
	defer u.Abort()
	for n := int64(1); n > 0 && err == nil; onStores += n {
		n, err = u.CopyFrom(source, onStores, info.Size()-onStores)
	}
	if err == nil {
		_, err = io.Copy(u, io.NewSectionReader(source, onStores, info.Size()-onStores))
	}
	if err == nil {
		_, err = u.Commit()
	}
	return onStores, info.Stale(), err
}

func (l *library) Get(name string) (Answer, error) {
	f, err := l.grid.Open(l.ctx, l.path(name))
	if err != nil {
		return Answer{Stale: errors.Is(err, client.ErrStale)}, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return Answer{}, err
	}
	data, err := io.ReadAll(f)
	return Answer{Data: data, Sites: info.Sites(), Stale: info.Stale()}, err
}

func (l *library) Mkdir(name string) error  { return l.grid.Mkdir(l.ctx, l.path(name), 0o755) }
func (l *library) Remove(name string) error { return l.grid.Remove(l.ctx, l.path(name)) }
func (l *library) Rmdir(name string) error  { return l.Remove(name) }

func (l *library) Rename(from, to string) error {
	return l.grid.Rename(l.ctx, l.path(from), l.path(to))
}

func (l *library) Open(name string, flag int) (File, error) {
	f, err := l.grid.OpenFile(l.ctx, l.path(name), flag, 0o644)
	if err != nil {
		return nil, err
	}
	return libraryFile{f}, nil
}

func (l *library) Chmod(name string, mode fs.FileMode) error {
	return l.grid.Chmod(l.ctx, l.path(name), mode)
}

func (l *library) Truncate(name string, size int64) error {
	return l.grid.Truncate(l.ctx, l.path(name), size)
}

func (l *library) SetXattr(name, attribute, value string) error {
	return l.grid.SetXattr(l.ctx, l.path(name), attribute, []byte(value))
}

func (l *library) Flagged(call func() error) (bool, error) {
	err := call()
	return errors.Is(err, client.ErrStale), err
}

func (l *library) Stat(name string) (stale bool, err error) {
	_, stale, err = l.Mode(name)
	return stale, err
}

func (l *library) Mode(name string) (fs.FileMode, bool, error) {
	info, err := l.grid.Stat(l.ctx, l.path(name))
	if err != nil {
		return 0, errors.Is(err, client.ErrStale), err
	}
	return info.Mode().Perm(), info.Stale(), nil
}

func (l *library) Sites(name string) ([]string, bool, error) {
	info, err := l.grid.Stat(l.ctx, l.path(name))
	if err != nil {
		return nil, errors.Is(err, client.ErrStale), err
	}
	return info.Sites(), info.Stale(), nil
}

func (l *library) Xattr(name, attribute string) (string, bool, error) {
	before := l.grid.StaleAnswers()
	value, err := l.grid.GetXattr(l.ctx, l.path(name), attribute)
	if errors.Is(err, syscall.ENODATA) {
		err = nil
	}
	return string(value), l.grid.StaleAnswers() != before, err
}

func (l *library) List(dir string) (names []string, stale bool, err error) {
	before := l.grid.StaleAnswers()
	for info, err := range l.grid.ReadDir(l.ctx, l.path(dir)) {
		if err != nil {
			return nil, false, err
		}
		names = append(names, info.Name())
	}
	return names, l.grid.StaleAnswers() != before, nil
}

type libraryFile struct{ *client.File }

func (f libraryFile) Flock(int) error { return errors.ErrUnsupported }

func (f libraryFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f libraryFile) Stale() (bool, error) {
	info, err := f.Stat()
	return err == nil && info.Stale(), err
}
