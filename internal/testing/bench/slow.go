package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"
)

// SlowNode runs one job on a healthy grid, and another like it while some nodes are slow.
// A job is the files that fall due within Limit, and ends when the last is saved.
type SlowNode struct {
	Options
	// Slow is called After before the second job starts, and Mend once its files have been read back.
	Slow, Mend func(context.Context) error
	After      time.Duration
	// ForReads calls Slow only once the second job's files have been saved, so that the nodes have their full share of them.
	ForReads bool
	Gauge    Gauge
}

// Run leaves the nodes at full speed, even if it fails.
func (s SlowNode) Run(ctx context.Context) (*Course, error) {
	if s.Rate <= 0 {
		return nil, errors.New("the job needs a rate above zero")
	}
	c := &Course{Title: "slow nodes", Seed: s.Seed}
	var loads [3]*load
	for party := range uint64(len(loads)) {
		var err error
		if loads[party], err = newLoad(s.Options, party, 0); err != nil {
			return nil, err
		}
	}
	warm, healthy, slow := loads[0], loads[1], loads[2]
	if err := cmp.Or(warm.job(ctx, time.Now(), warmFor), c.verify(ctx, warm)); err != nil {
		return nil, err
	}
	stopRecording := record(ctx, s.Gauge) // apart from the jobs, as a reading waits for a dead primary
	failed := s.measure(ctx, c, "healthy", healthy)
	if failed == nil {
		failed = c.readBack(ctx, "healthy", healthy)
	}
	c.failovers("healthy", stopRecording())
	if failed != nil {
		return nil, failed
	}
	stopRecording = record(ctx, s.Gauge)
	err := s.measureSlowed(ctx, c, slow)
	c.failovers("slow", stopRecording())
	if err == nil {
		c.figure("slow: back to normal, s after the pause", slow.backlogLasts(healthy.dueBetween(healthy.began, time.Now()).P99).Seconds())
	}
	return c, cmp.Or(err, s.Mend(context.WithoutCancel(ctx)))
}

func (s SlowNode) measureSlowed(ctx context.Context, c *Course, l *load) error {
	slow := func() error { return s.Slow(ctx) }
	rest := func() error { return sleep(ctx, s.After) }
	save := func() error { return s.measure(ctx, c, "slow", l) }
	steps := []func() error{slow, rest, save}
	if s.ForReads {
		steps = []func() error{save, slow, rest}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return c.readBack(ctx, "slow", l)
}

func (c *Course) failovers(name string, readings []stamped) {
	first := readings[0]
	c.figure(name+": failovers", float64(max(readings[len(readings)-1].Epoch, first.Epoch)-first.Epoch))
	if i := slices.IndexFunc(readings, func(r stamped) bool { return r.Epoch > first.Epoch }); i >= 0 {
		c.figure(name+": another server leads after, s", readings[i].at.Sub(first.at).Seconds())
	}
}

// job saves the files that fall due in a span of time, however long that takes.
func (l *load) job(ctx context.Context, start time.Time, span time.Duration) error {
	l.began = start
	_, _, err := each(ctx, l.workers, int(math.Ceil(l.Rate*span.Seconds())), noLimit, func(w *worker, n int) error {
		due := dueAt(start, n, l.Rate)
		if err := sleep(ctx, time.Until(due)); err != nil {
			return err
		}
		return l.saveOne(w, n, due)
	})
	return err
}

// dueBetween sums up the saves that fell due in a span of time.
func (l *load) dueBetween(from, to time.Time) Latency {
	var took []time.Duration
	for _, s := range l.saves {
		if !s.from.Before(from) && s.from.Before(to) {
			took = append(took, s.to.Sub(s.from))
		}
	}
	return latencyOf(took)
}

// longestPause returns the longest time in which no save was confirmed, and when that ended.
func (l *load) longestPause() (longest time.Duration, end time.Time) {
	last := l.began
	for _, s := range l.saves { // in the order of their ends
		if s.to.Sub(last) >= longest {
			longest, end = s.to.Sub(last), s.to
		}
		last = s.to
	}
	return longest, end
}

// backlogLasts returns how long after the longest pause files fell due whose p99 was over twice the usual, by tenths of a second.
func (l *load) backlogLasts(usualP99 float64) (lasts time.Duration) {
	const step = 100 * time.Millisecond
	_, end := l.longestPause()
	for after := step; end.Add(after - step).Before(l.saves[len(l.saves)-1].to); after += step {
		if l.dueBetween(end.Add(after-step), end.Add(after)).P99 > 2*usualP99 {
			lasts = after
		}
	}
	return lasts
}

func (s SlowNode) measure(ctx context.Context, c *Course, name string, l *load) error {
	start := time.Now()
	if err := l.job(ctx, start, s.Limit); err != nil {
		return err
	}
	end := time.Now()
	all := l.dueBetween(start, end)
	c.figure(name+": job, s", end.Sub(start).Seconds())
	c.figure(name+": p50, ms", all.P50)
	c.figure(name+": p99, ms", all.P99)
	c.figure(name+": slowest, ms", all.Max)
	pause, _ := l.longestPause()
	c.figure(name+": longest pause, s", pause.Seconds())
	bySecond, worst := Series{Name: name + ": p99, ms"}, 0.0
	for at := time.Duration(0); at < s.Limit; at += time.Second {
		p99 := l.dueBetween(start.Add(at), start.Add(at+time.Second)).P99
		bySecond.Points, worst = append(bySecond.Points, [2]float64{at.Seconds(), p99}), max(worst, p99)
	}
	c.Series = append(c.Series, bySecond)
	c.figure(name+": p99 of the first second, ms", bySecond.Points[0][1])
	c.figure(name+": p99 of the worst second, ms", worst)
	return nil
}

func (c *Course) readBack(ctx context.Context, name string, l *load) error {
	began := time.Now()
	err := c.verify(ctx, l)
	c.figure(name+": reading back, s", time.Since(began).Seconds())
	took := make([]time.Duration, len(l.saves))
	for i, s := range l.saves {
		took[i] = s.read
	}
	reads := latencyOf(took)
	c.figure(name+": p50 of reads, ms", reads.P50)
	c.figure(name+": p99 of reads, ms", reads.P99)
	return err
}
