package meta

import (
	"log/slog"
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/namespace"
	"github.com/twinfs/twinfs/internal/wire"
)

func TestABugInTheRulesFailsOneRequest(t *testing.T) {
	s := &server{log: slog.New(slog.DiscardHandler)}
	reply := s.runChange(nil, namespace.Env{Peer: auth.Identity{Role: auth.RoleUser}}, &wire.Request{})
	if wire.KindOf(reply.Failure.Err()) != wire.Internal {
		t.Errorf("the reply is %v", reply)
	}
}
