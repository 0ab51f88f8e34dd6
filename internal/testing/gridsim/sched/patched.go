//go:build simruntime

package sched

import (
	"runtime"
	"time"
)

// Available reports whether this program was built with the Overlay.
const Available = true

type group = runtime.SimGroup

// Run runs f in a new bubble. A program can do that once, and f must end it with os.Exit,
// since the goroutines of killed processes never return.
func Run(seed uint64, f func()) { runtime.SimRun(seed, f) }

// Fingerprint differs between two runs, once they have scheduled anything differently.
func Fingerprint() uint64 { return runtime.SimFingerprint() }

// StopAt ends the program at some virtual time, with every goroutine's stack. Until then it changes nothing.
func StopAt(when time.Time) { runtime.SimStopAt(when.UnixNano()) }

func newGroup(owner any) *group         { return &group{Owner: owner} }
func enter(g *group) (left *group)      { return runtime.SimEnter(g) }
func currentOwner() any                 { return runtime.SimOwner() }
func setStopped(g *group, stopped bool) { runtime.SimSetStopped(g, stopped) }
func setClock(g *group, ahead int64)    { g.ClockAhead = ahead }
