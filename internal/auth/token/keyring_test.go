package token

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth/token/testissuer"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestD8KeysThatCannotBeFetchedRefuseNoToken(t *testing.T) {
	issuer := testissuer.Start(t, time.Hour)
	k, good := newKeyring(issuer.URL, nil), issuer.Token(nil)
	issuer.OnlyDiscovery.Store(true)
	if _, err := k.verify(t.Context(), good); !errors.Is(err, wire.Unreachable) {
		t.Errorf("with no keys yet: %v", err)
	}
	issuer.OnlyDiscovery.Store(false)
	if _, err := k.verify(t.Context(), good); err != nil {
		t.Errorf("once they are back: %v", err)
	}
	issuer.OnlyDiscovery.Store(true)
	k.discovered.Load().until = time.Time{}
	if _, err := k.verify(t.Context(), good); err != nil {
		t.Errorf("when they are due to be fetched again: %v", err)
	}
}

// The window is a few microseconds wide, so it takes many tries to meet it.
func TestX4482AFetchThatHasFailedDecidesNoLaterToken(t *testing.T) {
	issuer := testissuer.Start(t, time.Hour)
	good := issuer.Token(nil)
	for try := range 3000 {
		k := newKeyring(issuer.URL, nil)
		issuer.OnlyDiscovery.Store(true)
		if _, err := k.verify(t.Context(), good); !errors.Is(err, wire.Unreachable) {
			t.Fatalf("with no keys yet: %v", err)
		}
		issuer.OnlyDiscovery.Store(false)
		if _, err := k.verify(t.Context(), good); err != nil {
			t.Fatalf("try %d, once they are back: %v", try, err)
		}
	}
}

func TestX4482CallersThatHangUpDoNotUseUpTheFetches(t *testing.T) {
	issuer := testissuer.Start(t, time.Hour)
	k, good := newKeyring(issuer.URL, nil), issuer.Token(nil)
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	for range 3 * k.limiter.Burst() {
		_, _ = k.verify(gone, good) // it fails unless the keys have arrived
	}
	if _, err := k.verify(t.Context(), good); err != nil {
		t.Error(err)
	}
}
