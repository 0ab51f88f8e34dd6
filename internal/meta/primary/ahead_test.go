package primary

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/twinfs/twinfs/internal/meta/admission"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// sendAhead sends a change, and runs it ahead of its turn.
func (s *stream) sendAhead(req *wire.Request) (id uint64) {
	CheckRunsAhead.Store(true)
	id = s.send(req)
	CheckRunsAhead.Store(false)
	c := s.rig.ahead.changes[0]
	if s.rig.ahead.drain(s.rig.runAhead); c.ahead.speculation == nil {
		s.rig.Fatalf("ahead of its turn, %v gave %v", req, c.ahead.proposal.Reply)
	}
	return id
}

func TestARunAheadAnswersForItsTurn(t *testing.T) {
	chmod := func(s *stream, dir *wire.Ref) {
		s.sendAhead(&wire.Request{Caller: caller, Op: &wire.Request_SetAttr{SetAttr: &wire.SetAttr{File: dir, Change: &wire.AttrChange{Mode: new(uint32(0o500))}}}})
	}
	for name, c := range map[string]struct {
		before, after func(*stream, *wire.Ref)
		want          func(*rig, *wire.Reply) bool
	}{
		"its stream closes the directory first": {before: chmod, want: failsWith(wire.AccessDenied)},
		"it is withdrawn":                       {after: func(s *stream, _ *wire.Ref) { s.NoteAwaited(0, []uint64{s.last}) }, want: failsWith(wire.Unknown)},
		"inline bytes are shut out": {
			after: func(s *stream, _ *wire.Ref) { s.rig.admission.Adjust(time.Second, admission.Conditions{}) },
			want:  failsWith(wire.NeedsCopy),
		},
		"a site is dropped": {
			after: func(s *stream, _ *wire.Ref) { s.rig.availability.Sites, s.rig.availability.Parted = wire.SiteSet(0), 1 },
			want:  func(_ *rig, reply *wire.Reply) bool { return wire.Sites(reply.Layout.GetSites()) == wire.SiteSet(0) },
		},
		"its turn is late": {
			after: func(s *stream, _ *wire.Ref) { s.rig.clock += time.Second },
			want: func(r *rig, reply *wire.Reply) bool {
				return r.clocks.Wall().UnixNano()-reply.Attr.GetCtime() < int64(namespace.MaxEarly)
			},
		},
	} {
		r := newRig(t)
		s := r.connect()
		dir := s.mkdir(&wire.Ref{Ino: wire.RootIno})
		if c.before != nil {
			c.before(s, dir)
		}
		id := s.sendAhead(s.saveOf(dir, true))
		if c.after != nil {
			c.after(s, dir)
		}
		if r.sequence(); !c.want(r, s.replies[id]) {
			t.Errorf("%s: the save gave %v", name, s.replies[id])
		}
	}
}

func failsWith(kind wire.Kind) func(*rig, *wire.Reply) bool {
	return func(_ *rig, reply *wire.Reply) bool {
		return reply.Failure != nil && wire.KindOf(reply.Failure.Err()) == kind
	}
}

func TestADirectorysTimeRisesThoughAnEarlierRunHasALaterTurn(t *testing.T) {
	r := newRig(t)
	first, second := r.connect(), r.connect()
	dir := first.mkdir(&wire.Ref{Ino: wire.RootIno})
	id := first.send(first.createOf(dir, syscall.S_IFREG))
	second.sendAhead(second.createOf(dir, syscall.S_IFREG))
	r.clock += 10 * time.Millisecond
	r.sequence()

	view := r.database.View(metadb.Latest)
	defer view.Close()
	stat := namespace.Read(view, r.env(first.Peer), &wire.Request{Caller: caller, Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: dir}}})
	if between := first.replies[id].Attr.Ctime; stat.Attr.GetMtime() <= between {
		t.Errorf("the directory's time went from %d to %d", between, stat.Attr.GetMtime())
	}
}

func TestX1881ASmallChangeKeepsNoLargeResultWhileItWaits(t *testing.T) {
	r := newRig(t)
	s := r.connect()
	dir := s.mkdir(&wire.Ref{Ino: wire.RootIno})
	set := func(name string, size int) *wire.Request {
		return &wire.Request{Caller: caller, Op: &wire.Request_SetXattr{SetXattr: &wire.SetXattr{File: dir, Name: []byte(name), Value: make([]byte, size)}}}
	}
	s.do(set("user.large", 60_000))
	for range busyQueue + 1 {
		s.send(set("user.small", 1)) // which rewrites the large one too
	}
	c := r.ahead.changes[0]
	if r.ahead.drain(r.runAhead); c.ahead.speculation != nil || c.ahead.proposal.Reply != nil {
		t.Error("the result is kept")
	}
	r.sequence()
	r.must(s.replies[s.last].Failure.Err())
}

// stands reports whether a save's run ahead is used in its turn, in which case it is checked against a run in that turn.
func (s *stream) stands(id uint64) bool {
	CheckRunsAhead.Store(true)
	defer CheckRunsAhead.Store(false)
	before := stoodSoFar()
	s.rig.sequence()
	return s.replies[id] != nil && stoodSoFar() > before
}

func TestARunAheadOutlastsOnlyWhatItsSaveDoesNotSeeOfAStore(t *testing.T) {
	change := func(do func(kv.Txn, uint32) (*catalog.Store, error)) func(*rig, *wire.Copy) {
		return func(r *rig, c *wire.Copy) {
			r.update(func(tx kv.Txn) error { _, err := do(tx, c.Store); return err })
		}
	}
	for name, c := range map[string]struct {
		meanwhile     func(*rig, *wire.Copy)
		stands, saves bool
	}{
		"older copies are compared": {func(r *rig, c *wire.Copy) { r.compare(c.Store, c.Serial-1) }, true, true},
		"its copy is found missing": {func(r *rig, c *wire.Copy) { r.compare(c.Store, c.Serial) }, false, false},
		"its space falls": {change(func(tx kv.Txn, id uint32) (*catalog.Store, error) {
			return catalog.Heard(tx, id, 1, catalog.Room{Capacity: 9, Free: 1, Full: true})
		}), true, true},
		"it is down":    {change(catalog.MarkDown), false, false},
		"it is drained": {change(catalog.Drain), false, true},
		"it restarts": {change(func(tx kv.Txn, _ uint32) (*catalog.Store, error) {
			return catalog.Register(tx, "north", 0, &wire.RegisterStore{Boot: 2, Address: "north:1"})
		}), false, false},
	} {
		for _, warm := range []bool{false, true} { // the store's row is a new finding, or one that was kept
			r := newRig(t)
			s := r.connect()
			dir := s.mkdir(&wire.Ref{Ino: wire.RootIno})
			if warm {
				s.do(s.saveOf(dir, false))
			}
			save := s.saveOf(dir, false)
			id := s.sendAhead(save)
			c.meanwhile(r, save.GetCreate().Save.Uploads[0].Receipts[0].Copy)
			wantSaved := c.saves && (warm || name != "it is drained") // an empty store takes no more
			if stood, failure := s.stands(id), s.replies[id].Failure; stood != c.stands || (failure == nil) != wantSaved {
				t.Errorf("%s, after an earlier save: %v. The run ahead stood: %v, and the save's failure is %v", name, warm, stood, failure)
			}
		}
	}
}

func TestSingleSiteSavesAreRunAhead(t *testing.T) {
	for _, inline := range []bool{false, true} {
		r := newRig(t)
		s := r.connect()
		dir := s.mkdir(&wire.Ref{Ino: wire.RootIno})
		r.dropSouth()
		s.do(s.saveOf(dir, inline)) // an absence's first inline save notes that
		const saves = 3
		for range saves {
			s.sendAhead(s.saveOf(dir, inline))
		}
		r.compare(r.stores[0].ID, r.stores[0].Began()) // so that they have guessed the wrong record
		before := stoodSoFar()
		if s.stands(s.last); stoodSoFar() != before+saves {
			t.Errorf("inline: %v. Only %v runs ahead stood", inline, stoodSoFar()-before)
		}
		for id := s.last - saves; id <= s.last; id++ {
			if reply := s.replies[id]; reply.Failure != nil || wire.Sites(reply.Layout.GetSites()) != wire.SiteSet(0) {
				t.Errorf("inline: %v. A save gave %v", inline, reply)
			}
		}
	}
}

func stoodSoFar() float64 { return countOf(runsStood) }

func countOf(c prometheus.Counter) float64 {
	var m dto.Metric
	_ = c.Write(&m) // a counter's cannot fail
	return m.Counter.GetValue()
}

func TestTheSequencerDoesNotWaitForARunAhead(t *testing.T) {
	r := newRig(t)
	s := r.connect()
	dir := s.mkdir(&wire.Ref{Ino: wire.RootIno})
	for _, stopsFirst := range []bool{true, false} {
		CheckRunsAhead.Store(true)
		id := s.send(s.saveOf(dir, false))
		CheckRunsAhead.Store(false)
		c, view := r.ahead.changes[0], r.database.View(metadb.Latest)
		r.ahead.changes = nil
		var worker sync.WaitGroup
		begun, answered := make(chan struct{}), make(chan struct{})
		worker.Go(func() {
			c.race.run(func() {
				if close(begun); stopsFirst {
					<-answered
				}
				c.runOn(view) // or else beside its turn, for the race detector
				<-answered
			})
		})
		<-begun
		r.sequence()
		close(answered)
		worker.Wait()
		if r.must(view.Close()); !s.replies[id].GetCreated() {
			t.Errorf("the save gave %v", s.replies[id])
		}
	}
}

func TestX4930RunsAheadStandHoweverLongTheQueue(t *testing.T) {
	r := newRig(t)
	s := r.connect()
	dir := s.mkdir(&wire.Ref{Ino: wire.RootIno})
	s.do(s.saveOf(dir, false)) // a first save writes what the next reads
	const saves, perRecord = 5 * aheadHorizon, 25 * time.Millisecond
	for range saves {
		s.send(s.saveOf(dir, false))
	}
	began, repeated := r.clock, countOf(runsRepeated)
	for r.sequencer.jobs.Len() > 0 {
		r.ahead.drain(r.runAhead)
		r.sequencer.runBatch(r.sequencer.next(r.clock))
		b := <-r.sequencer.numbered
		for _, j := range b.jobs {
			if j.toRunAhead != nil && !j.toRunAhead.ahead.env.Early {
				t.Fatal("a save was not run ahead")
			}
		}
		r.confirm([]*batch{b})
		r.clock += perRecord
	}
	if repeated = countOf(runsRepeated) - repeated; repeated > saves/100 || r.clock-began < 2*namespace.MaxEarly { // the table of writes errs now and then
		t.Errorf("%v of %d runs ahead were repeated, in %v", repeated, saves, r.clock-began)
	}
	for _, reply := range s.replies {
		r.must(reply.Failure.Err())
	}
}

func renameIn(dir *wire.Ref, name []byte, newName string) *wire.Request {
	return &wire.Request{Caller: caller, Op: &wire.Request_Rename{Rename: &wire.Rename{FromDir: dir, FromName: name, ToDir: dir, ToName: []byte(newName)}}}
}

func TestRenamesOfFilesAreRunAheadAndOnlyOneOfTwoWins(t *testing.T) {
	r := newRig(t)
	s := r.connect()
	dir := s.mkdir(&wire.Ref{Ino: wire.RootIno})
	create := func(kind uint32) []byte {
		req := s.createOf(dir, kind|0o755)
		s.do(req)
		return req.GetCreate().GetName()
	}
	a, b, below := create(syscall.S_IFREG), create(syscall.S_IFREG), create(syscall.S_IFDIR)
	s.sendAhead(renameIn(dir, a, "a"))
	s.sendAhead(renameIn(dir, b, "b"))
	loser, before := s.sendAhead(renameIn(dir, a, "c")), stoodSoFar()
	if s.stands(loser); stoodSoFar() != before+2 || !failsWith(wire.NotFound)(r, s.replies[loser]) {
		t.Errorf("%v runs ahead stood, and the second rename of one file gave %v", stoodSoFar()-before, s.replies[loser])
	}

	CheckRunsAhead.Store(true)
	moved := s.send(renameIn(dir, below, "d"))
	if s.stands(moved) || s.replies[moved].Failure != nil {
		t.Errorf("a directory was moved ahead of its turn, or gave %v", s.replies[moved])
	}
}
