package relay

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/test/outside/way"
)

const (
	// lastWords is how long a client that is killed may go on making changes.
	lastWords = 5 * time.Second
	// mostWorlds ends a runner's attempts in an outage, as each failure can double its doubts.
	mostWorlds = 200
)

// A runner makes one call at a time on two files of its own, each through any door.
type runner struct {
	*relay
	dirs     [2]string
	belief   *belief
	leftOpen []handle
	trail    []string // its last calls
	broken   bool
}

func (r *runner) path(i int) string { return r.dirs[i] + "/file" }
func (r *runner) rest()             { time.Sleep(rand.N(300 * time.Millisecond)) }

// run does as a person would after an error: it makes another change until one succeeds.
// Then it only watches until the fault is over, so that nothing covers up a straggler.
func (r *runner) run() {
	for !r.stopping.Load() && !r.broken {
		if r.change() {
			for !r.stopping.Load() && !r.broken && !r.retry() {
				r.rest()
			}
			for r.faulty() && !r.broken {
				r.look()
				r.rest()
			}
			r.closeAll()
			r.lookAtAll(r.anyDoor)
		}
		for rand.N(3) == 0 {
			r.look()
		}
		time.Sleep(rand.N(*pace))
	}
	r.closeAll()
}

func (r *runner) closeAll() {
	for _, f := range r.leftOpen {
		r.note(time.Now(), nil, "close what was left open", f.Close())
	}
	r.leftOpen = nil
}

func (r *runner) retry() (confirmed bool) {
	err := r.attempt()
	if err == nil {
		r.count("changes after an error")
	}
	return err == nil
}

// change makes a move, and reports whether it failed for a fault.
func (r *runner) change() (failed bool) {
	err := r.attempt()
	return err != nil && !declined(err)
}

func declined(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) }

func (r *runner) attempt() error {
	for len(r.belief.worlds) > mostWorlds && r.faulty() {
		r.rest()
	}
	d := r.anyDoor()
	m := r.choose(d)
	calm, err := r.call(d, m.what, m.do)
	switch {
	case err == nil:
		r.count("confirmed")
		r.require(r.belief.confirm(m.done), "that change could not have succeeded")
	case m.emptied != nil && errors.Is(err, way.ErrAfterOpen):
		r.failedAfterOpen(m, err)
	case declined(err) && calm:
		r.require(r.belief.observe(func(s state) bool { return m.done(s) == nil }), "that change should have succeeded")
	case refused(err):
		if m.begun != nil && m.emptied == nil {
			r.belief.doubt(m.begun)
		}
	case m.emptied != nil:
		r.count("unknown")
		r.belief.doubt(m.emptied)
	default:
		r.count("unknown")
		r.belief.doubt(either(m.done, m.begun))
	}
	if err != nil && !refused(err) && d.dead.Load() {
		time.Sleep(lastWords)
	}
	return err
}

func refused(err error) bool { return declined(err) || errors.Is(err, syscall.EROFS) }

// failedAfterOpen judges a move whose open emptied the file, and whose bytes then failed.
// The old contents must be gone. A file that was only created need not exist yet.
func (r *runner) failedAfterOpen(m move, err error) {
	r.require(!declined(err), "an open file cannot be absent, or in the way")
	r.belief.doubt(m.emptied)
	r.require(r.belief.observe(func(s state) bool { return s[m.file].data == "" }), "that open could not have succeeded")
	if !refused(err) {
		r.count("unknown")
		r.belief.doubt(m.written)
	}
}

// call makes a call, and reports whether no fault overlapped it. Then it may not fail.
func (r *runner) call(d *door, what string, do func() error) (calm bool, err error) {
	d.inUse.RLock()
	defer d.inUse.RUnlock()
	began, phase := time.Now(), r.phase.Load()
	err = do()
	calm = phase%2 == 0 && phase == r.phase.Load()
	r.note(began, d, what, err)
	r.count("calls")
	excused := errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) ||
		d.dead.Load() && (errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ECONNABORTED))
	r.require(err == nil || declined(err) || excused && !calm, "no fault excuses that error")
	return calm, err
}

func (r *runner) look() {
	switch d, i, dice := r.anyDoor(), rand.N(2), rand.N(6); {
	case d.files == nil || dice < 3:
		r.read(d, i)
	case dice < 5:
		r.describe(d, i, dice == 4)
	default:
		r.list(d, i)
	}
}

func (r *runner) lookAtAll(through func() *door) {
	for i := range r.dirs {
		r.read(through(), i)
		if d := through(); d.files != nil {
			r.describe(d, i, false)
			r.describe(d, i, true)
		}
	}
}

func (r *runner) read(d *door, i int) {
	var seen file
	var stale bool
	calm, err := r.call(d, fmt.Sprint("read #", i), func() error {
		a, err := d.Read(r.path(i))
		seen, stale = file{exists: err == nil, data: string(a.Data)}, a.Stale
		return err
	})
	r.trail[len(r.trail)-1] += fmt.Sprint(": ", seen, " flagged ", stale)
	// A mount cannot flag an errno.
	if !stale && (err == nil || declined(err) && (calm || d.mount == nil)) {
		r.require(r.belief.observe(func(s state) bool {
			return s[i].exists == seen.exists && (err != nil || s[i].data == seen.data)
		}), "that answer is wrong")
	}
}

func (r *runner) describe(d *door, i int, label bool) {
	var seen file
	var stale bool
	_, err := r.call(d, fmt.Sprint("describe #", i), func() (err error) {
		seen, stale, err = d.files.describe(r.path(i), label)
		return err
	})
	r.trail[len(r.trail)-1] += fmt.Sprintf(": mode %o label %q flagged %v", seen.mode, seen.label, stale)
	if err == nil && !stale {
		r.require(r.belief.observe(func(s state) bool {
			return s[i].exists && (label && s[i].label == seen.label || !label && s[i].mode == seen.mode)
		}), "that answer is wrong")
	}
}

func (r *runner) list(d *door, i int) {
	var names int
	var stale bool
	_, err := r.call(d, fmt.Sprint("list #", i), func() (err error) {
		names, stale, err = d.files.list(r.dirs[i])
		return err
	})
	r.trail[len(r.trail)-1] += fmt.Sprint(": ", names, " names flagged ", stale)
	if err == nil && !stale {
		r.require(r.belief.observe(func(s state) bool { return s[i].exists == (names == 1) && names < 2 }), "that answer is wrong")
	}
}

// note keeps a call for the report, but only the last of a row of looks.
func (r *runner) note(began time.Time, d *door, what string, err error) {
	name := ""
	if d != nil {
		name = d.name
	}
	isLook := func(line string) bool { return strings.Contains(line, " flagged ") }
	if n := len(r.trail); n > 3 && isLook(r.trail[n-1]) && isLook(r.trail[n-2]) && isLook(r.trail[n-3]) {
		r.trail = append(r.trail[:n-3], r.trail[n-2:]...)
	}
	r.trail = append(r.trail[max(0, len(r.trail)-24):],
		fmt.Sprintf("%s %6.3fs %-17s %s: %v", began.Format(clock), time.Since(began).Seconds(), name, what, err))
}

func (r *runner) require(ok bool, complaint string) {
	if !ok && !r.broken {
		r.broken = true
		r.count("violations")
		r.t.Errorf("%s: %s\n%s\nIt could hold %v", r.dirs[0], complaint, strings.Join(r.trail, "\n"), r.belief)
	}
}
