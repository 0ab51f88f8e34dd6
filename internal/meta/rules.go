package meta

import (
	"runtime/debug"

	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/namespace"
	"github.com/twinfs/twinfs/internal/wire"
)

func (s *server) runRead(r kv.Reader, env namespace.Env, req *wire.Request) (reply *wire.Reply) {
	defer s.contain(env, &reply)
	return namespace.Read(r, env, req)
}

func (s *server) runChange(tx kv.Txn, env namespace.Env, req *wire.Request) (reply *wire.Reply) {
	defer s.contain(env, &reply)
	return namespace.Change(tx, env, req)
}

// contain turns a bug in the rules into one failed request. Otherwise its client,
// by sending it again, would bring down each server in turn. That is safe because
// the rules keep no state, take no locks, and write only once they have succeeded.
func (s *server) contain(env namespace.Env, reply **wire.Reply) {
	if cause := recover(); cause != nil {
		s.log.Error("the rules panicked", "cause", cause, "from", env.Peer.Holder(), "stack", string(debug.Stack()))
		*reply = &wire.Reply{Failure: wire.FailureOf(wire.Errorf(wire.Internal, "the request met a bug; see the server's log"))}
	}
}
