package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// roundsAtOnce bounds a soak's memory and files. Three are under way while the file
// system keeps up; beyond the bound rounds begin late, and their times show it.
const roundsAtOnce = 6

// A Round is a part of a soak, whose files have been saved, checked and removed.
type Round struct {
	Began time.Time `json:"began"` // when its first save was due
	Files int       `json:"files"`
	Bytes int64     `json:"bytes"`
	// Latencies has "save", "read" and "remove", each timed from when it was due.
	Latencies map[string]Latency `json:"ms"`
}

// Soak saves files at o.Rate for as long as total, and reads back and removes them as
// fast, so that nothing in the file system has a reason to grow.
//
// It works in overlapping rounds of o.Limit, each in a folder of its own: while one
// round's files are saved, those of the last are read, and those of the one before are
// removed. report is given each round as it ends, one at a time.
func Soak(ctx context.Context, o Options, total time.Duration, report func(Round) error) error {
	if o.Rate <= 0 || total <= 0 {
		return errors.New("a soak's rate and length must be above zero")
	}
	o.Workload, o.Files = "save", int(math.Ceil(o.Rate*o.Limit.Seconds()))
	if err := o.validate(); err != nil {
		return err
	}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(roundsAtOnce)
	var reporting sync.Mutex
	start := time.Now()
	for at := time.Duration(0); at < total && sleep(running, time.Until(start.Add(at))) == nil; at += o.Limit {
		own := o
		own.Seed = scramble(o.Seed + uint64(at))
		group.Go(func() error {
			round, err := soakRound(running, own, start.Add(at+o.Limit)) // which leaves time to make its directories
			if err != nil {
				return fmt.Errorf("the round in %s: %w", own.Folder(), err)
			}
			reporting.Lock()
			defer reporting.Unlock()
			return report(round)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

func soakRound(ctx context.Context, o Options, due time.Time) (Round, error) {
	r, err := newRun(o)
	if err != nil {
		return Round{}, err
	}
	written := func(w *worker, n int) string { return r.path(r.owner(r.dirOf(n), w.on), n) }
	steps := []struct {
		kind string
		do   func(w *worker, n int) error
	}{
		{"save", func(w *worker, n int) error { return w.write(written(w, n), n) }},
		{"read", func(w *worker, n int) error { return w.check(r.path(w.from, n), n, r.sizeOf(n)) }},
		{"remove", func(w *worker, n int) error { return remove(written(w, n), syscall.Unlink) }},
	}
	start := due
	for _, step := range steps {
		if err := r.atRate(ctx, step.kind, start, step.do); err != nil {
			return Round{}, err
		}
		// The next step waits for the whole of this one, and is not to be charged for that.
		start = time.Now()
	}
	return Round{Began: due, Files: r.Files, Bytes: r.totalSize(r.Files), Latencies: summarize(r.workers)}, r.removeDirs(ctx)
}

// atRate makes a call for each file, at the run's rate from start.
func (r *run) atRate(ctx context.Context, kind string, start time.Time, call func(w *worker, n int) error) error {
	_, _, err := each(ctx, r.workers, r.Files, noLimit, func(w *worker, n int) error {
		due := dueAt(start, n, r.Rate)
		if err := sleep(ctx, time.Until(due)); err != nil {
			return err
		}
		defer w.since(kind, due)
		return call(w, n)
	})
	return err
}

// removeDirs removes the run's emptied folder, and checks that readers see it gone.
func (r *run) removeDirs(ctx context.Context) error {
	for d := 0; d < r.Dirs && ctx.Err() == nil; d++ {
		if err := remove(filepath.Join(r.owner(d, r.result.Folder), dirName(d)), syscall.Rmdir); err != nil {
			return err
		}
	}
	if err := remove(r.result.Folder, syscall.Rmdir); err != nil {
		return err
	}
	return checkAbsent(r.workers[0].from)
}

func remove(path string, call func(string) error) error {
	if _, err := uninterrupted(func() (int, error) { return 0, call(path) }); err != nil {
		return &os.PathError{Op: "remove", Path: path, Err: err}
	}
	return nil
}
