package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupGrid, userCommand) }

func userCommand(a *app) *cobra.Command {
	remove := a.registryCommand(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a user and revoke their credentials; their files and groups stay",
		Example: "  twinfs user remove ada",
		Args:    argCount(1, 1),
	}, func(r *registry, args []string) error {
		return r.change(&wire.AccountChange{Op: &wire.AccountChange_RemoveUser{RemoveUser: args[0]}})
	})
	list := registryListing(a, &cobra.Command{
		Use:     "list",
		Short:   "List the users",
		Example: "  twinfs user list --json",
		Args:    argCount(0, 0),
	}, "USER\tUID\tGROUP\tOTHER GROUPS\tCENTRES", listUsers)
	return registryFamily("user", "Add, remove and list the grid's users",
		"  twinfs user add ada\n  twinfs credential issue user/ada", userAddCommand(a), remove, list)
}

func userAddCommand(a *app) *cobra.Command {
	add := new(wire.AccountChange_AddUser)
	cmd := a.registryCommand(&cobra.Command{
		Use:     "add NAME",
		Short:   "Add a user",
		Example: "  twinfs user add ada\n  twinfs user add grace --uid 2001 --group physics",
		Args:    argCount(1, 1),
	}, func(r *registry, args []string) error {
		add.Name = args[0]
		reply, err := r.ask(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: add}})
		for _, user := range reply.GetUsers() {
			fmt.Fprintf(r.out, "added user %s, with uid %d and gid %d\n", user.Name, user.Uid, user.Gid)
		}
		return err
	})
	cmd.Flags().Uint32Var(&add.Uid, "uid", 0, "the user's grid-wide number (otherwise a new one)")
	cmd.Flags().StringVar(&add.Group, "group", "", "the user's primary group (otherwise a new one of the same name)")
	return cmd
}

type userRow struct {
	Name    string   `json:"name"`
	UID     uint32   `json:"uid"`
	GID     uint32   `json:"gid"`
	Group   string   `json:"group"`
	Groups  []string `json:"groups"`
	Centres []string `json:"centres"`
}

func (u userRow) cells() string {
	return fmt.Sprintf("%s\t%d\t%s\t%s\t%s", u.Name, u.UID, u.Group, strings.Join(u.Groups, ","), strings.Join(u.Centres, ","))
}

func listUsers(r *registry, _ []string) ([]userRow, error) {
	users, groups, err := r.usersAndGroups()
	names := make(map[uint32]string)
	for _, group := range groups {
		names[group.Gid] = group.Name
	}
	var rows []userRow
	for _, user := range users {
		row := userRow{user.Name, user.Uid, user.Gid, names[user.Gid], []string{}, []string{}}
		for _, gid := range user.Groups {
			row.Groups = append(row.Groups, names[gid])
		}
		for _, local := range user.Locals {
			row.Centres = append(row.Centres, local.Centre)
		}
		rows = append(rows, row)
	}
	return rows, err
}

func (r *registry) usersAndGroups() ([]*wire.User, []*wire.Group, error) {
	users, err := r.table(wire.AccountQuery_USERS, "")
	if err != nil {
		return nil, nil, err
	}
	groups, err := r.table(wire.AccountQuery_GROUPS, "")
	return users.Users, groups.GetGroups(), err
}
