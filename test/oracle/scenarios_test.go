package oracle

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

	"github.com/twinfs/twinfs/internal/testing/adapter"
)

// A scenario is a few calls in a directory of its own, which maker has just made. It
// ends at the first change that fails.
type scenario func(c *checker, maker *adapter.Client, dir string)

// start runs scenarios at every client until stop.
func (c *checker) start() {
	c.runScenarios(append([]scenario{burst, handOver, rewrite, moveDirectory, race, closeOff}, c.extra...)...)
}

func (c *checker) runScenarios(scenarios ...scenario) {
	c.stopping.Store(false)
	for _, d := range c.clients {
		for _, play := range scenarios {
			c.load.Go(func() {
				for !c.stopping.Load() {
					dir := fmt.Sprint(d.Name, "-", versions.Add(1))
					if c.mkdir(d, dir) {
						play(c, d, dir)
					} else {
						c.look(d, anchor)
					}
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
	}
}

func (c *checker) stop() {
	c.stopping.Store(true)
	c.load.Wait()
}

func (c *checker) mkdir(d *adapter.Client, path string) bool {
	return c.change(d, "mkdir "+path, nil, func() error { return d.Mkdir(path) }) == nil
}

// save replaces old, and notes what the name may hold from now on.
func (c *checker) save(d *adapter.Client, path string, old version) (version, bool) {
	v := newVersion()
	err := c.change(d, "saving "+path, nil, func() error { return d.Put(path, v.bytes(), false) })
	c.settle(path, leftBy(d, old, v, err)...)
	return v, err == nil
}

// burst saves many new files at once, and reads some straight back, with their marks.
func burst(c *checker, maker *adapter.Client, dir string) {
	var writers sync.WaitGroup
	for w := range 12 {
		d := maker
		writers.Go(func() {
			for i := 0; i < 20 && !c.stopping.Load(); i++ {
				if w == 0 && i == 10 {
					d = pick(c.clients) // a second author arrives in mid-burst
				}
				path, first, began := fmt.Sprintf("%s/%d-%d", dir, w, i), c.now(), time.Now()
				v, ok := c.save(d, path, version{})
				if !ok {
					return
				}
				if rand.N(10) > 0 {
					continue
				}
				reader := pick(c.clients)
				a, current := c.expect(reader, path, "just saved by "+d.Name, v)
				if s := c.since(first); current && len(s) == 1 && s[0].mark != "" && !c.markFits(a, s[0].mark, began) {
					c.violation("%s says that %s, of %d bytes, is at %q, not %q", reader.Name, path, v.size, a.Sites, s[0].mark)
				}
			}
		})
	}
	writers.Wait()
}

// handOver has others give and take names in a directory whose maker has seen them absent.
func handOver(c *checker, maker *adapter.Client, dir string) {
	other, path := pick(c.clients), dir+"/file"
	if _, ok := c.save(maker, dir+"/first", version{}); !ok {
		return
	}
	c.expect(maker, path, "before it was made", version{})
	born := pick([]string{path, dir + ".beside"})
	v, ok := c.save(other, born, version{})
	if !ok || born != path && !c.move(other, born, path, "", v) {
		return
	}
	c.expect(maker, path, "in its own directory, after "+other.Name+" made it", v)
	if c.change(maker, "making "+path+" again", fs.ErrExist, func() error { return maker.Put(path, v.bytes(), true) }) == nil {
		c.violation("%s made %s exclusively after %s had made it", maker.Name, path, other.Name)
	}
	c.settle(path, v, version{})
	if c.change(other, "removing "+path, nil, func() error { return other.Remove(path) }) != nil {
		return
	}
	c.expect(maker, path, "after "+other.Name+" removed it", version{})
	if v, ok = c.save(maker, path, version{}); ok {
		c.expect(other, path, "after "+maker.Name+" made it anew", v)
	}
}

// move renames from to to, where from+below holds v.
func (c *checker) move(d *adapter.Client, from, to, below string, v version) bool {
	c.settle(from+below, v, version{})
	c.settle(to+below, v, version{})
	if c.change(d, "renaming "+from, nil, func() error { return d.Rename(from, to) }) != nil {
		return false
	}
	c.settle(from+below, version{})
	c.settle(to+below, v)
	return true
}

// rewrite overwrites one file through one client after another.
func rewrite(c *checker, maker *adapter.Client, dir string) {
	path, writer := dir+"/file", maker
	var v version
	for range 8 {
		var ok bool
		if v, ok = c.save(writer, path, v); !ok {
			return
		}
		for _, reader := range []*adapter.Client{maker, pick(c.clients)} {
			c.expect(reader, path, "just rewritten by "+writer.Name, v)
		}
		writer = pick(c.clients)
	}
}

// moveDirectory puts a new directory in the place of one that its maker has been using.
func moveDirectory(c *checker, maker *adapter.Client, dir string) {
	other := pick(c.clients)
	if !c.mkdir(maker, dir+"/sub") {
		return
	}
	v, ok := c.save(maker, dir+"/sub/file", version{})
	if !ok {
		return
	}
	c.expect(maker, dir+"/sub/file", "its own", v)
	if !c.move(other, dir, dir+".old", "/sub/file", v) {
		return
	}
	if rand.N(2) == 0 {
		c.expect(maker, dir+"/sub/file", "after "+other.Name+" moved the directory", version{})
		c.expect(maker, dir+".old/sub/file", "where "+other.Name+" moved it", v)
	}
	if !c.mkdir(other, dir) || !c.mkdir(other, dir+"/sub") {
		return
	}
	if v, ok = c.save(maker, dir+"/sub/later", version{}); ok {
		c.expect(other, dir+"/sub/later", "saved by "+maker.Name+" in the new directory", v)
		c.expect(other, dir+".old/sub/later", "in the old directory", version{})
	}
}

// A racer is one of several saves of one name.
type racer struct {
	client       *adapter.Client
	version      version
	began, ended time.Time
	err          error
}

// race has every client create one name at once.
func race(c *checker, _ *adapter.Client, dir string) {
	path, exclusive := dir+"/prize", rand.N(2) == 0
	var expected error
	if exclusive {
		expected = fs.ErrExist
	}
	racers := make([]racer, len(c.clients))
	var running sync.WaitGroup
	for i, d := range c.clients {
		running.Go(func() {
			r := racer{client: d, version: newVersion()}
			r.version.size = min(r.version.size, largestWrite) // so that nothing can come between its pieces
			time.Sleep(rand.N(20 * time.Millisecond))
			r.began = time.Now()
			r.err = c.change(d, "racing for "+path, expected, func() error { return d.Put(path, r.version.bytes(), exclusive) })
			r.ended = time.Now()
			racers[i] = r
		})
	}
	running.Wait()
	racers = slices.DeleteFunc(racers, func(r racer) bool { return errors.Is(r.err, fs.ErrExist) })
	won := slices.DeleteFunc(slices.Clone(racers), func(r racer) bool { return r.err != nil })
	if exclusive && len(won) > 1 || len(racers) == 0 {
		c.violation("%d creators won %s (exclusive: %v)", len(won), path, exclusive)
	} else if len(won) > 0 {
		if exclusive {
			racers = won
		}
		possible := outcomes(racers)
		c.settle(path, possible...)
		c.expect(pick(c.clients), path, fmt.Sprintf("after a race (exclusive: %v)", exclusive), possible...)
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
		left := leftBy(r.client, version{}, r.version, r.err)
		emptied = emptied || slices.Contains(left, empty)
		if !slices.Contains(left, r.version) {
			continue
		}
		for _, longer := range possible {
			if r.client.Kind == adapter.KindMount && longer.size > r.version.size {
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
	mount, gateway := &adapter.Client{Kind: adapter.KindMount}, &adapter.Client{Kind: adapter.KindGateway}
	short, long := versionOfSize(20), versionOfSize(40)
	mixed := version{short.number, short.size, &long}
	at := func(began int64, d *adapter.Client, v version, err error) racer {
		return racer{d, v, time.Unix(began, 0), time.Unix(began+1, 0), err}
	}
	refused := errors.Join(adapter.ErrAfterOpen, syscall.EROFS)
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
func closeOff(c *checker, maker *adapter.Client, dir string) {
	other := pick(c.clients)
	if maker.Kind != adapter.KindMount || other.Kind != adapter.KindMount || os.Geteuid() != 0 || !c.mkdir(maker, dir+"/sub") {
		return
	}
	path := dir + "/sub/file"
	if _, ok := c.save(maker, path, version{}); !ok {
		return
	}
	for _, mode := range []fs.FileMode{0o755, 0o700, 0o755} {
		if c.change(other, "chmod "+dir, nil, func() error { return other.Files.Chmod(dir, mode) }) != nil {
			return
		}
		var err error
		periods := c.call(maker, func() { err = openAsNobody(maker.Path("."), path) })
		if right := mode == 0o755 && err == nil || mode == 0o700 && errors.Is(err, syscall.EACCES); !right && !excused(maker, periods) {
			c.violation("%s answered a stranger's open of %s with %v, after %s set mode %o", maker.Name, path, err, other.Name, mode)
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
