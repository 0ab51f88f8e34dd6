package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/parallel"
	"github.com/twinfs/twinfs/internal/client/agent"
)

func init() { register(groupFiles, mvCommand) }

func mvCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "mv SOURCE... DEST",
		Short:   "Rename within the grid, or move into a directory there",
		Example: "  twinfs mv /results/run1.tmp /results/run1\n  twinfs mv /results/run1 /results/run2 /archive",
		Args:    argCount(2, -1),
	}
	offerAnyOrder(cmd)
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		if slices.ContainsFunc(args, func(p string) bool { return onGrid(p) != onGrid(args[0]) }) {
			return errors.New("only some paths start with twinfs:, but mv works within the grid; to move files in or out, use `twinfs cp`")
		}
		return refuseLinksAsDirs(args[:len(args)-1])
	}
	return a.orOnMount(a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		sources, dest, err := a.pathsOfMove(ctx, args)
		if err != nil {
			return err
		}
		flagged := c.StaleAnswers()
		move, err := planMove(ctx, cmd, c, sources, dest)
		if c.StaleAnswers() != flagged || errors.Is(err, client.ErrStale) { // look-ups give up on a failover before a rename would
			c.AwaitCurrent(ctx)
			move, err = planMove(ctx, cmd, c, sources, dest)
		}
		if err != nil {
			return err
		}
		return move()
	}), a.agentOfPaths)
}

// pathsOfMove returns the grid's paths for mv's arguments.
func (a *app) pathsOfMove(ctx context.Context, args []string) (sources []string, dest string, err error) {
	last := len(args) - 1
	sources, refusals, err := a.gridPaths(ctx, args[:last], takesLink, true)
	if err = cmp.Or(err, cmp.Or(refusals...)); err != nil {
		return nil, "", err
	}
	dests, refusals, err := a.gridPaths(ctx, args[last:], followsLinkToDir, false)
	if err = cmp.Or(err, cmp.Or(refusals...)); err != nil {
		return nil, "", err
	}
	return sources, gridPath(dests[0]), parallel.FirstError(len(sources), kernelCallsAtOnce, func(i int) error {
		switch through := agent.From(ctx); {
		case through == nil || onGrid(args[i]):
			return nil
		case path.Clean(gridPath(sources[i])) == through.GridPath("."):
			return fmt.Errorf("%s is the top of the mount; name what is in it", args[i])
		}
		return checkLocalTarget(args[i], args[last])
	})
}

// checkLocalTarget refuses what only the kernel can see: a link that leads by a local path to the file that it would replace,
// and a name on which something is mounted.
func checkLocalTarget(source, target string) error {
	if followsLinkToDir(target) {
		target += "/" + path.Base(source)
	}
	replaced, err := os.Lstat(target)
	if err != nil {
		return nil // the rename will say, if that matters
	}
	if moved, err := os.Stat(source); err == nil && os.SameFile(moved, replaced) {
		return fmt.Errorf("%s and %s are the same file; choose another destination, or remove one name", source, target)
	}
	if _, below, found := agent.Locate(target); !isSymlink(target) && (!found || below == ".") {
		return fmt.Errorf("something is mounted on %s; choose another destination", target)
	}
	return nil
}

// planMove changes nothing. It returns what is to be done, unless it fails.
func planMove(ctx context.Context, cmd *cobra.Command, c *client.Client, sources []string, dest string) (func() error, error) {
	_, err := openDir(ctx, c, dest)
	notDir := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
	if notDir && len(sources) == 1 && !strings.HasSuffix(dest, "/") {
		source := gridPath(sources[0])
		return func() error { return c.Rename(ctx, source, dest) }, checkDistinct(ctx, c, source, dest)
	}
	if err != nil {
		return nil, err
	}
	return planMoveInto(ctx, cmd, c, sources, dest)
}

// planMoveInto fails if one source would replace another, or itself.
func planMoveInto(ctx context.Context, cmd *cobra.Command, c *client.Client, sources []string, dir string) (func() error, error) {
	target := func(source string) string { return strings.TrimRight(dir, "/") + "/" + path.Base(gridPath(source)) }
	taken := map[string]string{}
	for _, source := range sources {
		if other, ok := taken[target(source)]; ok {
			return nil, fmt.Errorf("%s and %s would both become %s; move them one at a time, to different names", other, source, target(source))
		}
		taken[target(source)] = source
	}
	// Unless the way to the directory is plain, a move may change that way, and nothing shows which sources are inside.
	names, plain := slices.Clone(sources), len(sources) == 1 || plainly(ctx, c, dir) != nil
	for i, source := range sources {
		below, inside := strings.CutPrefix(path.Clean(gridPath(source)), strings.TrimRight(path.Clean(dir), "/")+"/")
		top, _, _ := strings.Cut(below, "/")
		if !plain || inside && taken[target(top)] != "" { // another source is to take the place of a directory above it
			names[i] = ""
		}
	}
	move := func(i int) error { return c.Rename(ctx, gridPath(sources[i]), target(sources[i])) }
	return func() error { return changeEach(ctx, cmd, c, names, false, move) },
		parallel.FirstError(len(sources), pathsAtOnce, func(i int) error { return checkDistinct(ctx, c, gridPath(sources[i]), target(sources[i])) })
}

// checkDistinct refuses to move a file onto itself, which would do nothing, and a symbolic
// link onto the file that it leads to, which would leave only the link.
func checkDistinct(ctx context.Context, c *client.Client, source, dest string) error {
	replaced, err := c.Lstat(ctx, dest)
	if err != nil {
		return unlessDeadEnd(err)
	}
	for _, stat := range []func(context.Context, string) (*client.Info, error){c.Lstat, c.Stat} {
		moved, err := stat(ctx, source)
		switch {
		case err != nil:
			return unlessDeadEnd(err)
		case moved.Stale() || replaced.Stale():
			return fmt.Errorf("%s was not replaced: %w", dest, client.ErrReadOnly)
		case moved.Inode() == replaced.Inode():
			return fmt.Errorf("%s and %s are the same file; choose another destination, or remove one name", source, dest)
		}
	}
	return nil
}

// unlessDeadEnd drops an error which shows for certain that a path leads to no file.
func unlessDeadEnd(err error) error {
	switch {
	case errors.Is(err, client.ErrStale):
		return client.ErrReadOnly
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.ELOOP):
		return nil
	}
	return err
}
