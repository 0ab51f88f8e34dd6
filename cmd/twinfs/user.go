package main

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"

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
		return r.revoke(&wire.AccountChange{Op: &wire.AccountChange_RemoveUser{RemoveUser: args[0]}}, "user/"+args[0], "")
	})
	list := registryListing(a, &cobra.Command{
		Use:     "list",
		Short:   "List the users",
		Example: "  twinfs user list --json",
		Args:    argCount(0, 0),
	}, "USER\tUID\tGROUP\tOTHER GROUPS\tCENTRES\tSOURCE", listUsers)
	return registryFamily("user", "Add, remove and list the grid's users, or follow a directory",
		"  twinfs user add ada\n  twinfs credential issue user/ada", userAddCommand(a), remove, list, userSyncCommand(a))
}

func userAddCommand(a *app) *cobra.Command {
	add := new(wire.AccountChange_AddUser)
	var home string
	var scratch bool
	cmd := a.registryCommand(&cobra.Command{
		Use:     "add NAME",
		Short:   "Add a user",
		Example: "  twinfs user add ada --home /ada\n  twinfs user add grace --uid 2001 --group physics",
		Args:    argCount(1, 1),
	}, func(r *registry, args []string) error {
		if scratch && home == "" {
			return errors.New("--scratch is about a home; give --home too")
		}
		add.Name = args[0]
		reply, err := r.ask(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: add}})
		for _, user := range reply.GetUsers() {
			fmt.Fprintf(r.out, "added user %s, with uid %d and gid %d\n", user.Name, user.Uid, user.Gid)
			if home != "" {
				return makeHome(r, gridPath(home), user, scratch)
			}
		}
		return err
	})
	cmd.Flags().Uint32Var(&add.Uid, "uid", 0, "the user's grid-wide number (otherwise a new one)")
	refuseZero(cmd, "uid")
	cmd.Flags().StringVar(&add.Group, "group", "", "the user's primary group (otherwise a new one of the same name)")
	cmd.Flags().StringVar(&home, "home", "", "make a `directory` that only the user can enter, as a project with a daily snapshot")
	cmd.Flags().BoolVar(&scratch, "scratch", false, "give the home no scheduled snapshots")
	return cmd
}

// makeHome acts as root, which only the administrator who has just added the user can.
func makeHome(r *registry, home string, user *wire.User, scratch bool) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("the user has no home, as %s: %w; make one as root, on a mount with this credential", home, err)
		}
	}()
	dir, names := &wire.Ref{Ino: wire.RootIno}, strings.Split(path.Clean(home), "/")[1:]
	for i, name := range names {
		above := i < len(names)-1
		create := &wire.Create{Dir: dir, Name: []byte(name), Mode: syscall.S_IFDIR | 0o700}
		if above {
			create.Mode |= 0o055
		}
		reply, err := r.router.Do(r.ctx, &wire.Request{Op: &wire.Request_Create{Create: create}})
		if above && errors.Is(err, wire.Exists) {
			reply, err = r.router.Do(r.ctx, &wire.Request{Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: dir, Names: [][]byte{create.Name}}}})
		}
		if err != nil {
			return err
		}
		dir = reply.Attr.Ref()
	}
	if err := makeHomeAProject(r, dir, scratch); err != nil {
		return err
	}
	chown := &wire.SetAttr{File: dir, Change: &wire.AttrChange{Uid: &user.Uid, Gid: &user.Gid}}
	_, err = r.router.Do(r.ctx, &wire.Request{Op: &wire.Request_SetAttr{SetAttr: chown}})
	return err
}

// makeHomeAProject leaves a home in the project around it if that has a limit, which a project of its own would escape.
func makeHomeAProject(r *registry, home *wire.Ref, scratch bool) error {
	query := &wire.QuotaQuery{Question: wire.QuotaQuery_PROJECT_OF, File: home}
	reply, err := r.router.Do(r.ctx, &wire.Request{Op: &wire.Request_QuotaQuery{QuotaQuery: query}})
	if err != nil {
		return err
	}
	for _, around := range reply.GetQuotas().GetQuotas() {
		switch {
		case max(around.MaxBytes, around.MaxFiles, around.SoftBytes, around.SoftFiles) == 0:
		case scratch:
			fmt.Fprintln(r.out, "a scratch home is a project of its own, so the limit of the project around it does not cover it")
		default:
			fmt.Fprintln(r.out, "the home stays under the limit of the project around it, and so has only that project's snapshots")
			return nil
		}
	}
	project := &wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: home, Scratch: scratch}
	_, err = r.router.Do(r.ctx, &wire.Request{Op: &wire.Request_QuotaChange{QuotaChange: project}})
	return err
}

type userRow struct {
	Name    string   `json:"name"`
	UID     uint32   `json:"uid"`
	GID     uint32   `json:"gid"`
	Group   string   `json:"group"`
	Groups  []string `json:"groups"`
	Centres []string `json:"centres"`
	Source  string   `json:"source"`
}

func (u userRow) cells() string {
	return fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%s", u.Name, u.UID, u.Group, strings.Join(u.Groups, ","), strings.Join(u.Centres, ","), u.Source)
}

func listUsers(r *registry, _ []string) ([]userRow, error) {
	users, groups, err := r.usersAndGroups()
	names := make(map[uint32]string)
	for _, group := range groups {
		names[group.Gid] = group.Name
	}
	var rows []userRow
	for _, user := range users {
		row := userRow{user.Name, user.Uid, user.Gid, names[user.Gid], []string{}, []string{}, user.Origin.GetSource()}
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
