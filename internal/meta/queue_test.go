package meta

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/namespace"
	"github.com/twinfs/twinfs/internal/wire"
)

func TestACostlyFloodDelaysAnotherAccountByOneJob(t *testing.T) {
	q := newJobQueue()
	fill := func(account string) (jobs []*job) {
		for range 100 {
			jobs = append(jobs, new(job))
			q.put(account, jobs[len(jobs)-1])
		}
		return jobs
	}
	flood := fill("user/mallory")
	order := []*job{q.take()}
	q.charge(time.Second)
	honest := fill("user/ada")
	for j := q.take(); j != nil; j = q.take() {
		order = append(order, j)
		q.charge(time.Millisecond)
	}
	if !slices.Equal(order, slices.Concat(flood[:1], honest, flood[1:])) {
		t.Error("Ada waited for more than one of Mallory's jobs, or a lane lost its order")
	}
}

func TestAFullLaneHoldsUpOnlyItsOwnAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newJobQueue()
		var streams sync.WaitGroup
		for range laneJobs + 10 {
			streams.Go(func() { q.put("user/mallory", new(job)) })
		}
		synctest.Wait()
		if q.put("user/ada", new(job)); q.length.Load() != laneJobs+1 {
			t.Errorf("%d jobs are queued", q.length.Load())
		}
		for q.close(); q.take() != nil; {
		}
		streams.Wait()
	})
}

func TestABugInTheRulesFailsOneRequest(t *testing.T) {
	s := &server{log: slog.New(slog.DiscardHandler)}
	reply := s.runChange(nil, namespace.Env{Peer: auth.Identity{Role: auth.RoleUser}}, &wire.Request{})
	if wire.KindOf(reply.Failure.Err()) != wire.Internal {
		t.Errorf("the reply is %v", reply)
	}
}
