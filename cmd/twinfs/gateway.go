package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/access/gateway"
)

func init() { register(groupNodes, gatewayCommand) }

func gatewayCommand(a *app) *cobra.Command {
	var o gateway.Options
	cmd := &cobra.Command{
		Use:   "gateway [NAME]",
		Short: "Serve the grid over HTTPS and WebDAV",
		Long: `Serve the grid over HTTPS and WebDAV, as one of the [[gateway]] tables in the
configuration; with no name, as the first.

Its HTTPS certificate and key are credentials/NAME.crt and NAME.key. If there is
no certificate, it makes a self-signed one.`,
		Example: "  twinfs credential issue gateway/northgate-gateway\n  twinfs gateway northgate-gateway",
		Args:    argCount(0, 1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if o.MaxClients < 1 {
				return errors.New("--max-clients must be 1 or more")
			}
			if o.Grid, err = a.grid(); err != nil {
				return err
			}
			if len(args) > 0 {
				o.Gateway, _ = o.Grid.Gateway(args[0])
			} else if len(o.Grid.Gateways) > 0 {
				o.Gateway = o.Grid.Gateways[0]
			}
			if o.Gateway.Name == "" {
				return fmt.Errorf("%s has no such gateway; add a [[gateway]] table with its name, site and address", o.Grid.Path())
			}
			o.Log = a.log.With("node", o.Gateway.Name)
			defer observe(o.Grid.Credential(o.Gateway.Name), o.Gateway.Metrics, o.Log)()
			return gateway.Run(cmd.Context(), o)
		},
	}
	cmd.Flags().IntVar(&o.MaxClients, "max-clients", gateway.DefaultMaxClients, "how many tokens and certificates may be in use at once")
	return cmd
}
