package login

import (
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
)

var delaysHangUps atomic.Bool

// DelayHangUps has SIGHUP wait while a login is renewed, since the issuer may take each refresh token only once.
// It is for a main package, as the process sends itself the signal again afterwards.
func DelayHangUps() { delaysHangUps.Store(true) }

func holdHangUp() (release func()) {
	if !delaysHangUps.Load() || signal.Ignored(syscall.SIGHUP) {
		return func() {}
	}
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, syscall.SIGHUP)
	return func() {
		if signal.Stop(caught); len(caught) > 0 {
			_ = syscall.Kill(os.Getpid(), syscall.SIGHUP) // a process may always signal itself
		}
	}
}
