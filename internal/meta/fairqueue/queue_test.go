package fairqueue

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A job must have a size, or all pointers to one might be equal.
type job int

func TestACostlyFloodDelaysAnotherAccountByOneJob(t *testing.T) {
	q := New[job]()
	fill := func(account string) (jobs []*job) {
		for range 100 {
			jobs = append(jobs, new(job))
			q.Put(account, jobs[len(jobs)-1])
		}
		return jobs
	}
	flood := fill("user/mallory")
	order := []*job{q.Take()}
	q.Charge(time.Second)
	honest := fill("user/ada")
	for j := q.Take(); j != nil; j = q.Take() {
		order = append(order, j)
		q.Charge(time.Millisecond)
	}
	if !slices.Equal(order, slices.Concat(flood[:1], honest, flood[1:])) {
		t.Error("Ada waited for more than one of Mallory's jobs, or a lane lost its order")
	}
}

func TestAFullLaneHoldsUpOnlyItsOwnAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New[job]()
		var streams sync.WaitGroup
		for range laneJobs + 10 {
			streams.Go(func() { q.Put("user/mallory", new(job)) })
		}
		synctest.Wait()
		if q.Put("user/ada", new(job)); q.Len() != laneJobs+1 {
			t.Errorf("%d jobs are queued", q.Len())
		}
		for q.Close(); q.Take() != nil; {
		}
		streams.Wait()
	})
}
