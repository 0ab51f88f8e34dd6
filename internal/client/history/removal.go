package history

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"
)

// The grid sees an `rm -r` only as so many deletions. These rules tell those from the ones that programs had made
// before, whose files must not come back with the tree. See journal/340-undoing-a-removal.md.

// A Deletion is when a file was last written, and when it was deleted. A directory counts as never written.
type Deletion struct{ Written, Deleted int64 }

const (
	// A removal may stall for as long as a failover takes.
	longestPause = int64(time.Minute)
	// A program tidies up just after it has written. So a shorter pause parts two deletions
	// too, if it is pauseFactor times as long as the tree had been quiet before it.
	shortestPause = int64(time.Second)
	pauseFactor   = 10
	// tidiedWithin is how soon after its last write a program deletes a journal or a lock.
	tidiedWithin = int64(2 * time.Second)
)

// RemovalBegan returns the time of the first in the last unbroken run of a tree's deletions, or zero if they are all one run.
func RemovalBegan(tree []Deletion) int64 {
	var written, deleted []int64
	for _, d := range tree {
		written, deleted = append(written, d.Written), append(deleted, d.Deleted)
	}
	slices.Sort(written)
	slices.Sort(deleted)
	for i := len(deleted) - 1; i > 0; i-- {
		quiet := longestPause / pauseFactor
		if before, _ := slices.BinarySearch(written, deleted[i]); before > 0 {
			quiet = deleted[i-1] - max(written[before-1], deleted[i-1]-quiet)
		}
		if deleted[i]-deleted[i-1] > max(shortestPause, pauseFactor*max(quiet, 0)) {
			return deleted[i]
		}
	}
	return 0
}

// GuardedBy returns the name of the file whose journal or lock a name is by convention, or "".
func GuardedBy(name string) string {
	for _, suffix := range []string{"-journal", "-wal", "-shm", ".lock"} {
		if guarded, is := strings.CutSuffix(name, suffix); is {
			return guarded
		}
	}
	return ""
}

// NotDeleted is the time of deletion of a file that still has its name.
const NotDeleted = math.MaxInt64

// Ends reports whether the deletion of a journal or a lock was what ended a change of the file that it guarded.
// To bring it back would undo that change, however soon the tree was removed afterwards.
func (d Deletion) Ends(guarded Deletion) bool {
	return d.Deleted <= guarded.Deleted && d.Deleted-tidiedWithin < max(d.Written, guarded.Written)
}

func (f File) deletion() Deletion {
	if isDir(f.Attr) {
		return Deletion{Deleted: f.Entry.Until}
	}
	return Deletion{f.Attr.GetMtime(), f.Entry.Until}
}

// RemovedWith narrows the [Directory.LastRemoved] of a deleted directory to the files that it had when its removal began.
func RemovedWith(ctx context.Context, ask Ask, dir File, files []File) ([]File, error) {
	tree, named := []Deletion{dir.deletion()}, map[string]Deletion{}
	var began int64
	// What looks like a pause may have been spent in the levels below.
	for level := files; len(level) > 0; {
		for _, f := range level {
			if f.Entry.Removed {
				tree = append(tree, f.deletion())
			}
		}
		var err error
		if began = RemovalBegan(tree); began == 0 {
			break
		} else if level, err = removedBelow(ctx, ask, level); err != nil {
			return nil, err
		}
	}
	for _, f := range files {
		named[f.Name()] = f.deletion()
	}
	return slices.DeleteFunc(files, func(f File) bool {
		return cmp.Or(f.Entry.Until, NotDeleted) < began || f.Entry.Removed && f.deletion().Ends(named[GuardedBy(f.Name())])
	}), nil
}

func removedBelow(ctx context.Context, ask Ask, level []File) (below []File, err error) {
	for _, f := range level {
		// One that has come out of the trash since may have been put anywhere, even below itself.
		if isDir(f.Attr) && f.Deleted() && f.Entry.Born <= f.Entry.Until {
			d, err := Read(ctx, ask, f.Attr.Ref(), "", 0)
			if err != nil {
				return nil, err
			}
			below = append(below, d.LastRemoved()...)
		}
	}
	return below, nil
}
