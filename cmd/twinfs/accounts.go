package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// registry is the grid's tables of users, groups, centres and credentials, as one
// command sees them.
type registry struct {
	ctx    context.Context
	grid   *config.Grid
	dialer *transport.Dialer
	router *metaclient.Router
	out    io.Writer
	// onStale is told of a table that may be old. Without it such a table is refused, as nothing may be decided by it.
	onStale func()
}

// registryCommand gives cmd a body that runs with a connection to the grid.
func (a *app) registryCommand(cmd *cobra.Command, run func(r *registry, args []string) error) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dialer, err := a.dialer()
		if err != nil {
			return err
		}
		router := metaclient.New(metaclient.Options{Dialer: dialer, Log: a.quietLog(cmd.Context())})
		defer router.Close()
		err = run(&registry{ctx: cmd.Context(), grid: dialer.Grid, dialer: dialer, router: router, out: cmd.OutOrStdout()}, args)
		switch wire.KindOf(err) {
		case wire.ReadOnly, wire.Unreachable:
			err = fmt.Errorf("%w; `twinfs status` says why", err)
		case wire.Unauthorized:
			err = fmt.Errorf("%w; check --credential", err)
		}
		return err
	}
	return cmd
}

// registryFamily returns a command that only groups others.
func registryFamily(use, short, example string, members ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Example: example}
	cmd.AddCommand(members...)
	return cmd
}

func (r *registry) ask(change *wire.AccountChange) (*wire.AccountReply, error) {
	reply, err := r.router.Do(r.ctx, &wire.Request{Op: &wire.Request_AccountChange{AccountChange: change}})
	return reply.GetAccount(), err
}

func (r *registry) change(change *wire.AccountChange) error {
	_, err := r.ask(change)
	return err
}

// table returns every page of a table.
func (r *registry) table(table wire.AccountQuery_Table, centre string) (*wire.AccountReply, error) {
	return readTable(r.ctx, r, &wire.AccountQuery{Table: table, Centre: centre})
}

// Do is the router's, but lets no flagged answer pass unnoticed.
func (r *registry) Do(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	reply, err := r.router.Do(ctx, req)
	switch {
	case !reply.GetStale():
	case r.onStale == nil:
		return nil, wire.Errorf(wire.ReadOnly, "no lease holder is within reach, and the accounts here may be out of date")
	default:
		r.onStale()
	}
	return reply, err
}

func readTable(ctx context.Context, servers idmap.Asker, query *wire.AccountQuery) (*wire.AccountReply, error) {
	all := new(wire.AccountReply)
	for {
		reply, err := servers.Do(ctx, &wire.Request{Op: &wire.Request_AccountQuery{AccountQuery: query}})
		if err != nil {
			return nil, err
		}
		proto.Merge(all, reply.GetAccount())
		query = query.CloneVT()
		query.From = reply.GetAccount().GetNext()
		if len(query.From) == 0 {
			return all, nil
		}
	}
}

// A registryRow is one line of a listing: fields for JSON, or cells split by tabs.
type registryRow interface{ cells() string }

// registryListing gives cmd a body that prints rows, as a table or as JSON.
func registryListing[Row registryRow](a *app, cmd *cobra.Command, heading string, list func(*registry, []string) ([]Row, error)) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return a.registryCommand(cmd, func(r *registry, args []string) error {
		r.onStale = sync.OnceFunc(func() { warnOfStale(cmd) })
		rows, err := list(r, args)
		if err != nil {
			return err
		}
		if *asJSON {
			encoder := json.NewEncoder(r.out)
			encoder.SetIndent("", "  ")
			return encoder.Encode(append([]Row{}, rows...))
		}
		w := tabwriter.NewWriter(r.out, 0, 0, 2, ' ', 0)
		fmt.Fprintln(w, heading)
		for _, row := range rows {
			fmt.Fprintln(w, row.cells())
		}
		return w.Flush()
	})
}
