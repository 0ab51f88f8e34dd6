package mount

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// tendEvery is how often loans are looked at, while there are any.
const tendEvery = 8 * time.Millisecond

// lendingTree is the live tree as programs see it. It lends the kernel the names of directories, and has each
// request at which a path can end pass a gate. Package nodes has the rules, in loans.go.
type lendingTree struct{ *live }

// A survey is what was read of a directory under a Watch, and is true for as long as that holds.
type survey struct {
	watch  cache.Watch
	public bool       // everyone may search it
	step   nodes.Step // that leads to the directory, if it was found by one
}

func (t lendingTree) lookup(c *call, name string) (stat, error) {
	fs := t.fs
	if err := fs.checkSteps(c, c.node()); err != nil {
		return stat{}, err
	}
	s, err := t.live.lookup(c, name)
	if err != nil || s.node&pastBit != 0 {
		return s, err
	}
	switch n, kind := fs.node(s.node), s.Mode&unix.S_IFMT; {
	case kind != unix.S_IFDIR && kind != unix.S_IFLNK:
	case n.stalePaths.of(c.from.Pid) != nil: // the doubt is handed on by each step, so the kernel must skip none
		for fs.loans.Bar(c.from.Pid) && wait.Sleep(c, tendEvery) {
		}
	case kind == unix.S_IFDIR && !fs.untold.some.Load(): // a question about a flag is told by its look-ups
		if term := fs.loans.Term(&n.Node); term > 0 && fs.lend(c, nodes.Step{Dir: &c.node().Node, Name: name, Node: &n.Node}, term) {
			s.term = term
		}
	}
	return s, nil
}

// lend covers a step if it can, and reports whether the kernel may keep the step for the term.
// The kernel lets every user take such a step, wherever their path began. So both directories must be open to all.
func (fs *fileSystem) lend(c *call, step nodes.Step, term time.Duration) bool {
	inside, dir := fs.survey(c, whole(step.Node), step), fs.survey(c, whole(step.Dir), nodes.Step{})
	if inside == nil || dir == nil || !inside.public || !dir.public {
		return false
	}
	until, release := fs.router.Pin(step.Node.Ino, inside.watch, dir.watch)
	if release == nil {
		return false
	}
	defer fs.lent.Notify()
	return fs.loans.Lend(c.from.Pid, step, term, nodes.Cover{Until: until, Release: release})
}

// survey returns nil if the directory has no callback, or the step, if one is given, does not lead to the directory.
func (fs *fileSystem) survey(c *call, n *node, by nodes.Step) *survey {
	watch, ok := fs.router.Watch(n.Ino)
	if !ok {
		return nil
	}
	if s := n.survey.Load(); s != nil && s.watch == watch && (by.Dir == nil || s.step == by) {
		return s
	}
	var attr *wire.Attr
	var stale bool
	var err error
	if by.Dir != nil {
		attr, stale, err = c.lookup(whole(by.Dir), by.Name)
	} else { // a look-up of no names, unlike a stat, recalls nobody's hold
		var reply *wire.Reply
		reply, err = c.ask(n, &wire.Request{Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: n.ref()}}})
		attr, stale = reply.GetAttr(), reply.GetStale()
	}
	if err != nil || stale || attr.Ino != n.Ino {
		return nil
	}
	s := &survey{watch, attr.Mode&0o111 == 0o111 && !attr.HasXattrs, by} // an attribute may be an ACL
	n.survey.Store(s)
	return s
}

// checkSteps is the gate. It repeats, as the caller, each step to a node that is in doubt. If one fails, so does the request, with
// ESTALE. The kernel then follows the whole path again, and finds other nodes.
func (fs *fileSystem) checkSteps(c *call, n *node) error {
	thread := c.from.Pid
	fs.loans.Unbar(thread)
	for _, step := range fs.loans.Enter(thread, &n.Node) {
		attr, stale, err := c.lookup(whole(step.Dir), step.Name)
		switch {
		case errors.Is(err, wire.NotFound), errors.Is(err, wire.AccessDenied), err == nil && attr.Ino != step.Node.Ino:
			return fs.names.lookError(c, errPathChanged)
		case err != nil:
			return err
		case !stale:
			fs.lend(c, step, 0)
		case n.stalePaths.of(thread) == nil:
			n.stalePaths.set(c, fs.paths.step(c, whole(step.Dir), step.Name, attr, true, nil))
		}
	}
	return nil
}

// tendLoans ends loans as they run out, until the connection ends.
func (fs *fileSystem) tendLoans() {
	for {
		select {
		case <-fs.lent:
		case <-fs.kernel.Ended():
			return
		}
		for fs.loans.Tend() {
			time.Sleep(tendEvery)
		}
	}
}

// gated makes a request once it has passed the gate.
func gated[T any](c *call, request func() (T, error)) (answer T, err error) {
	if err = c.fs.checkSteps(c, c.node()); err != nil {
		return answer, err
	}
	return request()
}

func (t lendingTree) stat(c *call, kernelAsks bool) (stat, error) {
	return gated(c, func() (stat, error) { return t.live.stat(c, kernelAsks) })
}

func (t lendingTree) space(c *call) (space, error) {
	return gated(c, func() (space, error) { return t.live.space(c) })
}

func (t lendingTree) getXattr(c *call, name string, room int) ([]byte, error) {
	return gated(c, func() ([]byte, error) { return t.live.getXattr(c, name, room) })
}

func (t lendingTree) listXattr(c *call) ([][]byte, error) {
	return gated(c, func() ([][]byte, error) { return t.live.listXattr(c) })
}

func (t lendingTree) openDir(c *call) (listing, error) {
	return gated(c, func() (listing, error) { return t.live.openDir(c) })
}

func (t lendingTree) access(c *call, mask uint32) error {
	if err := t.fs.checkSteps(c, c.node()); err != nil {
		return err
	}
	return t.live.access(c, mask)
}

func (t lendingTree) changes() changes { return gatedChanges{liveChanges{t.fs}} }

// gatedChanges are those of a lendingTree. The kernel looks a name up just before it makes it, so a creation has passed the gate already.
type gatedChanges struct{ liveChanges }

func (g gatedChanges) begin(c *call, n *node) error {
	g.fs.loans.Changing(&n.Node)
	return g.fs.checkSteps(c, n)
}

func (g gatedChanges) create(c *call, name string, create *wire.Create) (stat, error) {
	g.fs.loans.Changing(&c.node().Node)
	return g.liveChanges.create(c, name, create)
}

func (g gatedChanges) setAttr(c *call, change attrChange) (stat, error) {
	if err := g.begin(c, c.node()); err != nil {
		return stat{}, err
	}
	return g.liveChanges.setAttr(c, change)
}

func (g gatedChanges) setXattr(c *call, name string, set *wire.SetXattr) error {
	if err := g.begin(c, c.node()); err != nil {
		return err
	}
	return g.liveChanges.setXattr(c, name, set)
}

func (g gatedChanges) remove(c *call, name string, isDir bool) error {
	if err := g.begin(c, c.node()); err != nil {
		return err
	}
	return g.liveChanges.remove(c, name, isDir)
}

func (g gatedChanges) rename(c *call, from string, toDir uint64, to string, flags uint32) error {
	for _, dir := range [...]*node{c.node(), g.fs.node(toDir)} {
		if err := g.begin(c, dir); err != nil {
			return err
		}
	}
	return g.liveChanges.rename(c, from, toDir, to, flags)
}
