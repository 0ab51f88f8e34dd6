package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/provision"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
)

func init() { register(groupGrid, initCommand) }

func initCommand(*app) *cobra.Command {
	var machines provision.Machines
	var dir, console string
	var lifetime time.Duration
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Write the configuration and credentials of a grid on real machines",
		Example: `  twinfs init --dir grid --data /srv/twinfs --witness w.example.org \
    --meta northgate=n1,n2 --store northgate=n3,n4,n5 \
    --meta southmere=s1,s2 --store southmere=s3,s4,s5`,
		Args: argCount(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if lifetime <= 0 {
				return errors.New("--lifetime must be above zero")
			}
			dir, err := filepath.Abs(dir)
			if err != nil {
				return err
			}
			grid, err := machines.Plan(dir)
			if err != nil {
				return err
			}
			grid.Console = console
			if _, err := provision.Create(grid, lifetime); err != nil {
				return err
			}
			return printPlan(cmd.OutOrStdout(), grid)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", ".", "the folder to write to")
	flags.StringArrayVar(&machines.Metas, "meta", nil, "a site's two metadata servers, as `SITE=HOST,HOST`; the first site leads first")
	flags.StringArrayVar(&machines.Stores, "store", nil, "a site's stores, as `SITE=HOST,...`")
	flags.StringVar(&machines.Witness, "witness", "", "the witness's `HOST`, which should be at neither site")
	flags.IntVar(&machines.FirstPort, "port", 7400, "the first port on each host; any HOST may be HOST:PORT instead")
	flags.IntVar(&machines.MetricsOffset, "metrics-offset", 0, "have each node serve metrics on its own port plus `N`, such as 2000")
	flags.StringVar(&machines.Data, "data", "nodes", "the `folder` under which each node keeps its own; if relative, it is beside cluster.toml")
	flags.StringVar(&console, "console", "", "the console's `HOST:PORT`")
	human.DurationVar(flags, &lifetime, "lifetime", provision.DefaultLifetime, "how long the credentials last")
	return cmd
}

func printPlan(w io.Writer, grid *config.Grid) error {
	fmt.Fprintf(w, "Wrote grid %s to %s.\n\n", grid.ID, grid.Dir)
	fmt.Fprintf(w, "Copy %s and a node's credential to its machine, keeping their layout. There, run:\n\n", config.FileName)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, n := range grid.Nodes {
		credential, _ := filepath.Rel(grid.Dir, grid.Credential(n.Name))
		command := n.Role + " " + n.Name
		if n.Role == config.RoleWitness {
			command = n.Role
		}
		fmt.Fprintf(table, "  %s\t%s\ttwinfs %s\n", n.Address, credential, command)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintln(w, "\nThen run `twinfs status` in this folder. For machines that mount the grid, see `twinfs centre --help`.")
	fmt.Fprintln(w, "Keep authority.pem and credentials/admin.pem off all those machines: either gives power over every file.")
	for _, warning := range append(provision.SharedHosts(grid), provision.TooFewStores(grid)...) {
		fmt.Fprintln(w, "warning:", warning)
	}
	return nil
}
