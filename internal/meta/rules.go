package meta

import (
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (s *server) runRead(r kv.Reader, env namespace.Env, req *wire.Request) *wire.Reply {
	return s.contain(env.Peer, func() *wire.Reply { return namespace.Read(r, env, req) })
}

func (s *server) runStaleRead(states []kv.Reader, env namespace.Env, req *wire.Request) *wire.Reply {
	return s.contain(env.Peer, func() *wire.Reply { return namespace.ReadStale(states, s.holder.ID.Site(), env, req) })
}

func (s *server) runChange(tx kv.Txn, env namespace.Env, req *wire.Request) *wire.Reply {
	return s.contain(env.Peer, func() *wire.Reply { return namespace.Change(tx, env, req) })
}

// runOwn runs one of the primary's own transactions, or a read for one, and turns a bug in
// it into an error. Such work follows from the state, which all four servers share. So
// each successor would take it up again and crash in its turn, and no primary would last.
// That is safe because a transaction writes to a draft, which is dropped if it fails.
func (s *server) runOwn(do func() error) (err error) {
	if bug := invariant.Run(func() { err = do() }); bug != nil {
		invariant.Log(s.log, "some background work failed", bug)
		return wire.Errorf(wire.Internal, "background work met a bug: %v", bug)
	}
	return err
}

// contain turns a bug into one failed request. Otherwise its client, by sending it again, would
// bring down each server in turn. That is safe for the rules, which keep no state, take no locks,
// and write only once they have succeeded. What a request does to the replica goes through step.
func (s *server) contain(from auth.Identity, answer func() *wire.Reply) (reply *wire.Reply) {
	if bug := invariant.Run(func() { reply = answer() }); bug != nil {
		invariant.Log(s.log, "a request failed", bug, "from", from.Holder())
		return &wire.Reply{Failure: wire.FailureOf(wire.Errorf(wire.Internal, "the request met a bug; see the server's log"))}
	}
	return reply
}
