package mount

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A mount's locks end with it, but a job in "flock LOCK job" can go on by its paths, on the next mount of that directory.
// So a mount keeps a note of each lock file, as an empty local file. The next mount refuses the changes
// of those who still have one of those open, and of their children. It refuses those whose descriptors it cannot see
// for as long as anything of the old mount is in use. See journal/352-work-carries-its-locks.md.

var errLockDied = wire.Errorf(wire.Unknown, "the caller's lock ended with the last mount of this directory")

// lockNotes are those of one mount point. A nil one keeps none.
type lockNotes struct {
	dir    string
	prefix string // of their names, which go on with a device, an inode and a caller.Incarnation

	device, incarnation func() string // this mount's
	marks               *lockMarks

	someDead atomic.Bool
	mu       sync.Mutex
	dead     []*endedLock
}

// An endedLock is a lock file of an earlier mount.
type endedLock struct {
	caller.File
	note    string
	mount   string   // its caller.Incarnation
	holders []uint32 // the processes that had it open at the last search
}

// readLockNotes must come before the mount is made, which may be given the number of a device that is no longer in use.
func readLockNotes(mountPoint string, device func() string, marks *lockMarks) (*lockNotes, error) {
	top := "/run/twinfs-locks"
	if uid := os.Geteuid(); uid != 0 {
		top = fmt.Sprint("/tmp/twinfs-locks-", uid) // not $TMPDIR, which the next mount need not share
	}
	_ = os.Mkdir(top, 0o700) // judged by what is there
	if info, err := os.Lstat(top); err != nil || !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil, errors.Join(err, fmt.Errorf("%s is not a directory of this user's", top))
	}
	t := &lockNotes{dir: top, device: device, marks: marks, prefix: fmt.Sprintf("%.16x ", sha256.Sum256([]byte(mountPoint)))}
	t.incarnation = sync.OnceValue(func() string { return caller.Incarnation(device()) })
	notes, err := filepath.Glob(filepath.Join(top, t.prefix+"*"))
	for _, earlier := range marks.earlier() {
		device, mount := earlier[0], earlier[1]
		if !slices.ContainsFunc(notes, func(note string) bool { return strings.Contains(note, " "+mount+" ") }) {
			note := filepath.Join(top, fmt.Sprint(t.prefix, device, " ", caller.AnyFile, " ", mount, " lost"))
			notes, err = append(notes, note), errors.Join(err, os.WriteFile(note, nil, 0o600))
		}
	}
	for _, note := range notes {
		l := &endedLock{note: note}
		if _, err := fmt.Sscan(filepath.Base(note), new(string), &l.Device, &l.Ino, &l.mount); err == nil {
			l.holders = l.Openers()
			t.dead = append(t.dead, l)
		}
	}
	t.stillOpen()
	return t, err
}

// stillOpen returns the dead locks that some process may have open, and forgets the others.
func (t *lockNotes) stillOpen() (open []endedLock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var gone []*endedLock
	t.dead = slices.DeleteFunc(t.dead, func(l *endedLock) bool {
		unmarked := l.Ino == caller.AnyFile && !t.marks.has(l.Device, l.mount) // that mount lives on in another namespace, and has let go
		if _, err := os.Lstat(l.note); errors.Is(err, os.ErrNotExist) || unmarked || caller.Incarnation(l.Device) != l.mount {
			_ = os.Remove(l.note) // or the next mount will
			gone = append(gone, l)
			return true
		}
		if len(l.holders) > 0 && !slices.ContainsFunc(l.holders, l.IsOpenIn) {
			l.holders = l.Openers()
		}
		open = append(open, *l)
		return false
	})
	for _, l := range gone {
		if !slices.ContainsFunc(open, func(other endedLock) bool { return other.mount == l.mount }) {
			t.marks.erase(l.Device, l.mount)
		}
	}
	t.someDead.Store(len(t.dead) > 0)
	return open
}

// check fails if the caller works under a dead lock.
func (t *lockNotes) check(c *call) error {
	if t == nil || !t.someDead.Load() {
		return nil
	}
	c.stepAside()
	lineage := sync.OnceValue(func() []*ancestor { return lineageOf(c) })
	for _, l := range t.stillOpen() {
		if c.hidesDescriptors() {
			return wire.Errorf(wire.Unknown, "the caller may have had a lock on the last mount of this directory, which is still in use; end its programs, or delete %q", l.note)
		}
		if len(l.holders) > 0 && slices.ContainsFunc(lineage(), func(p *ancestor) bool { return l.IsOpenIn(p.id) }) {
			return errLockDied
		}
	}
	return nil
}

// add notes an open file through which a lock file has been locked. Its caller holds h.mu, as does remove's.
func (t *lockNotes) add(h *heldLocks, stIno uint64) error {
	if t == nil || h.note != nil {
		return nil
	}
	note, err := os.CreateTemp(t.dir, fmt.Sprint(t.prefix, t.device(), " ", stIno, " ", t.incarnation(), " *"))
	if err != nil {
		return err
	}
	h.note = new(note.Name())
	return errors.Join(note.Close(), t.marks.count(1, t.device(), t.incarnation()))
}

func (t *lockNotes) remove(h *heldLocks) {
	if h.note != nil {
		_ = t.marks.count(-1, t.device(), t.incarnation()) // or the next mount will remove the mark
		_ = os.Remove(*h.note)                             // or the next mount will
		h.note = nil
	}
}
