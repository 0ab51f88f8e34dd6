package mount

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// lookup is one step of a path. The server checks the right to search.
func (l *live) lookup(c *call, name string) (stat, error) {
	l.fs.names.awaitSlowSave(c)
	if !l.fs.kernelJudges || c.systemCall().HasNoPath() { // or else the stat of the directory has just checked
		if err := c.checkClimbsOfPath(); err != nil {
			return stat{}, err
		}
	}
	c.notePassed()
	w := l.fs.lastNames.walkOf(c)
	s, err := l.find(c, c.node(), name, w)
	found := l.fs.node(s.node)
	if w != nil {
		w.step(c, name, found, s.terms.Name > 0)
	}
	if found != nil && c.chains(found) && !w.endsIn(found) {
		s.terms = c.lendName(c.node(), name, found)
	}
	if name == history.DirName && (errors.Is(err, wire.NotFound) || err == errno(unix.ENOENT)) {
		c.lookedUp = ""
		return l.past.enter(c, c.node())
	}
	return s, err
}

func (l *live) find(c *call, dir *node, name string, w *walk) (stat, error) {
	fs := l.fs
	defer fs.untold.beginLookup(c, name)()
	toLink := fs.paths.linkBehind(c, dir, name)
	sought := fs.names.retries.Seeks(c.from.Pid, name) // now, since a failover can outlast the record of the try
	seen := nodes.Seek(&dir.Node, name)
	attr, stale, err := c.lookupOnWalk(dir, name, w)
	if err := fs.paths.revalidateToLook(c, dir); err != nil {
		return stat{}, err
	}
	if (err == nil || errors.Is(err, wire.NotFound)) && (sought || fs.names.retries.Seeks(c.from.Pid, name)) {
		if taken := fs.names.lookUpAgain(c, dir, name, attr); taken != nil && err != nil {
			attr, stale, err = taken, false, nil
		}
	}
	if err == nil {
		err = fs.engine.AwaitSave(c, attr)
	}
	if err != nil {
		if errors.Is(err, wire.NotFound) {
			fs.names.sightings.Add(c.from.Pid, seen, nil, nil)
		}
		return stat{}, inDir(err)
	}
	planted, err := fs.rights.checkFound(c, dir, attr)
	if err != nil {
		return stat{}, inDir(err)
	}
	if attr.FrozenAs != 0 {
		return l.snapshots.enterFrozen(c, dir, attr.FrozenRef(), stale)
	}
	if apart, err := fs.rights.checkSpecial(c, attr); err != nil {
		return stat{}, inDir(err)
	} else if apart {
		n := whole(fs.nodes.FoundApart(&dir.Node, attr))
		n.stalePaths.set(c, fs.paths.step(c, dir, name, attr, stale, toLink))
		return fs.statOf(n, attr), nil
	}
	n := fs.names.found(c, seen, attr, stale)
	c.noteHeldByName(n)
	shown, err := c.inKernel(n).LookedUp(&dir.Node, name, attr)
	if err == nil && c.chains(n) {
		err = c.inKernel(n).AwaitAttrs()
	}
	if err != nil {
		l.forget(n.ID, 1)
		return stat{}, err
	}
	s := fs.statOf(n, shown)
	s.standIn = n.StandsInAs()
	if made := n.takeMade(c.from.Pid); made != nil {
		made.Abandon()
	}
	n.plantedFor.set(c.from.Uid, planted)
	if attr.Mode&unix.S_IFMT == unix.S_IFREG {
		n.FoundBy(&dir.Node, name)
		dir.linked.note(name, n, attr)
	}
	if stale {
		fs.paths.flagged.set(c, new(stalePath))
		fs.doubts.noteFlaggedLookup(c, dir, name, attr)
	}
	n.stalePaths.set(c, fs.paths.step(c, dir, name, attr, stale, toLink))
	return s, nil
}

func (l *live) forget(id, lookups uint64) {
	if n := whole(l.fs.nodes.Forget(id, lookups)); n != nil {
		if made := n.made.Swap(nil); made != nil {
			made.Abandon()
		}
	}
}

func (c *call) lookupOnWalk(dir *node, name string, w *walk) (found *wire.Attr, stale bool, err error) {
	early := w.takeEarly(c, dir, name)
	if early == nil {
		return c.lookup(dir, name)
	}
	c.fs.untold.noteAnswer(c, answer{failed: early.err != nil})
	return early.attr, false, early.err
}

func (c *call) lookup(dir *node, name string) (found *wire.Attr, stale bool, err error) {
	op := &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: dir.ref(), Names: [][]byte{[]byte(name)}}}
	last := c.fs.names.isLastTryToChange(c)
	reply, err := c.ask(dir, &wire.Request{Op: op})
	// If the answer proves wrong, a last try has no other left. And the kernel may end a rename
	// by itself, with success, so the mount would not be asked again.
	if reply.GetStale() && (last || c.systemCall().FollowsTwoPaths()) {
		reply, err = c.fs.router.DoBeforeChange(c, &wire.Request{Caller: c.caller(), Op: op})
	}
	if reply.GetAttr().GetSnapshot() != 0 { // the directory has just become a project. The live tree must never take such an inode for its own
		return nil, false, errPathChanged
	}
	return reply.GetAttr(), reply.GetStale(), err
}

// named counts the kernel's reference to an inode that has just been given a name.
func (l liveChanges) named(c *call, name string, a *wire.Attr) *node {
	l.fs.lastNames.changed(c.node(), name)
	return whole(l.fs.nodes.Found(&c.node().Node, name, a, false, 0))
}

func (l liveChanges) create(c *call, name string, create *wire.Create) (stat, error) {
	if create.Mode&unix.S_IFMT == unix.S_IFREG {
		return l.makeRegular(c, name, create)
	}
	dir := c.node()
	if err := c.fs.paths.revalidateToChange(c, dir); err != nil {
		return stat{}, err
	}
	create.Dir, create.Name, create.Exclusive = dir.ref(), []byte(name), true
	reply, err := c.askWithGroups(&wire.Request{Op: &wire.Request_Create{Create: create}})
	if err != nil {
		return stat{}, inDir(err)
	}
	n := l.named(c, name, reply.Attr)
	c.fs.doubts.noteCurrent(c, n.Ino)
	return l.fs.statOf(n, c.inKernel(n).Made(reply.Attr)), nil
}

func (l liveChanges) link(c *call, id uint64, name string) (stat, error) {
	file, dir := l.fs.node(id), c.node()
	if err := l.fs.names.refuseStandIn(c, file); err != nil {
		return stat{}, err
	}
	if err := c.fs.paths.revalidateBothPaths(c, file, dir); err != nil {
		return stat{}, err
	}
	if err := cmp.Or(l.saveBeforeChange(c, file), file.failedWriter()); err != nil {
		return stat{}, err
	}
	reply, err := c.askWithGroups(&wire.Request{Watching: file.watchParent(), Op: &wire.Request_Link{Link: &wire.Link{
		File: file.ref(), Dir: dir.ref(), Name: []byte(name),
	}}})
	if err != nil {
		return stat{}, inDir(err)
	}
	n := l.named(c, name, reply.Attr)
	return l.fs.statOf(n, c.inKernel(n).Linked(reply.Attr)), nil
}

// noteTaken follows a request that may have taken a name from what had it.
func (c *call) noteTaken(dir *node, name string) {
	dir.Removals.Add(1)
	c.fs.lastNames.changed(dir, name)
	c.fs.lastNames.endWalk(c.from.Pid)
}

func (l liveChanges) remove(c *call, name string, isDir bool) error {
	dir := c.node()
	defer c.noteTaken(dir, name)
	if err := c.fs.paths.revalidateToChange(c, dir); err != nil {
		return err
	}
	if err := c.fs.locks.guardName(c, dir, name); err != nil {
		return inDir(err)
	}
	if err := c.fs.doubts.refuseUnread(c, dir, name); err != nil {
		return inDir(err)
	}
	defer l.countLinks(c, dir, name)()
	var doomed *node
	if isDir {
		doomed = l.fs.names.doomedAt(c, dir, name)
	}
	remove := &wire.Remove{Dir: dir.ref(), Name: []byte(name), Directory: isDir, Commits: c.fs.journals.of(c.from.Pid)}
	return l.fs.names.takeName(c, doomed, dir, name, func(expect *wire.Expect) error {
		_, err := c.ask(dir, &wire.Request{Expect: expect, Op: &wire.Request_Remove{Remove: remove}})
		if err == nil && isDir && c.chains(dir) {
			c.inKernel(dir).Removed(name)
		}
		return err
	})
}

func (l liveChanges) rename(c *call, from string, toID uint64, to string, flags uint32) error {
	if flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return errno(unix.EINVAL)
	}
	fromDir, toDir := c.node(), l.fs.node(toID)
	defer c.noteTaken(fromDir, from)
	defer c.noteTaken(toDir, to)
	exchange, noReplace := flags&unix.RENAME_EXCHANGE != 0, flags&unix.RENAME_NOREPLACE != 0
	for i, name := range [...]string{from, to} {
		if dir := [...]*node{fromDir, toDir}[i]; c.chains(dir) {
			done, err := c.inKernel(dir).Renaming(name)
			defer done()
			if err != nil {
				return err
			}
		}
	}
	var doomed *node
	if !exchange {
		doomed = l.fs.names.doomedAt(c, toDir, to)
	}
	for _, dir := range [...]*node{fromDir, toDir} {
		dir.renames.Add(1)
		defer dir.renames.Add(-1)
	}
	if err := c.fs.paths.revalidateBothPaths(c, fromDir, toDir); err != nil {
		return err
	}
	moves := []func(){l.fs.nodes.Renaming(&fromDir.Node, &toDir.Node, from, to, exchange)}
	err := l.saveBeforeRename(c, fromDir, from, toDir, &moves)
	switch {
	case err != nil:
	case exchange:
		if err = l.saveBeforeRename(c, toDir, to, fromDir, &moves); err == nil {
			err = cmp.Or(l.checkReplacement(c, fromDir, from, toDir, to), l.checkReplacement(c, toDir, to, fromDir, from))
		}
	default:
		if err = c.fs.locks.guardName(c, toDir, to); err == nil && !noReplace {
			err = l.checkReplacement(c, fromDir, from, toDir, to)
		}
	}
	if err != nil {
		return inDir(err)
	}
	if !exchange {
		defer l.countLinks(c, toDir, to, fromDir)()
	}
	rename := &wire.Rename{
		FromDir: fromDir.ref(), FromName: []byte(from), ToDir: toDir.ref(), ToName: []byte(to), NoReplace: noReplace, Exchange: exchange,
	}
	err = l.fs.names.takeName(c, doomed, toDir, to, func(expect *wire.Expect) error {
		_, err := c.askWithGroups(&wire.Request{Expect: expect, Op: &wire.Request_Rename{Rename: rename}})
		return err
	})
	if err == nil {
		for _, note := range moves {
			note()
		}
	}
	return err
}

func (l *live) readlink(c *call) ([]byte, error) {
	n := c.node()
	if err := l.fs.names.refuseStandIn(c, n); err != nil {
		return nil, err
	}
	if n.plantedFor.has(c.from.Uid) && !c.systemCall().ReadsLink() {
		return nil, wire.AccessDenied
	}
	c.fs.paths.follow(c, n)
	reply, err := c.ask(n, &wire.Request{Op: &wire.Request_ReadLink{ReadLink: &wire.ReadLink{File: n.ref()}}})
	c.noteLink(string(reply.GetData()))
	return reply.GetData(), cmp.Or(c.fs.paths.revalidateToShow(c, n), err)
}
