package leases

import (
	"maps"
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxLosses bounds the inodes whose losses are remembered.
const maxLosses = 1 << 18

// Losses remembers the work that this client accepted and then lost: a file's written bytes, a directory's new
// name, or a user's changes that were written behind. The call that met the failure may have had nobody to tell, as at
// an exit or an exec. So, as with Linux's errseq_t, a loss is reported by an fsync of each descriptor that was open
// at the time, and if there is none, by the first fsync of a later one. See journal/bugs/F2-dropped-bytes-are-forgotten.md.
//
// The zero value is ready for use. Its lock is taken last.
type Losses struct {
	mu      sync.Mutex
	count   Mark
	byIno   map[uint64]*loss
	byUser  map[uint32]*loss
	unheard int // how many of the inodes' no fsync has reported
}

// A loss is the latest of an inode or a user.
type loss struct {
	number Mark
	err    error
	only   *uint32 // the user whose descriptors are to report it, unless all are
	// Which calls are still to fail once. A user has many programs, and most ignore what a
	// close says, so a user's loss starts with all three. An fsync that reports it clears all three.
	forClose, forChange, forSync bool
}

// A Mark is how many of the client's losses an open file or directory need not report. It is guarded by
// Losses. One serves either an inode's losses or a user's.
type Mark uint64

// Mark returns the mark for what is about to be made or opened.
func (t *Losses) Mark() Mark {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.count
}

// report returns the loss if a close or an fsync of a descriptor is to fail with it. A nil loss is none.
func (l *loss) report(kind BarrierKind, mark *Mark) error {
	switch wasOpen := l != nil && *mark < l.number; {
	case l == nil:
		return nil
	case kind == Sync && (l.forSync || wasOpen):
		l.forClose, l.forChange, l.forSync, *mark = false, false, false, max(*mark, l.number)
	case l.forClose, kind == CloseWritable && wasOpen:
		l.forClose = false
	default:
		return nil
	}
	return l.err
}

func (l *loss) isUnheard() bool { return l != nil && l.forSync }

// Add records that work on an inode has been lost.
func (t *Losses) Add(ino uint64, cause error) { t.AddFor(nil, ino, cause) }

// Spares reports whether all of an inode's losses are some other user's affair.
func (t *Losses) Spares(uid uint32, ino uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.byIno[ino]
	return l != nil && l.only != nil && *l.only != uid
}

// AddFor is Add, for work that may concern only one user.
func (t *Losses) AddFor(only *uint32, ino uint64, cause error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byIno == nil {
		t.byIno = map[uint64]*loss{}
	}
	if len(t.byIno) >= maxLosses {
		t.forgetOlderHalf()
	}
	if last := t.byIno[ino]; only != nil && last != nil && (last.only == nil || *last.only != *only) {
		only = nil // it stands for the earlier loss too
	}
	t.hear(t.byIno[ino])
	t.count++
	t.unheard++
	// It is not the cause's kind, since EROFS or EDQUOT would say that the caller's own work changed nothing.
	t.byIno[ino] = &loss{number: t.count, err: wire.Errorf(wire.Unknown, "earlier work on the file was lost: %v", cause), only: only, forSync: true}
}

// hear spares an inode's later descriptors a loss.
func (t *Losses) hear(l *loss) {
	if l.isUnheard() {
		l.forSync = false
		t.unheard--
	}
}

func (t *Losses) forgetOlderHalf() {
	numbers := make([]Mark, 0, len(t.byIno))
	for _, l := range t.byIno {
		numbers = append(numbers, l.number)
	}
	slices.Sort(numbers)
	maps.DeleteFunc(t.byIno, func(_ uint64, l *loss) bool {
		old := l.number < numbers[len(numbers)/2]
		if old {
			t.hear(l)
		}
		return old
	})
}

// Since returns a loss of an inode's that a descriptor was open for, and that its fsync has yet to report.
func (t *Losses) Since(ino uint64, mark *Mark) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byIno[ino].report(CloseWritable, mark)
}

// Report is for an fsync of an inode. It returns each loss once.
func (t *Losses) Report(ino uint64, mark *Mark) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byIno[ino].isUnheard() {
		t.unheard--
	}
	return t.byIno[ino].report(Sync, mark)
}

// Supersede is for a file that has been emptied, which would have been the end of the lost bytes
// anyway. Only the descriptors that were open at the loss still report it.
func (t *Losses) Supersede(ino uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hear(t.byIno[ino])
}

// AnyUnheard reports whether Unheard could fail for any file.
func (t *Losses) AnyUnheard() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.unheard > 0
}

// Unheard is for a file that is about to take another's place. It fails if the
// file has lost bytes and no fsync has said so, as in "job >new; mv new result".
func (t *Losses) Unheard(ino uint64) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.byIno[ino]; l.isUnheard() {
		return l.err
	}
	return nil
}

func (t *Losses) addForUser(uid uint32, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byUser == nil {
		t.byUser = map[uint32]*loss{}
	}
	t.count++
	t.byUser[uid] = &loss{number: t.count, err: err, forClose: true, forChange: true, forSync: true}
}

func (t *Losses) reportToUser(uid uint32, kind BarrierKind, mark *Mark) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byUser[uid].report(kind, mark)
}

// refuseChange fails a user's first change after a loss, unless an fsync has told of that.
// Written bytes may pass, since their own close is to fail.
func (t *Losses) refuseChange(req *wire.Request) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.byUser[req.Caller.GetUid()]
	if l == nil || !l.forChange || req.Effects().Is(wire.Writing) {
		return nil
	}
	l.forChange = false
	return l.err
}

// unheardByUsers returns a loss of some user's that no fsync has reported.
func (t *Losses) unheardByUsers() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.byUser {
		if l.isUnheard() {
			return l.err
		}
	}
	return nil
}
