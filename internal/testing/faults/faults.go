// Package faults is the one table of the faults that a grid must survive, and the
// injector that inflicts them. `twinfs-test check`, the simulation, the tests and the
// benchmark of pauses all use it.
//
// A fault goes from a healthy grid to a healthy grid, and its steps wait for what the
// grid must do about it. It tells a [Workload] what it allows and what it forbids, but
// judges no call. It reaches the grid only through a [Cluster] and the servers' own
// protocol, and draws only on its seed.
package faults

import (
	"fmt"
	"slices"
	"time"
)

// Fault is a way to break a healthy grid that it must survive.
type Fault struct {
	Name   string
	Allows Allowance
	steps  func(*Injector)
}

// A Strike is one use of a fault. What it leaves zero, the seed decides.
type Strike struct {
	Fault
	Site   string        // for a fault that may strike either
	Node   string        // for a fault of any one metadata server or store
	Length time.Duration // for a fault that lasts a set time
	Rounds int           // for a switchover
}

// Named looks faults up in Table and Simulated.
func Named(names ...string) (found []Fault, err error) {
	all := slices.Concat(Table, Simulated)
	for _, name := range names {
		i := slices.IndexFunc(all, func(f Fault) bool { return f.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no fault called %q", name)
		}
		found = append(found, all[i])
	}
	return found, nil
}

// Allowance is what a fault excuses. The zero value is a fault that programs may
// notice only as a pause.
type Allowance struct {
	SingleSite bool `json:"single_site,omitempty"` // saves may be marked so
	// Refusals lets changes fail with EROFS or EIO, and answers be flagged, except at
	// the site called Spared.
	Refusals bool   `json:"refusals,omitempty"`
	Spared   string `json:"spared,omitempty"`
	NoSpace  bool   `json:"no_space,omitempty"`
	NoReads  bool   `json:"no_reads,omitempty"` // reads may fail with EIO
	// OldDisks lets flagged answers be older than the start of the fault.
	OldDisks bool `json:"old_disks,omitempty"`
	// Killed names the clients whose calls may fail as those to a dead one do.
	Killed []string `json:"killed,omitempty"`
	// Hung names the clients that may flag an answer, since their waits ran out as they slept.
	Hung []string `json:"hung,omitempty"`
	// LocksLast, if set, lets a hung client's work under a lock fail with EIO once it has taken this long.
	LocksLast time.Duration `json:"locks_last,omitempty"`
}

// Episode is a fault, from a healthy grid until it is healthy again. Times are those of
// Workload.Now, and End is zero while it lasts.
type Episode struct {
	Fault string `json:"fault"`
	Start int64  `json:"start"`
	End   int64  `json:"end"`
	// Synced, if later than Start, is until when both sites had every change.
	Synced int64 `json:"synced,omitempty"`
	Allowance
}

// Window is a time in which a fault is wholly in place, and so forbids something. End is
// zero while it lasts.
type Window struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`

	Split     bool   `json:"split,omitempty"`      // neither site's clients can reach the other site
	Down      string `json:"down,omitempty"`       // this site can take no copy
	ReadOnly  bool   `json:"read_only,omitempty"`  // no change can be made safe
	BothSites bool   `json:"both_sites,omitempty"` // every save must reach both
	Complete  string `json:"complete,omitempty"`   // this site is alone, and has all that was confirmed
}

// A Restart is the end of one run of a store, and the start of the next. The copies that it had
// lately made are then in doubt, and no mark counts them, until its inventory has been compared.
type Restart struct {
	Site    string `json:"site"`
	Stopped int64  `json:"stopped"` // it had ended by then
	Started int64  `json:"started"` // it did not run again before then
}

// Outcome is a way for a call to end, that a fault waits to see.
type Outcome string

// The outcomes.
const (
	Saved       Outcome = "saves"
	ReadOnly    Outcome = "EROFS"
	NoSpace     Outcome = "ENOSPC"
	FlaggedRead Outcome = "flagged reads" // of a file that exists
)

// A Workload is the work that goes on through the faults, and its checker. One goroutine
// calls these methods.
type Workload interface {
	// Now returns the time by which the workload dates its calls, in Unix nanoseconds.
	Now() int64
	// Count returns how many of a site's calls that began since a time have had an outcome.
	Count(since int64, site string, o Outcome) int

	// Episode is told when one begins, before it allows more, after it allows less, and
	// when it has ended.
	Episode(Episode)
	// Window is told when one opens and when it closes.
	Window(Window)
	// Restart is told just before a store that was killed or stopped runs again.
	Restart(Restart)
	// Failed is told of a broken promise that no call shows.
	Failed(what string)

	// Hold returns when the workload has had enough of a state that the grid has settled
	// into. The window is the open one, or else zero.
	Hold(Window) error
	// Recovered returns nil if every client has noticed that the grid is back.
	Recovered() error
}

// A Remover is a Workload that can remove things when a fault asks, and not only by chance.
type Remover interface {
	// PrepareRemovals makes some files and directories through every strict client. The function that it
	// returns removes them the same way, and fails unless each removal succeeds. All these calls are judged.
	PrepareRemovals() (remove func() error, err error)
}
