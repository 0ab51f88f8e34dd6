package leases

import (
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// TestTranscripts runs the scripts in testdata; -rewrite records their outputs. The commands are:
//
//	mount new-names|everything   begins a world
//	run                          has a line of input for each of the following
//
//	mkdir, rmdir, rename, chmod, lookup, list PATH...   calls through the mount; "as UID" may come first
//	open PATH, fchmod PATH, close PATH                  a plain create, and what its maker does next
//	on PATH, off PATH                                   its owner's choice of write-behind
//	fsync                                               a barrier
//	other CALL                                          a call by another client, whose path is always quick
//	deliver                                             the mount's path carries all that it has, both ways
//	refuse                                              its changes in flight find no primary
//	wait DURATION                                       with nothing delivered
//	trickle DURATION                                    likewise, but the primary sees bytes arriving
//	failover                                            the new primary gets only the first word of the cache
//
// In the output, ">" is a request that leaves the mount.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, file string) {
		var w *world
		datadriven.RunTest(t, file, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "mount" {
				w = newWorld(t, map[string]Scope{"new-names": NewNames, "everything": Everything}[d.CmdArgs[0].Key])
			}
			w.transcript.Reset()
			for line := range strings.Lines(d.Input) {
				w.do(strings.TrimSpace(line))
				w.settle()
			}
			return w.transcript.String()
		})
	})
}

func (w *world) do(line string) {
	words, caller := strings.Fields(line), &wire.Caller{Uid: 1000, Gid: 1000}
	if words[0] == "as" {
		uid, err := strconv.ParseUint(words[1], 10, 32)
		w.must(err)
		words, caller.Uid = words[2:], uint32(uid)
	}
	finish := func(s step) { w.report(line, words[len(words)-1], s) }
	switch words[0] {
	case "deliver":
		w.deliver()
	case "failover":
		w.elect()
		if said := w.cache.Outbox(); said != nil {
			w.recalls.Handle(w.now, w.now+time.Hour, w.holder, said)
		}
	case "refuse":
		up := w.up
		w.up = nil
		for _, m := range up {
			m.done(nil, wire.ReadOnly)
		}
	case "wait", "trickle":
		w.pass(words[1], words[0] == "trickle")
	case "other":
		w.asOther(w.request(caller, w.other, words[1:]), finish)
	case "open":
		w.open(w.request(caller, w.mount, words), words[1], finish)
	case "fchmod":
		w.fchmod(w.request(caller, w.mount, []string{"chmod", words[1]}), words[1], finish)
	case "close":
		f := w.names.byIno[w.refs[words[1]].Ino]
		if f != nil && f.creation != nil {
			f.creation.Send()
		}
		if f != nil && f.attrs != nil {
			f.attrs.Send()
		} else {
			w.names.uncover(f)
		}
	case "fsync":
		mark := w.losses.Mark()
		w.follow(w.trees.barrier(caller.Uid, Sync, &mark).pass(w.losses, nil), finish)
	default:
		w.call(w.request(caller, w.mount, words), finish)
	}
}

func (w *world) pass(length string, arriving bool) {
	d, err := time.ParseDuration(length)
	w.must(err)
	for end := w.now + d; w.now < end; w.settle() {
		if w.now += 50 * time.Millisecond; arriving {
			w.holder.Progress(w.now)
		}
		w.recalls.Tick(w.now)
		w.resume()
	}
}

func (w *world) report(line, p string, s step) {
	if s.err != nil {
		w.say("%s: %v", line, wire.KindOf(s.err).Errno())
		return
	}
	result := "ok"
	if s.reply.GetAttr() != nil {
		w.refs[p] = s.reply.Attr.Ref()
		result += ", mode " + strconv.FormatUint(uint64(s.reply.Attr.Mode&0o777), 8)
	}
	for _, e := range s.reply.GetEntries() {
		result += " " + string(e.Name)
	}
	w.say("%s: %s", line, result)
}

func (w *world) request(caller *wire.Caller, s *testSession, words []string) *wire.Request {
	req, p := &wire.Request{Caller: caller}, words[1]
	dir, name := w.refs[path.Dir(p)], []byte(path.Base(p))
	switch words[0] {
	case "mkdir":
		req.Op = &wire.Request_Create{Create: &wire.Create{Dir: dir, Name: name, Ino: s.NewIno(), Mode: syscall.S_IFDIR | 0o777, Exclusive: true}}
	case "open":
		create := &wire.Create{Dir: dir, Name: name, Ino: s.NewIno(), Mode: syscall.S_IFREG | 0o644, Exclusive: true, RangeLease: s.last}
		req.Op = &wire.Request_Create{Create: create}
	case "rmdir":
		req.Op = &wire.Request_Remove{Remove: &wire.Remove{Dir: dir, Name: name, Directory: true}}
	case "rename":
		req.Op = &wire.Request_Rename{Rename: &wire.Rename{FromDir: dir, FromName: name, ToDir: w.refs[path.Dir(words[2])], ToName: []byte(path.Base(words[2]))}}
	case "chmod":
		req.Op = &wire.Request_SetAttr{SetAttr: &wire.SetAttr{File: w.refs[p], Change: &wire.AttrChange{Mode: new(uint32(0o700))}}}
	case "on", "off":
		req.Op = &wire.Request_SetXattr{SetXattr: &wire.SetXattr{File: w.refs[p], Name: []byte(wire.WriteBehindXattr), Value: []byte(words[0])}}
	case "lookup":
		req.Op = &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: dir, Names: [][]byte{name}}}
	case "list":
		req.Op = &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: w.refs[p]}}
	default:
		w.Fatalf("unknown call %q", words[0])
	}
	return req
}

// asOther makes a call as a client that has no leases.
func (w *world) asOther(req *wire.Request, finish func(step)) {
	w.serve(&message{req: req, from: w.other, done: func(reply *wire.Reply, err error) {
		if !errors.Is(err, wire.Held) {
			finish(step{reply: reply, err: err})
			return
		}
		end := newMachine(Config{}, w.clock, w.clock).makeWay(req, reply).send
		w.serve(&message{req: end, from: w.other, done: func(_ *wire.Reply, err error) {
			if err != nil {
				finish(failWith(err))
			} else {
				w.asOther(req, finish)
			}
		}})
	}})
}

// call does what Router.Do does.
func (w *world) call(req *wire.Request, finish func(step)) {
	if free, _ := w.names.search(req); free {
		finish(failWith(wire.NotFound))
		return
	}
	attrs, creations := w.names.noticedBy(req)
	noticed := append(attrs, creations...)
	sendAll(noticed)
	var next func() step
	next = func() step {
		switch {
		case !allDone(noticed):
			return step{resume: next}
		case w.scope != Everything && w.trees.onChosen == nil:
			return step{send: req}
		case req.Class() == wire.Read:
			return w.trees.route(req)
		case namespace.CanTry(req):
			return w.trees.answer(w.mount, 0, 0, req)
		}
		return w.trees.order(req)
	}
	w.follow(next(), func(s step) {
		if s.err == nil {
			s.err = s.reply.GetFailure().Err()
		}
		if !errors.Is(s.err, wire.Held) {
			finish(s)
			return
		}
		w.follow(w.makeWay(req, s.reply), func(step) { w.call(req, finish) })
	})
}

// A testWork is one request, which stands for a save.
type testWork struct {
	w              *world
	path           string
	req            *wire.Request
	then           func(error)
	isSent, isDone bool
}

func (t *testWork) Send() Attempt {
	if t.isSent {
		return Attempt{}
	}
	t.isSent = true
	if f := t.w.names.byIno[t.req.Refs()[0].Ino]; f != nil && f.creation != nil {
		f.creation.Send() // a save would take it along
	}
	t.w.send(t.req, func(_ *wire.Reply, err error) {
		if t.isDone = true; err != nil {
			t.w.say("the close of %s fails", t.path)
		}
		t.then(err)
	})
	return Attempt{}
}

// open does what files.Engine.Make does.
func (w *world) open(req *wire.Request, p string, finish func(step)) {
	if w.scope == Everything {
		w.call(req, finish)
		return
	}
	create := req.GetCreate()
	work := &testWork{w: w, path: p, req: req, then: func(err error) { w.names.endCreate(create.Ino, err) }}
	if example := w.beginCreate(req.Caller, create, work, true); example != nil {
		create.Answered = true
		finish(step{reply: &wire.Reply{Attr: &wire.Attr{Ino: create.Ino, Mode: example.Mode}}})
		return
	}
	work.isSent = true
	h, asks := w.considerHold(w.mount, req.Caller, create, func(yield func(*wire.Request) bool) {
		_ = slices.ContainsFunc(w.up, func(m *message) bool { return !yield(m.req) })
	})
	create.Hold = asks
	send := w.send
	if w.trees.onChosen != nil { // it may be written behind
		send = func(req *wire.Request, done func(*wire.Reply, error)) {
			w.call(req, func(s step) { done(s.reply, s.err) })
		}
	}
	send(req, func(reply *wire.Reply, err error) {
		if h != nil {
			w.names.created(h, asks, req.Caller, create, reply, err)
		}
		work.isDone = true
		work.then(err)
		finish(step{reply: reply, err: err})
	})
}

// fchmod does what files.Handle.DeferAttrs does.
func (w *world) fchmod(req *wire.Request, p string, finish func(step)) {
	ino := w.refs[p].Ino
	if w.names.deferAttrs(ino, &testWork{w: w, path: p, req: req, then: func(error) { w.names.uncover(w.names.byIno[ino]) }}) {
		finish(step{})
		return
	}
	w.call(req, finish)
}
