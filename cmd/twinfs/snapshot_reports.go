package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
)

func projectSnapshots(ctx context.Context, c *client.Client, dir string) (*client.ProjectSnapshots, error) {
	project, err := c.Snapshots(ctx, dir)
	if err == nil && project == nil {
		err = fmt.Errorf("%s is in no project; an administrator can make it one, with `twinfs quota set project`", dir)
	}
	return project, err
}

type snapshotRow struct {
	Name        string    `json:"name"`
	Path        string    `json:"path"`
	Taken       time.Time `json:"taken"`
	By          int       `json:"by"`
	Scheduled   bool      `json:"scheduled"`
	LockedUntil time.Time `json:"locked_until,omitzero"`
	Bytes       int64     `json:"bytes"`
	Files       int64     `json:"files"`
}

func snapshotListCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list DIR",
		Short:   "List the snapshots of the project that holds a directory, oldest first",
		Example: "  twinfs snapshot list /projects/lhc\n  twinfs snapshot list . --json",
		Args:    argCount(1, 1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print each snapshot as a line of JSON")
	return a.commandOnProject(cmd, func(ctx context.Context, c *client.Client, dir string, _ []string) error {
		project, err := projectSnapshots(ctx, c, dir)
		if err != nil {
			return err
		} else if !*asJSON {
			return a.writeSnapshots(ctx, cmd.OutOrStdout(), project)
		}
		for _, s := range project.Snapshots {
			shown := a.shown(path.Join(project.Path, client.SnapshotsDir, s.Name))
			if err := writeJSON(cmd.OutOrStdout(), snapshotRow{s.Name, shown, s.Taken, s.By, s.Scheduled, s.LockedUntil, s.Bytes, s.Files}); err != nil {
				return err
			}
		}
		return nil
	})
}

func (a *app) writeSnapshots(ctx context.Context, out io.Writer, project *client.ProjectSnapshots) error {
	table, names := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), a.ownerNames(ctx)
	defer names.close()
	fmt.Fprintln(table, "NAME\tTAKEN\tBY\tBYTES\tFILES\tLOCKED UNTIL")
	for _, s := range project.Snapshots {
		by, lock := "(schedule)", "-"
		if !s.Scheduled {
			by = cmp.Or(names.name("user", uint32(s.By)), strconv.Itoa(s.By))
		}
		if s.LockedUntil.After(time.Now()) {
			lock = s.LockedUntil.Format(time.DateTime)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", human.Printable(s.Name), s.Taken.Format(time.DateTime), by, human.Bytes(s.Bytes), human.Number(s.Files), lock)
	}
	fmt.Fprint(table, "\n", a.describeKeeping(project))
	return table.Flush()
}

// describeKeeping says what a project's schedule is, and what its snapshots cost.
func (a *app) describeKeeping(p *client.ProjectSnapshots) string {
	var text strings.Builder
	top := human.Printable(a.shown(p.Path))
	for _, r := range p.Schedule {
		fmt.Fprintf(&text, "%s gets a snapshot every %s, kept for %s. The next is due at %s.\n", top, exactAge(r.Every), exactAge(r.Keep), r.Next.Format(time.DateTime))
	}
	if len(p.Schedule) == 0 {
		fmt.Fprintf(&text, "%s has no schedule.\n", top)
	}
	fmt.Fprintf(&text, "Its snapshots keep %s that its files no longer have", human.Bytes(p.KeptBytes))
	if p.Allowance > 0 {
		fmt.Fprintf(&text, ", of an allowance of %s", human.Bytes(p.Allowance))
	}
	if p.Allowance > 0 && p.KeptBytes > p.Allowance {
		text.WriteString(". No more are taken by hand until some are deleted, and a new scheduled one lasts only until the next")
	}
	return text.String() + ".\n"
}

// exactAge writes a time as parseAge reads it.
func exactAge(d time.Duration) string {
	switch {
	case d%(24*time.Hour) == 0:
		return fmt.Sprintf("%dd", d/(24*time.Hour))
	case d%time.Hour == 0:
		return fmt.Sprintf("%dh", d/time.Hour)
	}
	return d.String()
}

type scheduleRow struct {
	Path      string    `json:"path"`
	Schedule  []ruleRow `json:"schedule"`
	Scratch   bool      `json:"scratch"`
	KeptBytes int64     `json:"kept_bytes"`
	Allowance int64     `json:"allowance"`
}

type ruleRow struct {
	EverySeconds float64   `json:"every_seconds"`
	KeepSeconds  float64   `json:"keep_seconds"`
	Next         time.Time `json:"next,omitzero"`
}

func (a *app) writeSchedule(ctx context.Context, out io.Writer, c *client.Client, dir string, asJSON bool) error {
	p, err := projectSnapshots(ctx, c, dir)
	if err != nil {
		return err
	} else if !asJSON {
		_, err = fmt.Fprint(out, a.describeKeeping(p))
		return err
	}
	row := scheduleRow{a.shown(p.Path), []ruleRow{}, p.Scratch, p.KeptBytes, p.Allowance}
	for _, r := range p.Schedule {
		row.Schedule = append(row.Schedule, ruleRow{r.Every.Seconds(), r.Keep.Seconds(), r.Next})
	}
	return writeJSON(out, row)
}

func snapshotDiffCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "diff DIR OLD [NEW]",
		Short: "List the paths that were added, modified or removed between two snapshots, or since one",
		Long: "List the paths that differ between two snapshots, in no order. Without NEW it compares with the present,\n" +
			"and may miss what changes as it runs. A rename is a removal and an addition, and so is a change of type.\n" +
			"A directory's times do not count.\n" +
			"Paths start with ./ for the project's top. One with a newline or the like is quoted, except with -0.",
		Example: "  twinfs snapshot diff /projects/lhc paper\n  twinfs snapshot diff /projects/lhc monday tuesday -0 --only added,modified >changed",
		Args:    argCount(2, 3),
	}
	all := []string{string(client.Added), string(client.Modified), string(client.Removed)}
	only := cmd.Flags().StringSlice("only", all, "which changes to list")
	var as format
	cmd.Flags().BoolVarP(&as.null, "null", "0", false, "print only the paths, each ending in a zero byte, for tar --null, rsync --from0 or xargs -0")
	cmd.Flags().BoolVar(&as.json, "json", false, "print each change as a line of JSON")
	return a.commandOnProject(cmd, func(ctx context.Context, c *client.Client, top string, names []string) error {
		switch {
		case as.null && as.json:
			return errors.New("-0 and --json are two formats; give one of them")
		case len(*only) == 0 || slices.ContainsFunc(*only, func(change string) bool { return !slices.Contains(all, change) }):
			return fmt.Errorf("--only cannot be %q; give some of %s", strings.Join(*only, ","), strings.Join(all, ","))
		case slices.Contains(names, ""): // a script's unset variable must not mean the present
			return errors.New("a snapshot's name is empty; `twinfs snapshot list` shows the names")
		}
		out := bufio.NewWriter(cmd.OutOrStdout())
		for d, err := range c.DiffSnapshots(ctx, top, names[0], cmp.Or(names[1:]...)) {
			if err == nil && slices.Contains(*only, string(d.Change)) {
				err = writeDifference(out, d, as)
			}
			if err != nil {
				return cmp.Or(err, out.Flush())
			}
		}
		return out.Flush()
	})
}

type differenceRow struct {
	Change client.Change `json:"change"`
	Path   string        `json:"path"`
	Type   string        `json:"type"`
}

// writeDifference begins each path with a dot, so that no tool takes it for an option, nor a reader for a quoted one.
func writeDifference(out io.Writer, d client.Difference, as format) (err error) {
	if d.Path != "." {
		d.Path = "./" + d.Path
	}
	switch {
	case as.null:
		_, err = fmt.Fprintf(out, "%s\x00", d.Path)
	case as.json:
		err = writeJSON(out, differenceRow{Change: d.Change, Path: d.Path, Type: typeWord(d.Type)})
	default:
		_, err = fmt.Fprintf(out, "%-8s  %s\n", d.Change, human.Printable(d.Path))
	}
	return err
}
