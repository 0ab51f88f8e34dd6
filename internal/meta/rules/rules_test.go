package rules

import (
	"log/slog"
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestABugInTheRulesFailsOneRequest(t *testing.T) {
	r := &Runner{Log: slog.New(slog.DiscardHandler)}
	reply := r.Change(nil, namespace.Env{Peer: auth.Identity{Role: auth.RoleUser}}, &wire.Request{})
	if wire.KindOf(reply.Failure.Err()) != wire.Internal {
		t.Errorf("the reply is %v", reply)
	}
}
