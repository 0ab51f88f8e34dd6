package treecopy

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
)

const maxSymlinks = 40 // as in Linux

type gridSide struct{ *client.Client }

func (s gridSide) openDir(ctx context.Context, path string) (dir, error) {
	d, err := s.OpenDir(ctx, path)
	if err != nil {
		return nil, err
	}
	return &gridDir{Dir: d}, nil
}

func (s gridSide) resolve(ctx context.Context, p string) (string, error) {
	for range maxSymlinks {
		e, err := s.Lookup(ctx, p)
		if err != nil || e.Info().Type() != fs.ModeSymlink {
			return p, err
		}
		target, err := e.Readlink(ctx)
		if err != nil {
			return "", err
		}
		if parent, _ := path.Split(p); !path.IsAbs(target) {
			target = parent + target
		}
		p = target
	}
	return "", &fs.PathError{Op: "stat", Path: p, Err: syscall.ELOOP}
}

type gridDir struct {
	*client.Dir
	owners sync.Map // of ownerCheck to func() error, so that each is asked once
}

type ownerCheck struct {
	property Properties // Owner or Group
	id       uint32
}

func infoOf(i *client.Info) *info {
	return &info{
		name: i.Name(), id: fileID{inode: i.Inode()}, mode: i.Mode(), links: i.Links(), uid: uint32(i.UID()), gid: uint32(i.GID()),
		size: i.Size(), dense: i.Stored() == i.Size(), atime: i.AccessTime(), mtime: i.ModTime(), device: i.Device(), onGrid: i,
	}
}

func (d *gridDir) list(ctx context.Context) iter.Seq2[*info, error] {
	return func(yield func(*info, error) bool) {
		for i, err := range d.ReadDir(ctx, ".") {
			if err != nil {
				yield(nil, err)
			} else if !yield(infoOf(i), nil) {
				return
			}
		}
	}
}

func (d *gridDir) fileOf(e *client.Entry, err error) (file, error) {
	if err != nil {
		return nil, err
	}
	return gridFile{d.Dir, e}, nil
}

func (d *gridDir) find(ctx context.Context, name string) (file, error) {
	return d.fileOf(d.Lookup(ctx, name))
}

func (d *gridDir) isAtItsPath(ctx context.Context) (bool, error) {
	named, err := d.OpenDir(ctx, d.Path())
	return err == nil && named.Same(d.Dir), err
}

func (d *gridDir) listed(_ context.Context, seen *info) (file, error) {
	return gridFile{d.Dir, d.Entry(seen.onGrid)}, nil
}

func (d *gridDir) refuses(ctx context.Context, want attrs) (refused Properties, err error) {
	if t := want.mtime; !t.IsZero() && !time.Unix(0, t.UnixNano()).Equal(t) {
		return 0, fmt.Errorf("a file for %s is dated %d, and the grid keeps only the years 1678 to 2261; give it another time", d.Path(), t.Year())
	}
	checks := map[Properties]ownerCheck{}
	if want.uid != nil {
		checks[Owner] = ownerCheck{Owner, *want.uid}
	}
	if want.gid != nil {
		checks[Group] = ownerCheck{Group, *want.gid}
	}
	size := 0
	for name, value := range want.xattrs {
		size += len(name) + 1 + len(value)
		switch {
		case size > namespace.MaxXattrBytes, len(want.xattrs)+2 > namespace.MaxFirstXattrs:
			refused |= Xattrs
		case strings.HasPrefix(name, "user."):
		case strings.HasPrefix(name, "trusted."), strings.HasPrefix(name, "security."):
			checks[Xattrs] = ownerCheck{Owner, 0} // they are for root, who alone can make root's files
		default:
			refused |= Xattrs
		}
	}
	for property, check := range checks {
		if err := d.checkOwner(ctx, check); errors.Is(err, syscall.EPERM) {
			refused |= property
		} else if err != nil {
			return 0, err
		}
	}
	return refused, nil
}

func (d *gridDir) checkOwner(ctx context.Context, c ownerCheck) error {
	answer, _ := d.owners.LoadOrStore(c, sync.OnceValue(func() error {
		if c.property == Group {
			return d.CheckOwner(ctx, nil, &c.id)
		}
		return d.CheckOwner(ctx, &c.id, nil)
	}))
	return answer.(func() error)()
}

func (d *gridDir) maxRanges() int { return client.MaxUploadRanges }

func (d *gridDir) put(ctx context.Context, name string, n newFile) (file, error) {
	made := describeNew(n)
	if !n.kind.IsRegular() {
		return d.fileOf(d.Make(ctx, name, made))
	}
	upload, err := d.Upload(ctx, name, made)
	if err != nil {
		return nil, err
	}
	defer upload.Abort()
	if err := n.fill(upload); err != nil {
		return nil, err
	}
	if n.ownRights {
		n.replace = client.Unlink
		return d.fileOf(upload.CommitAs(d.Dir, name, describeNew(n), client.Version{}))
	}
	return d.fileOf(upload.Commit())
}

func describeNew(n newFile) client.NewFile {
	want := n.attrs
	made := client.NewFile{
		Mode: n.kind | want.mode.Perm(), Target: n.target, Device: n.device, Replace: n.replace,
		Attrs: client.Attrs{AccessTime: want.atime, ModTime: want.mtime}, Xattrs: map[string][]byte{},
	}
	if n.replace == client.Overwrite {
		return made
	}
	made.Attrs.UID, made.Attrs.GID = want.uid, want.gid
	for name, value := range want.xattrs {
		made.Xattrs[name] = value
	}
	if n.kind == fs.ModeSymlink {
		return made
	}
	made.Attrs.Mode = &want.mode
	if want.access != nil {
		made.Xattrs[acl.AccessXattr] = want.access.Xattr()
	} else if want.exactACLs {
		made.RemoveXattrs = []string{acl.AccessXattr}
	}
	return made
}

func (d *gridDir) link(ctx context.Context, to fileRef, name string, replace bool) error {
	if !replace {
		return to.entry.Link(ctx, d.Dir, name)
	}
	partial := partialName(rand.Text())
	if err := to.entry.Link(ctx, d.Dir, partial); err != nil {
		return err
	}
	if err := d.Rename(ctx, partial, name); err != nil {
		return errors.Join(err, d.Remove(ctx, partial))
	}
	return nil
}

func (d *gridDir) mkdir(ctx context.Context, name string, mode fs.FileMode, mark string) (file, error) {
	n := client.NewFile{Mode: fs.ModeDir | mode}
	if mark != "" {
		n.Xattrs = map[string][]byte{markXattr: []byte(mark)}
	}
	return d.fileOf(d.Make(ctx, name, n))
}

func (d *gridDir) hasMark(ctx context.Context, mark string) bool {
	found, err := d.GetXattr(ctx, ".", markXattr)
	return err == nil && string(found) == mark
}

func (d *gridDir) unmark(ctx context.Context, _ string) error {
	return d.RemoveXattr(ctx, ".", markXattr)
}

func (d *gridDir) remove(ctx context.Context, name string) error { return d.Remove(ctx, name) }

func (d *gridDir) removeAll(ctx context.Context, name string) error { return d.RemoveAll(ctx, name) }

func (d *gridDir) close() {}

type gridFile struct {
	parent *client.Dir
	entry  *client.Entry
}

func (f gridFile) info() *info { return infoOf(f.entry.Info()) }

// identity can rely on inode numbers, as the grid never uses one twice.
func (f gridFile) identity() string { return fmt.Sprint(Scheme, f.entry.Info().Inode()) }

func (f gridFile) ref() fileRef { return fileRef{id: f.info().id, entry: f.entry} }

func (f gridFile) xattrs(ctx context.Context) (map[string][]byte, error) { return f.entry.Xattrs(ctx) }

func (f gridFile) xattr(ctx context.Context, name string) ([]byte, error) {
	value, err := f.entry.Xattr(ctx, name)
	if errors.Is(err, syscall.ENODATA) {
		return nil, nil
	}
	return value, err
}

func (f gridFile) readlink(ctx context.Context) (string, error) { return f.entry.Readlink(ctx) }

func (f gridFile) open(ctx context.Context) (contents, error) {
	opened, err := f.entry.Open(ctx)
	if err != nil {
		return nil, err
	}
	now, err := opened.Stat()
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return gridContents{gridFile{f.parent, f.parent.Entry(now)}, opened}, nil
}

func (f gridFile) enter(ctx context.Context) (dir, error) {
	d, err := f.entry.Dir(ctx)
	if err != nil {
		return nil, err
	}
	return &gridDir{Dir: d}, nil
}

func (f gridFile) set(ctx context.Context, change client.Attrs) error {
	return f.entry.SetAttrs(ctx, change)
}

func (f gridFile) setXattr(ctx context.Context, name string, value []byte) error {
	return f.entry.SetXattr(ctx, name, value)
}

func (f gridFile) removeXattr(ctx context.Context, name string) error {
	return f.entry.RemoveXattr(ctx, name)
}

func (f gridFile) close() {}

type gridContents struct {
	gridFile
	*client.File
}

func (c gridContents) close() { c.File.Close() }

// checkUnchanged has nothing to do, as one generation is read from start to end.
func (gridContents) checkUnchanged() error { return nil }

// copyOnStores returns how many bytes it has copied, which is none unless both files are on the grid.
func copyOnStores(to sink, from contents, offset, length int64) (int64, error) {
	upload, isUpload := to.(*client.Upload)
	if source, ok := from.(gridContents); ok && isUpload {
		return upload.CopyFrom(source.File, offset, length)
	}
	return 0, nil
}
