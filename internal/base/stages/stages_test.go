package stages

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestAWaitIsExplainedByTheLastStagesOfItsWork(t *testing.T) {
	var work, c Clock
	work.Add(Store, 50*ms)
	work.Add(Link, 9*ms)
	c.Explain(12*ms, &work)
	if got, want := c.Take(), (Times{Store: 3 * ms, Link: 9 * ms}); got != want {
		t.Errorf("a short wait: got %v, want %v", got, want)
	}
	c.Explain(60*ms, &work)
	if got, want := c.Take(), (Times{Mount: ms, Store: 50 * ms, Link: 9 * ms}); got != want {
		t.Errorf("a long wait: got %v, want %v", got, want)
	}
}

func TestTheTailIsToldFromTheRestAndThenForgotten(t *testing.T) {
	var l Log
	now := time.Now()
	for i := range 1000 {
		s := Save{Ino: uint64(i), Ended: now, Times: Times{Link: 9 * ms}}
		if i%50 == 0 {
			s.Times[Sync] = 30 * ms
		}
		l.Note(s)
	}
	first := l.Report()
	if p50, p99 := first.At(0.5), first.At(0.99); p50 != (Times{Link: 9 * ms}) || p99 != (Times{Sync: 30 * ms, Link: 9 * ms}) {
		t.Errorf("p50 is %v and p99 is %v", p50, p99)
	}
	if n := len(first.Slowest); n != keptSaves || first.Slowest[n-1].Times[Sync] == 0 {
		t.Errorf("the slowest are %v", first.Slowest)
	}
	for range 2 {
		now = now.Add(2 * span)
		l.Note(Save{Ended: now, Times: Times{Open: 2 * ms}})
	}
	later := l.Report()
	if later.Subtract(first); later.Saves() != 2 || len(later.Slowest) != 2 || later.At(0.99) != (Times{Open: 2 * ms}) {
		t.Errorf("later there are %d saves, of which the slowest are %v", later.Saves(), later.Slowest)
	}
}
