package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/provision"
	"github.com/twinfs/twinfs/internal/admin/revocations"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func nodeReplaceCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace NODE --address HOST:PORT",
		Short: "Give a metadata server's, the witness's or a store's place to another machine",
		Long: `Give a node's place to another machine, which keeps its name and starts with an
empty disk. It works while the grid is read-only, and restarts nothing.

It issues a new credential and changes cluster.toml. Every process re-reads that
file by itself. It then finds the node at the new address, and refuses all of the
node's earlier credentials. So this is also how they are revoked.

Stop the old machine first, if it still runs: a primary hands over on SIGTERM.`,
		Example: "  twinfs node replace northgate-meta2 --address n7:7400\n  twinfs node replace witness --address w2:7400 --data /var/lib/twinfs/witness",
		Args:    argCount(1, 1),
	}
	address := cmd.Flags().String("address", "", "where others reach the new machine, as `HOST:PORT`")
	listen := cmd.Flags().String("listen", "", "what it binds, if not that `address`")
	metrics := cmd.Flags().String("metrics", "", "where it serves metrics, as `HOST:PORT` (otherwise the same port as before)")
	data := cmd.Flags().String("data", "", "its data `folder` (otherwise the same path as before)")
	// This replaces a machine that cannot be stopped; there is no gain to measure. It is off because one that answers was
	// probably named by mistake. Turn it on when it is the right one. See journal/029-replacing-a-voter.md.
	force := cmd.Flags().Bool("force", false, "go ahead although the old machine still answers")
	cmd.PreRunE = needFlags("address")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dialer, err := a.operatorDialer()
		if err != nil {
			return err
		}
		node, ok := dialer.Grid.Node(args[0])
		if !ok {
			return fmt.Errorf("there is no node %q in %s; check the name", args[0], dialer.Grid.Path())
		}
		if !*force && answers(cmd.Context(), dialer, node) {
			return fmt.Errorf("%s still answers at %s; stop it first, or add --force to shut it out", node.Name, node.Address)
		}
		if err := checkAuthority(cmd.Context(), dialer, node.Role); err != nil {
			return err
		}
		grid, err := a.grid()
		if err != nil {
			return err
		}
		node.Metrics = cmp.Or(*metrics, provision.MovedWith(node.Metrics, node.Address, *address))
		node.Address, node.Listen, node.Data = *address, *listen, cmp.Or(*data, node.Data)
		if err := provision.Replace(grid, node); err != nil {
			return err
		}
		router := metaclient.New(metaclient.Options{Dialer: dialer, Log: a.quietLog(cmd.Context())})
		defer router.Close()
		if err := admitSuccessor(cmd.Context(), grid, router, node); err != nil {
			cmd.PrintErrf("warning: the grid has not heard of the new credential (%v). If all of %s's were ever revoked, run `twinfs credential renew %s/%[2]s` once it takes changes, and copy the file again.\n",
				err, node.Name, node.Role)
		}
		run := node.Role + " " + node.Name
		if node.Role == config.RoleWitness {
			run = node.Role
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "1. Copy %s to every server's and client's machine. Until a client has it, that client cannot use the new node.\n"+
			"2. Copy it and %s to the new machine, keeping their layout. There, run:\n\n  twinfs %s\n", grid.Path(), grid.Credential(node.Name), run)
		return err
	}
	return cmd
}

// admitSuccessor records a new machine's credential if its node's have all been revoked, as the grid then
// refuses any that it has no record of. It does not wait long, since a replacement must work with no primary.
func admitSuccessor(ctx context.Context, grid *config.Grid, router *metaclient.Router, node config.Node) error {
	id, err := auth.Inspect(grid.Credential(node.Name))
	if err != nil {
		return err
	}
	// The list only spares a grid that is slow from being taken for one that is down.
	patience := 3 * time.Second
	if list, _ := revocations.Load(grid); slices.ContainsFunc(list, func(e revocations.Entry) bool { return e.Holder == id.Holder() }) {
		patience = time.Minute
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r := &registry{ctx: ctx, grid: grid, router: router}
	table, err := r.table(wire.AccountQuery_HOLDERS, "")
	if err != nil || !holderIn(table, id.Holder()).GetUnlistedRevoked() {
		return err
	}
	return r.record(id)
}
