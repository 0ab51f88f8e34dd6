package gateway

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	copiesAtOnce = 8
	maxCopyDepth = 64
)

// A destination is where a COPY or MOVE leads.
type destination struct {
	path      string // with no symbolic links before its last name
	overwrite bool
	old       *client.Info // nil if the name is free
}

// destination refuses one that holds the source, which making way would delete, or
// that lies in it, which would be copied without end.
func (x *exchange) destination(source string) (to destination, err error) {
	u, err := url.Parse(x.Header.Get("Destination"))
	switch {
	case err != nil || !path.IsAbs(u.Path):
		return to, refuse(http.StatusBadRequest, "Destination must be a URL or an absolute path")
	case u.Host != "" && strings.TrimSuffix(u.Host, ":443") != strings.TrimSuffix(x.Host, ":443"):
		return to, refuse(http.StatusBadGateway, "Destination must be on this gateway")
	}
	if to.path, err = x.resolve(path.Clean(u.Path)); err != nil {
		return to, creating(err, false)
	}
	if within(source, to.path) || within(to.path, source) {
		return to, refuse(http.StatusForbidden, "the source and the destination overlap")
	}
	to.overwrite = !strings.EqualFold(x.Header.Get("Overwrite"), "F")
	if to.old, err = x.look(x.grid.Lstat, to.path); to.old != nil && !to.overwrite {
		return to, errPrecondition
	}
	return to, err
}

func within(p, top string) bool { return top == "/" || strings.HasPrefix(p+"/", top+"/") }

// resolve takes the symbolic links out of all but a path's last name.
func (x *exchange) resolve(p string) (string, error) {
	dir, err := x.grid.OpenDir(x.ctx, path.Dir(p))
	if err != nil {
		return "", err
	}
	return path.Join(dir.Path(), path.Base(p)), nil
}

// move replaces a file with a file in one step. WebDAV also has a directory give way,
// which happens only once the rename has been refused for that reason alone.
func (x *exchange) move() error {
	_, version, err := x.source(x.grid.Lstat)
	if err != nil {
		return err
	}
	from, err := x.resolve(x.path)
	if err != nil {
		return err
	}
	to, err := x.destination(from)
	if err != nil {
		return err
	}
	o := client.RenameOptions{NoReplace: !to.overwrite, IfVersion: version}
	err = x.grid.RenameWith(x.ctx, from, to.path, o)
	if to.old != nil && (errors.Is(err, wire.NotEmpty) || errors.Is(err, wire.IsDirectory) || errors.Is(err, wire.NotDirectory)) {
		if err = x.grid.RemoveAll(x.ctx, to.path); err == nil {
			err = x.grid.RenameWith(x.ctx, from, to.path, o)
		}
	}
	if errors.Is(err, wire.Exists) {
		return errPrecondition
	}
	return cmp.Or(err, x.made(to.old != nil))
}

func (x *exchange) copy() error {
	info, version, err := x.source(x.grid.Stat)
	switch depth := x.Header.Get("Depth"); {
	case err != nil:
		return err
	case depth != "" && depth != "0" && depth != "infinity":
		return refuse(http.StatusBadRequest, "send Depth: 0 or Depth: infinity")
	case info.IsDir():
		return x.copyDirectory(info, depth != "0")
	}
	from, err := x.resolve(x.path)
	if err != nil {
		return err
	}
	to, err := x.destination(from)
	if err != nil {
		return err
	}
	f, info, err := openCurrent(x.ctx, x.grid.Dir, from)
	if err != nil {
		return err
	}
	defer f.Close()
	if version != (client.Version{}) && info.Version() != version {
		return errPrecondition
	}
	o := client.PutOptions{Exclusive: !to.overwrite}
	if to.old == nil || to.old.IsDir() {
		o.Mode = info.Mode().Perm()
	}
	if to.old != nil && to.old.IsDir() {
		if err := x.grid.RemoveAll(x.ctx, to.path); err != nil {
			return err
		}
	}
	return cmp.Or(creating(x.grid.Put(x.ctx, to.path, f, o), o.Exclusive), x.made(to.old != nil))
}

// openCurrent refuses a stale source: its copy would carry no flag.
func openCurrent(ctx context.Context, dir *client.Dir, name string) (*client.File, *client.Info, error) {
	f, err := dir.Open(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	info, err := f.Stat()
	if err == nil && info.Stale() {
		err = client.ErrStale
	}
	if err != nil {
		f.Close()
		return nil, nil, err
	}
	return f, info, nil
}

func (x *exchange) copyDirectory(info *client.Info, withContents bool) error {
	from, err := x.grid.OpenDir(x.ctx, x.path)
	if err != nil {
		return err
	}
	to, err := x.destination(from.Path())
	if err != nil {
		return err
	}
	if to.old != nil {
		for _, err = range from.ReadDir(x.ctx, ".") { // nothing gives way to a source that cannot be read
			break
		}
		if err != nil {
			return err
		}
		if err := x.grid.RemoveAll(x.ctx, to.path); err != nil {
			return err
		}
	}
	made, err := makeLike(x.ctx, x.grid.Dir, to.path, info)
	if err != nil || !withContents {
		return cmp.Or(creating(err, !to.overwrite), x.made(to.old != nil))
	}
	files, ctx := errgroup.WithContext(x.ctx)
	files.SetLimit(copiesAtOnce + 1)
	files.Go(func() error { return copyTree(ctx, files, from, made, maxCopyDepth) })
	return cmp.Or(files.Wait(), x.made(to.old != nil))
}

func makeLike(ctx context.Context, parent *client.Dir, name string, like *client.Info) (*client.Dir, error) {
	if err := parent.Mkdir(ctx, name, like.Mode().Perm()|0o700); err != nil {
		return nil, err
	}
	return parent.OpenDir(ctx, name)
}

// copyTree copies symbolic links as they are, and passes over special files.
func copyTree(ctx context.Context, files *errgroup.Group, from, to *client.Dir, depth int) error {
	if depth == 0 {
		return refuse(http.StatusForbidden, "the tree is too deep to copy over HTTP; use `twinfs cp`")
	}
	for info, err := range from.ReadDir(ctx, ".") {
		switch {
		case err != nil:
			return err
		case info.Stale():
			return client.ErrStale
		case !info.IsDir():
			files.Go(func() error { return copyEntry(ctx, from, to, info) })
			continue
		}
		source, err := from.OpenDir(ctx, info.Name())
		if err != nil {
			return err
		}
		made, err := makeLike(ctx, to, info.Name(), info)
		if err != nil {
			return err
		}
		if err := copyTree(ctx, files, source, made, depth-1); err != nil {
			return err
		}
	}
	return nil
}

func copyEntry(ctx context.Context, from, to *client.Dir, info *client.Info) error {
	if info.Type() == fs.ModeSymlink {
		target, err := from.Readlink(ctx, info.Name())
		if err != nil {
			return err
		}
		return to.Symlink(ctx, target, info.Name())
	}
	if !info.Mode().IsRegular() {
		return nil
	}
	f, opened, err := openCurrent(ctx, from, info.Name())
	if err != nil {
		return err
	}
	defer f.Close()
	return to.Put(ctx, info.Name(), f, client.PutOptions{Mode: opened.Mode().Perm(), Exclusive: true})
}
