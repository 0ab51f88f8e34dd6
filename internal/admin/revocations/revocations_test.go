package revocations

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX231OnlyARevocationThatWasLostIsMadeAgain(t *testing.T) {
	reissued := &wire.Holder{UnlistedRevoked: true, TokensRevoked: 5, Certificates: []*wire.Certificate{{Serial: "new"}, {Serial: "bad", Revoked: true}}}
	for e, want := range map[Entry]bool{{Time: 4}: true, {Time: 5}: true, {Time: 6}: false, {Serial: "old"}: true, {Serial: "bad"}: true, {Serial: "new"}: false} {
		if e.In(reissued) != want || e.In(nil) {
			t.Errorf("%+v: it is there: %v; it is there for a stranger: %v", e, e.In(reissued), e.In(nil))
		}
	}
}
