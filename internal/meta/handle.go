package meta

import (
	"slices"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/primary"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// startHandling gives a request a goroutine, unless it is a quick KeepAlive. Those
// come by the thousand, and growing a new stack costs more than the answer.
func (f *frontend) startHandling(c call) {
	if primary.IsQuick(c.Request) {
		f.handle(c)
		return
	}
	f.tasks.Go(func() { f.handle(c) })
}

// handle answers a request that is neither a read nor a change.
func (f *frontend) handle(c call) {
	var reply *wire.Reply
	var err error
	var holders []uint64
	work := func() {
		reply = f.rules.Contain(c.from.Peer, func() (reply *wire.Reply) {
			reply, err = f.carryOut(c)
			if err == nil && c.GetAskHolder() != nil {
				holders, err = f.holdersToAsk(c)
			}
			return reply
		})
	}
	// The rate of holds bounds a KeepAlive, which must not wait for its person's other work.
	if c.GetKeepAlive() != nil {
		work()
	} else if !f.inTurn(c, work) {
		err = wire.WrongServer
	}
	if err != nil {
		c.refuse(err)
		return
	}
	if len(holders) > 0 { // which is only waiting, and so takes no turn
		if p := f.driver.primary.Load(); p != nil && c.GetAskHolder().Opened != nil {
			f.lockHolders.awaitHeard(c.from.Ctx, holders, newcomersPatience-p.Age())
		}
		reply.More = f.lockHolders.ask(c.from.Ctx, holders, c.GetAskHolder().Opened.GetIno())
	}
	c.answer(reply)
}

// holdersToAsk returns the sessions that an AskHolder is to wait for.
func (f *frontend) holdersToAsk(c call) ([]uint64, error) {
	switch ask := c.GetAskHolder(); {
	case ask.Wait != nil:
		return nil, f.lockHolders.noteWait(c.from, ask.Session, ask.Wait, f.now())
	case ask.Opened != nil:
		if ask.Opened.Holder != c.from.Peer.Holder() || !f.rules.Seal.CheckGrant(ask.Opened) {
			return nil, wire.AccessDenied
		}
		view := f.database.View(metadb.Latest)
		sessions := namespace.OtherWriters(view, ask.Opened.Ino, c.Session)
		return sessions, view.Close()
	case f.mayHoldLocks(ask.Session):
		return []uint64{ask.Session}, nil
	}
	return nil, nil
}

// inTurn reports false if the stream ended before the call's turn came.
func (f *frontend) inTurn(c call, work func()) bool {
	if f.limits.Turns.Acquire(c.from.Ctx, c.person(), 1) != nil {
		return false
	}
	defer f.limits.Turns.Release(c.person(), 1)
	work()
	return true
}

func (f *frontend) carryOut(c call) (*wire.Reply, error) {
	if err := f.admit(c); err != nil {
		return nil, err
	}
	if c.GetGetStatus().GetActivity() {
		return f.reportActivity(c)
	}
	switch op := c.Op.(type) {
	case *wire.Request_GetStatus, *wire.Request_Promote, *wire.Request_Switchover, *wire.Request_ForceSingleSite, *wire.Request_FinishUpgrade:
		return f.administer(c)
	case *wire.Request_AskHolder:
		return &wire.Reply{}, nil // handle asks first
	case *wire.Request_WatchCommits:
		return f.watchCommits(c)
	case *wire.Request_AnswerHolder:
		f.lockHolders.answered(c.from, op.AnswerHolder)
		return &wire.Reply{}, nil
	}
	p := f.driver.primary.Load()
	if c.GetUpkeep().GetStillRunning() != 0 {
		return f.passOnStoresWord(c, p)
	}
	if p == nil && c.GetKeepAlive().GetPassOn() {
		return f.passOn(c)
	}
	if p == nil {
		return nil, wire.WrongServer
	}
	if c.GetUpkeep() != nil {
		f.stores.note(f.now(), c.from.Peer, c.GetUpkeep().GetHeartbeat())
		return p.Upkeep(c.forPrimary())
	}
	if c.GetNoteReads() != nil {
		return p.NoteReads(c.forPrimary())
	}
	return p.KeepAlive(c.forPrimary())
}

func (f *frontend) admit(c call) error {
	peer := c.from.Peer
	if (c.GetPromote() != nil || c.GetSwitchover() != nil || c.GetForceSingleSite() != nil) && peer.Role != auth.RoleAdmin {
		return wire.Errorf(wire.Unauthorized, "only an administrator may move the lease or change the mode")
	}
	if c.GetFinishUpgrade() != nil && peer.Role != auth.RoleAdmin {
		return wire.Errorf(wire.Unauthorized, "only an administrator may finish an upgrade")
	}
	if c.GetKeepAlive() != nil {
		return nil // the rules check it
	}
	view := f.database.View(metadb.Latest)
	defer view.Close()
	return namespace.Admit(view, peer)
}

// mayHoldLocks is false only if no server could still show a lock of the session's. It looks
// at the latest state first, since a release reaches that before it is committed.
func (f *frontend) mayHoldLocks(session uint64) bool {
	return slices.ContainsFunc([]metadb.Horizon{metadb.Latest, metadb.Committed}, func(horizon metadb.Horizon) bool {
		view := f.database.View(horizon)
		held := namespace.HasLocks(view, session)
		return view.Close() != nil || held
	})
}
