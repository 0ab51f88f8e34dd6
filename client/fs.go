package client

import (
	"context"
	"io"
	"io/fs"
	"os"
	"path"
	"syscall"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// FS returns the directory as a read-only [fs.FS], whose calls ctx governs. It is
// also an [fs.StatFS] and an [fs.ReadLinkFS]. Its regular files can Seek and
// ReadAt, and every FileInfo that it returns is an [*Info].
func (d *Dir) FS(ctx context.Context) fs.FS { return &dirFS{ctx: ctx, dir: d} }

type dirFS struct {
	ctx context.Context
	dir *Dir
}

// resolve gives errors the name as it was asked for, which package fs expects.
func resolve[T any](s *dirFS, op, name string, follow bool, use func(*place) (T, error)) (result T, err error) {
	defer s.dir.client.describe(s.ctx, &err, op, name)
	if !fs.ValidPath(name) {
		return result, fs.ErrInvalid
	}
	at, err := s.dir.walk(s.ctx, name, follow)
	if err != nil {
		return result, err
	}
	found, err := use(at)
	if err != nil {
		return result, err
	}
	return found, nil
}

func (s *dirFS) Open(name string) (fs.File, error) {
	from := *s.dir
	from.opening = from.client.uncached
	return resolve(&dirFS{ctx: s.ctx, dir: &from}, "open", name, true, func(at *place) (fs.File, error) {
		if at.opening = false; at.kind == syscall.S_IFDIR {
			return &openDir{fs: s, name: name, listing: listing{at: at}}, nil
		}
		f := s.dir.newFile(s.ctx, name, os.O_RDONLY)
		return openFile{f}, f.openAt(at)
	})
}

func (s *dirFS) Stat(name string) (fs.FileInfo, error) { return s.stat("stat", name, true) }

func (s *dirFS) Lstat(name string) (fs.FileInfo, error) { return s.stat("lstat", name, false) }

func (s *dirFS) stat(op, name string, follow bool) (fs.FileInfo, error) {
	return resolve(s, op, name, follow, func(at *place) (fs.FileInfo, error) { return at.info(s.ctx, path.Base(name)) })
}

func (s *dirFS) ReadLink(name string) (string, error) {
	return resolve(s, "readlink", name, false, func(at *place) (string, error) { return at.readlink(s.ctx) })
}

// openFile gives File's Stat the type that package fs asks for.
type openFile struct{ *File }

func (f openFile) Stat() (fs.FileInfo, error) {
	info, err := f.File.Stat()
	if err != nil {
		return nil, err
	}
	return info, nil
}

type openDir struct {
	fs   *dirFS
	name string
	listing
}

func (d *openDir) Close() error { return nil }

func (d *openDir) Read([]byte) (int, error) {
	return 0, &fs.PathError{Op: "read", Path: d.name, Err: wire.IsDirectory}
}

func (d *openDir) Stat() (fs.FileInfo, error) {
	info, err := d.at.info(d.fs.ctx, path.Base(d.name))
	if err != nil {
		return nil, &fs.PathError{Op: "stat", Path: d.name, Err: err}
	}
	return info, nil
}

func (d *openDir) ReadDir(n int) (entries []fs.DirEntry, err error) {
	for n <= 0 || len(entries) < n {
		info, err := d.next(d.fs.ctx)
		if err != nil {
			return entries, &fs.PathError{Op: "readdir", Path: d.name, Err: err}
		}
		if info == nil {
			break
		}
		entries = append(entries, dirEntry{info, info.IsDir() || info.nameOnly(), d})
	}
	if n > 0 && len(entries) == 0 {
		return nil, io.EOF
	}
	return entries, nil
}

type dirEntry struct {
	fs.DirEntry
	doubtful bool
	parent   *openDir
}

// Info asks again about a directory, whose times in a listing may lag, and about
// an entry that came without attributes.
func (e dirEntry) Info() (fs.FileInfo, error) {
	if !e.doubtful {
		return e.DirEntry.Info()
	}
	return e.parent.fs.Lstat(path.Join(e.parent.name, e.Name()))
}
