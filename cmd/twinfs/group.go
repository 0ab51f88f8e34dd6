package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/directory"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupGrid, groupCommand) }

func groupCommand(a *app) *cobra.Command {
	remove := a.registryCommand(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a group; its files keep its number",
		Example: "  twinfs group remove physics",
		Args:    argCount(1, 1),
	}, func(r *registry, args []string) error {
		removal := &wire.AccountChange{Op: &wire.AccountChange_RemoveGroup{RemoveGroup: args[0]}}
		if err := r.change(removal); wire.KindOf(err) != wire.TooLarge {
			return err
		}
		if err := emptyGroup(r, args[0]); err != nil {
			return err
		}
		return r.change(removal)
	})
	list := registryListing(a, &cobra.Command{
		Use:     "list",
		Short:   "List the groups and their members",
		Example: "  twinfs group list --json",
		Args:    argCount(0, 0),
	}, "GROUP\tGID\tMEMBERS", listGroups)
	return registryFamily("group", "Add, remove and list the grid's groups and their members",
		"  twinfs group add physics\n  twinfs group add-member physics ada grace",
		groupAddCommand(a), remove, list,
		membershipCommand(a, "add-member", "Put users in a group", false),
		membershipCommand(a, "remove-member", "Take users out of a group", true))
}

// emptyGroup takes out the members of a group that has too many to remove in one transaction.
func emptyGroup(r *registry, name string) error {
	users, groups, err := r.usersAndGroups()
	i := slices.IndexFunc(groups, func(g *wire.Group) bool { return g.Name == name })
	if i < 0 {
		return err
	}
	var changes []*wire.AccountChange
	for _, user := range users {
		if user.Gid == groups[i].Gid {
			return fmt.Errorf("%s is the primary group of user %s; remove the user first", name, user.Name)
		}
		if slices.Contains(user.Groups, groups[i].Gid) {
			op := &wire.AccountChange_Membership{Group: name, User: user.Name, Remove: true}
			changes = append(changes, &wire.AccountChange{Op: &wire.AccountChange_Membership_{Membership: op}})
		}
	}
	return directory.Send(r.ctx, r.router, changes)
}

func groupAddCommand(a *app) *cobra.Command {
	add := new(wire.AccountChange_AddGroup)
	cmd := a.registryCommand(&cobra.Command{
		Use:     "add NAME",
		Short:   "Add a group",
		Example: "  twinfs group add physics",
		Args:    argCount(1, 1),
	}, func(r *registry, args []string) error {
		add.Name = args[0]
		reply, err := r.ask(&wire.AccountChange{Op: &wire.AccountChange_AddGroup_{AddGroup: add}})
		for _, group := range reply.GetGroups() {
			fmt.Fprintf(r.out, "added group %s, with gid %d\n", group.Name, group.Gid)
		}
		return err
	})
	cmd.Flags().Uint32Var(&add.Gid, "gid", 0, "the group's grid-wide number (otherwise a new one)")
	refuseZero(cmd, "gid")
	return cmd
}

func membershipCommand(a *app, verb, short string, remove bool) *cobra.Command {
	return a.registryCommand(&cobra.Command{
		Use:     verb + " GROUP USER...",
		Short:   short,
		Example: "  twinfs group " + verb + " physics ada grace",
		Args:    argCount(2, -1),
	}, func(r *registry, args []string) error {
		for _, user := range args[1:] {
			op := &wire.AccountChange_Membership{Group: args[0], User: user, Remove: remove}
			if err := r.change(&wire.AccountChange{Op: &wire.AccountChange_Membership_{Membership: op}}); err != nil {
				return err
			}
		}
		return nil
	})
}

type groupRow struct {
	Name    string   `json:"name"`
	GID     uint32   `json:"gid"`
	Members []string `json:"members"`
}

func (g groupRow) cells() string {
	return fmt.Sprintf("%s\t%d\t%s", g.Name, g.GID, strings.Join(g.Members, ","))
}

func listGroups(r *registry, _ []string) ([]groupRow, error) {
	users, groups, err := r.usersAndGroups()
	members := make(map[uint32][]string)
	for _, user := range users {
		for _, gid := range append(user.Groups, user.Gid) {
			members[gid] = append(members[gid], user.Name)
		}
	}
	var rows []groupRow
	for _, group := range groups {
		rows = append(rows, groupRow{group.Name, group.Gid, append([]string{}, members[group.Gid]...)})
	}
	return rows, err
}
