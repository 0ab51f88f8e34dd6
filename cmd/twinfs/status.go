package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/revocations"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/client/metaclient"
)

func init() {
	register(groupGrid, statusCommand)
	register(groupGrid, switchoverCommand)
	register(groupGrid, promoteCommand)
}

// operatorCommand completes a command that talks to the metadata servers
// themselves. On a lab grid it goes round the emulated link, as an operator's
// management network would, so that a cut hides nothing.
func (a *app) operatorCommand(cmd *cobra.Command, run func(context.Context, *config.Grid, *metaclient.Router, []string) error) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dialer, err := a.dialer()
		if err != nil {
			return err
		}
		dialer.Grid.Link = ""
		router := metaclient.New(metaclient.Options{Dialer: dialer, Log: a.quietLog(cmd.Context())})
		defer router.Close()
		return run(cmd.Context(), dialer.Grid, router, args)
	}
	return cmd
}

func statusCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say what state the grid is in, why, what is at risk and what to do",
		Long: `Say what state the grid is in, why, what is at risk and what to do.

It asks every metadata server, so it works with no lease holder. It succeeds
whatever it finds; scripts should test the mode that --json gives.`,
		Example: "  twinfs status\n  twinfs status --json | jq -r .mode",
		Args:    argCount(0, 0),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	direct := a.operatorCommand(cmd, func(ctx context.Context, grid *config.Grid, router *metaclient.Router, _ []string) error {
		report := status.Inspect(ctx, grid, router)
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case *asJSON:
			return writeJSON(cmd.OutOrStdout(), report)
		}
		return report.WriteText(cmd.OutOrStdout())
	}).RunE
	cmd.RunE = a.orThroughMount(direct, func(through *agent.Client) error {
		report, err := through.Status(cmd.Context(), *asJSON)
		if err == nil {
			_, err = cmd.OutOrStdout().Write(report)
		}
		return err
	})
	return cmd
}

func switchoverCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "switchover SITE",
		Short:   "Move the write lease to a site that is in sync",
		Long:    "Move the write lease to a site that is in sync. Nothing is lost, and programs see only a pause.",
		Example: "  twinfs switchover southmere",
		Args:    argCount(1, 1),
	}
	return a.operatorCommand(cmd, func(ctx context.Context, grid *config.Grid, router *metaclient.Router, args []string) error {
		report, err := status.Switchover(ctx, grid, router, args[0])
		if err != nil {
			return err
		}
		return announceLease(cmd, report)
	})
}

func promoteCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote SITE [--lose OTHERSITE]",
		Short: "Give the lease to a stale site, and lose what only the other has",
		Long: `Give the write lease to a site that has fallen behind, when the other is gone for
good. Changes that only the other site has are lost, though users were told that
they were saved. An ordinary failover needs no command, and a planned move is
` + "`twinfs switchover`" + `.

It is also how to choose, when ` + "`twinfs status`" + ` says that the sites have different
histories. The one that is given up is kept for ` + "`twinfs salvage`" + `.

Without --lose, it only says what would be lost.`,
		Example: "  twinfs promote northgate\n  twinfs promote northgate --lose southmere",
		Args:    argCount(1, 1),
	}
	lose := cmd.Flags().String("lose", "", "confirm the loss, by naming the `site` whose changes are given up")
	return a.operatorCommand(cmd, func(ctx context.Context, grid *config.Grid, router *metaclient.Router, args []string) error {
		revoked, err := revocations.Load(grid)
		if err != nil {
			return err
		}
		signed, err := revocations.Signed(grid)
		if err != nil {
			return err
		}
		accounts := &registry{ctx: ctx, grid: grid, router: router, out: cmd.OutOrStdout()}
		plan, err := status.PlanPromotion(ctx, grid, router, args[0], *lose)
		if errors.Is(err, status.ErrHoldsLease) && *lose != "" { // an earlier run may have been stopped before it had revoked
			return errors.Join(err, accounts.revokeAgain(revoked))
		} else if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), plan.Loss())
		if *lose == "" {
			return fmt.Errorf("nothing was done, as the loss is not confirmed; to accept it, add --lose %s", plan.Lose)
		}
		report, err := plan.Force(ctx, router, signed)
		for errors.Is(err, status.ErrNotYet) && len(revoked) > 0 && ctx.Err() == nil {
			cmd.PrintErrf("%v. Revocations have yet to be made again, so this goes on waiting; if you stop it, run it again.\n", err)
			report, err = status.AwaitTakeover(ctx, grid, router, args[0])
		}
		if err != nil {
			return err
		}
		if err := accounts.revokeAgain(revoked); err != nil {
			return fmt.Errorf("%s is promoted, but some of the revocations in %s may be undone (%w); make them again", args[0], revocations.Path(grid), err)
		}
		if plan.WasForced(report) {
			fmt.Fprintln(cmd.OutOrStdout(), whatIsRevoked(grid))
		} else {
			fmt.Fprintf(cmd.OutOrStdout(), "%s won the lease without this order, which has given up no changes and ended no access keys.\n", args[0])
		}
		return announceLease(cmd, report)
	})
}

func announceLease(cmd *cobra.Command, r *status.Report) error {
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s holds the lease (%s, epoch %d), and the grid is %s\n", r.LeaseSite, r.Primary, r.Epoch, r.Mode)
	return err
}
