//go:build !simruntime

package sched

import "time"

// Available reports whether this program was built with the Overlay.
const Available = false

type group struct{}

// Run panics. See patched.go.
func Run(uint64, func()) { panic("sched: this program was built without the overlay") }

// Fingerprint returns zero. See patched.go.
func Fingerprint() uint64 { return 0 }

// StopAt does nothing. See patched.go.
func StopAt(time.Time) {}

func newGroup(any) *group     { return nil }
func enter(*group) *group     { return nil }
func currentOwner() any       { return nil }
func setStopped(*group, bool) {}
func setClock(*group, int64)  {}
