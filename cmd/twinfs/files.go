package main

import (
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
	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// What the commands that work on files have in common.

// gridPath accepts both /path and twinfs:/path. What a user wrote must have passed checkPath.
func gridPath(written string) string {
	return "/" + strings.TrimLeft(strings.TrimPrefix(written, treecopy.Scheme), "/")
}

func onGrid(written string) bool { return strings.HasPrefix(written, treecopy.Scheme) }

// checkPath refuses what gridPath would have to guess at. A script's unset variable
// must not mean the whole grid, nor a name in the working directory one at its top.
func checkPath(written string) error {
	switch {
	case written == "" || written == treecopy.Scheme:
		return treecopy.ErrEmptyPath
	case onGrid(written) || path.IsAbs(written):
		return nil
	}
	names := strings.Split(written, "/")
	if _, err := os.Lstat(written); err == nil || names[0] == "." || slices.Contains(names, "..") {
		return fmt.Errorf("%s is a local path, and not one from the grid's root; write one that starts with / or %s/", written, treecopy.Scheme)
	}
	return nil
}

// checkGridPaths is for a command that takes only the grid's paths. It also refuses
// one that would mean another file if it were taken to be on a mount.
func (a *app) checkGridPaths(ctx context.Context, paths []string) error {
	for _, written := range paths {
		meant, _, err := a.throughMount(ctx, written, nil)
		if err != nil {
			return err
		}
		if meant != written && (!path.IsAbs(written) || meant != path.Clean(written)) {
			return fmt.Errorf("%s is on a mount, and this command takes the grid's paths; write %s%s for that file", written, treecopy.Scheme, meant)
		}
		if err := checkPath(written); err != nil {
			return err
		}
	}
	return nil
}

// commandOnGrid is fileCommand, for a command whose arguments are all the grid's paths.
func (a *app) commandOnGrid(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	withClient := a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if err := a.checkGridPaths(ctx, args); err != nil {
			return err
		}
		return run(ctx, c, args)
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := withClient(cmd, args)
		if !errors.Is(err, errNoGrid) || onGrid(args[0]) {
			return err
		} else if _, _, onMount := agent.Locate(args[0]); onMount {
			return fmt.Errorf("this command needs a credential of your own, and %s is on a mount; use the system's %s", args[0], cmd.Name())
		}
		return err
	}
	return cmd
}

func (a *app) client(ctx context.Context, refuseStale bool) (*client.Client, error) {
	umask := currentUmask()
	if agent.From(ctx) != nil {
		return client.Dial(ctx, "", client.Options{RefuseStale: refuseStale, Umask: fs.FileMode(umask)})
	}
	grid, err := a.grid()
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, grid.Path(), client.Options{
		Credential: a.credentialPath(grid), Site: a.site, Via: a.via, RefuseStale: refuseStale, Umask: fs.FileMode(umask), Log: a.quietLog(ctx),
	})
}

func warnOfStale(cmd *cobra.Command) {
	cmd.PrintErrf("%s: warning: possibly stale, as no lease holder is within reach; see `twinfs status`\n", cmd.CommandPath())
}

// fileCommand completes a command that works through a client. It adds --stale,
// warns of stale answers, and says what to do about a failure.
func (a *app) fileCommand(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	stale := cmd.Flags().String("stale", "flag", "what to do with answers that may be stale: flag or refuse")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *stale != "flag" && *stale != "refuse" {
			return fmt.Errorf("--stale cannot be %q; choose flag or refuse", *stale)
		}
		ctx := cmd.Context()
		c, err := a.client(ctx, *stale == "refuse")
		if err != nil {
			return advise(ctx, err)
		}
		defer c.Close()
		err = run(ctx, c, args)
		if c.StaleAnswers() > 0 && !errors.Is(err, client.ErrStale) { // one that fails may have printed answers too
			warnOfStale(cmd)
		}
		if err != nil {
			if failed, ok := err.(*fs.PathError); ok && failed.Op == cmd.Name() { // no need to say it twice
				err = fmt.Errorf("%s: %w", failed.Path, failed.Err)
			}
			return advise(ctx, err)
		}
		return nil
	}
	return cmd
}

func hasPath(err error) bool {
	_, has := errors.AsType[*fs.PathError](err)
	return has
}

// remedies is in order: the first that matches is given.
var remedies = []struct {
	err  error
	next string
}{
	{client.ErrUnknownOutcome, "look whether it happened, or run the command again, once `twinfs status` shows a lease holder"},
	{wire.Lapse{}, "run `twinfs login`, or get a new token"},
	{client.ErrReadOnly, "`twinfs status` says why"},
	{client.ErrStale, "try the other --site, or again when `twinfs status` shows a lease holder"},
	{client.ErrUnreachable, "`twinfs status` says what is down"},
	{client.ErrDamaged, "tell the grid's administrator"},
	{syscall.ENOSPC, "free some space and run the command again"},
	{syscall.EDQUOT, "see `twinfs quota`, then delete files, empty the trash, discard versions or ask for more"},
	{syscall.EXDEV, "copy it with `twinfs cp -a`, then remove it"},
	{wire.Unauthorized, "run `twinfs login`, or use another token or --credential"},
	{fs.ErrNotExist, "check the path"},
	{fs.ErrPermission, "check the owner and mode, and `twinfs whoami`"},
	{syscall.ENOTEMPTY, "empty it first, or use `twinfs rm -r`"},
	{fs.ErrExist, "choose another name, or remove it first"},
	{syscall.ENOTDIR, "check the path"},
	{syscall.EISDIR, "name a file"},
}

// An unrepeatable is a command's failure that running it again would not mend.
type unrepeatable struct {
	error
	next string
}

// advise adds what to do next to an error that does not already say.
func advise(ctx context.Context, err error) error {
	if u, ok := errors.AsType[*unrepeatable](err); ok {
		if ctx.Err() != nil {
			return fmt.Errorf("interrupted; %s", u.next)
		}
		return fmt.Errorf("%w; %s", u.error, u.next)
	}
	if ctx.Err() != nil {
		return errors.New("interrupted; run the same command again to carry on")
	}
	for _, r := range remedies {
		if errors.Is(err, r.err) && !strings.Contains(err.Error(), "; ") {
			return fmt.Errorf("%w; %s", err, r.next)
		}
	}
	return err
}

// recursiveFlag adds -r, and -R as POSIX spells it. A flag has only one letter, so that is a second, hidden one.
func recursiveFlag(cmd *cobra.Command, recursive *bool, usage string) {
	cmd.Flags().BoolVarP(recursive, "recursive", "r", false, usage+" (also -R)")
	cmd.Flags().VarPF(cmd.Flags().Lookup("recursive").Value, "R", "R", usage).NoOptDefVal = "true"
	cmd.Flags().Lookup("R").Hidden = true
}
