package kernelcache

import (
	"slices"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file has the ways in which the terms of chain.go end early.

// lose is the second rule.
func (m *Mount) lose(t *term) {
	m.chain.mu.Lock()
	defer m.chain.mu.Unlock()
	t.lost, t.heat().uses = true, 0
	if at := m.now(); t.Release != nil && !t.over(at) {
		m.shut(t.dir, at, at.Before(t.Until))
	}
}

// shut has the next step from a directory ask for its attributes. The message also voids the replies that are on their way,
// whose callers are then judged by the kernel's old mode. So unless needed it is not sent after the lease, when that may be wrong.
func (m *Mount) shut(dir *Node, at instant, needed bool) {
	attrs := dir.chained().attrs
	if !slices.ContainsFunc(attrs, func(t *term) bool { return !t.over(at) && (needed || at.Before(t.Until)) }) {
		return
	}
	m.kernel.DropPages(dir.ID, noPages)
	for _, t := range attrs {
		if m.chain.borrowers[t.borrower] == t {
			m.chain.woke(t.borrower, at)
		}
		t.ends = 0
	}
}

// EndTerms is for when the mount must see every step of a path. No gate opens until the names behind it have run out.
func (m *Mount) EndTerms() {
	ch := &m.chain
	if !ch.lends {
		return
	}
	ch.endings.Add(1)
	ch.mu.Lock()
	defer ch.mu.Unlock()
	at := m.now()
	for _, t := range ch.terms {
		t.lost, t.unseen = true, true
		m.shut(t.dir, at, !t.over(at) && at.Before(t.Until))
	}
}

// Gate is the third rule, and comes before a directory's stat. It lets the caller pass a name that is still right.
func (k Inode) Gate(stillLeadsTo func(name string, lent *wire.Attr) bool) error {
	right := map[*term]bool{}
	return k.await(func(in *links, at instant) func() bool {
		i := slices.IndexFunc(in.names, func(t *term) bool { return t.doubtful(at) && (t.unseen || !right[t]) })
		if i < 0 {
			return nil
		}
		t := in.names[i]
		if _, asked := right[t]; asked || t.unseen {
			return func() bool { return false }
		}
		return func() bool {
			right[t] = stillLeadsTo(t.name, t.Attr)
			return right[t]
		}
	})
}

// AwaitAttrs is the fourth rule. The look-up's own reply would not do, since the kernel ignores one that a late reply overtakes.
func (k Inode) AwaitAttrs() error {
	return k.awaitAll(func(in *links) []*term { return in.attrs }, (*term).doubtful)
}

// Renaming comes before a name in the directory is moved, since the kernel would take its term along. Done must follow, even an error.
func (k Inode) Renaming(name string) (done func(), err error) {
	ch := &k.c.mount.chain
	count := func(n int) {
		ch.mu.Lock()
		defer ch.mu.Unlock()
		k.n.chained().renames += n
	}
	count(1)
	runs := func(t *term, at instant) bool { return t.name == name && !t.over(at) }
	return func() { count(-1) }, k.awaitAll(func(in *links) []*term { return in.names }, runs)
}

func (k Inode) awaitAll(among func(*links) []*term, inTheWay func(*term, instant) bool) error {
	return k.await(func(in *links, at instant) func() bool {
		if slices.ContainsFunc(among(in), func(t *term) bool { return inTheWay(t, at) }) {
			return func() bool { return false }
		}
		return nil
	})
}

// await returns once there is no obstacle. That is a function, which is called under no lock, and reports whether it has gone.
func (k Inode) await(obstacle func(*links, instant) func() bool) error {
	m := k.c.mount
	for pauses := 0; ; {
		m.chain.mu.Lock()
		gone := obstacle(k.n.chained(), m.now())
		m.chain.mu.Unlock()
		switch {
		case gone == nil:
			return nil
		case gone():
		case pauses == int(gateLimit/tendEvery):
			return errStillLent
		case !wait.Sleep(k.c, tendEvery):
			return wire.Interrupted
		default:
			pauses++
		}
	}
}

// Removed comes before the reply to an rmdir in the directory that has succeeded. The kernel forgets the name as it takes that in.
func (k Inode) Removed(name string) {
	m := k.c.mount
	m.chain.mu.Lock()
	defer m.chain.mu.Unlock()
	var running []*term
	at := m.now()
	for _, t := range k.n.chained().names {
		if t.name == name && !t.over(at) {
			running = append(running, t)
		}
	}
	if len(running) == 0 || k.c.from == 0 || slices.ContainsFunc(running, func(t *term) bool { return t.hasRun != nil }) {
		return
	}
	for _, t := range running {
		t.ends = 0
	}
	last := running[0] // which stands for all, until then
	last.length, last.lost = -3*at.tick, true
	k.awaitWaking(last, at)
}

// NameIsLent reports whether the kernel may come to the directory with no look-up.
func (k Inode) NameIsLent() bool {
	m := k.c.mount
	if !m.chain.lends {
		return false
	}
	m.chain.mu.Lock()
	defer m.chain.mu.Unlock()
	return k.n.links != nil && len(k.n.links.ways) > 0
}

// Shown is told the attributes in each reply to a directory's stat. See LendAttrs.
func (k Inode) Shown(a *wire.Attr) {
	m := k.c.mount
	m.chain.mu.Lock()
	defer m.chain.mu.Unlock()
	if in, rights := k.n.chained(), (caller.Rights{UID: a.Uid, GID: a.Gid, Mode: a.Mode}); in.rights != rights {
		for _, t := range in.ways { // even if the rights are changed back
			t.unseen = t.unseen || rights != caller.Rights{UID: t.Attr.Uid, GID: t.Attr.Gid, Mode: t.Attr.Mode}
		}
		in.rights, in.attrHeat.uses = rights, 0
	}
}

// A stray is a directory that another machine has moved, and that the kernel still has under its old parent.
type stray struct{ dir, parent *nodes.Node }

func (m *Mount) isGone(s stray) bool {
	return m.nodes.Get(s.dir.ID) != s.dir || s.dir.Parent.Load() != s.parent
}

// Strayed is for a stray that a path may be about to leave by "..". The mount refuses
// that when it is asked about the directories above, so those get no term of attributes while the kernel has the stray.
func (k Inode) Strayed() {
	m := k.c.mount
	m.chain.mu.Lock()
	defer m.chain.mu.Unlock()
	s, at := stray{k.n.Node, k.n.Parent.Load()}, m.now()
	for above := range k.n.Above {
		dir := above.Owner.(NodeOwner).InKernel()
		if in := dir.chained(); !slices.Contains(in.strays, s) {
			in.strays = append(slices.DeleteFunc(in.strays, m.isGone), s)
		}
		m.shut(dir, at, true)
	}
}
