package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/client/agent"
)

func init() {
	register(groupFiles, cpCommand)
	register(groupFiles, syncCommand)
}

func cpCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cp SOURCE... DEST",
		Short: "Copy files to, from or within the grid",
		Long: `Copy files to, from or within the grid, hundreds at a time, keeping modes, times,
symbolic links and holes. A path on the grid is written twinfs:/path, or as a path on
a mount, which needs no credential. If DEST is a directory,
sources are copied into it. As with cp, new files follow a default ACL
there, and a file that is replaced keeps its owner and permissions.
A SOURCE of - is standard input, and a DEST of - is standard output.

With -a, every copy also gets its source's owner, group, ACLs, extended attributes
and hard links. One that cannot is left out, and the command says what it would lose.

It is safe to interrupt. A file shows only when it is whole, and the same command
run again continues each directory that it had made and not finished.`,
		Example: "  twinfs cp -r results twinfs:/results\n  twinfs cp twinfs:/results/run1.h5 .\n" +
			"  twinfs cp -a --exclude '*.tmp' --no-preserve=group project twinfs:/ada/\n  tar cz results | twinfs cp - twinfs:/results.tgz",
		Args: argCount(2, -1),
	}
	t := a.newTransfer(cmd)
	recursiveFlag(cmd, &t.Recursive, "copy directories and all that is in them")
	cmd.Flags().BoolVarP(&t.Archive, "archive", "a", false, "as -r, and keep owners, ACLs, extended attributes, hard links and special files")
	cmd.Flags().BoolVar(&t.SkipUnchanged, "skip-unchanged", false, "leave each file that already has its source's size and time")
	return deferBrokenPipe(a.copyCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if slices.Contains(args, "-") {
			return copyStream(ctx, cmd, c, args[:len(args)-1], args[len(args)-1])
		}
		if !t.Archive && (t.Centre != "" || t.NumericIDs) {
			return errors.New("--centre and --numeric-ids are for a copy that keeps owners; give -a too")
		}
		t.Recursive = t.Recursive || t.Archive
		return t.run(ctx, c, args, func(j *treecopy.Job) error { return j.Copy(ctx, args[:len(args)-1], args[len(args)-1]) })
	}))
}

// copyCommand is fileCommand for cp and sync.
func (a *app) copyCommand(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	return a.orOnMount(a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		args, err := bypassKernel(ctx, c, args)
		if err != nil {
			return err
		}
		return run(ctx, c, args)
	}), a.agentOfCopy)
}

// copyStream copies from standard input, or to standard output.
func copyStream(ctx context.Context, cmd *cobra.Command, c *client.Client, sources []string, dest string) error {
	offGrid := func(source string) bool { return !onGrid(source) }
	switch {
	case dest == "-" && !slices.ContainsFunc(sources, offGrid):
		return printFiles(ctx, cmd.OutOrStdout(), c, sources)
	case len(sources) == 1 && onGrid(dest):
		// A producer that has failed looks like one that has finished.
		return c.Recoverable().Put(ctx, gridPath(dest), cmd.InOrStdin(), client.PutOptions{})
	}
	return errors.New("- needs the grid at the other end; run it as `twinfs cp - twinfs:/FILE` or `twinfs cp twinfs:/FILE... -`")
}

func syncCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sync SOURCE DEST",
		Short: "Make DEST like SOURCE, copying only what differs",
		Long: `Make DEST like SOURCE, copying only the files whose size or time differs. A path
on the grid is written twinfs:/path. The other may be on any mounted file system,
so this is also the way in from Gfarm or Lustre. It is safe to interrupt.

It keeps all that "cp -a" does: owners, ACLs, extended attributes, hard links and
holes. A file that would lose any is left out, unless --no-preserve allows that, and
then its mode is narrowed so that nobody gains a right. Other people's numbers are
carried only with a centre's credential, --centre or --numeric-ids.

With --delete it refuses stale answers, since an old listing would delete new files.`,
		Example: "  twinfs sync --centre harwell /gfarm/project twinfs:/project\n  twinfs sync --numeric-ids --checksum --delete --dry-run twinfs:/project backup",
		Args:    argCount(2, 2),
	}
	t := a.newTransfer(cmd)
	cmd.Flags().BoolVarP(&t.Checksum, "checksum", "c", false, "read both sides and compare every byte, whatever the times")
	cmd.Flags().BoolVar(&t.Delete, "delete", false, "remove from DEST what SOURCE lacks")
	cmd.Flags().BoolVarP(&t.DryRun, "dry-run", "n", false, "list the changes, and make none")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if t.Delete {
			return cmd.Flags().Set("stale", "refuse")
		}
		return nil
	}
	return a.copyCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		return t.run(ctx, c, args, func(j *treecopy.Job) error { return j.Sync(ctx, args[0], args[1]) })
	})
}

// A transfer is how cp and sync show their work.
type transfer struct {
	treecopy.Options
	cmd           *cobra.Command
	verbose, json bool
	stale         atomic.Bool // an answer that came through the kernel possibly was
}

func (a *app) newTransfer(cmd *cobra.Command) *transfer {
	t := &transfer{cmd: cmd, Options: treecopy.Options{Mounts: a.mountsAround}}
	cmd.Flags().StringArrayVar(&t.Exclude, "exclude", nil,
		"neither copy nor delete what matches this `pattern`, such as '*.tmp', 'build/' or '/logs/**/*.out'; may be repeated")
	cmd.Flags().Var(&t.NoPreserve, "no-preserve", "do without some of: owner, group, acl, xattr, links, holes")
	cmd.Flags().StringVar(&t.Centre, "centre", "", "translate owners and ACLs by the map of the centre with this `name`, whose numbers this machine has")
	cmd.Flags().BoolVar(&t.NumericIDs, "numeric-ids", false, "take this machine's user and group numbers for the grid's, as for a backup")
	cmd.MarkFlagsMutuallyExclusive("centre", "numeric-ids")
	cmd.Flags().BoolVarP(&t.verbose, "verbose", "v", false, "list each change and each failure")
	cmd.Flags().BoolVar(&t.json, "json", false, "print the totals, and any listed changes, as lines of JSON")
	return t
}

// noteStale implements treecopy.Options.Stale.
func (t *transfer) noteStale() error {
	if t.cmd.Flag("stale").Value.String() == "refuse" {
		return client.ErrStale
	}
	t.stale.Store(true)
	return nil
}

func (t *transfer) run(ctx context.Context, c *client.Client, args []string, work func(*treecopy.Job) error) error {
	sources, dest := args[:len(args)-1], args[len(args)-1]
	for _, source := range sources {
		if !onGrid(source) && !onGrid(dest) && agent.From(ctx) == nil {
			return fmt.Errorf("neither %s nor %s is on a mount or on the grid; write a path there as twinfs:/path", source, dest)
		}
	}
	out := t.cmd.OutOrStdout()
	switch listed := t.verbose || t.DryRun; {
	case listed && t.json:
		t.Changed = func(c treecopy.Change) { writeJSON(out, c) }
	case listed:
		t.Changed = func(c treecopy.Change) {
			fmt.Fprintf(out, "%-6s %s\n", c.Action, human.Printable(cmp.Or(c.Error, c.Path)))
		}
	}
	t.Stale = t.noteStale
	for _, m := range agent.Mounts() {
		t.Flagging = append(t.Flagging, m.Device)
	}
	job, start, hide := treecopy.New(c, t.Options), time.Now(), func() {}
	if t.Changed == nil && isTerminal(os.Stderr) {
		hide = job.ShowProgress(ctx, os.Stderr, sources)
	}
	err := work(job)
	if hide(); t.stale.Load() && c.StaleAnswers() == 0 { // or else fileCommand warns
		warnOfStale(t.cmd)
	}
	if err != nil {
		return err
	}

	totals, took := job.Totals(), time.Since(start)
	if t.json {
		return writeJSON(out, struct {
			treecopy.Totals
			Seconds float64 `json:"seconds"`
			DryRun  bool    `json:"dry_run"`
			Stale   bool    `json:"stale"`
		}{totals, took.Seconds(), t.DryRun, c.StaleAnswers() > 0 || t.stale.Load()})
	}
	files := fmt.Sprintf("%s (%s)", human.Count(totals.Copied, "file"), human.Bytes(totals.Bytes))
	summary := fmt.Sprintf("copied %s in %s", files, human.Duration(took))
	if t.DryRun {
		summary = "would copy " + files
	}
	if totals.Unchanged > 0 {
		summary += fmt.Sprintf("; %s already there", human.Number(totals.Unchanged))
	}
	if totals.Deleted > 0 {
		summary += fmt.Sprintf("; %s %s", human.Number(totals.Deleted), map[bool]string{false: "deleted", true: "to delete"}[t.DryRun])
	}
	_, err = fmt.Fprintln(out, summary)
	return err
}
