package treecopy

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
)

type localSide struct{ *Options }

func (s localSide) openDir(ctx context.Context, path string) (dir, error) {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	f, err := s.newFile(fd, path)
	if err != nil {
		return nil, err
	}
	d := localDir{self: f}
	d.fullPath, _ = os.Readlink(f.procPath())
	if same, _ := d.isAtItsPath(ctx); !same { // as if the user may not search what is above the working directory
		d.fullPath = ""
	}
	return d, nil
}

func (localSide) resolve(_ context.Context, path string) (string, error) {
	// The kernel goes first, as only it knows which links are not to be followed.
	if _, err := os.Stat(path); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

type localDir struct {
	self     *localFile
	fullPath string // empty unless it is from openDir, and could be reached from the root then
}

func (d localDir) isAtItsPath(context.Context) (bool, error) {
	if d.fullPath == "" {
		return true, nil
	}
	var s unix.Stat_t
	if err := unix.Stat(d.fullPath, &s); err != nil {
		return false, d.self.failure("stat", err)
	}
	return localInfo("", &s).id == d.self.stat.id, nil
}

func (d localDir) pathOf(name string) string { return strings.TrimRight(d.self.path, "/") + "/" + name }

func (d localDir) failure(op, name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op, Path: strings.TrimPrefix(d.pathOf(name), "./"), Err: err}
}

func (d localDir) list(context.Context) iter.Seq2[*info, error] {
	return func(yield func(*info, error) bool) {
		names, err := d.names()
		if err != nil {
			yield(nil, err)
			return
		}
		for _, name := range names {
			var s unix.Stat_t
			switch err := unix.Fstatat(d.self.fd, name, &s, unix.AT_SYMLINK_NOFOLLOW); {
			case errors.Is(err, unix.ENOENT):
				if err := d.self.checkFlag(d.self.fd); err != nil {
					yield(nil, err)
					return
				}
			case err != nil:
				yield(nil, d.failure("lstat", name, err))
				return
			case !yield(localInfo(name, &s), nil):
				return
			}
		}
		if err := d.self.checkFlag(d.self.fd); err != nil {
			yield(nil, err)
		}
	}
}

func (d localDir) names() ([]string, error) {
	fd, err := unix.Openat(d.self.fd, ".", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, d.self.failure("readdir", err)
	}
	f := os.NewFile(uintptr(fd), d.self.path)
	defer f.Close()
	names, err := f.Readdirnames(0)
	slices.Sort(names)
	return names, cmp.Or(d.self.failure("readdir", err), d.self.checkFlag(fd))
}

func (d localDir) find(_ context.Context, name string) (file, error) {
	f, err := d.open(name, unix.O_PATH)
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (d localDir) open(name string, flags int) (*localFile, error) {
	fd, err := unix.Openat(d.self.fd, name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, d.failure("open", name, err)
	}
	return d.self.side.newFile(fd, d.pathOf(name))
}

func (d localDir) listed(ctx context.Context, seen *info) (file, error) {
	return d.find(ctx, seen.name)
}

func (d localDir) refuses(_ context.Context, want attrs) (refused Properties, err error) {
	if os.Geteuid() == 0 {
		return 0, nil
	}
	if want.uid != nil && int(*want.uid) != os.Geteuid() {
		refused |= Owner
	}
	groups, err := os.Getgroups()
	groups = append(groups, os.Getegid())
	if d.self.stat.mode&fs.ModeSetgid != 0 {
		groups = append(groups, int(d.self.stat.gid))
	}
	if want.gid != nil && !slices.Contains(groups, int(*want.gid)) {
		refused |= Group
	}
	return refused, err
}

func (localDir) maxRanges() int { return 1 << 22 } // the list of them takes 64 MiB

// put works under another name, and syncs before it renames: otherwise a power
// cut could leave the right name, size and time on a file with no contents.
func (d localDir) put(ctx context.Context, name string, n newFile) (_ file, err error) {
	if n.replace == client.Overwrite {
		if n.attrs, err = d.toOverwrite(ctx, name, n.attrs); err != nil {
			return nil, err
		}
	}
	partial := partialName(rand.Text())
	f, err := d.create(partial, n)
	if err != nil {
		return nil, d.failure("create", name, errors.Unwrap(err))
	}
	f.path = d.pathOf(name)
	if err := cmp.Or(fillLocal(ctx, f, n), ctx.Err()); err != nil {
		f.close()
		unix.Unlinkat(d.self.fd, partial, 0)
		return nil, err
	}
	if err := d.publish(partial, name); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

// toOverwrite returns the attributes that a file would be left with if it were written to.
func (d localDir) toOverwrite(ctx context.Context, name string, times attrs) (attrs, error) {
	old, err := d.open(name, unix.O_PATH)
	if err != nil {
		return attrs{}, err
	}
	defer old.close()
	if !old.stat.mode.IsRegular() {
		return attrs{}, d.failure("create", name, errChanged)
	}
	if err := unix.Access(old.procPath(), unix.W_OK); err != nil {
		return attrs{}, old.failure("create", err)
	}
	want, err := attrsOf(ctx, old)
	if err != nil {
		return attrs{}, err
	}
	want.mode, want.atime, want.mtime = want.mode.Perm(), times.atime, times.mtime
	delete(want.xattrs, capabilityXattr)
	if refused, err := d.refuses(ctx, want); err != nil || refused != 0 {
		return attrs{}, cmp.Or(err, fmt.Errorf("a new %s could not have the owner and group of the old one; remove that first", old.path))
	}
	return want, nil
}

// create makes an empty file that only the caller can use. Its error is an *fs.PathError.
func (d localDir) create(name string, n newFile) (*localFile, error) {
	var err error
	switch n.kind {
	case 0:
		return d.open(name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	case fs.ModeSymlink:
		err = unix.Symlinkat(n.target, d.self.fd, name)
	default:
		err = unix.Mknodat(d.self.fd, name, unixType(n.kind)|0o600, int(n.device))
	}
	if err != nil {
		return nil, d.failure("create", name, err)
	}
	f, err := d.open(name, unix.O_PATH)
	// Whoever else may write the directory could have put a link to another file there.
	if err == nil && (f.stat.mode.Type() != n.kind || f.stat.links != 1) {
		f.close()
		return nil, d.failure("create", name, errChanged)
	}
	return f, err
}

func fillLocal(ctx context.Context, f *localFile, n newFile) error {
	if n.fill != nil {
		w := &localSink{file: f}
		if err := n.fill(w); err != nil {
			return err
		}
		if err := f.failure("truncate", unix.Ftruncate(f.fd, w.size)); err != nil {
			return err
		}
	}
	f.stat.mtime = n.attrs.mtime.Add(1) // writing has changed it, so it must be set
	if err := update(ctx, f, n.attrs); err != nil || n.fill == nil {
		return err
	}
	return f.failure("sync", unix.Fsync(f.fd))
}

type localSink struct {
	file *localFile
	size int64
}

func (w *localSink) Write(p []byte) (written int, err error) {
	for written < len(p) {
		n, err := unix.Pwrite(w.file.fd, p[written:], w.size)
		if err != nil {
			return written, w.file.failure("write", err)
		} else if n == 0 {
			return written, io.ErrShortWrite
		}
		written, w.size = written+n, w.size+int64(n)
	}
	return written, nil
}

func (w *localSink) Skip(length int64) error {
	w.size += length
	return nil
}

func (d localDir) publish(partial, name string) error {
	err := unix.Renameat(d.self.fd, partial, d.self.fd, name)
	if err != nil {
		unix.Unlinkat(d.self.fd, partial, 0)
	}
	return d.failure("create", name, err)
}

func (d localDir) link(_ context.Context, to fileRef, name string, replace bool) error {
	fd, err := unix.Open(to.path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return &fs.PathError{Op: "link", Path: to.path, Err: err}
	}
	f, err := d.self.side.newFile(fd, to.path)
	if err != nil {
		return err
	}
	defer f.close()
	if f.stat.id != to.id {
		return f.failure("link", errChanged)
	}
	first := name
	if replace {
		first = partialName(rand.Text())
	}
	if err := unix.Linkat(unix.AT_FDCWD, f.procPath(), d.self.fd, first, unix.AT_SYMLINK_FOLLOW); err != nil || !replace {
		return d.failure("link", name, err)
	}
	return d.publish(first, name)
}

// mkdir's mark is an empty file, as not every file system has extended attributes.
func (d localDir) mkdir(_ context.Context, name string, mode fs.FileMode, mark string) (file, error) {
	if err := unix.Mkdirat(d.self.fd, name, unixBits(mode)); err != nil {
		return nil, d.failure("mkdir", name, err)
	}
	f, err := d.open(name, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	if mark != "" {
		marker, err := localDir{self: f}.open(markPrefix+mark, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
		if err != nil {
			f.close()
			return nil, err
		}
		marker.close()
	}
	return f, nil
}

func (d localDir) hasMark(_ context.Context, mark string) bool {
	return unix.Fstatat(d.self.fd, markPrefix+mark, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW) == nil
}

func (d localDir) unmark(ctx context.Context, mark string) error {
	return d.remove(ctx, markPrefix+mark)
}

func (d localDir) remove(_ context.Context, name string) error {
	err := unix.Unlinkat(d.self.fd, name, 0)
	if errors.Is(err, unix.EISDIR) {
		err = unix.Unlinkat(d.self.fd, name, unix.AT_REMOVEDIR)
	}
	return d.failure("remove", name, err)
}

func (d localDir) removeAll(_ context.Context, name string) error {
	err := os.RemoveAll(d.self.procPath() + "/" + name)
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		err = errno
	}
	return d.failure("remove", name, err)
}

func (d localDir) close() { d.self.close() }
