package transport

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
)

func TestServersPassAFullQueueOfClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newHandshakeLimiter()
		var leave func()
		for range turnsAtOnce() {
			leave, _ = gate.enter(t.Context(), "", nil)
		}
		if _, err := gate.enter(t.Context(), serverHint, nil); err != nil {
			t.Errorf("a server waited for clients: %v", err)
		}
		if _, err := gate.enter(t.Context(), "", nil); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("one client too many got %v", err)
		}
		leave()
		if _, err := gate.enter(t.Context(), "", nil); err != nil {
			t.Errorf("a turn that ended was not passed on: %v", err)
		}
	})
}
