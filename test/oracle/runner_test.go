package oracle

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/testing/adapter"
)

const (
	// lastWords is how long a client that is killed may go on making changes.
	lastWords = 5 * time.Second
	// mostWorlds ends a runner's attempts in an outage, as each failure can double its doubts.
	mostWorlds = 200
)

// A runner makes one call at a time on two files of its own, each through any client.
type runner struct {
	checker  *checker
	dirs     [2]string
	model    *model
	leftOpen []adapter.File
	dropped  dropped
	trail    []string // its last calls
	broken   bool
}

func (r *runner) path(i int) string { return r.dirs[i] + "/file" }
func (r *runner) rest()             { time.Sleep(rand.N(300 * time.Millisecond)) }

// run does as a person would after an error: it makes another change until one succeeds.
// Then it only watches until the fault is over, so that nothing covers up a straggler.
func (r *runner) run() {
	for !r.checker.stopping.Load() && !r.broken {
		if r.change() {
			for !r.checker.stopping.Load() && !r.broken && !r.retry() {
				r.rest()
			}
			for r.faulty() && !r.broken {
				r.look()
				r.rest()
			}
			r.closeAll()
			r.lookAtAll(r.anyClient)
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
	r.dropped.closed()
}

func (r *runner) retry() (confirmed bool) {
	err := r.attempt()
	if err == nil {
		r.checker.count("changes after an error")
	}
	return err == nil
}

// change makes an operation, and reports whether it failed for a fault.
func (r *runner) change() (failed bool) {
	err := r.attempt()
	return err != nil && !declined(err)
}

func declined(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) }

func (r *runner) attempt() error {
	for len(r.model.worlds) > mostWorlds && r.faulty() {
		r.rest()
	}
	d := r.anyClient()
	m := r.choose(d)
	calm, err := r.callOwing(d, m.what, m.do, func(err error) bool { return r.dropped.explains(d, m, err) })
	r.dropped.follow(d, m, calm, err)
	switch {
	case err == nil:
		r.checker.count("confirmed")
		r.require(r.model.confirm(m.done), "that change could not have succeeded")
	case m.emptied != nil && errors.Is(err, adapter.ErrAfterOpen):
		r.failedAfterOpen(m, err)
	case declined(err) && calm:
		r.require(r.model.observe(func(s state) bool { return m.done(s) == nil }), "that change should have succeeded")
	case calm && m.moves != stays: // it was refused for dropped bytes, and must have changed nothing
	case refused(err):
		if m.begun != nil && m.emptied == nil {
			r.model.doubt(m.begun)
		}
	case m.emptied != nil:
		r.checker.count("unknown")
		r.model.doubt(m.emptied)
	default:
		r.checker.count("unknown")
		r.model.doubt(either(m.done, m.begun))
	}
	if err != nil && !refused(err) && d.Dead() {
		time.Sleep(lastWords)
	}
	return err
}

func refused(err error) bool { return declined(err) || errors.Is(err, syscall.EROFS) }

// failedAfterOpen judges an operation whose open emptied the file, and whose bytes then failed.
// The old contents must be gone. A file that was only created need not exist yet.
func (r *runner) failedAfterOpen(m operation, err error) {
	r.require(!declined(err), "an open file cannot be absent, or in the way")
	r.model.doubt(m.emptied)
	r.require(r.model.observe(func(s state) bool { return s[m.file].data == "" }), "that open could not have succeeded")
	if !refused(err) {
		r.checker.count("unknown")
		r.model.doubt(m.written)
	}
}

// call makes a call, and reports whether no fault excused its client. Then it may not fail.
func (r *runner) call(d *adapter.Client, what string, do func() error) (calm bool, err error) {
	return r.callOwing(d, what, do, func(error) bool { return false })
}

// callOwing is call for one that may have to report an earlier failure.
func (r *runner) callOwing(d *adapter.Client, what string, do func() error, owed func(error) bool) (calm bool, err error) {
	began := time.Now()
	periods := r.checker.call(d, func() { err = do() })
	r.note(began, d, what, err)
	r.require(err == nil || declined(err) || explained(d, periods, err) || owed(err), "no fault excuses that error")
	return !excused(d, periods), err
}

func (r *runner) faulty() bool { return r.checker.faulty.Load() && !r.checker.stopping.Load() }

func (r *runner) anyClient() *adapter.Client {
	for {
		if d := pick(r.checker.clients); !d.Dead() {
			return d
		}
	}
}

func (r *runner) look() {
	switch d, i, dice := r.anyClient(), rand.N(2), rand.N(6); {
	case d.Files == nil || dice < 3:
		r.read(d, i)
	case dice < 5:
		r.describe(d, i, dice == 4)
	default:
		r.list(d, i)
	}
}

func (r *runner) lookAtAll(through func() *adapter.Client) {
	for i := range r.dirs {
		r.read(through(), i)
		if d := through(); d.Files != nil {
			r.describe(d, i, false)
			r.describe(d, i, true)
		}
	}
}

func (r *runner) read(d *adapter.Client, i int) {
	var seen file
	var stale bool
	calm, err := r.call(d, fmt.Sprint("read #", i), func() error {
		a, err := d.Get(r.path(i))
		seen, stale = file{exists: err == nil, data: string(a.Data)}, a.Stale
		return err
	})
	r.trail[len(r.trail)-1] += fmt.Sprint(": ", seen, " flagged ", stale)
	// A mount cannot flag an errno.
	if !stale && (err == nil || declined(err) && (calm || d.Kind != adapter.KindMount)) {
		r.require(r.model.observe(func(s state) bool {
			return s[i].exists == seen.exists && (err != nil || s[i].data == seen.data)
		}), "that answer is wrong")
	}
}

func (r *runner) describe(d *adapter.Client, i int, label bool) {
	var seen file
	var stale bool
	_, err := r.call(d, fmt.Sprint("describe #", i), func() (err error) {
		if label {
			seen.label, stale, err = d.Files.Xattr(r.path(i), labelName)
		} else {
			seen.mode, stale, err = d.Files.Mode(r.path(i))
		}
		return err
	})
	r.trail[len(r.trail)-1] += fmt.Sprintf(": mode %o label %q flagged %v", seen.mode, seen.label, stale)
	if err == nil && !stale {
		r.require(r.model.observe(func(s state) bool {
			return s[i].exists && (label && s[i].label == seen.label || !label && s[i].mode == seen.mode)
		}), "that answer is wrong")
	}
}

func (r *runner) list(d *adapter.Client, i int) {
	var names int
	var stale bool
	_, err := r.call(d, fmt.Sprint("list #", i), func() (err error) {
		var found []string
		found, stale, err = d.Files.List(r.dirs[i])
		names = len(found)
		return err
	})
	r.trail[len(r.trail)-1] += fmt.Sprint(": ", names, " names flagged ", stale)
	if err == nil && !stale {
		r.require(r.model.observe(func(s state) bool { return s[i].exists == (names == 1) && names < 2 }), "that answer is wrong")
	}
}

// note keeps a call for the report, but only the last of a row of looks.
func (r *runner) note(began time.Time, d *adapter.Client, what string, err error) {
	name := ""
	if d != nil {
		name = d.Name
	}
	isLook := func(line string) bool { return strings.Contains(line, " flagged ") }
	if n := len(r.trail); n > 3 && isLook(r.trail[n-1]) && isLook(r.trail[n-2]) && isLook(r.trail[n-3]) {
		r.trail = append(r.trail[:n-3], r.trail[n-2:]...)
	}
	r.trail = append(r.trail[max(0, len(r.trail)-24):],
		fmt.Sprintf("%s %6.3fs %-17s %s: %v", began.Format("15:04:05.000"), time.Since(began).Seconds(), name, what, err))
}

func (r *runner) require(ok bool, complaint string) {
	if !ok && !r.broken {
		r.broken = true
		r.checker.violation("%s: %s\n%s\nIt could hold %v", r.dirs[0], complaint, strings.Join(r.trail, "\n"), r.model)
	}
}
