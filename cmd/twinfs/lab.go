package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

func init() { register(groupLab, labCommand) }

// labVerbs builds the subcommands of lab.
type labVerbs struct {
	app *app
	dir string
}

const manyTargets = 1000

type labAction func(ctx context.Context, r *lab.Remote, args []string) error

func labCommand(a *app) *cobra.Command {
	v := &labVerbs{app: a}
	cmd := &cobra.Command{
		Use:   "lab",
		Short: "Break and mend the grid that `up` is running",
		Long: `Break and mend the grid that ` + "`twinfs up`" + ` is running.

A TARGET is a node (northgate-meta1, southmere-store2, witness), a mount
(northgate-mount, northgate-mount2), a gateway (northgate-gateway), or a site,
which means only its servers. Each command returns once it has taken effect.`,
		Example: "  twinfs lab kill northgate\n  twinfs status\n  twinfs lab start northgate",
		Args:    argCount(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.PersistentFlags().StringVar(&v.dir, "dir", "", "the grid's folder, in place of --config")
	cmd.AddCommand(
		v.onTargets(lab.Kill, "Kill processes with SIGKILL, all at the same instant"),
		v.onTargets(lab.Stop, "End them in good order, with SIGTERM"),
		v.onTargets(lab.Start, "Start them again, on whatever their disks now hold"),
		v.onTargets(lab.Pause, "Freeze them with SIGSTOP"),
		v.onTargets(lab.Resume, "Wake them with SIGCONT"),
		v.onTargets(lab.Wipe, "Kill them and lose their data; they keep their names and credentials"),
		v.onDisks("save-disk", "Copy a target's disks, pausing it meanwhile", (*lab.Remote).SaveDisk),
		v.onDisks("rollback", "Kill a target and put its saved disks back", (*lab.Remote).Rollback),
		v.verb("install PROGRAM TARGET...", "Run another build of twinfs from their next start on, to rehearse an upgrade", 2, manyTargets,
			func(ctx context.Context, r *lab.Remote, args []string) error {
				return r.Install(ctx, args[0], args[1:]...)
			}),
		v.disk(), v.slow(), v.cut(), v.link(), v.ps(),
		v.verb("heal", "End every cut", 0, 0, func(ctx context.Context, r *lab.Remote, _ []string) error { return r.Heal(ctx) }),
	)
	return cmd
}

// sampleArgs turns a verb's usage into an example.
var sampleArgs = strings.NewReplacer("PROGRAM", "./twinfs-new", "TARGET...", "northgate-meta1 southmere", "TARGET [LABEL]", "witness monday", "A B", "northgate southmere",
	"NODE [OTHER]", "southmere-store1", "NODE [FILE [OFFSET]]", "witness membership 20")

func (v *labVerbs) verb(use, short string, minArgs, maxArgs int, act labAction) *cobra.Command {
	return &cobra.Command{
		Use:     use,
		Short:   short,
		Example: "  twinfs lab " + sampleArgs.Replace(use),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) < minArgs || len(args) > maxArgs {
				return fmt.Errorf("wrong number of arguments; use `%s %s`", cmd.Parent().CommandPath(), use)
			}
			if v.dir == "" {
				grid, err := v.app.grid()
				if err != nil {
					return err
				}
				v.dir = grid.Dir
			}
			return act(cmd.Context(), lab.Control(v.dir), args)
		},
	}
}

func (v *labVerbs) onTargets(action lab.Action, short string) *cobra.Command {
	return v.verb(string(action)+" TARGET...", short, 1, manyTargets, func(ctx context.Context, r *lab.Remote, args []string) error {
		return r.Do(ctx, action, args...)
	})
}

func (v *labVerbs) onDisks(name, short string, act func(*lab.Remote, context.Context, string, string) error) *cobra.Command {
	return v.verb(name+" TARGET [LABEL]", short, 1, 2, func(ctx context.Context, r *lab.Remote, args []string) error {
		label := "last"
		if len(args) == 2 {
			label = args[1]
		}
		return act(r, ctx, args[0], label)
	})
}

func (v *labVerbs) cut() *cobra.Command {
	var oneWay bool
	cmd := v.verb("cut A B", "Silence the path between two of northgate, southmere, witness and centre", 2, 2,
		func(ctx context.Context, r *lab.Remote, args []string) error {
			return r.Cut(ctx, args[0], args[1], oneWay)
		})
	cmd.Flags().BoolVar(&oneWay, "one-way", false, "silence only what A sends to B")
	return cmd
}

func (v *labVerbs) slow() *cobra.Command {
	var slowness lab.Slowness
	cmd := v.verb("slow TARGET...", "Slow servers' disks, processors or paths; with no flag, restore their speed", 1, manyTargets,
		func(ctx context.Context, r *lab.Remote, args []string) error { return r.Slow(ctx, slowness, args...) })
	cmd.Example = "  twinfs lab slow northgate-store1 --disk-rate 15MiB\n  twinfs lab slow northgate-meta1 --stolen 0.5\n  twinfs lab slow northgate"
	slowness.Flags(cmd.Flags())
	return cmd
}

func (v *labVerbs) link() *cobra.Command {
	var cmd *cobra.Command
	var asked link.Conditions
	var asJSON bool
	cmd = v.verb("link", "Show the link and the bytes that it has carried, or change it", 0, 0,
		func(ctx context.Context, r *lab.Remote, _ []string) error {
			state, err := r.State(ctx)
			if err != nil {
				return err
			}
			before := state.Link
			if cmd.Flags().Changed("rtt") {
				state.Link.RTT = asked.RTT
			}
			if cmd.Flags().Changed("loss") {
				state.Link.LossPercent = asked.LossPercent
			}
			if cmd.Flags().Changed("mbit") {
				state.Link.Mbit = asked.Mbit
			}
			if state.Link != before {
				if err := r.SetLink(ctx, state.Link); err != nil {
					return err
				}
			}
			return printLab(cmd.OutOrStdout(), state, asJSON, printPaths)
		})
	linkFlags(cmd, &asked)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the lab's whole state as JSON")
	return cmd
}

func (v *labVerbs) ps() *cobra.Command {
	var cmd *cobra.Command
	var asJSON bool
	cmd = v.verb("ps", "List the grid's processes", 0, 0, func(ctx context.Context, r *lab.Remote, _ []string) error {
		state, err := r.State(ctx)
		if err != nil {
			return err
		}
		return printLab(cmd.OutOrStdout(), state, asJSON, printProcesses)
	})
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the lab's whole state as JSON")
	return cmd
}

func printLab(w io.Writer, state *lab.State, asJSON bool, rows func(io.Writer, *lab.State)) error {
	if asJSON {
		return json.NewEncoder(w).Encode(state)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	rows(table, state)
	return table.Flush()
}

func printPaths(w io.Writer, state *lab.State) {
	fmt.Fprintf(w, "%v\nFROM\tTO\tSTATE\tBYTES\n", state.Link)
	for _, p := range state.Paths {
		condition := "open"
		if p.Cut {
			condition = "cut"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\n", p.From, p.To, condition, p.Bytes)
	}
}

func printProcesses(w io.Writer, state *lab.State) {
	fmt.Fprintln(w, "NAME\tSITE\tSTATE\tPID\tMETRICS\tDISK")
	for _, p := range state.Processes {
		pid := "-"
		if p.PID != 0 {
			pid = fmt.Sprint(p.PID)
		}
		if p.Slowness != (lab.Slowness{}) {
			p.State += ", with " + p.Slowness.String()
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", p.Name, p.Site, p.State, pid, p.Metrics, cmp.Or(p.Disk, "-"))
	}
}
