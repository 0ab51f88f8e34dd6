// Package prefetch has the processor fetch memory before it is needed.
//
// Work that one core hands to another is slow to read, at 100 ns or so for each line of the cache, and pointers
// make the reader wait for one line after another. So the writer lists its lines, and the reader asks for them all at once.
//
// Invariant: nothing here reads or writes the memory that is listed. A wrong or old address costs only time.
//
// Why it is built this way:
//   - journal/521-the-sequencer-fetches-ahead.md
package prefetch

import (
	"sync/atomic"
	"unsafe"
)

const (
	lineBytes = 64
	// A List keeps so many lines, and so many of any one object.
	listLines, objectLines = 112, 16
)

// A List is filled by one goroutine, and may be fetched by others once it is Ready. A nil List ignores what it is given.
type List struct {
	ready atomic.Int32
	count int32
	lines [listLines]uintptr
}

// Add lists an object.
func Add[T any](l *List, object *T) { l.add(unsafe.Pointer(object), unsafe.Sizeof(*object)) }

// AddSlice lists a slice's elements.
func AddSlice[T any](l *List, s []T) {
	l.add(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

// AddString lists a string's bytes.
func AddString(l *List, s string) { l.add(unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s))) }

// AddFunc lists the variables that a function has captured, if they are few.
func AddFunc[A, R any](l *List, f func(A) R) {
	l.add(*(*unsafe.Pointer)(unsafe.Pointer(&f)), lineBytes)
}

func (l *List) add(p unsafe.Pointer, size uintptr) {
	if l == nil || p == nil || size == 0 {
		return
	}
	end := uintptr(p) + min(size, objectLines*lineBytes)
	for line := uintptr(p) &^ (lineBytes - 1); line < end && l.count < listLines; line += lineBytes {
		if l.count == 0 || l.lines[l.count-1] != line {
			l.lines[l.count] = line
			l.count++
		}
	}
}

// Ready ends the filling.
func (l *List) Ready() { l.ready.Store(l.count) }

// Fetch starts to fetch what is listed, if the list is ready.
func (l *List) Fetch() { fetchEach(&l.lines[0], int(l.ready.Load())) }

// Fetch starts to fetch an object.
func Fetch[T any](object *T) { fetchRun(uintptr(unsafe.Pointer(object)), unsafe.Sizeof(*object)) }
