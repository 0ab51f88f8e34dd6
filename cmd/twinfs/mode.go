package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
)

func init() { register(groupGrid, modeCommand) }

func modeCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mode",
		Short: "Go on at one site while the other can take no copies, and go back",
		Long: `Go on at one site while the other can take no copies, and go back.

A site that is down is left out with no command. But one whose metadata servers run
stays in, even if all its stores are dead or full, and then saves fail: the grid
does not lower its promise for the sake of a store. These commands let you do that.`,
		Example: "  twinfs mode single-site northgate\n  twinfs mode two-site",
	}
	cmd.AddCommand(singleSiteCommand(a), twoSiteCommand(a))
	return cmd
}

func singleSiteCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "single-site SITE",
		Short: "Save at this site only, until `twinfs mode two-site`",
		Long: `Save at this site only, until ` + "`twinfs mode two-site`" + `. It needs the witness, and both
metadata servers and two stores at the site. The lease moves there, nothing is lost,
and clients at both sites go on. New saves are marked single-site.`,
		Example: "  twinfs mode single-site northgate",
		Args:    argCount(1, 1),
	}
	return a.operatorCommand(cmd, func(ctx context.Context, grid *config.Grid, router *metaclient.Router, args []string) error {
		report, err := status.ForceSingleSite(ctx, grid, router, args[0])
		if err != nil {
			return err
		}
		return announceLease(cmd, report)
	})
}

func twoSiteCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "two-site",
		Short:   "Let the site that was left out rejoin",
		Long:    "Let the site that was left out rejoin. It does so as soon as it has caught up and has a running store.",
		Example: "  twinfs mode two-site",
		Args:    argCount(0, 0),
	}
	return a.operatorCommand(cmd, func(ctx context.Context, grid *config.Grid, router *metaclient.Router, _ []string) error {
		if _, err := status.AllowBothSites(ctx, grid, router); err != nil {
			return err
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "No site is left out now. One that was rejoins as soon as it can; see `twinfs status`.")
		return err
	})
}
