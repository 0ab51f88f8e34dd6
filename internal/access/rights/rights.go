// Package rights changes who may use the files of a tree: it is chmod, chgrp and setfacl, and shares.
//
// Invariants:
//   - It sends only the changes that those programs would, so the servers allow it no more than them.
//   - A new mode or ACL is set only if the file still has the one that it was worked out from.
//   - A share gives rights to the one whom it names, and to nobody else. Removing it gives nobody any.
//   - A share's mark is saved before the first ACL changes, and removed after the last. So any run can be repeated.
//
// Why it is built this way:
//   - journal/560-sharing-by-plain-acls.md
package rights

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
)

// A Change works on one file, and reports whether that is different afterwards.
type Change func(context.Context, *client.Entry) (changed bool, err error)

// A Tally counts the files that a run has come to. It may be read meanwhile.
type Tally struct {
	Changed, Unchanged, Failed atomic.Int64
	// Warn hears of each failure, from many goroutines.
	Warn func(error)
}

// Done returns how many files the run has dealt with.
func (t *Tally) Done() int64 { return t.Changed.Load() + t.Unchanged.Load() + t.Failed.Load() }

// Fail counts a failure, and warns of it.
func (t *Tally) Fail(_ *client.Entry, err error) {
	t.Failed.Add(1)
	t.Warn(err)
}

// maxOvertaken is how often a change begins again, if others keep changing the same file's rights.
const maxOvertaken = 32

func (t *Tally) apply(ctx context.Context, e *client.Entry, change Change) error {
	changed, err := untilUndisturbed(ctx, e, change)
	if err == nil && changed {
		t.Changed.Add(1)
	} else if err == nil {
		t.Unchanged.Add(1)
	}
	return err
}

func untilUndisturbed(ctx context.Context, e *client.Entry, change Change) (changed bool, err error) {
	for tries := 1; ; tries++ {
		if changed, err = change(ctx, e); !errors.Is(err, client.ErrChanged) || tries == maxOvertaken {
			return changed, err
		}
		if e, err = e.Again(ctx); err != nil {
			return false, err
		}
	}
}

// Apply makes a change to a file and, if recursive, to all below it. It goes on past the failures that it tallies.
func Apply(ctx context.Context, top *client.Entry, recursive bool, change Change, tally *Tally) error {
	var visit, below client.Visitor
	visit = func(ctx context.Context, e *client.Entry) (client.Visitor, error) {
		return below, tally.apply(ctx, e, change)
	}
	if recursive {
		below = visit
	}
	return top.Visit(ctx, visit, tally.Fail)
}

// Chgrp gives files a group, by the grid's number. A symbolic link is changed itself.
func Chgrp(gid uint32) Change {
	return func(ctx context.Context, e *client.Entry) (bool, error) {
		return uint32(e.Info().GID()) != gid, e.SetAttrs(ctx, client.Attrs{GID: &gid})
	}
}

func isSymlink(e *client.Entry) bool { return e.Info().Type() == fs.ModeSymlink }

// acls are a file's two lists. The first is never nil: it may just say what the mode does.
type acls struct{ access, defaults acl.List }

func readACLs(ctx context.Context, e *client.Entry) (a acls, err error) {
	if a.access, err = parseACL(e.FoundACL(ctx)); a.access == nil {
		a.access = acl.OfMode(uint32(e.Info().Mode().Perm()))
	}
	if err == nil && e.Info().IsDir() {
		a.defaults, err = parseACL(e.Xattr(ctx, acl.DefaultXattr))
	}
	return a, err
}

// parseACL takes the answer to a question about one. It returns nil if the file has none.
func parseACL(value []byte, err error) (acl.List, error) {
	if errors.Is(err, syscall.ENODATA) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return acl.Parse(value)
}

// readXattr returns nil for an attribute that the file lacks.
func readXattr(ctx context.Context, e *client.Entry, name string) ([]byte, error) {
	value, err := e.Xattr(ctx, name)
	if errors.Is(err, syscall.ENODATA) {
		return nil, nil
	}
	return value, err
}

// rewriteACLs is a Change that sets those of a file's lists that edit alters. Edit must not change them in place.
func rewriteACLs(ctx context.Context, e *client.Entry, edit func(acls) (acls, error)) (changed bool, err error) {
	if isSymlink(e) {
		return false, nil
	}
	was, err := readACLs(ctx, e)
	if err != nil {
		return false, err
	}
	now, err := edit(was)
	if err != nil {
		return false, &fs.PathError{Op: "setfacl", Path: e.Path(), Err: err}
	}
	swap := func(name string, was, now acl.List) {
		if err == nil && !slices.Equal(was, now) {
			changed, err = true, e.SwapXattr(ctx, name, xattrOf(was), xattrOf(now))
		}
	}
	swap(acl.AccessXattr, was.access, now.access)
	swap(acl.DefaultXattr, was.defaults, now.defaults)
	return changed, err
}

func xattrOf(l acl.List) []byte {
	if len(l) == 0 {
		return nil
	}
	return l.Xattr()
}
