package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A load is one party's saves, in a folder of its own, while others do the same.
type load struct {
	*run
	uid int // if not zero, whom it saves as

	began time.Time // its job, if it has one

	mu     sync.Mutex
	saves  []save // the confirmed
	failed []int
}

// A save is one file, timed from when it was due.
type save struct {
	n        int
	from, to time.Time
	read     time.Duration // what reading it back took
}

// newLoad makes the folder for the party with the given number.
func newLoad(o Options, party uint64, uid int) (*load, error) {
	o.Seed, o.Workload, o.Files = scramble(o.Seed+party), "save", max(o.Files, 1)
	r, err := newRun(o)
	if err != nil {
		return nil, err
	}
	for d := 0; d < o.Dirs && uid != 0 && err == nil; d++ {
		err = os.Chown(r.result.Folder+"/"+dirName(d), uid, -1)
	}
	return &load{run: r, uid: uid}, err
}

// work saves files, at the load's rate if it has one, until stop ends or a save fails.
func (l *load) work(stop context.Context) error {
	start, errs := time.Now(), make([]error, len(l.workers))
	var next atomic.Int64
	var group sync.WaitGroup
	for i, w := range l.workers {
		group.Go(func() {
			errs[i] = l.assumeUser()
			for stop.Err() == nil && errs[i] == nil {
				n, due := int(next.Add(1)-1), time.Now()
				if l.Rate > 0 {
					due = dueAt(start, n, l.Rate)
				}
				if sleep(stop, time.Until(due)) == nil {
					errs[i] = l.saveOne(w, n, due)
				}
			}
		})
	}
	group.Wait()
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		return errs[i]
	}
	return nil
}

// assumeUser changes the user of the goroutine's thread, which ends with it.
func (l *load) assumeUser() error {
	if l.uid == 0 {
		return nil
	}
	runtime.LockOSThread()
	return unix.Setfsuid(l.uid)
}

func (l *load) saveOne(w *worker, n int, due time.Time) error {
	err := w.write(l.path(l.owner(l.dirOf(n), w.on), n), n)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.failed = append(l.failed, n)
	} else {
		l.saves = append(l.saves, save{n: n, from: due, to: time.Now()})
	}
	return err
}

// verify reads back every file that was saved, or failed to be.
func (l *load) verify(ctx context.Context) error {
	_, _, err := each(ctx, l.workers, len(l.saves)+len(l.failed), noLimit, func(w *worker, i int) error {
		if i < len(l.saves) {
			began := time.Now()
			err := w.verify(l.saves[i].n, true)
			l.saves[i].read = time.Since(began)
			return err
		}
		return w.verify(l.failed[i-len(l.saves)], false)
	})
	return err
}

// verify reads back file number n. One that was not confirmed may be absent or empty, and otherwise must be whole too.
func (w *worker) verify(n int, confirmed bool) error {
	path := w.path(w.from, n)
	if confirmed {
		return w.check(path, n, w.sizeOf(n))
	}
	if size, err := fileSize(path); errors.Is(err, syscall.ENOENT) || err == nil && size == 0 {
		return nil
	}
	if err := w.check(path, n, w.sizeOf(n)); err != nil {
		return fmt.Errorf("a file that was not confirmed: %w", err)
	}
	return nil
}

// between sums up the saves that were confirmed in a span of time.
func (l *load) between(from, to time.Time) (bytes int64, latency Latency) {
	var took []time.Duration
	for _, s := range l.saves {
		if s.to.After(from) && !s.to.After(to) {
			bytes, took = bytes+int64(l.sizeOf(s.n)), append(took, s.to.Sub(s.from))
		}
	}
	return bytes, latencyOf(took)
}
