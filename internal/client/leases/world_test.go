package leases

import (
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	recalls "github.com/twinfs/twinfs/internal/meta/leases"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A world is the machine and a real cache, joined to the servers' real rules and table of recalls by a path that
// delivers only when it is told to. It does what a Keeper does, with no goroutine and no clock.
type world struct {
	*testing.T
	machine
	scope      Scope
	now        time.Duration
	refs       map[string]*wire.Ref // by path
	transcript strings.Builder

	mount, other *testSession
	waiting      []*waitingCall
	tended       []*tendedLease
	flushes      []errand
	up           []*message // on their way to the primary

	keys    *kv.Memory
	env     namespace.Env
	recalls *recalls.Table[*message]
	holder  *recalls.Holder
}

type testSession struct{ id, secret, last uint64 }

func (s *testSession) ID() uint64               { return s.id }
func (s *testSession) Ended() bool              { return false }
func (s *testSession) NewIno() uint64           { s.last++; return wire.FirstIno(s.id) + s.last }
func (s *testSession) Numbered(ino uint64) bool { return wire.RangeOf(ino) == s.id }
func (s *testSession) Grant() *wire.Grant       { return new(wire.Grant) }
func (s *testSession) LockEpochNumber() uint64  { return 0 }

type message struct {
	req     *wire.Request
	from    *testSession
	resumed bool
	wait    recalls.Wait
	done    func(*wire.Reply, error)
}

type waitingCall struct {
	step
	finish func(step)
}

type tendedLease struct {
	*lease
	shown  state
	rewind int // counts the times that outcomes stopped mattering
}

func newWorld(t *testing.T, scope Scope) *world {
	w := &world{T: t, scope: scope, keys: new(kv.Memory), refs: map[string]*wire.Ref{"/": {Ino: wire.RootIno}}}
	w.env.Env = catalog.Env{Sites: wire.BothSites, Seal: auth.NewSeal(make([]byte, 32))}
	w.env.Peer = auth.Identity{Role: auth.RoleAdmin, Name: "admin"}
	w.must(w.keys.Update(func(tx kv.Txn) error {
		namespace.Format(tx, 0, 0o777)
		for _, s := range []**testSession{&w.mount, &w.other} {
			opened := namespace.Change(tx, w.env, &wire.Request{Op: &wire.Request_OpenSession{OpenSession: new(wire.OpenSession)}})
			*s = &testSession{id: opened.Session, secret: opened.Secret}
		}
		return nil
	}))
	w.machine = newMachine(Config{
		Scope: scope, Cache: cache.New(cache.Options{Bytes: 1 << 20, Send: func() {}}), Log: slog.New(slog.DiscardHandler),
		HasRoom: func(int) bool { return true }, Sites: func() wire.Sites { return wire.BothSites },
	}, w.clock, w.clock)
	w.elect()
	w.now += time.Minute
	return w
}

func (w *world) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) clock() time.Time { return time.Unix(1_800_000_000, 0).Add(w.now) }

func (w *world) say(format string, args ...any) { fmt.Fprintf(&w.transcript, format+"\n", args...) }

// elect begins an epoch. Changes that were waiting for a recall are sent again.
func (w *world) elect() {
	if w.recalls != nil {
		w.up = append(w.recalls.Abandon(), w.up...)
	}
	w.env.Committed.Epoch++
	w.recalls = recalls.New[*message](w.now, recalls.Config{Epoch: w.env.Committed.Epoch, First: w.env.Committed.Seq, Resumable: func() {}})
	w.holder = w.recalls.Join(w.env.Peer.Account(), false, func() {})
	w.cache.Reset(w.env.Committed.Epoch)
}

// describe names a request as a transcript shows it.
func (w *world) describe(req *wire.Request) string {
	text := string(req.ProtoReflect().WhichOneof(req.ProtoReflect().Descriptor().Oneofs().ByName("op")).Name())
	e := req.Effects()
	for _, dir := range e.Takes {
		text += " " + w.pathOf(dir)
	}
	for _, p := range e.Parts {
		if p.Ref != nil {
			text += " " + path.Join(w.pathOf(p.Ref), string(p.Name))
		}
	}
	switch d := req.Delegated; {
	case req.GetCreate().GetHold():
		text += ", asking for a hold"
	case d.GetBehind():
		text += fmt.Sprint(", as change ", d.Follows+1)
	case d.GetFollows() > 0:
		text += fmt.Sprint(", after change ", d.Follows)
	}
	return text
}

func (w *world) pathOf(ref *wire.Ref) string {
	for p, known := range w.refs {
		if known.Ino == ref.Ino {
			return p
		}
	}
	return "?"
}

func (w *world) send(req *wire.Request, done func(*wire.Reply, error)) {
	w.say("> %s", w.describe(req))
	w.cache.Changing(w.clock(), req)
	w.changing(req)
	w.up = append(w.up, &message{req: req, from: w.mount, done: done})
}

// follow takes a call's steps, as far as it can without waiting.
func (w *world) follow(s step, finish func(step)) {
	switch {
	case s.resume != nil:
		w.waiting = append(w.waiting, &waitingCall{s, finish})
	case s.send != nil:
		w.send(s.send, func(reply *wire.Reply, err error) {
			if s.outcome != nil {
				w.follow(s.outcome(reply, err), finish)
			} else {
				finish(step{reply: reply, err: err})
			}
		})
	default:
		finish(s)
	}
}

// settle lets the client do all that it can without hearing from the primary.
func (w *world) settle() {
	for quiet := 0; quiet < 3; quiet++ {
		before := w.transcript.Len()
		w.startErrands()
		for _, l := range w.tended {
			w.tendOnce(l)
		}
		w.tended = slices.DeleteFunc(w.tended, func(l *tendedLease) bool { return l.state == over })
		w.flushes = slices.DeleteFunc(w.flushes, func(e errand) bool {
			done := allDone(e.flush)
			if done {
				e.done(nil, nil)
			}
			return done
		})
		waiting := w.waiting
		w.waiting = nil
		for _, c := range waiting {
			w.follow(c.resume(), c.finish)
		}
		if w.transcript.Len() > before {
			quiet = 0
		}
	}
}

func allDone(work []deferral) bool {
	return !slices.ContainsFunc(work, func(d deferral) bool { return !d.Work.(*testWork).isDone })
}

// sendAll sends work in the order of its paths, since a queue has it in none.
func sendAll(work []deferral) {
	slices.SortStableFunc(work, func(a, b deferral) int { return strings.Compare(a.Work.(*testWork).path, b.Work.(*testWork).path) })
	for _, d := range work {
		d.Send()
	}
}

func (w *world) startErrands() {
	errands := w.errands
	w.errands = nil
	for _, e := range errands {
		switch {
		case e.tend != nil:
			w.tended = append(w.tended, &tendedLease{lease: e.tend})
		case e.req != nil:
			w.send(e.req, e.done)
		default:
			sendAll(e.flush)
			w.flushes = append(w.flushes, e)
		}
	}
}

func (w *world) tendOnce(l *tendedLease) {
	unsent, _ := w.tend(l.lease)
	if l.shown != l.state {
		l.shown = l.state
		w.say("the lease is %s", []string{"asked for", "active", "draining", "being given back", "over"}[l.state])
	}
	for _, req := range unsent {
		rewind := l.rewind
		w.send(req, func(reply *wire.Reply, err error) {
			if rewind == l.rewind && !w.takeOutcome(l.lease, reply, err) {
				l.rewind++
			}
		})
	}
	l.noteSent(len(unsent))
}

// deliver carries messages both ways until nothing more happens.
func (w *world) deliver() {
	for moved := true; moved; w.settle() {
		said := w.cache.Outbox()
		if said != nil {
			w.recalls.Handle(w.now, w.now+time.Hour, w.holder, said)
		}
		up := w.up
		w.up = nil
		for _, m := range up {
			w.serve(m)
		}
		moved = w.resume() || said != nil || len(up) > 0
		if heard := w.recalls.Outbox(w.holder); heard != nil {
			w.cache.Receive(w.clock(), heard)
			moved = true
		}
	}
}

func (w *world) resume() (some bool) {
	for _, m := range w.recalls.Resume() {
		m.resumed, some = true, true
		w.serve(m)
	}
	return some
}

// serve runs a request at the primary, and answers it unless it is put aside.
func (w *world) serve(m *message) {
	req, env := m.req.CloneVT(), w.env
	m.from.last++
	req.Id, req.Session, req.Secret, env.Now = m.from.last, m.from.id, m.from.secret, w.clock().UnixNano()
	if req.Class() == wire.Read {
		reply := namespace.Read(w.keys, env, req)
		m.done(reply, reply.Failure.Err())
		return
	}
	if m.from == w.mount {
		w.holder.Progress(w.now)
	}
	w.env.Committed.Seq++
	env.Committed.Seq, env.Callbacks = w.env.Committed.Seq, &callbacks{w: w, m: m}
	draft := kv.NewDraft(w.keys)
	reply := namespace.Change(draft, env, req)
	w.must(w.keys.Apply(draft.Changes()))
	if err := reply.Failure.Err(); wire.KindOf(err) != wire.Recalling {
		m.done(reply, err)
	}
}

// callbacks joins the rules to the table of recalls, as package primary does.
type callbacks struct {
	namespace.Callbacks
	w    *world
	m    *message
	ends recalls.Ending
}

func (c *callbacks) Admit(touched []wire.Subject) error {
	w, m := c.w, c.m
	change := recalls.Change[*message]{Job: m, Touched: touched, Record: w.env.Committed.Seq, By: m.from.id, Resumed: m.resumed, Ends: c.ends, Wait: &m.wait}
	if m.wait.Refusal() == nil && !w.recalls.Admit(w.now, change) {
		return wire.Recalling
	}
	return m.wait.Refusal()
}

func (c *callbacks) AdmitTargets([]namespace.Target) bool { return true }
func (c *callbacks) Bind(uint64)                          {}
func (c *callbacks) Vacate(dir uint64)                    { c.w.recalls.Vacate(dir) }
func (c *callbacks) Recall(l namespace.RecalledLease)     { c.ends = recalls.Ending(l) }

func (c *callbacks) MayHold(dir uint64) bool {
	return c.w.recalls.MayHold(c.w.now, c.w.holder, dir, c.m.from.id)
}

func (c *callbacks) MayDelegate(dir uint64) bool {
	return c.w.recalls.MayDelegate(c.w.now, c.w.holder, dir, c.m.from.id)
}

func (c *callbacks) WatchesEndedBy(touched []wire.Subject, req *wire.Request) []wire.Subject {
	if c.m.from != c.w.mount {
		return c.w.recalls.WatchesEndedBy(c.w.now, nil, touched, req)
	}
	return c.w.recalls.WatchesEndedBy(c.w.now, c.w.holder, touched, req)
}

func (c *callbacks) Watch(dir uint64) bool {
	return c.w.recalls.Watch(c.w.now, c.w.holder, dir, c.m.from.id)
}

func (c *callbacks) WatchNames(dir uint64) bool {
	return c.w.recalls.WatchNames(c.w.now, c.w.holder, dir, c.m.resumed)
}

func (c *callbacks) GrantHold(dir uint64, asOf *wire.Position) bool {
	return c.m.from == c.w.mount && c.w.recalls.GrantHold(c.w.now, c.w.holder, dir, asOf)
}
