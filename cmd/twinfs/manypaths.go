package main

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/parallel"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A shell's pattern, or xargs, gives a command thousands of paths, and each takes round trips. See journal/741-walks-and-many-paths.md.

const (
	pathsAtOnce = 256
	treesAtOnce = 8 // as each has hundreds of changes in flight
	// kernelCallsAtOnce is for look-ups through a mount, each of which holds a thread.
	kernelCallsAtOnce = 64
)

// failures are those of a command's paths. Like the system's commands, it goes on past one that concerns a single path, and fails in the end.
type failures struct {
	cmd   *cobra.Command
	last  error // which has yet to be told
	ended atomic.Bool
}

var generalFailures = []error{client.ErrUnknownOutcome, client.ErrReadOnly, client.ErrUnreachable, client.ErrStale, wire.Unauthorized}

// note takes the outcome of one path. Of those that were under way when the command had to end, only the unknown ones need telling,
// and none if it was interrupted.
func (f *failures) note(err error) {
	if err == nil || f.ended.Load() && (!errors.Is(err, client.ErrUnknownOutcome) || f.cmd.Context().Err() != nil) {
		return
	}
	if f.last != nil {
		f.cmd.PrintErrf("%s: %s\n", f.cmd.CommandPath(), oneLine(f.last))
	}
	f.last = err
	f.ended.Store(f.cmd.Context().Err() != nil || slices.ContainsFunc(generalFailures, func(kind error) bool { return errors.Is(err, kind) }))
}

// eachPath calls do with each number below n, in turn.
func eachPath(cmd *cobra.Command, n int, do func(i int) error) error {
	f := failures{cmd: cmd}
	for i := 0; i < n && !f.ended.Load(); i++ {
		f.note(do(i))
	}
	return f.last
}

const anyOrderFlag = "any-order"

// offerAnyOrder is for a command that calls changeEach. The switch saves two or more round trips for each path, and suits a purge.
// It is off because others can see the order: `rm -r out out.lock` must not free the lock first. See journal/741-walks-and-many-paths.md.
func offerAnyOrder(cmd *cobra.Command) {
	cmd.Flags().Bool(anyOrderFlag, false, "take hundreds of paths at once; others may then see a later one done first")
}

// changeEach is eachPath for a change to each of the grid's paths, or to all below it if it walks. With --any-order, those that
// cannot affect one another are changed at once, so the outcome is that of taking them in turn. An empty path is taken alone.
func changeEach(ctx context.Context, cmd *cobra.Command, c *client.Client, names []string, walks bool, do func(i int) error) error {
	if anyOrder, _ := cmd.Flags().GetBool(anyOrderFlag); !anyOrder || len(names) == 1 {
		return eachPath(cmd, len(names), do)
	}
	f, run, first := failures{cmd: cmd}, new(apart), 0
	finish := func(end int) {
		width := pathsAtOnce
		if walks && run.hasDirs {
			width = treesAtOnce
		}
		for _, err := range parallel.Ordered(end-first, width, func(i int) error {
			if f.ended.Load() {
				return nil
			}
			return do(first + i)
		}) {
			f.note(err)
		}
		run, first = new(apart), end
	}
	for i, found := range parallel.Ordered(len(names), pathsAtOnce, func(i int) *client.Entry { return plainly(ctx, c, names[i]) }) {
		if !run.add(found) {
			if finish(i); f.ended.Load() {
				return f.last
			}
			run.add(found)
		}
	}
	finish(len(names))
	return f.last
}

// plainly returns what a path names, if that is no symbolic link and is reached by way of nothing but the directories above it.
func plainly(ctx context.Context, c *client.Client, name string) *client.Entry {
	if name == "" || slices.Contains(strings.Split(name, "/"), "..") {
		return nil
	}
	name = gridPath(name)
	e, err := c.Lookup(ctx, name)
	if err != nil || e.Path() != path.Clean(name) || e.Info().Type() == fs.ModeSymlink || e.Info().Stale() {
		return nil
	}
	return e
}

// apart is a run of files of which none is another, or is inside another. Or it is one path about which that cannot be told.
type apart struct {
	inodes  map[uint64]bool
	paths   map[string]bool // true for the files, and false for the directories above them
	hasDirs bool
	closed  bool
}

// add reports whether a file has joined the run. An empty run takes any, even nil.
func (r *apart) add(e *client.Entry) bool {
	if r.closed || e == nil {
		joins := !r.closed && r.paths == nil
		r.closed = true
		return joins
	} else if r.paths == nil {
		r.inodes, r.paths = map[uint64]bool{}, map[string]bool{}
	}
	name := e.Path()
	if _, known := r.paths[name]; known || r.inodes[e.Info().Inode()] {
		return false
	}
	for above := name; above != "/"; {
		if above = path.Dir(above); r.paths[above] {
			return false
		}
		r.paths[above] = false
	}
	r.paths[name], r.inodes[e.Info().Inode()], r.hasDirs = true, true, r.hasDirs || e.Info().IsDir()
	return true
}
