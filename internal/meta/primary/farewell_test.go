package primary

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A client of 0.4.0 waits a second for the end of its session. It then withdraws that, and hangs up.
func TestX4481ASessionEndsThoughItsClientHasStoppedWaiting(t *testing.T) {
	for name, leave := range map[string]func(s *stream, hangUp func()){
		"it withdraws": func(s *stream, _ func()) { s.NoteAwaited(0, []uint64{s.last}) },
		"it hangs up":  func(_ *stream, hangUp func()) { hangUp() },
	} {
		r := newRig(t)
		s, next := r.connect(), r.connect()
		ctx, hangUp := context.WithCancel(t.Context())
		s.Ctx = ctx
		s.send(&wire.Request{Op: &wire.Request_CloseSession{CloseSession: new(wire.CloseSession)}})
		leave(s, hangUp)
		r.sequence()
		hangUp()

		next.session, next.secret, next.last = s.session, s.secret, s.last
		id := next.send(next.createOf(&wire.Ref{Ino: wire.RootIno}, syscall.S_IFDIR))
		r.sequence()
		if err := next.replies[id].Failure.Err(); !errors.Is(err, wire.SessionExpired) {
			t.Errorf("after %s, a change in its session gives %v", name, err)
		}
	}
}
