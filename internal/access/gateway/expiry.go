package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// lapsePause is the time between attempts to renew a certificate that has expired in mid-request.
	lapsePause = 300 * time.Millisecond
	// leastToDiscard is the time that is kept for removing even a small unfinished copy.
	leastToDiscard = 5 * time.Second
)

var errExpired = wire.Errorf(wire.Unauthorized, "the token or key expired before the request was done; repeat it with a new one")

// WhileValid returns a context that ends once a credential has expired, and its proof is refused. The
// servers and stores then close its connections, and a request would wait as it does in an outage.
func WhileValid(parent context.Context, cred *auth.Credential) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	watch := time.AfterFunc(time.Until(cred.Identity().Expires), func() {
		for again := true; again; again = wait.Sleep(ctx, max(lapsePause, time.Until(cred.Identity().Expires))) {
			if cred.Certificate(); cred.Lapse(time.Time{}) != nil {
				cancel(errExpired)
			}
		}
	})
	return askingContext{ctx, parent}, func() {
		watch.Stop()
		cancel(nil)
	}
}

// UnlessExpired gives the true reason for a failure, if WhileValid has ended its context.
func UnlessExpired(ctx context.Context, err error) error {
	switch {
	case err == nil || !errors.Is(context.Cause(ctx), errExpired):
		return err
	case errors.Is(err, client.ErrUnknownOutcome):
		return wire.Errorf(wire.Unknown, "the token or key expired while the change was being made")
	}
	return errExpired
}

// whileDiscardable returns a context for a tree's copy, which ends while the token still has time to remove it.
// A removal takes hundreds of files at once, and a copy only a few.
func (x *exchange) whileDiscardable() (context.Context, context.CancelFunc) {
	if x.proof.Token == "" || x.identity.Term.Lifetime > certs.MaxLifetime-time.Minute { // the proof outlasts the certificate
		ctx, cancel := context.WithCancel(x.ctx)
		return askingContext{ctx, x.ctx}, cancel
	}
	left := time.Until(x.identity.Expires)
	ctx, cancel := context.WithTimeoutCause(x.ctx, left-min(left*2/3, leastToDiscard+left/10), errExpired)
	return askingContext{ctx, x.ctx}, cancel
}
