package gridsim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/gridsim/kernel"
	"github.com/twinfs/twinfs/internal/testing/visibility"
)

// A sharing is programs on several mounts that work on one file, one call at a time. Their
// answers must be those that package visibility allows, whatever faults come between the calls.
// The first error or flagged answer ends it, since the model knows of neither.
type sharing struct {
	*run
	name    string
	model   *visibility.File
	threads []*kernel.Thread // one on each mount
	open    []*sharedFile
	opened  int
	story   []string
	began   time.Time
	changes []visibility.Change
}

type sharedFile struct {
	*kernel.File
	visibility.Writer
	thread *kernel.Thread
	flags  int
}

const (
	sharingCalls = 40
	sharingSpan  = 3 * 4096
	maxOrders    = 8
)

func (r *run) share(ctx context.Context) {
	for wait.Sleep(ctx, rand.N(2*time.Second)) {
		r.sharings++
		s := &sharing{run: r, name: path.Join(sideDir, fmt.Sprint("shared-", r.sharings)), model: visibility.NewFile(), began: time.Now()}
		for _, m := range r.mounts {
			s.threads = append(s.threads, m.incarnation.kernel.NewThread(0, 0))
		}
		pace := oneOf(time.Millisecond, time.Millisecond, 200*time.Millisecond, 2*time.Second)
		for call := 0; call < sharingCalls && wait.Sleep(ctx, rand.N(pace)) && s.step() == nil; call++ {
		}
		for _, f := range s.open {
			f.Close(f.thread)
		}
		for _, t := range s.threads {
			t.Exit()
		}
	}
}

func (s *sharing) note(format string, args ...any) {
	s.story = append(s.story, fmt.Sprintf("%#02x %s %s", len(s.story)+1, s.trace.now(), fmt.Sprintf(format, args...)))
}

func (s *sharing) step() error {
	if len(s.open) == 0 || len(s.open) < 4 && rand.IntN(5) == 0 {
		return s.openOne()
	}
	f := oneOf(s.open...)
	offset, length := rand.Int64N(sharingSpan), 1+rand.IntN(oneOf(16, 5000))
	switch dice := rand.IntN(100); {
	case dice < 30:
		return s.write(f, offset, length)
	case dice < 60:
		return s.read(f, offset, length)
	case dice < 68:
		s.note("%v fstat", f.Writer)
		attr, err := f.Stat(f.thread)
		if s.model.Refresh(f.Mount); err != nil {
			return err
		}
		return s.judge(f, s.model.View(f.Mount).CheckSize(int64(attr.Size)))
	case dice < 76:
		s.note("%v fsync", f.Writer)
		s.model.SaveMount(f.Mount)
		s.model.Refresh(f.Mount)
		return f.Sync(f.thread)
	case dice < 81:
		return s.change(f, visibility.Change{Kind: visibility.Truncate, Offset: offset}, func() error { return f.Truncate(f.thread, offset) })
	case dice < 84:
		return s.change(f, visibility.Change{Kind: visibility.Punch, Offset: offset, Data: make([]byte, length)}, func() error {
			return f.Fallocate(f.thread, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, int64(length))
		})
	case dice < 87:
		return s.change(f, visibility.Change{Kind: visibility.Extend, Offset: offset + 1}, func() error { return f.Fallocate(f.thread, 0, offset, 1) })
	}
	s.note("%v close", f.Writer)
	s.open = slices.DeleteFunc(s.open, func(other *sharedFile) bool { return other == f })
	s.model.Save(f.Writer)
	return f.Close(f.thread)
}

func (s *sharing) openOne() (err error) {
	mount := rand.IntN(len(s.threads))
	s.opened++
	f := &sharedFile{Writer: visibility.Writer{Mount: visibility.Mount(mount), Handle: s.opened}, thread: s.threads[mount]}
	f.flags = unix.O_RDWR | unix.O_CREAT | oneOf(0, 0, 0, 0, unix.O_APPEND, unix.O_APPEND, unix.O_DSYNC, unix.O_TRUNC)
	s.note("%v open on %s with flags %#o", f.Writer, s.mounts[mount].Name, f.flags)
	if f.File, err = f.thread.Open(s.name, f.flags, 0o644); err != nil {
		return err
	}
	if s.open = append(s.open, f); f.flags&unix.O_TRUNC != 0 {
		s.model.Apply(visibility.Change{By: f.Writer, Kind: visibility.Truncate})
	}
	s.model.Refresh(f.Mount)
	return nil
}

func (s *sharing) write(f *sharedFile, offset int64, length int) error {
	c := visibility.Change{Kind: visibility.Write, Offset: offset, Data: randomBytes(length)}
	for i := range c.Data { // a byte's low six bits are the number of its call, so that a story can be read
		c.Data[i] = byte(len(s.story)+1) | c.Data[i]&0xc0
	}
	if f.flags&unix.O_APPEND != 0 {
		c.Kind = visibility.Append
	}
	err := s.change(f, c, func() error { _, err := f.WriteAt(f.thread, c.Data, offset); return err })
	if f.flags&unix.O_DSYNC != 0 {
		s.model.Save(f.Writer)
	}
	return err
}

func (s *sharing) change(f *sharedFile, c visibility.Change, call func() error) error {
	if c.By = f.Writer; c.Kind == visibility.Append && !s.canPlace(c) {
		return nil
	}
	s.note("%v change of kind %d at %d, %d bytes", f.Writer, c.Kind, c.Offset, len(c.Data))
	s.changes = append(s.changes, c)
	s.model.Apply(c)
	return call()
}

// canPlace reports whether the model knows every place where rule 12 lets an append land. It lacks two:
//   - before another mount's unsaved append, if a change of another kind has come between them;
//   - before another mount's unsaved write, which it does not see if a fault has ended that mount's lease.
func (s *sharing) canPlace(c visibility.Change) bool {
	calm := time.Since(s.lastFault) > time.Since(s.began)+noticeTime && s.onlyStoresAreOut() &&
		!slices.ContainsFunc(s.mounts, func(m *machine) bool { return m.state() != "running" })
	if s.model.Orders() > maxOrders || !calm && len(s.model.Overlaps(c)) > 0 {
		return false
	}
	rival := slices.IndexFunc(s.changes, func(e visibility.Change) bool { return e.Kind == visibility.Append && e.By.Mount != c.By.Mount })
	return rival < 0 || !s.model.Unsaved() ||
		!slices.ContainsFunc(s.changes[rival:], func(e visibility.Change) bool { return e.Kind != visibility.Append })
}

func (s *sharing) read(f *sharedFile, offset int64, length int) error {
	s.note("%v read at %d, %d bytes", f.Writer, offset, length)
	data := make([]byte, length)
	n, err := f.ReadAt(f.thread, data, offset)
	if err != nil {
		return err
	}
	return s.judge(f, s.model.View(f.Mount).CheckRead(offset, length, data[:n]))
}

// judge reports a wrong answer, unless it was flagged. Or the reader's mount may have had to save early, and
// failed: it then drops those writes, and says so at the next fsync or close. Another mount's failure is no excuse.
func (s *sharing) judge(f *sharedFile, wrong error) error {
	if wrong == nil {
		return nil
	}
	if flag, err := f.Getxattr(f.thread, "user.twinfs.stale"); err == nil && string(flag) == "0" && !s.anySaveFails(f.Mount) {
		for _, line := range s.story {
			s.trace.printf("    %s: %s", s.name, line)
		}
		if attr, err := f.Stat(f.thread); err == nil { // all is saved by now
			data := make([]byte, attr.Size)
			n, _ := f.ReadAt(f.thread, data, 0)
			s.trace.printf("    %s: it ends up as %s", s.name, runs(data[:n]))
		}
		s.trace.failf("%s, shared between mounts: %v", s.name, wrong)
	}
	return wrong
}

func (s *sharing) anySaveFails(m visibility.Mount) bool {
	return slices.ContainsFunc(s.open, func(f *sharedFile) bool { return f.Mount == m && f.Sync(f.thread) != nil })
}

// runs says which call's bytes begin at which offsets.
func runs(data []byte) (text string) {
	for i, b := range data {
		if i == 0 || b&63 != data[i-1]&63 {
			text += fmt.Sprintf("%d:%#02x ", i, b&63)
		}
	}
	return text + fmt.Sprint(len(data), ":end")
}
