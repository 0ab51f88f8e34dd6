package kernelcache

import (
	"errors"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file has the events whose replies carry attributes. Each returns those that the reply is to have.

// A Stat is a request for a node's attributes.
type Stat struct {
	k             Inode
	byAsker, read bool
}

// BeginStat is told whether the kernel asks for itself, as before a read. End must come just before the reply.
func (k Inode) BeginStat(kernelAsks bool) Stat {
	s := Stat{k, k.c.mount.inodes.RoleOf(k.Thread()) == caller.Asker, !k.n.open.Empty() && (kernelAsks || k.n.cache.Paged())}
	if s.byAsker {
		k.n.askers.Add(1)
	}
	return s
}

// End ends the request.
func (s Stat) End() {
	if s.read {
		s.k.noteReader()
	}
	if s.byAsker {
		s.k.n.askers.Add(-1)
	}
}

// BeforeTimes comes before a file's times are asked for. It saves the first stores through a mapping, or
// the first read would, and change the file under its reader. The stores' maker hears of a failure.
func (k Inode) BeforeTimes() {
	if k.n.MayHaveStores() && k.n.Attr.Load().Stored == 0 && k.c.mount.inodes.RoleOf(k.Thread()) == caller.Program {
		_ = k.SettleStores(caller.Unlocked)
	}
}

// Described is Show for a stat that has brought the node's descriptors up to date.
func (k Inode) Described(answer, newest *wire.Attr, kernelAsks bool) (*wire.Attr, error) {
	err := k.catchUpToShow(newest, kernelAsks)
	if err == nil && !kernelAsks {
		err = k.settleRights(newest)
	}
	if err == nil { // last, as a resize may have begun meanwhile; the kernel then keeps the newer size
		err = k.awaitResize()
	}
	if err != nil {
		return nil, err
	}
	return k.Show(answer, newest), nil
}

// LookedUp is for a look-up that has found the node.
func (k Inode) LookedUp(dir *nodes.Node, name string, a *wire.Attr) (*wire.Attr, error) {
	k.growToShow(a)
	if err := k.foundAt(dir, name).settleRights(a); err != nil {
		return nil, err
	}
	return k.show(a), nil
}

// Made is for a node that the call has made.
func (k Inode) Made(a *wire.Attr) *wire.Attr { return k.tell(a) }

// Linked is for a node that the call has given another name.
func (k Inode) Linked(a *wire.Attr) *wire.Attr {
	k.growToShow(a)
	return k.Impose(k.show(a))
}

// Changed ends a change of attributes that names no size.
func (k Inode) Changed(a *wire.Attr) *wire.Attr {
	k.growToShow(a)
	return k.Resized(k.show(a))
}

// Resized ends a change of attributes, whose size the kernel is sure to take.
func (k Inode) Resized(a *wire.Attr) *wire.Attr {
	a = k.Impose(a)
	k.n.cache.Truncated(a.Size)
	return a
}

// Truncate has a function change the file's size. It drops no page: while the kernel
// truncates it writes none back, and would keep this call waiting.
func (k Inode) Truncate(truncate func() (*wire.Attr, error)) (*wire.Attr, error) {
	defer k.beginResize(true)()
	if err := k.n.pages.Load().SaveBeforeResize(k.c); err != nil {
		return nil, err
	}
	a, err := truncate()
	if err != nil {
		k.n.cache.Spoil() // the truncation may be saved all the same, and the kernel will keep its pages
		return nil, err
	}
	return k.Resized(a), nil
}

// ErrUnwanted is the answer to a child of the mount's whose stat must not take effect.
var ErrUnwanted = errors.New("the kernel is not to take this size")

// AnswerStatter is for a stat by a child that has the role caller.Statter.
func (k Inode) AnswerStatter() (*wire.Attr, error) { return k.answerStatter(false) }
