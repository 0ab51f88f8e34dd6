package mount

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/wire"
)

const (
	// scanAfter is how many entries in a row a thread must examine, each by a
	// request of its own, before the following ones are fetched ahead.
	scanAfter = 4
	// scanLife bounds the age of what was fetched ahead.
	scanLife = 250 * time.Millisecond
	// scanRepeats bounds the calls on one entry: ls makes a few, a poll many.
	scanRepeats = 6
	// scanDepth bounds the steps of the path that are kept.
	scanDepth = 64
)

// scan follows a thread that lists a directory and then examines its entries in
// order, as ls -l does, and fetches their attributes a page at a time.
//
// What it holds answers only that thread, only inside a call that just reads
// attributes, and only while each call follows the last within a moment. Any
// other use of a path, and any change through this mount, empties it. So no open
// is ever led by it, and nobody else sees it.
//
// A program that can hear of another machine's close between two calls must see it
// in the second, however soon that comes. Nothing shows whether it has heard. So
// only those that are known to listen to nobody get a scan; others ask each time.
type scan struct {
	thread uint32
	dir    uint64

	mu      sync.Mutex
	last    string // the entry that the thread examined last
	streak  int    // entries examined in rising order
	repeats int
	barred  bool // the program is not one of those
	used    time.Time
	began   time.Time // of the streak
	changes uint64    // the changeClock at that time

	ahead []*wire.Entry       // from last on
	path  map[step]*wire.Attr // what the thread passes on its way to dir
}

type step struct {
	dir  uint64
	name string
}

// scanTable has the scans of the threads that last listed a directory. Threads
// that share a slot only lose the saving.
type scanTable [61]atomic.Pointer[scan]

// of returns nil if the thread has listed nothing.
func (t *scanTable) of(thread uint32) *scan {
	if s := t[thread%uint32(len(t))].Load(); s != nil && s.thread == thread {
		return s
	}
	return nil
}

// listed notes that a thread has just read part of a directory.
func (t *scanTable) listed(thread uint32, dir uint64, fromStart bool) {
	if s := t.of(thread); s != nil && s.dir == dir && !fromStart {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.used = time.Now()
	} else if thread != 0 {
		t[thread%uint32(len(t))].Store(&scan{thread: thread, dir: dir})
	}
}

// lookup answers a step of a path if it is part of the scan.
func (s *scan) lookup(c *call, dir *node, name string) (attr *wire.Attr, ok bool, err error) {
	if s == nil || !c.fs.seeSyscall {
		return nil, false, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.barred {
		return nil, false, nil
	}
	scanning := s.streak > scanAfter
	if scanning && (time.Since(s.used) > moment || time.Since(s.began) > scanLife ||
		s.changes != c.fs.changes.now() || !c.systemCall().onlyLooks()) {
		s.reset()
		scanning = false
	}
	switch {
	case dir.ino == s.dir:
		attr = s.entry(c, dir, name)
		return attr, attr != nil, nil
	case !scanning:
		return nil, false, nil
	}
	if attr = s.path[step{dir.ino, name}]; attr != nil {
		return attr, true, nil
	}
	if attr, _, err = c.lookup(dir, name); err != nil {
		return nil, false, err
	}
	if kind := attr.Mode & unix.S_IFMT; (kind == unix.S_IFDIR || kind == unix.S_IFLNK) && len(s.path) < scanDepth {
		s.path[step{dir.ino, name}] = attr
	}
	s.used = time.Now()
	return attr, true, nil
}

func (s *scan) reset() { s.streak, s.ahead, s.path = 0, nil, nil }

// entry returns the attributes of a name in the scanned directory, or nil.
func (s *scan) entry(c *call, dir *node, name string) *wire.Attr {
	previous := s.last
	switch s.last = name; {
	case name > previous:
		s.streak++
		s.repeats = 0
	case name == previous && s.repeats < scanRepeats:
		s.repeats++
	default:
		s.reset()
	}
	if s.streak <= scanAfter {
		return nil
	}
	if s.path == nil {
		if s.barred = !thread(s.thread).onlyLists(); s.barred || !c.systemCall().onlyLooks() {
			s.reset()
			return nil
		}
		s.path, s.began, s.changes = make(map[step]*wire.Attr), time.Now(), c.fs.changes.now()
	}
	if s.skipTo(name); len(s.ahead) == 0 {
		// If this fails, the look-up that takes its place reports why.
		reply, _ := c.readDir(dir, &wire.ReadDir{After: []byte(previous), Limit: uint32(16 * s.streak), Attrs: true})
		s.ahead = reply.GetEntries()
		s.skipTo(name)
	}
	// An entry has no ticket if the caller may list the directory but not search it.
	if len(s.ahead) == 0 || string(s.ahead[0].Name) != name || s.ahead[0].Attr.GetTicket() == 0 {
		s.reset()
		return nil
	}
	s.used = time.Now()
	return s.ahead[0].Attr
}

func (s *scan) skipTo(name string) {
	for len(s.ahead) > 0 && string(s.ahead[0].Name) < name {
		s.ahead = s.ahead[1:]
	}
}
