package job

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/twinfs/twinfs/internal/base/human"
)

// WriteTable writes the rows for people: first how long each phase took, and then where that time went.
func WriteTable(out io.Writer, rows []Row) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "phase\tfiles\tfailed\ta second\tMB/s\ttook, s\tlimit, s\thalf / 90% / last, s\tp50 / p99, ms\tstolen")
	for _, r := range rows {
		stolen := mean(r.Machines, func(u MachineUse) float64 { return u.Stolen })
		fmt.Fprintf(w, "%s\t%s\t%d\t%.0f\t%.0f\t%.2f\t%.2f\t%.2f / %.2f / %.2f\t%.1f / %.1f\t%.0f%%\n", r.Phase, human.Number(r.Files), r.Failed,
			float64(r.Files)/r.Last, float64(r.Bytes)/1e6/r.Last, r.Last, r.Limit, r.Half, r.Most, r.Last, r.P50, r.P99, 100*stolen)
	}
	for _, r := range rows {
		fmt.Fprintf(w, "\n%s: %s through %s\n", r.Phase, human.Bytes(r.Bytes), human.Count(r.Ranks, "mount"))
		r.writeCauses(w)
		r.writeMachines(w)
	}
	return w.Flush()
}

func (r *Row) writeCauses(w io.Writer) {
	fmt.Fprintf(w, "  the limit:\t%s\n", r.Counted)
	for _, f := range r.Faults {
		fmt.Fprintf(w, "  at %.1f s:\t%s\n", f.At, f.What)
	}
	var waits []string
	for _, wait := range r.Waits {
		if wait.Ms >= 0.05 {
			waits = append(waits, fmt.Sprintf("%s %.1f", wait.Stage, wait.Ms))
		}
	}
	fmt.Fprintf(w, "  a file waited for, ms:\t%s\n", strings.Join(waits, ", "))
	fmt.Fprintf(w, "  the longest:\t%.0f ms for a file, and %.1f s in which none ended\n", r.Longest, r.Standstill)
	fmt.Fprintf(w, "  the last:\t%s\n", r.WhyLast)
	var roles []string
	for _, group := range groups(r.Processes, func(p ProcessUse) string { return p.Role }) {
		text := fmt.Sprintf("%d x %s %.2f", len(group), group[0].Role, mean(group, func(p ProcessUse) float64 { return p.Cores }))
		if group[0].Role == rolePrimary {
			text += fmt.Sprintf(" (sequencer %.0f%%)", 100*mean(group, func(p ProcessUse) float64 { return p.Sequencer }))
		}
		roles = append(roles, text)
	}
	fmt.Fprintf(w, "  cores that each used:\t%s\n\n", cmp.Or(strings.Join(roles, ", "), "none was watched"))
}

func (r *Row) writeMachines(w io.Writer) {
	fmt.Fprintln(w, "  up to the 90%\tcomputing\tsending\ton disk\twaiting\tstolen (most)\tdisk busy (most)\tMB/s in, out, to disk")
	for _, group := range groups(r.Machines, func(u MachineUse) string { return u.Roles }) {
		percent := func(of func(MachineUse) float64) string { return fmt.Sprintf("%.0f%%", 100*mean(group, of)) }
		withMost := func(of func(MachineUse) float64) string {
			most := slices.MaxFunc(group, func(a, b MachineUse) int { return cmp.Compare(of(a), of(b)) })
			if len(group) == 1 {
				return percent(of)
			}
			return fmt.Sprintf("%s (%.0f%%, %s)", percent(of), 100*of(most), most.Machine)
		}
		rate := func(of func(MachineUse) float64) float64 { return mean(group, of) / 1e6 }
		fmt.Fprintf(w, "  %d x %s, %d cores\t%s\t%s\t%s\t%s\t%s\t%s\t%.0f, %.0f, %.0f\n", len(group), group[0].Roles, group[0].Cores,
			percent(func(u MachineUse) float64 { return u.Computing }), percent(func(u MachineUse) float64 { return u.Sending }),
			percent(func(u MachineUse) float64 { return u.OnDisk }), percent(func(u MachineUse) float64 { return u.Waiting }),
			withMost(func(u MachineUse) float64 { return u.Stolen }), withMost(func(u MachineUse) float64 { return u.DiskBusy }),
			rate(func(u MachineUse) float64 { return u.Received }), rate(func(u MachineUse) float64 { return u.Sent }),
			rate(func(u MachineUse) float64 { return u.Written }))
	}
}

// groups returns things that have the same key together, in the keys' order.
func groups[T any](all []T, key func(T) string) (grouped [][]T) {
	byKey := map[string][]T{}
	for _, one := range all {
		byKey[key(one)] = append(byKey[key(one)], one)
	}
	for _, k := range slices.Sorted(maps.Keys(byKey)) {
		grouped = append(grouped, byKey[k])
	}
	return grouped
}

func mean[T any](all []T, of func(T) float64) (sum float64) {
	for _, one := range all {
		sum += of(one) / float64(len(all))
	}
	return sum
}
