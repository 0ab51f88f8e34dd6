package mount

import (
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// moment bounds the time between two requests of one system call.
const moment = 5 * time.Millisecond

// lastLookups spares the servers a question that they have just answered. The kernel turns
// one stat or open of a path into a look-up and a second request. The look-up's answer serves
// for both, as if the whole call had happened then. It is kept only if /proc shows the thread
// in such a call, so no later call can get it.
//
// Threads that share a slot only lose the saving.
type lastLookups [1024]lookupSlot

type lookupSlot struct {
	mu     sync.Mutex
	thread uint32
	reads  bool // the thread's last look-up of a file was to read it
	kept   keptLookup
}

type keptLookup struct {
	reply       *wire.Reply // with a grant, if the look-up also opened the file
	caller      *wire.Caller
	asked, came time.Time
}

func (l *lastLookups) slot(thread uint32) *lookupSlot {
	slot := &l[thread%uint32(len(l))]
	slot.mu.Lock()
	if slot.thread != thread {
		slot.thread, slot.reads, slot.kept = thread, false, keptLookup{}
	}
	return slot
}

// begin comes before a look-up, and reports whether that should open a file that it finds.
// A wrong guess costs a little work, and no answer depends on it.
func (l *lastLookups) begin(thread uint32) (open bool) {
	slot := l.slot(thread)
	defer slot.mu.Unlock()
	slot.kept = keptLookup{}
	return slot.reads
}

// keep comes after the look-up of a regular file, which can only be a path's last name.
func (l *lastLookups) keep(thread uint32, in systemCall, answer keptLookup) {
	slot := l.slot(thread)
	defer slot.mu.Unlock()
	slot.reads = in.opensToRead()
	if slot.reads && answer.reply.Grant != nil || in.statsPath() {
		slot.kept = answer
	}
}

// take returns the answer, once. Its reply is nil if there is none.
func (l *lastLookups) take(thread uint32, ino uint64) keptLookup {
	slot := l.slot(thread)
	defer slot.mu.Unlock()
	kept := slot.kept
	slot.kept = keptLookup{}
	if kept.reply.GetAttr().GetIno() != ino || time.Since(kept.came) > moment {
		return keptLookup{}
	}
	return kept
}
