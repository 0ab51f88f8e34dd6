package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

func init() { register(groupLab, upCommand) }

func upCommand(*app) *cobra.Command {
	var o lab.Options
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole grid on this machine",
		Long: `Run a whole grid on this machine, until Ctrl-C.

Each of two sites gets two metadata servers, some stores, a mount, a gateway and an
S3 gateway; a witness stands apart. Each is its own process, and traffic between sites
passes an emulated link. Run again on the same folder, the grid resumes with its data.`,
		Example: "  twinfs up\n  twinfs up --dir /tmp/slow-grid --rtt 30ms --loss 1 --mbit 1000",
		Args:    argCount(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("stores") {
				o.Stores = 0
			} else if o.Stores == 0 {
				return errors.New("each site needs a store; give --stores 1 or more")
			}
			procs.WidenDescriptors()
			procs.PreferHugePages(0)
			procs.RelaxTimers()
			defer procs.Fit(2)() // this process is the emulated link
			o.Out = cmd.OutOrStdout()
			o.Ready = func(grid *config.Grid, mounts []string) { printReady(o.Out, grid, mounts) }
			ctx, cancel := untilAbandoned(cmd.Context())
			defer cancel()
			return lab.Up(ctx, o)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", defaultLabDir, "the folder that holds the whole grid")
	flags.IntVar(&o.Stores, "stores", lab.DefaultStores, "stores at each site")
	flags.IntVar(&o.Mounts, "mounts", 1, "mounts at each site")
	flags.IntVar(&o.Centres, "centres", 0, "mounts at a computing centre, which is one --rtt from each site")
	flags.IntVar(&o.Relays, "relays", 0, "relays at that centre, which its mounts then use")
	// These two are off so that a lab's mounts are as a real one is by default. Turn them on to try or test writing behind,
	// whose gains and risks are beside mount's flag and in journal/105-write-behind.md.
	flags.BoolVar(&o.WriteBehind, "write-behind", false, "pass --write-behind to every mount")
	flags.BoolVar(&o.BothKinds, "both-kinds", false, "give each site one more mount, SITE-behind, which writes behind")
	// This is off for the same reason. Its gains and risks are beside mount's flag, and in journal/640-chained-terms.md.
	flags.BoolVar(&o.KernelCache, "kernel-cache", false, "pass --kernel-cache to every mount that does not write behind")
	flags.StringVar(&o.Program, "program", "", "resume the grid on the older build that made it, at `PATH`, to rehearse an upgrade")
	flags.StringArrayVar(&o.Tuning, "set", nil, "put `KEY=VALUE` in the configuration's tuning, as in grace=2s")
	linkFlags(cmd, &o.Link)
	return cmd
}

func linkFlags(cmd *cobra.Command, c *link.Conditions) {
	human.DurationVar(cmd.Flags(), &c.RTT, "rtt", 9*time.Millisecond, "round trip between sites")
	cmd.Flags().Float64Var(&c.LossPercent, "loss", 0, "`percent` of packets lost between sites, each way")
	cmd.Flags().Float64Var(&c.Mbit, "mbit", 0, "cap the link at `N` Mbit/s each way; 0 is no cap")
}

// untilAbandoned also ends ctx when the terminal closes, or when `go run`, which
// passes no signal on, is itself ended. And it keeps a second Ctrl-C, or a
// closed pipe, from ending the process before it has unmounted.
func untilAbandoned(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM, syscall.SIGPIPE)
	ctx, cancel := context.WithCancel(ctx)
	hangUp := make(chan os.Signal, 1)
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		signal.Notify(hangUp, syscall.SIGHUP)
	}
	parent, watchParent := os.Getppid(), underGoRun()
	go func() {
		defer cancel()
		for !watchParent || os.Getppid() == parent {
			select {
			case <-time.After(200 * time.Millisecond):
			case <-hangUp:
				return
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, cancel
}

func underGoRun() bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", os.Getppid()))
	return string(name) == "go\n"
}

func printReady(w io.Writer, grid *config.Grid, mounts []string) {
	program := os.Args[0]
	if underGoRun() {
		program = "go run ./cmd/twinfs"
	}
	steps := []string{"export TWINFS_CONFIG=" + shellPath(grid.Path())}
	if len(mounts) > 0 {
		steps = append(steps,
			"echo hello > "+shellPath(mounts[0]+"/hello"),
			"cat "+shellPath(mounts[len(mounts)-1]+"/hello"))
	} else {
		steps = append(steps, "echo hello > hello", program+" cp hello twinfs:/", program+" cat --site "+grid.Sites[1]+" /hello")
	}
	gateway := grid.Gateways[0]
	certificate, _ := grid.WebCertificate(gateway.Name)
	steps = append(steps, fmt.Sprintf("curl --cacert %s --cert %s %s/",
		shellPath(certificate), shellPath(grid.Credential(config.Admin)), gateway.URL()))
	steps = append(steps, program+" s3 key create")
	steps = append(steps, "go run ./cmd/twinfs-test issuer &    # to sign in to the gateway with a browser")
	steps = append(steps, program+" lab kill "+grid.Sites[0], program+" status", program+" lab start "+grid.Sites[0])
	fmt.Fprintf(w, "ready: %s and %s are in sync; the console is at http://%s\n\nIn another terminal, try:\n  %s\n\nCtrl-C stops the grid.\n",
		grid.Sites[0], grid.Sites[1], grid.Console, strings.Join(steps, "\n  "))
}

// shellPath makes a path short, and safe to paste into a shell.
func shellPath(path string) string {
	here, _ := os.Getwd()
	prefix := ""
	if rel, err := filepath.Rel(here, path); err == nil && filepath.IsLocal(rel) {
		prefix, path = "$PWD/", rel
	}
	if prefix != "" && strings.ContainsAny(here, " \t\n*?[") {
		prefix = `"$PWD"/`
	}
	return prefix + shellWord(path)
}

func shellWord(word string) string {
	if strings.ContainsAny(word, " \t\n'\"\\$`&|;<>()*?[]{}#~!") {
		return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	return word
}
