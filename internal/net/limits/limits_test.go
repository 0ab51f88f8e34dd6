package limits

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var (
	centre      = Of("centre/harwell")
	ada, bob    = centre.For(1), centre.For(2)
	carol, dave = Of("user/carol"), Of("user/dave")
)

func TestOnlyASharedCredentialActsForOthers(t *testing.T) {
	if token := Of("user/carol+subject"); ada == bob || carol.For(1) != carol.For(2) || token == carol || token.Account != carol.Account {
		t.Error("people are told apart wrongly")
	}
}

func TestAPersonAtTheirLimitHoldsUpNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(6, ForAll(Limit{Person: 2, Account: 3}))
		for range 10 {
			go p.Acquire(t.Context(), ada, 1)
		}
		synctest.Wait()
		var got []bool
		for _, who := range []Person{ada, bob, bob, centre.For(3), carol, carol, carol, dave, dave} {
			got = append(got, p.TryAcquire(who, 1))
		}
		if want := []bool{false, true, false, false, true, true, false, true, false}; !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

func TestWhoeverHasLeastIsServedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, served := NewPool(4, ForAll(Limit{})), make(chan Person, 10)
		p.TryAcquire(ada, 4)
		for _, who := range []Person{ada, ada, bob, carol, bob} {
			go func() {
				if p.Acquire(t.Context(), who, 1) == nil {
					served <- who
				}
			}()
			synctest.Wait()
		}
		for i, want := range []Person{bob, carol, ada, ada} {
			p.Release(ada, 1)
			if got := <-served; got != want {
				t.Errorf("turn %d went to %v, not %v", i, got, want)
			}
		}
	})
}

func TestNothingIsOverdrawnLostOrLeftBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(12, ForAll(Limit{Person: 5, Account: 8}))
		var users sync.WaitGroup
		for i := range 40 {
			users.Go(func() {
				random, who := rand.New(rand.NewPCG(1, uint64(i))), []Person{ada, bob, carol, dave}[i%4]
				for range 200 {
					n, patience := 1+random.Int64N(5), []time.Duration{5 * time.Millisecond, time.Hour}[random.IntN(2)]
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					if p.Acquire(ctx, who, n) == nil {
						p.mu.Lock()
						if p.used > 12 || p.accounts[who.Account] > 8 || p.persons[who] > 5 {
							t.Errorf("overdrawn: %v", p.persons)
						}
						p.mu.Unlock()
						time.Sleep(time.Millisecond)
						p.Release(who, n)
					} else if patience == time.Hour {
						t.Error("a request was never served")
					}
					cancel()
				}
			})
		}
		users.Wait()
		if p.used != 0 || len(p.persons)+len(p.accounts)+len(p.waiting) != 0 {
			t.Errorf("left behind: %+v", p)
		}
	})
}

func TestARateMakesOnlyThatPersonWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := NewRate(time.Second, ForAll(Limit{Person: 10, Account: 40})), time.Now()
		var flood sync.WaitGroup
		for range 110 {
			flood.Go(func() { r.Wait(t.Context(), ada, 1) })
		}
		time.Sleep(time.Second)
		if r.Allow(ada, 1) || !r.Allow(bob, 10) || r.Allow(bob, 1) {
			t.Error("each should have their own rate")
		}
		if flood.Wait(); time.Since(began).Round(time.Second) != 10*time.Second {
			t.Errorf("the flood took %v", time.Since(began))
		}
	})
}
