package salvage

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Destination is a directory that nobody else uses. Names are relative to it.
type Destination interface {
	// Create fails if the name exists.
	Create(name string) (File, error)
	// MkdirAll fails if any part of the name is a symbolic link. Other calls name only such a directory, or what is in it.
	MkdirAll(name string, perm fs.FileMode) error
	Symlink(target, name string) error
	// Rename fails if the new name exists.
	Rename(oldName, newName string) error
	Remove(name string) error
	Chmod(name string, mode fs.FileMode) error
	// Lchown and Lchtimes change a symbolic link itself.
	Lchown(name string, uid, gid int) error
	Lchtimes(name string, atime, mtime time.Time) error
}

// A File is a recovered file that is being written.
type File interface {
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
}

// A rescue is one file on its way to the destination.
type rescue struct {
	file  *wire.DivergedFile
	name  string
	under string      // the directory that stands for the grid's root
	to    Destination // nil if it is only listed
	out   File
	err   error // why it was not recovered

	attrErr error // why it, or a directory above it, lacks some attributes

	partial string // out's name until it is whole, so that a killed command leaves nothing that looks recovered

	// A file's first bytes wait for finish, so that small files are saved many at once.
	first       []byte
	firstOffset uint64
}

func (r *rescue) write(offset uint64, chunk *wire.Chunk) {
	switch {
	case r.err != nil || r.to == nil:
	case wire.Checksum(0, chunk.Data) != chunk.Checksum:
		r.err = wire.Errorf(wire.Damaged, "its bytes changed on the way")
	case r.first == nil:
		r.first, r.firstOffset = chunk.Data, offset
	default:
		if r.err = r.create(); r.err == nil {
			r.err = writeSyncing(r.out, chunk.Data, int64(offset))
		}
	}
}

// writeSyncing allows for a file on the grid, which takes only so many separate writes between syncs.
func writeSyncing(out File, data []byte, offset int64) error {
	_, err := out.WriteAt(data, offset)
	if errors.Is(err, wire.TooLarge) && out.Sync() == nil {
		_, err = out.WriteAt(data, offset)
	}
	return err
}

// create makes the file and writes its first bytes, unless that has been done.
func (r *rescue) create() error {
	if r.out != nil {
		return nil
	}
	if err := r.to.MkdirAll(path.Dir(r.name), 0o755); err != nil {
		return err
	}
	r.partial = path.Join(path.Dir(r.name), ".twinfs-partial-"+rand.Text())
	out, err := r.to.Create(r.partial)
	if err != nil {
		return err
	}
	r.out = out
	_, err = out.WriteAt(r.first, int64(r.firstOffset))
	return err
}

func (r *rescue) finish() Item {
	if r.err == nil && r.to != nil {
		r.err = r.complete()
	}
	if r.out != nil {
		r.err = r.keep(errors.Join(r.err, r.out.Close()))
	}
	if r.to != nil && len(r.file.Dirs) > 0 {
		r.attrErr = cmp.Or(r.attrErr, r.guardAll())
	}
	attr := r.file.Attr
	item := Item{Change: strings.ToLower(r.file.Change.String()), Path: string(r.file.Path), Size: attr.Size, UID: attr.Uid, contents: contentsOf(r.file)}
	item.FormerOwner, item.FormerGroup = r.file.FormerOwner, r.file.FormerGroup
	item.GridPath, item.Differs = string(r.file.GridPath), strings.Join(r.file.Differs, ", ")
	item.Recovered = r.to != nil && r.err == nil
	if err := cmp.Or(r.err, r.attrErr); err != nil {
		item.Error = err.Error()
	}
	return item
}

// keep gives the file its name, unless it has failed. Whole contents are worth keeping without their attributes.
func (r *rescue) keep(err error) error {
	if err == nil {
		r.attrErr = r.setAttributes(r.partial)
		if err = r.to.Rename(r.partial, r.name); err == nil {
			return nil
		}
	}
	return errors.Join(err, r.to.Remove(r.partial))
}

func (r *rescue) complete() error {
	switch r.file.Attr.Mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
		return r.to.MkdirAll(r.name, 0o755)
	case syscall.S_IFLNK:
		if err := r.to.MkdirAll(path.Dir(r.name), 0o755); err != nil {
			return err
		}
		if err := r.to.Symlink(string(r.file.Target), r.name); err != nil {
			return err
		}
		r.attrErr = r.setAttributes(r.name)
		return nil
	}
	if err := r.create(); err != nil {
		return err
	}
	return errors.Join(r.out.Truncate(int64(r.file.Attr.Size)), r.out.Sync())
}

// setAttributes leaves a file private if it cannot be given to its owner, as at their quota.
func (r *rescue) setAttributes(name string) error {
	attr := r.file.Attr
	err := r.chown(name, attr)
	if err == nil && attr.Mode&syscall.S_IFMT != syscall.S_IFLNK {
		err = r.to.Chmod(name, fs.FileMode(attr.Mode).Perm())
	}
	return errors.Join(err, r.to.Lchtimes(name, time.Unix(0, attr.Atime), time.Unix(0, attr.Mtime)))
}

// chown allows for a user who is not root, and so cannot give a file away.
func (r *rescue) chown(name string, attr *wire.Attr) error {
	if err := r.to.Lchown(name, int(attr.GetUid()), int(attr.GetGid())); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// guardAll goes on past a failure, and returns the first.
func (r *rescue) guardAll() (err error) {
	name, made := path.Join(r.under, strings.TrimPrefix(string(r.file.Dirs[0].Path), "/")), false
	for _, dir := range r.file.Dirs {
		if !made {
			failure := r.to.MkdirAll(name, 0o755)
			err, made = cmp.Or(err, failure), failure == nil
		}
		if made {
			err = cmp.Or(err, r.guard(name, dir))
		}
		name = path.Dir(name)
	}
	return err
}

// guard gives a directory its old owner and mode. Its owner keeps every right, since more files may follow.
func (r *rescue) guard(name string, dir *wire.DivergedFile) error {
	mode := fs.FileMode(dir.Attr.GetMode()).Perm() | 0o700
	if dir.Attr.GetMode()&syscall.S_ISVTX != 0 {
		mode |= fs.ModeSticky
	}
	return errors.Join(r.chown(name, dir.Attr), r.to.Chmod(name, mode))
}
