package transport

import (
	"fmt"
	"os"
	"time"

	"github.com/twinfs/twinfs/internal/base/procs"
)

const (
	// serverHint is the name that the grid's own servers ask for in a TLS hello. It
	// proves nothing, and gains nothing but a place in the shorter queue.
	serverHint = "server.twinfs"

	// turnLimit leaves a dialer time to finish before it gives up. Work for one that
	// has left would only lengthen the queue.
	turnLimit = handshakeTimeout * 3 / 5
)

// A handshakeLimiter limits how many handshakes compute at once. Go's scheduler has no
// priorities, so ten thousand that were all runnable would stand between a voter
// and its lease.
//
// A turn covers the key exchange and signature, which paces the rest. It is never
// held while waiting for the peer.
type handshakeLimiter struct{ servers, clients chan struct{} }

func newHandshakeLimiter() *handshakeLimiter {
	width := max(1, procs.Most()/4)
	return &handshakeLimiter{make(chan struct{}, width), make(chan struct{}, width)}
}

// enter waits for a turn, and returns the function that ends it.
func (t *handshakeLimiter) enter(hint string) (leave func(), err error) {
	turns := t.clients
	if hint == serverHint {
		turns = t.servers
	}
	select {
	case turns <- struct{}{}:
		return func() { <-turns }, nil
	case <-time.After(turnLimit):
		return nil, fmt.Errorf("too many are connecting at once: %w", os.ErrDeadlineExceeded)
	}
}
