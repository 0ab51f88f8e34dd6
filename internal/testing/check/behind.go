package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faults"
)

// A mount that writes behind may lose what a strict one may not, so it has work and a judge of its own.
// One program makes random calls in a folder, and a model says what each must answer. Now and then,
// and after anything unusual, a strict client reads the whole folder. That must be as the model was
// after some call since the last close or fsync that succeeded; and if not after the last, then the
// mount must have died, or have been frozen or cut off and say so.

const (
	behindDir = "behind"
	// slowCall is how long a call may take before another client looks, as one would who wanted the folder.
	// Only that can make a living mount lose anything.
	slowCall = 1200 * time.Millisecond
	// Folders are made some rounds ahead, since one that another client has just changed is not delegated.
	foldersAhead = 4
	settlesAfter = 2500 * time.Millisecond
)

// A Round is a run of calls through a mount that writes behind, and the look that followed.
type Round struct {
	Client string `json:"client"`
	Site   string `json:"site"`
	Start  int64  `json:"start"`
	End    int64  `json:"end"`

	Calls int    `json:"calls"`
	Lost  int    `json:"lost,omitempty"`  // how many of the last changes, at least
	Errno string `json:"errno,omitempty"` // with which the last call failed, if the model's answer was another
	Stale bool   `json:"stale,omitempty"` // the mount was flagging its answers
	Told  bool   `json:"told,omitempty"`  // a close or an fsync failed
	Wrong string `json:"wrong,omitempty"` // what no fault excuses
	Last  string `json:"last"`            // the last call
}

func (r *Round) String() string {
	return fmt.Sprintf("%s, from %s to %s, after %d calls ending in %s", r.Client, clock(r.Start), clock(r.End), r.Calls, r.Last)
}

func (j *judge) round(r *Round) {
	j.Behind, j.LostBehind = j.Behind+r.Calls, j.LostBehind+r.Lost
	c := &Call{Client: r.Client, Site: r.Site, Op: Make, Start: r.Start, End: r.End, Errno: r.Errno}
	apart := j.allowed(c, func(a faults.Allowance) bool { return excusesFlag(a, c) }) // it died, or was frozen or cut off
	switch {
	case r.Wrong != "":
		j.broke(Suffix, "%v: %s", r, r.Wrong)
	case r.Lost > 0 && !apart:
		j.broke(Suffix, "%v: %d changes were lost, though the mount was within reach", r, r.Lost)
	case r.Lost > 0, r.Stale && apart: // whatever its last call then said
	case r.Errno != "" && !j.allowed(c, func(a faults.Allowance) bool { return excusesError(a, c) || r.Errno == "EIO" && excusesFlag(a, c) }):
		j.broke(Available, "%v: %s", r, r.Errno)
	}
}

// A behindWorker is the one program that works through such a mount.
type behindWorker struct {
	*adapter.Client
	load    *Load
	strict  []*adapter.Client // those that may look
	random  *rand.Rand
	folders int

	home   string
	round  *Round
	life   int    // the mount's restarts when the round began
	states []tree // since the last barrier, or look; the first is safe
	// doubts are the effects of a last call that may have been made on any of the states, or not at all.
	doubts []effect
	ended  bool // something unusual has happened
}

func (w *behindWorker) path(name string) string { return path.Join(w.home, name) }

func (w *behindWorker) run(ctx context.Context) {
	type folder struct {
		home     string
		contents tree
		made     time.Time
	}
	var ready []folder
	for ctx.Err() == nil {
		for len(ready) < foldersAhead && ctx.Err() == nil {
			home, contents := w.prepare(ctx)
			if contents != nil {
				ready = append(ready, folder{home, contents, time.Now()})
			}
		}
		if len(ready) > 0 {
			wait.Sleep(ctx, time.Until(ready[0].made.Add(settlesAfter)))
			w.home = ready[0].home
			w.playRound(ctx, ready[0].contents)
			ready = ready[1:]
		}
	}
}

// prepare has a strict client make a folder with a few things in it. It returns no tree if that failed.
func (w *behindWorker) prepare(ctx context.Context) (string, tree) {
	w.folders++
	home, k := fmt.Sprintf("%s/%s-%d", behindDir, w.Name, w.folders), w.strict[w.random.IntN(len(w.strict))]
	release := k.Use()
	err := errors.Join(k.Mkdir(home), k.Files.Chmod(home, 0o777), k.Mkdir(home+"/"+theirs), k.Files.Chmod(home+"/"+theirs, 0o777))
	release()
	if err != nil {
		wait.Sleep(ctx, time.Second)
		return home, nil
	}
	return home, tree{theirs: {dir: true, mode: 0o777}}
}

// theirs is a directory that the mount did not make, and whose attributes it therefore leaves alone.
const theirs = "c"

func (w *behindWorker) playRound(ctx context.Context, state tree) {
	w.round = &Round{Client: w.Name, Site: w.Site, Start: w.load.Recorder.now()}
	w.states, w.doubts, w.ended, w.life = []tree{state}, nil, false, w.Restarts()
	for calls := 20 + w.random.IntN(400); w.round.Calls < calls && !w.ended && ctx.Err() == nil; {
		// Calls come in bursts, so that a fault, or the look at the end, finds changes on their way.
		if calls-w.round.Calls > 10 && w.random.IntN(4) == 0 {
			wait.Sleep(ctx, cmp.Or(w.load.StepGap, 10*time.Millisecond))
		}
		w.step()
	}
	if !w.ended { // the listing that the look begins with must show it
		last := "last"
		w.call("mkdir "+last, func() error { return w.Syscalls.Mkdir(w.path(last)) }, making(last, treeEntry{dir: true, mode: 0o755}))
	}
	if w.ended { // a call that was given up may still be on its way
		wait.Sleep(ctx, min(lastWords, time.Duration(len(w.doubts))*lastWords))
	}
	if seen := w.look(ctx); seen != nil && ctx.Err() == nil {
		w.compare(seen)
		w.expectReport(ctx)
		w.round.End = w.load.Recorder.now()
		w.load.Recorder.add(entry{Round: w.round})
	}
}

func (w *behindWorker) anyName() string {
	name := ""
	for range 1 + w.random.IntN(5)/2 {
		name = path.Join(name, string(rune('a'+w.random.IntN(3))))
	}
	return name
}

func (w *behindWorker) step() {
	calls, name, other := w.Syscalls, w.anyName(), w.anyName()
	now := w.states[len(w.states)-1]
	own := now[name].mode != 0o777
	switch dice := w.random.IntN(100); {
	case dice < 20:
		w.call("mkdir "+name, func() error { return calls.Mkdir(w.path(name)) }, making(name, treeEntry{dir: true, mode: 0o755}))
	case dice < 30:
		w.save(name)
	case dice < 42:
		w.call("rmdir "+name, func() error { return calls.Rmdir(w.path(name)) }, removing(name, true))
	case dice < 48:
		w.call("unlink "+name, func() error { return calls.Unlink(w.path(name)) }, removing(name, false))
	case dice < 65 && (!now[name].dir || path.Dir(name) == path.Dir(other) || dice == 64): // moving a directory ends a delegation
		w.call("rename "+name+" "+other, func() error { return calls.Rename(w.path(name), w.path(other), 0) }, renaming(name, other))
	case dice < 78 && own:
		mode := fs.FileMode(0o700 | w.random.IntN(0o77))
		w.call("chmod "+name, func() error { return calls.Chmod(w.path(name), mode) }, altering(name, func(e *treeEntry) { e.mode = mode }))
	case dice < 88 && own:
		label := fmt.Sprint(w.round.Calls)
		w.call("setxattr "+name, func() error { return calls.Setxattr(w.path(name), labelXattr, label) }, altering(name, func(e *treeEntry) { e.label = label }))
	case dice < 98:
		w.call("stat "+name, func() error { return calls.Stat(w.path(name)) }, func(t tree) string { return t.find(name) })
	default:
		w.syncFolder()
	}
}

// call makes a call, and reports whether it succeeded as the model said.
func (w *behindWorker) call(what string, do func() error, effects ...effect) bool {
	next, want := w.states[len(w.states)-1], ""
	for _, e := range effects {
		next, want = next.after(e)
	}
	var looking sync.WaitGroup
	defer looking.Wait() // last, since the looks may outlast the mount's flag
	got, slow := w.timed(do, &looking)
	w.round.Calls, w.round.Last = w.round.Calls+1, what
	if got == "" && want == "" {
		w.states = append(w.states, next)
	}
	if got == want && !slow {
		return got == ""
	}
	w.ended = true
	if got != "EROFS" && got != "ENOSPC" || len(effects) > 1 {
		w.doubts = effects
	}
	if got != want && w.round.Errno == "" { // a save may have noted it already
		release := w.Use()
		w.noteUnexpected(cmp.Or(got, "success, where the model has "+want))
		release()
	}
	return false
}

// noteUnexpected records an answer that is not the model's, with the mount's flag. Nothing that can
// wait may come between the two, since a cut may heal meanwhile. See journal/128-the-last-failing-seeds.md.
func (w *behindWorker) noteUnexpected(answer string) {
	w.round.Errno = answer
	w.round.Stale, _ = w.Files.Flagged(func() error { return nil })
}

// timed has other clients look if a call is slow.
func (w *behindWorker) timed(do func() error, looking *sync.WaitGroup) (errno string, slow bool) {
	looking.Add(1)
	timer := time.AfterFunc(slowCall, func() {
		defer looking.Done()
		for _, k := range w.strict {
			if k.Kind == adapter.KindLibrary { // which no fault pauses
				looking.Go(func() { _, _, _ = k.Files.List(w.home) })
			}
		}
	})
	release := w.Use()
	err := error(unix.ENOTCONN)
	if w.Restarts() == w.life {
		err = do()
	}
	release()
	slow = !timer.Stop()
	if !slow {
		looking.Done()
	}
	if err != nil {
		errno = errnoOf(err)
	}
	return errno, slow
}

// barrier makes a close or an fsync, after which all that was answered is safe, or else is said not to be.
func (w *behindWorker) barrier(do func() error) error {
	err := do()
	w.round.Told = w.round.Told || err != nil
	return err
}

func (w *behindWorker) syncBarrier(dir adapter.Descriptor) error {
	err := w.barrier(dir.Sync)
	if err != nil {
		w.LossesHeard.Add(1)
	}
	return err
}

func (w *behindWorker) noteSafe() { w.states = w.states[len(w.states)-1:] }

func (w *behindWorker) save(name string) {
	var f adapter.Descriptor
	made := w.call("create "+name, func() (err error) {
		f, err = w.Syscalls.Open(w.path(name), os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		return err
	}, making(name, treeEntry{mode: 0o644}))
	if !made {
		if f != nil {
			defer w.Use()()
			_ = w.barrier(f.Close)
		}
		return
	}
	// As in cp, the mode is set between the write and the close.
	value, closed := 2+w.random.Uint64N(1<<52), false
	size := w.load.limit(blockBytes + w.random.IntN(128<<w.random.IntN(12)))
	saved := w.call("save "+name, func() error {
		_, err := f.Write(contents(value, size))
		err = cmp.Or(err, w.Syscalls.Chmod(w.path(name), 0o600))
		if err != nil {
			w.noteUnexpected(errnoOf(err))
		}
		closed = true
		return cmp.Or(err, w.barrier(f.Close))
	}, altering(name, func(e *treeEntry) { e.mode = 0o600 }), altering(name, func(e *treeEntry) { e.contents = value }))
	if !closed {
		f.Close() // its mount has died
	}
	if saved || w.round.Errno == "" {
		w.noteSafe()
	}
}

// syncFolder reports whether it got as far as the fsync.
func (w *behindWorker) syncFolder() (tried bool) {
	w.call("fsync", func() error {
		dir, err := w.Syscalls.Open(w.home, os.O_RDONLY)
		if err != nil {
			return err
		}
		defer dir.Close()
		tried = true
		return w.syncBarrier(dir)
	})
	if w.round.Errno == "" {
		w.noteSafe()
	}
	return tried
}

// look returns the folder as a strict client sees it, once that can be had unflagged.
func (w *behindWorker) look(ctx context.Context) tree {
	for ctx.Err() == nil {
		k, seen := w.strict[w.random.IntN(len(w.strict))], tree{}
		release := k.Use()
		err := w.walk(k, ".", seen)
		release()
		if err == nil {
			return seen
		}
		wait.Sleep(ctx, 250*time.Millisecond)
	}
	return nil
}

var errFlagged = errors.New("an answer may be stale")

func (w *behindWorker) walk(k *adapter.Client, dir string, seen tree) error {
	names, stale, err := k.Files.List(w.path(dir))
	for _, name := range names {
		name = path.Join(dir, name)
		var e treeEntry
		var flags [3]bool
		var errs [3]error
		var answer adapter.Answer
		e.mode, flags[0], errs[0] = k.Files.Mode(w.path(name))
		e.label, flags[1], errs[1] = k.Files.Xattr(w.path(name), labelXattr)
		answer, errs[2] = k.Get(w.path(name))
		e.dir, flags[2] = errors.Is(errs[2], unix.EISDIR), answer.Stale
		if e.dir {
			errs[2] = w.walk(k, name, seen)
		} else if len(answer.Data) > 0 {
			value, torn := identify(answer.Data)
			e.contents, e.label = value, e.label+torn
		}
		seen[name], stale, err = e, stale || slices.Contains(flags[:], true), errors.Join(err, errors.Join(errs[:]...))
	}
	if stale {
		return errFlagged
	}
	return err
}

// compare finds the fewest last changes whose loss explains what was seen.
func (w *behindWorker) compare(seen tree) {
	for lost := range w.states {
		possible := []tree{w.states[len(w.states)-1-lost]}
		for _, e := range w.doubts {
			for _, t := range possible {
				next, _ := t.after(e)
				possible = append(possible, next)
			}
		}
		if slices.ContainsFunc(possible, func(t tree) bool { return maps.Equal(t, seen) }) {
			w.round.Lost = lost
			return
		}
	}
	w.round.Wrong = fmt.Sprintf("%s has %v, which is not how it was after any call since the last barrier: %v", w.home, seen, w.states)
}

// expectReport has the mount's user hear of any loss, so that the next round starts afresh.
func (w *behindWorker) expectReport(ctx context.Context) {
	for ctx.Err() == nil && w.Restarts() == w.life && !w.Dead() {
		release := w.Use()
		dir, err := w.Syscalls.Open(".", os.O_RDONLY)
		if err == nil {
			err = w.syncBarrier(dir)
			dir.Close()
		}
		release()
		if err == nil {
			if w.round.Lost > 0 && !w.round.Told && w.Restarts() == w.life {
				w.round.Wrong = fmt.Sprintf("%d changes were lost, and the next fsync succeeded", w.round.Lost)
			}
			return
		}
		w.round.Errno = cmp.Or(w.round.Errno, errnoOf(err))
		wait.Sleep(ctx, 250*time.Millisecond)
	}
	wait.Sleep(ctx, 250*time.Millisecond) // for the mount to be started again
}
