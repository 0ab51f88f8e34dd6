package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/rights"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
)

func init() {
	register(groupFiles, chmodCommand)
	register(groupFiles, chgrpCommand)
}

func chmodCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "chmod MODE PATH...",
		Short: "Change the permissions of files, or of whole trees",
		Long: `Change the permissions of files, or of whole trees, as chmod(1) does. It changes hundreds
of files at a time, which chmod on a mount cannot. A symbolic link is followed only
if it is one of the paths. A mode that begins with a dash goes after --.`,
		Example: "  twinfs chmod -R g+rX,o-rwx /grid/ada/results\n  twinfs chmod -R a-w /grid/ada/paper",
		Args:    argCount(2, -1),
	}
	cmd.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; write -- before a mode that begins with a dash, and -R for a whole tree, or see `%s --help`", err, cmd.CommandPath())
	})
	r := &rightsChange{leading: 1, follows: func() bool { return true }}
	r.prepare = func(_ context.Context, args []string) (rights.Change, error) {
		mode, err := rights.ParseMode(args[0], currentUmask())
		return mode.Change, err
	}
	return r.complete(a, cmd)
}

func chgrpCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "chgrp GROUP PATH...",
		Short: "Change the group of files, or of whole trees",
		Long: `Change the group of files, or of whole trees, as chgrp(1) does. It changes hundreds of
files at a time. With -R or -h, a symbolic link is changed, and not what it leads to.

` + ownersHelp,
		Example: "  twinfs chgrp -R physics /grid/ada/results",
		Args:    argCount(2, -1),
	}
	cmd.Flags().Bool("help", false, "help for chgrp") // which frees -h
	links := cmd.Flags().BoolP("no-dereference", "h", false, "change a symbolic link itself")
	r := &rightsChange{leading: 1}
	r.follows = func() bool { return !*links && !r.recursive }
	r.prepare = func(ctx context.Context, args []string) (rights.Change, error) {
		names := a.ownerNames(ctx)
		defer names.close()
		gid, err := names.written(acl.Group, args[0])
		return rights.Chgrp(gid), err
	}
	return r.complete(a, cmd)
}

func currentUmask() uint32 {
	umask := syscall.Umask(0) // it can be read only by setting it
	syscall.Umask(umask)
	return uint32(umask)
}

// A rightsChange is what chmod, chgrp and setfacl have in common.
type rightsChange struct {
	leading   int // arguments before the paths
	follows   func() bool
	prepare   func(ctx context.Context, leading []string) (rights.Change, error)
	recursive bool
	// stopsAtLink says that a path which is a symbolic link is followed, but what is below it is left alone.
	stopsAtLink bool
}

func (r *rightsChange) complete(a *app, cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolVarP(&r.recursive, "recursive", "R", false, "change all that is in a directory too")
	asJSON := cmd.Flags().Bool("json", false, "print the totals as JSON")
	offerAnyOrder(cmd)
	a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		change, err := r.prepare(ctx, args[:r.leading])
		if err != nil {
			return err
		}
		tally := a.newTally(cmd)
		hide := showProgress(func() (int64, int64) { return tally.Done(), 0 })
		err = a.changeEachPathOf(ctx, cmd, c, args[r.leading:], func(string) bool { return r.follows() }, r.recursive, func(written, name string) error {
			top, err := c.Find(ctx, name, r.follows())
			if err == nil {
				err = rights.Apply(ctx, top, r.recursive && !(r.stopsAtLink && namesLink(ctx, c, written)), change, tally)
			}
			return a.withShownPath(err)
		})
		if hide(); *asJSON {
			err = errors.Join(err, writeJSON(cmd.OutOrStdout(), totalsOf(tally)))
		}
		return unlessSomeFailed(err, tally)
	})
	return a.orOnMount(cmd, func(ctx context.Context, args []string) (*agent.Client, error) {
		return a.agentOfPaths(ctx, args[r.leading:])
	})
}

func namesLink(ctx context.Context, c *client.Client, written string) bool {
	if agent.From(ctx) != nil && !onGrid(written) {
		return !strings.HasSuffix(written, "/") && isSymlink(written)
	}
	info, err := c.Lstat(ctx, gridPath(written))
	return err == nil && info.Type() == fs.ModeSymlink
}

func (a *app) newTally(cmd *cobra.Command) *rights.Tally {
	var mu sync.Mutex
	return &rights.Tally{Warn: func(err error) {
		mu.Lock()
		defer mu.Unlock()
		cmd.PrintErrf("%s: %s\n", cmd.CommandPath(), oneLine(a.withShownPath(err)))
	}}
}

// withShownPath has a client's error name its file as the user knows it.
func (a *app) withShownPath(err error) error {
	if failed, ok := err.(*fs.PathError); ok {
		return fmt.Errorf("%s: %w", human.Printable(a.shown(failed.Path)), failed.Err)
	}
	return err
}

func totalsOf(t *rights.Tally) map[string]any {
	return map[string]any{"changed": t.Changed.Load(), "unchanged": t.Unchanged.Load(), "failed": t.Failed.Load()}
}

func unlessSomeFailed(err error, t *rights.Tally) error {
	if failed := t.Failed.Load(); err == nil && failed > 0 {
		return fmt.Errorf("it failed for %s, and did the rest; see the lines above", human.Count(failed, "file"))
	}
	return err
}
