package meta

import (
	"runtime/debug"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (s *server) runRead(r kv.Reader, env namespace.Env, req *wire.Request) (reply *wire.Reply) {
	defer s.contain(env, &reply)
	return namespace.Read(r, env, req)
}

func (s *server) runStaleRead(states []kv.Reader, env namespace.Env, req *wire.Request) (reply *wire.Reply) {
	defer s.contain(env, &reply)
	return namespace.ReadStale(states, s.holder.Seat.Site(), env, req)
}

func (s *server) runChange(tx kv.Txn, env namespace.Env, req *wire.Request) (reply *wire.Reply) {
	defer s.contain(env, &reply)
	return namespace.Change(tx, env, req)
}

// runOwn runs one of the primary's own transactions, or a read for one, and turns a bug in
// it into an error. Such work follows from the state, which all four servers share. So
// each successor would take it up again and crash in its turn, and no primary would last.
// That is safe because a transaction writes to a draft, which is dropped if it fails.
func (s *server) runOwn(do func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			panics.Inc()
			s.log.Error("background work panicked", "cause", cause, "stack", string(debug.Stack()))
			err = wire.Errorf(wire.Internal, "background work met a bug: %v", cause)
		}
	}()
	return do()
}

// contain turns a bug in the rules into one failed request. Otherwise its client,
// by sending it again, would bring down each server in turn. That is safe because
// the rules keep no state, take no locks, and write only once they have succeeded.
func (s *server) contain(env namespace.Env, reply **wire.Reply) {
	if cause := recover(); cause != nil {
		panics.Inc()
		s.log.Error("the rules panicked", "cause", cause, "from", env.Peer.Holder(), "stack", string(debug.Stack()))
		*reply = &wire.Reply{Failure: wire.FailureOf(wire.Errorf(wire.Internal, "the request met a bug; see the server's log"))}
	}
}
