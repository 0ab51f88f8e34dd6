package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupGrid, credentialCommand) }

func credentialCommand(a *app) *cobra.Command {
	issue := issueCommand(a, false, &cobra.Command{
		Use:     "issue ROLE/NAME",
		Short:   "Make a credential for a user, a centre, an administrator or a node",
		Example: "  twinfs credential issue user/ada --days 90 --out ada.pem\n  twinfs --credential ada.pem ls /",
	})
	renew := issueCommand(a, true, &cobra.Command{
		Use:   "renew ROLE/NAME",
		Short: "Replace a credential's file with a new one, which running programs pick up",
		Long: "Replace a credential's file with a new one, which running programs pick up.\n" +
			"The old one stays good until it expires or is revoked.",
		Example: "  twinfs credential renew centre/harwell\n  twinfs credential renew store/northgate-store1",
	})
	var unlisted bool
	revoke := a.registryCommand(&cobra.Command{
		Use:     "revoke ROLE/NAME [SERIAL]",
		Short:   "Refuse one of a holder's credentials from now on, or all that it has so far",
		Example: "  twinfs credential revoke user/ada\n  twinfs credential revoke centre/harwell 5f3a9c0e71d2b844",
		Args:    argCount(1, 2),
	}, func(r *registry, args []string) error { return revokeCredential(r, args, unlisted) })
	// This revokes what the grid never recorded; there is no gain to measure. It is off so that a mistyped name is an error.
	// Turn it on for a credential that was issued offline. No journal entry is about it.
	revoke.Flags().BoolVar(&unlisted, "unlisted", false, "accept a name or serial that the grid has no record of, such as one issued with --offline")
	list := registryListing(a, &cobra.Command{
		Use:     "list",
		Short:   "List the credentials that were issued, renewed or revoked since the grid was made",
		Example: "  twinfs credential list --json",
		Args:    argCount(0, 0),
	}, "HOLDER\tSERIAL\tEXPIRES\tSTATE", listCredentials)
	return registryFamily("credential", "Issue, renew, revoke and list credentials",
		"  twinfs credential issue user/ada\n  twinfs credential revoke user/ada", issue, renew, revoke, signRevocationsCommand(a), list, sealKeyCommand(a))
}

// issuance is the making of one credential.
type issuance struct {
	replace bool
	path    string
	site    string
	days    int
}

func issueCommand(a *app, replace bool, cmd *cobra.Command) *cobra.Command {
	i := issuance{replace: replace}
	cmd.Args = argCount(1, 1)
	cmd.Flags().StringVar(&i.path, "out", "", "the credential's `file` (otherwise NAME.pem in the grid's credentials folder)")
	cmd.Flags().StringVar(&i.site, "home", "", "the `site` that its holder prefers")
	cmd.Flags().IntVar(&i.days, "days", 365, "how long it lasts")
	// This issues a credential with no grid running; there is no gain to measure. It is off because the grid then has no
	// record of it. Turn it on only while no primary can be reached. No journal entry is about it.
	offline := cmd.Flags().Bool("offline", false,
		"do not tell the grid, which then accepts it unless all its holder's credentials were ever revoked, as a restore or a promotion does to users' and centres'")
	online := a.registryCommand(cmd, func(r *registry, args []string) error {
		role, _, _ := strings.Cut(args[0], "/")
		if err := checkAuthority(r.ctx, r.dialer, role); err != nil {
			return err
		}
		return i.run(r.out, r.grid, args[0], r.record)
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*offline {
			return online(cmd, args)
		}
		grid, err := a.grid()
		if err != nil {
			return err
		}
		return i.run(cmd.OutOrStdout(), grid, args[0], func(auth.Identity) error { return nil })
	}
	return cmd
}

// record tells the grid of a credential that has been issued.
func (r *registry) record(id auth.Identity) error {
	op := &wire.AccountChange_Issue{Holder: id.Holder(), Serial: id.Serial, Expires: id.Expires.UnixNano()}
	return r.change(&wire.AccountChange{Op: &wire.AccountChange_Issue_{Issue: op}})
}

func (i issuance) run(out io.Writer, grid *config.Grid, holder string, record func(auth.Identity) error) error {
	role, name, _ := strings.Cut(holder, "/")
	if name == "" || strings.Contains(name, "/") {
		return fmt.Errorf("%q is not a role and a name; try user/NAME, centre/NAME or admin/NAME", holder)
	}
	if i.days < 1 || i.days > 36500 {
		return errors.New("--days must be from 1 to 36500")
	}
	path := cmp.Or(i.path, grid.Credential(name))
	site, err := i.checkFile(path, holder)
	if err != nil {
		return err
	}
	var replaced int64
	if auth.Role(role).Server() {
		node, ok := grid.Node(name)
		if !ok || node.Role != role {
			return fmt.Errorf("%s has no %s named %s; add it there first", grid.Path(), role, name)
		}
		site, replaced = node.Site, node.Replaced
	} else if _, ok := grid.SiteIndex(site); site != "" && !ok {
		return fmt.Errorf("the grid has no site %q; choose %s or %s", site, grid.Sites[0], grid.Sites[1])
	}
	authority, err := auth.LoadAuthority(grid.AuthorityPath())
	if err != nil {
		return err
	}
	credential, err := authority.IssueToSuccessor(auth.Role(role), name, site, replaced, time.Duration(i.days)*24*time.Hour)
	if err != nil {
		return err
	}
	// The grid hears first, so that a file which is replaced is never refused.
	id := credential.Identity()
	if err := record(id); err != nil {
		return err
	}
	if err := credential.Save(path); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "wrote %s: %s, serial %s, good until %s\n", path, holder, id.Serial, id.Expires.Format(time.DateOnly))
	return err
}

// checkFile makes sure that path may be written, and returns the holder's site.
func (i issuance) checkFile(path, holder string) (site string, err error) {
	_, err = os.Lstat(path)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && i.replace:
		return "", fmt.Errorf("there is no %s to renew; name the file with --out, or use `twinfs credential issue`", path)
	case missing:
		return i.site, nil
	case err != nil:
		return "", err
	case !i.replace:
		return "", fmt.Errorf("%s exists; choose another file with --out, or use `twinfs credential renew`", path)
	}
	old, err := auth.Inspect(path)
	if err != nil {
		return "", err
	}
	if old.Holder() != holder {
		return "", fmt.Errorf("%s belongs to %s, not %s; name the right file with --out", path, old.Holder(), holder)
	}
	return cmp.Or(i.site, old.Site), nil
}

// checkNoVoter refuses a revocation that would shut nobody out, since voters do not check them among themselves.
// One that follows a replacement is harmless.
func checkNoVoter(grid *config.Grid, holder string) error {
	for _, node := range grid.Voters() {
		if holder == node.Role+"/"+node.Name && time.Since(time.Unix(node.Replaced, 0)) > time.Hour {
			return fmt.Errorf("nothing was revoked, as the other voters would go on accepting it; `twinfs node replace %s` makes them refuse all its credentials so far", node.Name)
		}
	}
	return nil
}

func revokeCredential(r *registry, args []string, unlisted bool) error {
	op := &wire.AccountChange_Revoke{Holder: args[0]}
	if len(args) > 1 {
		// Other tools print a serial in capitals, with colons and leading zeros.
		op.Serial = strings.TrimLeft(strings.ToLower(strings.ReplaceAll(args[1], ":", "")), "0")
		if op.Serial == "" || strings.Trim(op.Serial, "0123456789abcdef") != "" {
			return fmt.Errorf("%q is not a serial; see `twinfs credential list`", args[1])
		}
	}
	if err := checkNoVoter(r.grid, op.Holder); err != nil {
		return err
	}
	if !unlisted {
		// Revoking what was mistyped would succeed, and leave the real credential good.
		if err := checkKnown(r, op.Holder, op.Serial); err != nil {
			return err
		}
	}
	return r.revoke(&wire.AccountChange{Op: &wire.AccountChange_Revoke_{Revoke: op}}, op.Holder, op.Serial)
}

// checkKnown makes sure that there is such a holder, and that it has the serial if one is given.
func checkKnown(r *registry, holder, serial string) error {
	role, name, _ := strings.Cut(holder, "/")
	table, err := r.table(wire.AccountQuery_HOLDERS, "")
	if err != nil {
		return err
	}
	var serials []string
	known := false
	for _, h := range table.GetHolders() {
		if h.Name == holder {
			known = true
			for _, c := range h.Certificates {
				serials = append(serials, c.Serial)
			}
		}
	}
	// The credentials that a grid is made with are in no table.
	if id, err := auth.Inspect(r.grid.Credential(name)); err == nil && id.Holder() == holder {
		known, serials = true, append(serials, id.Serial)
	}
	if !known {
		if known, err = exists(r, auth.Role(role), name); err != nil {
			return err
		}
	}
	switch {
	case !known:
		return fmt.Errorf("the grid knows no %s, so nothing was revoked; check the name, or give --unlisted", holder)
	case serial != "" && !slices.Contains(serials, serial):
		return fmt.Errorf("%s is not known to have the serial %s, so nothing was revoked; see `twinfs credential list`, or give --unlisted", holder, serial)
	}
	return nil
}

// exists reports whether the accounts or the configuration have a holder, whatever it was issued.
func exists(r *registry, role auth.Role, name string) (bool, error) {
	switch role {
	case auth.RoleUser:
		table, err := r.table(wire.AccountQuery_USERS, "")
		return slices.ContainsFunc(table.GetUsers(), func(u *wire.User) bool { return u.Name == name }), err
	case auth.RoleCentre:
		table, err := r.table(wire.AccountQuery_CENTRES, "")
		return slices.ContainsFunc(table.GetCentres(), func(c *wire.Centre) bool { return c.Name == name }), err
	case auth.RoleAdmin:
		return name == config.Admin, nil
	case auth.RoleGuest:
		return name == config.Guest, nil
	case auth.RoleRelay:
		_, listed := r.grid.Relay(name)
		return listed, nil
	case auth.RoleGateway:
		return slices.ContainsFunc(r.grid.AllGateways(), func(w config.Gateway) bool { return w.Name == name }), nil
	}
	node, listed := r.grid.Node(name)
	return listed && node.Role == string(role), nil
}

type credentialRow struct {
	Holder  string    `json:"holder"`
	Serial  string    `json:"serial,omitempty"` // none stands for all that are not listed
	Expires time.Time `json:"expires,omitzero"`
	State   string    `json:"state"`
}

func (c credentialRow) cells() string {
	expires := "-"
	if !c.Expires.IsZero() {
		expires = c.Expires.Format(time.DateOnly)
	}
	return strings.Join([]string{c.Holder, cmp.Or(c.Serial, "(any other)"), expires, c.State}, "\t")
}

func listCredentials(r *registry, _ []string) (rows []credentialRow, err error) {
	table, err := r.table(wire.AccountQuery_HOLDERS, "")
	for _, holder := range table.GetHolders() {
		for _, c := range holder.Certificates {
			row := credentialRow{Holder: holder.Name, Serial: c.Serial, State: "good"}
			if c.Expires != 0 {
				row.Expires = time.Unix(0, c.Expires).UTC()
			}
			if c.Revoked {
				row.State = "revoked"
			} else if row.Expires.Before(time.Now()) {
				row.State = "expired"
			}
			rows = append(rows, row)
		}
		if holder.UnlistedRevoked {
			rows = append(rows, credentialRow{Holder: holder.Name, State: "revoked"})
		}
	}
	return rows, err
}
