package transport

import (
	"errors"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
)

var errBusy = errors.New("too many are connecting to it at once")

// IsBusy reports whether a call failed because its server, which is running, has turned this client away.
// It goes by the text, as gRPC keeps no more of a handshake's error. See journal/122-a-thousand-nodes.md.
func IsBusy(err error) bool { return err != nil && strings.HasSuffix(err.Error(), errBusy.Error()) }

const (
	firstBusyWait   = time.Second
	longestBusyWait = 16 * time.Second
	// A metadata server is needed for every call, so it is tried more often.
	longestMetaBusyWait = 4 * time.Second
)

// A busyWait is what one channel of a client's knows of how crowded its server is.
//
// It keeps the channel from dialling a server that has turned it away, for twice as long each
// time. A crowd that came straight back would keep the server from ever finishing a handshake. No other
// failure starts it, so a server that was dead or cut off is still found as soon as it is back.
type busyWait struct {
	limit time.Duration

	mu      sync.Mutex
	longest time.Duration // of the last wait; zero unless the server is busy
	until   time.Time
	crowded time.Time // when the server last said that it was
	unheard bool      // the last attempt ran out of time
}

// busyWaitFor returns nil if the dialer is one of the grid's own servers, which have a shorter queue.
func (d *Dialer) busyWaitFor(to config.Node) *busyWait {
	switch {
	case d.Cred.Identity().Role.Server():
		return nil
	case to.Role == config.RoleStore:
		return &busyWait{limit: longestBusyWait}
	}
	return &busyWait{limit: longestMetaBusyWait}
}

// waiting reports whether it is too soon to dial. A nil busyWait never waits.
func (b *busyWait) waiting() bool {
	if b == nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Now().Before(b.until)
}

// noteCrowded takes a notice.
func (b *busyWait) noteCrowded() {
	if b != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.crowded = time.Now()
	}
}

// isCrowded reports whether the server has lately said so.
func (b *busyWait) isCrowded() bool {
	if b == nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.crowded) < crowdedLasts
}

// expectsWait reports whether a handshake is likely to take long. A server that let the last one
// run out of time may not have come to it, and would not come to the next any sooner.
func (b *busyWait) expectsWait() bool {
	if b == nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.unheard || time.Since(b.crowded) < crowdedLasts
}

// note takes the outcome of a dial or a handshake that failed, or of a handshake that succeeded.
// It returns the error to give for it.
func (b *busyWait) note(err error) error {
	if b == nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unheard = timedOut(err); turnedAway(err) {
		b.crowded = time.Now()
	}
	// A server that is crowded enough cannot even say so in time.
	stillBusy := b.longest > 0 && timedOut(err)
	if !turnedAway(err) && !stillBusy {
		b.longest = 0
		return err
	}
	b.longest = min(max(2*b.longest, firstBusyWait), b.limit)
	b.until = time.Now().Add(b.longest/2 + rand.N(b.longest/2))
	return errBusy
}

// turnedAway reports whether err is the alert that TLS sends for a handshakeLimiter's refusal.
// Its type is not exported.
func turnedAway(err error) bool {
	e, ok := errors.AsType[*net.OpError](err)
	return ok && e.Op == "remote error" && strings.HasSuffix(e.Err.Error(), "internal error")
}
