package sim

import (
	"slices"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/catalog"
	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/namespace"
	"github.com/twinfs/twinfs/internal/wire"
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
		Env:  catalog.Env{Now: int64(p.world.now), Sites: sites, Seal: p.world.seal},
		Peer: auth.Identity{Role: auth.RoleAdmin, Name: "admin"},
	}
}

func refusal(kind wire.Kind) *wire.Reply { return &wire.Reply{Failure: wire.FailureOf(kind)} }

func (p *process) read(req *wire.Request, answer func(*wire.Reply)) {
	standing := p.standing()
	env, view := p.env(standing.Sites), p.disk.view()
	switch current := standing.Current(p.clock()); {
	case current && standing.Role == wire.Standing_PRIMARY:
		answer(namespace.Read(p.disk.states[p.disk.committed], env, req))
	case current:
		reply := namespace.Read(view, env, req)
		p.await(view.needs, func() { answer(reply) })
	case standing.Role == wire.Standing_NONE:
		answer(refusal(wire.WrongServer))
	default:
		reply := namespace.Read(view, env, req)
		reply.Stale = true
		answer(reply)
	}
}

func (p *process) change(req *wire.Request, answer func(*wire.Reply)) {
	epoch := p.replica.Office()
	sites, err := p.replica.Begin(p.clock(), epoch)
	if err != nil {
		answer(refusal(wire.WrongServer))
		return
	}
	view := p.disk.view()
	tx := kv.NewDraft(view)
	reply := namespace.Change(tx, p.env(sites), req)
	seq, err := p.replica.Propose(p.clock(), epoch, tx.Changes())
	switch {
	case err != nil:
		answer(refusal(wire.WrongServer))
	case seq == 0:
		p.await(view.needs, func() { answer(reply) })
	default:
		p.await(seq, func() {
			if p.replica.Office() == epoch {
				p.world.referee.confirmed(epoch, seq, reply)
				answer(reply)
			}
		})
	}
}

func (p *process) await(seq uint64, committed func()) {
	w := waiter{seq: seq, committed: committed}
	if seq > 0 {
		w.epoch = p.disk.records[seq-1].Epoch
	}
	p.waiters = append(p.waiters, w)
}

func (p *process) answerWaiters() {
	p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
		kept := p.disk.has(w.epoch, w.seq)
		if kept && w.seq <= p.disk.committed {
			w.committed()
		}
		return !kept || w.seq <= p.disk.committed
	})
}
