package mount

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// mv copies a tree, without seeing that its answers are flagged, and then removes whatever is there by then. So the
// mount remembers what it showed each process flagged, and lets it remove nothing that those answers may have hidden.
// Package stalereads is the gateways' counterpart. See journal/bugs/X1100-mv-deleted-what-it-never-copied.md.

const (
	// doubtKept is how long after a process's last flagged answer, or question about the flag, it is remembered.
	doubtKept = 24 * time.Hour
	// maxDoubts bounds the names, the directories and the inodes that are kept for one process.
	maxDoubts = 1 << 19
)

var errUnread = wire.Errorf(wire.StaleRefused, "a program may not remove what it was not shown while this site was cut off; run it again")

// A reader is a process or, if that cannot be seen, all such of one user's.
type reader struct {
	process
	uid uint32
}

func (c *call) reader() reader {
	id, _ := c.thread().Process()
	switch {
	case id == 0:
		return reader{uid: c.from.Uid}
	case !c.fs.seeSyscall: // its start needs the same lock
		return reader{process: process{id: id}}
	}
	return reader{process: process{id, caller.Thread{ID: id, Of: c.fs.threads}.Started()}}
}

// A fileState has a time as well, since the generation of a save that was never committed is used again.
type fileState struct {
	ino, generation uint64
	modified        int64
}

func stateOf(a *wire.Attr) fileState {
	if a.Mode&unix.S_IFMT != unix.S_IFREG {
		return fileState{ino: a.Ino}
	}
	return fileState{a.Ino, a.Generation, a.Mtime}
}

// doubts are what one reader was shown flagged.
type doubts struct {
	last       time.Time
	asks       bool // for the flag, and so decides for itself
	overflowed bool

	listed map[uint64]bool       // directories
	shown  map[nodes.Name]uint64 // the inode that a listing had there
	given  map[nodes.Name]uint64 // the inode that it found there
	known  map[uint64]knowledge  // of each inode
}

// knowledge is the zero value for an inode that was only listed.
type knowledge struct {
	flagged fileState // in which it was opened or described
	opened  bool      // in that state, and so it may have been copied
	current bool      // the reader has since opened or made it, with no flag
}

// keep adds to one of the maps, and reports whether there was room.
func keep[K comparable, V any](m map[K]V, key K, value V) bool {
	if _, has := m[key]; !has && len(m) >= maxDoubts {
		return false
	}
	m[key] = value
	return true
}

// give notes a flagged answer about a name. A description does not replace an earlier answer, which may have been copied.
func (d *doubts) give(at nodes.Name, a *wire.Attr, opened bool) {
	if before := d.known[a.Ino]; opened || before.flagged.ino == 0 {
		d.overflowed = !keep(d.known, a.Ino, knowledge{flagged: stateOf(a), opened: opened}) || d.overflowed
	}
	if opened || d.given[at] == 0 {
		d.overflowed = !keep(d.given, at, a.Ino) || d.overflowed
	}
}

// hides reports whether a flagged answer may have kept a file from the reader. The way leads from it up to the root.
// A file that was not opened is read by its path later, so all of that must be as it was shown.
func (d *doubts) hides(file fileState, way []nodes.Name) bool {
	switch k := d.known[file.ino]; {
	case k.current:
		return false
	case d.overflowed, k.flagged.ino != 0 && k.flagged != file:
		return true
	}
	ino := file.ino
	for _, at := range way {
		given, has := d.given[at]
		switch k := d.known[ino]; {
		case has && given != ino:
			return true
		case k.current, k.opened:
			return false
		case !has && d.listed[at.Dir] && d.shown[at] != ino:
			return true
		}
		ino = at.Dir
	}
	return false
}

// doubtTable holds each reader's.
type doubtTable struct {
	some     atomic.Bool // that do not ask; it spares the look at /proc, as there are seldom any
	mu       sync.Mutex
	byReader map[reader]*doubts
	pruned   time.Time
}

// withDoubts calls f with the caller's doubts, unless it asks for the flag. Only if begin is set need it have any yet.
func (t *doubtTable) withDoubts(c *call, begin bool, f func(*doubts)) {
	if !begin && !t.some.Load() {
		return
	}
	who, now := c.reader(), leaseclock.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.pruned) > time.Second {
		some := false
		maps.DeleteFunc(t.byReader, func(r reader, d *doubts) bool {
			over := now.Sub(d.last) > doubtKept || c.fs.threads.Exited(r.id)
			some = some || !over && !d.asks
			return over
		})
		t.some.Store(some)
		t.pruned = now
	}
	d := t.byReader[who]
	if begin {
		if d == nil {
			d = &doubts{listed: map[uint64]bool{}, shown: map[nodes.Name]uint64{}, given: map[nodes.Name]uint64{}, known: map[uint64]knowledge{}}
			t.byReader[who] = d
		}
		d.last = now
	}
	if d != nil && !d.asks {
		if f(d); !d.asks {
			t.some.Store(true)
		}
	}
}

func (t *doubtTable) noteAsksForFlag(c *call) {
	t.withDoubts(c, true, func(d *doubts) { *d = doubts{last: d.last, asks: true} })
}

func (t *doubtTable) noteFlaggedListing(c *call, dir *node, shown []*wire.Entry) {
	t.withDoubts(c, true, func(d *doubts) {
		d.overflowed = !keep(d.listed, dir.Ino, true) || d.overflowed
		for _, e := range shown {
			keep(d.shown, nodes.Name{Dir: dir.Ino, Name: string(e.Name)}, e.Attr.GetIno())
		}
	})
}

// noteFlaggedLookup leaves out the look-ups of a change, which show the program nothing.
func (t *doubtTable) noteFlaggedLookup(c *call, dir *node, name string, a *wire.Attr) {
	if c.systemCall().LooksByPath() {
		t.withDoubts(c, true, func(d *doubts) { d.give(nodes.Name{Dir: dir.Ino, Name: name}, a, false) })
	}
}

func (t *doubtTable) noteOpened(c *call, f *openFile) {
	if !f.Stale() {
		t.noteCurrent(c, f.node.Ino)
	} else if dir, name := f.node.parent(), f.node.Name.Load(); dir != nil && name != nil {
		a := f.Attr()
		t.withDoubts(c, true, func(d *doubts) { d.give(nodes.Name{Dir: dir.Ino, Name: *name}, a, true) })
	}
}

func (t *doubtTable) noteCurrent(c *call, ino uint64) {
	t.withDoubts(c, false, func(d *doubts) { keep(d.known, ino, knowledge{current: true}) })
}

// beginTouch comes before a change of a file's time, and returns the function to call with its result. If the file was
// still as the caller had been shown it, the new time is no sign of anything hidden.
func (t *doubtTable) beginTouch(c *call, n *node) (touched func(*wire.Attr)) {
	var shown fileState
	t.withDoubts(c, false, func(d *doubts) { shown = d.known[n.Ino].flagged })
	if shown.ino == 0 {
		return func(*wire.Attr) {}
	}
	get := &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: n.ref()}}
	reply, err := c.fs.router.DoBeforeChange(c, &wire.Request{Caller: c.callerWithoutGroups(), Op: get})
	unchanged := err == nil && stateOf(reply.Attr) == shown
	return func(after *wire.Attr) {
		t.withDoubts(c, false, func(d *doubts) {
			if k := d.known[n.Ino]; unchanged && k.flagged == shown && after.Generation == shown.generation {
				k.flagged = stateOf(after)
				d.known[n.Ino] = k
			}
		})
	}
}

// refuseUnread comes before a removal. A change that follows its look-up is a race that a local disk has too.
func (t *doubtTable) refuseUnread(c *call, dir *node, name string) error {
	doubted := false
	if t.withDoubts(c, false, func(*doubts) { doubted = true }); !doubted {
		return nil
	}
	lookup := &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: dir.ref(), Names: [][]byte{[]byte(name)}}}
	reply, err := c.fs.router.DoBeforeChange(c, &wire.Request{Caller: c.caller(), Op: lookup})
	if err != nil {
		return err
	}
	way := c.fs.nodes.WayUp(&dir.Node, name)
	t.withDoubts(c, false, func(d *doubts) {
		if d.hides(stateOf(reply.Attr), way) {
			err = errUnread
		}
	})
	if err != nil && c.reader().id == 0 { // running it again would not make it another reader
		t.noteCurrent(c, reply.Attr.Ino)
	}
	return err
}
