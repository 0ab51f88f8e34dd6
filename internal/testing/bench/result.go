package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/stages"
)

// Result is what a run measured.
type Result struct {
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed,string"`
	Folder   string `json:"folder"`
	Workers  int    `json:"workers"`

	// Offered is the fixed rate, if there was one. NotStarted counts the files that
	// fell due and were still waiting at the time limit; the latencies leave them out.
	Offered    float64 `json:"offered_per_s,omitempty"`
	NotStarted int     `json:"not_started,omitempty"`

	Phases []Phase `json:"phases"`
	// Latencies is by kind of call. A "save" runs from open to the end of close.
	Latencies map[string]Latency `json:"ms"`
	// Stages is what the mounts saw of the saves. It leaves out the look-ups before an open, and the caller's own delays.
	Stages *stages.Report `json:"stages,omitempty"`
}

// Phase is the work done in one part of a run.
type Phase struct {
	Name        string  `json:"name"`
	Count       int     `json:"count"`
	Seconds     float64 `json:"seconds"`
	PerSecond   float64 `json:"per_s"`
	MBPerSecond float64 `json:"mb_per_s"`
}

// Latency sums up how long one kind of call took, in milliseconds.
type Latency struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

func (r *Result) add(name string, count int, bytes int64, took time.Duration) {
	r.Phases = append(r.Phases, newPhase(name, count, bytes, took))
}

func newPhase(name string, count int, bytes int64, took time.Duration) Phase {
	rate := func(amount float64) float64 { return math.Round(amount/took.Seconds()*10) / 10 }
	return Phase{
		Name: name, Count: count, Seconds: float64(took.Milliseconds()) / 1000,
		PerSecond: rate(float64(count)), MBPerSecond: rate(float64(bytes) / 1e6),
	}
}

func summarize(workers []*worker) map[string]Latency {
	all := map[string][]time.Duration{}
	for _, w := range workers {
		for kind, took := range w.took {
			all[kind] = append(all[kind], took...)
		}
	}
	latencies := map[string]Latency{}
	for kind, took := range all {
		latencies[kind] = latencyOf(took)
	}
	return latencies
}

func latencyOf(took []time.Duration) Latency {
	if len(took) == 0 {
		return Latency{}
	}
	slices.Sort(took)
	ms := func(q float64) float64 { return float64(took[int(q*float64(len(took)-1))].Microseconds()) / 1000 }
	return Latency{Count: len(took), P50: ms(0.5), P90: ms(0.9), P99: ms(0.99), Max: ms(1)}
}

// WriteTable writes the result for people.
func (r *Result) WriteTable(out io.Writer) error {
	w := tabwriter.NewWriter(out, 10, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(w, "%s with %s, seed %d: every byte read back was right\n", r.Workload, human.Count(r.Workers, "worker"), r.Seed)
	if r.Offered > 0 {
		fmt.Fprintf(w, "%g files offered a second, each timed from when it was due\n", r.Offered)
	}
	if r.NotStarted > 0 {
		fmt.Fprintf(w, "%s fell due and never started, so the times below are too kind\n", human.Count(r.NotStarted, "file"))
	}
	fmt.Fprint(w, "\n\tcount\tseconds\ta second\tMB/s\t\n")
	for _, p := range r.Phases {
		fmt.Fprintf(w, "%s\t%s\t%.2f\t%.1f\t%.1f\t\n", p.Name, human.Number(p.Count), p.Seconds, p.PerSecond, p.MBPerSecond)
	}
	fmt.Fprint(w, "\nms\tp50\tp90\tp99\tmax\t\n")
	for _, kind := range slices.Sorted(maps.Keys(r.Latencies)) {
		l := r.Latencies[kind]
		fmt.Fprintf(w, "%s\t%.2f\t%.2f\t%.2f\t%.2f\t\n", kind, l.P50, l.P90, l.P99, l.Max)
	}
	if err := w.Flush(); err != nil || r.Stages == nil {
		return err
	}
	fmt.Fprint(out, "\nwhere the saves' time went, as the mounts saw it\n")
	return r.Stages.WriteTable(out, 3)
}
