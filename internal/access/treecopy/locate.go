package treecopy

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"
	"sync"
	"syscall"

	"github.com/twinfs/twinfs/client"
)

// Scheme marks a path as being on the grid.
const Scheme = "twinfs:"

// ErrEmptyPath refuses what is most likely a script's unset variable.
var ErrEmptyPath = errors.New("a path is empty; write " + Scheme + "/ if you mean the whole grid")

// A locator finds paths as the user wrote them. The entries are good until it is closed.
type locator struct {
	grid  *client.Client
	local localSide

	mu      sync.Mutex
	parents map[string]func() (dir, error) // each opens its directory once
}

func newLocator(grid *client.Client, local localSide) *locator {
	return &locator{grid: grid, local: local, parents: map[string]func() (dir, error){}}
}

func (l *locator) close() {
	for _, opened := range l.parents {
		if d, err := opened(); err == nil {
			d.close()
		}
	}
}

// source fails if there is no such file.
func (l *locator) source(ctx context.Context, written string, follow bool) (entry, error) {
	e, err := l.locate(ctx, written, follow)
	if err == nil && e.info == nil {
		err = &fs.PathError{Op: "stat", Path: written, Err: syscall.ENOENT}
	}
	return e, err
}

// dest also finds what the directory that holds it withholds from new files.
func (l *locator) dest(ctx context.Context, written string, follow bool) (entry, error) {
	e, err := l.locate(ctx, written, follow)
	if err != nil {
		return e, err
	}
	parent, err := e.dir.find(ctx, ".")
	if err != nil {
		return e, err
	}
	defer parent.close()
	e.forbidden, err = forbiddenIn(ctx, parent)
	return e, err
}

// locate follows a symbolic link at the end of the path if asked, or if a slash comes after it.
func (l *locator) locate(ctx context.Context, written string, follow bool) (entry, error) {
	if written == "" || written == Scheme {
		return entry{}, ErrEmptyPath
	}
	s, p := side(l.local), written
	if rest, ok := strings.CutPrefix(written, Scheme); ok {
		s, p = gridSide{l.grid}, "/"+strings.TrimLeft(rest, "/")
	}
	slash := strings.HasSuffix(p, "/")
	e, err := l.find(ctx, s, p)
	if err == nil && e.info != nil && e.info.mode.Type() == fs.ModeSymlink && (follow || slash) {
		if p, err = s.resolve(ctx, strings.TrimRight(p, "/")); err == nil {
			e, err = l.find(ctx, s, p)
		}
	}
	if err == nil && slash && e.info != nil && !e.isDir() {
		err = &fs.PathError{Op: "stat", Path: written, Err: syscall.ENOTDIR}
	}
	e.path = written
	if strings.HasPrefix(written, Scheme) {
		e.path = Scheme + "/" + strings.TrimLeft(written[len(Scheme):], "/")
	}
	return e, err
}

func (l *locator) find(ctx context.Context, s side, p string) (e entry, err error) {
	parent, name := path.Split(strings.TrimRight(p, "/"))
	if name == "" || name == "." || name == ".." {
		parent, name = p, "."
	} else {
		parent = cmp.Or(parent, ".")
	}
	key := parent
	if _, ok := s.(gridSide); ok {
		key = "\x00" + parent // which no local path can be
	}
	l.mu.Lock()
	if l.parents[key] == nil {
		l.parents[key] = sync.OnceValues(func() (dir, error) { return s.openDir(ctx, parent) })
	}
	open := l.parents[key]
	l.mu.Unlock()
	d, err := open()
	if err != nil {
		return entry{}, err
	}
	e = entry{dir: d, name: name}
	if _, ok := s.(gridSide); ok {
		e.via = parent
	}
	f, err := d.find(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return e, nil
	} else if err != nil {
		return entry{}, err
	}
	defer f.close()
	e.info = f.info()
	return e, nil
}
