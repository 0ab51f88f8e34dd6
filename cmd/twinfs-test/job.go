package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/internal/testing/job"
	"github.com/twinfs/twinfs/internal/testing/job/local"
	"github.com/twinfs/twinfs/internal/testing/packets"
)

const jobHelp = `Run the main job on a new grid on this machine, and say where its time went.

Mounts at a centre, with a centre's credential, save the regular files of TREE (by
default Go's own source) and then some large files. Under root, the programs that save
are an ordinary user's. A third of the way through each phase, every server of the
primary's site is killed. While that site is down, other mounts read back each file
whose close succeeded, and compare every byte. It fails if a file is lost or wrong,
or if a save fails. It needs FUSE, and room for three times the files.

With --phase, it runs your phases instead. On many machines, use the commands below.`

const jobExamples = `  twinfs-test job
  twinfs-test job ~/src/linux --mounts 8
  twinfs-test job --phase 'small --census --size 64KiB --workers 256 --dirs 16 --limit 10s'
  twinfs-test job --tcp default --mounts 1 --phase 'rested --size 256KiB --workers 1 --files 20 --pause 700ms'`

// jobFlags are those that local.Options does not take as they are.
type jobFlags struct {
	tcp, scratch string
	phases       []string
	large        config.SizeFlag
	asJSON       bool
}

func jobCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "job [TREE]",
		Short:   "Run the main job while a site dies, check every byte, and say where the time went",
		Long:    jobHelp,
		Example: jobExamples,
		Args:    cobra.MaximumNArgs(1),
	}
	cmd.AddCommand(jobSaveCommand(), jobReadCommand(), jobWatchCommand(a), jobDiskCommand(), jobSinkCommand(), jobNetworkCommand(), jobTableCommand())
	o, f, flags := local.Options{StartLab: a.startGrid}, jobFlags{large: 64 << 20}, cmd.Flags()
	flags.IntVar(&o.Mounts, "mounts", 4, "mounts that save; as many more read back")
	flags.Var(&f.large, "large", "the size of the large files, of which each mount saves four")
	flags.StringArrayVar(&f.phases, "phase", nil, "a phase's name and its flags for \"job save\", as `'NAME FLAG...'`; give it again for more")
	flags.BoolVar(&o.Kill, "kill", false, "kill the primary's site in each phase (default: yes, unless there is --phase or --tcp)")
	flags.StringVar(&f.tcp, "tcp", "", "carry real packets, with Linux's `default` TCP settings or with tuned ones; it needs root")
	flags.DurationVar(&o.RoundTrip, "rtt", 9*time.Millisecond, "the round trip between the sites, and from the centre to each")
	flags.BoolVar(&o.Admin, "admin", false, "mount with an administrator's credential, and save as this user even if that is root")
	flags.StringArrayVar(&o.MountFlags, "mount-flag", nil, "a `flag` for every mount, as in --mount-flag=--default-permissions")
	flags.StringVar(&f.scratch, "dir", os.TempDir(), "the `folder` in which to make the grid; other users must be able to enter it")
	flags.StringVar(&o.Results, "out", "", "a new `folder` in which to keep the results, for \"job table\"")
	flags.BoolVar(&f.asJSON, "json", false, "print the table as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if !flags.Changed("kill") {
			o.Kill = len(f.phases) == 0 && f.tcp == ""
		}
		if o.Progress = cmd.ErrOrStderr(); o.Results != "" {
			if found, _ := os.ReadDir(o.Results); len(found) > 0 {
				return fmt.Errorf("%s is not empty; give --out a new folder", o.Results)
			}
		}
		if err := f.fill(cmd.Context(), &o, args); err != nil {
			return err
		}
		return a.runJob(cmd, o, f)
	}
	return cmd
}

func (f *jobFlags) fill(ctx context.Context, o *local.Options, args []string) (err error) {
	settings := map[string]*packets.TCP{"": nil, "default": &packets.Default, "tuned": &packets.Tuned}
	var known bool
	if o.TCP, known = settings[f.tcp]; !known {
		return fmt.Errorf("--tcp is %q; give default or tuned", f.tcp)
	}
	for _, phase := range f.phases {
		o.Phases = append(o.Phases, strings.Fields(phase))
	}
	switch {
	case len(f.phases) > 0 && len(args) == 0:
		return nil
	case len(args) == 0:
		root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
		if err != nil {
			return fmt.Errorf("name a tree to save, since Go's own source cannot be found: %w", err)
		}
		args = []string{filepath.Join(strings.TrimSpace(string(root)), "src")}
	}
	if len(f.phases) == 0 {
		if f.large < 1 {
			return errors.New("--large must be above zero")
		}
		o.Phases = [][]string{{"large", "--files=4", "--workers=2", fmt.Sprint("--size=", int64(f.large))}}
	}
	o.Tree, err = bench.ListTree(args[0])
	return err
}

// runJob keeps the grid's folder if the job fails, for its logs.
func (a *app) runJob(cmd *cobra.Command, o local.Options, f jobFlags) (err error) {
	if o.Dir, err = newFolder(f.scratch); err != nil {
		return err
	}
	if err = o.Check(); err == nil {
		o.Twinfs, err = a.program()
	}
	if err == nil {
		o.TwinfsTest, err = os.Executable()
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(o.Dir))
	}
	o.Results = cmp.Or(o.Results, filepath.Join(o.Dir, "results"))
	err = local.Run(cmd.Context(), o)
	if cmd.Context().Err() != nil {
		return errors.Join(errors.New("it was interrupted"), os.RemoveAll(o.Dir))
	}
	if err = cmp.Or(err, printJob(cmd, o.Results, f.asJSON)); err != nil {
		return fmt.Errorf("%w; the grid and its logs are kept in %s", err, o.Dir)
	}
	return os.RemoveAll(o.Dir)
}

// newFolder returns the folder's path as the kernel spells it.
func newFolder(under string) (string, error) {
	under, err := filepath.Abs(under)
	if err == nil {
		under, err = filepath.EvalSymlinks(under)
	}
	if err != nil {
		return "", err
	}
	return os.MkdirTemp(under, "twinfs-job-")
}

func jobTableCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "table FOLDER",
		Short:   "Say where the time went, from a folder with every machine's results",
		Example: "  twinfs-test job table results",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON, which also has each machine, and the files of each second")
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return printJob(cmd, args[0], *asJSON) }
	return cmd
}

// printJob prints the table of whatever ran, and fails if any of that did.
func printJob(cmd *cobra.Command, folder string, asJSON bool) error {
	results, err := job.ReadResults(folder)
	if err != nil {
		return err
	}
	if rows := results.Tabulate(); asJSON {
		err = writeJSON(cmd.OutOrStdout(), rows)
	} else if len(rows) > 0 {
		cmd.PrintErrln()
		err = job.WriteTable(cmd.OutOrStdout(), rows)
	}
	unread, verdict := results.Verdict()
	if err = errors.Join(err, verdict); err != nil {
		return err
	}
	if len(unread) > 0 {
		cmd.PrintErrf("\nno save failed, and no byte that was read was wrong; but not all of %s was read back\n", human.List(unread))
	} else {
		cmd.PrintErrln("\nno save failed, every file was read back, and every byte was right")
	}
	return nil
}
