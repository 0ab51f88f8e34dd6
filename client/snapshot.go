package client

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// SnapshotsDir is a name in a project's top that no listing shows. It has a directory for each
// of the project's snapshots, which is read like any other: "/lhc/.twinfs-snapshots/paper/notes.txt".
const SnapshotsDir = wire.SnapshotsDir

// ErrInSnapshot is the refusal of any change in a snapshot. It matches syscall.EROFS and [fs.ErrPermission],
// but not [ErrReadOnly], which would be worth trying again.
var ErrInSnapshot error = inSnapshotError{}

type inSnapshotError struct{}

func (inSnapshotError) Error() string {
	return "a snapshot is read-only; copy or restore its files to change them"
}
func (inSnapshotError) Unwrap() []error { return []error{wire.NotPermitted, syscall.EROFS} }

func refuseSnapshots(changed ...*wire.Ref) error {
	for _, ref := range changed {
		if ref.GetSnapshot() != 0 {
			return ErrInSnapshot
		}
	}
	return nil
}

// A Snapshot is a project as it was at one moment.
type Snapshot struct {
	Name         string
	Taken        time.Time
	By           int       // a uid
	Scheduled    bool      // a schedule took it, and deletes it when its lock ends
	LockedUntil  time.Time // only an administrator can delete it sooner; zero if it was never locked
	Bytes, Files int64     // that the project had
}

// A SnapshotRule is one line of a schedule.
type SnapshotRule struct {
	Every, Keep time.Duration
	Next        time.Time // when its next snapshot is due; ScheduleSnapshots ignores it
}

// ProjectSnapshots is what a project keeps in snapshots.
type ProjectSnapshots struct {
	Path      string     // of the project's top
	Snapshots []Snapshot // oldest first
	Schedule  []SnapshotRule
	Scratch   bool  // it was made to have no schedule
	KeptBytes int64 // that only its snapshots hold
	Allowance int64 // while KeptBytes is above this, only the schedule takes snapshots, each kept until the next
}

// Snapshots describes the project that holds a directory, or returns nil if there is none.
func (d *Dir) Snapshots(ctx context.Context, name string) (project *ProjectSnapshots, err error) {
	defer d.describe(ctx, &err, "snapshots of", name)
	dir, err := d.openDir(ctx, name)
	if err != nil {
		return nil, err
	}
	if top, _, _, inside := splitAtSnapshot(dir.names); inside && dir.ref.Snapshot != 0 {
		if dir, err = d.openDir(ctx, top); err != nil {
			return nil, err
		}
	}
	return dir.snapshots(ctx)
}

func (d *Dir) snapshots(ctx context.Context) (*ProjectSnapshots, error) {
	reply, err := d.read(ctx, &wire.Request{Op: &wire.Request_SnapshotQuery{SnapshotQuery: &wire.SnapshotQuery{Dir: d.ref}}})
	found := reply.GetSnapshots()
	if err != nil || found.GetProject() == 0 {
		return nil, err
	}
	p := &ProjectSnapshots{Path: string(found.Path), Scratch: found.Scratch, KeptBytes: found.KeptBytes, Allowance: found.Allowance}
	for _, s := range found.Snapshots {
		p.Snapshots = append(p.Snapshots, Snapshot{
			Name: string(s.Name), Taken: time.Unix(0, s.Taken), By: int(s.By), Scheduled: s.Scheduled,
			LockedUntil: timeOrZero(s.LockedUntil), Bytes: s.Bytes, Files: s.Files,
		})
	}
	for _, r := range found.Schedule {
		p.Schedule = append(p.Schedule, SnapshotRule{time.Duration(r.EveryNanos), time.Duration(r.KeepNanos), timeOrZero(r.Next)})
	}
	return p, nil
}

// CreateSnapshot takes a snapshot of the project whose top is a directory, and locks it for a time unless that is zero.
// It is for the owner of that directory and for administrators, as are the other changes to snapshots.
func (d *Dir) CreateSnapshot(ctx context.Context, top, snapshot string, keep time.Duration) error {
	for end := time.Now().Add(countingLimit); ; {
		err := d.changeSnapshots(ctx, top, &wire.SnapshotChange{Action: wire.SnapshotChange_CREATE, Name: []byte(snapshot), KeepNanos: int64(keep)})
		if !errors.Is(err, wire.Busy) || time.Now().After(end) || !wait.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// countingLimit is how long CreateSnapshot waits for a new project's files to be counted.
const countingLimit = time.Minute

// DeleteSnapshot deletes a snapshot. What only it held is freed in the background.
func (d *Dir) DeleteSnapshot(ctx context.Context, top, snapshot string) error {
	return d.changeSnapshots(ctx, top, &wire.SnapshotChange{Action: wire.SnapshotChange_DELETE, Name: []byte(snapshot)})
}

// LockSnapshot keeps all but administrators from deleting a snapshot, for a time from now. Only they can shorten a lock.
func (d *Dir) LockSnapshot(ctx context.Context, top, snapshot string, keep time.Duration) error {
	return d.changeSnapshots(ctx, top, &wire.SnapshotChange{Action: wire.SnapshotChange_LOCK, Name: []byte(snapshot), KeepNanos: int64(keep)})
}

// ScheduleSnapshots replaces a project's schedule. Only an administrator can make it keep less.
func (d *Dir) ScheduleSnapshots(ctx context.Context, top string, rules ...SnapshotRule) error {
	change := &wire.SnapshotChange{Action: wire.SnapshotChange_SCHEDULE}
	for _, r := range rules {
		change.Schedule = append(change.Schedule, &wire.SnapshotRule{EveryNanos: int64(r.Every), KeepNanos: int64(r.Keep)})
	}
	return d.changeSnapshots(ctx, top, change)
}

// AllowSnapshots sets [ProjectSnapshots.Allowance]. Zero stands for the default. It is for administrators.
func (d *Dir) AllowSnapshots(ctx context.Context, top string, bytes int64) error {
	return d.changeSnapshots(ctx, top, &wire.SnapshotChange{Action: wire.SnapshotChange_ALLOW, Allowance: bytes})
}

func (d *Dir) changeSnapshots(ctx context.Context, top string, change *wire.SnapshotChange) error {
	_, err := d.toChange().ask(ctx, "snapshots of", top, func(dir *wire.Ref) *wire.Request {
		change.Dir = dir
		return &wire.Request{Op: &wire.Request_SnapshotChange{SnapshotChange: change}}
	})
	return err
}

// A Change is how a path differs between two snapshots.
type Change string

// The changes. A rename is a removal and an addition, and so is a change of type.
const (
	Added    Change = "added"
	Modified Change = "modified" // in contents or attributes; a directory's times do not count
	Removed  Change = "removed"
)

var changes = map[wire.Difference_Kind]Change{wire.Difference_ADDED: Added, wire.Difference_MODIFIED: Modified, wire.Difference_REMOVED: Removed}

// A Difference is one path that has changed.
type Difference struct {
	Change Change
	Path   string      // from the project's top, which is "."
	Type   fs.FileMode // only the type bits
}

// DiffSnapshots lists what differs between two snapshots, in no order, with all that is below an added or a removed directory.
// An empty newer is the present; what changes meanwhile may then be listed twice, or not at all. An error is the last thing
// yielded. A change in a directory that the caller cannot list is an error. So, after all the rest has been listed,
// is a tree that has become a project of its own, or is over 2,048 levels deep.
func (d *Dir) DiffSnapshots(ctx context.Context, top, older, newer string) iter.Seq2[Difference, error] {
	return func(yield func(Difference, error) bool) {
		dir, err := d.openDir(ctx, top)
		var unknown []error
		for from := []byte(nil); err == nil; {
			var reply *wire.Reply
			diff := &wire.SnapshotDiff{Dir: dir.ref, Older: []byte(older), Newer: []byte(newer), From: from, GoesOn: true}
			if reply, err = dir.do(ctx, &wire.Request{Op: &wire.Request_SnapshotDiff{SnapshotDiff: diff}}); err != nil {
				break
			}
			for _, one := range reply.Differences.GetDifferences() {
				if !yield(Difference{changes[one.Kind], string(one.Path), fileMode(one.Type).Type()}, nil) {
					return
				}
			}
			for _, tree := range reply.Differences.GetUnknown() {
				unknown = append(unknown[:min(len(unknown), maxExplained)], tree.Err())
			}
			if from = reply.Differences.GetNext(); len(from) > 0 {
				continue
			} else if err = errors.Join(unknown...); err == nil {
				return
			}
		}
		d.describe(ctx, &err, "snapshots of", top)
		yield(Difference{}, err)
	}
}
