package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// SharedFile has a rank on each mount but the last write its own records of one file, while
// a bystander saves small files flat out through the last. Size is a record's mean length,
// Rate the records that fall due a second, and Workers the bystander's.
type SharedFile struct {
	Options
	Even     bool // records have one length, so a mount can foresee its writes
	AsOthers bool // the bystander has a user of her own
}

// Run measures the bystander alone and then beside the ranks, and reads everything back.
func (s SharedFile) Run(ctx context.Context) (*Course, error) {
	if len(s.On) < 2 || s.Rate <= 0 {
		return nil, errors.New("the ranks need a rate above zero, and the bystander a mount of her own")
	}
	ranks, bystander, err := s.loads()
	if err != nil {
		return nil, err
	}
	c := &Course{Title: "shared file", Seed: s.Seed}
	watching, stopWatching := context.WithCancel(ctx)
	var watcher errgroup.Group
	watcher.Go(func() error { return bystander.work(watching) })
	records, quiet := int(s.Rate*s.Limit.Seconds()), time.Now().Add(warmFor)
	err = sleep(ctx, warmFor+s.Limit)
	began := time.Now()
	if err == nil {
		err = s.write(ctx, ranks, records)
	}
	ended := time.Now()
	stopWatching()
	if err := cmp.Or(watcher.Wait(), err); err != nil {
		return nil, fmt.Errorf("%s with seed %d: %w", c.Title, s.Seed, err)
	}
	c.figure("ranks' MB/s", float64(s.offset(records))/1e6/ended.Sub(began).Seconds())
	calls := summarize(ranks.workers)
	c.figure("a record's write, p50, ms", calls["write"].P50)
	c.figure("a record's write, p99, ms", calls["write"].P99)
	c.figure("the slowest close, ms", calls["close"].Max)
	_, alone := bystander.between(quiet, began)
	_, beside := bystander.between(began, ended)
	before, after := float64(alone.Count)/began.Sub(quiet).Seconds(), float64(beside.Count)/ended.Sub(began).Seconds()
	c.figure("bystander alone, saves a second", before)
	c.figure("bystander alone, p99, ms", alone.P99)
	c.figure("bystander beside them, saves a second", after)
	c.figure("bystander beside them, p99, ms", beside.P99)
	c.figure("bystander's loss, %", 100*(1-after/max(before, 1)))
	reader := ranks.workers[0]
	if err := reader.check(ranks.path(reader.from, 0), 0, s.offset(records)); err != nil {
		return nil, fmt.Errorf("%s with seed %d: %w", c.Title, s.Seed, err)
	}
	return c, c.verify(ctx, ranks, bystander)
}

func (s SharedFile) loads() (ranks, bystander *load, err error) {
	o, last := s.Options, len(s.On)-1
	o.On, o.Workers, o.Dirs = s.On[:last], last, 1
	o.Size = 2 * s.Size // so that a worker's buffer holds the longest record, and writes it in one call
	if ranks, err = newLoad(o, 0, 0); err != nil {
		return nil, nil, err
	}
	uid := 0
	if s.AsOthers {
		uid = bystanderUID
	}
	o = s.Options
	o.On, o.Rate, o.Size = s.On[last:], 0, 4<<10
	bystander, err = newLoad(o, 1, uid)
	return ranks, bystander, err
}

// offset returns where a record starts.
func (s SharedFile) offset(record int) int {
	if s.Even || record == 0 {
		return record * s.Size
	}
	return record*s.Size + int(fraction(scramble(s.Seed+uint64(record)))*float64(s.Size))
}

func (s SharedFile) write(ctx context.Context, ranks *load, records int) error {
	if err := os.WriteFile(ranks.path(ranks.workers[0].on, 0), nil, 0o600); err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for rank, w := range ranks.workers {
		all.Go(func() error {
			fd, err := open(ranks.path(w.on, 0), syscall.O_WRONLY)
			if err != nil {
				return err
			}
			for record := rank; record < records && err == nil; record += len(ranks.workers) {
				if err = sleep(ctx, time.Until(dueAt(start, record, s.Rate))); err == nil {
					err = w.timed("write", func() error { return w.fillAt(fd, s.offset(record), s.offset(record+1)) })
				}
			}
			defer w.since("close", time.Now())
			return cmp.Or(err, syscall.Close(fd))
		})
	}
	return all.Wait()
}

// fillAt writes some bytes of the first file in their place.
func (w *worker) fillAt(fd, from, to int) error {
	if _, err := syscall.Seek(fd, int64(from), io.SeekStart); err != nil {
		return err
	}
	return w.fill(fd, 0, from, to)
}
