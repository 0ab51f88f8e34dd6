package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/paths"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupFiles, quotaCommand) }

func quotaCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "quota [DIR]",
		Short: "Show and set what users, groups and projects may use",
		Long: "Show your own usage and limits, your groups', and those of the projects that you can reach.\n" +
			"An administrator sees everyone's. With DIR, show the project that holds it and the projects below it.\n" +
			"DIR is the grid's path, or one on a mount, whose users need no credential.",
		Example: "  twinfs quota\n  twinfs quota /projects/lhc --json\n  twinfs quota set user ada --bytes 2TiB",
		Args:    argCount(0, 1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print each quota as a line of JSON")
	cmd.AddCommand(quotaSetCommand(a), quotaDefaultCommand(a), a.commandOnMount(&cobra.Command{
		Use:     "dissolve DIR",
		Short:   "Make a project an ordinary directory again; no file is deleted",
		Example: "  twinfs quota dissolve /projects/lhc",
		Args:    argCount(1, 1),
	}, followsLink, func(ctx context.Context, c *client.Client, args []string) error {
		return c.DissolveProject(ctx, gridPath(args[0]))
	}))
	return a.commandOnMount(cmd, followsLink, func(ctx context.Context, c *client.Client, args []string) (err error) {
		var owners []client.Quota
		dir := "/"
		if len(args) > 0 {
			dir = gridPath(args[0])
		} else if owners, err = c.Quotas(ctx); err != nil {
			return err
		}
		names := a.ownerNames(ctx)
		defer names.close()
		projects, err := projectsAround(ctx, c, dir)
		if err != nil {
			return err
		}
		for i := range projects {
			projects[i].Path = a.shown(projects[i].Path)
		}
		return writeQuotas(cmd.OutOrStdout(), append(owners, projects...), names, *asJSON)
	})
}

// projectsAround returns the project that holds a directory, and those below it.
func projectsAround(ctx context.Context, c *client.Client, name string) ([]client.Quota, error) {
	dir, err := c.OpenDir(ctx, name)
	if err != nil {
		return nil, err
	}
	all, err := c.Projects(ctx, "/")
	if errors.Is(err, wire.AccessDenied) { // a token with scopes may not list them
		var holder *client.Quota
		if holder, err = c.ProjectOf(ctx, name); holder != nil {
			all = append(all, *holder)
		}
	}
	slices.SortFunc(all, func(a, b client.Quota) int { return cmp.Compare(a.Path, b.Path) })
	var around []client.Quota
	for _, p := range all {
		if paths.Within(dir.Path(), p.Path) {
			around = []client.Quota{p} // the nearest sorts last
		} else if paths.Within(p.Path, dir.Path()) {
			around = append(around, p)
		}
	}
	return around, err
}

type quotaRow struct {
	Kind         string  `json:"kind"`
	Name         string  `json:"name"`
	ID           uint64  `json:"id"`
	Bytes        int64   `json:"bytes"`
	MaxBytes     int64   `json:"max_bytes"`
	Files        int64   `json:"files"`
	MaxFiles     int64   `json:"max_files"`
	DeletedBytes int64   `json:"deleted_bytes"`
	DeletedFiles int64   `json:"deleted_files"`
	TrashSeconds float64 `json:"trash_seconds"`
	Versions     bool    `json:"versions"`
	Counting     bool    `json:"counting"`

	SoftBytes      int64     `json:"soft_bytes"`
	SoftFiles      int64     `json:"soft_files"`
	GraceSeconds   float64   `json:"grace_seconds"`
	BytesGraceEnds time.Time `json:"bytes_grace_ends,omitzero"`
	FilesGraceEnds time.Time `json:"files_grace_ends,omitzero"`
	DefaultBytes   bool      `json:"default_bytes"`
	DefaultFiles   bool      `json:"default_files"`

	SafetyNetBytes   int64 `json:"safety_net_bytes"`
	SafetyNetFiles   int64 `json:"safety_net_files"`
	SafetyNetDropped int64 `json:"safety_net_dropped"`
}

func writeQuotas(out io.Writer, quotas []client.Quota, names *ownerNames, asJSON bool) error {
	owners := make(map[string][]uint32)
	for _, q := range quotas {
		if q.Kind != "project" {
			owners[q.Kind] = append(owners[q.Kind], uint32(q.ID))
		}
	}
	for kind, ids := range owners {
		names.prefetch(kind, ids)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if !asJSON {
		fmt.Fprintln(table, "KIND\tNAME\tBYTES\tSOFT\tLIMIT\tFILES\tSOFT\tLIMIT\tOF WHICH DELETED\tNOTES")
	}
	for _, q := range quotas {
		name := quotaName(q, names)
		if !asJSON {
			fmt.Fprintln(table, quotaCells(q, name))
		} else if err := writeJSON(out, quotaRow{
			q.Kind, name, q.ID, q.Bytes, q.MaxBytes, q.Files, q.MaxFiles, q.DeletedBytes, q.DeletedFiles, q.Trash.Seconds(), q.Versions, q.Counting,
			q.SoftBytes, q.SoftFiles, q.Grace.Seconds(), q.BytesGraceEnds, q.FilesGraceEnds, q.DefaultBytes, q.DefaultFiles,
			q.SafetyNetBytes, q.SafetyNetFiles, q.SafetyNetDropped,
		}); err != nil {
			return err
		}
	}
	return table.Flush()
}

func quotaName(q client.Quota, names *ownerNames) string {
	switch {
	case q.Kind == "project":
		return cmp.Or(q.Path, fmt.Sprint(q.ID))
	case q.ID == client.DefaultQuota:
		return "(default)"
	}
	return cmp.Or(names.name(q.Kind, uint32(q.ID)), fmt.Sprint(q.ID))
}

func quotaCells(q client.Quota, name string) string {
	orDash := func(n int64, text string) string {
		if n == 0 {
			return "-"
		}
		return text
	}
	notes := limitNotes(q, time.Now())
	if q.MaxBytes > 0 && q.Bytes >= q.MaxBytes || q.MaxFiles > 0 && q.Files >= q.MaxFiles {
		notes = append(notes, "full")
	}
	if q.Counting {
		notes = append(notes, "still being counted")
	}
	if q.Trash > 0 {
		notes = append(notes, "trash keeps "+human.Duration(q.Trash))
	}
	if q.Versions {
		notes = append(notes, "with earlier versions")
	}
	if q.SafetyNetBytes > 0 || q.SafetyNetFiles > 0 {
		notes = append(notes, human.Bytes(q.SafetyNetBytes)+" more in the safety net (see `twinfs trash --help`)")
	}
	if q.SafetyNetDropped > 0 {
		notes = append(notes, describeNetLoss(q))
	}
	return strings.Join([]string{
		q.Kind, human.Printable(name), human.Bytes(q.Bytes), orDash(q.SoftBytes, human.Bytes(q.SoftBytes)), orDash(q.MaxBytes, human.Bytes(q.MaxBytes)),
		human.Number(q.Files), orDash(q.SoftFiles, human.Number(q.SoftFiles)), orDash(q.MaxFiles, human.Number(q.MaxFiles)),
		deletedCell(q), strings.Join(notes, ", "),
	}, "\t")
}

// deletedCell includes earlier versions, which count as deleted bytes and not as files.
func deletedCell(q client.Quota) string {
	switch {
	case q.DeletedFiles > 0:
		return human.Bytes(q.DeletedBytes) + " in " + human.Count(q.DeletedFiles, "file")
	case q.DeletedBytes > 0:
		return human.Bytes(q.DeletedBytes) + " in versions"
	}
	return "-"
}

// limitNotes says which soft limits are passed, and which limits are the defaults.
func limitNotes(q client.Quota, now time.Time) (notes []string) {
	soft := func(unit string, used, limit int64, ends time.Time) {
		switch {
		case limit == 0 || used <= limit:
		case ends.IsZero():
			notes = append(notes, fmt.Sprintf("%s over the soft limit: %s of grace from the next change", unit, human.Duration(q.Grace)))
		case ends.After(now):
			notes = append(notes, fmt.Sprintf("%s over the soft limit: %s of grace left", unit, human.Duration(ends.Sub(now))))
		default:
			notes = append(notes, unit+" over the soft limit: no grace left")
		}
	}
	soft("bytes", q.Bytes, q.SoftBytes, q.BytesGraceEnds)
	soft("files", q.Files, q.SoftFiles, q.FilesGraceEnds)
	if len(notes) == 0 && q.SoftBytes+q.SoftFiles != 0 {
		notes = append(notes, "grace "+human.Duration(q.Grace))
	}
	switch {
	case q.DefaultBytes && q.DefaultFiles:
		notes = append(notes, "default limits")
	case q.DefaultBytes:
		notes = append(notes, "default for bytes")
	case q.DefaultFiles:
		notes = append(notes, "default for files")
	}
	return notes
}

func quotaDefaultCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "default user|group",
		Short:   "Set the limits of the users or groups that have none of their own",
		Example: "  twinfs quota default user --soft-bytes 1TiB --bytes 2TiB --grace 14d",
		Args:    argCount(1, 1),
	}
	readLimits := limitFlags(cmd)
	return a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		limits, err := readLimits()
		switch {
		case err != nil:
			return err
		case limits == client.Limits{}:
			return errNoLimits
		case args[0] == "user":
			return c.SetUserDefaults(ctx, limits)
		case args[0] == "group":
			return c.SetGroupDefaults(ctx, limits)
		}
		return fmt.Errorf("%q has no default limits; say user or group", args[0])
	})
}

var errNoLimits = errors.New("there is nothing to set; give --bytes, --files, --soft-bytes, --soft-files or --grace")

// limitFlags gives cmd the flags that set limits, and returns what reads them.
func limitFlags(cmd *cobra.Command) func() (client.Limits, error) {
	flags := cmd.Flags()
	bytes := flags.String("bytes", "", "the most bytes, such as 500GiB; or none; or default, which resets --soft-bytes too")
	files := flags.String("files", "", "the most files and directories; or none; or default, which resets --soft-files too")
	softBytes := flags.String("soft-bytes", "", "the most bytes to have for longer than the grace time, or none")
	softFiles := flags.String("soft-files", "", "the most files to have for longer than the grace time, or none")
	grace := flags.String("grace", "", "for how long a soft limit may be passed, such as 36h; or default, which is at first 7d")
	return func() (l client.Limits, err error) {
		parse := func(flag, text string) *int64 {
			limit, failure := parseLimit(flag, text)
			err = cmp.Or(err, failure)
			return limit
		}
		l.DefaultBytes, l.DefaultFiles = *bytes == "default", *files == "default"
		if !l.DefaultBytes {
			l.Bytes = parse("bytes", *bytes)
		}
		if !l.DefaultFiles {
			l.Files = parse("files", *files)
		}
		l.SoftBytes, l.SoftFiles = parse("soft-bytes", *softBytes), parse("soft-files", *softFiles)
		switch *grace {
		case "":
		case "default":
			l.Grace = new(time.Duration)
		default:
			age, failure := parseAge("grace", *grace)
			l.Grace, err = &age, cmp.Or(err, failure)
		}
		return l, err
	}
}

func quotaSetCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set user|group|project NAME",
		Short: "Set limits, or make a directory a project",
		Long: "Set limits. A user or group is a name or a number. A project is a directory, which becomes one if it is not;\n" +
			"the command then waits until its files have been counted, which goes on even if it is interrupted.",
		Example: "  twinfs quota set user ada --bytes 2TiB --files 1000000\n  twinfs quota set group physics --bytes none --files default\n" +
			"  twinfs quota set project /projects/lhc --soft-bytes 400TiB --bytes 500TiB --grace 30d",
		Args: argCount(2, 2),
	}
	scratch := cmd.Flags().Bool("scratch", false, "give the project no scheduled snapshots (a new one otherwise gets one a day, kept for a week)")
	readLimits := limitFlags(cmd)
	return a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		limits, err := readLimits()
		if err != nil {
			return err
		}
		kind, name := args[0], args[1]
		limit := map[string]func(context.Context, uint32, client.Limits) error{"user": c.LimitUser, "group": c.LimitGroup}[kind]
		switch {
		case kind == "project":
			if name, err = a.leaveMount(ctx, name, followsLink); err != nil {
				return err
			}
			limits.Scratch = *scratch
			if err := c.LimitProject(ctx, gridPath(name), limits); err != nil {
				return err
			}
			if err := warnOfUnlimited(cmd, c, gridPath(name)); err != nil {
				return err
			}
			return awaitCount(cmd, c, gridPath(name))
		case limit == nil:
			return fmt.Errorf("%q has no quota; say user, group or project", kind)
		case *scratch:
			return fmt.Errorf("--scratch is for a project, and not for a %s", kind)
		case limits == client.Limits{}:
			return errNoLimits
		}
		names := a.ownerNames(ctx)
		defer names.close()
		id, err := names.id(kind, name)
		if err != nil {
			return err
		}
		return limit(ctx, id, limits)
	})
}

func hasLimit(q client.Quota) bool { return max(q.MaxBytes, q.MaxFiles, q.SoftBytes, q.SoftFiles) > 0 }

// warnOfUnlimited tells of the projects below a limited one, such as homes, that no project's limit covers.
func warnOfUnlimited(cmd *cobra.Command, c *client.Client, dir string) error {
	top, err := c.ProjectOf(cmd.Context(), dir)
	if err != nil || top == nil || !hasLimit(*top) {
		return err
	}
	projects, err := c.Projects(cmd.Context(), dir)
	if free := slices.DeleteFunc(projects, hasLimit); len(free) > 0 {
		cmd.PrintErrf("%s: warning: the limit does not cover %s below, such as %s; give each a limit, or use twinfs quota dissolve\n",
			cmd.CommandPath(), human.Count(len(free), "project"), human.Printable(free[0].Path))
	}
	return err
}

func parseLimit(flag, text string) (*int64, error) {
	switch text {
	case "":
		return nil, nil
	case "none":
		return new(int64), nil
	}
	n, err := config.ParseSize(text)
	if err != nil || n == 0 {
		return nil, fmt.Errorf("--%s cannot be %q; give a number above zero, such as 4096 or 2TiB, or none", flag, text)
	}
	return &n, nil
}

// awaitCount waits until a project has all its files, and then shows it.
func awaitCount(cmd *cobra.Command, c *client.Client, dir string) error {
	ctx := cmd.Context()
	for looks := 1; ; looks++ {
		projects, err := c.Projects(ctx, dir)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(projects, func(p client.Quota) bool { return p.Counting })
		if i < 0 {
			return writeQuotas(cmd.OutOrStdout(), projects, nil, false)
		}
		if looks%25 == 0 {
			cmd.PrintErrf("counted %s so far\n", human.Count(projects[i].Files, "file"))
		}
		if !wait.Sleep(ctx, 200*time.Millisecond) {
			return ctx.Err()
		}
	}
}
