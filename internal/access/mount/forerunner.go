package mount

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A mount's locks end with it, but a job in "flock LOCK job" can go on by its paths, on the next mount of that directory.
// So a mount keeps a note of each lock file, as an empty local file. The next mount refuses the changes
// of those who still have one of those open, and of their children. See journal/352-work-carries-its-locks.md.

var errLockDied = wire.Errorf(wire.Unknown, "the caller's lock ended with the last mount of this directory")

// lockNotes are those of one mount point. A nil one keeps none.
type lockNotes struct {
	dir    string
	prefix string        // of their names, which go on with a device and an inode
	device func() string // this mount's

	someDead atomic.Bool
	mu       sync.Mutex
	dead     []*endedLock
}

// An endedLock is a lock file of an earlier mount.
type endedLock struct {
	caller.File
	note    string
	holders []uint32 // the processes that had it open at the last search
}

// readLockNotes must come before the mount is made, which may be given the number of a device that is no longer in use.
func readLockNotes(mountPoint string, device func() string) (*lockNotes, error) {
	top := "/run/twinfs-locks"
	if uid := os.Geteuid(); uid != 0 {
		top = fmt.Sprint("/tmp/twinfs-locks-", uid) // not $TMPDIR, which the next mount need not share
	}
	_ = os.Mkdir(top, 0o700) // judged by what is there
	if info, err := os.Lstat(top); err != nil || !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil, errors.Join(err, fmt.Errorf("%s is not a directory of this user's", top))
	}
	t := &lockNotes{dir: top, device: device, prefix: fmt.Sprintf("%.16x ", sha256.Sum256([]byte(mountPoint)))}
	notes, err := filepath.Glob(filepath.Join(top, t.prefix+"*"))
	for _, note := range notes {
		l := &endedLock{note: note}
		if _, err := fmt.Sscan(filepath.Base(note), new(string), &l.Device, &l.Ino); err == nil {
			t.dead = append(t.dead, l)
		}
	}
	t.stillOpen()
	return t, err
}

// stillOpen returns the dead locks that some process has open, and forgets the others.
func (t *lockNotes) stillOpen() []*endedLock {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dead = slices.DeleteFunc(t.dead, func(l *endedLock) bool {
		if !slices.ContainsFunc(l.holders, l.IsOpenIn) {
			l.holders = l.Openers()
		}
		if len(l.holders) == 0 {
			_ = os.Remove(l.note) // or the next mount will
		}
		return len(l.holders) == 0
	})
	t.someDead.Store(len(t.dead) > 0)
	return slices.Clone(t.dead)
}

// check fails if the caller works under a dead lock.
func (t *lockNotes) check(c *call) error {
	if t == nil || !t.someDead.Load() {
		return nil
	}
	c.stepAside()
	lineage := lineageOf(c)
	for _, l := range t.stillOpen() {
		if slices.ContainsFunc(lineage, func(p *ancestor) bool { return l.IsOpenIn(p.id) }) {
			return errLockDied
		}
	}
	return nil
}

// add notes an open file through which a lock file has been locked, until removeLockNote.
func (t *lockNotes) add(f *openFile, stIno uint64) error {
	if t == nil || f.lockNote.Load() != nil {
		return nil
	}
	note, err := os.CreateTemp(t.dir, fmt.Sprint(t.prefix, t.device(), " ", stIno, " *"))
	if err != nil {
		return err
	}
	f.lockNote.Store(new(note.Name()))
	return note.Close()
}

func (f *openFile) removeLockNote() {
	if note := f.lockNote.Swap(nil); note != nil {
		_ = os.Remove(*note) // or the next mount will
	}
}
