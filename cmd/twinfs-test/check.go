package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/check"
	"github.com/twinfs/twinfs/internal/testing/faults"
)

func checkCommand(a *app) *cobra.Command {
	var o check.Options
	var gridDir string
	var names, known, tuning []string
	for _, f := range faults.Table {
		known = append(known, f.Name)
	}
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Break a grid under load, and check every call against the promises",
		Long: `Break a grid under load, and check every call against the promises.

It starts a grid of its own, unless --dir names one that is running. Clients work
at both sites, through mounts of both kinds, gateways and the Go client, while faults strike
one after another. The record and the logs of a failure are kept.

The faults are: ` + strings.Join(known, ", ") + ".",
		Example: "  twinfs-test check --for 5m\n  twinfs-test check --seed 7 --faults site-dies,link-cut",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.Faults, err = faults.Named(names...); err != nil {
				return fmt.Errorf("%w; `twinfs-test check --help` lists them", err)
			}
			o.Seed, o.Out = cmp.Or(o.Seed, 1+rand.Uint64N(1e9)), cmd.OutOrStdout()
			return a.runCheck(cmd.Context(), gridDir, o, tuning)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&gridDir, "dir", "", "the folder of a running `twinfs up`, whose disks may be wiped")
	flags.Uint64Var(&o.Seed, "seed", 0, "decides the faults and the work; by default a random one")
	flags.DurationVar(&o.Duration, "for", time.Minute, "how long to draw faults for")
	flags.StringSliceVar(&names, "faults", nil, "inflict these, in order, instead")
	flags.IntVar(&o.Workers, "workers", 6, "workers on each mount and each Go client")
	flags.StringArrayVar(&tuning, "set", nil, "put `KEY=VALUE` in the tuning of its own grid")
	cmd.AddCommand(recordCommand(a), auditCommand(a), judgeCommand())
	return cmd
}

func (a *app) runCheck(ctx context.Context, gridDir string, o check.Options, tuning []string) error {
	if o.Workers < 1 {
		return errors.New("give --workers 1 or more")
	}
	dir, err := os.MkdirTemp("", "twinfs-check-")
	if err != nil {
		return err
	}
	fmt.Fprintf(o.Out, "seed %d, in %s\n", o.Seed, dir)
	h, err := recordTo(filepath.Join(dir, "record.jsonl"), func(r *check.Recorder) error {
		if gridDir == "" {
			gridDir = filepath.Join(dir, "grid")
			// A short grace period brings deletion into even a short run.
			flags := []string{"--set=grace=10s", "--both-kinds", "--centres=1"}
			if faults.NeedRelays(o.Faults) || len(o.Faults) == 0 && o.Seed%2 == 0 { // other seeds try the centre's direct route
				flags = append(flags, "--relays=2")
			}
			for _, setting := range tuning {
				flags = append(flags, "--set="+setting)
			}
			stop, err := a.startGrid(gridDir, flags...)
			if err != nil {
				return err
			}
			defer stop()
		}
		return check.RunLab(ctx, gridDir, o, r)
	})
	if err == nil {
		err = judge(o.Out, h, 0, false)
	}
	if err != nil {
		return fmt.Errorf("seed %d: %w; the record and logs are in %s", o.Seed, err, dir)
	}
	return os.RemoveAll(dir)
}

func recordTo(path string, work func(*check.Recorder) error) (*check.History, error) {
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	recorder := check.NewRecorder(f)
	err = work(recorder)
	h, flushErr := recorder.Flush()
	return h, errors.Join(err, flushErr, f.Close())
}

func judge(out io.Writer, h *check.History, skew time.Duration, asJSON bool) error {
	verdict := check.Judge(h, skew)
	if !asJSON {
		verdict.WriteText(out)
	} else if err := writeJSON(out, verdict); err != nil {
		return err
	}
	switch {
	case len(verdict.Violations) > 0:
		return errors.New("promises were broken")
	case verdict.Confirmed == 0:
		return errors.New("no change was confirmed, so nothing was shown")
	}
	return nil
}

// recording is what record and audit share.
type recording struct {
	app                              *app
	name, out                        string
	gridFolder, gateway, certificate string
}

func newRecording(a *app, cmd *cobra.Command, out string) *recording {
	r, flags := &recording{app: a}, cmd.Flags()
	host, _ := os.Hostname()
	flags.StringVar(&r.name, "name", host, "this client's name, which no other may have")
	flags.StringVar(&r.out, "out", out, "where to write the record; not in the grid")
	flags.StringVar(&r.gridFolder, "in-grid", "", "the folder's `path` in the grid, to work through the Go client too")
	flags.StringVar(&r.gateway, "gateway", "", "a gateway's `URL`, to work through that too; it needs --in-grid and --credential")
	flags.StringVar(&r.certificate, "gateway-certificate", "", "the `file` of the gateway's certificate")
	return r
}

func (r *recording) gridPath() string {
	return "/" + strings.TrimLeft(strings.TrimPrefix(r.gridFolder, treecopy.Scheme), "/")
}

// run connects to a folder of a mount in each way that the flags ask for, and records some work.
func (r *recording) run(ctx context.Context, folder string, work func([]*adapter.Client, *check.Recorder) error) error {
	site := r.app.site
	clients := []*adapter.Client{adapter.Mount(r.name, site, adapter.Local(folder))}
	if r.gridFolder != "" {
		c, err := r.app.client(ctx)
		if err != nil {
			return err
		}
		defer c.Close()
		// Ctrl-C must let calls end, since one that was abandoned may happen at any time.
		clients = append(clients, adapter.Library(context.WithoutCancel(ctx), r.name+"-client", site, c, r.gridPath()))
	}
	if r.gateway != "" {
		if r.gridFolder == "" || r.certificate == "" || r.app.credential == "" {
			return errors.New("with --gateway, give --in-grid, --credential and --gateway-certificate too")
		}
		grid, err := r.app.grid()
		if err != nil {
			return err
		}
		url := strings.TrimSuffix(r.gateway, "/") + r.gridPath()
		c, err := adapter.DialGateway(r.name+"-gateway", site, url, r.app.credentialPath(grid), r.certificate)
		if err != nil {
			return err
		}
		defer c.Gateway.Close()
		clients = append(clients, c)
	}
	_, err := recordTo(r.out, func(recorder *check.Recorder) error {
		recorder.Eager = true
		return work(clients, recorder)
	})
	return err
}

func recordCommand(a *app) *cobra.Command {
	var load check.Load
	cmd := &cobra.Command{
		Use:   "record FOLDER",
		Short: "Work in a folder of a mount, and record every call",
		Long: `Work in a folder of a mount, and record every call, while something else injects faults.

Run one on each mount, all on the same new folder. When the faults have stopped,
run audit, and give all the records to judge. Ctrl-C ends it early, in good order.
The record of one that was killed can be judged too.`,
		Example: "  twinfs-test check record /grid/trial --site northgate --for 10m --out n1.jsonl",
		Args:    cobra.ExactArgs(1),
	}
	recording := newRecording(a, cmd, "record.jsonl")
	duration := cmd.Flags().Duration("for", time.Minute, "how long to work")
	cmd.Flags().IntVar(&load.Workers, "workers", 8, "workers")
	cmd.Flags().Uint64Var(&load.Seed, "seed", 1, "decides the work, along with the name")
	behind := cmd.Flags().String("behind", "", "the same `folder` in a mount with --write-behind, to work through that too")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return recording.run(cmd.Context(), args[0], func(clients []*adapter.Client, r *check.Recorder) error {
			if *behind != "" {
				c := adapter.Mount(recording.name+"-behind", a.site, adapter.Local(*behind))
				c.WritesBehind = true
				clients = append(clients, c)
			}
			load.Clients, load.Recorder = clients, r
			stop, err := load.Start(cmd.Context())
			if err != nil {
				return err
			}
			defer stop()
			wait.Sleep(cmd.Context(), *duration)
			return nil
		})
	}
	return cmd
}

func auditCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "audit FOLDER RECORD...",
		Short:   "Read back all that some records changed, as one more record",
		Example: "  twinfs-test check audit /grid/trial --out audit.jsonl n1.jsonl s1.jsonl",
		Args:    cobra.MinimumNArgs(2),
	}
	recording := newRecording(a, cmd, "audit.jsonl")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		h, err := check.ReadFiles(args[1:]...)
		if err != nil {
			return err
		}
		return recording.run(cmd.Context(), args[0], func(clients []*adapter.Client, r *check.Recorder) error {
			for _, c := range clients {
				check.Audit(cmd.Context(), c, h, r)
			}
			return cmd.Context().Err()
		})
	}
	return cmd
}

func judgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "judge RECORD...",
		Short:   "Check records against the promises; it needs those of every client",
		Example: "  twinfs-test check judge --skew 30ms --allow single-site n1.jsonl s1.jsonl audit.jsonl",
		Args:    cobra.MinimumNArgs(1),
	}
	skew := cmd.Flags().Duration("skew", 0, "how far the recording machines' clocks may differ, such as 30ms")
	asJSON := cmd.Flags().Bool("json", false, "print the verdict as JSON")
	pauses := cmd.Flags().Bool("pauses", false, "also print each fault's longest calls")
	allow := cmd.Flags().String("allow", "errors", "what faults that are not in the records excuse: pauses, single-site or errors")
	cmd.MarkFlagsMutuallyExclusive("json", "pauses")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		allowance, ok := map[string]faults.Allowance{"pauses": {}, "single-site": {SingleSite: true}, "errors": faults.Anything}[*allow]
		if !ok {
			return fmt.Errorf("--allow cannot be %q; choose pauses, single-site or errors", *allow)
		}
		h, err := check.ReadFiles(args...)
		if err != nil {
			return err
		}
		if len(h.Episodes) == 0 {
			h.AllowAnyFault(allowance)
		}
		if *pauses {
			h.WritePauses(cmd.OutOrStdout())
		}
		return judge(cmd.OutOrStdout(), h, *skew, *asJSON)
	}
	return cmd
}
