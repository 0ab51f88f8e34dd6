package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/internal/testing/job"
	"github.com/twinfs/twinfs/internal/testing/job/local"
)

// withResults completes a command that adds to a machine's results.
func withResults(cmd *cobra.Command, run func(results *job.Recorder, machine string, args []string) error) *cobra.Command {
	host, _ := os.Hostname()
	machine := cmd.Flags().String("machine", host, "this machine's `name`, which must be the same in all its commands")
	folder := cmd.Flags().String("out", ".", "the `folder` for this machine's results, outside the grid")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		results, err := job.NewRecorder(*folder, cmd.Name())
		if err != nil {
			return err
		}
		return errors.Join(run(results, *machine, args), results.Close())
	}
	return cmd
}

// asMember completes a command that every rank runs at once.
func asMember(cmd *cobra.Command, run func(m *job.Member, args []string) error) *cobra.Command {
	m, flags := new(job.Member), cmd.Flags()
	flags.StringVar(&m.Folder, "folder", "", "the job's `folder`, under this machine's mount")
	flags.IntVar(&m.Rank, "rank", 0, "this mount's number, from 0")
	flags.IntVar(&m.Ranks, "ranks", 1, "how many mounts take part")
	flags.DurationVar(&m.Patience, "patience", 5*time.Minute, "how long to wait for the other ranks")
	uid := flags.Uint32("uid", 0, "under root, become this user, and the group of the same `number`")
	return withResults(cmd, func(results *job.Recorder, machine string, args []string) error {
		procs.WidenDescriptors()
		if m.Folder == "" {
			return errors.New("give --folder, a folder on the grid that this user may write to")
		}
		if id := int(*uid); id != 0 {
			if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(id), syscall.Setuid(id)); err != nil {
				return fmt.Errorf("only root can give --uid: %w", err)
			}
		}
		if _, err := os.Stat(m.Folder); errors.Is(err, os.ErrPermission) {
			return fmt.Errorf("%w; uid %d must be able to enter every folder on the way", err, os.Geteuid())
		} else if err != nil {
			return err
		}
		m.Machine, m.Results = machine, results
		return run(m, args)
	})
}

// tell says how one member's phase went.
func tell(cmd *cobra.Command, part *job.Part, err error) error {
	if part != nil {
		fmt.Fprintf(cmd.OutOrStdout(), "%s: %s in %.1f s, and %d failed\n", part.Phase, human.Count(part.Files, "file"), part.End-part.Start, part.Failed)
	}
	return err
}

func jobSaveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "save PHASE",
		Short: "Save one mount's share of a phase, starting when all ranks have come",
		Example: "  twinfs-test job save mixed --folder /grid/ada --rank 3 --ranks 24 --uid 1001 --metrics 127.0.0.1:9500 \\\n" +
			"    --census --size 32MiB --workers 16 --dirs 16 --files 1000",
		Args: cobra.ExactArgs(1),
	}
	var o bench.Options
	flags := cmd.Flags()
	loadFlags(flags, &o)
	tree := flags.String("tree", "", "share out the files of this `folder`, which every machine must have, in place of made-up ones")
	flags.StringSliceVar(&o.Metrics, "metrics", nil, "the mount's metrics `address`, to learn what the saves waited for")
	hold := flags.Bool("hold", false, "a third of the way through, say so, and have one worker wait until the input ends")
	return asMember(cmd, func(m *job.Member, args []string) (err error) {
		if *tree != "" {
			if o.Tree, err = bench.ListTree(*tree); err != nil {
				return err
			}
		}
		if (*tree != "" || flags.Changed("files")) && !flags.Changed("limit") {
			o.Limit = 24 * time.Hour // they are all to be saved
		}
		var midway func()
		if *hold {
			midway = func() {
				fmt.Fprintln(cmd.OutOrStdout(), local.Midway)
				_, _ = io.Copy(io.Discard, cmd.InOrStdin()) // an error ends the wait too
			}
		}
		part, err := m.Save(cmd.Context(), args[0], o, midway)
		return tell(cmd, part, err)
	})
}

func jobReadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "read PHASE SAVED",
		Short:   "Read back what the next rank saved in an earlier phase, and compare every byte",
		Example: "  twinfs-test job read mixed-read mixed --folder /grid/ada --rank 3 --ranks 24 --uid 1001",
		Args:    cobra.ExactArgs(2),
	}
	workers := cmd.Flags().Uint16("workers", 0, "parallel readers (default: as many as saved)")
	same := cmd.Flags().Bool("same", false, "every rank reads the first one's files")
	return asMember(cmd, func(m *job.Member, args []string) error {
		part, err := m.Read(cmd.Context(), args[0], job.Reading{Phase: args[1], Same: *same, Workers: int(*workers)})
		return tell(cmd, part, err)
	})
}

func jobWatchCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "watch",
		Short:   "Record how this machine spends each second, until stopped",
		Example: "  twinfs-test job watch --host n3 &\n  twinfs-test job watch --metrics 127.0.0.1:9500 &",
		Args:    cobra.NoArgs,
	}
	var w job.Watcher
	host := cmd.Flags().String("host", "", "also watch the nodes that the configuration places on this `host`")
	mounts := cmd.Flags().StringSlice("metrics", nil, "also watch the mounts that have these metrics `addresses`")
	cmd.Flags().IntVar(&w.Tunnel, "tunnel", 0, "the `pid` of a program that carries this machine's traffic, whose time counts as sending")
	return withResults(cmd, func(results *job.Recorder, machine string, _ []string) (err error) {
		if w.Machine, w.Results = machine, results; *host != "" {
			if w.Targets, err = a.nodesOn(*host); err != nil {
				return err
			}
		}
		for _, address := range *mounts {
			w.Targets = append(w.Targets, job.Target{Name: machine + " " + address, Role: job.RoleMount, Metrics: address})
		}
		return w.Run(cmd.Context(), time.Second)
	})
}

func (a *app) nodesOn(host string) (targets []job.Target, err error) {
	grid, err := a.grid()
	if err != nil {
		return nil, err
	}
	for _, n := range grid.Nodes {
		if its, _, _ := net.SplitHostPort(n.Address); its == host && n.Metrics != "" {
			targets = append(targets, job.Target{Name: n.Name, Role: n.Role, Metrics: n.Metrics})
		}
	}
	if len(targets) == 0 {
		return nil, fmt.Errorf("no node on %s serves metrics; check the name, or give `twinfs init` a --metrics-offset", host)
	}
	return targets, nil
}

func jobDiskCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "disk FOLDER",
		Short:   "Measure what a store's disk can write, for the table's limit",
		Example: "  twinfs-test job disk /srv/twinfs",
		Args:    cobra.ExactArgs(1),
	}
	size := config.SizeFlag(1 << 30)
	cmd.Flags().Var(&size, "size", "how much to write")
	return withResults(cmd, func(results *job.Recorder, machine string, args []string) error {
		return job.ProbeDisk(results, machine, args[0], int(size))
	})
}

func jobSinkCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "sink HOST:PORT",
		Short:   "Discard what \"job network\" sends, on a store's machine, until stopped",
		Example: "  twinfs-test job sink n3:7900 &",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			listener, err := net.Listen("tcp", args[0])
			if err != nil {
				return err
			}
			return job.Sink(cmd.Context(), listener)
		},
	}
}

func jobNetworkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "network PHASE SINK...",
		Short:   "Measure the round trip, and what plain TCP carries to the stores' machines, for the table's limit",
		Example: "  twinfs-test job network tcp n3:7900 s3:7900 --folder /grid/ada --rank 3 --ranks 24 --uid 1001",
		Args:    cobra.MinimumNArgs(2),
	}
	span := cmd.Flags().Duration("for", 10*time.Second, "how long to send")
	return asMember(cmd, func(m *job.Member, args []string) error {
		return m.ProbeNetwork(cmd.Context(), args[0], args[1:], *span)
	})
}
