package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/auth/token/testissuer"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

func issuerCommand(a *app) *cobra.Command {
	var user string
	cmd := &cobra.Command{
		Use:   "issuer",
		Short: "Stand in for an institution, so as to try the file browser and `twinfs login`",
		Long: `Run an OpenID provider for a grid from ` + "`twinfs up`" + `, until Ctrl-C.

While it runs, the grid trusts it, and anyone on this machine can sign in as one
user, with no password. That user is added, with a home directory, if need be.`,
		Example: "  twinfs-test issuer\n  twinfs-test issuer --user bob",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			grid, err := a.grid()
			if err != nil {
				return err
			}
			if _, err := lab.Control(grid.Dir).State(cmd.Context()); err != nil {
				return fmt.Errorf("it lets anyone in, so it is only for a running grid from `twinfs up`: %w", err)
			}
			if err := a.addUser(grid, user); err != nil {
				return err
			}
			return serveIssuer(cmd.Context(), grid, user, func() {
				fmt.Fprintf(cmd.OutOrStdout(), "ready: open %s/%s in a browser, accept the gateway's own certificate, and sign in.\n", grid.Gateways[0].URL(), user)
			})
		},
	}
	cmd.Flags().StringVar(&user, "user", "ada", "the `name` of the user whom it vouches for")
	return cmd
}

func (a *app) addUser(grid *config.Grid, user string) error {
	program, err := a.program()
	if err != nil {
		return err
	}
	output, err := exec.Command(program, "--config", grid.Path(), "--credential", config.Admin, "user", "add", "--home", "/"+user, "--", user).CombinedOutput()
	if err != nil && !strings.Contains(string(output), "exists") {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// serveIssuer has the grid trust the issuer for as long as that runs.
func serveIssuer(ctx context.Context, grid *config.Grid, user string, ready func()) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	provider, err := testissuer.NewProvider("http://"+listener.Addr().String(), time.Hour)
	if err != nil {
		return err
	}
	trust := provider.Trust(user)
	trust.Unscoped = true
	err = grid.Update(func(now *config.Grid) error {
		now.Issuers = append(now.Issuers, trust)
		return nil
	})
	if err != nil {
		return err
	}
	ready()
	server := &http.Server{Handler: provider, ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	served := server.Serve(listener)
	if ctx.Err() != nil {
		served = nil
	}
	return errors.Join(served, grid.Update(func(now *config.Grid) error {
		now.Issuers = slices.DeleteFunc(now.Issuers, func(i config.Issuer) bool { return i.URL == trust.URL })
		return nil
	}))
}
