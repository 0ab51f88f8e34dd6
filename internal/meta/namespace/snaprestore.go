package namespace

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/meta/namespace/writers"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A blob belongs to one inode, so a restore that copies nothing must bring back the very inode that the snapshot
// shows. That is never reclaimed while a snapshot shows it: it has a name, or is in the trash, an orphan, or parked.
//
// A restore destroys nothing. A file that is in the way goes to the trash or the safety net, a directory that
// is in the way is renamed, and contents that are replaced become an earlier version.
//
// The project's owner may restore files that it cannot read. So that it cannot come to read them:
//
//  1. A member keeps a world-readable file in a private directory, and later deletes both.
//  2. The owner makes an open directory of that name, and restores the file's path.
//  3. The restore fails, since the directory does not guard the file as the old one did.
//
// Nor is any inode ever given the attributes of another, which could hand a member's directory to the owner.
//
// A directory keeps the names that the snapshot lacks, which opens a second way:
//
//  1. A member closes a directory that was open, or moves it into a private one, and then puts a secret in it.
//  2. The owner restores the project, which would give the directory its old mode or its old place.
//  3. The directory stays as it is: see wouldOpen and wouldUncover.

const (
	visitsPerRestore = 512
	visitsPerChange  = 4       // what each change that it makes counts for
	bytesPerRestore  = 1 << 20 // after this much of a record, it pauses
	maxLeftShown     = 32
)

var (
	errMovedAway = wire.Errorf(wire.CrossProject, "it has since been given another name, and you may not copy it; ask its owner to restore it")
	errClosed    = wire.Errorf(wire.NotPermitted, "it has since been closed to you, and may hold newer files; only its owner or root may open it again")
	errNotOwn    = wire.Errorf(wire.NotPermitted, "only its owner or the project's may restore it; copy it from the snapshot")
	errUnguarded = wire.Errorf(wire.NotPermitted, "a directory on the way is more open than it was; restore that directory instead")
	errIsProject = wire.Errorf(wire.NotSupported, "it is or was a project of its own, which a restore of this one leaves alone")
)

func isMovedAway(err error) bool { return errors.Is(err, wire.CrossProject) }

// A restoration is one step of a restore.
type restoration struct {
	*call
	walk
	from   *snapshotReader
	forAll bool   // the caller may restore anyone's files
	root   uint64 // the directory that is being restored, as it is now; zero for a file
	totals *wire.Restored
	short  *wire.Attr // the last file whose old contents were short of a copy
	before uint64     // how many paths the earlier steps have changed or left
}

// A site is one directory of a restore.
type site struct {
	path     string
	then     *inode
	now      uint64
	searched bool // the caller could search it then, and every directory above it
}

// progressKey is for the place at which a restore goes on. The server keeps that, as it has names that the caller must not learn.
func (c *call) progressKey(s *snapshots.Snapshot, op *wire.SnapshotRestore) []byte {
	sum := sha256.Sum256(appendNames(nil, op.Names))
	return append(kv.RestoreTable.Key(s.Project, s.Number, uint64(c.who.UID)), sum[:16]...)
}

func decodeProgress(value []byte) (totals *wire.Restored, finished bool, resume [][]byte, err error) {
	r, totals := codec.NewReader(value), new(wire.Restored)
	if totals.UnmarshalVT(r.Bytes()) != nil {
		r.Fail()
	}
	return totals, r.Uint() != 0, readNames(&r), r.Close("progress of a restore")
}

// repeatRestore answers a step that has been made already.
func (c *call) repeatRestore(op *wire.SnapshotRestore) error {
	s, err := snapshots.ByName(c.r, op.GetDir().GetIno(), op.GetSnapshot())
	if err := cmp.Or(c.checkSignature(op.GetDir()), err); err != nil {
		return err
	}
	if value, unfinished := c.r.Get(c.progressKey(s, op)); unfinished {
		c.reply.Restored, _, _, err = decodeProgress(value)
		c.reply.More = true
	}
	return err
}

func (c *call) snapshotRestore(op *wire.SnapshotRestore) error {
	c.delegation = 0 // a Shadow could not follow it, so even the caller's own delegations must end
	top, err := c.loadTop(op.GetDir())
	if err != nil {
		return err
	}
	s, err := snapshots.ByName(c.r, top.ino, op.Snapshot)
	if err != nil {
		return err
	}
	r := &restoration{call: c, walk: walk{budget: visitsPerRestore}, from: readSnapshot(c.r, top.ino, s.Number), forAll: c.owns(top), totals: new(wire.Restored)}
	key, finished := c.progressKey(s, op), false
	value, begun := c.r.Get(key)
	if op.Continues && !begun {
		return wire.Errorf(wire.Changed, "another restore of the same path has overtaken this one; run it again")
	} else if op.Continues {
		if r.totals, finished, r.resume, err = decodeProgress(value); err != nil {
			return err
		}
		r.totals.Moved, r.before = nil, r.totals.Changed+r.totals.Left
	}
	if !finished {
		err = r.run(op.Names)
		if err := cmp.Or(r.from.Err, err); err != nil && !errors.Is(err, errPaused) {
			return err
		}
		// A reply may be lost, so word of what was left is kept for one more step.
		c.reply.More = err != nil || r.passedOver() > 0
	}
	if c.reply.Restored = r.totals; c.reply.More {
		totals, _ := r.totals.MarshalVT() // it has nothing that could fail
		c.tx.Put(key, appendNames(codec.NewWriter(64).Bytes(totals).Uint(flag(1, err == nil)), r.at))
	} else if begun {
		c.tx.Delete(key)
	}
	return nil
}

// passedOver counts the paths that have been left, or that this step has listed for copying.
func (r *restoration) passedOver() uint64 { return r.totals.Left + uint64(len(r.totals.Moved)) }

// run goes down to what is to be restored, and walks that.
func (r *restoration) run(names [][]byte) error {
	top, _ := r.from.inode(r.from.project)
	if top == nil || len(names) > maxWalked {
		return wire.NameTooLong
	}
	at := site{".", top, top.ino, r.permits(top, mayExec)}
	if len(names) == 0 {
		r.root = top.ino // whose own rights stay as they are, since they say who belongs to the project now
		return r.restoreEntries(at)
	}
	for i, name := range names {
		if err := checkName(name); err != nil || isDots(name) {
			return cmp.Or(err, error(wire.Invalid))
		}
		then := r.from.child(at.then, name)
		switch {
		case !at.searched && !r.forAll:
			return wire.AccessDenied
		case r.from.lacksEntriesOf(at.then), then != nil && r.from.lacksEntriesOf(then):
			return errNested
		case then == nil, i < len(names)-1 && !then.isDir():
			return wire.Errorf(wire.NotFound, "the snapshot has nothing at that path")
		case i == len(names)-1:
			r.budget = max(r.budget, 1) // whatever the way here has cost
			return r.restoreTree(at, name, then)
		}
		dir, err := r.passThrough(at, name, then)
		if isMovedAway(err) {
			return r.attemptAt(joinPath(at.path, name), true, func() error { return err })
		} else if err != nil {
			return err
		}
		at = r.siteBelow(at, name, then, dir)
	}
	return nil
}

func (r *restoration) siteBelow(at site, name []byte, then, now *inode) site {
	return site{joinPath(at.path, name), then, now.ino, at.searched && r.permits(then, mayExec)}
}

// passThrough returns the directory that has a name on the way now. It brings the old one back only if the name is free.
func (r *restoration) passThrough(at site, name []byte, then *inode) (*inode, error) {
	p, err := r.placeNow(at, name)
	if err == nil && p.file == nil {
		err = r.step(func() error { return r.restoreOne(at, name, then) })
	}
	if err != nil {
		return nil, err
	}
	return r.dirNow(at, name, then)
}

// dirNow returns the directory that has a name now, if it may take the files of the one that had the name then.
func (r *restoration) dirNow(at site, name []byte, then *inode) (*inode, error) {
	p, err := r.placeNow(at, name)
	switch {
	case err != nil:
		return nil, err
	case p.file == nil, !p.file.isDir():
		return nil, wire.Errorf(wire.NotDirectory, "%s is no longer a directory; restore that instead", joinPath(at.path, name))
	case p.file.isTop():
		return nil, errIsProject
	case !r.standsIn(at, p.file, then):
		return nil, errUnguarded
	}
	return p.file, nil
}

// standsIn reports whether a directory may take the files of another, or of itself as it was. Either it lets in
// nobody new, or it is the caller's own and the caller could have copied the files there by hand.
func (r *restoration) standsIn(at site, now, then *inode) bool {
	byHand := at.searched && r.permits(then, mayRead|mayExec)
	return !now.isTop() && (now.guardsLike(then) || byHand && (now.ino == then.ino || now.uid == r.who.UID))
}

// guardsLike reports whether a directory surely lets in nobody whom another keeps out.
func (n *inode) guardsLike(other *inode) bool {
	return n.uid == other.uid && n.gid == other.gid && n.mode&^other.mode&0o777 == 0 && slices.Equal(n.access, other.access)
}

// wouldOpen reports whether a directory's old attributes could show anyone entries that the caller cannot see now.
func (r *restoration) wouldOpen(n, then *inode) bool {
	if !n.isDir() || r.owns(n) || r.permits(n, mayRead|mayExec) || then.guardsLike(n) {
		return false
	}
	a, err := loadActivity(r.r.Get, n.ino)
	return err != nil || a.entries > 0
}

// wouldUncover reports whether a move would take a directory out from behind one that the caller cannot search.
func (r *restoration) wouldUncover(n, to *inode) bool {
	if !n.isDir() {
		return false
	}
	barrier := r.barrierAbove(n.parent)
	return barrier != 0 && barrier != r.barrierAbove(to.ino)
}

// barrierAbove returns the nearest directory, from one upwards, that the caller is not known to be able to search, or zero.
func (r *restoration) barrierAbove(ino uint64) uint64 {
	for range maxClimbed {
		if ino == r.from.project || r.who.Root() {
			return 0
		}
		dir, err := loadInode(r.r, ino)
		if err != nil || !r.permits(dir, mayExec) {
			break
		} else if ino == wire.RootIno {
			return 0
		}
		ino = dir.parent
	}
	return ino
}

func (r *restoration) restoreTree(at site, name []byte, then *inode) error {
	fresh, err := r.arrive()
	if err != nil || then == nil {
		return err
	}
	path, listed, left := joinPath(at.path, name), at.searched && r.permits(at.then, mayRead), r.passedOver()
	if fresh {
		err = r.attemptAt(path, listed, func() error { return r.restoreOne(at, name, then) })
	}
	if err != nil || !r.from.hasEntriesOf(then) {
		return err
	}
	// A directory that could not be restored may still take the caller's own files.
	now, err := r.dirNow(at, name, then)
	if err != nil && r.passedOver() > left {
		return nil
	} else if err != nil {
		return r.attemptAt(path, listed, func() error { return err })
	}
	if len(r.at) == 0 {
		r.root = now.ino
	}
	return r.restoreEntries(r.siteBelow(at, name, then, now))
}

func (r *restoration) restoreEntries(at site) error {
	if !r.forAll && (!at.searched || !r.permits(at.then, mayRead)) {
		return r.attemptAt(at.path, true, func() error { return wire.AccessDenied })
	}
	return r.descend(r.from.names(entryTable, at.then.ino, 0), func(name []byte) error {
		return r.restoreTree(at, name, r.from.child(at.then, name))
	})
}

// attemptAt makes the change for one path, whole or not at all. A refusal is counted, and the restore goes on.
func (r *restoration) attemptAt(path string, mayName bool, change func() error) error {
	before := r.totals.Changed
	err := r.step(change)
	if r.tx.Size() > bytesPerRestore {
		r.budget = 0
	}
	if err == nil || errors.Is(err, wire.Held) || errors.Is(err, wire.Reserved) {
		return err
	}
	// Contents that are short of a copy begin a step of their own, so each such file gets its turn at repair.
	if errors.Is(err, wire.NeedsRepair) {
		if r.totals.Changed = before; before+r.passedOver() > r.before {
			return errPaused
		} else if r.env.RepairsFirst {
			r.reply.Attr = r.short
			return err
		}
	}
	if isMovedAway(err) && mayName {
		r.totals.Moved = append(r.totals.Moved, []byte(path))
		r.budget -= len(path) / pathBytesPerVisit
		return nil
	}
	if r.totals.Changed, r.totals.Left = before, r.totals.Left+1; len(r.totals.FirstLeft) < maxLeftShown {
		if !mayName {
			path = lostPath
		}
		r.totals.FirstLeft = append(r.totals.FirstLeft, &wire.Restored_LeftOut{Path: []byte(path[:min(len(path), cachedPath)]), Why: wire.FailureOf(err)})
	}
	return nil
}

// placeNow is find, with no check of permission.
func (r *restoration) placeNow(at site, name []byte) (p place, err error) {
	if p.dir, err = r.loadCurrent(at.now); err != nil {
		return p, err
	} else if p.dir.heldBy != 0 { // even its holder would not know of the names that come back
		return p, r.refuseAsHeld(p.dir)
	}
	p.name = name
	value, taken := r.r.Get(entryKey(at.now, name))
	if !taken {
		return p, nil
	}
	ino, _, err := decodeEntry(value)
	if err == nil {
		p.file, err = r.loadCurrent(ino)
	}
	return p, err
}

// restoreOne gives a name back to its inode, as that was, unless a newer directory can stand in.
func (r *restoration) restoreOne(at site, name []byte, then *inode) error {
	p, err := r.placeNow(at, name)
	if err != nil {
		return err
	}
	n, err := loadAnyInode(r.r, then.ino)
	switch inPlace := p.file != nil && p.file.ino == then.ino; {
	case err != nil, inPlace && then.isTop():
		return err
	case then.isTop(), n.isTop():
		return errIsProject
	case inPlace:
		return r.restoreInPlace(n, then)
	}
	movable := n.links == 1 && r.root != 0 && r.isBelowRoot(n.parent)
	if then.isDir() && !movable && p.file != nil && p.file.isDir() && r.standsIn(at, p.file, then) {
		if old, _ := r.from.inode(p.file.ino); old == nil { // it has been made since, so no other name will want it back
			return nil
		}
	}
	return r.bringBack(p, n, then, movable)
}

// isBelowRoot reports whether a directory is in the tree that is being restored, and in the same project.
func (r *restoration) isBelowRoot(ino uint64) bool {
	for range maxClimbed {
		dir, err := loadInode(r.r, ino)
		if ino == r.root || err != nil || dir.isTop() || ino == wire.RootIno {
			break
		}
		ino = dir.parent
	}
	return ino == r.root
}

func (r *restoration) mayRestore(n, then *inode) bool { return r.forAll || r.owns(n) && r.owns(then) }

func (r *restoration) bringBack(p place, n, then *inode, movable bool) error {
	moves := n.links > 0 && then.links == 1
	switch {
	case moves && (!movable || r.wouldUncover(n, p.dir) || r.wouldOpen(n, then)), n.links > 0 && n.misplacedIn(p.dir):
		return errMovedAway
	case !r.mayRestore(n, then):
		return errNotOwn
	case !r.forAll && !r.permits(p.dir, mayWrite|mayExec):
		return wire.AccessDenied
	case n.links >= MaxLinks:
		return wire.TooManyLinks
	}
	if err := r.checkNotDelegated(n); err != nil {
		return err
	}
	hidden := r.isHidden(n, then)
	if moves {
		if err := r.takeName(n, p.dir); err != nil {
			return err
		}
	} else if n.links == 0 {
		r.revive(n, p.dir)
	}
	if err := r.clearWay(p); err != nil {
		return err
	}
	if err := cmp.Or(r.dropLinks(n), r.reattach(n, p.dir, p.name)); err != nil {
		return err
	}
	return r.makeAsItWas(n, then, true, hidden)
}

// isHidden reports whether another's file has newer contents, and no name that the caller is known to reach.
func (r *restoration) isHidden(n, then *inode) bool {
	return n.contents != then.contents && !r.owns(n) && (n.links == 0 || r.barrierAbove(n.parent) != 0)
}

// takeName detaches an inode from the name that it has now, for a move to another directory.
func (r *restoration) takeName(n, to *inode) error {
	from, err := r.placeNow(site{now: n.parent}, n.name)
	if from.file = n; err == nil && !r.forAll {
		err = r.mayDetach(from, n.isDir())
	}
	if err := cmp.Or(err, r.refuseInside(to, n, wire.Invalid)); err != nil {
		return err
	}
	return r.detach(from, moved)
}

// revive prepares an inode that has no name to be given one.
func (r *restoration) revive(n, dir *inode) {
	if n.trashed() {
		n.leaveTrash(r.tx)
	} else {
		r.tx.Delete(key(orphanTable, n.ino, nil))
		r.tx.Delete(n.trailKey())
	}
	if wasCopied(r.r, n.ino) {
		r.tx.Delete(copiedKey(n.ino))
	}
	releaseTrail(r.tx, n.parent)
	n.reclaiming, n.parked, n.inUse, n.project, n.stamps.born = false, false, false, dir.project, r.now
}

// clearWay frees a name.
func (r *restoration) clearWay(p place) error {
	if p.file == nil {
		return nil
	}
	if !r.forAll {
		if err := r.mayDetach(p, p.file.isDir()); err != nil {
			return err
		}
	}
	if !p.file.isDir() {
		return r.unlink(p, true)
	}
	suffix := fmt.Sprintf(".before-restore-%x", p.file.ino)
	aside := append(bytes.Clone(p.name[:min(len(p.name), MaxName-len(suffix))]), suffix...)
	if _, taken := r.r.Get(entryKey(p.dir.ino, aside)); taken {
		return wire.Errorf(wire.Exists, "a directory is in the way; move it")
	}
	return r.displace(p, p.dir, aside)
}

// restoreInPlace is for an inode that has its name still. Whoever may write another's file may restore its contents.
func (r *restoration) restoreInPlace(n, then *inode) error {
	present, err := r.loadXattrs(n)
	if err != nil {
		return err
	}
	lasting, _ := lastingXattrs(present.encode())
	sameContents := n.contents == then.contents
	switch {
	case sameContents && sameAttrs(n, then) && bytes.Equal(lasting.encode(), r.from.xattrsOf(then).encode()):
		return nil
	case r.wouldOpen(n, then):
		return errClosed
	case r.mayRestore(n, then):
		return r.makeAsItWas(n, then, true, r.isHidden(n, then))
	case !sameContents && r.permits(then, mayRead) && r.permits(n, mayWrite):
		return r.makeAsItWas(n, then, false, false)
	}
	return errNotOwn
}

// makeAsItWas restores an inode's contents, and perhaps its attributes, and stores it.
func (r *restoration) makeAsItWas(n, then *inode, withAttrs, hidden bool) error {
	r.totals.Changed++
	r.budget -= visitsPerChange
	if err := r.touch(n); err != nil {
		return err
	}
	if n.contents != then.contents {
		if hidden { // a version is open to whoever replaced it, as far as its mode allows; withAttrs then sets the file's own
			n.mode, n.access = n.mode&^0o077, nil
		}
		if err := r.restoreContents(n, then); err != nil {
			return err
		}
	}
	if withAttrs {
		n.mode, n.uid, n.gid, n.access, n.defaults = then.mode, then.uid, then.gid, then.access, then.defaults
		n.atime, n.mtime, n.choice = then.atime, then.mtime, n.choice&then.choice
		if x := r.from.xattrsOf(then); len(x) > 0 || n.hasXattrs {
			if err := r.storeXattrs(n, x); err != nil {
				return err
			}
		}
	}
	if !n.isDir() && !r.who.Root() { // a privilege may have been withdrawn for good reason
		n.mode = r.unprivileged(n)
	}
	n.store(r.tx)
	return r.noteAttrs(n, withAttrs)
}

func (r *restoration) restoreContents(n, then *inode) error {
	k, err := r.keeperOf(n)
	if err != nil {
		return err
	}
	var keeper uint64
	if n.contents.Size > 0 {
		keeper = cmp.Or(k.project, quota.SafetyNet(n.uid))
	}
	leases := writers.Load(r.r, n.ino)
	r.makeWay(leases, n, writers.Whole())
	if r.env.LeastGeneration, err = r.leastGeneration(n); err != nil {
		return err
	}
	size, emptied := n.contents.Size, []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}
	err = r.nextGeneration(n, n.kept, keeper, then.contents.Stored, func(env catalog.Env) error {
		if then.contents.Generation == 0 {
			return catalog.Save(r.tx, env, n.ino, r.session, &n.contents, nil, emptied)
		}
		return catalog.Revert(r.tx, env, n.ino, then.imaging.pinned, then.contents, &n.contents)
	})
	if errors.Is(err, wire.NeedsRepair) { // the primary takes the generation for the number of the version to repair
		r.short = &wire.Attr{Ino: n.ino, Generation: then.imaging.pinned}
	}
	if err != nil {
		return err
	}
	n.mtime, n.digests = r.env.Now, digests{n.contents.Generation, then.currentDigests()}
	leases.Changed(writers.ScopeOf(emptied), size, n.contents.Size, r.session, 0)
	return cmp.Or(r.dropWithContents(n), leases.Store(r.tx))
}
