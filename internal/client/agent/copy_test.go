package agent

import (
	"testing"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAnUploadCopiesOnlyFromItsUsersOpenReadings(t *testing.T) {
	s, ada, bob := new(Server), &wire.Caller{Uid: 1001}, &wire.Caller{Uid: 1002}
	from, end := s.offer(new(files.Handle), ada)
	refused := func(what string, caller *wire.Caller, payload []byte) {
		t.Helper()
		if err := s.copyInto(t.Context(), nil, caller, payload); err != errNoSource {
			t.Errorf("%s: %v", what, err)
		}
	}
	refused("another user's reading", bob, encodeNumbers(from.number, 0, 1<<30))
	refused("an unknown one", ada, encodeNumbers(from.number^1, 0, 1<<30))
	refused("none", ada, nil)
	end()
	refused("one that has ended", ada, encodeNumbers(from.number, 0, 1<<30))
}
