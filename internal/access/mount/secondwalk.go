package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel keeps its locks until a rename or an unlink has been answered, which takes a commit. So where others are queueing:
//
//  1. The kernel has allowed the call, and sends it. The mount does nothing, and answers ESTALE.
//  2. The kernel follows the paths again. At their last directory, under no lock, the mount makes the change and waits for it.
//  3. The kernel takes its locks, and looks up the last names. It is told what it was told before step 1.
//  4. It sends the call again, and gets the outcome.
//
// If the second walk goes anywhere else, nothing has happened yet, and the call is an ordinary second try. After step 2 the
// kernel could refuse only for a directory that it has removed meanwhile, so such a removal gives way (giveway.go). A kernel that
// checks permissions could refuse for more, and so is never sent round. See journal/541-outside-the-kernels-locks.md.

// walkAgainWithin is how soon step 2 must follow step 1. A later walk could be another call's.
const walkAgainWithin = time.Second

// A postponed change is between steps 1 and 4.
type postponed struct {
	*walk
	by      caller.Thread
	changes [2]uint64 // of its names, at step 1
	since   time.Time
	send    func(*call) error

	begun   bool // step 2 has; it is set under the lock of the secondWalks
	outcome error
	ended   chan struct{}
}

// secondWalks has a mount's postponed changes.
type secondWalks struct {
	some     atomic.Bool // spares the lock
	mu       sync.Mutex
	byThread map[thread]*postponed
	leaving  map[*node]int // the directories that are being removed

	givingWay nodes.Retries[*wayToGive]
}

func (s *secondWalks) of(by thread) *postponed {
	if !s.some.Load() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byThread[by]
}

func (s *secondWalks) end(fs *fileSystem, by thread, p *postponed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byThread[by] != p {
		return
	}
	delete(s.byThread, by)
	s.some.Store(len(s.byThread) > 0)
	close(p.ended)
	for _, e := range p.ends {
		if e.found != nil {
			(&live{fs: fs}).forget(e.found.ID, 1)
		}
	}
}

// isPlain reports whether the kernel does nothing to a node at its rename or removal that another name or node could show.
func (n *node) isPlain() bool {
	a := n.Attr.Load()
	kind := a.Mode & unix.S_IFMT
	return (kind == unix.S_IFREG || kind == unix.S_IFLNK) && a.Nlink == 1 && n.ID == n.Ino && !n.kernel.MayHaveStores()
}

// A place is a name in a directory.
type place struct {
	dir  *node
	name string
}

// change carries out the kernel's request to take away a name, and perhaps to give another. It is steps 1 and 4.
func (s *secondWalks) change(c *call, send func(*call) error, at ...place) (err error) {
	defer func() {
		c.fs.lastNames.noteOutcome(c, err)
		for _, p := range at {
			p.dir.Removals.Add(1) // only under the kernel's lock; see nodes.Sightings.Earlier
			c.fs.lastNames.changed(p.dir, p.name)
		}
	}()
	w := c.fs.lastNames.endWalk(c.from.Pid)
	endsThere := func(w *walk) bool {
		return slices.EqualFunc(w.ends, at, func(e pathEnd, p place) bool { return e.dir == p.dir && e.name == p.name && e.told })
	}
	if p := s.of(c.from.Pid); p != nil {
		s.end(c.fs, c.from.Pid, p)
		if p.begun && p.isFor(c) && endsThere(p.walk) {
			return p.outcome
		}
		return send(c)
	}
	if len(at) > 1 {
		if err := s.beforeGiving(c, at[1].dir, at[1].name); err != nil {
			return err
		}
	}
	isOdd := func(e pathEnd) bool { return e.found != nil && !e.found.isPlain() }
	if w == nil || !w.crowded || w.lastTry || w.viaLink || c.fs.kernelJudges || !endsThere(w) || w.ends[0].found == nil || slices.ContainsFunc(w.ends, isOdd) ||
		w.call != c.systemCall() || c.fs.names.isLastTryToChange(c) {
		return send(c)
	}
	s.postpone(c, w, send)
	c.fs.names.retries.Begin(c.from.Pid, w.call, nodes.NoName, nodes.RetryLife)
	return errno(unix.ESTALE)
}

func (s *secondWalks) postpone(c *call, w *walk, send func(*call) error) {
	fs, by := c.fs, c.from.Pid
	p := &postponed{walk: w, by: c.thread(), since: time.Now(), send: send, ended: make(chan struct{})}
	w.next = 0
	for i, e := range w.ends {
		p.changes[i] = fs.lastNames.changesOf(e.dir, e.name).Load() + 1 // with this request's own
		if e.found != nil {
			fs.nodes.Retain(e.found.ID)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byThread == nil {
		s.byThread = map[thread]*postponed{}
	}
	s.byThread[by] = p
	s.some.Store(true)
	go func() { // a thread that is killed sends nothing more
		for {
			select {
			case <-p.ended:
				return
			case <-fs.kernel.Ended():
				return
			case <-time.After(walkAgainWithin):
				if p.by.Ended() {
					s.end(fs, by, p)
				}
			}
		}
	}()
}

// isFor reports whether a request may be of the postponed call. One that cannot be seen just now is taken to be.
func (p *postponed) isFor(c *call) bool {
	if in := c.systemCall(); in != p.call {
		return in == caller.Unknown
	}
	texts, known := c.pathTexts()
	return !known || slices.Equal(texts, p.paths)
}

// step follows each look-up of a second walk, and is step 2 if that has come to the last directory.
func (s *secondWalks) step(c *call, p *postponed, name string, found *node) {
	if p.begun {
		return
	}
	if found == nil || c.systemCall() != p.call || time.Since(p.since) > walkAgainWithin || p.endAt(c.node(), name) != nil {
		s.end(c.fs, c.from.Pid, p)
		return
	}
	if e := p.ends[p.next]; found != e.dir || name != e.dirName {
		return
	}
	if p.next++; p.next < len(p.ends) {
		return
	}
	if !s.begin(c, p) {
		s.end(c.fs, c.from.Pid, p)
		return
	}
	dir := p.ends[0].dir
	change := c.fs.begin(&call{unique: c.unique, nodeID: dir.ID, ino: dir.Ino, from: c.from, patience: untilKilled, interrupted: c.interrupted})
	defer change.end()
	change.seen.Store(&p.call)
	change.unlocked = true
	p.outcome = p.send(change)
	secondWalkChanges.Inc()
	for _, e := range p.ends {
		c.fs.lastNames.changed(e.dir, e.name)
	}
	if isStale(p.outcome) { // nothing was changed, and the walk goes on as a second try
		s.end(c.fs, c.from.Pid, p)
	}
}

// begin reports whether all is still as the kernel found it, as far as this mount knows.
func (s *secondWalks) begin(c *call, p *postponed) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, e := range p.ends {
		changed := c.fs.lastNames.changesOf(e.dir, e.name).Load() != p.changes[i]
		changed = changed || len(s.madeWhere(func(other pathEnd) bool { return other.dir == e.dir && other.name == e.name })) > 0
		if changed || s.leaving[e.dir] > 0 || e.dir.Dead.Load() || e.found != nil && !e.found.isPlain() {
			return false
		}
	}
	p.begun = s.byThread[c.from.Pid] == p
	return p.begun
}

// repeat is step 3. It allows a nil change.
func (p *postponed) repeat(c *call, name string) (s stat, repeated bool, err error) {
	if p == nil || !p.begun {
		return stat{}, false, nil
	}
	e := p.endAt(c.node(), name)
	switch {
	case e == nil:
		return stat{}, false, nil
	case e.found == nil:
		return stat{}, true, wire.NotFound
	}
	c.fs.nodes.Retain(e.found.ID)
	return c.fs.statOf(e.found, c.inKernel(e.found).Repeated()), true, nil
}
