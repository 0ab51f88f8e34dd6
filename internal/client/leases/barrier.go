package leases

import (
	"cmp"
	"context"
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file makes a user's ordered changes safe, and tells the user of those that are lost.

// A BarrierKind is the call that a Barrier is for.
type BarrierKind int

// The kinds. All but the first save.
const (
	CloseReadOnly BarrierKind = iota
	CloseWritable
	Sync
)

// A Barrier is the changes that had been answered at some moment. The zero value has none.
type Barrier struct {
	keeper *Keeper
	uid    uint32
	ino    uint64
	kind   BarrierKind
	mark   *Mark // nil if nobody is to be told of a loss
	upTo   []position
}

// A position is the number of a change under a lease.
type position struct {
	*lease
	number uint64
}

// barrier takes in a user's own changes, and if it saves, those of all the client's users. One who only reads is not made to wait for others.
func (t *trees) barrier(uid uint32, kind BarrierKind, mark *Mark) Barrier {
	b := Barrier{uid: uid, kind: kind, mark: mark}
	for _, d := range t.delegations {
		if len(d.ordered) > 0 && (kind != CloseReadOnly || d.caller.GetUid() == uid) {
			b.upTo = append(b.upTo, position{d.lease, d.answered()})
		}
	}
	return b
}

// Wait returns once the changes are safe. It fails if one of its user's is not, or has been lost since their last barrier or the
// file's mark. While there is no primary, the user is told only once of a barrier that saves nothing, since reading is to go on.
func (b Barrier) Wait(ctx context.Context) error {
	if b.keeper == nil {
		return nil
	}
	err := b.keeper.run(ctx, func() step { return b.pass(b.keeper.losses, nil) }).err
	switch {
	case b.mark == nil || b.kind == CloseReadOnly || ctx.Err() != nil:
		return err
	case b.kind == Sync:
		return cmp.Or(b.keeper.closed.report(b.uid, b.ino, JobOf(ctx)), err)
	}
	return cmp.Or(b.keeper.closed.check(b.uid, b.ino), err)
}

// pass waits for the first of the barrier's leases, and then for the rest.
func (b Barrier) pass(losses *Losses, failure error) step {
	switch {
	case len(b.upTo) == 0 && b.mark == nil:
		return goOn()
	case len(b.upTo) == 0:
		return step{err: cmp.Or(losses.reportToUser(b.uid, b.kind, b.mark), failure)}
	}
	p := b.upTo[0]
	b.upTo = b.upTo[1:]
	return p.afterCommit(p.number, func(err error) step {
		toldEnough := err != p.lost && p.toldOfStall && b.kind == CloseReadOnly
		if err != nil && b.mark != nil && p.caller.GetUid() == b.uid && !toldEnough {
			failure, p.toldOfStall = wire.Errorf(wire.Unknown, "%v", err), true
		}
		return b.pass(losses, failure)
	})
}

// endAll ends some leases, and waits until they are over, even while there is no primary.
func endAll(leases []*lease) step {
	for _, l := range leases {
		l.end()
	}
	for i, l := range leases {
		if l.state != over {
			return l.afterChange(func() step { return endAll(leases[i:]) })
		}
	}
	return goOn()
}

// Barrier is for a close or an fsync of an inode, as it begins.
func (k *Keeper) Barrier(caller func() *wire.Caller, ino uint64, kind BarrierKind, mark *Mark) Barrier {
	if !k.WritesBehind() {
		return Barrier{}
	}
	uid := caller().GetUid()
	k.mu.Lock()
	defer k.unlock()
	b := k.trees.barrier(uid, kind, mark)
	b.keeper, b.ino = k, ino
	return b
}

// WhileUnsafe names a function to be called before a change is answered, if all earlier ones had their outcomes.
// What it returns is called once all have again. Both run under the Keeper's lock.
func (k *Keeper) WhileUnsafe(begin func() (end func())) {
	k.mu.Lock()
	defer k.unlock()
	k.onUnsafe = begin
}

func (k *Keeper) noteSafety() {
	switch unsafe := slices.ContainsFunc(k.trees.delegations, func(d *delegation) bool { return len(d.ordered) > 0 }); {
	case unsafe && k.onSafe == nil && k.onUnsafe != nil:
		k.onSafe = k.onUnsafe()
	case !unsafe && k.onSafe != nil:
		k.onSafe()
		k.onSafe = nil
	}
}
