package mount

import (
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel hides reads in a snapshot or an immutable tree. So all of one counts as read on each day that
// a program looks a name up there, or opens something, or has a file open, and on each day that it is a mount's root.

// noteEntered is for such a use of a node. The report is repeated each hour, in case it was lost with its primary.
func (s *snapshots) noteEntered(n *snapshotNode) {
	if n.of == nil || !s.fs.engine.NotesReads() {
		return
	}
	now, last := time.Now().UnixNano(), n.of.reported.Load()
	newDay := wire.OnEarlierDay(last, now)
	if (newDay || now-last > int64(time.Hour)) && n.of.reported.CompareAndSwap(last, now) {
		if s.fs.router.Reads().Entered(n.ref()); newDay {
			n.of.entered.Store(now)
		}
	}
}

// noteLastingUse is called now and then.
func (s *snapshots) noteLastingUse() {
	s.nodes.mu.Lock()
	var inUse []*snapshotNode
	for _, known := range s.nodes.known {
		if known.opens.Load() > 0 || s.fs.frozen != nil {
			inUse = append(inUse, known.first)
		}
	}
	s.nodes.mu.Unlock()
	for _, n := range inUse {
		s.noteEntered(n)
	}
}

// atimeOf shows a file of an immutable tree as read when the tree was entered, as the present does. A snapshot shows what it was taken with.
func (n *snapshotNode) atimeOf(a *wire.Attr) int64 {
	if n.of == nil || !n.of.immutable.Load() || a.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return a.Atime
	}
	if entered := n.of.entered.Load(); wire.OnEarlierDay(a.Atime, entered) {
		return entered
	}
	return a.Atime
}
