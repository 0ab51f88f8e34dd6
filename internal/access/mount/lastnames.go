package mount

import (
	"errors"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel locks a directory before it looks up a name that a call gives or takes away. If that look-up asked a server, the
// directory's other users on this machine would wait for the round trip. So the mount asks during the step before, under no lock.
//
// /proc only says what is worth asking. The answer is a server's, to the very caller, and is newer than the start of the call:
// it is used once, by a call with the same paths, and every such call first passes the step that replaces it.
// See journal/541-outside-the-kernels-locks.md.

// crowdedFor is how long after one thread's call another's is taken to be queueing for the same lock.
const crowdedFor = 100 * time.Millisecond

// A walk is a thread's way along the paths of such a call. Only that thread's requests use it, one at a time.
type walk struct {
	call  caller.Call
	paths []string
	ends  []pathEnd
	next  int // the path whose last directory is to come
}

// A pathEnd is a path's last two names.
type pathEnd struct {
	dirName, name string
	dir           *node
	early         *earlyAnswer
}

type earlyAnswer struct {
	attr    *wire.Attr
	err     error
	changes uint64 // see lastNames.version
}

// lastNames has the walks of a mount's threads.
type lastNames struct {
	mu       sync.Mutex
	byThread map[thread]*walk
	pruned   int // how many were left by the last pruning
	lockers  [256]lockers

	// changes counts those that have come through the kernel, by the hash of their name. A collision costs a round trip.
	changes [1 << 14]atomic.Uint64
}

// lockers says who has lately been on the way to one of the kernel's locks.
type lockers struct {
	lock        uint64
	last        thread
	at, otherAt time.Time
}

// renameLock stands for the kernel's one lock on all renames between directories.
const renameLock = 0

var nameSeed = maphash.MakeSeed()

func (t *lastNames) changesOf(dir *node, name string) *atomic.Uint64 {
	return &t.changes[(dir.Ino+maphash.String(nameSeed, name))%uint64(len(t.changes))]
}

// version rises with each change to a name, and with each loan of its directory's name, after which a call may skip the step before.
func (t *lastNames) version(dir *node, name string) uint64 {
	return t.changesOf(dir, name).Load() + dir.Lendings.Load()
}

// changed follows a change to a name, and comes before its answer.
func (t *lastNames) changed(dir *node, name string) { t.changesOf(dir, name).Add(1) }

func (t *lastNames) isCrowded(by thread, lock uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	l, now := &t.lockers[lock%uint64(len(t.lockers))], time.Now()
	if l.lock != lock {
		*l = lockers{lock: lock}
	}
	if l.last != by {
		l.last, l.otherAt = by, l.at
	}
	l.at = now
	return now.Sub(l.otherAt) < crowdedFor
}

// walkOf returns nil unless the caller is on its way to such a name, by paths that each have a directory and do not turn back.
func (t *lastNames) walkOf(c *call) *walk {
	in := c.systemCall()
	locked := in.LockedPaths()
	if locked == 0 {
		return nil
	}
	texts, known := c.pathTexts()
	t.mu.Lock()
	defer t.mu.Unlock()
	if w := t.byThread[c.from.Pid]; w != nil && w.call == in && known && slices.Equal(w.paths, texts) {
		return w
	}
	delete(t.byThread, c.from.Pid)
	if !known {
		return nil
	}
	if slices.ContainsFunc(texts, turnsBack) {
		return nil
	}
	w := &walk{call: in, paths: texts}
	for _, text := range texts[len(texts)-locked:] {
		above, name := cutLast(text)
		_, dirName := cutLast(above)
		if !wire.PlainName([]byte(dirName)) || !wire.PlainName([]byte(name)) {
			return nil
		}
		w.ends = append(w.ends, pathEnd{dirName: dirName, name: name})
	}
	if len(t.byThread) > 2*t.pruned+64 {
		maps.DeleteFunc(t.byThread, func(t thread, _ *walk) bool { return c.fs.threads.Exited(t) })
		t.pruned = len(t.byThread)
	}
	if t.byThread == nil {
		t.byThread = map[thread]*walk{}
	}
	t.byThread[c.from.Pid] = w
	return w
}

// turnsBack reports whether a path leaves a directory that it has entered. It may then pass its last directory before its end.
func turnsBack(path string) bool {
	return strings.Contains(strings.TrimLeft(path, "./"), "/../")
}

func cutLast(path string) (above, name string) {
	at := strings.LastIndexByte(path, '/')
	return strings.TrimRight(path[:max(at, 0)], "/"), path[at+1:]
}

func (t *lastNames) endWalk(by thread) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.byThread, by)
}

// endAt returns the path that ends at a name, or nil. It allows a nil walk.
func (w *walk) endAt(dir *node, name string) *pathEnd {
	if w != nil {
		for i := range w.ends {
			if e := &w.ends[i]; e.dir == dir && e.name == name {
				return e
			}
		}
	}
	return nil
}

// takeEarly returns the answer that has been fetched for a look-up, unless the kernel may have been told something newer since.
func (w *walk) takeEarly(c *call, dir *node, name string) (answer *earlyAnswer) {
	e := w.endAt(dir, name)
	if e == nil || e.early == nil {
		return nil
	}
	answer, e.early = e.early, nil
	known := c.fs.node(answer.attr.GetIno())
	if answer.changes != c.fs.lastNames.version(dir, name) || known != nil && known.Attr.Load().Ctime > answer.attr.Ctime {
		return nil
	}
	return answer
}

// step follows each of the walk's look-ups, with what that has found, if anything.
func (w *walk) step(c *call, name string, found *node, lent bool) {
	if e := w.endAt(c.node(), name); e != nil && found == nil && e != &w.ends[len(w.ends)-1] {
		c.fs.lastNames.endWalk(c.from.Pid) // as the call does
	}
	// Several directories on the way may have such a name, so what was learnt at an earlier one may be about the wrong directory.
	if slices.ContainsFunc(w.ends, func(e pathEnd) bool { return e.dirName == name }) {
		for i := range w.ends {
			w.ends[i].early = nil
		}
	}
	if name != w.ends[w.next].dirName {
		return
	}
	w.ends[w.next].dir = nil
	if found != nil && found.IsDir() && !lent { // or else the next call might not pass this step
		w.ends[w.next].dir = found
	}
	if w.next++; w.next == len(w.ends) {
		w.next = 0
		w.askEarly(c)
	}
}

// endsIn reports whether a directory is the last of one of the paths. The step there is not to be lent. It allows a nil walk.
func (w *walk) endsIn(dir *node) bool {
	return w != nil && slices.ContainsFunc(w.ends, func(e pathEnd) bool { return e.dir == dir })
}

func (w *walk) askEarly(c *call) {
	t, first, last := &c.fs.lastNames, w.ends[0].dir, w.ends[len(w.ends)-1].dir
	if first == nil || last == nil || c.fs.names.isLastTryToChange(c) {
		return
	}
	crowded := t.isCrowded(c.from.Pid, first.ID)
	if first != last {
		between, there := t.isCrowded(c.from.Pid, renameLock), t.isCrowded(c.from.Pid, last.ID)
		crowded = crowded || between || there
	}
	if !crowded {
		return
	}
	var other sync.WaitGroup
	if len(w.ends) > 1 {
		other.Go(func() { w.ends[1].ask(c) })
	}
	w.ends[0].ask(c)
	other.Wait()
}

// ask keeps only a plain answer. Any other is left to the look-up itself.
func (e *pathEnd) ask(c *call) {
	changes := c.fs.lastNames.version(e.dir, e.name)
	if c.inKernel(e.dir).NameIsLent() {
		return
	}
	op := &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: e.dir.ref(), Names: [][]byte{[]byte(e.name)}}}
	var reply *wire.Reply
	err := c.asCaller(e.dir, func(caller *wire.Caller) (err error) {
		reply, err = c.fs.router.Do(c, &wire.Request{Caller: caller, Op: op})
		return err
	})
	if (err == nil || errors.Is(err, wire.NotFound)) && !reply.GetStale() && reply.GetAttr().GetSnapshot() == 0 {
		earlyLookups.Inc()
		e.early = &earlyAnswer{reply.GetAttr(), err, changes}
	}
}
