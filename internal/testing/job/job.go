// Package job runs the main job, on one machine or on many, and says where its time went.
//
// A job is a list of phases. In each, every Member saves files through its own mount, or reads
// back and checks those of another. Members meet through the grid itself, so they need no other
// channel. Each leaves a Part in a folder of results, and each machine's Watcher leaves a Sample
// there every second. Tabulate makes the table from that folder alone, so the folders of many
// machines need only be copied into one. Package local does all of this on one machine.
//
// Times are compared between machines, so their clocks must agree to well within a second.
// See docs/job.md, and journal/451-the-tool-for-the-main-job.md.
package job

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/testing/bench"
)

// resultsSuffix ends the name of every file of results. Each line of one is a record.
const resultsSuffix = ".job.jsonl"

type record struct {
	Part   *Part   `json:"part,omitempty"`
	Sample *Sample `json:"sample,omitempty"`
	Probe  *Probe  `json:"probe,omitempty"`
	Fault  *Fault  `json:"fault,omitempty"`
}

// A Part is what one member did in one phase. Its times are seconds since 1970.
type Part struct {
	Phase   string `json:"phase"`
	Rank    int    `json:"rank"`
	Ranks   int    `json:"ranks"`
	Machine string `json:"machine"`
	// Reads is the phase that it read back, if it did not save, and ReadsRank is whose files.
	Reads     string `json:"reads,omitempty"`
	ReadsRank int    `json:"reads_rank,omitempty"`

	Workers int     `json:"workers"`
	Rate    float64 `json:"rate,omitempty"`
	Pause   float64 `json:"pause,omitempty"`

	Start float64 `json:"start"` // as agreed
	End   float64 `json:"end"`
	// Files and Bytes count what succeeded. Failed counts the rest, of which Errors has the first few.
	Files  int      `json:"files"`
	Bytes  int64    `json:"bytes"`
	Failed int      `json:"failed"`
	Errors []string `json:"errors,omitempty"`

	Took Histogram `json:"took"`
	// Ended counts the files by the tick after Start in which each ended.
	Ended map[int]int `json:"ended"`
	// Waits has the seconds that all its calls together spent in each stage.
	Waits map[string]float64 `json:"waits"`
}

const (
	tick       = 0.1 // seconds
	keptErrors = 3
	// unexplained is the stage for what no other accounts for: look-ups, the caller's own work, and its wait for a turn.
	unexplained = "outside"
)

// count adds up a member's calls. Waits must already have what is known of their stages.
func (p *Part) count(calls []bench.Call) {
	p.End, p.Took, p.Ended = p.Start, Histogram{}, map[int]int{}
	var waited float64
	for _, call := range calls {
		ended := seconds(call.Began.Add(call.Took))
		p.End, waited = max(p.End, ended), waited+call.Took.Seconds()
		if call.Err != nil {
			if p.Failed++; len(p.Errors) < keptErrors {
				p.Errors = append(p.Errors, call.Err.Error())
			}
			continue
		}
		p.Files, p.Bytes = p.Files+1, p.Bytes+int64(call.Bytes)
		p.Took.add(call.Took)
		p.Ended[int(max(ended-p.Start, 0)/tick)]++
	}
	for _, explained := range p.Waits {
		waited -= explained
	}
	p.Waits[unexplained] = max(waited, 0)
}

// A Histogram counts times in buckets that are 1% apart, so that those of many members can be added.
type Histogram map[int]int

const bucketRatio = 1.01

func (h Histogram) add(took time.Duration) {
	h[int(math.Round(math.Log(max(took.Seconds()*1000, 0.001))/math.Log(bucketRatio)))]++
}

// A Fault is something that was done to the grid.
type Fault struct {
	At   float64 `json:"at"`
	What string  `json:"what"`
}

func seconds(t time.Time) float64 { return float64(t.UnixMicro()) / 1e6 }

// A Recorder appends to one file of results.
type Recorder struct{ file *os.File }

// NewRecorder starts a file in a folder of results. The name need not be unique.
func NewRecorder(folder, name string) (*Recorder, error) {
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(folder, name+"-*"+resultsSuffix)
	if err != nil {
		return nil, err
	}
	return &Recorder{file}, file.Chmod(0o644)
}

func (r *Recorder) add(one record) error { return json.NewEncoder(r.file).Encode(one) }

// Fault notes that something has just been done to the grid.
func (r *Recorder) Fault(what string) error {
	return r.add(record{Fault: &Fault{seconds(time.Now()), what}})
}

// Close ends the file.
func (r *Recorder) Close() error { return r.file.Close() }

// Results are all that a job's machines recorded.
type Results struct {
	Parts   []Part
	Samples []Sample
	Probes  []Probe
	Faults  []Fault
}

// ReadResults reads every file of results under a folder.
func ReadResults(folder string) (*Results, error) {
	r := new(Results)
	return r, filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, resultsSuffix) {
			return err
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for line := range bytes.Lines(text) {
			var one record
			if !bytes.HasSuffix(line, []byte("\n")) {
				break // it was copied while a watcher wrote
			} else if err := json.Unmarshal(line, &one); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			r.Parts, r.Samples = appendIf(r.Parts, one.Part), appendIf(r.Samples, one.Sample)
			r.Probes, r.Faults = appendIf(r.Probes, one.Probe), appendIf(r.Faults, one.Fault)
		}
		return nil
	})
}

func appendIf[T any](list []T, one *T) []T {
	if one == nil {
		return list
	}
	return append(list, *one)
}
