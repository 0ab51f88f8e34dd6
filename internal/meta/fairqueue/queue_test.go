package fairqueue

import (
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/limits"
)

var (
	ada, mallory = limits.Of("user/ada"), limits.Of("user/mallory")
	centre       = limits.Of("centre/harwell")
)

type job struct {
	who       limits.Person
	took, own time.Duration
	put       time.Duration
	bytes     int
	// How often it was called near, and after how many turns; and the number of its own turn.
	calls, nearAt, turn int
}

// A sequencer runs a queue by a clock of its own.
type sequencer struct {
	*Queue[job]
	now   time.Duration
	turns int
}

func (s *sequencer) callNear(jobs ...*job) {
	for _, j := range jobs {
		j.calls, j.nearAt = j.calls+1, s.turns
	}
}

const horizon = 64

func newSequencer() *sequencer { return &sequencer{Queue: New[job](horizon), now: time.Hour} }

func (s *sequencer) put(n int, who limits.Person, cost time.Duration) (jobs []*job) {
	for range n {
		jobs = append(jobs, &job{who: who, took: cost, own: cost, put: s.now})
		if near, _ := s.Put(who, jobs[len(jobs)-1]); near {
			s.callNear(jobs[len(jobs)-1])
		}
	}
	return jobs
}

func (s *sequencer) step() *job {
	j := s.Take(s.now)
	if s.callNear(s.Neared()...); j != nil {
		s.turns++
		j.turn = s.turns
		s.Charge(Cost{j.took, j.own, j.bytes})
		s.now += j.took
	}
	return j
}

func (s *sequencer) drain() (order []*job) {
	for {
		if j := s.step(); j != nil {
			order = append(order, j)
		} else if at, resting := s.NextRestEnds(); resting {
			s.now = max(s.now, at)
		} else {
			return order
		}
	}
}

func TestACostlyFloodDelaysAnotherPersonByOneJob(t *testing.T) {
	for _, pair := range [][2]limits.Person{{mallory, ada}, {centre.For(1), centre.For(2)}, {centre.For(1), Server}} {
		s := newSequencer()
		flood := s.put(100, pair[0], time.Second)
		order := []*job{s.step()}
		honest := s.put(100, pair[1], time.Millisecond)
		if !slices.Equal(append(order, s.drain()...), slices.Concat(flood[:1], honest, flood[1:])) {
			t.Errorf("%v waited for more than one job, or a lane lost its order", pair[1])
		}
	}
}

func TestACentreThatMakesUpUsersGainsLittle(t *testing.T) {
	s := newSequencer()
	for uid := range uint32(10_000) {
		s.put(1, centre.For(uid), time.Millisecond)
	}
	last := s.put(100, ada, time.Millisecond)[99]
	if place := slices.Index(s.drain(), last); place > 100*(maxWeight+1) {
		t.Errorf("Ada's last job was number %d", place)
	}
}

func TestFewOfAnothersJobsMeetAFloodOfLongOnes(t *testing.T) {
	for _, cost := range []time.Duration{3, 10, 15, 20, 30, 50} {
		s := newSequencer()
		s.put(100_000, mallory, cost*time.Millisecond)
		const jobs, every = 10_000, 7 * time.Millisecond
		late := 0
		for due, done := s.now, 0; done < jobs; {
			for ; due <= s.now; due += every {
				s.put(1, ada, 50*time.Microsecond)[0].put = due
			}
			switch j := s.step(); {
			case j == nil:
				s.now += 100 * time.Microsecond
			case j.who == ada:
				if done++; s.now-j.put > 15*time.Millisecond {
					late++
				}
			}
		}
		if late > jobs/100 {
			t.Errorf("beside jobs of %d ms, %d of %d waited over 15 ms", cost, late, jobs)
		}
	}
}

func TestNobodyRestsAloneOrForAPause(t *testing.T) {
	s := newSequencer()
	busy := func(jobs []*job) {
		t.Helper()
		began, sum := s.now, time.Duration(0)
		for _, j := range jobs {
			sum += j.took
		}
		if s.drain(); s.now-began != sum {
			t.Errorf("jobs of %v in all took %v", sum, s.now-began)
		}
	}
	busy(append(s.put(10, ada, time.Second), s.put(10, Server, time.Second)...))
	paused := append(s.put(10, ada, time.Second), s.put(10, mallory, time.Second)...)
	for _, j := range paused {
		j.own = time.Millisecond
	}
	busy(paused)
}

func TestClosingEndsRests(t *testing.T) {
	s := newSequencer()
	s.put(1, ada, 0)
	s.step()
	s.put(2, mallory, time.Second)
	if s.step(); s.step() != nil || s.Len() != 0 {
		t.Fatal("Mallory did not rest")
	}
	s.Close()
	if _, ok := s.Put(ada, new(job)); ok || s.Take(s.now) == nil {
		t.Error("a closed queue must give up its jobs, and take no more")
	}
}

func TestAFloodOfBytesIsPacedWhileAnotherIsAtWork(t *testing.T) {
	s := newSequencer()
	s.put(1, ada, 0)
	s.step()
	began := s.now
	for _, j := range s.put(1000, mallory, time.Microsecond) {
		j.bytes = 64 << 10
	}
	if s.drain(); s.now-began < time.Second {
		t.Errorf("64 MB took %v", s.now-began)
	}
}

func TestAJobThatIsRunAgainIsChargedToItsOwnPerson(t *testing.T) {
	s := newSequencer()
	s.put(1, mallory, time.Microsecond)
	s.step()
	s.put(20, ada, 100*time.Microsecond)
	s.step()
	s.Resume(s.now, mallory)
	s.Charge(Cost{Took: time.Millisecond})
	s.put(20, mallory, 100*time.Microsecond)
	for i := range 8 {
		if j := s.step(); j.who != ada {
			t.Fatalf("job %d was of %v, who has had a millisecond more", i, j.who)
		}
	}
}

func TestEachJobIsCalledNearOnceAndShortlyBeforeItsTurn(t *testing.T) {
	for _, people := range []int{1, 2, 16} {
		s := newSequencer()
		for range 10 * horizon {
			for uid := range people {
				s.put(1, centre.For(uint32(uid+1)), time.Microsecond)
			}
		}
		for range 3 * horizon {
			s.step()
		}
		if late := s.put(1, ada, time.Microsecond)[0]; late.calls != 1 {
			t.Errorf("beside %d long queues, a newcomer's job is not near", people)
		}
		for _, j := range s.drain() {
			if lead := j.turn - j.nearAt; j.calls != 1 || lead > 2*horizon || j.who != ada && lead < horizon/2 {
				t.Fatalf("among %d people, a job was called near %d times, %d turns before its own", people, j.calls, lead)
			}
		}
	}
}
