package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/paths"
	"github.com/twinfs/twinfs/internal/client/agent"
)

func init() { register(groupFiles, findCommand) }

func findCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "find PATH... [TEST...]",
		Short: "List the files below a path that pass some tests",
		Long: `List the files below a path that pass some tests, which are written as for find(1).
Symbolic links are not followed. In a number, +N is more than N, and -N less.
Paths are printed, and tested by -path, from the grid's root and without twinfs:.
For a mount's user, they are whole paths on that mount.

    -name GLOB, -iname GLOB, -path GLOB   -type f|d|l|p|s|b|c
    -size N[c|k|M|G|T]                    -mtime DAYS, -mmin MINUTES
    -newer PATH, -cnewer PATH             -ctime DAYS, -cmin MINUTES
    -anewer PATH                          -atime DAYS, by the day of last reading
    -perm MODE, -perm -ALL, -perm /ANY    -xattr NAME
    -user NAME, -group NAME               -links N, -inum N
    -single-site                          a file that is not yet at both sites
    !, -not, -a, -o, ( )                  join tests
    -maxdepth N, -mindepth N              -print, -print0, -ls`,
		Example: "  twinfs find /results -name '*.h5' -size +1G\n  twinfs find /scratch -type f -atime +30 -mtime +30 -print0 | xargs -0 twinfs rm --any-order\n" +
			"  twinfs find /results -single-site",
	}
	var f finder
	cmd.Flags().BoolVar(&f.json, "json", false, "print each file as a line of JSON")
	cmd.Flags().SetInterspersed(false) // -name is not the flags -n, -a, -m and -e
	cmd.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; name a path, such as . or /, before any test, or see `%s --help`", err, cmd.CommandPath())
	})
	var starts []string
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		end := slices.IndexFunc(args, func(arg string) bool { return strings.HasPrefix(arg, "-") || arg == "!" || arg == "(" })
		if end < 0 {
			end = len(args)
		}
		starts = args[:end]
		if err := argCount(1, -1)(cmd, starts); err != nil {
			return err
		}
		if err := f.parse(args[end:], cmd.Flags()); err != nil {
			return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
		}
		return nil
	}
	a.fileCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		starts, refusals, err := a.gridPaths(ctx, starts, takesLink, true)
		if err != nil {
			return err
		}
		f.printer = a.newPrinter(ctx, cmd, c, f.format)
		defer f.names.close()
		if err := cmp.Or(f.checkOwners(), f.readReferences(ctx, a), f.checkReadsAreNoted(ctx)); err != nil {
			return err
		}
		if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() { // or the list itself shows the progress
			defer showWalk(c)()
		}
		for i, written := range starts {
			if f.fail(ctx, refusals[i]); refusals[i] != nil {
				continue
			}
			name := gridPath(written)
			entry, err := c.Lookup(ctx, name)
			if err == nil {
				err = f.visit(ctx, name, entry, 0)
			}
			f.fail(ctx, err)
		}
		f.report(ctx, 0)
		return f.finish()
	})
	return a.orOnMount(cmd, func(ctx context.Context, _ []string) (*agent.Client, error) {
		through, err := a.agentOfPaths(ctx, starts)
		if through != nil {
			through.Afresh = f.testsAtime
		}
		return through, err
	})
}

// A finder is one run of find.
type finder struct {
	format
	*printer
	passes             fileTest
	minDepth, maxDepth int
	named              [][2]string // the kind and name of each owner that a test names
	references         []*reference
	testsAtime         bool
	testing            *candidate
	waiting            []*candidate // in the order in which they are to be printed
}

// A candidate is a file that is being tested, or else a failure that has its place among those.
type candidate struct {
	name    string
	entry   *client.Entry
	passes  bool
	err     error // why it is not known whether it does
	answers map[string]answer
	asked   chan answer // nil unless its tests are waiting for the servers
}

type answer struct {
	question string
	yes      bool
	err      error
}

// A reference is a file that -newer or -cnewer names.
type reference struct {
	path     string
	modified time.Time
}

// readReferences takes each path as it takes those that are searched, except that a mount's user may name any local file.
func (f *finder) readReferences(ctx context.Context, a *app) error {
	for _, r := range f.references {
		var info fs.FileInfo
		var err error
		if agent.From(ctx) != nil && !onGrid(r.path) {
			info, err = os.Lstat(r.path)
		} else if err = a.checkGridPaths(ctx, []string{r.path}); err == nil {
			info, err = f.client.Lstat(ctx, gridPath(r.path))
		}
		if err != nil {
			return err
		}
		r.modified = info.ModTime()
	}
	return nil
}

// checkOwners refuses a mistyped owner, which would otherwise just match nothing.
func (f *finder) checkOwners() error {
	for _, owner := range f.named {
		if _, found, err := f.names.named(owner[0], owner[1]); !found {
			return cmp.Or(err, fmt.Errorf("there is no %s %q; `twinfs %[1]s list` shows them", owner[0], owner[1]))
		}
	}
	return nil
}

// checkReadsAreNoted keeps a purge from taking every old file for an unread one.
func (f *finder) checkReadsAreNoted(ctx context.Context) (err error) {
	if f.testsAtime {
		_, err = f.client.ReadsNotedSince(ctx)
	}
	return err
}

// ask is for a test that takes a round trip. The first time, it only sends the question, so that the walk can go on.
// The file is tested again once the answer has come.
func (f *finder) ask(question string, find func(*client.Entry) (bool, error)) bool {
	c := f.testing
	known, answered := c.answers[question]
	if !answered && c.asked == nil {
		asked := make(chan answer, 1)
		c.asked = asked
		go func() {
			yes, err := find(c.entry)
			asked <- answer{question, yes, err}
		}()
	}
	c.err = cmp.Or(c.err, known.err)
	return known.yes
}

func (f *finder) hasXattr(name string) fileTest {
	return func(string, *client.Info) bool {
		return f.ask("-xattr "+name, func(e *client.Entry) (bool, error) {
			_, err := e.Xattr(f.cmd.Context(), name)
			if errors.Is(err, syscall.ENODATA) {
				return false, nil
			}
			return err == nil, err
		})
	}
}

// isSingleSite asks about the file, since a listing does not say where copies are.
func (f *finder) isSingleSite(_ string, info *client.Info) bool {
	return info.Type() == 0 && f.ask("-single-site", func(e *client.Entry) (bool, error) {
		info, err := e.Stat(f.cmd.Context())
		return err == nil && len(info.Sites()) < 2, err
	})
}

func (f *finder) test(c *candidate) {
	f.testing, c.err = c, nil
	c.passes = f.passes(f.shown(c.name), c.entry.Info())
}

// report prints the files whose outcome is known, and waits for more until no more than so many are left.
func (f *finder) report(ctx context.Context, left int) {
	for len(f.waiting) > 0 {
		c := f.waiting[0]
		if c.asked == nil {
			if c.passes && c.err == nil {
				c.err = f.print(ctx, c.name, f.shown(c.name), c.entry.Info())
			}
			f.note(c.err)
			f.waiting = f.waiting[1:]
			continue
		} else if len(c.asked) == 0 && len(f.waiting) <= left {
			return
		}
		f.take(c)
		for _, later := range f.waiting[1:] { // so that their second questions, too, share a round trip
			if c.asked != nil && len(later.asked) > 0 {
				f.take(later)
			}
		}
	}
}

// take waits for the answer about a file, and tests it again.
func (f *finder) take(c *candidate) {
	if c.answers == nil {
		c.answers = map[string]answer{}
	}
	a := <-c.asked
	c.answers[a.question], c.asked = a, nil
	f.test(c)
}

func (f *finder) fail(ctx context.Context, err error) {
	if err != nil {
		f.waiting = append(f.waiting, &candidate{err: err})
		f.report(ctx, pathsAtOnce)
	}
}

func (f *finder) visit(ctx context.Context, name string, entry *client.Entry, depth int) error {
	info := entry.Info()
	if depth >= f.minDepth {
		c := &candidate{name: name, entry: entry}
		f.test(c)
		f.waiting = append(f.waiting, c)
		f.report(ctx, pathsAtOnce)
	}
	if !info.IsDir() || depth >= f.maxDepth {
		return nil
	}
	dir, err := entry.Dir(ctx)
	if err != nil {
		return err
	}
	if depth == 0 {
		var stop func()
		dir, stop = dir.ListingAhead(ctx, f.maxDepth)
		defer stop()
	}
	for child, err := range dir.ReadDir(ctx, ".") {
		if err != nil {
			return err
		}
		f.fail(ctx, f.visit(ctx, paths.Join(name, child.Name()), dir.Entry(child), depth+1))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}
