package status

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/twinfs/twinfs/internal/base/human"
)

const (
	mostStoreRows = 8 // for a site; beyond that, stores are counted instead
	mostEvents    = 3
)

// WriteText writes the report for people. Its length does not grow with the grid.
func (r *Report) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%s: %s\n\n", r.Mode, r.Summary)
	section := func(title string, lines ...string) {
		for _, line := range lines {
			fmt.Fprintf(w, "%s\t%s\n", title, line)
			title = ""
		}
	}
	if r.Primary != "" {
		section("Lease", fmt.Sprintf("%s, held by %s in epoch %d", r.LeaseSite, r.Primary, r.Epoch))
	}
	section("Why", r.Why...)
	section("At risk", r.AtRisk...)
	section("To do", r.ToDo...)
	section("Lost", r.describeLost()...)
	if r.CatchUp.Files > 0 {
		section("Copying", r.CatchUp.String())
	}
	section("Link", r.Link.Lines()...)
	section("Snapshots", r.Snapshots.lines()...)
	var events []string
	for _, e := range r.Events[max(0, len(r.Events)-mostEvents):] {
		events = append(events, fmt.Sprintf("%s  %s", e.Time.Format(time.DateTime), e.Reason))
	}
	section("Lately", events...)
	if r.Console != "" {
		section("Console", r.Console)
	}
	var gateways []string
	for _, name := range slices.Sorted(maps.Keys(r.Gateways)) {
		gateways = append(gateways, fmt.Sprintf("%s (%s)", r.Gateways[name], name))
	}
	for _, name := range slices.Sorted(maps.Keys(r.S3)) {
		gateways = append(gateways, fmt.Sprintf("%s (%s)", r.S3[name], name))
	}
	section("Gateways", gateways...)
	section("Version", r.versions()...)
	fmt.Fprintln(w)
	r.writeNodes(w)
	return w.Flush()
}

func (c CatchUp) String() string {
	toGo := fmt.Sprintf("%s (%s) to go", human.Count(c.Files, "file"), human.Bytes(c.Bytes))
	if c.SecondsLeft == 0 {
		return toGo + "; none is moving between the sites just now"
	}
	const year = 365 * 24 * 3600
	left := time.Duration(min(max(c.SecondsLeft, 1), 100*year)) * time.Second
	return fmt.Sprintf("%s, at %.0f files and %s a second; about %s left",
		toGo, c.FilesPerSecond, human.Bytes(uint64(c.BytesPerSecond)), human.Duration(left))
}

func (r *Report) writeNodes(w io.Writer) {
	var sites []string
	for _, n := range r.Nodes {
		if !slices.Contains(sites, n.Site) {
			sites = append(sites, n.Site)
		}
	}
	for _, site := range sites {
		var stores []Node
		for _, n := range r.Nodes {
			switch {
			case n.Site != site:
			case n.Role == "store":
				stores = append(stores, n)
			default:
				r.writeNode(w, n)
			}
		}
		if len(stores) > mostStoreRows {
			writeStoreTotals(w, site, stores)
			continue
		}
		for _, n := range stores {
			r.writeNode(w, n)
		}
	}
}

func (r *Report) writeNode(w io.Writer, n Node) {
	var detail string
	switch {
	case n.Disk != nil && n.Name == r.Primary:
		detail = "primary; its disk is " + n.Disk.Kind
	case n.Disk != nil:
		detail = "its disk is " + n.Disk.Kind
	case n.Bug != "" && n.State != Up:
		detail = "it has met a bug"
	case n.Name == r.Primary:
		detail = "primary"
	case n.State == Down || n.State == Unknown || n.State == Gone || n.State == Incompatible:
	case n.Role == "meta" && n.InSync:
		detail = "in sync"
	case n.Role == "meta":
		detail = "not in sync; its journal ends at " + human.Number(n.Journal)
	case n.Full:
		detail = "full"
	case n.Role == "store" && n.Slow:
		detail = "slow; " + space(n.Free, n.Capacity)
	case n.Role == "store":
		detail = space(n.Free, n.Capacity)
	}
	if len(r.versions()) > 1 && n.Version != "" {
		detail = strings.TrimPrefix(detail+"; "+n.Version, "; ")
	}
	fmt.Fprintf(w, "%s\t%s\n", n.Name, strings.TrimSpace(fmt.Sprintf("%-11s  %s", n.State, detail)))
}

func writeStoreTotals(w io.Writer, site string, stores []Node) {
	var free, capacity uint64
	counts := map[string]int{}
	for _, n := range stores {
		counts[n.State]++
		if n.State == Up {
			free, capacity = free+n.Free, capacity+n.Capacity
		}
	}
	var parts []string
	for _, state := range []string{Up, Draining, CutOff, Down, Incompatible, Gone, Unknown} {
		if counts[state] > 0 {
			parts = append(parts, human.Number(counts[state])+" "+state)
		}
	}
	if capacity > 0 {
		parts = append(parts, space(free, capacity))
	}
	fmt.Fprintf(w, "%s stores\t%s\n", site, strings.Join(parts, ", "))
}

func space(free, capacity uint64) string {
	return human.Bytes(free) + " free of " + human.Bytes(capacity)
}
