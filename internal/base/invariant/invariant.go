// Package invariant is how a server says that it has met a bug: something that its own code
// should have made impossible. The checks run in production too.
//
// What a violation costs depends on whose state it is in:
//
//   - In a transaction, or in answering a request, that work fails and the server goes on.
//     Its state is shared, so each successor would meet the same bug.
//   - In a server's own state, the server steps aside and starts again from its disk.
//
// Assert only what this process is responsible for. What a client, a peer or a disk hands it is
// input, to be checked and refused: asserting that would let one sender stop every receiver.
// See journal/080-broken-invariants.md.
package invariant

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
)

// A Violation is a broken invariant, or any other panic that was caught.
type Violation struct {
	What  string
	Stack string
}

func (v *Violation) Error() string { return "broken invariant: " + v.What }

var (
	count    atomic.Uint64
	observer atomic.Pointer[func(*Violation)]
)

// Errorf records a violation and returns it, for code that has locks to release or a way of
// its own to stop.
func Errorf(format string, args ...any) error {
	v := &Violation{What: fmt.Sprintf(format, args...), Stack: string(debug.Stack())}
	count.Add(1)
	if observe := observer.Load(); observe != nil {
		(*observe)(v)
	}
	return v
}

// Panicf records a violation, and abandons the work as far as the nearest Run.
func Panicf(format string, args ...any) { panic(Errorf(format, args...)) }

// Run calls do, and returns the violation if it panics. Whatever do was changing must then be
// thrown away.
func Run(do func()) (violation error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			violation = cause
		default:
			violation = Errorf("%v", cause)
		}
	}()
	do()
	return nil
}

// Broken reports whether an error is, or wraps, a violation.
func Broken(err error) bool {
	_, is := errors.AsType[*Violation](err)
	return is
}

// Log writes a violation with its stack, and what follows from it.
func Log(log *slog.Logger, consequence string, violation error, args ...any) {
	if v, is := errors.AsType[*Violation](violation); is {
		args = append(args, "stack", v.Stack)
	}
	log.Error("met a bug: "+consequence, append([]any{"error", violation}, args...)...)
}

// Count returns how many violations this process has recorded.
func Count() uint64 { return count.Load() }

// Observe has every violation in the process passed to observe, where it is found, until stop is
// called. Servers survive violations, so a simulation needs this to fail on one. There is one
// observer at a time.
func Observe(observe func(*Violation)) (stop func()) {
	previous := observer.Swap(&observe)
	return func() { observer.Store(previous) }
}
