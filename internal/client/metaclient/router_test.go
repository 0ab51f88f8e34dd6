package metaclient

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func wantKind(t *testing.T, err error, kind wire.Kind) {
	t.Helper()
	if err == nil || wire.KindOf(err) != kind {
		t.Fatalf("got error %v, want %v", err, kind)
	}
}

// within runs do and checks how long it took on the bubble's clock.
func within(t *testing.T, least, most time.Duration, do func()) {
	t.Helper()
	began := time.Now()
	do()
	if took := time.Since(began); took < least || took > most {
		t.Fatalf("took %v, want %v to %v", took, least, most)
	}
}

func TestReadsAreSpreadOverTheClientsOwnSite(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		var got []string
		within(t, 0, 0, func() {
			for range 4 {
				got = append(got, answerer(t, r))
			}
		})
		slices.Sort(got)
		if want := []string{"south1", "south1", "south2", "south2"}; !slices.Equal(got, want) {
			t.Fatalf("answered by %v, want %v", got, want)
		}
		if g.sessions != 0 {
			t.Fatal("reading opened a session")
		}
	})
}

func TestReadsLeaveASilentSiteTogether(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.pause(south1, south2)
		within(t, time.Second, 1400*time.Millisecond, func() { answerer(t, r) })
		within(t, 0, 0, func() { answerer(t, r) })
	})
}

func TestReadsWaitForAFailoverRatherThanGoStale(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.kill(north1, north2)
		g.stand(stale(5), south1, south2)
		time.AfterFunc(2500*time.Millisecond, func() { g.stand(primary(2), south1) })
		if reply, err := r.Do(t.Context(), read()); err != nil || reply.Stale {
			t.Fatalf("got %v, %v", reply, err)
		}
	})
}

func TestStaleReadsWaitOnceAndUseTheNewestServer(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.kill(north1, north2)
		g.stand(stale(5), south1)
		g.stand(stale(6), south2)
		within(t, 3*time.Second, 4100*time.Millisecond, func() { answerer(t, r) })
		within(t, 0, 0, func() {
			reply, err := r.Do(t.Context(), &wire.Request{Op: &wire.Request_Lookup{Lookup: &wire.Lookup{}}})
			wantKind(t, err, wire.NotFound)
			if !reply.Stale || string(reply.Data) != "south2" {
				t.Fatalf("got %v", reply)
			}
		})
	})
}

func TestStaleReadsDoNotGoBackwardsForARestart(t *testing.T) {
	leftOut := func(seq uint64, lagging bool) *wire.Availability {
		s := stale(seq)
		s.LeftOut, s.Lagging = true, lagging
		return s
	}
	for name, story := range map[string]struct {
		then     func(*grid)
		from, to time.Duration
		want     string
	}{
		"it restarts": {func(g *grid) {
			g.kill(south1)
			time.AfterFunc(2*time.Second, func() { g.set(func() { g.servers[south1].down = false }) })
		}, 2 * time.Second, 3 * time.Second, "south1"},
		"it stays away": {func(g *grid) { g.kill(south1) }, staleAfter, staleAfter + 2*tick, "south2"},
		"it had got further than it said": {func(g *grid) {
			g.set(func() { g.servers[south1].availability = leftOut(20, false) })
			g.stand(leftOut(15, true), south2)
		}, 0, 2 * tick, "south1"},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
				g.kill(north1, north2)
				g.stand(leftOut(9, false), south1)
				g.stand(leftOut(5, true), south2)
				story.then(g)
				for _, took := range [][2]time.Duration{{story.from, story.to}, {0, 0}} {
					within(t, took[0], took[1], func() {
						if got := answerer(t, r); got != story.want {
							t.Errorf("%s answered", got)
						}
					})
				}
			})
		})
	}
}

func TestStaleReadsPreferTheServerThatHasACheckpoint(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.kill(north1, north2)
		kept := stale(9)
		kept.Checkpoints = []uint64{4}
		g.stand(stale(9), south1)
		g.stand(kept, south2)
		for range 4 {
			if got := answerer(t, r); got != "south2" {
				t.Fatalf("%s answered", got)
			}
		}
	})
}

func TestX362StaleReadsPreferTheServerWhoseCheckpointsHideLeast(t *testing.T) {
	for name, kept := range map[string][2][]uint64{
		"the other missed saves that the site took part in": {{4}, {6, 2}},
		"the other was wiped between two absences":          {{6}, {6, 2}},
		"the other's first absence began sooner":            {{6, 2}, {6, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
				g.kill(north1, north2)
				with := func(ends []uint64) *wire.Availability {
					a := stale(9)
					a.Checkpoints = ends
					return a
				}
				g.stand(with(kept[0]), south1)
				g.stand(with(kept[1]), south2)
				if got := answerer(t, r); got != "south2" {
					t.Fatalf("%s answered", got)
				}
			})
		})
	}
}

func TestASiteThatIsLeftOutDoesNotWait(t *testing.T) {
	scripted(t, Options{RefuseStale: true}, func(t *testing.T, g *grid, r *Router) {
		g.kill(north1, north2)
		g.stand(&wire.Availability{Role: wire.Availability_STALE, LeftOut: true}, south1, south2)
		within(t, 0, 0, func() {
			_, err := r.Do(t.Context(), read())
			wantKind(t, err, wire.StaleRefused)
		})
	})
}

func TestPipelinedChangesSurviveAFailoverOnceAndInOrder(t *testing.T) {
	faults := map[string]func(*grid){
		"killed":  func(g *grid) { g.kill(north1) },
		"paused":  func(g *grid) { g.pause(north1) },
		"deposed": func(g *grid) { g.stand(stale(1), north1) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
				g.warmUp(t, r)
				g.set(func() { g.servers[north1].mute = true })
				calls := []*Call{r.Start(t.Context(), change("a")), r.Start(t.Context(), change("b"))}
				time.Sleep(time.Millisecond)
				fault(g)
				calls = append(calls, r.Start(t.Context(), change("c")), r.Start(t.Context(), change("d")))
				time.Sleep(2 * time.Second)
				g.stand(primary(2), north2)
				for _, c := range calls {
					if _, err := c.Wait(t.Context()); err != nil {
						t.Fatal(err)
					}
				}
				g.resume(north1)
				g.wantApplied(t, "a", "b", "c", "d")
			})
		})
	}
}

func TestARefusedChangeIsNotOvertaken(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.set(func() { g.servers[north1].refuseNext = true })
		a, b := r.Start(t.Context(), change("a")), r.Start(t.Context(), change("b"))
		_, errA := a.Wait(t.Context())
		_, errB := b.Wait(t.Context())
		if err := errors.Join(errA, errB); err != nil {
			t.Fatal(err)
		}
		g.wantApplied(t, "a", "b")
	})
}

func TestAnIdleClientThatIsCutOffBecomesReadOnly(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		time.Sleep(3 * time.Second)
		g.pause(north1, north2)
		within(t, 5*time.Second, 10*time.Second, func() {
			_, err := r.Do(t.Context(), change("a"))
			wantKind(t, err, wire.ReadOnly)
		})
		within(t, 0, 0, func() {
			_, err := r.Do(t.Context(), change("b"))
			wantKind(t, err, wire.ReadOnly)
		})
		g.resume(north1, north2)
		if _, err := r.Do(t.Context(), change("c")); err != nil {
			t.Fatal(err)
		}
		g.wantApplied(t, "c")
	})
}

// Such a primary goes on saying that it is writable until its lease runs out.
func TestAClientThatIsCutOffWithThePrimaryIsReadOnlyWithTimeToSpare(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.pause(south1, south2)
		within(t, 6500*time.Millisecond, 7*time.Second, func() {
			time.Sleep(1600 * time.Millisecond)
			g.stand(stale(1), north1, north2)
			_, err := r.Do(t.Context(), change("a"))
			wantKind(t, err, wire.ReadOnly)
		})
	})
}

func TestACutIsNoticedWithoutAnyCall(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		time.Sleep(time.Minute)
		g.pause(north1, north2)
		time.Sleep(10 * time.Second)
		wantKind(t, r.Writable(), wire.ReadOnly)
	})
}

func TestAChangeGivenUpAsUnknownCannotFollowLaterOnes(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.pause(north1)
		_, err := r.Do(t.Context(), change("straggler"))
		wantKind(t, err, wire.Unknown)
		g.stand(primary(2), north2)
		if _, err := r.Do(t.Context(), change("later")); err != nil {
			t.Fatal(err)
		}
		g.resume(north1)
		g.wantApplied(t, "later")
	})
}

func TestK3AnAbandonedChangeKeepsItsPlaceAndIsNotSentAgain(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.pause(north1)
		first := r.Start(t.Context(), change("first"))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := r.Do(ctx, change("abandoned"))
		wantKind(t, err, wire.Unknown)
		last := r.Start(t.Context(), change("last"))
		g.stand(primary(2), north2)
		first.Wait(t.Context())
		last.Wait(t.Context())
		g.resume(north1)
		g.wantApplied(t, "first", "", "last") // what stands in for it has no name
	})
}

func TestAChangeWaitsLongButNotForEverForAnAnsweringPrimary(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.set(func() { g.servers[north1].mute = true })
		within(t, changeLimit, changeLimit+2*time.Second, func() {
			_, err := r.Do(t.Context(), change("a"))
			wantKind(t, err, wire.Unknown)
		})
	})
}

func TestAnExpiredSessionIsReplacedUnlessAChangeIsInDoubt(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		old, _ := r.Session(t.Context())
		g.set(func() { g.expired = g.sessions })
		if _, err := r.Do(t.Context(), change("a")); err != nil || !old.Ended() {
			t.Fatalf("got %v; the old session has ended: %v", err, old.Ended())
		}
		g.set(func() { g.servers[north1].mute = true })
		c := r.Start(t.Context(), change("b"))
		time.Sleep(time.Millisecond)
		g.kill(north1)
		g.set(func() { g.expired = g.sessions })
		g.stand(primary(2), north2)
		_, err := c.Wait(t.Context())
		wantKind(t, err, wire.Unknown)
		g.wantApplied(t, "a", "b")
	})
}

func TestX152ARetryThatIsRefusedForItsCredentialMayHaveHappened(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.set(func() { g.refusals = []error{wire.Unauthorized} })
		_, err := r.Do(t.Context(), change("a"))
		wantKind(t, err, wire.Unauthorized)

		g.set(func() { g.servers[north1].mute = true })
		c := r.Start(t.Context(), change("b"))
		time.Sleep(time.Millisecond)
		g.kill(north1)
		g.set(func() { g.refusals = []error{wire.Unauthorized} })
		g.stand(primary(2), north2)
		_, err = c.Wait(t.Context())
		g.wantApplied(t, "b")
		wantKind(t, err, wire.Unknown)
	})
}

func TestHoldingAFileOpensASession(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		r.SetOpenFiles(func() []*wire.Hold { return []*wire.Hold{{Ino: 7}} })
		time.Sleep(keepAliveEvery)
		g.set(func() {
			if len(g.holds) != 1 {
				t.Errorf("the primary knows of holds %v", g.holds)
			}
		})
	})
}

func TestARefusedCredentialFailsAtOnce(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.set(func() { g.downError = wire.Unauthorized })
		g.kill(north1, north2, south1, south2)
		within(t, 0, 0, func() {
			_, err := r.Do(t.Context(), read())
			wantKind(t, err, wire.Unauthorized)
			_, err = r.Do(t.Context(), change("a"))
			wantKind(t, err, wire.Unauthorized)
		})
	})
}

func TestAReadLeavesAServerWhoseDiskHangs(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		hung := &wire.Availability{Role: wire.Availability_FOLLOWER, DiskHungSeconds: 1}
		g.stand(hung, south1, south2)
		within(t, 0, 2*pingAfter, func() { answerer(t, r) })

		// With no other current server it fails, and takes no old answer.
		g.kill(north1)
		g.stand(stale(1), north2)
		time.AfterFunc(hungLimit, func() {
			g.set(func() {
				hung = &wire.Availability{Role: wire.Availability_FOLLOWER, DiskHungSeconds: uint32(hungLimit / time.Second)}
				g.servers[south1].availability, g.servers[south2].availability = hung, hung
			})
		})
		for _, wait := range []time.Duration{hungLimit, suspectAfter} {
			within(t, wait, wait+time.Second, func() {
				_, err := r.Do(t.Context(), read())
				wantKind(t, err, wire.Unreachable)
			})
		}
	})
}

func TestAskFailsForASilentServerOnly(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.pause(north1)
		status := &wire.Request{Op: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{}}}
		_, err := r.Ask(t.Context(), "north1", status)
		wantKind(t, err, wire.Unreachable)
		if _, err := r.Ask(t.Context(), "north2", status); err != nil {
			t.Fatal(err)
		}
	})
}

func TestFlaggedReadsWaitOutARestartOfTheLastServer(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.kill(north1, north2, south2)
		g.stand(stale(1), south1)
		answerer(t, r)
		g.kill(south1)
		time.AfterFunc(300*time.Millisecond, func() { g.set(func() { g.servers[south1].down = false }) })
		answerer(t, r)

		g.kill(south1)
		_, err := r.Do(t.Context(), read())
		wantKind(t, err, wire.Unreachable)
	})
}

func TestAReadFindsAServerThatHasJustReturnedFromALongOutage(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.kill(north1, north2, south2)
		g.stand(stale(1), south1)
		g.kill(south1)
		time.Sleep(time.Minute)
		g.set(func() { g.servers[south1].down = false })
		answerer(t, r)
	})
}

func TestOnlyACurrentServerCanSayThatAFileIsGone(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		open := &wire.Request{Op: &wire.Request_Open{Open: &wire.Open{}}}
		_, err := r.Do(t.Context(), open)
		wantKind(t, err, wire.Gone)
		g.kill(north1, north2)
		g.stand(stale(1), south1, south2)
		_, err = r.Do(t.Context(), open)
		wantKind(t, err, wire.Unreachable)
	})
}

func TestAnIdleSessionReportsAHoldAndItsEndAtOnce(t *testing.T) {
	scripted(t, Options{idleRenewal: time.Hour}, func(t *testing.T, g *grid, r *Router) {
		for _, holds := range [][]*wire.Hold{{{Ino: 7}}, nil, nil, {{Ino: 8}}, nil} {
			r.SetOpenFiles(func() []*wire.Hold { return holds })
			time.Sleep(keepAliveEvery)
			g.set(func() {
				if len(g.holds) != len(holds) {
					t.Errorf("the primary knows of holds %v, not %v", g.holds, holds)
				}
			})
		}
	})
}

func TestASessionOutlastsItsRangesOfInodes(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		s, err := r.Session(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		var last uint64
		for i := range 3 * wire.RangeSize {
			if i%100_000 == 0 {
				time.Sleep(time.Second)
			}
			ino := s.NewIno()
			if ino <= last || !s.Numbered(ino) || s.Ended() {
				t.Fatalf("inode %d is %#x, after %#x; ended: %v", i, ino, last, s.Ended())
			}
			last = ino
		}
	})
}
