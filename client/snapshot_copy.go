package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
)

// Stored bytes belong to one file. So a file that has been moved out of a restored tree, and may be
// in use there, can come back only as a copy. The copy has the old owner only if the caller may give it that.

const copiedAtOnce = 16

func (r *snapshotRestore) inSnapshot(below string) string {
	return path.Join(SnapshotsDir, r.snapshot, below)
}

// copyAll copies the paths that a restore of root has listed.
func (r *snapshotRestore) copyAll(ctx context.Context, moved [][]byte, root string) error {
	dirs := make([]*Info, len(moved))
	var copying errgroup.Group
	copying.SetLimit(copiedAtOnce)
	for i, below := range moved {
		copying.Go(func() error {
			switch then, err := r.top.Lstat(ctx, r.inSnapshot(string(below))); {
			case err != nil:
				r.note(string(below), err)
			case then.IsDir():
				dirs[i] = then
			case !r.isCopied(ctx, string(below), then):
				r.note(string(below), r.copyFile(ctx, string(below), then))
			}
			return ctx.Err()
		})
	}
	err := copying.Wait()
	for i, then := range dirs {
		if err == nil && then != nil {
			err = r.copyDir(ctx, string(moved[i]), then, root)
		}
	}
	return err
}

// note counts the outcome of one copy.
func (r *snapshotRestore) note(below string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.done.Changed++
		return
	}
	r.done.Left++
	r.explain(below, fmt.Errorf("it has been moved, and could not be copied back: %w", err))
}

// copyDir makes a directory that can stand in for the old one, and restores into that. It may lie above root.
func (r *snapshotRestore) copyDir(ctx context.Context, below string, then *Info, root string) error {
	like, err := r.describeCopy(ctx, below, then)
	mode := *like.Attrs.Mode
	// Root needs no rights to fill it, and the primary would refuse root a directory that is more open than the old one.
	if mode&0o700 != 0o700 && r.top.CheckOwner(ctx, new(uint32(0)), nil) != nil {
		like.Attrs.Mode = new(mode | 0o700)
	}
	if err == nil {
		_, err = r.top.Make(ctx, below, like)
	}
	if r.note(below, err); err != nil {
		return ctx.Err()
	}
	if !strings.HasPrefix(root, below+"/") {
		root = below
	}
	if err = r.restore(ctx, root); err == nil && mode != *like.Attrs.Mode {
		err = r.top.Chmod(ctx, below, mode)
	}
	return err
}

func (r *snapshotRestore) copyFile(ctx context.Context, below string, then *Info) error {
	like, err := r.describeCopy(ctx, below, then)
	if err != nil {
		return err
	}
	finish := func() (*Entry, error) { return r.top.Make(ctx, below, like) }
	if then.Mode().IsRegular() {
		u, err := r.top.Upload(ctx, below, like)
		if err != nil {
			return err
		}
		defer u.Abort()
		if err := r.readSparse(ctx, r.inSnapshot(below), u, u.Skip); err != nil {
			return err
		}
		finish = u.Commit
	}
	if err := r.top.Remove(ctx, below); err != nil && !absent(err) { // which goes to the trash or the safety net
		return err
	}
	_, err = finish()
	return err
}

// describeCopy gives a copy all of the old file's attributes that the caller may set. Another group gets none of the old one's rights.
func (r *snapshotRestore) describeCopy(ctx context.Context, below string, then *Info) (like NewFile, err error) {
	source, mode, uid, gid := r.inSnapshot(below), then.Mode(), uint32(then.UID()), uint32(then.GID())
	like = NewFile{Mode: mode, Device: then.Device(), Attrs: Attrs{AccessTime: then.AccessTime(), ModTime: then.ModTime()}}
	if r.top.CheckOwner(ctx, &uid, nil) == nil {
		like.Attrs.UID = &uid
	}
	if r.top.CheckOwner(ctx, nil, &gid) == nil {
		like.Attrs.GID = &gid
	} else {
		mode = mode&^(0o070|fs.ModeSetgid) | mode&0o007<<3
	}
	if mode.Type() == fs.ModeSymlink {
		like.Target, err = r.top.Readlink(ctx, source)
		return like, err
	}
	like.Attrs.Mode, like.Xattrs, like.RemoveXattrs = &mode, map[string][]byte{}, []string{acl.AccessXattr}
	names, err := r.top.ListXattr(ctx, source)
	for _, name := range names {
		if err == nil && (strings.HasPrefix(name, "user.") || name == acl.DefaultXattr || name == acl.AccessXattr && like.Attrs.GID != nil) {
			like.Xattrs[name], err = r.top.GetXattr(ctx, source, name)
		}
	}
	return like, err
}

// isCopied reports whether an earlier restore has made the copy already.
func (r *snapshotRestore) isCopied(ctx context.Context, below string, then *Info) bool {
	now, err := r.top.Lstat(ctx, below)
	if err != nil || now.Mode() != then.Mode() || now.Size() != then.Size() || !now.ModTime().Equal(then.ModTime()) {
		return false
	}
	was, err := r.fingerprint(ctx, r.inSnapshot(below), then)
	is, unread := r.fingerprint(ctx, below, now)
	return cmp.Or(err, unread) == nil && was == is
}

func (r *snapshotRestore) fingerprint(ctx context.Context, name string, info *Info) (string, error) {
	if info.Type() == fs.ModeSymlink {
		return r.top.Readlink(ctx, name)
	} else if !info.Mode().IsRegular() {
		return fmt.Sprint(info.Device()), nil
	}
	sum := sha256.New()
	err := r.readSparse(ctx, name, sum, func(length int64) error { _, err := fmt.Fprint(sum, sum.Sum(nil), length); return err })
	return string(sum.Sum(nil)), err
}

// readSparse writes out a file's data in order, and gives skip the length of each hole.
func (r *snapshotRestore) readSparse(ctx context.Context, name string, data io.Writer, skip func(int64) error) error {
	f, err := r.top.Open(ctx, name)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	for at := int64(0); err == nil && at < info.Size(); {
		var start, end int64
		if start, end, err = f.NextData(at); errors.Is(err, io.EOF) {
			return skip(info.Size() - at)
		} else if err == nil {
			err = skip(start - at)
		}
		if err == nil {
			_, err = io.CopyN(data, io.NewSectionReader(f, start, end-start), end-start)
		}
		at = end
	}
	return err
}
