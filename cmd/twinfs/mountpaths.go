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
	"github.com/twinfs/twinfs/internal/base/parallel"
	"github.com/twinfs/twinfs/internal/base/paths"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/client/history"
)

// The commands that work on files, such as cp, rm and chmod, take a mount's paths from a user who has no credential.
// They then work through that mount's agent, with the rights that the mount gives the user.

// orOnMount has a file command go through the mount that choose returns, if any.
func (a *app) orOnMount(cmd *cobra.Command, choose func(ctx context.Context, args []string) (*agent.Client, error)) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		through, err := choose(cmd.Context(), args)
		if err != nil {
			return err
		} else if through == nil {
			return run(cmd, args)
		}
		defer through.Close()
		if err := through.CheckTop(cmd.Context()); err != nil {
			return err
		}
		a.shownOn = through
		cmd.SetContext(agent.With(cmd.Context(), through))
		return run(cmd, args)
	}
	return cmd
}

// agentOfPaths is findAgent for commands that can destroy files, and so take no mount that the user has not named or entered.
func (a *app) agentOfPaths(ctx context.Context, written []string) (*agent.Client, error) {
	if !a.lacksCredential(ctx) {
		return nil, nil
	}
	return a.agentAt(ctx, written)
}

// eachPathOf is eachPath, for the paths that gridPaths returns.
func (a *app) eachPathOf(ctx context.Context, cmd *cobra.Command, written []string, last linkRule, walks bool, run func(written, name string) error) error {
	meant, refusals, err := a.gridPaths(ctx, written, last, walks)
	if err != nil {
		return err
	}
	return eachPath(cmd, len(meant), unlessRefused(written, meant, refusals, run))
}

// changeEachPathOf is changeEach, likewise.
func (a *app) changeEachPathOf(ctx context.Context, cmd *cobra.Command, c *client.Client, written []string, last linkRule, walks bool, run func(written, name string) error) error {
	meant, refusals, err := a.gridPaths(ctx, written, last, walks)
	if err != nil {
		return err
	}
	return changeEach(ctx, cmd, c, meant, walks, unlessRefused(written, meant, refusals, run))
}

func unlessRefused(written, meant []string, refusals []error, run func(written, name string) error) func(int) error {
	return func(i int) error {
		if refusals[i] != nil {
			return refusals[i]
		}
		return run(written[i], gridPath(meant[i]))
	}
}

// gridPaths returns the grid's paths for those that a user wrote. To a mount's user, a path without twinfs: is a local one.
// Walks says that the command goes on to all that is below them. A path that the kernel keeps the user from has a refusal
// instead. One that the command cannot take is an error, since the others may have been misunderstood too.
func (a *app) gridPaths(ctx context.Context, written []string, last linkRule, walks bool) (meant []string, refusals []error, err error) {
	through, refusals := agent.From(ctx), make([]error, len(written))
	if through == nil {
		return written, refusals, a.checkGridPaths(ctx, written)
	}
	meant = slices.Clone(written)
	err = parallel.FirstError(len(written), kernelCallsAtOnce, func(i int) (err error) {
		if name := written[i]; name == "" || onGrid(name) {
			err = checkPath(name)
		} else if meant[i], err = gridPathThrough(through, name, last); err == nil && walks {
			err = checkNothingMounted(through, meant[i])
		}
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ELOOP) || errors.Is(err, agent.ErrOffMount) {
			refusals[i], err = err, nil
		}
		return err
	})
	return meant, refusals, err
}

// gridPathThrough returns twinfs:PATH for a local path, which must lead to the agent's mount. A final "/" or "/." is kept.
func gridPathThrough(through *agent.Client, local string, last linkRule) (string, error) {
	if err := checkWorkingDir(local); err != nil {
		return "", err
	}
	m, below, found := agent.Locate(local)
	follows := paths.NamesDir(local) || last(local)
	if parent, _ := path.Split(local); found && !follows && isSymlink(local) { // Locate follows a link that leads onto a mount
		_, _, found = agent.Locate(parent + ".")
	}
	if found {
		var err error
		if m, below, err = agent.FollowLinks(m, below, follows); err != nil {
			return "", fmt.Errorf("%s: %w", local, err)
		}
	}
	if !found || m.Dir != through.Mount.Dir {
		return "", fmt.Errorf("%s is not on the mount %s; for one of the grid's paths, write %sPATH", local, through.Mount.Dir, treecopy.Scheme)
	}
	// The links were read, and not followed. The kernel refuses to follow one that another user has planted in a sticky directory.
	look := os.Lstat
	if follows {
		look = os.Stat
	}
	if _, err := look(local); errors.Is(err, fs.ErrPermission) {
		return "", err
	}
	name := treecopy.Scheme + through.GridPath(below)
	switch base := path.Base(local); {
	case base == "." || base == "..":
		return strings.TrimSuffix(name, "/") + "/.", nil
	case strings.HasSuffix(local, "/"):
		return strings.TrimSuffix(name, "/") + "/", nil
	}
	return name, nil
}

// openDir is Client.OpenDir, for a path from gridPaths. On a mount, a final link that is still there leads to no directory by
// the kernel's reckoning, though it might from the grid's root.
func openDir(ctx context.Context, c *client.Client, name string) (*client.Dir, error) {
	if agent.From(ctx) != nil {
		if info, err := c.Lstat(ctx, name); err == nil && info.Type() == fs.ModeSymlink {
			return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOTDIR}
		}
	}
	return c.OpenDir(ctx, name)
}

// isSymlink reports whether the last name of a local path is a symbolic link, even if slashes follow it.
func isSymlink(local string) bool {
	info, err := os.Lstat(strings.TrimRight(local, "/"))
	return err == nil && info.Mode().Type() == os.ModeSymlink
}

// checkNothingMounted fails if a walk of the kernel's would leave the grid's tree that gridPathThrough has named.
func checkNothingMounted(through *agent.Client, name string) error {
	local, _ := through.LocalPath(path.Clean(gridPath(name)))
	if below := agent.ReadTable().Below(local); len(below) > 0 {
		return fmt.Errorf("%s has a mount in it, on %s; use an ordinary program, or name the other parts", local, below[0].Dir)
	}
	return nil
}

// agentOfCopy returns the mount that a copy is to go through: its destination's if it can. Even a user
// with a credential goes through it, if no path is written as the grid's.
func (a *app) agentOfCopy(ctx context.Context, args []string) (*agent.Client, error) {
	destFirst := slices.DeleteFunc(slices.Clone(args), func(arg string) bool { return arg == "-" })
	slices.Reverse(destFirst)
	if slices.ContainsFunc(args, onGrid) {
		through, err := a.agentOfPaths(ctx, destFirst)
		if through != nil && onGrid(args[len(args)-1]) { // it is written by way of no bind, so the mount itself decides
			through.Mount.ReadOnly = false
		}
		return through, err
	}
	for _, local := range destFirst {
		if m, _, found := agent.Locate(local); found {
			return agent.Dial(ctx, m)
		}
	}
	return nil, nil
}

// bypassKernel rewrites a copy's paths on the agent's mount as the grid's, where that is sure to mean the same. The rest are left to
// the kernel: the past, a tree with a mount in it, and a source whose last name on the grid is not the one that the user wrote.
func bypassKernel(ctx context.Context, c *client.Client, args []string) ([]string, error) {
	through, meant := agent.From(ctx), slices.Clone(args)
	return meant, parallel.FirstError(len(args), kernelCallsAtOnce, func(i int) error {
		local := args[i]
		if through == nil || local == "-" || onGrid(local) {
			return nil
		}
		anyName := i == len(args)-1 || args[len(args)-1] == "-"
		if anyName || !isSymlink(local) {
			name, err := gridPathThrough(through, local, followsLink)
			if errors.Is(err, fs.ErrPermission) {
				return err
			}
			if err == nil && (anyName || path.Base(name) == path.Base(local)) &&
				!slices.Contains(strings.Split(name, "/"), history.DirName) && checkNothingMounted(through, name) == nil {
				meant[i] = name
				return nil
			}
		}
		// A link that leads off the mount may itself be stale.
		if m, _, found := agent.Locate(local); found && m.Device == through.Mount.Device {
			if _, err := c.Stat(ctx, "/"); err != nil && !errors.Is(err, fs.ErrPermission) {
				return err
			}
		}
		return nil
	})
}
