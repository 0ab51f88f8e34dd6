package store

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestA36ARevocationReachesACredentialThatWasIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newRevocations()
		// admit plays a primary that has revoked all but bob. It says whether the request waited for that.
		admit := func(name string) (waited bool, err error) {
			outcome := make(chan error, 1)
			go func() { outcome <- v.admit(t.Context(), auth.Identity{Role: auth.RoleUser, Name: name}) }()
			select {
			case err = <-outcome:
				return false, err
			case <-v.wanted:
			}
			asked := v.toAsk()
			v.heard(asked, slices.DeleteFunc(slices.Clone(asked), func(c *wire.ClientCredential) bool { return c.Name == "bob" }), 1)
			return true, <-outcome
		}
		want := func(name string, waits bool, refusal error) {
			t.Helper()
			if waited, err := admit(name); waited != waits || !errors.Is(err, refusal) {
				t.Errorf("%s waited: %v, and got %v; want %v and %v", name, waited, err, waits, refusal)
			}
		}
		v.heard(nil, nil, 0)
		want("ada", false, nil)
		v.heard(v.toAsk(), nil, 0)

		v.heard(nil, nil, 1)
		want("ada", true, wire.Unauthorized)
		want("never-seen", true, wire.Unauthorized)
		want("bob", true, nil)
		want("bob", false, nil)

		began := time.Now()
		for range 2 {
			if err := v.admit(t.Context(), auth.Identity{Role: auth.RoleUser, Name: "eve"}); err != nil || time.Since(began) != primarySilence {
				t.Errorf("with no primary, a good grant got %v after %v", err, time.Since(began))
			}
		}
	})
}
