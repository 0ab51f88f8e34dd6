package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func nodeServiceCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "service STORE",
		Short: "Hold off repair while a store is stopped",
		Long: `Hold off repair while a store is stopped. Until the time is up, its copies are not made
again elsewhere, so its files have only their other copy. A time of 0 ends the wait.`,
		Example: "  twinfs node service northgate-store1 --for 4h",
		Args:    argCount(1, 1),
	}
	lasts := cmd.Flags().Duration("for", 2*time.Hour, "how long to wait for it, up to 168h")
	return a.registryCommand(cmd, func(r *registry, args []string) error {
		if _, err := r.changeStore(&wire.ChangeStore{Name: args[0], Action: wire.ChangeStore_SERVICE, Lasts: int64(*lasts)}); err != nil || *lasts == 0 {
			return err
		}
		_, err := fmt.Fprintf(r.out, "%s will not be given up in the next %v\n", args[0], *lasts)
		return err
	})
}
