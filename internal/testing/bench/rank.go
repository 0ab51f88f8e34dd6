package bench

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
)

// A Rank is one mount's share of a job that runs on many machines. Ranks do not talk: they begin at
// an agreed time, and each logs its saves as they end. So what a rank was told is known even if its
// site dies under it, and its files can be checked later, from anywhere.
type Rank struct {
	Options
	Start time.Time // zero is at once
	// Meet, if set, is called when the rank is ready, and gives Start. A rank that then wakes late goes on.
	Meet func(context.Context) (time.Time, error) `json:"-"`
	// Before, if set, is called by the worker that is about to save file number n.
	Before func(n int) `json:"-"`
}

// A rankEntry is a line of a rank's log. The first has the rank, and the last may have the stages.
type rankEntry struct {
	Rank   *Rank          `json:"rank,omitempty"`
	Save   *loggedSave    `json:"save,omitempty"`
	Stages *stages.Report `json:"stages,omitempty"`
}

type loggedSave struct {
	File  int    `json:"file"`
	Due   int64  `json:"due_us"` // after the rank's start
	Took  int64  `json:"took_us"`
	Error string `json:"error,omitempty"`
}

// Run saves the rank's files. Each worker goes on after a save that failed, but the run then fails too.
func (k Rank) Run(ctx context.Context, log io.Writer) error {
	r, err := k.prepare()
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var failure error
	encoder := json.NewEncoder(log)
	before, err := stages.Fetch(ctx, k.Metrics)
	if err != nil {
		return err
	}
	if k.Meet != nil {
		if k.Start, err = k.Meet(ctx); err != nil {
			return err
		}
	} else if k.Start.IsZero() {
		k.Start = time.Now()
	} else if late := time.Since(k.Start); late > 0 {
		return fmt.Errorf("this rank was ready %v after the start; give a later one", late.Round(time.Millisecond))
	}
	if err := encoder.Encode(rankEntry{Rank: &k}); err != nil {
		return err
	}
	start := time.Now().Add(time.Until(k.Start)) // on the steady clock
	if err := sleep(ctx, time.Until(start)); err != nil {
		return err
	}
	files, limit := k.Files, k.Limit
	if k.Rate > 0 { // all that fall due are saved, however late
		files, limit = int(min(float64(files), math.Ceil(k.Rate*limit.Seconds()))), noLimit
	}
	_, _, err = each(ctx, r.workers, files, limit, func(w *worker, n int) error {
		if k.Before != nil {
			k.Before(n)
		}
		if err := sleep(ctx, k.Pause); err != nil {
			return err
		}
		due := time.Now()
		if k.Rate > 0 {
			// The offset keeps ranks from saving in step.
			due = start.Add(time.Duration((float64(n) + fraction(scramble(k.Seed))) / k.Rate * float64(time.Second)))
			if err := sleep(ctx, time.Until(due)); err != nil {
				return err
			}
		}
		err := w.save(w.on, n)
		save := loggedSave{File: n, Due: due.Sub(start).Microseconds(), Took: time.Since(due).Microseconds()}
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			save.Error, failure = err.Error(), err
		}
		return encoder.Encode(rankEntry{Save: &save})
	})
	if err = errors.Join(err, failure); err != nil || len(k.Metrics) == 0 {
		return err
	}
	after, err := stages.Fetch(ctx, k.Metrics)
	if err != nil {
		return err
	}
	after.Subtract(before)
	return encoder.Encode(rankEntry{Stages: after})
}

func (k *Rank) prepare() (*run, error) {
	k.Workload, k.From = "save", k.On
	if k.Tree != nil {
		k.Files, k.Size = len(k.Tree.Files), max(k.Tree.Largest(), 1)
	}
	r, err := newRun(k.Options)
	if k.Revision > 0 && errors.Is(err, os.ErrExist) {
		return r, nil // the folder is that of the files to be overwritten
	}
	return r, err
}

// A RankLog is what a rank wrote down.
type RankLog struct {
	Rank
	saves  []loggedSave
	Stages *stages.Report // nil unless the rank had the mount's metrics, and every save succeeded
}

// ReadRankLog reads a log, which need not have been finished.
func ReadRankLog(path string) (*RankLog, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return ParseRankLog(path, f)
}

// ParseRankLog is ReadRankLog for a log that is open. The path is for errors.
func ParseRankLog(path string, log io.Reader) (*RankLog, error) {
	decoder := json.NewDecoder(bufio.NewReader(log))
	var first rankEntry
	if err := decoder.Decode(&first); err != nil || first.Rank == nil {
		return nil, fmt.Errorf("%s is not a rank's log", path)
	}
	l := &RankLog{Rank: *first.Rank}
	for {
		var e rankEntry
		switch err := decoder.Decode(&e); {
		case err == io.EOF:
			return l, nil
		case err != nil:
			return nil, fmt.Errorf("reading %s: %w", path, err)
		case e.Save != nil:
			l.saves = append(l.saves, *e.Save)
		case e.Stages != nil:
			l.Stages = e.Stages
		}
	}
}

// A Call is the saving or the reading of one file.
type Call struct {
	Began   time.Time // or when it was due
	Took    time.Duration
	Opening time.Duration // the part of a read that its open took
	Bytes   int
	Err     error
}

// Saves returns the rank's saves, in the order in which they ended.
func (l *RankLog) Saves() (calls []Call) {
	for _, s := range l.saves {
		call := Call{Began: l.Start.Add(time.Duration(s.Due) * time.Microsecond), Took: time.Duration(s.Took) * time.Microsecond, Bytes: l.sizeOf(s.File)}
		if s.Error != "" {
			call.Err = errors.New(s.Error)
		}
		calls = append(calls, call)
	}
	return calls
}

// ReadBack reads, under a mount, every file that the rank saved or failed to, and goes on after one that is wrong.
// It returns a call for each file that was confirmed, and for any other that is wrong.
func (l *RankLog) ReadBack(ctx context.Context, mount string, workers int, pause time.Duration) (calls []Call, err error) {
	o := l.Options
	o.On, o.From = []string{mount}, []string{mount}
	var readers []*worker
	for i := range workers {
		readers = append(readers, newWorker(&o, i))
	}
	var mu sync.Mutex
	_, _, err = each(ctx, readers, len(l.saves), noLimit, func(w *worker, i int) error {
		if err := sleep(ctx, pause); err != nil {
			return err
		}
		n, confirmed, began := l.saves[i].File, l.saves[i].Error == "", time.Now()
		err := w.verify(n, confirmed)
		call := Call{Began: began, Took: time.Since(began), Opening: w.opening, Bytes: o.sizeOf(n), Err: err}
		mu.Lock()
		defer mu.Unlock()
		if confirmed || err != nil {
			calls = append(calls, call)
		}
		return nil
	})
	return calls, err
}

// Verify is ReadBack for a caller that wants only the first fault, or else how many files were confirmed.
func (l *RankLog) Verify(ctx context.Context, mount string, workers int) (confirmed int, err error) {
	calls, err := l.ReadBack(ctx, mount, workers, 0)
	for _, call := range calls {
		err = cmp.Or(err, call.Err)
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", filepath.Join(mount, l.Folder()), err)
	}
	return len(calls), nil
}

// A Job sums up the saves of many ranks.
type Job struct {
	Ranks  int `json:"ranks"`
	Failed int `json:"failed"`
	// Saved runs from the start of the span until the last of its saves ended.
	Saved   Phase          `json:"saved"`
	Latency Latency        `json:"ms"`
	Stages  *stages.Report `json:"stages,omitempty"` // of the ranks' whole runs
}

// SumRanks sums up the saves that fell due in a span of time after the ranks' start.
func SumRanks(logs []*RankLog, from, to time.Duration) *Job {
	job := &Job{Ranks: len(logs)}
	var took []time.Duration
	var bytes int64
	var last time.Duration
	for _, l := range logs {
		for _, s := range l.saves {
			switch due, wait := time.Duration(s.Due)*time.Microsecond, time.Duration(s.Took)*time.Microsecond; {
			case due < from || due >= to:
			case s.Error != "":
				job.Failed++
			default:
				took, bytes, last = append(took, wait), bytes+int64(l.sizeOf(s.File)), max(last, due+wait)
			}
		}
		if job.Stages == nil && l.Stages != nil {
			job.Stages = &stages.Report{Stages: l.Stages.Stages}
		}
		if l.Stages != nil {
			job.Stages.Add(l.Stages)
		}
	}
	if len(took) > 0 {
		job.Saved, job.Latency = newPhase("saved", len(took), bytes, last-from), latencyOf(took)
	}
	return job
}

// WriteTable writes the sums for people.
func (j *Job) WriteTable(out io.Writer) error {
	s, l := j.Saved, j.Latency
	fmt.Fprintf(out, "%d ranks saved %d files in %.2f s, and failed to save %d: %.0f a second, %.1f MB/s\n", j.Ranks, s.Count, s.Seconds, j.Failed, s.PerSecond, s.MBPerSecond)
	_, err := fmt.Fprintf(out, "ms: p50 %.1f, p90 %.1f, p99 %.1f, max %.1f\n", l.P50, l.P90, l.P99, l.Max)
	if err != nil || j.Stages == nil {
		return err
	}
	return j.Stages.WriteTable(out, 3)
}
