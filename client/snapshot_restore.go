package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// splitAtSnapshot divides the names of an absolute path that leads through SnapshotsDir. The snapshot is empty if it ends there.
func splitAtSnapshot(names []string) (top, snapshot string, below []string, ok bool) {
	i := slices.Index(names, SnapshotsDir)
	if i < 0 {
		return "", "", nil, false
	}
	if rest := names[i+1:]; len(rest) > 0 {
		snapshot, below = rest[0], rest[1:]
	}
	return "/" + strings.Join(names[:i], "/"), snapshot, below, true
}

// nearestDir returns the last directory that a path reaches, and the names after it, which need not exist or be open to the caller.
// A final symbolic link is not followed.
func (d *Dir) nearestDir(ctx context.Context, name string) (dir *Dir, rest []string, err error) {
	for follow := false; ; follow = true {
		at, err := d.walk(ctx, name, follow)
		if err == nil && at.kind == syscall.S_IFDIR {
			return &at.Dir, rest, nil
		}
		parent, last := path.Split(strings.TrimRight(name, "/"))
		blocked := errors.Is(err, wire.NotFound) || errors.Is(err, wire.NotDirectory) || errors.Is(err, wire.AccessDenied)
		if err != nil && (!blocked || !wire.PlainName([]byte(last))) {
			return nil, nil, err
		}
		if name, rest = parent, slices.Insert(rest, 0, last); name == "" {
			name = "."
		}
		if len(rest) > maxMissingNames {
			return nil, nil, wire.NameTooLong
		}
	}
}

// maxMissingNames bounds the walks of nearestDir, each of which may send the whole path.
const maxMissingNames = 256

// A SnapshotPath is a place in a project, whether or not anything is there now.
type SnapshotPath struct {
	Project  *ProjectSnapshots
	Below    string // the path from the project's top, which is "."
	Snapshot string // through which the place was named, if any
}

// In returns the place's path in a snapshot.
func (p *SnapshotPath) In(snapshot string) string {
	return path.Join(p.Project.Path, SnapshotsDir, snapshot, p.Below)
}

// Now returns the place's path in the present.
func (p *SnapshotPath) Now() string { return path.Join(p.Project.Path, p.Below) }

// SnapshotPath finds the project whose snapshots may have a path, or returns nil if there is none.
// The path need not exist, and may lead through a snapshot.
func (d *Dir) SnapshotPath(ctx context.Context, name string) (p *SnapshotPath, err error) {
	defer d.describe(ctx, &err, "snapshots of", name)
	return d.snapshotPath(ctx, name)
}

func (d *Dir) snapshotPath(ctx context.Context, name string) (*SnapshotPath, error) {
	dir, rest, err := d.nearestDir(ctx, name)
	if err != nil {
		return nil, err
	}
	p, names := new(SnapshotPath), slices.Concat(dir.names, rest)
	if top, snapshot, below, _ := splitAtSnapshot(names); dir.ref.Snapshot != 0 {
		if dir, err = d.openDir(ctx, top); err != nil {
			return nil, err
		}
		p.Snapshot, names = snapshot, slices.Concat(dir.names, below)
	}
	if p.Project, err = dir.snapshots(ctx); p.Project == nil {
		return nil, err
	}
	top := strings.FieldsFunc(p.Project.Path, func(r rune) bool { return r == '/' })
	if p.Project.Path == "" || len(top) > len(names) || !slices.Equal(top, names[:len(top)]) {
		return nil, wire.Errorf(wire.Changed, "its project has just been moved; try again")
	}
	p.Below = path.Join(".", path.Join(names[len(top):]...))
	return p, nil
}

// SnapshotRestored is what [Dir.RestoreSnapshot] has done.
type SnapshotRestored struct {
	Changed   int64           // files and directories that were put back
	Left      int64           // those that could not be
	FirstLeft []*fs.PathError // why, for some of those
}

// ErrPartlyRestored means that a restore ran to its end, but had to leave some files as they are.
var ErrPartlyRestored = errors.New("some files could not be put back")

// RestoreSnapshot puts a file or a tree back as a snapshot has it. It only adds and replaces: names that the snapshot lacks
// are left alone, and what is replaced is kept for seven days. What was deleted, or overwritten where it lies, comes back
// with no copying, and a project's owner can do that for anyone. A file that has since been moved, linked or given other
// permissions is copied back with the caller's own rights, and is the caller's unless a project's owner's copy can be proven. No directory is made more open than it is.
// If the path leads through a snapshot, that one need not be named again. If the call is interrupted, call it again.
func (d *Dir) RestoreSnapshot(ctx context.Context, name, snapshot string) (done SnapshotRestored, err error) {
	defer d.describe(ctx, &err, "restore", name)
	p, err := d.toChange().snapshotPath(ctx, name)
	switch {
	case err != nil:
		return done, err
	case p == nil:
		return done, wire.Errorf(wire.Invalid, "it is in no project, so no snapshot has it")
	case snapshot == "" && p.Snapshot == "":
		return done, wire.Errorf(wire.Invalid, "no snapshot is named")
	case snapshot == "":
		snapshot = p.Snapshot
	case p.Snapshot != "" && p.Snapshot != snapshot:
		return done, wire.Errorf(wire.Invalid, "the path is in the snapshot %q, and not in %q", p.Snapshot, snapshot)
	}
	top, err := d.toChange().openDir(ctx, p.Project.Path)
	if err != nil {
		return done, err
	}
	r := snapshotRestore{top: top.WithoutSymlinks().Recoverable(), snapshot: snapshot, onlyAdds: d.onlyAdds}
	if err = r.restore(ctx, p.Below); err == nil && r.done.Left > 0 {
		err = ErrPartlyRestored
	}
	return r.done, err
}

// A snapshotRestore is one call of RestoreSnapshot. Its paths are from the project's top.
type snapshotRestore struct {
	top      *Dir
	snapshot string
	onlyAdds bool

	mu   sync.Mutex // guards done while files are being copied
	done SnapshotRestored
}

// restore has the primary put back what it can at a path, and then copies the rest.
func (r *snapshotRestore) restore(ctx context.Context, below string) (err error) {
	var names [][]byte
	var copies []*wire.SnapshotCopy
	for one := range strings.SplitSeq(below, "/") {
		if one != "." {
			names = append(names, []byte(one))
		}
	}
	var sum *wire.Restored
	var short error // of a step that was made, though some of its files lack a copy
	for more, continues := true, false; more && err == nil; continues = true {
		var reply *wire.Reply
		step := &wire.SnapshotRestore{Dir: r.top.ref, Snapshot: []byte(r.snapshot), Names: names, Continues: continues, Copies: true, OnlyAdds: r.onlyAdds}
		reply, err = r.top.client.do(ctx, &wire.Request{Op: &wire.Request_SnapshotRestore{SnapshotRestore: step}})
		if more = reply.GetMore(); reply.GetRestored() != nil {
			sum, copies = reply.Restored, append(copies, reply.Restored.Copies...)
			if errors.Is(err, ErrUnknownOutcome) {
				short, err = err, nil
			}
		}
	}
	r.done.Changed += int64(sum.GetChanged())
	r.done.Left += int64(sum.GetLeft())
	for _, left := range sum.GetFirstLeft() {
		r.explain(string(left.Path), left.Why.Err())
	}
	if err != nil {
		return err
	}
	return cmp.Or(r.copyAll(ctx, copies), short)
}

// maxExplained bounds SnapshotRestored.FirstLeft.
const maxExplained = 32

func (r *snapshotRestore) explain(below string, why error) {
	if len(r.done.FirstLeft) < maxExplained {
		r.done.FirstLeft = append(r.done.FirstLeft, &fs.PathError{Op: "restore", Path: path.Join(r.top.Path(), below), Err: why})
	}
}
