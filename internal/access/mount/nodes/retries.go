package nodes

import (
	"maps"
	"sync"
	"time"
)

const (
	// RetryLife bounds the time that the kernel takes to follow a path again, which may include a failover.
	RetryLife = 10 * time.Second
	// BriefRetryLife is for a try that may end unnoticed, after which it would reserve the name in vain.
	BriefRetryLife = 2 * time.Second

	// AnyName is for a call that may end anywhere, as it follows symbolic links.
	AnyName = ""
	// NoName is for a call that makes no file.
	NoName = "/"
)

// Retries has the threads whose change is starting again, each with its system call. The kernel gives a call only
// that one more try, so the call must not lose a second race. It takes no flagged answer, and if
// it is to create a name and finds that name free, the name is reserved for it.
//
// Threads outside the mount's PID namespace all have the number zero. Their tries are kept
// by name, and end only with time, or one thread would end another's.
type Retries[Call any] struct {
	Now func() time.Time

	mu       sync.Mutex
	byThread map[uint32]retry[Call]
	unseen   map[string]time.Time
}

type retry[Call any] struct {
	call  Call
	name  string // that it may create
	until time.Time
}

// Begin notes that a thread has been told to start a call again.
func (r *Retries[Call]) Begin(thread uint32, call Call, name string, life time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.Now()
	maps.DeleteFunc(r.byThread, func(_ uint32, old retry[Call]) bool { return now.After(old.until) })
	maps.DeleteFunc(r.unseen, func(_ string, since time.Time) bool { return now.Sub(since) > BriefRetryLife })
	if r.byThread == nil {
		r.byThread, r.unseen = map[uint32]retry[Call]{}, map[string]time.Time{}
	}
	switch {
	case thread != 0:
		r.byThread[thread] = retry[Call]{call, name, now.Add(life)}
	case name != AnyName:
		r.unseen[name] = now
	}
}

// Seeks reports whether a thread's call may end at a name.
func (r *Retries[Call]) Seeks(thread uint32, name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if thread == 0 {
		return r.Now().Sub(r.unseen[name]) <= BriefRetryLife
	}
	try, ok := r.byThread[thread]
	return ok && r.Now().Before(try.until) && (try.name == name || try.name == AnyName)
}

// Of returns the call that a thread was told to start again, if that call may still be under way.
func (r *Retries[Call]) Of(thread uint32) (_ Call, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	try, ok := r.byThread[thread]
	return try.call, ok && r.Now().Before(try.until)
}

// End reports whether the thread's call was a second try.
func (r *Retries[Call]) End(thread uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, was := r.byThread[thread]
	delete(r.byThread, thread)
	return was
}
