package status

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

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Activity is what the metadata servers have counted in the last minute.
type Activity struct {
	Counts []*wire.Activity
	Silent []string // the servers whose counts are missing
}

// Top names the busiest of each kind.
type Top struct {
	Users    []TopRow `json:"users"`
	Centres  []TopRow `json:"centres"`
	Machines []TopRow `json:"machines"`
	Mounts   []TopRow `json:"mounts"`
	Silent   []string `json:"silent_servers,omitempty"`
}

// A TopRow is one user, centre, machine or mount.
type TopRow struct {
	Name      string `json:"name"`
	Requests  uint64 `json:"requests"`
	Bytes     uint64 `json:"bytes"`
	Deletions uint64 `json:"deletions"`
}

// TopOrders has the figures by which rows can be ranked.
var TopOrders = map[string]func(TopRow) uint64{
	"requests":  func(r TopRow) uint64 { return r.Requests },
	"bytes":     func(r TopRow) uint64 { return r.Bytes },
	"deletions": func(r TopRow) uint64 { return r.Deletions },
}

// CollectActivity asks every metadata server, which takes an administrator's credential. It fails only if none answers.
func CollectActivity(ctx context.Context, grid *config.Grid, asker Asker) (a Activity, err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	servers := grid.Metas()
	replies, errs := make([]*wire.Reply, len(servers)), make([]error, len(servers))
	var asking sync.WaitGroup
	for i, server := range servers {
		asking.Go(func() {
			replies[i], errs[i] = asker.Ask(ctx, server.Name, &wire.Request{Op: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{Activity: true}}})
		})
	}
	asking.Wait()
	for i, reply := range replies {
		if errs[i] != nil {
			a.Silent = append(a.Silent, servers[i].Name)
		}
		a.Counts = append(a.Counts, reply.GetStatus().GetActivity()...)
	}
	if len(a.Silent) == len(servers) {
		err = cmp.Or(errs...)
	}
	return a, err
}

// Top returns at most so many of each kind, in one of TopOrders.
func (a Activity) Top(order func(TopRow) uint64, most int) Top {
	rank := func(name func(*wire.Activity) string) []TopRow { return rankActivity(a.Counts, name, order, most) }
	return Top{rank(activeUser), rank(activeCentre), rank(activeMachine), rank(activeMount), a.Silent}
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

// activeMount adds what the servers know to what a mount says of itself.
func activeMount(a *wire.Activity) string {
	if a.Mount == "" {
		return ""
	}
	return human.Printable(a.Mount) + " at " + activeMachine(a)
}

// rankActivity sums the counts by name, and leaves out those with none.
func rankActivity(counts []*wire.Activity, name func(*wire.Activity) string, order func(TopRow) uint64, most int) []TopRow {
	sums, rows := map[string]TopRow{}, []TopRow{}
	for _, a := range counts {
		n := name(a)
		sum := sums[n]
		sums[n] = TopRow{n, sum.Requests + a.Requests, sum.Bytes + a.Bytes, sum.Deletions + a.Deletions}
	}
	delete(sums, "")
	for _, row := range sums {
		rows = append(rows, row)
	}
	slices.SortFunc(rows, func(a, b TopRow) int { return cmp.Or(cmp.Compare(order(b), order(a)), cmp.Compare(a.Name, b.Name)) })
	return rows[:min(len(rows), most)]
}

// WriteText prints the tables.
func (r Top) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "In the last minute:")
	for i, rows := range [][]TopRow{r.Users, r.Centres, r.Machines, r.Mounts} {
		fmt.Fprintf(w, "\n%s\tREQUESTS\tBYTES SAVED\tDELETIONS\n", []string{"USER", "CENTRE", "MACHINE", "MOUNT"}[i])
		for _, row := range rows {
			fmt.Fprintf(w, "%s\t%d\t%d\t%d\n", row.Name, row.Requests, row.Bytes, row.Deletions)
		}
	}
	if len(r.Silent) > 0 {
		fmt.Fprintf(w, "\nThese servers gave no counts: %s.\n", strings.Join(r.Silent, ", "))
	}
	return w.Flush()
}
