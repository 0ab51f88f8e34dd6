package link

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm sleeps precisely, without spinning or holding a thread. An idle Go
// process waits for its own timers in whole milliseconds, but wakes at once for
// a descriptor, so this waits on a timerfd.
type alarm struct {
	timer *os.File // nil if there was no descriptor to be had
	fd    int
	ctx   context.Context
}

func newAlarm(ctx context.Context) *alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return &alarm{ctx: ctx}
	}
	a := &alarm{timer: os.NewFile(uintptr(fd), "timerfd"), fd: fd, ctx: ctx}
	context.AfterFunc(ctx, func() { a.timer.SetReadDeadline(time.Now()) })
	return a
}

// sleepUntil returns at t, or sooner if the alarm's context ends.
func (a *alarm) sleepUntil(t time.Time) {
	wait := time.Until(t)
	if wait <= 0 {
		return
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(wait.Nanoseconds())}
	if a.timer != nil && unix.TimerfdSettime(a.fd, 0, &setting, nil) == nil {
		var expirations [8]byte
		a.timer.Read(expirations[:])
		return
	}
	select {
	case <-time.After(wait):
	case <-a.ctx.Done():
	}
}

func (a *alarm) close() {
	if a.timer != nil {
		a.timer.Close()
	}
}
