package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/admin/status/console"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/client/metaclient"
)

func init() { register(groupGrid, consoleCommand) }

const defaultConsole = "127.0.0.1:7480"

type consoleFlags struct{ listen, passwordFile, cert, key string }

func consoleCommand(a *app) *cobra.Command {
	var f consoleFlags
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Serve a read-only view of the grid to web browsers",
		Long: `Serve a read-only view of the grid to web browsers, and its metrics at /metrics.

It needs neither site to be up, so run it beside the witness, or run one at each
site. Any credential of the grid will do; with an administrator's it also names
the busiest users, centres and mounts. Unless it listens on loopback, it needs
a password and a TLS certificate.`,
		Example: `  twinfs console
  twinfs console --listen :7480 --password-file password --tls-cert host.crt --tls-key host.key`,
		Args: argCount(0, 0),
	}
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "", "the `HOST:PORT` to serve on (otherwise the configuration's, or "+defaultConsole+")")
	flags.StringVar(&f.passwordFile, "password-file", "", "a `file` that holds the password")
	flags.StringVar(&f.cert, "tls-cert", "", "a PEM `file` with the certificate that browsers are shown")
	flags.StringVar(&f.key, "tls-key", "", "a PEM `file` with its key, if that is not in the same one")
	return a.operatorCommand(cmd, func(ctx context.Context, grid *config.Grid, router *metaclient.Router, _ []string) error {
		address := cmp.Or(f.listen, grid.Console, defaultConsole)
		login, err := f.login()
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("%w; choose another address with --listen", err)
		}
		return console.Serve(ctx, listener, console.Options{
			Grid: grid, Login: login, Log: a.log,
			Report:   func(ctx context.Context) *status.Report { return status.Collect(ctx, grid, router) },
			Activity: func(ctx context.Context) (status.Activity, error) { return status.CollectActivity(ctx, grid, router) },
		})
	})
}

func (f consoleFlags) login() (login console.Login, err error) {
	if f.passwordFile != "" {
		text, err := human.ReadText(f.passwordFile)
		if err != nil {
			return login, fmt.Errorf("the password: %w", err)
		}
		if login.Password = strings.TrimSpace(string(text)); login.Password == "" {
			return login, fmt.Errorf("%s is empty; put the password in it", f.passwordFile)
		}
	}
	if f.cert != "" {
		pair, err := tls.LoadX509KeyPair(f.cert, cmp.Or(f.key, f.cert))
		if err != nil {
			return login, fmt.Errorf("the TLS certificate: %w", err)
		}
		login.Certificate = &pair
	}
	return login, nil
}
