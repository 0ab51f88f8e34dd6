package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/client/history"
)

func init() { register(groupFiles, snapshotCommand) }

func snapshotCommand(a *app) *cobra.Command {
	unlock := a.commandOnProject(&cobra.Command{
		Use:     "unlock DIR NAME",
		Short:   "End a snapshot's lock, as an administrator; a scheduled one is then deleted",
		Example: "  twinfs snapshot unlock /projects/lhc paper",
		Args:    argCount(2, 2),
	}, func(ctx context.Context, c *client.Client, top string, rest []string) error {
		return c.LockSnapshot(ctx, top, rest[0], 0)
	})
	allow := a.commandOnProject(&cobra.Command{
		Use:     "allow DIR BYTES|default",
		Short:   "Set how much a project's snapshots may keep, as an administrator; the default is its limit on bytes",
		Example: "  twinfs snapshot allow /projects/lhc 50TiB",
		Args:    argCount(2, 2),
	}, func(ctx context.Context, c *client.Client, top string, rest []string) error {
		if rest[0] == "default" {
			return c.AllowSnapshots(ctx, top, 0)
		}
		bytes, err := config.ParseSize(rest[0])
		if err != nil || bytes <= 0 {
			return fmt.Errorf("an allowance cannot be %q; give a size above zero, such as 2TiB, or default", rest[0])
		}
		return c.AllowSnapshots(ctx, top, bytes)
	})
	cmd := registryFamily("snapshot", "Freeze a project, see what has changed since, and restore from it",
		"  twinfs snapshot create /projects/lhc paper --keep 365d\n  twinfs snapshot diff /projects/lhc paper\n"+
			"  twinfs snapshot restore /projects/lhc/run7 --from paper",
		snapshotCreateCommand(a), snapshotListCommand(a), snapshotDiffCommand(a), snapshotRestoreCommand(a),
		snapshotDeleteCommand(a), snapshotLockCommand(a), unlock, snapshotScheduleCommand(a), allow)
	cmd.Long = "A snapshot is a project as it was at one moment. DIR is the project's top, whose owner can take and delete them.\n" +
		"Read one in DIR/" + client.SnapshotsDir + "/NAME, with any program or command. No listing shows that directory.\n" +
		"Paths are the grid's, or those on a mount, whose users need no credential."
	return cmd
}

// commandOnProject is commandOnMount, for a command whose first argument alone is a path.
func (a *app) commandOnProject(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, top string, rest []string) error) *cobra.Command {
	var rest []string
	onPath := a.commandOnMount(cmd, followsLink, func(ctx context.Context, c *client.Client, args []string) error {
		return run(ctx, c, gridPath(args[0]), rest)
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		rest = args[1:]
		return onPath(cmd, args[:1])
	}
	return cmd
}

// lockFlags gives cmd the flags that lock a snapshot, and returns what reads them. With neither, that gives zero.
func lockFlags(cmd *cobra.Command) func() (time.Duration, error) {
	flags := cmd.Flags()
	keep := flags.String("keep", "", "lock it for this long, such as 30d: only an administrator can delete it sooner")
	until := flags.String("until", "", "lock it until a date or a time, such as 2030-01-01; local unless it ends in Z or an offset")
	return func() (time.Duration, error) {
		end, isTime := history.ParseTime(*until)
		switch {
		case flags.Changed("keep") && flags.Changed("until"):
			return 0, errors.New("both --keep and --until say how long; give one of them")
		case flags.Changed("keep"):
			return parseAge("keep", *keep)
		case !flags.Changed("until"):
			return 0, nil
		}
		if left := time.Until(end); isTime && left > 0 {
			return left, nil
		}
		return 0, fmt.Errorf("--until cannot be %q; give a date or a time to come, such as 2030-01-01 or 2030-01-01T09:30", *until)
	}
}

func snapshotCreateCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create DIR NAME",
		Short:   "Take a snapshot, which stays until it is deleted",
		Example: "  twinfs snapshot create /projects/lhc before-cleanup\n  twinfs snapshot create /projects/lhc paper --until 2035-01-01",
		Args:    argCount(2, 2),
	}
	readLock := lockFlags(cmd)
	return a.commandOnProject(cmd, func(ctx context.Context, c *client.Client, top string, rest []string) error {
		keep, err := readLock()
		if err != nil {
			return err
		}
		err = c.CreateSnapshot(ctx, top, rest[0], keep)
		if err != nil && (ctx.Err() != nil || errors.Is(err, client.ErrUnknownOutcome)) {
			return &unrepeatable{err, "the snapshot stays if `twinfs snapshot list` has it, but its files may be short of a copy. " +
				"Once what `twinfs status` names is back, take one under another name"}
		}
		return err
	})
}

func snapshotDeleteCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "delete DIR NAME|--all",
		Short:   "Delete a snapshot; only an administrator can while it is locked",
		Example: "  twinfs snapshot delete /projects/lhc before-cleanup",
		Args:    argCount(1, 2),
	}
	all := cmd.Flags().Bool("all", false, "delete every snapshot of the project, so that it can be removed or dissolved")
	return a.commandOnProject(cmd, func(ctx context.Context, c *client.Client, top string, rest []string) error {
		switch {
		case *all == (len(rest) > 0):
			return errors.New("it is not clear which to delete; give either a snapshot's name or --all")
		case !*all:
			return c.DeleteSnapshot(ctx, top, rest[0])
		}
		project, err := c.Snapshots(ctx, top)
		if err != nil {
			return err
		} else if project == nil {
			return errors.New("that is in no project, so it has no snapshots; give a project's top")
		}
		for i := 0; err == nil && i < len(project.Snapshots); i++ {
			err = c.DeleteSnapshot(ctx, top, project.Snapshots[i].Name)
		}
		return err
	})
}

func snapshotLockCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "lock DIR NAME --keep TIME|--until DATE",
		Short:   "Keep a snapshot from being deleted; only an administrator can shorten a lock",
		Example: "  twinfs snapshot lock /projects/lhc paper --until 2035-01-01",
		Args:    argCount(2, 2),
	}
	readLock := lockFlags(cmd)
	return a.commandOnProject(cmd, func(ctx context.Context, c *client.Client, top string, rest []string) error {
		keep, err := readLock()
		if err != nil {
			return err
		} else if keep == 0 {
			return errors.New("a lock needs an end; give --keep or --until")
		}
		return c.LockSnapshot(ctx, top, rest[0], keep)
	})
}

func snapshotScheduleCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "schedule DIR [--every TIME --keep TIME]...",
		Short: "Show or replace a project's schedule of snapshots",
		Long: "Show a project's schedule, or replace the whole of it. Each --every goes with one --keep.\n" +
			"A scheduled snapshot is locked for that long, and then deleted. Only an administrator can make a schedule keep less.",
		Example: "  twinfs snapshot schedule /projects/lhc\n  twinfs snapshot schedule /projects/lhc --every 1h --keep 2d --every 1d --keep 30d",
		Args:    argCount(1, 1),
	}
	every := cmd.Flags().StringArray("every", nil, "how often to take one, such as 1d")
	keep := cmd.Flags().StringArray("keep", nil, "for how long to keep each, such as 7d")
	off := cmd.Flags().Bool("off", false, "take no more; those that have been taken stay until they expire")
	asJSON := cmd.Flags().Bool("json", false, "print the schedule and the kept bytes as JSON")
	var recursive bool
	recursiveFlag(cmd, &recursive, "show the schedules of all projects at or below DIR")
	return a.commandOnProject(cmd, func(ctx context.Context, c *client.Client, top string, _ []string) error {
		rules, err := parseSchedule(*every, *keep)
		shown := []client.Quota{{Path: top}}
		switch replaces := *off || len(rules) > 0; {
		case err != nil:
		case *off && len(rules) > 0:
			err = errors.New("--off leaves no schedule; give it without --every and --keep")
		case replaces && recursive:
			err = errors.New("-r only shows schedules; replace them one project at a time")
		case replaces:
			err = c.ScheduleSnapshots(ctx, top, rules...)
		case recursive:
			shown, err = c.Projects(ctx, top)
		}
		for i := 0; err == nil && i < len(shown); i++ {
			err = a.writeSchedule(ctx, cmd.OutOrStdout(), c, shown[i].Path, *asJSON)
		}
		return err
	})
}

func parseSchedule(every, keep []string) (rules []client.SnapshotRule, err error) {
	if len(every) != len(keep) {
		return nil, fmt.Errorf("there are %d of --every and %d of --keep; give them in pairs", len(every), len(keep))
	}
	rules = make([]client.SnapshotRule, len(every))
	for i := range rules {
		if rules[i].Every, err = parseAge("every", every[i]); err != nil {
			return nil, err
		}
		if rules[i].Keep, err = parseAge("keep", keep[i]); err != nil {
			return nil, err
		}
	}
	return rules, nil
}

func snapshotRestoreCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore PATH --from NAME",
		Short: "Put a file or a tree back as a snapshot has it",
		Long: "Put a file or a tree back as a snapshot has it. Names that the snapshot lacks are left alone,\n" +
			"and what is replaced is kept for seven days. What has since been moved, linked or given other permissions\n" +
			"comes back as a copy. A project's owner can restore anyone's files that need none. No directory is made\n" +
			"more open than it is. If it is interrupted, run it again.",
		Example: "  twinfs snapshot restore /projects/lhc/run7 --from paper\n  twinfs snapshot restore /projects/lhc/" + client.SnapshotsDir + "/paper/run7",
		Args:    argCount(1, 1),
	}
	from := cmd.Flags().String("from", "", "the snapshot's name, unless the path leads through it")
	asJSON := cmd.Flags().Bool("json", false, "print the totals as JSON")
	return a.changeOnMount(cmd, takesLink, func(ctx context.Context, c *client.Client, args []string) error {
		if *from == "" && !strings.Contains(args[0], client.SnapshotsDir+"/") {
			return errors.New("no snapshot is named; give --from, and a name from `twinfs snapshot list`")
		}
		done, err := c.RestoreSnapshot(ctx, gridPath(args[0]), *from)
		for _, left := range done.FirstLeft {
			cmd.PrintErrf("left %s: %s\n", human.Printable(a.shown(left.Path)), oneLine(left.Err))
		}
		switch {
		case err != nil && done.Changed+done.Left == 0:
		case *asJSON:
			err = errors.Join(err, writeJSON(cmd.OutOrStdout(), map[string]int64{"restored": done.Changed, "left": done.Left}))
		default:
			fmt.Fprintf(cmd.OutOrStdout(), "restored %s\n", human.Count(done.Changed, "file"))
		}
		if errors.Is(err, client.ErrPartlyRestored) {
			return fmt.Errorf("%s could not be put back; see the lines that start with \"left\"", human.Count(done.Left, "file"))
		}
		return err
	})
}
