package client

import (
	"bytes"
	"context"
	"errors"
	"path"
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/base/parallel"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Visitor works on one file of a tree. For a directory it returns the Visitor of the entries, even
// with an error, or nil to leave them out.
type Visitor func(ctx context.Context, e *Entry) (entries Visitor, err error)

// Find is Lookup for a file that is to be changed. It follows a final symbolic link if it is told to, and takes no stale answer.
func (d *Dir) Find(ctx context.Context, name string, follow bool) (e *Entry, err error) {
	defer d.describe(ctx, &err, "stat", name)
	at, err := d.toChange().walk(ctx, name, follow)
	if err != nil {
		return nil, err
	}
	at.changing = true
	return (&Entry{at: *at, info: &Info{name: path.Base(name)}}).again(ctx)
}

// Path returns the absolute path by which the file was found, with no symbolic links on the way.
func (e *Entry) Path() string { return e.at.Path() }

// Again returns the same file, as if it had been found now.
func (e *Entry) Again(ctx context.Context) (now *Entry, err error) {
	defer e.describe(ctx, &err, "stat")
	return e.again(ctx)
}

func (e *Entry) again(ctx context.Context) (*Entry, error) {
	reply, err := e.at.read(ctx, &wire.Request{Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: e.at.ref}}})
	if err != nil {
		return nil, err
	}
	return &Entry{at: e.at, info: &Info{name: e.info.name, attr: reply.Attr, stale: e.at.stale || reply.Stale}}, nil
}

// SwapMode sets the file's [Info.PermissionBits]. It fails with ErrChanged if they are no longer those of its Info.
func (e *Entry) SwapMode(ctx context.Context, bits uint32) error {
	set := &wire.SetAttr{File: e.at.ref, Change: &wire.AttrChange{Mode: &bits}, WasMode: new(e.info.attr.Mode)}
	return e.change(ctx, "chmod", &wire.Request{Op: &wire.Request_SetAttr{SetAttr: set}})
}

// SwapXattr sets an extended attribute, or removes it if value is empty. It fails with ErrChanged unless the attribute is as was
// says, which is empty for none. A file with no access ACL counts as having the one that says what its mode does.
func (e *Entry) SwapXattr(ctx context.Context, attribute string, was, value []byte) error {
	set := &wire.SetXattr{File: e.at.ref, Name: []byte(attribute), Value: bytes.Clone(value), Remove: len(value) == 0, Was: append([]byte{}, was...)}
	return e.change(ctx, "setxattr", &wire.Request{Op: &wire.Request_SetXattr{SetXattr: set}})
}

// Visit calls visit for the file, and goes on down the tree, hundreds of files at a time. A directory is visited before it is
// listed. No symbolic link is followed, and a file that is removed meanwhile is passed over.
//
// A failure that concerns one file goes to failed, which may be called from many goroutines. Any other ends the work, and is returned.
func (e *Entry) Visit(ctx context.Context, visit Visitor, failed func(*Entry, error)) error {
	work, fail, outcome := inSteps(ctx)
	defer fail(nil)
	(&tour{workers: parallel.New(), fail: fail, failed: failed}).tree(work, e, visit)
	return outcome()
}

// A tour is one call of Visit.
type tour struct {
	workers *parallel.Group
	fail    context.CancelCauseFunc
	failed  func(*Entry, error)
}

// ofOneFile are the failures after which the next file may fare better.
var ofOneFile = []error{
	wire.AccessDenied, wire.NotPermitted, wire.Invalid, wire.NotSupported, wire.NoSpace, wire.OverQuota, wire.TooLarge, wire.Changed, wire.Damaged,
	wire.Immutable,
}

func (t *tour) check(ctx context.Context, e *Entry, err error) {
	switch {
	case err == nil, vanished(err), ctx.Err() != nil:
	case slices.ContainsFunc(ofOneFile, func(kind error) bool { return errors.Is(err, kind) }):
		t.failed(e, err)
	default:
		t.fail(err)
	}
}

func (t *tour) tree(ctx context.Context, e *Entry, visit Visitor) {
	entries, err := visit(ctx, e)
	if t.check(ctx, e, err); entries != nil && e.info.IsDir() {
		err = t.contents(ctx, e, entries)
		e.describe(ctx, &err, "readdir")
		t.check(ctx, e, err)
	}
}

func (t *tour) contents(ctx context.Context, dir *Entry, visit Visitor) error {
	var children sync.WaitGroup
	defer children.Wait()
	for l := (listing{at: new(dir.at)}); ctx.Err() == nil; {
		info, err := l.next(ctx)
		switch {
		case info == nil:
			return err
		case info.nameOnly():
			return wire.AccessDenied
		}
		child := dir.at.Entry(info)
		child.at.changing = dir.at.changing
		if work := func() { t.tree(ctx, child, visit) }; info.IsDir() {
			t.workers.Branch(&children, work)
		} else {
			t.workers.Leaf(ctx, &children, 1, work)
		}
	}
	return nil
}
