// Package sched runs goroutines in virtual time, in an order that a seed decides, and
// in groups that can be paused and killed as processes are.
//
// It is testing/synctest's bubble with what that lacks. There a goroutine that waits for a
// mutex stops the clock, so no disk could hang; nothing can be paused; and the order is Go's
// own. The difference takes a few changes to Go's runtime, which Overlay gives to `go build`.
// Only a program built that way can call Run.
//
// Invariants:
//   - One goroutine runs at a time, until it blocks or yields. So code that runs only in
//     the simulation needs no locks.
//   - All randomness comes from the seed: the order of goroutines, select, maps, math/rand
//     and crypto/rand.
package sched

import "time"

// A Process is a goroutine, and all the goroutines and timers that descend from it.
type Process struct {
	// Value is for the owner.
	Value any

	group *group
}

// NewProcess returns a process with no goroutines.
func NewProcess(value any) *Process {
	p := &Process{Value: value}
	p.group = newGroup(p)
	return p
}

// Current returns the caller's process, or nil if it is in none.
func Current() *Process {
	p, _ := currentOwner().(*Process)
	return p
}

// Go starts a goroutine in the process.
func (p *Process) Go(f func()) {
	defer enter(enter(p.group))
	go f()
}

// Outside starts a goroutine that belongs to no process.
func Outside(f func()) {
	defer enter(enter(nil))
	go f()
}

// AfterFunc is time.AfterFunc for a timer that belongs to no process.
func AfterFunc(d time.Duration, f func()) *time.Timer {
	defer enter(enter(nil))
	return time.AfterFunc(d, f)
}

// Stop keeps the process's goroutines from running, for good unless Continue is called.
// If the caller is one of them, it runs on until it blocks.
func (p *Process) Stop() { setStopped(p.group, true) }

// Continue undoes Stop.
func (p *Process) Continue() { setStopped(p.group, false) }

// SetClock puts the process's time of day ahead of the true one. Its monotonic clock is not moved.
func (p *Process) SetClock(ahead time.Duration) { setClock(p.group, int64(ahead)) }
