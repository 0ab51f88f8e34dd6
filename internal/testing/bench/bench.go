// Package bench measures a file system through its mounts alone, so that twinfs
// and any other can be compared on the same work.
//
// A run's names, sizes and contents all follow from its seed, so nothing is kept
// in order to check them. The contents do not compress. Every byte that is saved
// is read back, and an error or a wrong answer ends the run with no figures.
package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
)

// Options describes a run.
type Options struct {
	Workload string   // "save", "reread", "mix" or "append"
	On       []string // the mounts to write through; workers are dealt out among them
	From     []string // the mounts to read back through
	Metrics  []string // the addresses at which twinfs mounts say where the time of saves went

	Files     int  // files to save; for append, records to add
	Size      int  // bytes in a file
	LeastSize int  // if above zero, sizes are drawn from here up to Size, evenly in their logarithm
	Census    bool // draw sizes up to Size from a real file system's census
	Dirs      int  // directories that share the files
	Zipf      bool // a few directories get most of the files
	Own       bool // for save, each directory is made and filled through one mount only
	Publish   bool // for save, each file is made under another name with O_EXCL, and then renamed
	Fsync     bool // each file is synced before it is closed, for systems whose close does not wait for the disks
	Workers   int  // parallel callers

	// These are for a Rank.
	Tree   *Tree         `json:",omitempty"` // real files, in place of made-up ones; all ranks put theirs in one tree
	Shared bool          // all ranks fill the same directories
	Pause  time.Duration // each worker rests this long before each file, untimed

	Rate   float64       // for save, files offered a second; 0 is flat out
	Limit  time.Duration // start no new work in a phase after this long; reading back is never cut short
	Settle time.Duration // wait before reading back, for systems that finish a close after it returns
	Seed   uint64
	// Revision changes the contents, and leaves the names and sizes as they are.
	Revision uint64
}

// ErrWrongAnswer means that the file system returned other than what was saved.
var ErrWrongAnswer = errors.New("wrong answer")

var workloads = map[string]func(*run, context.Context) error{
	"save":   (*run).save,
	"reread": (*run).reread,
	"mix":    (*run).mix,
	"append": (*run).appendLog,
}

// A run is one workload under way.
type run struct {
	Options
	workers []*worker
	result  Result
}

// Run measures a workload. It works in a new folder, which it leaves behind.
func Run(ctx context.Context, o Options) (*Result, error) {
	r, err := newRun(o)
	if err != nil {
		return nil, err
	}
	before, err := stages.Fetch(ctx, o.Metrics)
	if err != nil {
		return nil, err
	}
	if err := workloads[o.Workload](r, ctx); err != nil {
		return nil, fmt.Errorf("%s with seed %d: %w", o.Workload, o.Seed, err)
	}
	r.result.Latencies = summarize(r.workers)
	if len(o.Metrics) > 0 {
		if r.result.Stages, err = stages.Fetch(ctx, o.Metrics); err != nil {
			return nil, err
		}
		r.result.Stages.Subtract(before)
	}
	return &r.result, nil
}

func newRun(o Options) (*run, error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	r := &run{Options: o, result: Result{Workload: o.Workload, Seed: o.Seed, Workers: o.Workers}}
	for i := range o.Workers {
		r.workers = append(r.workers, newWorker(&o, i))
	}
	r.result.Folder = r.workers[0].on
	return r, r.makeDirs()
}

// Folder returns the name of the run's folder, at the top of each mount.
func (o *Options) Folder() string {
	if o.sharesFolder() {
		return "shared"
	}
	return fmt.Sprintf("bench-%016x", o.Seed)
}

func (o *Options) sharesFolder() bool { return o.Shared || o.Tree != nil }

func (o *Options) validate() error {
	switch {
	case workloads[o.Workload] == nil:
		return fmt.Errorf("there is no workload %q; choose save, reread, mix or append", o.Workload)
	case len(o.On) == 0 || len(o.From) == 0:
		return errors.New("no mounts to measure; name one to write through and one to read from")
	case min(o.Files, o.Size, o.Workers, o.Dirs) < 1 || o.Limit <= 0 || o.Rate < 0:
		return errors.New("files, size, workers, dirs and limit must be above zero, and rate not below")
	case o.Pause < 0 || o.Pause > 0 && o.Rate > 0:
		return errors.New("a pause must be above zero, and cannot go with a rate")
	case o.Rate > 0 && o.Workload != "save":
		return fmt.Errorf("only save takes a rate; run %s without one", o.Workload)
	}
	return nil
}

func (r *run) makeDirs() error {
	mkdir := os.Mkdir
	if r.sharesFolder() {
		mkdir = os.MkdirAll // another rank may be first
	}
	if err := mkdir(r.result.Folder, 0o755); err != nil || r.Tree != nil {
		return err
	}
	for d := range r.Dirs {
		if err := mkdir(filepath.Join(r.owner(d, r.result.Folder), dirName(d)), 0o755); err != nil {
			return err
		}
	}
	return nil
}

// owner returns the run's folder under the mount that is to make and fill a directory, if only one may.
func (r *run) owner(dir int, otherwise string) string {
	if !r.Own {
		return otherwise
	}
	return filepath.Join(r.On[dir%len(r.On)], r.Folder())
}
