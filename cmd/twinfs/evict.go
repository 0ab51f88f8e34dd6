package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupGrid, evictCommand) }

// A slowHolder is a line of the output of twinfs evict.
type slowHolder struct {
	Client    string  `json:"client"`
	Account   string  `json:"account"`
	Seconds   float64 `json:"seconds"`
	Directory string  `json:"directory,omitempty"`
}

func evictCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "evict [CLIENT]",
		Short: "List the clients that keep others from directories, or evict one",
		Long: `List the clients that keep others from directories, or evict one of them.

A mount may answer changes in a directory before it has sent them. Whoever else
needs that directory waits for as long as the mount goes on sending, and gets
EBUSY after a minute. Evicting the mount lets them in. The changes that it has
not sent by then are lost, and its programs are told so with EIO.

A client that does it again on purpose is stopped by revoking its credential.`,
		Example: "  twinfs evict\n  twinfs evict 7.12",
		Args:    argCount(0, 1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return a.registryCommand(cmd, func(r *registry, args []string) error {
		op, verb := new(wire.Evict), "has kept"
		if len(args) == 1 {
			op.Holder, verb = cmp.Or(args[0], " "), "is evicted. It had kept" // an empty name is a mistake, and no request to list
		}
		reply, err := r.upkeep(&wire.Upkeep{Op: &wire.Upkeep_Evict{Evict: op}})
		if err != nil {
			return err
		}
		holders := []slowHolder{}
		for _, h := range reply.SlowHolders {
			holders = append(holders, slowHolder{h.Name, h.Account, time.Duration(h.Waited).Seconds(), string(h.Path)})
		}
		if *asJSON {
			return writeJSON(cmd.OutOrStdout(), holders)
		}
		if len(holders) == 0 {
			fmt.Fprintln(cmd.OutOrStdout(), "No client is keeping anybody waiting.")
		}
		for _, h := range holders {
			what := "a change of projects waiting"
			if h.Directory != "" {
				what = fmt.Sprintf("others from %q", h.Directory)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Client %s of %s %s %s for %.0f s.\n", h.Client, h.Account, verb, what, h.Seconds)
		}
		return nil
	})
}
