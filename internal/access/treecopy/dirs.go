package treecopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/twinfs/twinfs/client"
)

// A dir is a directory on either side of a copy. A name may be a whole path.
type dir interface {
	show(name string) string // as a user would write it
	sub(ctx context.Context, name string) (dir, error)
	list(ctx context.Context) iter.Seq2[fs.FileInfo, error] // by name; an error comes with a nil FileInfo
	stat(ctx context.Context, name string) (fs.FileInfo, error)
	open(ctx context.Context, name string) (fs.File, error)
	readlink(ctx context.Context, name string) (string, error)

	// put saves a file in one step.
	put(ctx context.Context, to entry, r io.Reader, mode fs.FileMode, modTime time.Time) error
	mkdir(ctx context.Context, name string, mode fs.FileMode) error
	symlink(ctx context.Context, target, name string) error
	chmod(ctx context.Context, name string, mode fs.FileMode) error
	chtimes(ctx context.Context, name string, modTime time.Time) error
	removeAll(ctx context.Context, name string) error
}

// imagined is a directory that a dry run would have made. It is only shown.
type imagined struct {
	dir
	name string
}

func (d imagined) show(name string) string { return d.dir.show(path.Join(d.name, name)) }

// gridDir is a directory on the grid.
type gridDir struct{ *client.Dir }

func (d gridDir) show(name string) string { return Scheme + path.Join(d.Path(), name) }

// sub follows a symbolic link only in a path that the user wrote, which is absolute.
// Another user may have put one in the place of a directory that was listed.
func (d gridDir) sub(ctx context.Context, name string) (dir, error) {
	sub, err := d.OpenDir(ctx, name)
	if err == nil && !path.IsAbs(name) && sub.Path() != path.Join(d.Path(), name) {
		return nil, fmt.Errorf("%s has become a symbolic link, and was left out", d.show(name))
	}
	return gridDir{sub}, err
}

// realPath returns where a directory is or would be, with a final slash and no
// symbolic links.
func (d gridDir) realPath(ctx context.Context, e entry) (string, error) {
	existing, last := e.name, ""
	if e.info == nil {
		existing, last = path.Split(strings.TrimRight(e.name, "/"))
	}
	found, err := d.OpenDir(ctx, existing)
	if err != nil {
		return "", err
	}
	return strings.TrimSuffix(path.Join(found.Path(), last), "/") + "/", nil
}

func (d gridDir) list(ctx context.Context) iter.Seq2[fs.FileInfo, error] {
	return func(yield func(fs.FileInfo, error) bool) {
		for info, err := range d.ReadDir(ctx, ".") {
			if err != nil {
				yield(nil, err)
			} else if !yield(info, nil) {
				return
			}
		}
	}
}

func (d gridDir) stat(ctx context.Context, name string) (fs.FileInfo, error) {
	info, err := d.Stat(ctx, name)
	if err != nil {
		return nil, err
	}
	return info, nil
}

type gridFile struct{ *client.File }

func (f gridFile) Stat() (fs.FileInfo, error) { return f.File.Stat() }

func (d gridDir) open(ctx context.Context, name string) (fs.File, error) {
	f, err := d.Open(ctx, name)
	return gridFile{f}, err
}

func (d gridDir) readlink(ctx context.Context, name string) (string, error) {
	return d.Readlink(ctx, name)
}

func (d gridDir) put(ctx context.Context, to entry, r io.Reader, mode fs.FileMode, modTime time.Time) error {
	const ownerMayWrite = 0o200
	if to.info != nil && to.info.Mode()&ownerMayWrite == 0 {
		if err := d.Chmod(ctx, to.name, to.info.Mode()|ownerMayWrite); err != nil {
			return err
		}
	}
	// To Put, a mode of zero means the default, which would let others read.
	err := d.Put(ctx, to.name, r, client.PutOptions{Mode: cmp.Or(mode, ownerMayWrite), ModTime: modTime, Exclusive: to.info == nil})
	if err == nil && mode == 0 {
		err = d.Chmod(ctx, to.name, 0)
	}
	return err
}

func (d gridDir) mkdir(ctx context.Context, name string, mode fs.FileMode) error {
	return d.Mkdir(ctx, name, mode)
}

func (d gridDir) symlink(ctx context.Context, target, name string) error {
	return d.Symlink(ctx, target, name)
}

func (d gridDir) chmod(ctx context.Context, name string, mode fs.FileMode) error {
	return d.Chmod(ctx, name, mode)
}

func (d gridDir) chtimes(ctx context.Context, name string, modTime time.Time) error {
	return d.Chtimes(ctx, name, time.Time{}, modTime)
}

func (d gridDir) removeAll(ctx context.Context, name string) error { return d.RemoveAll(ctx, name) }

// localDir is a directory of this machine, by its path with a final slash. The
// empty one is the working directory.
type localDir string

func (d localDir) show(name string) string { return string(d) + name }

func (d localDir) sub(_ context.Context, name string) (dir, error) {
	return localDir(strings.TrimRight(d.show(name), "/") + "/"), nil
}

func (d localDir) list(context.Context) iter.Seq2[fs.FileInfo, error] {
	return func(yield func(fs.FileInfo, error) bool) {
		entries, err := os.ReadDir(string(d))
		if err != nil {
			yield(nil, err)
			return
		}
		for _, e := range entries {
			info, err := e.Info()
			if !errors.Is(err, fs.ErrNotExist) && (!yield(info, err) || err != nil) {
				return
			}
		}
	}
}

func (d localDir) stat(_ context.Context, name string) (fs.FileInfo, error) {
	return os.Stat(d.show(name))
}

func (d localDir) open(_ context.Context, name string) (fs.File, error) { return os.Open(d.show(name)) }

func (d localDir) readlink(_ context.Context, name string) (string, error) {
	return os.Readlink(d.show(name))
}

// put writes under another name, and syncs before it renames: otherwise a power
// cut could leave the right name, size and time on a file with no contents.
func (d localDir) put(_ context.Context, to entry, r io.Reader, mode fs.FileMode, modTime time.Time) (err error) {
	name := d.show(to.name)
	if d == "" && to.info != nil { // the user's own path may be a symbolic link
		if name, err = filepath.EvalSymlinks(name); err != nil {
			return err
		}
	}
	f, err := os.CreateTemp(filepath.Dir(name), ".twinfs-*.partial")
	if err != nil {
		return &fs.PathError{Op: "create", Path: name, Err: errors.Unwrap(err)}
	}
	if _, err = io.Copy(f, r); err == nil {
		err = cmp.Or(f.Chmod(mode), os.Chtimes(f.Name(), time.Time{}, modTime), f.Sync())
	}
	if err = cmp.Or(err, f.Close()); err == nil {
		err = os.Rename(f.Name(), name)
	}
	if err != nil {
		os.Remove(f.Name())
	}
	return err
}

func (d localDir) mkdir(_ context.Context, name string, mode fs.FileMode) error {
	return os.Mkdir(d.show(name), mode)
}

func (d localDir) symlink(_ context.Context, target, name string) error {
	return os.Symlink(target, d.show(name))
}

func (d localDir) chmod(_ context.Context, name string, mode fs.FileMode) error {
	return os.Chmod(d.show(name), mode)
}

func (d localDir) chtimes(_ context.Context, name string, modTime time.Time) error {
	return os.Chtimes(d.show(name), time.Time{}, modTime)
}

func (d localDir) removeAll(_ context.Context, name string) error { return os.RemoveAll(d.show(name)) }
