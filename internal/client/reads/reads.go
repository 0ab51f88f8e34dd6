// Package reads is a client's side of the atime: it reports which files have been read, and corrects cached attributes.
//
// Invariants:
//   - No caller but Flush's waits for a server.
//   - A read is reported only if the file's attributes show an earlier day, and then at most once an hour.
//   - Memory is bounded. Reads that find no room are counted, and lost unless the file is read again.
//
// See journal/551-the-day-of-last-reading.md.
package reads

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// gatherFor is how long a read waits for others to be reported with.
	gatherFor = 5 * time.Second
	// maxUnsent bounds the reads that wait, as they do while the primary is out of reach or busy.
	maxUnsent = 1 << 18
	// maxKnown is half the most files whose reads are remembered, which is more than a mount has attributes for.
	maxKnown = 1 << 17
	// repeatAfter is for a report that may have been lost with its primary.
	repeatAfter = time.Hour
	// recheckEvery is how often what stays open or mounted is counted again.
	recheckEvery = 10 * time.Minute
)

// A Log is safe for concurrent use.
type Log struct {
	send func(context.Context, *wire.Request) (*wire.Reply, error)
	some wait.Notifier

	mu           sync.Mutex
	known, older map[uint64]known // by inode
	unsent       []read
	lost         uint64
	since        int64 // see LearnSince
	lasting      []func()
}

// known is a read of a file whose attributes had some ctime. Any later attributes say all that there is to know.
type known struct {
	atime, ctime int64
	stored       bool // the primary has said so
}

// A read is of a file, or else of a tree.
type read struct {
	at         time.Time
	ino, proof uint64
	tree       *wire.Ref
}

// New returns a Log that reports with send, once it is run.
func New(send func(context.Context, *wire.Request) (*wire.Reply, error)) *Log {
	return &Log{send: send, some: wait.NewNotifier()}
}

func (l *Log) find(a *wire.Attr) (known, bool) {
	k, found := l.known[a.Ino]
	if !found {
		k, found = l.older[a.Ino]
	}
	return k, found && k.ctime == a.Ctime
}

func (l *Log) remember(ino uint64, k known) {
	if l.known == nil || len(l.known) == maxKnown {
		l.older, l.known = l.known, map[uint64]known{}
	}
	l.known[ino] = k
}

func (l *Log) add(r read) bool {
	if len(l.unsent) >= maxUnsent {
		l.lost++
		return false
	}
	l.unsent = append(l.unsent, r)
	l.some.Notify()
	return true
}

// Read notes a read of a file, under a grant with that proof.
func (l *Log) Read(a *wire.Attr, proof uint64) {
	now := time.Now()
	if a == nil || !wire.OnEarlierDay(a.Atime, now.UnixNano()) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	k, found := l.find(a)
	if found && !wire.OnEarlierDay(k.atime, now.UnixNano()) && (k.stored || now.UnixNano()-k.atime < int64(repeatAfter)) {
		return
	}
	if l.add(read{at: now, ino: a.Ino, proof: proof}) {
		l.remember(a.Ino, known{atime: now.UnixNano(), ctime: a.Ctime})
	}
}

// Entered notes that all of the snapshot which has an inode may be being read.
func (l *Log) Entered(inside *wire.Ref) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.add(read{at: time.Now(), tree: inside})
}

// Learn takes the primary's word of reads.
func (l *Log) Learn(noted []*wire.NotedRead) {
	if len(noted) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range noted {
		if k, found := l.known[n.GetIno()]; !found || k.atime <= n.GetAtime() || k.ctime == n.GetCtime() {
			l.remember(n.GetIno(), known{n.GetAtime(), n.GetCtime(), true})
		}
	}
}

// LearnSince takes a server's word of when the grid began to note reads. Every file that was there counts as read then, and nothing is recalled.
func (l *Log) LearnSince(since int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.since = since
}

// Atime returns that of some attributes of the present, which may have been cached before the file's last read.
func (l *Log) Atime(a *wire.Attr) int64 {
	if a.Mode&syscall.S_IFMT != syscall.S_IFREG || a.Snapshot != 0 || !wire.OnEarlierDay(a.Atime, time.Now().UnixNano()) {
		return a.Atime
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if k, found := l.find(a); found && wire.OnEarlierDay(a.Atime, k.atime) {
		return k.atime
	} else if a.Ctime < l.since && wire.OnEarlierDay(a.Atime, l.since) {
		return l.since
	}
	return a.Atime
}

// Lost returns how many reads have found no room.
func (l *Log) Lost() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost
}

// Recheck names a function to be called now and then, which notes what may be being read unseen.
func (l *Log) Recheck(note func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lasting = append(l.lasting, note)
}

// Run reports reads until ctx ends.
func (l *Log) Run(ctx context.Context) {
	recheck := time.NewTicker(recheckEvery)
	defer recheck.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-recheck.C:
			l.mu.Lock()
			lasting := l.lasting
			l.mu.Unlock()
			for _, note := range lasting {
				note()
			}
		case <-l.some:
			if wait.Sleep(ctx, gatherFor) {
				l.Flush(ctx)
			}
		}
	}
}

// Flush reports the reads that wait, until that fails.
func (l *Log) Flush(ctx context.Context) {
	for more := true; more; {
		l.mu.Lock()
		n := min(len(l.unsent), wire.MaxNotedReads)
		some := l.unsent[:n:n]
		if l.unsent = l.unsent[n:]; len(l.unsent) == 0 {
			l.unsent, more = nil, false
		}
		l.mu.Unlock()
		if n == 0 {
			return
		}
		if _, err := l.send(ctx, reportOf(some)); err != nil && !errors.Is(err, wire.Unauthorized) {
			l.mu.Lock()
			l.unsent = slices.Concat(some, l.unsent)
			l.mu.Unlock()
			l.some.Notify()
			return
		}
	}
}

func reportOf(reads []read) *wire.Request {
	op := new(wire.NoteReads)
	for _, r := range reads {
		if ago := int64(time.Since(r.at)); r.tree != nil {
			op.Trees = append(op.Trees, &wire.NoteReads_Tree{Inside: r.tree, NanosAgo: ago})
		} else {
			op.Files = append(op.Files, &wire.NoteReads_File{Ino: r.ino, OpenProof: r.proof, NanosAgo: ago})
		}
	}
	return &wire.Request{Op: &wire.Request_NoteReads{NoteReads: op}}
}
