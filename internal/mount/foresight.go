package mount

import (
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/wire"
)

// foresight saves a reader one question a file. The kernel turns open into a look-up
// and then an open, and does not say at the first that the second will follow. So
// a thread whose last file was opened for reading has its next one opened by the
// look-up itself, and the open that follows within a moment uses that answer.
//
// Threads that share a slot only lose the saving.
type foresight [1024]struct {
	mu     sync.Mutex
	thread uint32
	reads  bool
	early  earlyOpen
}

// earlyOpen is a look-up's reply that also opened the file.
type earlyOpen struct {
	reply   *wire.Reply
	caller  *wire.Caller
	asked   time.Time
	came    time.Time
	changes uint64 // the changeClock's time from before it was asked for
}

// expectsOpen reports whether the thread's next look-up should open what it finds.
func (f *foresight) expectsOpen(thread uint32) bool {
	slot := &f[thread%uint32(len(f))]
	slot.mu.Lock()
	defer slot.mu.Unlock()
	if slot.early.reply != nil { // the last guess was wrong
		slot.reads, slot.early = false, earlyOpen{}
	}
	return slot.reads && slot.thread == thread && thread != 0
}

func (f *foresight) put(thread uint32, early earlyOpen) {
	slot := &f[thread%uint32(len(f))]
	slot.mu.Lock()
	defer slot.mu.Unlock()
	slot.thread, slot.early = thread, early
}

// take notes that the thread opens a file for reading, and returns the answer if
// its last look-up has brought it.
func (f *foresight) take(thread uint32, ino uint64, changes *changeClock) (earlyOpen, bool) {
	slot := &f[thread%uint32(len(f))]
	slot.mu.Lock()
	defer slot.mu.Unlock()
	early, own := slot.early, slot.thread == thread
	slot.thread, slot.reads, slot.early = thread, true, earlyOpen{}
	return early, own && early.reply.GetAttr().GetIno() == ino && !changes.since(early.changes, ino) && time.Since(early.came) < moment
}
