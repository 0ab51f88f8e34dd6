package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/paths"
	"github.com/twinfs/twinfs/internal/client/history"
)

func init() { register(groupFiles, versionsCommand) }

func versionsCommand(a *app) *cobra.Command {
	off := a.commandOnMount(&cobra.Command{
		Use:     "off DIR",
		Short:   "Stop keeping earlier versions; those that are kept stay until they expire, and the trash stays on",
		Example: "  twinfs versions off /projects/lhc",
		Args:    argCount(1, 1),
	}, followsLink, func(ctx context.Context, c *client.Client, args []string) error {
		project, err := existingProject(ctx, c, gridPath(args[0]))
		if err != nil {
			return err
		}
		return c.KeepVersions(ctx, project, 0)
	})
	restore := a.changeOnMount(&cobra.Command{
		Use:     "restore PATH@TIME",
		Short:   "Give a name back a version from the list, and keep what it has now",
		Example: "  twinfs versions restore /projects/lhc/notes.txt@2027-01-05T09.12.33.123Z",
		Args:    argCount(1, 1),
	}, takesLink, func(ctx context.Context, c *client.Client, args []string) error {
		if _, _, ok := history.SplitLabel(path.Base(args[0])); !ok {
			return fmt.Errorf("%s is not a version; `twinfs versions list` shows them", args[0])
		}
		dir, label := path.Split(gridPath(args[0]))
		done, err := c.RestoreEarlierTree(ctx, strings.TrimSuffix(paths.Clean(dir), "/"+history.DirName)+"/"+label) // as the shell completes it on a mount
		switch {
		case err != nil && done.Files > 0:
			return fmt.Errorf("only part of the directory is back; see `twinfs trash list`: %w", err)
		case err != nil:
			return err
		case done.Left > 0:
			return fmt.Errorf("the directory is back without %s, which may be others' to restore, or not kept, or spent journals or locks; see `twinfs trash list`", human.Count(done.Left, "file"))
		case done.Partial:
			return errors.New("the directory is back, but it may have had more files, which were not kept")
		}
		return nil
	})
	discard := &cobra.Command{
		Use:     "discard PATH",
		Short:   "Delete for good the earlier versions of your files at or below a path",
		Example: "  twinfs versions discard /projects/lhc/scratch",
		Args:    argCount(1, 1),
	}
	a.changeOnMount(discard, followsLink, func(ctx context.Context, c *client.Client, args []string) error {
		n, err := c.DiscardVersions(ctx, gridPath(args[0]))
		if err == nil {
			fmt.Fprintf(discard.OutOrStdout(), "deleted the earlier versions of %s for good; any deleted files stay until `twinfs trash empty`\n", human.Count(n, "file"))
		}
		return err
	})
	cmd := registryFamily("versions", "List and restore earlier versions, or put a tree back as it was",
		"  twinfs versions on /projects/lhc --keep 7d\n  twinfs versions list /projects/lhc/notes.txt\n"+
			"  twinfs versions rollback /projects/lhc/run7 --to 2h --dry-run",
		versionsOnCommand(a), off, versionsListCommand(a), restore, rollbackCommand(a), discard)
	cmd.Long = "List and restore what was overwritten, truncated, replaced or deleted, in projects that keep versions.\n" +
		"Elsewhere, list and restore what the safety net has kept; see `twinfs trash --help`.\n" +
		"Paths are the grid's, or those on a mount, whose users need no credential.\n" +
		"On a mount, ls, cat and cp do as much: see the hidden " + history.DirName + " in every directory."
	return cmd
}

// versionsOnCommand turns on versions, with which an overwrite can be undone. A save's processor time changed by -3.7 to
// +1.7%. They are off because what they keep takes room. Turn them on for projects whose files are edited in place and
// are hard to make again. See journal/113-earlier-versions.md.
func versionsOnCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "on DIR",
		Short:   "Keep what is overwritten or deleted below a directory, which becomes a project",
		Example: "  twinfs versions on /projects/lhc --keep 30d",
		Args:    argCount(1, 1),
	}
	return a.turnOnCommand(cmd, true)
}

type versionRow struct {
	Path     string    `json:"path"`
	Mode     string    `json:"mode"`
	Size     int64     `json:"size"`
	Modified time.Time `json:"modified"`
	Until    time.Time `json:"until"`
	By       int       `json:"by"`
	Deleted  bool      `json:"deleted"`
	Stale    bool      `json:"stale"`
}

func versionsListCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list PATH",
		Short:   "List the earlier versions of a file, or of all that is or was in a directory",
		Example: "  twinfs versions list /projects/lhc/notes.txt\n  twinfs versions list /projects/lhc --json",
		Args:    argCount(1, 1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print each version as a line of JSON")
	return a.commandOnMount(cmd, takesLink, func(ctx context.Context, c *client.Client, args []string) error {
		warnOfNetLoss(ctx, cmd, c)
		dir, versions, err := listVersions(ctx, c, gridPath(args[0]))
		if err != nil {
			return err
		}
		const columns = "%-19s  %-12s  %10s  %s\n"
		out, names := cmd.OutOrStdout(), a.ownerNames(ctx)
		defer names.close()
		if !*asJSON {
			fmt.Fprintf(out, columns, "UNTIL", "BY", "SIZE", "VERSION")
		}
		for _, v := range versions {
			shown, size := a.shown(paths.Join(dir, v.Label)), human.Bytes(v.Size)
			if v.Mode.IsDir() {
				size = "directory"
			}
			if *asJSON {
				err = writeJSON(out, versionRow{shown, v.Mode.String(), v.Size, v.ModTime, v.Until, v.By, v.Deleted, v.Stale})
			} else {
				by := cmp.Or(names.name("user", uint32(v.By)), strconv.Itoa(v.By))
				_, err = fmt.Fprintf(out, columns, v.Until.Format(time.DateTime), by, size, human.Printable(shown))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// listVersions returns versions, oldest first for each name, and the directory that they are in.
func listVersions(ctx context.Context, c *client.Client, name string) (dir string, versions []client.Earlier, err error) {
	info, missing := c.Lstat(ctx, name)
	name = paths.Clean(name)
	switch {
	case missing == nil && info.IsDir():
		versions, err = c.EarlierIn(ctx, name)
		return name, versions, err
	case missing != nil && !errors.Is(missing, fs.ErrNotExist):
		return "", nil, missing
	}
	if versions, err = c.EarlierVersions(ctx, name); err == nil && len(versions) == 0 {
		err = missing
	}
	slices.Reverse(versions)
	return paths.Dir(name), versions, err
}

// parseMoment reads a time, or how long ago it was.
func parseMoment(flag, text string) (time.Time, error) {
	if t, ok := history.ParseTime(text); ok {
		return t, nil
	}
	if age, err := parseAge(flag, text); err == nil {
		return time.Now().Add(-age), nil
	}
	return time.Time{}, fmt.Errorf("--%s cannot be %q; give a time such as 2027-01-05T09:30, or an age such as 90m or 2d", flag, text)
}

func rollbackCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollback PATH --to TIME",
		Short: "Put a file or a whole tree back as it was at a given time",
		Long: "Put a file or a whole tree back as it was at a given time: its contents, deletions and renames.\n" +
			"What has been made since goes to the trash, and what is overwritten is kept, so another rollback undoes this one.\n" +
			"If it is interrupted, run it again with the time that it printed. Modes, owners and attributes stay as they are,\n" +
			"except that a mode is narrowed where it would give old contents new readers, or make them set-user-id.",
		Example: "  twinfs versions rollback /projects/lhc/run7 --to 2h --dry-run\n" +
			"  twinfs versions rollback /projects/lhc/run7 --to 2027-01-05T09:30",
		Args: argCount(1, 1),
	}
	to := cmd.Flags().String("to", "", "the time: local unless it ends in Z or an offset; or an age, such as 90m or 2d")
	dryRun := cmd.Flags().BoolP("dry-run", "n", false, "print what would be done, and change nothing")
	quiet := cmd.Flags().BoolP("quiet", "q", false, "print only what has to be left, and the totals")
	return a.changeOnMount(cmd, followsLinkToDir, func(ctx context.Context, c *client.Client, args []string) error {
		at, err := parseMoment("to", *to)
		if err != nil {
			return err
		}
		if written := cmd.Flags().Arg(0); written != args[0] && linksToDir(ctx, c, args[0]) {
			return fmt.Errorf("%s is a symbolic link that leads to a directory on the grid, but not on this machine; name that directory", written)
		}
		out, began, totals := cmd.OutOrStdout(), time.Now(), map[string]int{}
		left, err := c.Rollback(ctx, gridPath(args[0]), at, client.RollbackOptions{DryRun: *dryRun, Report: func(s client.RollbackStep) {
			if len(totals) == 0 && !*dryRun {
				fmt.Fprintf(out, "rolling back to %s; to undo it, roll back to %s\n", at.Format(time.RFC3339Nano), began.Format(time.RFC3339Nano))
			}
			totals[s.Action]++
			if shown := human.Printable(a.shown(s.Path)); s.Why != nil {
				fmt.Fprintf(out, "%-12s  %s: %v\n", s.Action, shown, s.Why)
			} else if !*quiet {
				fmt.Fprintf(out, "%-12s  %s\n", s.Action, shown)
			}
		}})
		if err == nil || len(totals) > 0 {
			fmt.Fprintln(out, describeRollback(totals, *dryRun))
		}
		if err == nil && left > 0 {
			return fmt.Errorf("%s cannot be put back; see the lines that start with \"leave\"", human.Count(left, "path"))
		}
		return err
	})
}

// linksToDir reports whether a rollback of one of the grid's paths would follow its last name.
func linksToDir(ctx context.Context, c *client.Client, name string) bool {
	if info, err := c.Lstat(ctx, name); err != nil || info.Type() != fs.ModeSymlink {
		return false
	}
	_, err := c.OpenDir(ctx, name)
	return err == nil
}

func describeRollback(totals map[string]int, dryRun bool) string {
	var parts []string
	for _, action := range slices.Sorted(maps.Keys(totals)) {
		parts = append(parts, action+" "+human.Number(totals[action]))
	}
	switch {
	case len(parts) == 0:
		return "nothing differs"
	case dryRun:
		return "nothing was changed; it would " + strings.Join(parts, ", ")
	}
	return "in all: " + strings.Join(parts, ", ")
}
