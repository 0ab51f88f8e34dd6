package engine

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// ErrClosed is the reason for an orderly stop.
var ErrClosed = wire.Errorf(wire.Unreachable, "the database is closed")

// CloseTimeout bounds how long to wait for a disk that has failed.
const CloseTimeout = 5 * time.Second

// A Lifetime is shared by all parts of a database, so that a failure in any one stops them all.
//
//	running ──Stop(ErrClosed)──▶ closing
//	   │                            │
//	   └──Stop(any other)──▶ failed ◀┘    nothing more is changed on the disk
type Lifetime struct {
	mu      sync.Mutex // orders Enter and Stop; no other lock is taken under it
	reason  atomic.Pointer[error]
	failed  atomic.Bool
	stopped chan struct{}
	users   sync.WaitGroup
}

// NewLifetime returns one that is running.
func NewLifetime() *Lifetime { return &Lifetime{stopped: make(chan struct{})} }

// Stop ends the database's work for good, and returns the first reason for that.
func (l *Lifetime) Stop(reason error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reason.CompareAndSwap(nil, &reason) {
		close(l.stopped)
	}
	// The reason is set first, so whoever has had a write dropped will find it.
	if reason != ErrClosed {
		l.failed.Store(true) // even while it is closing, as a compaction may be ending
	}
	return l.Err()
}

// Err returns why the database has stopped, or nil.
func (l *Lifetime) Err() error {
	if reason := l.reason.Load(); reason != nil {
		return *reason
	}
	return nil
}

// Stopped is closed when it has.
func (l *Lifetime) Stopped() <-chan struct{} { return l.stopped }

// Await waits for an event, unless ctx ends or the database stops first.
func (l *Lifetime) Await(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-l.stopped:
		return l.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Enter keeps the files open until Leave. It fails if the database has stopped.
func (l *Lifetime) Enter() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.Err(); err != nil {
		return err
	}
	l.users.Add(1)
	return nil
}

// Extend is Enter for a caller that knows the files to be open yet.
func (l *Lifetime) Extend() { l.users.Add(1) }

// Leave ends an Enter or an Extend.
func (l *Lifetime) Leave() { l.users.Done() }

// AwaitUsers returns once all have left.
func (l *Lifetime) AwaitUsers() { l.users.Wait() }
