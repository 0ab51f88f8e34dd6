package primary

import (
	"errors"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/lockqueue"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/locks"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// setLock is make for a lock or an unlock.
// The rules run first, so only a request that they would grant to a free file takes a place in its queue.
// A retry takes none, as it may have been granted already.
func (c *change) setLock(tx kv.Txn, env namespace.Env) *wire.Reply {
	s, op := c.primary.sequencer, c.GetSetLock()
	ino, claim, writes := op.GetFile().GetIno(), locks.ClaimOf(c.Session, op.GetLock()), kv.NewDraft(tx)
	reply := c.make(writes, env)
	if op.GetQueues() && !c.Retry && !claim.IsUnlock() {
		standing, err := locks.StandingOf(tx, ino, claim)
		if err == nil && (reply.Failure == nil || standing.IsBlocked() && errors.Is(reply.Failure.Err(), wire.Locked)) {
			switch s.lockQueue.Ask(s.now(), &c.job, &c.ticket, ino, standing) {
			case lockqueue.Grant:
			case lockqueue.Summon:
				c.needsNoCommit = true
				return &wire.Reply{Failure: wire.FailureOf(wire.Locked), TurnHasCome: true}
			case lockqueue.Keep:
				c.waiting = forLock
				fallthrough
			case lockqueue.Refuse:
				return &wire.Reply{Failure: wire.FailureOf(wire.Locked), LockEpoch: reply.LockEpoch}
			}
		}
	}
	if writes.MergeInto(tx); reply.Failure == nil {
		s.lockQueue.Changed(s.now(), ino)
	}
	return reply
}
