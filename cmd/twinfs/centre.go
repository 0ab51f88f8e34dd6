package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/directory"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupGrid, centreCommand) }

func centreCommand(a *app) *cobra.Command {
	remove := a.registryCommand(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a centre and its map, and revoke its credentials",
		Example: "  twinfs centre remove harwell",
		Args:    argCount(1, 1),
	}, func(r *registry, args []string) error {
		if err := unmapAll(r, args[0]); err != nil {
			return err
		}
		return r.revoke(&wire.AccountChange{Op: &wire.AccountChange_RemoveCentre{RemoveCentre: args[0]}}, "centre/"+args[0], "")
	})
	list := registryListing(a, &cobra.Command{
		Use:     "list",
		Short:   "List the centres",
		Example: "  twinfs centre list --json",
		Args:    argCount(0, 0),
	}, "CENTRE\tITS ROOT IS", listCentres)
	show := registryListing(a, &cobra.Command{
		Use:     "show NAME",
		Short:   "List a centre's users and groups, with its numbers for them",
		Example: "  twinfs centre show harwell",
		Args:    argCount(1, 1),
	}, "KIND\tNAME\tLOCAL\tGRID", listMappings)
	return registryFamily("centre", "Manage the centres, whose shared mounts act for many users",
		"  twinfs centre add harwell\n  twinfs centre map harwell ada 1001\n  twinfs credential issue centre/harwell",
		centreAddCommand(a), centreSetCommand(a), remove, list, show, centreMapCommand(a), centreUnmapCommand(a))
}

// unmapAll empties a centre's map in small transactions. In one, a large map would hold up everyone's changes.
func unmapAll(r *registry, centre string) error {
	table, err := r.table(wire.AccountQuery_MAPPINGS, centre)
	if err != nil {
		return err
	}
	var changes []*wire.AccountChange
	for _, m := range table.Mappings {
		op := &wire.AccountChange_Map{Centre: centre, Name: m.Name, Group: m.Group, Remove: true}
		changes = append(changes, &wire.AccountChange{Op: &wire.AccountChange_Map_{Map: op}})
	}
	return directory.Send(r.ctx, r.router, changes)
}

// Allowing root lets a centre's root restore or give away anybody's files; there is no gain to measure. It is off
// because that centre's credential then opens the whole grid. Turn it on only for a centre that the grid's own operators
// run. No journal entry is about it; see docs/security.md.
const allowRootHelp = "let the centre's root be root of the whole grid, rather than nobody"

func centreAddCommand(a *app) *cobra.Command {
	centre := new(wire.Centre)
	cmd := a.registryCommand(&cobra.Command{
		Use:     "add NAME",
		Short:   "Add a centre",
		Example: "  twinfs centre add harwell",
		Args:    argCount(1, 1),
	}, func(r *registry, args []string) error {
		centre.Name = args[0]
		return r.change(&wire.AccountChange{Op: &wire.AccountChange_AddCentre{AddCentre: centre}})
	})
	cmd.Flags().BoolVar(&centre.AllowRoot, "allow-root", false, allowRootHelp)
	return cmd
}

func centreSetCommand(a *app) *cobra.Command {
	centre := new(wire.Centre)
	cmd := a.registryCommand(&cobra.Command{
		Use:     "set NAME --allow-root=true|false",
		Short:   "Say whether a centre's root is trusted",
		Example: "  twinfs centre set harwell --allow-root=false",
		Args:    argCount(1, 1),
	}, func(r *registry, args []string) error {
		centre.Name = args[0]
		return r.change(&wire.AccountChange{Op: &wire.AccountChange_SetCentre{SetCentre: centre}})
	})
	cmd.Flags().BoolVar(&centre.AllowRoot, "allow-root", false, allowRootHelp)
	cmd.PreRunE = needFlags("allow-root")
	return cmd
}

func centreMapCommand(a *app) *cobra.Command {
	op := new(wire.AccountChange_Map)
	cmd := a.registryCommand(&cobra.Command{
		Use:     "map CENTRE NAME NUMBER",
		Short:   "Give a user or group its number at a centre, which may then act for that user",
		Example: "  twinfs centre map harwell ada 1001\n  twinfs centre map harwell physics 500 --group",
		Args:    argCount(3, 3),
	}, func(r *registry, args []string) error {
		local, err := strconv.ParseUint(args[2], 10, 32)
		if err != nil {
			return fmt.Errorf("%q is not a uid or gid; give the number that the centre's machines use", args[2])
		}
		op.Centre, op.Name, op.Local = args[0], args[1], uint32(local)
		return r.change(&wire.AccountChange{Op: &wire.AccountChange_Map_{Map: op}})
	})
	cmd.Flags().BoolVar(&op.Group, "group", false, "NAME is a group")
	return cmd
}

func centreUnmapCommand(a *app) *cobra.Command {
	op := &wire.AccountChange_Map{Remove: true}
	cmd := a.registryCommand(&cobra.Command{
		Use:     "unmap CENTRE NAME",
		Short:   "Take a user or group from a centre",
		Example: "  twinfs centre unmap harwell ada",
		Args:    argCount(2, 2),
	}, func(r *registry, args []string) error {
		op.Centre, op.Name = args[0], args[1]
		return r.change(&wire.AccountChange{Op: &wire.AccountChange_Map_{Map: op}})
	})
	cmd.Flags().BoolVar(&op.Group, "group", false, "NAME is a group")
	return cmd
}

type centreRow struct {
	Name      string `json:"name"`
	AllowRoot bool   `json:"allow_root"`
}

func (c centreRow) cells() string {
	if c.AllowRoot {
		return c.Name + "\troot"
	}
	return c.Name + "\tnobody"
}

func listCentres(r *registry, _ []string) (rows []centreRow, err error) {
	table, err := r.table(wire.AccountQuery_CENTRES, "")
	for _, centre := range table.GetCentres() {
		rows = append(rows, centreRow{centre.Name, centre.AllowRoot})
	}
	return rows, err
}

type mappingRow struct {
	Kind  string `json:"kind"`
	Name  string `json:"name"`
	Local uint32 `json:"local"`
	Grid  uint32 `json:"grid"`
}

func (m mappingRow) cells() string {
	return fmt.Sprintf("%s\t%s\t%d\t%d", m.Kind, m.Name, m.Local, m.Grid)
}

func listMappings(r *registry, args []string) (rows []mappingRow, err error) {
	table, err := r.table(wire.AccountQuery_MAPPINGS, args[0])
	for _, m := range table.GetMappings() {
		row := mappingRow{"user", m.Name, m.Local, m.Grid}
		if m.Group {
			row.Kind = "group"
		}
		rows = append(rows, row)
	}
	return rows, err
}
