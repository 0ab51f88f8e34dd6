package leases

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	recalls "github.com/twinfs/twinfs/internal/meta/leases"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Two users of the mount and another client change a few directories. The primary takes the mount's requests in any
// order, and their replies and its recalls arrive late. After every step, whatever a watch answers must be what a server would.
func TestAWatchAnswersAsAServerWouldAtEveryInstant(t *testing.T) {
	answered := 0
	for seed := range uint64(watchSeeds) {
		run := &watchRun{world: newWorld(t, NewNames), r: rand.New(rand.NewPCG(seed, 1)), dirs: []*wire.Ref{{Ino: wire.RootIno}}}
		run.watches.enabled, run.inodes = true, run.dirs
		for step := range 400 {
			run.step(int(seed%4) + 1)
			answered += run.compare(fmt.Sprint("seed ", seed, ", step ", step))
		}
	}
	if answered < 500*watchSeeds {
		t.Errorf("watches gave only %d answers, which is too few to show anything", answered)
	}
}

// The same, for a mount that watches names, beside a busy client and a second watcher that is slow to answer.
func TestAWatchOfNamesAnswersAsAServerWouldAtEveryInstant(t *testing.T) {
	answered := 0
	for seed := range uint64(watchSeeds) {
		run := &watchRun{world: newWorld(t, NewNames), r: rand.New(rand.NewPCG(seed, 2)), dirs: []*wire.Ref{{Ino: wire.RootIno}}}
		run.watches.enabled, run.watches.remote, run.watches.crowdedAt, run.inodes = true, true, 1, run.dirs
		second := run.recalls.Join("second", false, func() {})
		for step := range 600 {
			switch run.now += 2 * time.Millisecond; run.r.IntN(16) {
			case 0, 1:
				run.serve(&message{req: run.change(run.other), from: run.other, done: run.noteMade})
			case 2:
				run.actAsWatcher(second)
			}
			run.step(int(seed%4) + 1)
			if n := run.compare(fmt.Sprint("seed ", seed, ", step ", step)); len(run.watches.byDir) == 0 {
				answered += n
			}
		}
	}
	if answered < 20*watchSeeds {
		t.Errorf("watches of names gave only %d answers, which is too few to show anything", answered)
	}
}

func (w *watchRun) actAsWatcher(h *recalls.Holder) {
	heard := w.recalls.Outbox(h)
	answer := &wire.LeaseRequest{Renewal: 1, Released: heard.GetRecalled()}
	for _, given := range heard.GetGiven() {
		answer.Released = append(answer.Released, given.Name)
	}
	w.recalls.Handle(w.now, w.now+time.Hour, h, answer)
	w.resume()
	w.recalls.WatchNames(w.now, h, oneOf(w.r, lastFew(w.dirs, 3)).Ino, false)
}

const watchSeeds = 150

var watchedNames = [][]byte{[]byte("a"), []byte("b"), []byte("c")}

type watchRun struct {
	*world
	r            *rand.Rand
	dirs, inodes []*wire.Ref
	replies      []func()
	inFlight     int
}

func lastFew(refs []*wire.Ref, n int) []*wire.Ref { return refs[max(0, len(refs)-n):] }

func oneOf[T any](r *rand.Rand, all []T) T { return all[r.IntN(len(all))] }

func takeOne[T any](r *rand.Rand, all *[]T) T {
	i := r.IntN(len(*all))
	taken := (*all)[i]
	*all = slices.Delete(*all, i, i+1)
	return taken
}

func (w *watchRun) change(s *testSession) *wire.Request {
	r, req := w.r, &wire.Request{Caller: &wire.Caller{Uid: 1000, Gid: 1000}}
	if r.IntN(20) == 0 {
		req.Caller.Uid = 0
	}
	dir, name, inode := oneOf(r, lastFew(w.dirs, 3)), oneOf(r, watchedNames), oneOf(r, lastFew(w.inodes, 4))
	switch n := r.IntN(20); {
	case n < 7:
		create := &wire.Create{Dir: dir, Name: name, Ino: s.NewIno(), Mode: syscall.S_IFREG | 0o644, Exclusive: true, Replace: oneOf(r, []wire.Create_Replace{wire.Create_NEVER, wire.Create_UNLINK})}
		if n == 0 || len(w.dirs) < 3 {
			create.Mode = syscall.S_IFDIR | 0o755
		}
		req.Op = &wire.Request_Create{Create: create}
	case n < 9:
		req.Op = &wire.Request_Remove{Remove: &wire.Remove{Dir: dir, Name: name, Directory: r.IntN(4) == 0}}
	case n < 14:
		req.Op = &wire.Request_Rename{Rename: &wire.Rename{FromDir: dir, FromName: name, ToDir: oneOf(r, lastFew(w.dirs, 3)), ToName: oneOf(r, watchedNames), Exchange: n == 9}}
	case n < 15:
		req.Op = &wire.Request_Link{Link: &wire.Link{File: inode, Dir: dir, Name: name}}
	default:
		mode := oneOf(r, []uint32{0o700, 0o710, 0o750, 0o755, 0o770, 0o777, 0o600})
		req.Op = &wire.Request_SetAttr{SetAttr: &wire.SetAttr{File: inode, Change: &wire.AttrChange{Mode: &mode}}}
	}
	if req.GetLink() != nil || req.GetSetAttr() != nil { // the file need not be there
		req.Watching = &wire.Watching{Parent: oneOf(r, lastFew(w.dirs, 3))}
	}
	return req
}

func (w *watchRun) noteMade(reply *wire.Reply, _ error) {
	if reply.GetCreated() {
		if w.inodes = append(w.inodes, reply.Attr.Ref()); isDir(reply.Attr) {
			w.dirs = append(w.dirs, reply.Attr.Ref())
		}
	}
}

func (w *watchRun) step(width int) {
	w.now += time.Millisecond
	switch n := w.r.IntN(100); {
	case n < 1:
		w.now += time.Duration(w.r.IntN(12000)) * time.Millisecond
		w.recalls.Tick(w.now)
	case n < 2:
		w.serve(&message{req: w.change(w.other), from: w.other, done: w.noteMade})
	case n < 15:
		if heard := w.recalls.Outbox(w.holder); heard != nil {
			w.cache.Receive(w.clock(), heard)
		}
	case n < 45 && w.inFlight < width:
		req := w.change(w.mount)
		flight := w.changing(req)
		req.Watching, w.inFlight = flight.Watching(), w.inFlight+1
		w.queue(req, func(reply *wire.Reply, err error) { w.watches.land(flight, reply, err); w.inFlight-- })
	case n < 70 && len(w.replies) > 0:
		takeOne(w.r, &w.replies)()
	default:
		if said := w.cache.Outbox(); said != nil {
			w.recalls.Handle(w.now, w.now+time.Hour, w.holder, said)
		}
		if len(w.up) > 0 {
			w.resume()
			w.serve(takeOne(w.r, &w.up))
		}
	}
	w.resume()
	for _, e := range w.errands {
		w.queue(e.req, e.done)
	}
	w.errands = nil
}

func (w *watchRun) queue(req *wire.Request, done func(*wire.Reply, error)) {
	w.up = append(w.up, &message{req: req, from: w.mount, done: func(reply *wire.Reply, err error) {
		w.say("%v: %v", req, err)
		w.noteMade(reply, err) // a look-up may find it before the reply arrives
		w.replies = append(w.replies, func() { done(reply, err) })
	}})
}

func (w *watchRun) compare(where string) (answered int) {
	var reads []*wire.Request
	for _, dir := range lastFew(w.dirs, 4) {
		for _, name := range watchedNames {
			reads = append(reads, &wire.Request{Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: dir, Names: [][]byte{name}}}})
		}
	}
	for _, inode := range slices.Concat(lastFew(w.dirs, 4), lastFew(w.inodes, 8)) {
		reads = append(reads, &wire.Request{Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: inode}}})
	}
	if w.r.IntN(30) == 0 {
		reads = append(reads, &wire.Request{Op: &wire.Request_Open{Open: &wire.Open{File: oneOf(w.r, lastFew(w.inodes, 4)), Read: true}}})
	}
	for _, req := range reads {
		req.Caller = &wire.Caller{Uid: 1000, Gid: 1000}
		got := w.watches.answer(req).CloneVT()
		if got == nil {
			continue
		}
		answered++
		want := namespace.Read(w.keys, w.env, req)
		if a, b := got.Attr, want.Attr; req.GetLookup() != nil && isDir(a) && isDir(b) { // as in the cache, these may lag
			a.Mtime, a.Ctime, a.Nlink = b.Mtime, b.Ctime, b.Nlink
		}
		if !got.Attr.EqualVT(want.Attr) || !got.Failure.EqualVT(want.Failure) {
			w.Fatalf("%s%s: %v\n got %v\nwant %v", &w.transcript, where, req, got, want)
		}
	}
	return answered
}
