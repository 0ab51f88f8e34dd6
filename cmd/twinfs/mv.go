package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
)

func init() { register(groupFiles, mvCommand) }

func mvCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "mv SOURCE... DEST",
		Short:   "Rename within the grid, or move into a directory there",
		Example: "  twinfs mv /results/run1.tmp /results/run1\n  twinfs mv /results/run1 /results/run2 /archive",
		Args:    argCount(2, -1),
	}
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		if slices.ContainsFunc(args, func(p string) bool { return onGrid(p) != onGrid(args[0]) }) {
			return errors.New("only some paths start with twinfs:, but mv works within the grid; to move files in or out, use `twinfs cp`")
		}
		return nil
	}
	return a.commandOnGrid(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		sources, dest := args[:len(args)-1], gridPath(args[len(args)-1])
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
	})
}

// planMove changes nothing. It returns what is to be done, unless it fails.
func planMove(ctx context.Context, cmd *cobra.Command, c *client.Client, sources []string, dest string) (func() error, error) {
	_, err := c.OpenDir(ctx, dest)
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
		if err := checkDistinct(ctx, c, gridPath(source), target(source)); err != nil {
			return nil, err
		}
		taken[target(source)] = source
	}
	return func() error {
		return eachPath(cmd, sources, func(source string) error { return c.Rename(ctx, source, target(source)) })
	}, nil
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
