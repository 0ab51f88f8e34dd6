// Package treecopy makes one tree of files like another, where either may be local
// or on the grid. It is the engine of `twinfs cp` and `twinfs sync`.
//
// It may be stopped at any moment, even by SIGKILL, and run again:
//
//   - A file gets its name, contents and time in one step. So one that has its
//     source's size and time is whole, and is skipped.
//   - A directory is made with a mode of its own, unfinished, and gets its
//     source's mode and time only when all that is under it has arrived or failed.
//
// The two sides of a directory are read in order of name and merged, so there is
// no request for a file that needs no work, and no list of the whole tree.
//
// Owners, extended attributes and the set-user-ID and set-group-ID bits of files
// are not copied. Hard links become separate files.
package treecopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/crew"
	"github.com/twinfs/twinfs/internal/human"
)

// Scheme marks a path as being on the grid.
const Scheme = "twinfs:"

// Options say what counts as a difference, and what to do about it.
type Options struct {
	Recursive bool // take directories
	Checksum  bool // compare the contents of files of the same size, whatever their times
	Delete    bool // remove what the source lacks
	DryRun    bool // change nothing

	// Changed, if set, hears of each change once it is made, one call at a time.
	Changed func(Change)
}

// A Change is one thing done at the destination.
type Change struct {
	Action string `json:"action"` // copy, link, mkdir, delete or attrs
	Path   string `json:"path"`
}

// Totals counts the work so far.
type Totals struct {
	Copied    int64 `json:"copied"` // files and symbolic links
	Bytes     int64 `json:"bytes"`
	Unchanged int64 `json:"unchanged"`
	Deleted   int64 `json:"deleted"` // a directory counts as one
	Failed    int64 `json:"failed"`
}

// A Job is one run of a command.
type Job struct {
	Options
	grid *client.Client
	crew *crew.Crew
	stop context.CancelCauseFunc

	copied, bytes, unchanged, deleted, failed atomic.Int64
	skippedBytes                              atomic.Int64

	mu           sync.Mutex // guards firstFailure, and calls of Changed
	firstFailure error
}

// New prepares a job, for one call of Copy or Sync.
func New(grid *client.Client, o Options) *Job { return &Job{Options: o, grid: grid, crew: crew.New()} }

// Totals may be called while the job runs.
func (j *Job) Totals() Totals {
	return Totals{Copied: j.copied.Load(), Bytes: j.bytes.Load(), Unchanged: j.unchanged.Load(), Deleted: j.deleted.Load(), Failed: j.failed.Load()}
}

// locate finds a path as the user wrote it, following a symbolic link there.
func (j *Job) locate(ctx context.Context, written string) (e entry, err error) {
	e = entry{dir: localDir(""), name: written}
	if name, ok := strings.CutPrefix(written, Scheme); ok {
		e = entry{dir: gridDir{j.grid.Dir}, name: "/" + strings.TrimLeft(name, "/")}
	}
	if e.info, err = e.dir.stat(ctx, e.name); errors.Is(err, fs.ErrNotExist) {
		e.missing, err = err, nil
	}
	return e, err
}

// Sync makes dest like source.
func (j *Job) Sync(ctx context.Context, source, dest string) error {
	return j.run(ctx, []string{source}, dest, func(_ context.Context, _, to entry) (entry, error) { return to, nil })
}

// Copy copies sources as cp does: into dest if that is a directory, and otherwise
// as dest. But a dest that an earlier run made from the one source is continued,
// where cp would put a second copy inside it.
func (j *Job) Copy(ctx context.Context, sources []string, dest string) error {
	return j.run(ctx, sources, dest, func(ctx context.Context, from, to entry) (entry, error) {
		slash, name := strings.HasSuffix(dest, "/"), path.Base(from.name)
		switch {
		case !to.isDir() && (len(sources) > 1 || slash && !from.isDir()):
			return to, fmt.Errorf("%s is not a directory; make it first", dest)
		case !to.isDir(), name == ".", name == "..", name == "/":
			return to, nil
		case len(sources) == 1 && resumes(ctx, from, to):
			return to, nil
		}
		return j.locate(ctx, strings.TrimRight(dest, "/")+"/"+name)
	})
}

// resumes reports whether the directory to is an earlier copy of from. A finished
// one has the same time, to the nanosecond. Local clocks tick coarsely enough for
// that to be chance, so its first name must also be one of the source's.
func resumes(ctx context.Context, from, to entry) bool {
	if !from.isDir() {
		return false
	}
	if to.info.Mode()&keptDirBits&^fs.ModeSetgid == unfinished {
		return true
	}
	if !from.info.ModTime().Equal(to.info.ModTime()) {
		return false
	}
	first := firstName(ctx, to, "")
	return firstName(ctx, from, first) == first
}

// firstName returns a directory's first name that is not below least, if any.
func firstName(ctx context.Context, e entry, least string) string {
	if d, err := e.dir.sub(ctx, e.name); err == nil {
		for info, err := range d.list(ctx) {
			if err == nil && info.Name() >= least {
				return info.Name()
			}
		}
	}
	return ""
}

func (j *Job) run(ctx context.Context, sources []string, dest string, target func(ctx context.Context, from, to entry) (entry, error)) error {
	ctx, j.stop = context.WithCancelCause(ctx)
	defer j.stop(nil)
	destination, err := j.locate(ctx, dest)
	if err != nil {
		return err
	}
	// Every source is checked before anything is changed.
	var pairs [][2]entry
	taken := map[string]string{}
	for _, source := range sources {
		from, err := j.locate(ctx, source)
		if err = errors.Join(err, from.missing); err != nil {
			return err
		}
		to, err := target(ctx, from, destination)
		if err == nil {
			err = j.check(ctx, from, to)
		}
		if err != nil {
			return err
		}
		if other, ok := taken[to.String()]; ok {
			return fmt.Errorf("%s and %s would both become %s; copy them one at a time", other, source, to)
		}
		taken[to.String()], pairs = source, append(pairs, [2]entry{from, to})
	}
	var group sync.WaitGroup
	for _, pair := range pairs {
		j.start(ctx, &group, pair[0], pair[1])
	}
	group.Wait()
	return j.outcome(ctx)
}

func (j *Job) check(ctx context.Context, from, to entry) error {
	source, fromGrid := from.dir.(gridDir)
	_, toGrid := to.dir.(gridDir)
	switch {
	case from.isDir() && !j.Recursive:
		return fmt.Errorf("%s is a directory; give -r to copy it", from)
	case to.info != nil && from.isDir() != to.isDir():
		return fmt.Errorf("only one of %s and %s is a directory; choose another destination", from, to)
	case !fromGrid || !toGrid || !from.isDir():
		return nil
	}
	a, err := source.realPath(ctx, from)
	if err != nil {
		return err
	}
	b, err := source.realPath(ctx, to)
	if err == nil && (strings.HasPrefix(b, a) || j.Delete && strings.HasPrefix(a, b)) {
		return fmt.Errorf("one of %s and %s is inside the other; choose another destination", from, to)
	}
	return err
}

// fail records a failure. The job goes on past one that concerns a single file.
func (j *Job) fail(ctx context.Context, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	j.failed.Add(1)
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.firstFailure == nil {
		j.firstFailure = err
	}
	for _, general := range []error{client.ErrReadOnly, client.ErrUnknownOutcome, client.ErrStale, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS} {
		if errors.Is(err, general) {
			j.stop(err)
		}
	}
}

func (j *Job) outcome(ctx context.Context) error {
	switch failed := j.failed.Load(); {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case failed > 1:
		return fmt.Errorf("%s failed, of which the first: %w", human.Count(failed, "file"), j.firstFailure)
	}
	return j.firstFailure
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
		j.Changed(Change{Action: action, Path: at.String()})
	}
	return nil
}
