package upgrades

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A mixedLoad saves small and large files, copies them, and takes turns under locks. Each mount's work is checked through the next.
type mixedLoad struct {
	t       *testing.T
	workers []*worker
	over    atomic.Bool
	running sync.WaitGroup
	stop    func()
}

type worker struct {
	name   string
	rounds atomic.Int64
}

const (
	largeSize    = 9 << 20 // too large for one request
	middlingSize = 1 << 20
	queuedSaves  = 9 // enough for a centre's mount to begin some at each site
)

// startMixedLoad works in a new directory of the given name. The last mount is a centre's, and has the most to send.
func startMixedLoad(t *testing.T, g *gridtest.Grid, dir string, programs []string, mounts ...string) *mixedLoad {
	l := &mixedLoad{t: t}
	in := func(i int) string { return filepath.Join(g.Mount(mounts[i%len(mounts)]), dir) }
	succeed(t, os.Mkdir(in(0), 0o755))
	source := gridtest.ContentsOf("source", largeSize)
	succeed(t, os.WriteFile(filepath.Join(in(0), "source"), source, 0o644))

	var turns [len(lockKinds)]atomic.Int64
	for i, mount := range mounts {
		here, there := in(i), in(i+1)
		l.add(mount+"-small", func(name string, round int) error {
			return saveAndCheck(here, there, name, gridtest.SampleSizes[round%len(gridtest.SampleSizes)])
		})
		l.add(mount+"-large", func(name string, _ int) error { return saveAndCheck(here, there, name, largeSize) })
		l.add(mount+"-copy", func(name string, round int) error {
			from, to := filepath.Join(here, "source"), filepath.Join(here, name)
			program := append(slices.Clone(programs), "")[round%(len(programs)+1)]
			return cmp.Or(copyWith(g, program, from, to), checkAndRemove(filepath.Join(there, name), source))
		})
		for k, kind := range lockKinds {
			l.add(mount+"-"+kind.name, func(string, int) error {
				return countUnderLock(filepath.Join(here, kind.name), kind.lock, &turns[k])
			})
		}
	}
	for i := range queuedSaves {
		l.add(fmt.Sprint("queued", i), func(name string, _ int) error {
			return saveAndCheck(in(len(mounts)-1), in(i), name, middlingSize)
		})
	}
	l.stop = sync.OnceFunc(func() {
		l.over.Store(true)
		l.running.Wait()
		for _, w := range l.workers {
			t.Logf("%s made %d rounds", w.name, w.rounds.Load())
		}
	})
	t.Cleanup(l.stop)
	return l
}

// add starts a worker, which ends at its first error.
func (l *mixedLoad) add(name string, round func(name string, round int) error) {
	w := &worker{name: name}
	l.workers = append(l.workers, w)
	l.running.Go(func() {
		for i := 0; !l.over.Load(); i++ {
			if err := round(fmt.Sprint(name, "-", i), i); err != nil {
				l.t.Errorf("%s, in round %d: %v", name, i, err)
				return
			}
			w.rounds.Add(1)
		}
	})
}

// progress returns once every worker has ended a round.
func (l *mixedLoad) progress(when string) {
	var before []int64
	for _, w := range l.workers {
		before = append(before, w.rounds.Load())
	}
	for i, w := range l.workers {
		gridtest.Eventually(l.t, w.name+" to go on "+when, func() error {
			if l.t.Failed() {
				l.t.Fatal("a call failed " + when)
			} else if w.rounds.Load() == before[i] {
				return errors.New("it has not")
			}
			return nil
		})
	}
}

func saveAndCheck(here, there, name string, size int) error {
	want := gridtest.ContentsOf(name, size)
	return cmp.Or(os.WriteFile(filepath.Join(here, name), want, 0o644), checkAndRemove(filepath.Join(there, name), want))
}

func checkAndRemove(path string, want []byte) error {
	got, err := os.ReadFile(path)
	if err == nil && !bytes.Equal(got, want) {
		err = fmt.Errorf("%s was read as %d bytes, which are not those saved", path, len(got))
	}
	return errors.Join(err, os.Remove(path))
}

// copyWith runs a build's `twinfs cp`. With no program it calls copy_file_range, as cp does.
func copyWith(g *gridtest.Grid, program, from, to string) error {
	if program != "" {
		cmd := g.Command("cp", from, to)
		cmd.Path = program
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%s cp: %w: %s", program, err, output)
		}
		return nil
	}
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}

var lockKinds = [...]struct {
	name string
	lock func(fd uintptr, take bool) error
}{
	{"flock", func(fd uintptr, take bool) error {
		if take {
			return unix.Flock(int(fd), unix.LOCK_EX)
		}
		return unix.Flock(int(fd), unix.LOCK_UN)
	}},
	{"fcntl", func(fd uintptr, take bool) error {
		if take {
			return unix.FcntlFlock(fd, unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK})
		}
		return unix.FcntlFlock(fd, unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
	}},
}

// countUnderLock adds one to the number in a file, which must be that of the turns so far.
func countUnderLock(path string, lock func(uintptr, bool) error, turns *atomic.Int64) (err error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = lock(f.Fd(), true)
	}
	if err != nil {
		return fmt.Errorf("locking: %w", err)
	}
	defer func() { err = errors.Join(err, lock(f.Fd(), false)) }()
	text, err := io.ReadAll(f)
	if err != nil {
		return err
	}
	turn := turns.Add(1)
	if want := strconv.FormatInt(turn-1, 10); cmp.Or(string(text), "0") != want {
		return fmt.Errorf("the count is %q after %s turns", text, want)
	}
	_, err = f.WriteAt([]byte(strconv.FormatInt(turn, 10)), 0)
	return err
}
