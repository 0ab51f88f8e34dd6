package mount

import (
	"strings"
	"sync/atomic"
	"time"
)

// SQLite commits by closing its journal and removing it. Any other removal may take the journal of a crash, which a
// restore must bring back. So the trash is told which it was. See journal/410-who-removed-a-journal.md.

// closedJournals has the last journal that each thread has closed after writing it or rolling it back. One that is pushed out is merely in doubt.
type closedJournals [1024]atomic.Pointer[closedJournal]

type closedJournal struct {
	thread uint32
	file   *node
	closed time.Time
}

const commitsWithin = 10 * time.Second

// note is for a close. A child closes its copies of descriptors too, but has neither opened nor written them.
func (j *closedJournals) note(f *openFile, thread uint32) {
	if f.Writable && f.Opener == thread { // a rollback opens it for writing too
		f.node.writtenBy.Store(thread)
	}
	if thread != 0 && f.node.writtenBy.Load() == thread && strings.HasSuffix(f.node.LastName(), "-journal") {
		j[thread%uint32(len(j))].Store(&closedJournal{thread, f.node, time.Now()})
	}
}

// of returns the inode whose removal by a thread would be a commit, or zero.
func (j *closedJournals) of(thread uint32) uint64 {
	last := j[thread%uint32(len(j))].Load()
	if last == nil || last.thread != thread || last.file.writtenBy.Load() != thread || time.Since(last.closed) > commitsWithin {
		return 0
	}
	return last.file.Ino
}
