// Package treecopy makes one tree of files like another, where either may be local or
// on the grid. It is the engine of `twinfs cp`, `twinfs sync` and the gateway's COPY.
//
// Invariants:
//   - A file gets its name, contents and attributes in one step, as a new inode. So a
//     copy may be stopped at any moment, and never changes a file's other names.
//   - A new directory is its maker's alone until all that is under it has arrived or failed.
//   - A file is skipped only if that was asked for, or in a tree that an unfinished copy
//     of the same source made. A mark on the top of such a tree says which source that is.
//   - An archive copy gives a file all that its source has, or leaves it out and says what
//     would be lost. What the user gives up is made up for by taking rights away.
//   - Only the paths that the user wrote are followed through symbolic links. Whoever else
//     can change either tree can make the copy fail, but cannot lead it outside.
//
// The two sides of a directory are read in order of name and merged, so there is no
// list of the whole tree. Only files with several names are remembered.
// journal/002-tree-copy.md has the reasons.
package treecopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/parallel"
)

// Options say what is copied, what counts as a difference, and what to do about it.
type Options struct {
	Recursive bool // take directories
	// Archive keeps owners, ACLs, extended attributes, hard links and special files, as well
	// as modes, times, symbolic links and holes. NoPreserve is what it may give up.
	Archive    bool
	NoPreserve Properties
	// Guarded gives the copy of what not everyone may read the group and ACLs of its source, or else fewer rights.
	Guarded bool
	Private bool     // give the copies no rights but their owner's
	Exclude []string // patterns for files that are neither copied nor deleted
	// Centre names the centre whose numbers this machine's users and groups have. NumericIDs says instead
	// that they have the grid's. With neither, only the numbers that the credential vouches for are carried.
	Centre     string
	NumericIDs bool

	SkipUnchanged bool // leave a file that has its source's size and time
	Checksum      bool // before leaving one, compare its contents in place of its time
	Delete        bool // remove what the source lacks
	DryRun        bool // change nothing
	// Whole fails with ErrNotWhole if a source directory changes while it is copied. Its listing
	// may then have missed some names, without any error. The source must be on the grid.
	Whole bool

	// Width, unless zero, is how many files are copied at once, in place of hundreds.
	Width int64
	// Admit, if set, is asked about each source on the grid: when it is found, and again
	// when it has been opened. The top's depth is zero. An error leaves the source out.
	Admit func(source *client.Info, depth int) error
	// Follow, if set, is asked about each symbolic link on the grid, by its path from the top. It returns the absolute
	// path of a regular file to copy in the link's place, or a relative one for the new link to have, or "" for a copy of the link.
	Follow func(ctx context.Context, in *client.Dir, link *client.Info, below string) (string, error)
	// Mounts, if set, returns the mount that has a local path, and those below it. For each one's directory it gives
	// the grid's path that is shown there, or else the name of some other file system followed by a path in that.
	Mounts func(ctx context.Context, local string) (map[string]string, error)
	// Stale, if set, hears of each possibly stale answer that comes through the kernel from one of
	// the Flagging devices, which are twinfs mounts, written as "major:minor". An error refuses the answer.
	Stale    func() error
	Flagging []string
	// Changed, if set, hears of each change once it is made or has failed, one call at a time.
	Changed func(Change)
}

// ErrSkip is for Options.Admit to leave out a source, when it is found, without that being a failure.
var ErrSkip = errors.New("skip this file")

// ErrNotWhole is the failure of Options.Whole, and of any copy whose source directory is replaced.
var ErrNotWhole = errors.New("it changed during the copy")

var errChanged = errors.New("it was replaced during the copy")

// A Change is one thing done at the destination.
type Change struct {
	Action string `json:"action"` // copy, link, mkdir, delete, attrs or failed
	Path   string `json:"path"`
	Error  string `json:"error,omitempty"`
}

// Totals counts the work so far.
type Totals struct {
	Copied    int64 `json:"copied"` // all but directories
	Bytes     int64 `json:"bytes"`
	Unchanged int64 `json:"unchanged"`
	Deleted   int64 `json:"deleted"` // with no Exclude, a whole tree counts as one
	Failed    int64 `json:"failed"`
}

// A Job is one run of a command.
type Job struct {
	Options
	grid      *client.Client
	owners    client.OwnerMap
	workers   *parallel.Group
	stop      context.CancelCauseFunc
	excluded  patterns
	resumable bool // the trees that it makes are marked until they are whole
	links     hardLinks

	copied, bytes, unchanged, deleted, failed atomic.Int64
	skippedBytes                              atomic.Int64
	finishedTrees                             atomic.Int64 // of the sources that the user named

	mu           sync.Mutex // guards the rest, and calls of Changed
	firstFailure error
	lost         Properties
}

// New prepares a job, for one call of Copy, CopyAs or Sync.
func New(grid *client.Client, o Options) *Job {
	return &Job{
		Options: o, grid: grid, workers: parallel.NewOfSize(cmp.Or(o.Width, parallel.Size)),
		links: hardLinks{copies: map[sourceID]*linkedCopy{}, kept: map[fileID]fileID{}},
	}
}

// Totals may be called while the job runs.
func (j *Job) Totals() Totals {
	return Totals{Copied: j.copied.Load(), Bytes: j.bytes.Load(), Unchanged: j.unchanged.Load(), Deleted: j.deleted.Load(), Failed: j.failed.Load()}
}

func (j *Job) keeps(p Properties) bool { return j.Archive && j.NoPreserve&p == 0 }

// A pair is a source and what is to become its copy.
type pair struct{ from, to entry }

// Sync makes dest like source. It is an archive copy that skips unchanged files.
func (j *Job) Sync(ctx context.Context, source, dest string) error {
	j.Recursive, j.Archive, j.SkipUnchanged = true, true, true
	return j.run(ctx, func(l *locator) ([]pair, error) {
		from, err := l.source(ctx, source, true)
		if err != nil {
			return nil, err
		}
		to, err := l.dest(ctx, dest, true)
		return []pair{{from, to}}, err
	})
}

// CopyAs copies source to the very name dest. Unless replace is set, that must be free.
func (j *Job) CopyAs(ctx context.Context, source, dest string, replace bool) error {
	return j.run(ctx, func(l *locator) ([]pair, error) {
		from, err := l.source(ctx, source, true)
		if err != nil {
			return nil, err
		}
		to, err := l.dest(ctx, dest, false)
		if !replace {
			to.info = nil
		}
		return []pair{{from, to}}, err
	})
}

// Copy copies sources as cp does: into dest if that is a directory, and otherwise as
// dest. But an unfinished copy of the one source is continued, where cp would put a
// second copy inside it.
func (j *Job) Copy(ctx context.Context, sources []string, dest string) error {
	j.resumable = true
	return j.run(ctx, func(l *locator) (pairs []pair, err error) {
		into, err := l.dest(ctx, dest, true)
		if err != nil {
			return nil, err
		}
		found := make([]*pair, len(sources))
		err = parallel.FirstError(len(sources), pathsAtOnce, func(i int) (err error) {
			found[i], err = j.pairFor(ctx, l, sources[i], into, dest, len(sources) == 1)
			return err
		})
		if err != nil {
			return nil, err
		}
		taken := map[string]string{}
		for i, p := range found {
			if p == nil {
				continue
			} else if other, ok := taken[p.to.path]; ok {
				return nil, fmt.Errorf("%s and %s would both become %s; copy them one at a time", other, sources[i], p.to.path)
			}
			taken[p.to.path], pairs = sources[i], append(pairs, *p)
		}
		return pairs, nil
	})
}

// pathsAtOnce is how many of the paths that a user has named are examined together.
const pathsAtOnce = 64

// pairFor finds one of Copy's sources and where it goes, or returns nil if it is excluded. Into is what dest names.
func (j *Job) pairFor(ctx context.Context, l *locator, source string, into entry, dest string, only bool) (*pair, error) {
	from, err := l.source(ctx, source, !j.Archive)
	if err != nil {
		return nil, err
	}
	name := path.Base(strings.TrimPrefix(from.path, Scheme))
	named := name != "." && name != ".." && name != "/"
	switch {
	case named && j.excluded.match(name, from.info) && !only:
		return nil, nil
	case !into.isDir() && (!only || strings.HasSuffix(dest, "/") && !from.isDir()):
		return nil, fmt.Errorf("%s is not a directory; make it first", dest)
	case !into.isDir(), !named, only && j.isUnfinishedCopy(ctx, from, into):
		return &pair{from, into}, nil
	}
	to, err := l.dest(ctx, strings.TrimRight(dest, "/")+"/"+name, false)
	return &pair{from, to}, err
}

func (j *Job) isUnfinishedCopy(ctx context.Context, from, to entry) bool {
	if !from.isDir() {
		return false
	}
	source, err := from.dir.find(ctx, from.name)
	if err != nil {
		return false
	}
	defer source.close()
	f, d, err := enter(ctx, to)
	if err != nil {
		return false
	}
	defer f.close()
	defer d.close()
	return d.hasMark(ctx, j.markOf(source))
}

// run checks every source before it changes anything.
func (j *Job) run(ctx context.Context, find func(*locator) ([]pair, error)) (err error) {
	if j.excluded, err = parsePatterns(j.Exclude); err != nil {
		return err
	}
	l := newLocator(j.grid, localSide{&j.Options})
	defer l.close()
	pairs, err := find(l)
	if err != nil {
		return err
	}
	if err := parallel.FirstError(len(pairs), pathsAtOnce, func(i int) error { return j.check(ctx, pairs[i].from, pairs[i].to) }); err != nil {
		return err
	}
	crosses := func(p pair) bool { return p.from.onGrid() != p.to.onGrid() }
	if j.owners = j.grid; j.Archive && !j.NumericIDs && slices.ContainsFunc(pairs, crosses) {
		if j.owners, err = j.grid.Owners(ctx, j.Centre); err != nil {
			return err
		}
	}
	ctx, j.stop = context.WithCancelCause(ctx)
	defer j.stop(nil)
	var group sync.WaitGroup
	for _, p := range pairs {
		j.start(ctx, &group, p.from, p.to)
	}
	group.Wait()
	// An interruption came too late. To run it again would put a second copy inside the first.
	if j.finishedTrees.Load() == int64(len(pairs)) && j.failed.Load() == 0 {
		return nil
	}
	return j.outcome(ctx)
}

func (j *Job) check(ctx context.Context, from, to entry) error {
	switch {
	case from.isDir() && !j.Recursive:
		return fmt.Errorf("%s is a directory; give -r to copy it", from.path)
	case to.info != nil && from.isDir() != to.isDir():
		return fmt.Errorf("only one of %s and %s is a directory; choose another destination", from.path, to.path)
	}
	return j.checkApart(ctx, from, to)
}

// fail records a failure. The job goes on past one that concerns a single file.
func (j *Job) fail(ctx context.Context, at entry, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	j.failed.Add(1)
	if at.work != nil {
		at.work.failed.Store(true)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.firstFailure = cmp.Or(j.firstFailure, err)
	if loss, ok := errors.AsType[*LossError](err); ok {
		j.lost |= loss.Lost
	}
	if j.Changed != nil {
		j.Changed(Change{Action: "failed", Path: at.path, Error: err.Error()})
	}
	for _, general := range []error{client.ErrReadOnly, client.ErrUnknownOutcome, client.ErrStale, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS} {
		if errors.Is(err, general) {
			j.stop(err)
		}
	}
}

func (j *Job) outcome(ctx context.Context) error {
	err := j.firstFailure
	switch failed := j.failed.Load(); {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case failed > 1:
		err = fmt.Errorf("%s failed, of which the first: %w", human.Count(failed, "file"), err)
	}
	if j.lost != 0 {
		return fmt.Errorf("%w; give --no-preserve=%v to copy without that", err, j.lost|j.NoPreserve)
	}
	return err
}

// change makes one change and reports it, or in a dry run only reports it.
func (j *Job) change(action string, at entry, do func() error) error {
	if !j.DryRun {
		if err := do(); err != nil {
			return err
		}
	}
	if j.Changed != nil {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.Changed(Change{Action: action, Path: at.path})
	}
	return nil
}
