package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/twinfs/twinfs/internal/base/parallel"
	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// DiscardVersions deletes for good the caller's earlier versions of the names at or below a path, and says how many files
// they were of. That includes files that were replaced by new ones, and what files held before they were moved away.
// Quotas fall at once. A file that was deleted stays until [Dir.EmptyTrash], even if its name has been used again.
func (d *Dir) DiscardVersions(ctx context.Context, name string) (files int64, err error) {
	defer d.describe(ctx, &err, "discard the versions of", name)
	d = d.toChange()
	at, err := d.walk(ctx, name, true)
	if err != nil {
		return 0, err
	}
	dir, last := &at.Dir, []byte(nil)
	if at.kind != syscall.S_IFDIR {
		if dir, last, err = d.fileEntry(ctx, name, true); err != nil {
			return 0, err
		}
	}
	ctx, fail, outcome := inSteps(ctx)
	defer fail(nil)
	job := &discarding{from: dir, workers: parallel.New(), fail: fail, moved: map[uint64][]*wire.HistoryEntry{}}
	if last != nil {
		if err := job.versions(ctx, at.ref, 0); err != nil {
			return 0, err
		}
	}
	job.below(ctx, dir.ref, string(last))
	var moved sync.WaitGroup
	var spared atomic.Bool
	for ino, stays := range job.moved {
		if _, done := job.seen.Load(ino); !done {
			job.workers.Leaf(ctx, &moved, 1, func() { spared.CompareAndSwap(false, !job.during(ctx, stays)) })
		}
	}
	if moved.Wait(); spared.Load() {
		fail(wire.Errorf(wire.NotSupported, "a file that was moved away keeps its versions, as it has older ones from elsewhere; "+
			"the rest are discarded, and you can discard those by its present path"))
	}
	return job.files.Load(), outcome()
}

// A discarding is one call of DiscardVersions.
type discarding struct {
	from    *Dir
	workers *parallel.Group
	fail    context.CancelCauseFunc
	files   atomic.Int64
	seen    sync.Map // of inode numbers: the files that have been counted, and the directories that have been entered

	mu    sync.Mutex
	moved map[uint64][]*wire.HistoryEntry // the former entries of each file that has gone on to another name
}

// during discards the versions that ended while a file had one of some names. Only the oldest can go, so it reports whether that was all.
func (j *discarding) during(ctx context.Context, stays []*wire.HistoryEntry) (all bool) {
	versions := stays[0].Versions
	isHere := func(v *wire.Version) bool {
		return slices.ContainsFunc(stays, func(e *wire.HistoryEntry) bool { return e.From < v.Until && v.Until <= e.Until })
	}
	var through int64
	for ; len(versions) > 0 && isHere(versions[0]); versions = versions[1:] {
		through = versions[0].Until
	}
	if through != 0 {
		j.unlessOthers(j.versions(ctx, stays[0].Attr.Ref(), through))
	}
	isOwn := j.from.client.uid == 0 || j.from.client.uid == stays[0].Attr.Uid
	return !isOwn || !slices.ContainsFunc(versions, isHere)
}

func (j *discarding) isNew(ino uint64) bool {
	_, seen := j.seen.LoadOrStore(ino, nil)
	return !seen
}

// count notes the outcome of one discard.
func (j *discarding) count(ino uint64, err error) error {
	if absent(err) {
		return nil
	} else if err == nil && j.isNew(ino) {
		j.files.Add(1)
	}
	return err
}

// versions discards those of a file that had ended by a time, or with zero all of them.
func (j *discarding) versions(ctx context.Context, file *wire.Ref, through int64) error {
	for {
		_, err := j.from.client.changeVersion(ctx, &wire.VersionChange{File: file, Discard: true, Version: through})
		if failure := j.count(file.Ino, err); err != nil {
			return failure
		}
	}
}

// below discards in a directory: under one name, or under all and in the directories that have or had them.
func (j *discarding) below(ctx context.Context, dir *wire.Ref, name string) {
	past, err := history.Read(ctx, j.from.read, dir, name, 0)
	if err != nil {
		j.unlessOthers(err)
		return
	}
	var children sync.WaitGroup
	defer children.Wait()
	replaced := past.Replaced()
	for _, e := range past.Entries {
		deletedHere := e.Removed && e.Attr.GetNlink() == 0 && e.NowFrom == e.From
		switch {
		case e.Attr == nil:
		case e.Attr.Mode&syscall.S_IFMT == syscall.S_IFDIR:
			if name == "" && (e.Until == 0 || deletedHere) && j.isNew(e.Attr.Ino) {
				j.workers.Branch(&children, func() { j.below(ctx, e.Attr.Ref(), "") })
			}
		case deletedHere && replaced[e]:
			j.workers.Leaf(ctx, &children, 1, func() {
				_, err := j.from.client.changeTrash(ctx, &wire.TrashChange{Ino: e.Attr.Ino, Discard: true})
				if err = j.count(e.Attr.Ino, err); err != nil && name != "" {
					j.fail(err)
				}
				j.unlessOthers(err)
			})
		case deletedHere || len(e.Versions) == 0:
		case e.Until != 0:
			j.mu.Lock()
			j.moved[e.Attr.Ino] = append(j.moved[e.Attr.Ino], e)
			j.mu.Unlock()
		default:
			j.workers.Leaf(ctx, &children, 1, func() { j.unlessOthers(j.versions(ctx, e.Attr.Ref(), 0)) })
		}
	}
}

func (j *discarding) unlessOthers(err error) {
	if err != nil && !errors.Is(err, wire.NotPermitted) && !errors.Is(err, wire.AccessDenied) {
		j.fail(err)
	}
}
