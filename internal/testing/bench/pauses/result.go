package pauses

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// Seconds has one figure for each trial.
type Seconds []float64

// String gives the median and the worst.
func (s Seconds) String() string {
	if len(s) == 0 {
		return "-"
	}
	sorted := slices.Sorted(slices.Values(s))
	n := len(sorted)
	return fmt.Sprintf("%.2f / %.2f", (sorted[(n-1)/2]+sorted[n/2])/2, sorted[n-1])
}

// A Result is what the trials of one fault showed.
type Result struct {
	Fault string `json:"fault"`
	// The longest calls, through the mounts that can still reach a lease holder:
	// during the fault, and of either kind while the grid recovers from it.
	Write    Seconds `json:"write_s"`
	Read     Seconds `json:"read_s"`
	Recovery Seconds `json:"recovery_s"`
	// Errors has the calls through those mounts that failed or were flagged.
	Errors []string `json:"errors"`
	// How long a mount that is cut off took to say so.
	ReadOnly Seconds `json:"erofs_after_s,omitempty"`
	Flagged  Seconds `json:"flagged_after_s,omitempty"`
}

// add takes in a trial, once its probes have stopped.
func (r *Result) add(fault Fault, probes []*probe, struck, mended time.Time) {
	var write, read, recovery time.Duration
	for _, p := range probes {
		during, warning := &read, &r.Flagged
		if p.writes {
			during, warning = &write, &r.ReadOnly
		}
		if fault.strands(p.site) {
			if i := slices.IndexFunc(p.calls, call.warned); i >= 0 {
				*warning = append(*warning, p.calls[i].ended.Sub(struck).Seconds())
			}
			continue
		}
		for _, c := range p.calls {
			switch took := c.ended.Sub(c.began); {
			case c.ended.After(mended):
				recovery = max(recovery, took)
			case c.ended.After(struck):
				*during = max(*during, took)
			}
			if c.err != nil || c.stale {
				r.Errors = append(r.Errors, fmt.Sprintf("%.2f s after the fault: flagged: %v, error: %v", c.ended.Sub(struck).Seconds(), c.stale, c.err))
			}
		}
	}
	r.Write, r.Read, r.Recovery = append(r.Write, write.Seconds()), append(r.Read, read.Seconds()), append(r.Recovery, recovery.Seconds())
}

// WriteTable prints results for people.
func WriteTable(w io.Writer, results []Result) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "seconds, median / worst\twrite\tread\tin recovery\terrors\tEROFS after\tflagged after")
	for _, r := range results {
		fmt.Fprintf(table, "%s\t%v\t%v\t%v\t%d\t%v\t%v\n", r.Fault, r.Write, r.Read, r.Recovery, len(r.Errors), r.ReadOnly, r.Flagged)
	}
	for _, r := range results {
		if len(r.Errors) > 0 {
			fmt.Fprintf(table, "%s, first error: %s\n", r.Fault, r.Errors[0])
		}
	}
	return table.Flush()
}
