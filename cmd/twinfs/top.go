package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupGrid, topCommand) }

// A topReport is the output of twinfs top.
type topReport struct {
	Users    []topRow `json:"users"`
	Centres  []topRow `json:"centres"`
	Machines []topRow `json:"machines"`
	Silent   []string `json:"silent_servers,omitempty"` // whose counts are missing
}

type topRow struct {
	Name      string `json:"name"`
	Requests  uint64 `json:"requests"`
	Bytes     uint64 `json:"bytes"`
	Deletions uint64 `json:"deletions"`
}

var topOrders = map[string]func(topRow) uint64{
	"requests":  func(r topRow) uint64 { return r.Requests },
	"bytes":     func(r topRow) uint64 { return r.Bytes },
	"deletions": func(r topRow) uint64 { return r.Deletions },
}

func topCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Name the busiest users, centres and machines",
		Long: `Name the users, centres and machines that made the most requests, saved the most
bytes or deleted the most in the last minute. It is for administrators.

The metadata servers do the counting, so bytes that are read are left out. The
mounts of one machine count together. A centre's users are shown by its own numbers.`,
		Example: "  twinfs top\n  twinfs top --by deletions -n 3",
		Args:    argCount(0, 0),
	}
	by := cmd.Flags().String("by", "requests", "sort by requests, bytes or deletions")
	most := cmd.Flags().IntP("lines", "n", 10, "how many of each kind to show")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return a.operatorCommand(cmd, func(ctx context.Context, grid *config.Grid, router *metaclient.Router, _ []string) error {
		order := topOrders[*by]
		if order == nil || *most < 1 {
			return fmt.Errorf("--by is %q and -n is %d; give requests, bytes or deletions, and at least 1", *by, *most)
		}
		counts, silent, err := collectActivity(ctx, grid, router)
		if err != nil {
			return err
		}
		rank := func(name func(*wire.Activity) string) []topRow { return rankActivity(counts, name, order, *most) }
		report := topReport{rank(activeUser), rank(activeCentre), rank(activeMachine), silent}
		if *asJSON {
			return writeJSON(cmd.OutOrStdout(), report)
		}
		return report.write(cmd.OutOrStdout())
	})
}

// collectActivity asks every metadata server. It fails only if none answers.
func collectActivity(ctx context.Context, grid *config.Grid, router *metaclient.Router) (counts []*wire.Activity, silent []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	servers := grid.Metas()
	replies, errs := make([]*wire.Reply, len(servers)), make([]error, len(servers))
	var asking sync.WaitGroup
	for i, server := range servers {
		asking.Go(func() {
			replies[i], errs[i] = router.Ask(ctx, server.Name, &wire.Request{Op: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{Activity: true}}})
		})
	}
	asking.Wait()
	for i, reply := range replies {
		if errs[i] != nil || reply.GetStatus().GetServer() != "" { // a server of 0.2.0 gives its status instead
			silent = append(silent, servers[i].Name)
		}
		counts = append(counts, reply.GetStatus().GetActivity()...)
	}
	if len(silent) == len(servers) {
		err = cmp.Or(errs...)
	}
	return counts, silent, err
}

func activeUser(a *wire.Activity) string {
	switch {
	case strings.HasPrefix(a.Account, string(auth.RoleUser)+"/"):
		return a.Account
	case a.Machine == "":
		return "others of " + a.Account
	}
	return fmt.Sprintf("uid %d of %s", a.Uid, a.Account)
}

func activeCentre(a *wire.Activity) string {
	if name, is := strings.CutPrefix(a.Account, string(auth.RoleCentre)+"/"); is {
		return name
	}
	return ""
}

func activeMachine(a *wire.Activity) string { return cmp.Or(a.Machine, "others") + " of " + a.Account }

// rankActivity sums the counts by name, and leaves out those with none.
func rankActivity(counts []*wire.Activity, name func(*wire.Activity) string, order func(topRow) uint64, most int) []topRow {
	sums, rows := map[string]topRow{}, []topRow{}
	for _, a := range counts {
		n := name(a)
		sum := sums[n]
		sums[n] = topRow{n, sum.Requests + a.Requests, sum.Bytes + a.Bytes, sum.Deletions + a.Deletions}
	}
	delete(sums, "")
	for _, row := range sums {
		rows = append(rows, row)
	}
	slices.SortFunc(rows, func(a, b topRow) int { return cmp.Or(cmp.Compare(order(b), order(a)), cmp.Compare(a.Name, b.Name)) })
	return rows[:min(len(rows), most)]
}

func (r topReport) write(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "In the last minute:")
	for i, rows := range [][]topRow{r.Users, r.Centres, r.Machines} {
		fmt.Fprintf(w, "\n%s\tREQUESTS\tBYTES SAVED\tDELETIONS\n", []string{"USER", "CENTRE", "MACHINE"}[i])
		for _, row := range rows {
			fmt.Fprintf(w, "%s\t%d\t%d\t%d\n", row.Name, row.Requests, row.Bytes, row.Deletions)
		}
	}
	if len(r.Silent) > 0 {
		fmt.Fprintf(w, "\nThese servers gave no counts: %s.\n", strings.Join(r.Silent, ", "))
	}
	return w.Flush()
}
