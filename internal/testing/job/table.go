package job

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/base/human"
)

// A Row says where the time of one phase went. Its times are seconds from the phase's start.
type Row struct {
	Phase  string `json:"phase"`
	Ranks  int    `json:"ranks"`
	Files  int    `json:"files"`
	Bytes  int64  `json:"bytes"`
	Failed int    `json:"failed"`

	// When half of the members had finished, 90% of them, and the last.
	Half float64 `json:"half"`
	Most float64 `json:"most"`
	Last float64 `json:"last"`
	// Limit is the least that Last could be, and Counted says how that was found.
	Limit   float64 `json:"limit"`
	Counted string  `json:"counted"`

	// One file's time, in milliseconds.
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	Longest float64 `json:"longest_ms"`
	// Waits has the mean milliseconds of a file in each stage, longest first, over the whole phase.
	Waits []Wait `json:"waits"`
	// Standstill is the longest time in which no member finished a file.
	Standstill float64 `json:"standstill"`
	BySecond   []int   `json:"files_by_second"`

	// These cover the time up to Most.
	Machines  []MachineUse `json:"machines"`
	Processes []ProcessUse `json:"processes"`

	Faults  []Fault `json:"faults"`
	WhyLast string  `json:"why_last"`
}

// A Wait is the time of one stage.
type Wait struct {
	Stage string  `json:"stage"`
	Ms    float64 `json:"ms"`
}

// Tabulate returns a row for each phase, in the order in which they started.
func (r *Results) Tabulate() (rows []Row) {
	machines := byMachine(r.Samples)
	for _, parts := range r.phases() {
		rows = append(rows, r.row(parts, machines))
	}
	return rows
}

// phases returns each phase's parts, in the order in which they ended.
func (r *Results) phases() [][]Part {
	byName := map[string][]Part{}
	for _, p := range slices.SortedFunc(slices.Values(r.Parts), func(a, b Part) int { return cmp.Compare(a.End, b.End) }) {
		byName[p.Phase] = append(byName[p.Phase], p)
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b []Part) int {
		return cmp.Or(cmp.Compare(a[0].Start, b[0].Start), cmp.Compare(a[0].Phase, b[0].Phase))
	})
}

func (r *Results) row(parts []Part, machines map[string][]Sample) Row {
	start := parts[0].Start
	finished := func(share float64) float64 { return parts[needed(share, len(parts))-1].End - start }
	row := Row{Phase: parts[0].Phase, Ranks: len(parts), Half: finished(0.5), Most: finished(0.9), Last: finished(1)}
	took, ended := Histogram{}, map[int]int{}
	for _, p := range parts {
		row.Files, row.Bytes, row.Failed = row.Files+p.Files, row.Bytes+p.Bytes, row.Failed+p.Failed
		addTo(took, p.Took)
		addTo(ended, p.Ended)
	}
	row.P50, row.P99, row.Longest = took.ms(0.5), took.ms(0.99), took.ms(1)
	row.Waits, row.Standstill = meanWaits(parts), standstill(ended)
	row.BySecond = make([]int, int(row.Last)+1)
	for at, files := range ended {
		row.BySecond[min(int(float64(at)*tick), len(row.BySecond)-1)] += files
	}
	row.Limit, row.Counted = hardwareOf(r.Probes).limit(parts)
	row.Machines, row.Processes = useOfAll(machines, start, start+row.Most)
	for _, f := range slices.Concat(r.Faults, failovers(machines)) {
		if f.At >= start && f.At <= start+row.Last {
			row.Faults = append(row.Faults, Fault{f.At - start, f.What})
		}
	}
	slices.SortFunc(row.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	row.WhyLast = whyLast(parts, machines, len(row.Faults) > 0)
	return row
}

// needed returns how many of some things make at least a share of them.
func needed(share float64, of int) int { return max(int(math.Ceil(share*float64(of)-1e-9)), 1) }

func addTo[K comparable, V int | float64](sum, more map[K]V) {
	for key, value := range more {
		sum[key] += value
	}
}

// ms returns the time within which a share of the calls ended.
func (h Histogram) ms(share float64) float64 {
	calls := 0
	for _, count := range h {
		calls += count
	}
	left := needed(share, calls)
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if left -= h[bucket]; left <= 0 {
			return math.Pow(bucketRatio, float64(bucket))
		}
	}
	return 0
}

func meanWaits(parts []Part) (waits []Wait) {
	sums, calls := map[string]float64{}, 0
	for _, p := range parts {
		addTo(sums, p.Waits)
		calls += p.Files + p.Failed
	}
	for stage, sum := range sums {
		waits = append(waits, Wait{stage, sum * 1000 / float64(max(calls, 1))})
	}
	slices.SortFunc(waits, func(a, b Wait) int { return cmp.Or(cmp.Compare(b.Ms, a.Ms), cmp.Compare(a.Stage, b.Stage)) })
	return waits
}

func standstill(ended map[int]int) float64 {
	longest, previous := 0, -1
	for _, at := range slices.Sorted(maps.Keys(ended)) {
		longest, previous = max(longest, at-previous-1), at
	}
	return float64(longest) * tick
}

// whyLast compares the member that ended last with the others, and names each cause that the figures bear out.
func whyLast(parts []Part, machines map[string][]Sample, fault bool) string {
	const (
		shortTail  = 0.05 // of the phase, after half had finished
		moreWork   = 1.15 // times the others' mean
		moreStolen = 0.1  // of its processors
	)
	last, others, half := parts[len(parts)-1], parts[:len(parts)-1], parts[needed(0.5, len(parts))-1]
	if len(others) == 0 {
		return "it was alone"
	}
	stolen := func(p Part) float64 { return useOf(machines[p.Machine], p.Start, p.End).Stolen }
	var files, bytes, theirStolen float64
	for _, p := range others {
		n := float64(len(others))
		files, bytes, theirStolen = files+float64(p.Files)/n, bytes+float64(p.Bytes)/n, theirStolen+stolen(p)/n
	}
	who, behind := fmt.Sprintf("rank %d on %s", last.Rank, last.Machine), last.End-half.End
	if behind <= shortTail*(last.End-last.Start) {
		return fmt.Sprintf("no tail: %s ended %.2f s after half had", who, behind)
	}
	var causes []string
	if float64(last.Bytes) > moreWork*bytes || float64(last.Files) > moreWork*files {
		causes = append(causes, fmt.Sprintf("more work (%s and %s, against %.0f and %s)",
			human.Count(last.Files, "file"), human.Bytes(last.Bytes), files, human.Bytes(int64(bytes))))
	}
	if stolen(last) > theirStolen+moreStolen {
		causes = append(causes, fmt.Sprintf("a slower machine (%.0f%% stolen, against %.0f%%)", 100*stolen(last), 100*theirStolen))
	}
	if own, theirs := standstill(last.Ended), standstill(half.Ended); fault && own-theirs > behind/2 {
		causes = append(causes, fmt.Sprintf("a fault (it stood still for %.1f s, against %.1f)", own, theirs))
	}
	if len(causes) == 0 {
		own, theirs := greatestExcess(meanWaits([]Part{last}), meanWaits(others))
		causes = append(causes, fmt.Sprintf("waiting for others (%s: %.1f ms a file, against %.1f)", own.Stage, own.Ms, theirs))
	}
	return who + ": " + strings.Join(causes, "; ")
}

// greatestExcess returns the stage in which one member's files waited most beyond the others', and the others' time there.
func greatestExcess(own, others []Wait) (worst Wait, theirs float64) {
	usual := map[string]float64{}
	for _, w := range others {
		usual[w.Stage] = w.Ms
	}
	for i, w := range own {
		if i == 0 || w.Ms-usual[w.Stage] > worst.Ms-theirs {
			worst, theirs = w, usual[w.Stage]
		}
	}
	return worst, theirs
}

// Verdict fails if a save failed, if a file was not read back right, or if a member's results are missing.
// It returns the phases of saves that were not read back whole, which is no failure unless the caller meant to.
func (r *Results) Verdict() (unread []string, err error) {
	type saver struct {
		phase string
		rank  int
	}
	confirmed, read := map[saver]int{}, map[saver]bool{}
	var errs []error
	if len(r.Parts) == 0 {
		errs = append(errs, errors.New("there are no results of any phase"))
	}
	for _, parts := range r.phases() {
		ranks := map[int]bool{}
		for _, p := range parts {
			ranks[p.Rank], confirmed[saver{p.Phase, p.Rank}] = true, p.Files
			errs = append(errs, p.failure())
		}
		if want := parts[0].Ranks; len(ranks) != want || len(parts) != want {
			errs = append(errs, fmt.Errorf("%s has %d results from %d ranks, and should have one from each of %d", parts[0].Phase, len(parts), len(ranks), want))
		}
	}
	for _, p := range r.Parts {
		// The reader's list of files came through the grid, and the saver's count did not.
		if whose := (saver{p.Reads, p.ReadsRank}); p.Reads != "" {
			if read[whose] = true; p.Failed == 0 && p.Files != confirmed[whose] {
				errs = append(errs, fmt.Errorf("%s, rank %d: it read back %d files, but %d were saved", p.Phase, p.Rank, p.Files, confirmed[whose]))
			}
		}
	}
	for _, parts := range r.phases() {
		if slices.ContainsFunc(parts, func(p Part) bool { return p.Reads == "" && !read[saver{p.Phase, p.Rank}] }) {
			unread = append(unread, parts[0].Phase)
		}
	}
	return unread, errors.Join(errs...)
}

func (p *Part) failure() error {
	if p.Failed == 0 {
		return nil
	}
	what := "could not be saved"
	if p.Reads != "" {
		what = "lost, wrong or unreadable"
	}
	return fmt.Errorf("%s, rank %d: %s %s: %s", p.Phase, p.Rank, human.Count(p.Failed, "file"), what, strings.Join(p.Errors, "; "))
}
