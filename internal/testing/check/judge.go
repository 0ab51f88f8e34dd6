package check

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// Promise names what a violation breaks.
type Promise string

// The promises. docs/promises.md has their limits.
const (
	Durable   Promise = "a confirmed change is never lost"
	Current   Promise = "an answer that is not flagged is current"
	Whole     Promise = "a read gives only whole saves"
	Once      Promise = "a change happens exactly once"
	Refusal   Promise = "a refused change changes nothing"
	OneWriter Promise = "at most one site takes writes"
	Marked    Promise = "single-site files are marked, and no others"
	Exclusion Promise = "a lock has one holder"
	Suffix    Promise = "a mount that writes behind loses only its last changes, only in a fault of its own, and says so"
	Available Promise = "only the allowed errors and flags are given"
	Recovers  Promise = "the grid does what each fault calls for, and recovers"
)

// Violation is a broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Text    string  `json:"text"`
}

// Verdict is what the judge found.
type Verdict struct {
	Violations []Violation `json:"violations"`

	Calls     int            `json:"calls"`
	Confirmed int            `json:"confirmed"`
	Flagged   int            `json:"flagged"`
	Errors    map[string]int `json:"errors"` // by errno
	Faults    int            `json:"faults"`
	// Behind counts the calls through mounts that write behind, and LostBehind the changes that those lost.
	Behind     int `json:"behind,omitempty"`
	LostBehind int `json:"lost_behind,omitempty"`
}

type judge struct {
	*History
	Verdict
	skew int64
}

// Judge checks a history. Skew is how far any two recorders' clocks may differ.
func Judge(h *History, skew time.Duration) *Verdict {
	j := &judge{History: h, skew: int64(skew), Verdict: Verdict{Calls: len(h.Calls), Faults: len(h.Episodes), Errors: map[string]int{}}}
	for _, failure := range h.Failures {
		j.broke(Recovers, "%s", failure)
	}
	byPath := map[string][]*Call{}
	for _, c := range slices.SortedStableFunc(slices.Values(h.Calls), func(a, b *Call) int { return cmp.Compare(a.Start, b.Start) }) {
		j.call(c)
		if c.Op != Mark {
			byPath[c.Path] = append(byPath[c.Path], c)
		}
	}
	for _, r := range h.Rounds {
		j.round(r)
	}
	for _, w := range h.Windows {
		j.window(w)
	}
	for _, name := range slices.Sorted(maps.Keys(byPath)) {
		switch calls := byPath[name]; calls[0].Op {
		case Append, ReadLog:
			j.log(calls)
		case Count:
			j.counter(calls)
		case Make, Unmake, Probe:
			j.linearizable(calls, Once)
		case Chmod, Pass:
			j.linearizable(calls, Current)
		default:
			j.file(calls)
		}
	}
	return &j.Verdict
}

// AllowAnyFault is for a history whose faults came from outside, unrecorded.
func (h *History) AllowAnyFault(a faults.Allowance) {
	h.Episodes = append(h.Episodes, faults.Episode{Fault: "unrecorded", End: math.MaxInt64, Allowance: a})
}

func (j *judge) broke(p Promise, format string, args ...any) {
	j.Violations = append(j.Violations, Violation{p, fmt.Sprintf(format, args...)})
}

// before reports whether a surely ended before b began.
func (j *judge) before(a, b *Call) bool { return a.End+j.skew < b.Start }

// lastWords is how long a killed mount's changes may go on arriving.
const lastWords = 5 * time.Second

// orderedBy returns the time after which any change that begins comes after this one.
// That holds for one whose outcome is unknown too, if it happens at all.
func (j *judge) orderedBy(c *Call) int64 {
	if c.orphaned() {
		return c.End + j.skew + int64(lastWords)
	}
	return c.End + j.skew
}

// allowed reports whether some fault that overlaps a call excuses something.
func (j *judge) allowed(c *Call, excuses func(faults.Allowance) bool) bool {
	return slices.ContainsFunc(j.Episodes, func(e faults.Episode) bool {
		return e.Start-j.skew <= c.End && c.Start-j.skew <= e.End && excuses(e.Allowance)
	})
}

// horizon is the time before which even a flagged answer must have every
// confirmed change: both sites had them all when the fault began.
func (j *judge) horizon(c *Call) int64 {
	horizon := c.Start
	for _, e := range j.Episodes {
		switch {
		case c.End < e.Start || e.End < c.Start:
		case c.Audit && e.Synced == 0: // an audit is excused nothing
		case e.OldDisks:
			return 0
		default:
			horizon = min(horizon, max(e.Start, e.Synced))
		}
	}
	return horizon - j.skew
}

// call checks what can be told from one call alone.
func (j *judge) call(c *Call) {
	if c.Errno == unfinished {
		return
	}
	if c.confirmed() {
		j.Confirmed++
	}
	if c.Stale {
		j.Flagged++
	}
	switch {
	case c.Errno != "":
		j.Errors[c.Errno]++
		if c.Audit || !j.allowed(c, func(a faults.Allowance) bool { return excusesError(a, c) }) && !j.lostToRival(c) && !j.reportsDropped(c) {
			j.broke(Available, "%v", c)
		}
	case c.Torn != "":
		j.broke(Whole, "%v: %s", c, c.Torn)
	case c.Stale && !j.allowed(c, func(a faults.Allowance) bool { return excusesFlag(a, c) }):
		j.broke(Available, "with a lease holder in reach, %v", c)
	case c.Op == Mark && j.markedOrInDoubt(c) != 2 && !j.allowed(c, func(a faults.Allowance) bool { return a.SingleSite }):
		j.broke(Marked, "with both sites up, %v", c)
	}
	if took := time.Duration(c.End - c.Start); took > patience && took-j.waitForSource(c) > patience {
		j.broke(Available, "a call hung: %v", c)
	}
}

// waitForSource returns how long a save may have waited "for the copy to come back", as docs/promises.md
// has it. A mark's time takes in that of its save.
func (j *judge) waitForSource(c *Call) (waited time.Duration) {
	const longest = 10 * time.Minute
	if !c.Op.saves() && c.Op != Mark {
		return 0
	}
	file, _ := slotOf(c.Path)
	for _, s := range j.Sourceless {
		if s.File == file {
			waited += time.Duration(max(min(s.End, c.End)-max(s.Start, c.Start), 0))
		}
	}
	return min(waited, longest)
}

// markedOrInDoubt counts the sites that a mark names, and those that it may leave out: a store
// there ran during the save, and had been started again by the time that the mark was read.
func (j *judge) markedOrInDoubt(mark *Call) int {
	sites := slices.Clone(mark.Sites)
	for _, r := range j.Restarts {
		if mark.Start-j.skew <= r.Stopped && r.Started <= mark.End+j.skew && !slices.Contains(sites, r.Site) {
			sites = append(sites, r.Site)
		}
	}
	return len(sites)
}

// lostToRival reports whether a save failed as docs/posix.md says that it must: its mount was
// frozen, and another client changed the same bytes meanwhile.
func (j *judge) lostToRival(c *Call) bool {
	frozen := func(a faults.Allowance) bool { return slices.Contains(a.Hung, c.Client) }
	_, slot := slotOf(c.Path)
	buffered := c.InPlace || slot >= 0 // a rename or a PUT has no bytes to lose
	return c.Op == Save && buffered && c.Errno == "EIO" && j.allowed(c, frozen) && slices.ContainsFunc(j.History.Calls, func(rival *Call) bool {
		return rival.Path == c.Path && rival.Client != c.Client && rival.confirmed() && !j.before(rival, c) && !j.before(c, rival)
	})
}

// reportsDropped reports whether an append's fsync failed as docs/posix.md says that it must: since its
// descriptor's last, a fault made another of its client's appends to that file fail.
func (j *judge) reportsDropped(c *Call) bool {
	return c.Since != 0 && c.Errno == "EIO" && slices.ContainsFunc(j.History.Calls, func(dropped *Call) bool {
		return dropped != c && dropped.Op == Append && dropped.Errno != "" && dropped.Client == c.Client && dropped.Path == c.Path &&
			!dropped.Unopened && c.Since <= dropped.End && dropped.Start <= c.End &&
			j.allowed(dropped, func(a faults.Allowance) bool { return excusesError(a, dropped) })
	})
}

func refusable(a faults.Allowance, site string) bool {
	return a.Refusals && (a.Spared == "" || a.Spared != site)
}

func excusesFlag(a faults.Allowance, c *Call) bool {
	return refusable(a, c.Site) || slices.Contains(a.Killed, c.Client) || slices.Contains(a.Hung, c.Client)
}

func outlastedItsLock(a faults.Allowance, c *Call) bool {
	return a.LocksLast > 0 && time.Duration(c.End-c.Start) > a.LocksLast && slices.Contains(a.Hung, c.Client)
}

func excusesError(a faults.Allowance, c *Call) bool {
	switch {
	case c.orphaned():
		return slices.Contains(a.Killed, c.Client)
	case c.Errno == "ENOSPC":
		return a.NoSpace && c.Op.changes() && c.Op != Remove && c.Op != Unmake
	case c.Op == Count && c.Errno == "EIO" && outlastedItsLock(a, c):
		return true
	case c.Op.changes():
		return refusable(a, c.Site) && (c.Errno == "EROFS" || c.Errno == "EIO")
	case c.Op == Mark && c.Errno == "ENOENT":
		return c.Stale
	}
	return a.NoReads && c.Errno == "EIO"
}

func (j *judge) window(w faults.Window) {
	writers := map[string]*Call{}
	for _, c := range j.History.Calls {
		switch {
		case c.Start-j.skew < w.Start || w.End < c.End+j.skew:
		case c.Op == Empty && c.Start-j.skew < w.Start+int64(membership.Lease) && j.mayCreate(c):
			// A plain create in a held directory is safe only at its close, which is judged as a Save.
			// A hold is used under a cache lease, and none outlasts the write lease that the fault met.
		case c.confirmed() && w.ReadOnly:
			j.broke(Durable, "confirmed with nowhere safe to put it: %v", c)
		case w.Split && c.Site == lab.Centre:
			// A centre reaches both sites. While only the link's way back is cut, its saves do get to both.
		case c.confirmed():
			writers[c.Site] = c
		case c.Op == Mark && c.answered() && (slices.Contains(c.Sites, w.Down) || w.Split && len(c.Sites) != 1):
			j.broke(Marked, "with a site out of reach, %v", c)
		case c.Op == Mark && c.answered() && w.BothSites && len(c.Sites) != 2:
			j.broke(Marked, "with both sites up, %v", c)
		}
	}
	if w.Split && len(writers) > 1 {
		j.broke(OneWriter, "with the link cut, %v", slices.Collect(maps.Values(writers)))
	}
}

// mayCreate reports whether an Empty may have made its file: no earlier call shows that it existed.
func (j *judge) mayCreate(empty *Call) bool {
	return !slices.ContainsFunc(j.History.Calls, func(c *Call) bool {
		return c.Path == empty.Path && c.End+j.skew < empty.Start && (c.Op == Save && c.confirmed() || c.Op == Read && c.current() && !c.Absent)
	})
}

const shownPerPromise = 6

// WriteText prints the counts, and the first violations of each promise.
func (v *Verdict) WriteText(w io.Writer) {
	broken := map[Promise]int{}
	for _, violation := range v.Violations {
		if broken[violation.Promise]++; broken[violation.Promise] <= shownPerPromise {
			fmt.Fprintf(w, "BROKEN: %s: %s\n", violation.Promise, violation.Text)
		}
	}
	for _, promise := range slices.Sorted(maps.Keys(broken)) {
		fmt.Fprintf(w, "%6d times: %s\n", broken[promise], promise)
	}
	fmt.Fprintf(w, "%d calls: %d changes confirmed, %d answers flagged", v.Calls, v.Confirmed, v.Flagged)
	for _, errno := range slices.Sorted(maps.Keys(v.Errors)) {
		fmt.Fprintf(w, ", %d %s", v.Errors[errno], errno)
	}
	if v.Behind > 0 {
		fmt.Fprintf(w, "; %d more calls through mounts that write behind, which lost %d changes", v.Behind, v.LostBehind)
	}
	fmt.Fprintf(w, "; %d faults; %d violations\n", v.Faults, len(v.Violations))
}

// WritePauses prints, for each fault, the longest calls of the clients that had to go on,
// and how long the others waited, at most, for their first EROFS.
func (h *History) WritePauses(w io.Writer) {
	calls := slices.SortedFunc(slices.Values(h.Calls), func(a, b *Call) int { return cmp.Compare(a.End, b.End) })
	for _, e := range h.Episodes {
		var write, read, refusal time.Duration
		refused := map[string]bool{}
		for _, c := range calls {
			switch took := time.Duration(c.End - c.Start); {
			case c.End < e.Start || e.End < c.Start || c.Audit || c.Errno == unfinished:
			case refusable(e.Allowance, c.Site):
				if c.Errno == "EROFS" && c.Start >= e.Start && !refused[c.Client] {
					refusal, refused[c.Client] = time.Duration(c.End-e.Start), true
				}
			case isOwnName(c.Path): // the load holds some of those open on purpose
			case c.Op == Save || c.Op == Empty:
				write = max(write, took)
			case c.Op == Read:
				read = max(read, took)
			}
		}
		fmt.Fprintf(w, "%s %-32s write %5.2f s, read %5.2f s, EROFS after %5.2f s\n",
			clock(e.Start), e.Fault, write.Seconds(), read.Seconds(), refusal.Seconds())
	}
}
