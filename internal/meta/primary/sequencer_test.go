package primary

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/admission"
	"github.com/twinfs/twinfs/internal/meta/fairqueue"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/leases"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var ada, mallory = limits.Person{Account: "ada"}, limits.Person{Account: "mallory"}

// A rush is a sequencer in virtual time. Mallory's lane is resting, and her hold is being recalled.
type rush struct {
	sequencer
	clock  time.Duration
	holder *leases.Holder
	ran    map[limits.Person]int
}

func newRush(t *testing.T) *rush {
	r := &rush{clock: time.Minute, ran: map[limits.Person]int{}}
	r.now, r.jobs, r.admission = func() time.Duration { return r.clock }, fairqueue.New[job](aheadHorizon), new(admission.Controller)
	r.ahead = new(aheadQueue)
	r.leases = leases.New[*job](0, leases.Config{Epoch: 1, Resumable: func() {}})
	r.holder = r.leases.Join(mallory.Account, true, func() {})
	hold := wire.HoldSubject(10)
	on := &wire.Dependencies{AsOf: &wire.Position{Epoch: 1}, Subjects: []uint64{uint64(hold)}}
	r.leases.Handle(r.clock, r.clock+time.Second, r.holder, &wire.LeaseRequest{Renewal: 1, Wanted: []*wire.CallbackRequest{{On: on}}})
	r.leases.Admit(r.clock, leases.Change[*job]{Touched: []wire.Subject{hold}, Record: 1})

	r.put(ada, 0)
	r.step()
	r.put(mallory, 50*time.Millisecond)
	r.step()
	if _, resting := r.jobs.NextRestEnds(); !resting || !r.leases.Draining()[r.holder] {
		t.Fatal("she is not both resting and waited for")
	}
	clear(r.ran)
	return r
}

// put queues a job. All of Mallory's claim to have been answered.
func (r *rush) put(who limits.Person, takes time.Duration) {
	j := &job{who: who, run: func(tx kv.Txn, _ namespace.Env) {
		for range takes / perGet {
			tx.Get([]byte("key"))
		}
		r.clock += takes
		r.ran[who]++
	}}
	if who == mallory {
		j.answered, j.delayed = true, r.holder
	}
	r.jobs.Put(who, j)
}

func (r *rush) step() {
	if j := r.take(r.clock); j != nil {
		r.runJob(j, kv.NewDraft(&kv.Memory{}), namespace.Env{})
	} else {
		r.clock += rushEvery
	}
}

func TestX160AFloodOfRushedChangesTakesTurnsWithOthers(t *testing.T) {
	r := newRush(t)
	for range 100 {
		r.put(mallory, time.Millisecond)
		r.put(ada, time.Millisecond)
	}
	for range 100 {
		r.step()
		r.put(mallory, time.Millisecond)
	}
	if r.ran[ada] < 45 || r.ran[mallory] < 45 {
		t.Errorf("of 100 turns Ada had %d, and Mallory %d", r.ran[ada], r.ran[mallory])
	}
}

func TestX160CostlyChangesDoNotPassARest(t *testing.T) {
	r := newRush(t)
	for range 100 {
		r.put(mallory, 30*time.Millisecond)
	}
	for began := r.clock; r.clock < began+3*time.Second; {
		r.step()
	}
	if r.ran[mallory] > 1 {
		t.Errorf("%d of them ran while she was resting", r.ran[mallory])
	}
}
