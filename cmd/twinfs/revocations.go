package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/revocations"
	"github.com/twinfs/twinfs/internal/auth/token"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// revoke makes a change that revokes one of a holder's credentials, or with no serial all, and lists it outside the grid.
func (r *registry) revoke(change *wire.AccountChange, holder, serial string) error {
	if err := revocations.CheckFolder(r.grid, holder); err != nil {
		return err
	}
	err := r.change(change)
	if err != nil {
		return err
	}
	entry := revocations.Entry{Holder: holder, Serial: serial}
	if serial == "" {
		var table *wire.AccountReply
		table, err = r.table(wire.AccountQuery_HOLDERS, "")
		entry.Time = holderIn(table, holder).GetTokensRevoked()
	}
	if err == nil {
		err = r.list(entry)
	}
	if err != nil {
		return fmt.Errorf("that is done, but a restore or a forced promotion would undo it, as it could not be listed (%w); put that right, and run `twinfs credential revoke %s`",
			err, strings.TrimSpace(holder+" "+serial))
	}
	if serial == "" && strings.HasPrefix(holder, "user/") && len(r.grid.Issuers) > 0 {
		wait.Sleep(r.ctx, token.RevocationReach) // so that the user can log in again at once
	}
	return nil
}

// listRevoked lists every holder whose credentials have all been revoked. It goes by the grid's
// records and not by what a command did, so that it makes up for one that was interrupted.
func (r *registry) listRevoked() error {
	table, err := r.table(wire.AccountQuery_HOLDERS, "")
	if err != nil {
		return err
	}
	list, err := revocations.Load(r.grid)
	if err != nil {
		return err
	}
	return r.list(revocations.Unlisted(list, table.Holders)...)
}

func (r *registry) list(entries ...revocations.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	users, err := r.usersByName()
	if err != nil {
		return err
	}
	for i := range entries {
		if entries[i].Serial == "" {
			entries[i].NoteAccount(users)
		}
	}
	return revocations.Add(r.grid, entries...)
}

func (r *registry) usersByName() (revocations.Users, error) {
	table, err := r.table(wire.AccountQuery_USERS, "")
	users := map[string]*wire.User{}
	for _, user := range table.GetUsers() {
		users[user.Name] = user
	}
	return func(name string) *wire.User { return users[name] }, err
}

// revokeAgain makes those of the listed revocations that the grid has lost. It waits a while
// for changes to be taken, since a server that has just been promoted needs another to catch up.
func (r *registry) revokeAgain(list []revocations.Entry) error {
	for end := time.Now().Add(time.Minute); ; {
		err := r.revokeMissing(list)
		if kind := wire.KindOf(err); err == nil || kind != wire.ReadOnly && kind != wire.Unreachable || time.Now().After(end) || !wait.Sleep(r.ctx, 100*time.Millisecond) {
			return err
		}
	}
}

func (r *registry) revokeMissing(list []revocations.Entry) error {
	if len(list) == 0 {
		return nil
	}
	table, err := r.table(wire.AccountQuery_HOLDERS, "")
	if err != nil {
		return err
	}
	users, err := r.usersByName()
	if err != nil {
		return err
	}
	for _, step := range revocations.Lost(list, func(name string) *wire.Holder { return holderIn(table, name) }, users) {
		if failure := r.change(step.Change); failure != nil {
			if err = failure; !errors.Is(err, wire.Invalid) { // as when it is the caller's own, which need not stop the rest
				return err
			}
			continue
		}
		if step.Change.GetRevoke() == nil {
			fmt.Fprintf(r.out, "removed again: %s\n", step.Holder)
		} else {
			fmt.Fprintf(r.out, "revoked again: %s\n", strings.TrimSpace(step.Holder+" "+step.Serial))
		}
	}
	return err
}

// whatIsRevoked is what to say after a restore or a forced promotion.
func whatIsRevoked(grid *config.Grid) string {
	return "Every access key is revoked, and every credential of a user or a centre: `twinfs credential renew` those that are still trusted. " +
		"So are administrators', but for admin/admin's and one that ordered the promotion; if none is left, issue one with --offline. " +
		"Users and centres that were removed in the changes that are given up are back if " + revocations.Path(grid) + " does not list them; remove them again."
}

func signRevocationsCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "sign-revocations",
		Short: "Write the list that a restore or a forced promotion needs in a folder without authority.pem",
		Long: "Write the list that a restore or a forced promotion needs in a folder without authority.pem.\n" +
			"It has the revoked credentials of administrators, gateways, guests and nodes, and is good for an hour.",
		Example: "  twinfs credential sign-revocations",
		Args:    argCount(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			grid, err := a.grid()
			if err != nil {
				return err
			}
			path, err := revocations.Export(grid)
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "wrote %s; within an hour, copy it to beside cluster.toml where you restore or promote\n", path)
			}
			return err
		},
	}
}

func holderIn(table *wire.AccountReply, name string) *wire.Holder {
	if i := slices.IndexFunc(table.GetHolders(), func(h *wire.Holder) bool { return h.Name == name }); i >= 0 {
		return table.Holders[i]
	}
	return nil
}
