package fsck

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/twinfs/twinfs/internal/base/human"
)

// A Kind says what is wrong. A file is listed under the worst that applies.
type Kind string

// The kinds, worst first.
const (
	Differs      Kind = "differs"      // a server's namespace is not the others'
	Inconsistent Kind = "inconsistent" // the metadata breaks one of its own rules
	Lost         Kind = "lost"         // part of the file has no sound copy
	Unreachable  Kind = "unreachable"  // part of it is only on stores that do not answer
	BadCopy      Kind = "bad-copy"     // a copy is damaged or missing, and another is sound
	SingleSite   Kind = "single-site"  // it is whole at one site at most
	Short        Kind = "short"        // it is at both sites, but one's store does not answer
)

var kinds = []Kind{Differs, Inconsistent, Lost, Unreachable, BadCopy, SingleSite, Short}

// damage reports whether the kind is more than a normal effect of an outage.
func (k Kind) damage() bool { return k != SingleSite && k != Short }

var advice = map[Kind]string{
	Differs:      "stop the odd server, move its data folder aside, and start it: it fetches the namespace anew",
	Inconsistent: "take a backup, and report this as a bug",
	Lost:         "reads of the lost parts fail with EIO; bring back the stores that had them, or write the files again",
	Unreachable:  "reads fail with EIO until one of those stores is back",
	BadCopy:      "the stores have reported them, and repair replaces them",
	SingleSite:   "repair copies them while both sites are up; `twinfs status` shows its progress",
	Short:        "start the stores; copies on one that stays away are made anew",
}

// Report is what an examination found. Scripts rely on its JSON names.
type Report struct {
	Damaged  bool     `json:"damaged"`
	Complete bool     `json:"complete"` // nothing was skipped
	Stale    bool     `json:"stale"`    // the server that was checked holds no lease
	Epoch    uint64   `json:"epoch"`
	Seq      uint64   `json:"seq"`
	Checked  string   `json:"checked"`  // the server whose state was checked
	Compared []string `json:"compared"` // those compared at that record, itself included

	Inodes   uint64 `json:"inodes"`
	Copies   uint64 `json:"copies"`
	Bytes    uint64 `json:"bytes"`
	Verified bool   `json:"verified"` // the stores read those bytes

	Counts   map[Kind]uint64 `json:"counts"` // these are not cut short by the limit
	Findings []Finding       `json:"findings"`
	Skipped  []string        `json:"skipped"`
	// StoresSkipped counts the stores among those. Nothing is known of their copies.
	StoresSkipped int `json:"stores_skipped"`
}

// Finding is one thing that is wrong.
type Finding struct {
	Kind   Kind   `json:"kind"`
	Path   string `json:"path,omitempty"`
	Inode  uint64 `json:"inode,omitempty"`
	Detail string `json:"detail"`
}

// WriteText writes the report for people.
func (r *Report) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	listed := map[Kind]uint64{}
	for _, f := range r.Findings {
		listed[f.Kind]++
		fmt.Fprintf(w, "%s\t%s\t%s\n", f.Kind, human.Printable(f.Path), human.Printable(f.Detail))
	}
	if len(r.Findings) > 0 {
		fmt.Fprintln(w)
	}
	how := "found on their stores"
	if r.Verified {
		how = "read by their stores"
	}
	fmt.Fprintf(w, "Compared %s at record %d of epoch %d.\n", human.List(r.Compared), r.Seq, r.Epoch)
	fmt.Fprintf(w, "Checked %s on %s. Copies %s: %s (%s).\n", human.Count(r.Inodes, "inode"), r.Checked, how, human.Number(r.Copies), human.Bytes(r.Bytes))
	if r.Stale {
		fmt.Fprintln(w, "That server holds no lease, so this may not be the newest state.")
	}
	for _, why := range r.Skipped {
		fmt.Fprintf(w, "Not examined: %s\n", why)
	}
	for _, kind := range kinds {
		if n := r.Counts[kind]; n > listed[kind] {
			fmt.Fprintf(w, "%s %s (%s listed; see --limit): %s.\n", human.Number(n), kind, human.Number(listed[kind]), advice[kind])
		} else if n > 0 {
			fmt.Fprintf(w, "%s %s: %s.\n", human.Number(n), kind, advice[kind])
		}
	}
	switch {
	case r.Damaged:
	case r.StoresSkipped > 0:
		fmt.Fprintf(w, "No damage found, but %s could not be examined.\n", human.Count(r.StoresSkipped, "store"))
	default:
		fmt.Fprintln(w, "No damage found.")
	}
	return w.Flush()
}
