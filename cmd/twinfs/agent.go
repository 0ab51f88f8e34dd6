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
	"syscall"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/internal/auth/token/login"
	"github.com/twinfs/twinfs/internal/base/paths"
	"github.com/twinfs/twinfs/internal/client/agent"
)

// The commands quota, trash, versions, status and whoami also serve the users of a shared mount, who
// know the mount's paths and have no credential.

// lacksCredential reports whether the user has nothing with which to reach a grid. One who
// has something that does not work is told so, and does not become someone else in silence.
func (a *app) lacksCredential(ctx context.Context) bool {
	if a.credential != "" {
		return false
	}
	grid, err := a.grid()
	return errors.Is(err, errNoGrid) || err == nil && login.Missing(ctx, grid)
}

// findAgent returns the agent through which a user with no credential acts: that of the
// mount which has the first of the paths, or the working directory, or else of the only grid
// that is mounted. It returns nil if the user has a credential, or there is no mount.
func (a *app) findAgent(ctx context.Context, written ...string) (*agent.Client, error) {
	if !a.lacksCredential(ctx) {
		return nil, nil
	}
	if c, err := a.agentAt(ctx, written); c != nil || err != nil {
		return c, err
	}
	var chosen *agent.Client
	for _, m := range agent.Mounts() {
		switch c, err := agent.Dial(ctx, m); {
		case err != nil || !a.isOurs(c): // it may well be another user's
		case chosen == nil:
			chosen = c
		case c.Grid != chosen.Grid:
			return nil, fmt.Errorf("%s and %s are mounts of different grids; change to a directory on one of them", chosen.Mount.Dir, m.Dir)
		}
	}
	return chosen, nil
}

// agentAt returns the agent of the mount which has the first of the paths, or the working directory, or else nil.
func (a *app) agentAt(ctx context.Context, written []string) (*agent.Client, error) {
	for _, path := range slices.Concat(written, []string{"."}) {
		if m, _, found := agent.Locate(path); found && !onGrid(path) {
			c, err := agent.Dial(ctx, m)
			if err != nil || a.isOurs(c) {
				return c, err
			}
		}
	}
	return nil, nil
}

// isOurs reports whether a mount is of the grid that is meant. With no configuration, any is.
func (a *app) isOurs(c *agent.Client) bool {
	grid, err := a.grid()
	return err != nil || grid.ID == c.Grid
}

// orThroughMount returns a command's body, which is direct for a user who has a credential.
func (a *app) orThroughMount(direct func(*cobra.Command, []string) error, indirect func(*agent.Client) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		through, err := a.findAgent(cmd.Context())
		if err != nil {
			return err
		} else if through == nil {
			return direct(cmd, args)
		}
		defer through.Close()
		return indirect(through)
	}
}

// A linkRule says whether a command follows a symbolic link that is the last name of a local path.
type linkRule func(local string) bool

func followsLink(string) bool { return true }
func takesLink(string) bool   { return false }

func followsLinkToDir(local string) bool {
	info, err := os.Stat(local)
	return err == nil && info.IsDir()
}

// commandOnMount is fileCommand, for a command whose arguments are all paths. They may be on a
// mount, and run is given the grid's paths for them.
func (a *app) commandOnMount(cmd *cobra.Command, last linkRule, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	withClient := a.fileCommand(cmd, run).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		through, err := a.findAgent(ctx, args...)
		if err != nil {
			return err
		} else if through != nil {
			defer through.Close()
			cmd.SetContext(agent.With(ctx, through))
		}
		a.shownOn, args = through, slices.Clone(args)
		for i := range args {
			if args[i], err = a.leaveMount(ctx, args[i], last); err != nil {
				return err
			}
		}
		return withClient(cmd, args)
	}
	return cmd
}

// changeOnMount is commandOnMount, for a command that restores or destroys files. Even with a
// credential of its own, it does not do so by way of a mount that would refuse.
func (a *app) changeOnMount(cmd *cobra.Command, last linkRule, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	change := a.commandOnMount(cmd, last, run).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dryRun, _ := cmd.Flags().GetBool("dry-run") // not all have it
		a.changesFiles = !dryRun
		return change(cmd, args)
	}
	return cmd
}

// leaveMount returns the grid's path for a path that is on a mount, or is the grid's already.
func (a *app) leaveMount(ctx context.Context, written string, last linkRule) (string, error) {
	name, c, err := a.throughMount(ctx, written, last)
	if err == nil && c != nil && a.changesFiles {
		err = c.CheckWritable()
	}
	if err != nil {
		return "", err
	}
	a.shownOn = cmp.Or(c, a.shownOn)
	return name, checkPath(name)
}

// throughMount returns the grid's path for a path on a mount, with the mount, and any other as it is.
// With no rule, it does not look for symbolic links on the mount.
func (a *app) throughMount(ctx context.Context, written string, last linkRule) (string, *agent.Client, error) {
	if onGrid(written) {
		return written, nil, nil
	}
	if err := checkWorkingDir(written); err != nil {
		return "", nil, err
	}
	m, below, found := agent.Locate(written)
	if !found {
		return written, nil, nil
	}
	if last != nil {
		var err error
		if m, below, err = agent.FollowLinks(m, below, paths.NamesDir(written) || last(written)); err != nil {
			return "", nil, fmt.Errorf("%s: %w; for one of the grid's paths, write twinfs:PATH", written, err)
		}
	}
	c, err := agent.Dial(ctx, m)
	if err != nil {
		return "", nil, err
	}
	defer c.Close()
	if !a.isOurs(c) || a.shownOn != nil && a.shownOn.Grid != c.Grid {
		return "", nil, fmt.Errorf("%s is on a mount of another grid; give that grid's --config, or write twinfs:PATH", written)
	}
	return c.GridPath(below), c, c.CheckTop(ctx)
}

// checkWorkingDir refuses a relative path if the kernel has no path for the working directory, or
// an old one. It learns that a directory was renamed from another machine only when it next looks.
func checkWorkingDir(written string) error {
	if written == "" || path.IsAbs(written) {
		return nil
	}
	if here, err := syscall.Getwd(); err != nil || treecopy.HasMoved(".", here) {
		return fmt.Errorf("the working directory has been renamed or removed, so %s is ambiguous; change to it again", written)
	}
	return nil
}

// mountsAround implements treecopy.Options.Mounts.
func (a *app) mountsAround(ctx context.Context, local string) (map[string]string, error) {
	shown, table := map[string]string{}, agent.ReadTable()
	for _, m := range append(table.Below(local), table.At(local)) {
		if shown[m.Dir] = "device " + m.Device + m.Bound; !m.Twinfs {
			continue
		}
		c, err := agent.Dial(ctx, m)
		if errors.Is(err, fs.ErrPermission) { // it is another user's, and closed to the copy too
			continue
		} else if err != nil {
			return nil, err
		}
		if a.isOurs(c) {
			shown[m.Dir], err = c.GridPath("."), c.CheckTop(ctx)
		}
		// Its users need no right to the directories above the one that is mounted.
		if c.Close(); err != nil && !errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
	}
	return shown, nil
}

// shown returns one of the grid's paths as the user knows it.
func (a *app) shown(path string) string {
	if a.shownOn == nil || path == "" {
		return path
	}
	if local, ok := a.shownOn.LocalPath(path); ok {
		return local
	}
	return "twinfs:" + path
}
