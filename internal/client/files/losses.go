package files

import (
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxLosses bounds the inodes whose losses are remembered.
const maxLosses = 1 << 18

// A lossTable remembers the inodes that have lost work which this client had accepted: a file's
// written bytes, or a directory's new name. The close that met the failure may have had nobody to
// tell, as at an exit or an exec. So, as with Linux's errseq_t, a loss is reported by an fsync of each
// descriptor that was open at the time, and if there is none, by the first fsync of a later one.
// See journal/bugs/F2-dropped-bytes-are-forgotten.md.
//
// Its lock is taken last.
type lossTable struct {
	mu      sync.Mutex
	count   uint64
	byIno   map[uint64]loss
	unheard int // how many of those no fsync has reported
}

// A loss is an inode's latest.
type loss struct {
	number uint64 // among the table's
	cause  error
	seen   bool // an fsync has reported it
}

func (l loss) isUnheard() bool { return l.number != 0 && !l.seen }

func (l loss) err() error {
	// It is not the cause's kind, since EROFS or EDQUOT would say that the caller's own work changed nothing.
	return wire.Errorf(wire.Unknown, "earlier work on the file was lost: %v", l.cause)
}

// A LossMark is how many of the client's losses an open file or directory need not report.
// It is guarded by the lossTable.
type LossMark struct{ count uint64 }

// LossMark returns the mark for what is being opened.
func (e *Engine) LossMark() LossMark {
	t := &e.losses
	t.mu.Lock()
	defer t.mu.Unlock()
	return LossMark{t.count}
}

func (t *lossTable) add(ino uint64, cause error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byIno == nil {
		t.byIno = map[uint64]loss{}
	}
	if len(t.byIno) >= maxLosses {
		t.forgetOlderHalf()
	}
	t.count++
	t.set(ino, loss{number: t.count, cause: cause})
}

// set forgets the inode if the loss is zero.
func (t *lossTable) set(ino uint64, l loss) {
	if t.byIno[ino].isUnheard() {
		t.unheard--
	}
	if l.isUnheard() {
		t.unheard++
	}
	if t.byIno[ino] = l; l.number == 0 {
		delete(t.byIno, ino)
	}
}

func (t *lossTable) forgetOlderHalf() {
	numbers := make([]uint64, 0, len(t.byIno))
	for _, l := range t.byIno {
		numbers = append(numbers, l.number)
	}
	slices.Sort(numbers)
	for ino, l := range t.byIno {
		if l.number < numbers[len(numbers)/2] {
			t.set(ino, loss{})
		}
	}
}

// since returns a loss that a descriptor was open for, and that its fsync has yet to report.
func (t *lossTable) since(ino uint64, mark *LossMark) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.byIno[ino]; l.number > mark.count {
		return l.err()
	}
	return nil
}

// report is for an fsync. It returns each loss once.
func (t *lossTable) report(ino uint64, mark *LossMark) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	l, found := t.byIno[ino]
	if !found || l.seen && l.number <= mark.count {
		return nil
	}
	l.seen, mark.count = true, max(mark.count, l.number)
	t.set(ino, l)
	return l.err()
}

// supersede is for a file that has been emptied, which would have been the end of the lost bytes
// anyway. Only the descriptors that were open at the loss still report it.
func (t *lossTable) supersede(ino uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l, found := t.byIno[ino]; found {
		l.seen = true
		t.set(ino, l)
	}
}

// HasUnheardLosses reports whether CheckReplacement could fail for any file.
func (e *Engine) HasUnheardLosses() bool {
	e.losses.mu.Lock()
	defer e.losses.mu.Unlock()
	return e.losses.unheard > 0
}

// CheckReplacement is for a file that is about to take another's place. It fails if the
// file has lost bytes and no fsync has said so, as in "job >new; mv new result".
func (e *Engine) CheckReplacement(ino uint64) error {
	t := &e.losses
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.byIno[ino]; l.isUnheard() {
		return l.err()
	}
	return nil
}
