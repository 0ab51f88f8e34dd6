package link

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// maxTimers is how many can sleep precisely at once. A process with more is not idle.
const maxTimers = 256

// alarms sleep precisely, without spinning or holding a thread. An idle Go
// process waits for its own timers in whole milliseconds, but wakes at once for
// a descriptor, so these wait on a timerfd.
//
// They are shared, since one process carries every connection of a large grid, and has only so many descriptors.
type alarms struct {
	turns chan struct{} // has an item for each sleeper with a timer
	spare chan timer
}

type timer struct {
	*os.File
	fd int
}

func newAlarms() *alarms {
	return &alarms{turns: make(chan struct{}, maxTimers), spare: make(chan timer, maxTimers)}
}

// sleepUntil returns at t, or sooner if ctx ends.
func (a *alarms) sleepUntil(ctx context.Context, t time.Time) {
	if time.Until(t) <= 0 || a.sleepPrecisely(ctx, t) {
		return
	}
	select {
	case <-time.After(time.Until(t)):
	case <-ctx.Done():
	}
}

// sleepPrecisely returns false at once if there is no timer to be had.
func (a *alarms) sleepPrecisely(ctx context.Context, t time.Time) bool {
	select {
	case a.turns <- struct{}{}:
		defer func() { <-a.turns }()
	default:
		return false
	}
	timer, err := a.take()
	if err != nil {
		return false
	}
	// A setting of zero would disarm it.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(time.Until(t).Nanoseconds(), 1))}
	if unix.TimerfdSettime(timer.fd, 0, &setting, nil) != nil {
		timer.Close()
		return false
	}
	stop := context.AfterFunc(ctx, func() { timer.Close() })
	var expirations [8]byte
	timer.Read(expirations[:])
	if stop() {
		a.spare <- timer
	}
	return true
}

func (a *alarms) take() (timer, error) {
	select {
	case t := <-a.spare:
		return t, nil
	default:
	}
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return timer{}, err
	}
	return timer{os.NewFile(uintptr(fd), "timerfd"), fd}, nil
}

// close is for when nobody sleeps any more.
func (a *alarms) close() {
	for len(a.spare) > 0 {
		(<-a.spare).Close()
	}
}
