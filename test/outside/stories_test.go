package outside

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/outside/way"
)

// A story is a few calls in a directory of its own, which maker has just made. It
// ends at the first change that fails.
type story func(e *exam, maker *door, dir string)

// start tells stories at every door until stop.
func (e *exam) start() {
	e.tell(append([]story{burst, handOver, rewrite, moveDirectory, race, closeOff}, e.further...)...)
}

func (e *exam) tell(stories ...story) {
	e.stopping.Store(false)
	for _, d := range e.doors {
		for _, tell := range stories {
			e.load.Go(func() {
				for !e.stopping.Load() {
					dir := fmt.Sprint(d.name, "-", versions.Add(1))
					if e.mkdir(d, dir) {
						tell(e, d, dir)
					}
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
	}
}

func (e *exam) stop() {
	e.stopping.Store(true)
	e.load.Wait()
}

func (e *exam) mkdir(d *door, path string) bool {
	return e.change(d, "mkdir "+path, nil, func() error { return d.Mkdir(path) }) == nil
}

// save replaces old, and notes what the name may hold from now on.
func (e *exam) save(d *door, path string, old version) (version, bool) {
	v := newVersion()
	err := e.change(d, "saving "+path, nil, func() error { return d.Save(path, v.bytes(), false) })
	e.settle(path, leftBy(d, old, v, err)...)
	return v, err == nil
}

// burst saves many new files at once, and reads some straight back, with their marks.
func burst(e *exam, maker *door, dir string) {
	var writers sync.WaitGroup
	for w := range 12 {
		d := maker
		writers.Go(func() {
			for i := 0; i < 20 && !e.stopping.Load(); i++ {
				if w == 0 && i == 10 {
					d = pick(e.doors) // a second author arrives in mid-burst
				}
				path, first := fmt.Sprintf("%s/%d-%d", dir, w, i), e.now()
				v, ok := e.save(d, path, version{})
				if !ok {
					return
				}
				if rand.N(10) > 0 {
					continue
				}
				reader := pick(e.doors)
				a, current := e.expect(reader, path, "just saved by "+d.name, v)
				if s := e.since(first); current && len(s) == 1 && s[0].mark != "" && a.Sites != s[0].mark {
					e.violation("%s says that %s, of %d bytes, is at %q, not %q", reader.name, path, v.size, a.Sites, s[0].mark)
				}
			}
		})
	}
	writers.Wait()
}

// handOver has others give and take names in a directory whose maker has seen them absent.
func handOver(e *exam, maker *door, dir string) {
	other, path := pick(e.doors), dir+"/file"
	if _, ok := e.save(maker, dir+"/first", version{}); !ok {
		return
	}
	e.expect(maker, path, "before it was made", version{})
	born := pick([]string{path, dir + ".beside"})
	v, ok := e.save(other, born, version{})
	if !ok || born != path && !e.move(other, born, path, "", v) {
		return
	}
	e.expect(maker, path, "in its own directory, after "+other.name+" made it", v)
	if e.change(maker, "making "+path+" again", fs.ErrExist, func() error { return maker.Save(path, v.bytes(), true) }) == nil {
		e.violation("%s made %s exclusively after %s had made it", maker.name, path, other.name)
	}
	e.settle(path, v, version{})
	if e.change(other, "removing "+path, nil, func() error { return other.Remove(path) }) != nil {
		return
	}
	e.expect(maker, path, "after "+other.name+" removed it", version{})
	if v, ok = e.save(maker, path, version{}); ok {
		e.expect(other, path, "after "+maker.name+" made it anew", v)
	}
}

// move renames from to to, where from+below holds v.
func (e *exam) move(d *door, from, to, below string, v version) bool {
	e.settle(from+below, v, version{})
	e.settle(to+below, v, version{})
	if e.change(d, "renaming "+from, nil, func() error { return d.Rename(from, to) }) != nil {
		return false
	}
	e.settle(from+below, version{})
	e.settle(to+below, v)
	return true
}

// rewrite overwrites one file through one door after another.
func rewrite(e *exam, maker *door, dir string) {
	path, writer := dir+"/file", maker
	var v version
	for range 8 {
		var ok bool
		if v, ok = e.save(writer, path, v); !ok {
			return
		}
		for _, reader := range []*door{maker, pick(e.doors)} {
			e.expect(reader, path, "just rewritten by "+writer.name, v)
		}
		writer = pick(e.doors)
	}
}

// moveDirectory puts a new directory in the place of one that its maker has been using.
func moveDirectory(e *exam, maker *door, dir string) {
	other := pick(e.doors)
	if !e.mkdir(maker, dir+"/sub") {
		return
	}
	v, ok := e.save(maker, dir+"/sub/file", version{})
	if !ok {
		return
	}
	e.expect(maker, dir+"/sub/file", "its own", v)
	if !e.move(other, dir, dir+".old", "/sub/file", v) {
		return
	}
	if rand.N(2) == 0 {
		e.expect(maker, dir+"/sub/file", "after "+other.name+" moved the directory", version{})
		e.expect(maker, dir+".old/sub/file", "where "+other.name+" moved it", v)
	}
	if !e.mkdir(other, dir) || !e.mkdir(other, dir+"/sub") {
		return
	}
	if v, ok = e.save(maker, dir+"/sub/later", version{}); ok {
		e.expect(other, dir+"/sub/later", "saved by "+maker.name+" in the new directory", v)
		e.expect(other, dir+".old/sub/later", "in the old directory", version{})
	}
}

// A racer is one of several saves of one name.
type racer struct {
	door         *door
	version      version
	began, ended time.Time
	err          error
}

// race has every door create one name at once.
func race(e *exam, _ *door, dir string) {
	path, exclusive := dir+"/prize", rand.N(2) == 0
	var expected error
	if exclusive {
		expected = fs.ErrExist
	}
	racers := make([]racer, len(e.doors))
	var running sync.WaitGroup
	for i, d := range e.doors {
		running.Go(func() {
			r := racer{door: d, version: newVersion()}
			r.version.size = min(r.version.size, largestWrite) // so that nothing can come between its pieces
			time.Sleep(rand.N(20 * time.Millisecond))
			r.began = time.Now()
			r.err = e.change(d, "racing for "+path, expected, func() error { return d.Save(path, r.version.bytes(), exclusive) })
			r.ended = time.Now()
			racers[i] = r
		})
	}
	running.Wait()
	racers = slices.DeleteFunc(racers, func(r racer) bool { return errors.Is(r.err, fs.ErrExist) })
	won := slices.DeleteFunc(slices.Clone(racers), func(r racer) bool { return r.err != nil })
	if exclusive && len(won) > 1 || len(racers) == 0 {
		e.violation("%d creators won %s (exclusive: %v)", len(won), path, exclusive)
	} else if len(won) > 0 {
		if exclusive {
			racers = won
		}
		possible := outcomes(racers)
		e.settle(path, possible...)
		e.expect(pick(e.doors), path, fmt.Sprintf("after a race (exclusive: %v)", exclusive), possible...)
	}
}

// outcomes returns all that a local disk could hold after some overlapping saves. A mount
// writes over whatever came after its truncation, so the end of a longer save can show
// after its bytes. The others replace the file whole.
func outcomes(racers []racer) (possible []version) {
	bySize := slices.SortedFunc(slices.Values(racers), func(a, b racer) int { return b.version.size - a.version.size })
	emptied := false
	for _, r := range bySize {
		overtakes := func(later racer) bool { return r.err == nil && later.err == nil && r.ended.Before(later.began) }
		if slices.ContainsFunc(racers, overtakes) {
			continue
		}
		left := leftBy(r.door, version{}, r.version, r.err)
		emptied = emptied || slices.Contains(left, empty)
		if !slices.Contains(left, r.version) {
			continue
		}
		for _, longer := range possible {
			if r.door.kind == "mount" && longer.size > r.version.size {
				possible = append(possible, version{r.version.number, r.version.size, &longer})
			}
		}
		possible = append(possible, r.version)
	}
	if emptied {
		possible = append(possible, empty)
	}
	return possible
}

func TestOnlyAMountLeavesTheEndOfAnotherSaveOrAnEmptyFile(t *testing.T) {
	mount, gateway := &door{kind: "mount"}, &door{kind: "gateway"}
	short, long := versionOfSize(20), versionOfSize(40)
	mixed := version{short.number, short.size, &long}
	at := func(began int64, d *door, v version, err error) racer {
		return racer{d, v, time.Unix(began, 0), time.Unix(began+1, 0), err}
	}
	refused := errors.Join(way.ErrAfterOpen, syscall.EROFS)
	for name, test := range map[string]struct {
		second racer // the first saves long through a gateway, at time 0
		want   []version
	}{
		"a mount":           {at(0, mount, short, nil), []version{long, mixed, short}},
		"a gateway":         {at(0, gateway, short, nil), []version{long, short}},
		"a later mount":     {at(2, mount, short, nil), []version{short}},
		"a refused open":    {at(0, mount, short, syscall.EROFS), []version{long}},
		"a refused close":   {at(0, mount, short, refused), []version{long, empty}},
		"a failing gateway": {at(0, gateway, short, syscall.EIO), []version{long, short}},
	} {
		got := outcomes([]racer{at(0, gateway, long, nil), test.second})
		if !slices.EqualFunc(got, test.want, func(a, b version) bool { return bytes.Equal(a.bytes(), b.bytes()) }) {
			t.Errorf("beside %s: got %v, want %v", name, got, test.want)
		}
	}
}

// closeOff takes the rights to a directory from a user who has just been through it.
func closeOff(e *exam, maker *door, dir string) {
	other := pick(e.doors)
	here, isMount := maker.Way.(*way.Mount)
	there, bothMounts := other.Way.(*way.Mount)
	if !isMount || !bothMounts || os.Geteuid() != 0 || !e.mkdir(maker, dir+"/sub") {
		return
	}
	path := dir + "/sub/file"
	if _, ok := e.save(maker, path, version{}); !ok {
		return
	}
	for _, mode := range []fs.FileMode{0o755, 0o700, 0o755} {
		if e.change(other, "chmod "+dir, nil, func() error { return os.Chmod(there.Path(dir), mode) }) != nil {
			return
		}
		var err error
		spells := e.call(maker, func() { err = openAsNobody(here.Root, path) })
		if right := mode == 0o755 && err == nil || mode == 0o700 && errors.Is(err, syscall.EACCES); !right && !excused(maker, spells) {
			e.violation("%s answered a stranger's open of %s with %v, after %s set mode %o", maker.name, path, err, other.name, mode)
		}
	}
}

func openAsNobody(root, path string) error {
	top, err := unix.Open(root, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(top)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Setfsuid(65534); err != nil {
		return err
	}
	defer unix.Setfsuid(0)
	fd, err := unix.Openat(top, path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		unix.Close(fd)
	}
	return err
}
