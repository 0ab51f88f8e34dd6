package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/auth/token/login"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/client/idmap"
)

func init() {
	for _, build := range []func(*app) *cobra.Command{loginCommand, logoutCommand, tokenCommand, whoamiCommand} {
		register(groupFiles, build)
	}
}

func loginCommand(a *app) *cobra.Command {
	var url string
	var scopes []string
	cmd := &cobra.Command{
		Use:   "login",
		Short: "Log in through your institution, with a browser on any device",
		Long: `Log in through your institution, with a browser on any device.

Later commands and mounts use the login, and renew it by themselves.`,
		Example: "  twinfs login\n  twinfs login --scope storage.read:/ --scope storage.modify:/ada",
		Args:    argCount(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			grid, err := a.grid()
			if err != nil {
				return err
			}
			i := slices.IndexFunc(grid.Issuers, func(i config.Issuer) bool { return i.ClientID != "" && (url == "" || url == i.URL) })
			if i < 0 {
				return fmt.Errorf("%s has no such [[issuer]] with a client_id to log in at; ask the grid's operator, or use --credential", grid.Path())
			}
			if len(scopes) == 0 {
				scopes = grid.Issuers[i].Scopes
			}
			return a.logIn(cmd, grid, grid.Issuers[i], scopes)
		},
	}
	cmd.Flags().StringVar(&url, "issuer", "", "the issuer's `URL` (otherwise the first in the configuration)")
	cmd.Flags().StringArrayVar(&scopes, "scope", nil, "ask for this `scope`, in place of the usual ones")
	return cmd
}

func (a *app) logIn(cmd *cobra.Command, grid *config.Grid, issuer config.Issuer, scopes []string) error {
	out := cmd.OutOrStdout()
	l, err := login.Device(cmd.Context(), issuer, scopes, func(address, code string) {
		fmt.Fprintf(out, "Open %s\nand confirm the code %s\n", address, code)
	})
	if err != nil {
		return err
	}
	// A login that the grid refuses must not replace one that works.
	dialer, err := login.TokenDialer(cmd.Context(), grid, a.site, func(context.Context) (string, error) { return l.Token, nil })
	if err != nil {
		return err
	}
	if err := l.Save(grid); err != nil {
		return err
	}
	if os.Getenv("BEARER_TOKEN")+os.Getenv("BEARER_TOKEN_FILE")+a.credential != "" {
		cmd.PrintErrln("warning: unset BEARER_TOKEN, BEARER_TOKEN_FILE and TWINFS_CREDENTIAL, which come before a login")
	}
	return printIdentity(out, dialer.Cred.Identity(), false)
}

func logoutCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "logout",
		Short:   "Forget your login on this machine",
		Example: "  twinfs logout",
		Args:    argCount(0, 0),
		RunE: func(*cobra.Command, []string) error {
			grid, err := a.grid()
			if err != nil {
				return err
			}
			return login.Forget(grid)
		},
	}
}

func tokenCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "token",
		Short:   "Print your bearer token, renewed if need be, for other programs",
		Example: `  curl --oauth2-bearer "$(twinfs token)" https://gateway.example.org/results/run1.dat`,
		Args:    argCount(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			grid, err := a.grid()
			if err != nil {
				return err
			}
			raw, err := login.Token(cmd.Context(), grid)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), raw)
			}
			return err
		},
	}
}

func whoamiCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "whoami",
		Short:   "Show whom commands act as, at which paths, and until when",
		Example: "  twinfs whoami\n  twinfs whoami --json",
		Args:    argCount(0, 0),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = a.orThroughMount(func(cmd *cobra.Command, _ []string) error {
		dialer, err := a.dialer()
		if err != nil {
			return err
		}
		return printIdentity(cmd.OutOrStdout(), dialer.Cred.Identity(), *asJSON)
	}, func(through *agent.Client) error {
		return printMountUser(cmd.Context(), cmd.OutOrStdout(), through, *asJSON)
	})
	return cmd
}

// printMountUser says whom a mount takes this process for.
func printMountUser(ctx context.Context, w io.Writer, through *agent.Client, asJSON bool) error {
	name, note := cmp.Or(namesFrom(ctx, through).name("user", through.UID), fmt.Sprint(through.UID)), ""
	switch {
	case through.Role == auth.RoleUser:
		name = through.Name
	case through.Role == auth.RoleCentre && through.UID == 0:
		name, note = "root", "; unless the centre has --allow-root, that is nobody"
	case through.Role == auth.RoleCentre && through.UID == idmap.Nobody:
		name, note = "nobody", "; to write, ask the grid's administrator to map your uid"
	}
	holder := fmt.Sprint(through.Role, "/", through.Name)
	if asJSON {
		return writeJSON(w, map[string]any{
			"role": auth.RoleUser, "name": name, "expires": through.Expires, "mount": through.Mount.Dir, "through": holder,
		})
	}
	if len(through.Scopes) > 0 {
		note = ", confined to " + strings.Join(through.Scopes, " ")
	}
	_, err := fmt.Fprintf(w, "user/%s through the mount on %s, which has %s until %s%s\n",
		name, through.Mount.Dir, holder, through.Expires.Local().Format(time.DateTime), note)
	return err
}

func printIdentity(w io.Writer, id auth.Identity, asJSON bool) error {
	if asJSON {
		return writeJSON(w, struct {
			Role    auth.Role `json:"role"`
			Name    string    `json:"name"`
			Expires time.Time `json:"expires"`
			Scopes  []string  `json:"scopes,omitempty"`
		}{id.Role, id.Name, id.Expires, id.Scopes.List()})
	}
	confined := ""
	if id.Scopes != nil {
		confined = ", confined to " + strings.Join(id.Scopes.List(), " ")
	}
	_, err := fmt.Fprintf(w, "%s until %s%s\n", id.Account(), id.Expires.Local().Format(time.DateTime), confined)
	return err
}
