package sim

import (
	"errors"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file is package meta's handling of requests, without its goroutines.

// A waiter is a reply that rests on a record which may not be committed yet.
type waiter struct {
	epoch, seq uint64
	committed  func()
}

func (p *process) serve(req *wire.Request, answer func(*wire.Reply)) {
	if req.Class() == wire.Read {
		p.read(req, answer)
	} else {
		p.change(req, answer)
	}
}

func (p *process) env(sites wire.Sites) namespace.Env {
	return namespace.Env{
		Env:  catalog.Env{Now: int64(p.world.now), Sites: sites, Parted: p.availability().Parted, Seal: p.world.seal},
		Peer: auth.Identity{Role: auth.RoleAdmin, Name: "admin"},
	}
}

func refusal(kind wire.Kind) *wire.Reply { return &wire.Reply{Failure: wire.FailureOf(kind)} }

func (p *process) read(req *wire.Request, answer func(*wire.Reply)) {
	availability := p.availability()
	env, view := p.env(availability.Listed), p.disk.view()
	switch current := availability.Current(p.clock()); {
	case current:
		reply := namespace.Read(view, env, req)
		p.await(view.needs, func() {
			reply.Narrow(availability.Listed, p.availability().Listed)
			answer(reply)
		})
	case availability.Role == wire.Availability_NONE:
		answer(refusal(wire.WrongServer))
	default:
		reply := namespace.Read(view, env, req)
		reply.Stale = true
		answer(reply)
	}
}

func (p *process) change(req *wire.Request, answer func(*wire.Reply)) {
	var reply *wire.Reply
	var vouched namespace.Vouched
	accepted := p.update(func(tx kv.Txn, env namespace.Env) {
		env.Vouched = &vouched
		reply = namespace.Change(tx, env, req)
		p.world.referee.noteCopies(reply)
		p.world.referee.ran(req, reply, env.Sites)
	}, func(epoch, seq uint64) {
		if errors.Is(reply.Failure.Err(), wire.NeedsRepair) || reply.Failure == nil && !vouched.Safe(p.availability().Sites) {
			p.upkeep.urge(reply.Attr.Ino) // the client will ask again
			return
		}
		p.world.referee.confirmed(epoch, seq, reply)
		answer(reply)
	})
	if !accepted {
		answer(refusal(wire.WrongServer))
	}
}

// update runs a transaction, if the server can, and says when all that it wrote or
// read is committed.
func (p *process) update(do func(kv.Txn, namespace.Env), committed func(epoch, seq uint64)) bool {
	if p.reading {
		return false
	}
	epoch := p.replica.ServingEpoch()
	sites, err := p.replica.Begin(p.clock(), epoch)
	if err != nil {
		return false
	}
	view := p.disk.view()
	tx := kv.NewDraft(view)
	env := p.env(sites)
	env.Record = p.disk.end() + 1
	do(tx, env)
	seq, err := p.replica.Propose(p.clock(), epoch, tx.Changes())
	if err != nil {
		return false
	}
	p.await(max(seq, view.needs), func() {
		if p.replica.ServingEpoch() == epoch && p.availability().Role == wire.Availability_PRIMARY {
			committed(epoch, seq)
		}
	})
	return true
}

func (p *process) await(seq uint64, committed func()) {
	w := waiter{seq: seq, committed: committed}
	if seq > 0 {
		w.epoch = p.disk.records[seq-1].Epoch
	}
	p.waiters = append(p.waiters, w)
}

func (p *process) answerWaiters() {
	waiters := p.waiters
	p.waiters = nil
	for _, w := range waiters {
		switch {
		case !p.disk.has(w.epoch, w.seq):
		case w.seq <= p.disk.committed:
			w.committed()
		default:
			p.waiters = append(p.waiters, w)
		}
	}
}
