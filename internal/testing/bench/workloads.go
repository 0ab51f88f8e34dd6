package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

const (
	logRecord = 4096 // bytes in each of append's records
	noLimit   = time.Duration(math.MaxInt64)
)

// each hands the numbers below count to the workers, in order, until they are
// used up, the limit passes or a call fails. So the numbers that were done are
// always the lowest.
func each(ctx context.Context, workers []*worker, count int, limit time.Duration, do func(w *worker, n int) error) (done int, took time.Duration, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var next atomic.Int64
	var group sync.WaitGroup
	start := time.Now()
	for _, w := range workers {
		group.Go(func() {
			for ctx.Err() == nil && time.Since(start) < limit {
				n := int(next.Add(1) - 1)
				if n >= count {
					return
				}
				if err := do(w, n); err != nil {
					fail(err)
				}
			}
		})
	}
	group.Wait()
	return min(int(next.Load()), count), time.Since(start), context.Cause(ctx)
}

// save is the main job: write files and close them, then read each one back.
//
// At a fixed rate, a file's time runs from when it was due, so a stall counts
// against every file that it delays.
func (r *run) save(ctx context.Context) error {
	files, limit := r.Files, r.Limit
	if r.Rate > 0 {
		files = int(min(float64(files), math.Ceil(r.Rate*limit.Seconds())))
	}
	start := time.Now()
	saved, took, err := each(ctx, r.workers, files, limit, func(w *worker, n int) error {
		due := time.Now()
		if r.Rate > 0 {
			due = dueAt(start, n, r.Rate)
			if err := sleep(ctx, time.Until(due)); err != nil {
				return err
			}
		}
		defer w.since("save", due)
		return w.save(r.owner(r.dirOf(n), w.on), n)
	})
	if err != nil {
		return err
	}
	r.result.add("saved", saved, r.totalSize(saved), took)
	if r.Rate > 0 {
		r.result.Offered, r.result.NotStarted = r.Rate, files-saved
	}
	return r.readBack(ctx, saved)
}

// readBack checks the first count files, newest first: those are the ones that a
// lagging site would get wrong.
func (r *run) readBack(ctx context.Context, count int) error {
	if err := sleep(ctx, r.Settle); err != nil {
		return err
	}
	_, took, err := each(ctx, r.workers, count, noLimit, func(w *worker, i int) error {
		defer w.since("read", time.Now())
		n := count - 1 - i
		return w.check(r.path(w.from, n), n, r.sizeOf(n))
	})
	r.result.add("checked", count, r.totalSize(count), took)
	return err
}

// mix is a busy grid's day: mostly look-ups, of a few files far more than the
// rest. Kernel caches may answer some, so its rate is what users feel.
func (r *run) mix(ctx context.Context) error {
	files, _, err := each(ctx, r.workers, r.Files, r.Limit, func(w *worker, n int) error {
		return w.write(r.path(w.on, n), n)
	})
	if err = cmp.Or(err, sleep(ctx, r.Settle)); err != nil {
		return err
	}
	var replaced atomic.Int64
	turns, took, err := each(ctx, r.workers, math.MaxInt-files, r.Limit, func(w *worker, i int) error {
		hot := zipf(files, rand.Float64())
		path := r.path(w.from, hot)
		switch dice := rand.IntN(100); {
		case dice < 55:
			return w.timed("stat", func() error { return checkSize(path, r.sizeOf(hot)) })
		case dice < 65:
			return w.timed("miss", func() error { return checkAbsent(path + ".none") })
		case dice < 90:
			return w.timed("read", func() error { return w.check(path, hot, r.sizeOf(hot)) })
		}
		replaced.Add(1)
		return w.publish(files + i)
	})
	r.result.add("calls", turns+3*int(replaced.Load()), 0, took)
	if err != nil {
		return err
	}
	_, _, err = each(ctx, r.workers, files, noLimit, func(w *worker, n int) error {
		return w.check(r.path(w.from, n), n, r.sizeOf(n))
	})
	return err
}

// publish makes four calls: it saves file number n, renames it into place, reads
// it through the other mount at once, and removes it.
func (w *worker) publish(n int) error {
	name := w.path(w.on, n)
	if err := w.timed("save", func() error { return w.write(name+".tmp", n) }); err != nil {
		return err
	}
	if err := w.timed("rename", func() error { return syscall.Rename(name+".tmp", name) }); err != nil {
		return fmt.Errorf("rename to %s: %w", name, err)
	}
	if err := w.timed("read_new", func() error { return w.check(w.path(w.from, n), n, w.sizeOf(n)) }); err != nil {
		return err
	}
	return w.timed("unlink", func() error { return os.Remove(name) })
}

// appendLog adds small synced records to one file of Size bytes. Their cost
// should not depend on that size.
func (r *run) appendLog(ctx context.Context) error {
	w, end := r.workers[0], r.sizeOf(0)
	name := r.path(w.on, 0)
	r.result.Workers = 1
	if err := w.write(name, 0); err != nil {
		return err
	}
	fd, err := open(name, syscall.O_WRONLY|syscall.O_APPEND)
	if err != nil {
		return err
	}
	added, took, err := each(ctx, r.workers[:1], r.Files, r.Limit, func(*worker, int) error {
		defer w.since("append", time.Now())
		end += logRecord
		return cmp.Or(w.fill(fd, 0, end-logRecord, end), syscall.Fsync(fd))
	})
	if err = cmp.Or(err, syscall.Close(fd), sleep(ctx, r.Settle)); err != nil {
		return fmt.Errorf("append to %s: %w", name, err)
	}
	r.result.add("appended", added, int64(added)*logRecord, took)
	start := time.Now()
	err = w.check(r.path(w.from, 0), 0, end)
	r.result.add("checked", 1, int64(end), time.Since(start))
	return err
}

// dueAt returns when call number n is due, at so many a second from start.
func dueAt(start time.Time, n int, rate float64) time.Time {
	return start.Add(time.Duration(float64(n) / rate * float64(time.Second)))
}

func sleep(ctx context.Context, d time.Duration) error {
	if d > 0 && !wait.Sleep(ctx, d) {
		return context.Cause(ctx)
	}
	return nil
}
