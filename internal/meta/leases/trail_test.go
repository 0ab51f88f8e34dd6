package leases

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestCallbacksAreGrantedAgainOnlyAlongAnUnbrokenTrail(t *testing.T) {
	quiet, changed := wire.EntriesSubject(7), wire.EntriesSubject(8)
	record := func(epoch, seq uint64, subjects ...uint64) *wire.Record {
		return &wire.Record{Epoch: epoch, Seq: seq, Touched: &wire.Touched{Boot: 100 + epoch, Subjects: subjects}}
	}
	whole := []*wire.Record{record(1, 4), record(1, 5, uint64(quiet)), record(1, 6, uint64(changed)), record(2, 7), record(3, 8)}
	heard := &wire.Heard{Epoch: 1, Boot: 101, Seq: 5}
	for name, c := range map[string]struct {
		records []*wire.Record
		since   *wire.Heard
		checked bool
	}{
		"two failovers":              {whole, heard, true},
		"a restart":                  {whole[2:], heard, false},
		"a gap":                      {[]*wire.Record{whole[0], whole[1], whole[3], whole[4]}, heard, false},
		"a cut":                      {[]*wire.Record{whole[0], whole[1], whole[2], record(3, 6), record(3, 7), whole[4]}, heard, false},
		"a forced promotion":         {[]*wire.Record{whole[0], whole[1], whole[2], {Epoch: 2, Seq: 7}, whole[4]}, heard, false},
		"a record that was not kept": {whole, &wire.Heard{Epoch: 1, Boot: 101, Seq: 7}, false},
		"another history":            {whole, &wire.Heard{Epoch: 1, Boot: 9, Seq: 5}, false},
		"the present epoch":          {whole, &wire.Heard{Epoch: 3, Boot: 103, Seq: 8}, false},
	} {
		trail := NewTrail()
		trail.Note(0, c.records)
		table := New[int](0, Config{Epoch: 3, First: 8, Trail: trail})
		h := table.Join("ada", true, func() {})
		on := &wire.Dependencies{AsOf: &wire.Position{Epoch: 1, Seq: 5}, Subjects: []uint64{uint64(quiet), uint64(changed), uint64(wire.HoldSubject(9))}}
		table.Handle(0, time.Second, h, &wire.LeaseRequest{Wanted: []*wire.CallbackRequest{{On: on, Since: c.since}}})
		verdict := table.Outbox(h).GetVerdicts()[0]
		if _, granted := h.subjects[quiet]; verdict.GetChecked() != c.checked || granted != c.checked || len(h.subjects) > 1 {
			t.Errorf("after %s the verdict is %v", name, verdict)
		}
	}
}

// A deposed primary's last record was never committed. It fetches a state that has another record 6, whose subjects it is never told.
func TestX4882AFetchedStateBreaksTheTrailWhereverItEnds(t *testing.T) {
	record := func(epoch, seq uint64) *wire.Record {
		return &wire.Record{Epoch: epoch, Seq: seq, Touched: &wire.Touched{Boot: 100 + epoch}}
	}
	for endedIn, want := range map[uint64]bool{1: true, 2: false} {
		trail := NewTrail()
		trail.Note(0, []*wire.Record{record(1, 5), record(1, 6)})
		trail.Note(endedIn, []*wire.Record{record(2, 7), record(3, 8)})
		if got := trail.spans(&wire.Heard{Epoch: 1, Boot: 101, Seq: 5}, 8); got != want {
			t.Errorf("if record 6 is of epoch %d, the trail spans it: %v", endedIn, got)
		}
	}
}

func TestANewAtimeIsInTheNextRecordsTrail(t *testing.T) {
	table, s := New[int](0, Config{Epoch: 1}), wire.EntriesSubject(7)
	table.TellOfReads(map[wire.Subject][]*wire.NotedRead{s: {{}}})
	if first, second := table.TakeTouched(), table.TakeTouched(); len(first) != 1 || first[0] != uint64(s) || len(second) > 0 {
		t.Errorf("the next records touch %v and %v", first, second)
	}
}
