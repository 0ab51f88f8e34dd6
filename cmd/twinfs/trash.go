package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupFiles, trashCommand) }

func trashCommand(a *app) *cobra.Command {
	off := a.commandOnMount(&cobra.Command{
		Use:     "off DIR",
		Short:   "Stop keeping what is deleted, and earlier versions; what the trash has stays until it expires",
		Example: "  twinfs trash off /projects/lhc",
		Args:    argCount(1, 1),
	}, followsLink, func(ctx context.Context, c *client.Client, args []string) error {
		project, err := existingProject(ctx, c, gridPath(args[0]))
		if err != nil {
			return err
		}
		return c.SetTrash(ctx, project, 0)
	})
	empty := &cobra.Command{
		Use:     "empty PATH",
		Short:   "Delete for good your files among those that `twinfs trash list PATH` shows",
		Example: "  twinfs trash empty /projects/lhc/scratch",
		Args:    argCount(1, 1),
	}
	a.changeOnMount(empty, takesLink, func(ctx context.Context, c *client.Client, args []string) error {
		n, err := c.EmptyTrash(ctx, gridPath(args[0]))
		if err == nil || n > 0 {
			fmt.Fprintf(empty.OutOrStdout(), "deleted %s for good\n", human.Count(n, "file"))
		}
		return err
	})
	cmd := registryFamily("trash", "List and restore deleted files",
		"  twinfs trash on /projects/lhc --keep 7d\n  twinfs trash list /projects/lhc\n  twinfs trash restore /projects/lhc/run7",
		trashOnCommand(a), off, trashListCommand(a), trashRestoreCommand(a), empty)
	cmd.Long = "List and restore files that were deleted or renamed over, in projects whose trash is on.\n" +
		"Elsewhere, the safety net keeps for seven days what a gateway deletes or replaces, and files that changed while\n" +
		"a site or a server was cut off, if they are deleted or overwritten within a day of that. These commands show it too.\n" +
		"Paths are the grid's, or those on a mount, whose users need no credential.\n" +
		"For the old contents of a file that is overwritten or truncated in place, see `twinfs versions`."
	return cmd
}

// existingProject returns a project's path, for a change that would make any other directory a project.
func existingProject(ctx context.Context, c *client.Client, name string) (string, error) {
	dir, err := c.OpenDir(ctx, name)
	if err != nil {
		return "", err
	}
	around, err := projectsAround(ctx, c, dir.Path())
	if err == nil && (len(around) == 0 || around[0].Path != dir.Path()) {
		err = fmt.Errorf("%s is not a project; `twinfs quota` lists them", dir.Path())
	}
	return dir.Path(), err
}

// parseAge reads a flag's time, which must be above zero.
func parseAge(flag, text string) (time.Duration, error) {
	age, err := human.ParseDuration(text)
	if err == nil && age == 0 {
		err = errors.New("give a time above zero, such as 90m, 12h or 7d")
	}
	if err != nil {
		return 0, fmt.Errorf("--%s cannot be %q: %w", flag, text, err)
	}
	return age, nil
}

// trashOnCommand turns on the trash, from which deleted files can be restored. No cost in processor time showed, in runs
// that could not have shown 5%. It is off because what it keeps takes room. Turn it on for projects whose files are hard
// to make again. See journal/040-quotas-and-trash.md.
func trashOnCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "on DIR",
		Short:   "Keep what is deleted below a directory, which becomes a project",
		Example: "  twinfs trash on /projects/lhc --keep 30d",
		Args:    argCount(1, 1),
	}
	return a.turnOnCommand(cmd, false)
}

// turnOnCommand completes `trash on` or `versions on`.
func (a *app) turnOnCommand(cmd *cobra.Command, versions bool) *cobra.Command {
	keep := cmd.Flags().String("keep", "", "for how long, in the trash and as versions, even what is kept already (otherwise as before, or at first 7d)")
	shorten := cmd.Flags().Bool("shorten", false, "allow a shorter time than before, which ends what is kept already sooner, or at once")
	var recursive bool
	recursiveFlag(cmd, &recursive, "do the same in all projects below it, even those with a limit or with no schedule of snapshots")
	turnOn := func(ctx context.Context, c *client.Client, dir string) error {
		age, err := parseAge("keep", *keep)
		if err == nil && *shorten {
			err = c.ShortenTrash(ctx, dir, age)
		}
		switch {
		case !cmd.Flags().Changed("keep"):
			return c.TurnTrashOn(ctx, dir, versions)
		case err != nil:
			return err
		case versions:
			return c.KeepVersions(ctx, dir, age)
		}
		return c.SetTrash(ctx, dir, age)
	}
	return a.commandOnMount(cmd, followsLink, func(ctx context.Context, c *client.Client, args []string) error {
		dir := gridPath(args[0])
		if err := turnOn(ctx, c, dir); err != nil {
			return err
		}
		lacking, err := turnOnBelow(ctx, c, dir, recursive, versions, turnOn)
		if err != nil {
			return err
		} else if lacking > 0 {
			cmd.PrintErrf("%s: warning: it is still off in %s below; -r turns it on there too\n", cmd.CommandPath(), human.Count(lacking, "project"))
		}
		return awaitCount(cmd, c, dir)
	})
}

// turnOnBelow passes a new setting on to the projects below a directory, and counts those in which it is still off.
// Unless it is for all, it reaches only those like homes, which are projects only to have snapshots, and never shortens their time.
func turnOnBelow(ctx context.Context, c *client.Client, dir string, all, versions bool,
	turnOn func(context.Context, *client.Client, string) error,
) (int64, error) {
	top, err := c.ProjectOf(ctx, dir)
	if err != nil || top == nil {
		return 0, err
	}
	projects, err := c.Projects(ctx, dir)
	if err != nil {
		return 0, err
	}
	changes, ctx := errgroup.WithContext(ctx)
	changes.SetLimit(64)
	var lacking atomic.Int64
	for _, p := range projects {
		changes.Go(func() error {
			off, follows := p.Trash == 0 || versions && !p.Versions, all
			if !all && p.Path != "" && !hasLimit(p) && (p.Trash < top.Trash || off && p.Trash == top.Trash) {
				own, _ := c.Snapshots(ctx, p.Path) // without an answer, the project is left as it is
				follows = own != nil && len(own.Schedule) > 0
			}
			if follows && p.Path != "" {
				return turnOn(ctx, c, p.Path)
			} else if off {
				lacking.Add(1)
			}
			return nil
		})
	}
	err = changes.Wait()
	return lacking.Load(), err
}

func describeNetLoss(q client.Quota) string {
	return fmt.Sprintf("for want of room or quota, the safety net has given up %s early, deleted or replaced up to %s",
		human.Count(q.SafetyNetDropped, "file"), q.SafetyNetDroppedThrough.Format(time.DateTime))
}

// warnOfNetLoss is for the commands that look in the safety net. It names one user at most, and its own failure is none of theirs.
func warnOfNetLoss(ctx context.Context, cmd *cobra.Command, c *client.Client) {
	quotas, _ := c.Quotas(ctx)
	if i := slices.IndexFunc(quotas, func(q client.Quota) bool { return q.SafetyNetDropped > 0 }); i >= 0 {
		cmd.PrintErrf("%s: warning: %s (uid %d; see `twinfs quota`)\n", cmd.CommandPath(), describeNetLoss(quotas[i]), quotas[i].ID)
	}
}

type trashRow struct {
	Path      string    `json:"path"`
	Inode     uint64    `json:"inode"`
	Mode      string    `json:"mode"`
	Size      int64     `json:"size"`
	UID       int       `json:"uid"`
	DeletedBy int       `json:"deleted_by"`
	Deleted   time.Time `json:"deleted"`
	Expires   time.Time `json:"expires"`
}

func trashListCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [PATH]",
		Short:   "List what was deleted at or below a path, and is yours to restore",
		Example: "  twinfs trash list /projects/lhc/run7\n  twinfs trash list --json",
		Args:    argCount(0, 1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print each file as a line of JSON")
	return a.commandOnMount(cmd, takesLink, func(ctx context.Context, c *client.Client, args []string) error {
		const columns = "%-19s  %-12s  %8v  %10s  %12v  %s\n" // fixed, so that a long list streams
		out := cmd.OutOrStdout()
		warnOfNetLoss(ctx, cmd, c)
		if !*asJSON {
			fmt.Fprintf(out, columns, "DELETED", "KEPT FOR", "BY UID", "SIZE", "INODE", "PATH")
		}
		for t, err := range c.Trash(ctx, gridPath(strings.Join(args, ""))) {
			t.Path = a.shown(t.Path)
			switch {
			case err != nil:
			case *asJSON:
				err = writeJSON(out, trashRow{t.Path, wire.ShownIno(t.Inode), t.Mode.String(), t.Size, t.UID, t.DeletedBy, t.Deleted, t.Expires})
			default:
				size := human.Bytes(t.Size)
				if t.Mode.IsDir() {
					size = "directory"
				}
				left := human.Duration(max(time.Until(t.Expires), 0))
				_, err = fmt.Fprintf(out, columns, t.Deleted.Format(time.DateTime), left, t.DeletedBy, size, wire.ShownIno(t.Inode), human.Printable(t.Path))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func trashRestoreCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore PATH [NEW-PATH]",
		Short: "Bring back a deleted file or tree",
		Long: "Bring back a deleted file or tree: of each name, the file that was deleted last. Nothing is replaced.\n" +
			"A tree comes back without the journals and locks that programs had finished with.\n" +
			"For a directory that still exists, put back what was deleted below it.",
		Example: "  twinfs trash restore /projects/lhc/run7 --since 2h\n" +
			"  twinfs trash restore /projects/lhc/notes.txt /projects/lhc/notes.old --inode 12884901893",
		Args: argCount(1, 2),
	}
	var o client.RestoreOptions
	inode := cmd.Flags().Uint64("inode", 0, "which of the files that have had the path, from the list")
	cmd.Flags().BoolVar(&o.All, "all", false, "also spent journals and locks; an old journal can make a database undo a commit")
	since := cmd.Flags().String("since", "", "only what was deleted within this time, such as 2h")
	return a.changeOnMount(cmd, takesLink, func(ctx context.Context, c *client.Client, args []string) error {
		if *since != "" {
			age, err := parseAge("since", *since)
			if err != nil {
				return err
			}
			o.Since = time.Now().Add(-age)
		}
		if len(args) == 2 {
			o.To = gridPath(args[1])
		}
		o.Inode = wire.InoOfShown(*inode)
		warnOfNetLoss(ctx, cmd, c)
		done, err := c.Restore(ctx, gridPath(args[0]), o)
		if err == nil || done.Files > 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "restored %s\n", human.Count(done.Files, "file"))
		}
		if done.Partial {
			fmt.Fprintln(cmd.OutOrStdout(), "the tree may have had more files, which were not kept; the safety net takes only those that changed during an outage")
		}
		if done.Spent > 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "left %s in the trash, as spent journals or locks; see `twinfs trash list`, or use --all\n", human.Count(done.Spent, "file"))
		}
		if done.Left > 0 {
			why := ", as other files have their paths"
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
				why = ""
			}
			fmt.Fprintf(cmd.OutOrStdout(), "left %s in the trash%s\n", human.Count(done.Left, "file"), why)
		}
		return err
	})
}
