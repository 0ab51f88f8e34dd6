package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/testing/bench"
)

func benchToolsCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tools [TOOL...]",
		Short: "Time cp -a, tar, rsync, git and others as they save a tree of small files",
		Long: "Time real programs as they save a tree of small files, and check the result through another mount.\n" +
			"With --on it runs on any file system, and leaves its folder behind. The tools are " + fmt.Sprint(bench.ToolNames()) + ".",
		Example:   "  twinfs-test bench tools\n  twinfs-test bench tools cp tar --on /ceph/near --from /ceph/far",
		ValidArgs: bench.ToolNames(),
		Args:      cobra.OnlyValidArgs,
	}
	o := bench.ToolsOptions{Tools: bench.ToolNames(), Size: 4 << 10}
	var mounts bench.Options
	flags := cmd.Flags()
	flags.StringSliceVar(&mounts.On, "on", nil, "the `mount` to write through")
	flags.StringSliceVar(&mounts.From, "from", nil, "the `mount` to read back through (default: that of --on)")
	flags.IntVar(&o.Files, "files", 400, "files in the tree")
	flags.IntVar(&o.Dirs, "dirs", 10, "directories that share the files")
	rtt := flags.Duration("rtt", 9*time.Millisecond, "the round trip in which to give the times")
	asJSON := flags.Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if min(o.Files, o.Dirs, int(*rtt)) < 1 {
			return errors.New("files, dirs and rtt must be above zero")
		}
		if len(names) > 0 {
			o.Tools = names
		}
		ownGrid := len(mounts.On) == 0
		if err := a.chooseMounts(&mounts); err != nil {
			return err
		}
		o.On, o.From = mounts.On[0], mounts.From[0]
		times, folder, err := bench.Tools(cmd.Context(), o)
		switch {
		case err != nil:
		case *asJSON:
			err = writeJSON(cmd.OutOrStdout(), times)
		default:
			err = writeToolTimes(cmd.OutOrStdout(), times, *rtt)
		}
		switch {
		case err != nil:
			return err
		case ownGrid:
			return a.removeFromGrid(cmd.Context(), folder)
		}
		cmd.PrintErrf("the files are left in %s\n", filepath.Join(o.On, folder))
		return nil
	}
	return cmd
}

func writeToolTimes(w io.Writer, times []bench.ToolTime, rtt time.Duration) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "tool\tfiles\tseconds\tms a file\tround trips of %v\n", rtt)
	for _, t := range times {
		if t.Missing {
			fmt.Fprintf(table, "%s\tnot installed\n", t.Tool)
		} else {
			fmt.Fprintf(table, "%s\t%d\t%.2f\t%.2f\t%.2f\n", t.Tool, t.Files, t.Seconds, t.MsPerFile(), t.MsPerFile()/(rtt.Seconds()*1000))
		}
	}
	return table.Flush()
}
