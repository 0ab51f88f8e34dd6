package namespace

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file decides how one name comes back from a snapshot. A restore only adds and replaces:
//
//   - It moves nothing but a directory that is in the way, and changes no inode that has a name outside the tree.
//   - It lets nobody new into an inode that exists, since that may be open, or have newer entries or versions.
//   - It puts files only in directories that guard them as well as the snapshot's do.
//   - What it replaces is kept as the safety net would keep it.
//
// A blob belongs to one inode. So the old inode is used again where that is plainly safe (snapplain.go), which copies
// nothing. Anything else gets a new one. The caller brings its bytes, and so may have only what it could make by hand,
// unless their digests prove them.
// The project's owner may do all the rest, even for files that it cannot reach.
//
// See journal/341-a-restore-only-adds-and-replaces.md.

var (
	errClosed    = wire.Errorf(wire.NotPermitted, "its old permissions would let in more people, and it may hold newer files; its owner can change them")
	errNotOwn    = wire.Errorf(wire.NotPermitted, "only its owner or the project's may restore it; copy it from the snapshot")
	errNoCopy    = wire.Errorf(wire.NotPermitted, "it has been moved, linked or given other permissions, and you may not put a copy there; ask its owner to restore it")
	errUnguarded = wire.Errorf(wire.NotPermitted, "a directory on the way is more open than it was; restore that directory, or copy from the snapshot")
	errNewcomers = wire.Errorf(wire.NotPermitted, "the project was closed to its owner then, and is not now; close the project's top again, or copy it from the snapshot")
	errIsProject = wire.Errorf(wire.NotSupported, "it is or was a project of its own, which a restore of this one leaves alone; copy it from the snapshot")
	errTaken     = wire.Errorf(wire.Exists, "something has that name now")
	errOldClient = wire.Errorf(wire.NotSupported, "it must be made again, which takes a newer twinfs; upgrade this program and its mount")

	// These are no failures: the caller is to bring the file's bytes.
	errNeedsCopy = errors.New("the file needs a copy")
	errMayBeCopy = fmt.Errorf("%w, unless that has been made", errNeedsCopy)
)

// restoreOne gives a name what it had. A directory's entries are left to the caller.
func (r *restoration) restoreOne(at site, name []byte, then *inode) error {
	p, err := r.placeNow(at, name)
	if err != nil {
		return err
	} else if p.file != nil && r.op.GetOnlyAdds() {
		return errTaken
	}
	n, err := loadAnyInode(r.r, then.ino)
	inPlace := p.file != nil && p.file.ino == then.ino
	switch {
	case err != nil, inPlace && then.isTop():
		return err
	case then.isTop(), p.file != nil && p.file.isTop():
		return errIsProject
	case then.isDir() && (inPlace || r.standsIn(p.file, then)):
		return r.restoreDir(at, p.file, then)
	case inPlace, !r.looksRestored(at, p, then):
	case !then.hasBytes():
		return nil
	case r.mayCopy(at, p, then) == nil || r.mayCopyFor(at, p, then):
		r.vouchIfChanged(p.file, then)
		return errMayBeCopy
	}
	sameBytes, err := r.hasBytesOf(n, then)
	switch fits := !errors.Is(err, wire.TooLarge); {
	case err != nil && fits:
		return err
	case inPlace && sameBytes && r.looksRestored(at, p, then):
		r.vouchIfChanged(n, then)
		return nil
	case r.isNewcomers(at, then) && !(inPlace && sameBytes):
		return errNewcomers
	case fits && r.isPlain(at, p, n, then) && (sameBytes || !r.wasExposed(n, then)):
		return r.reuse(at, p, n, then, sameBytes)
	case then.hasBytes() && r.mayCopyFor(at, p, then):
		return errNeedsCopy
	case then.hasBytes():
		return cmp.Or(r.mayCopy(at, p, then), errNeedsCopy)
	}
	return r.makeAnew(at, p, n, then)
}

// vouchIfChanged is for a file that is found in place. An earlier run may have put it back, and then failed for want of a copy.
func (r *restoration) vouchIfChanged(n, then *inode) {
	if (n.ino != then.ino || n.ctime != then.ctime) && n.hasBytes() && !catalog.LacksCopy(r.r, n.ino, n.contents) {
		r.vouchFor(n)
	}
}

func (n *inode) hasBytes() bool { return n.contents.Size > 0 }

// hasBytesOf reports whether an inode still has its old contents, or has them again.
func (r *restoration) hasBytesOf(n, then *inode) (bool, error) {
	if n.contents == then.contents || !then.hasBytes() {
		return n.contents.Size == then.contents.Size, nil
	}
	same, err := catalog.HasExtentsOf(r.r, n.ino, then.imaging.pinned)
	return same && n.contents.Size == then.contents.Size, err
}

// looksRestored reports whether what has a name differs from the snapshot's file, or from the caller's copy of it, in its bytes at most.
func (r *restoration) looksRestored(at site, p place, then *inode) bool {
	n := p.file
	if n == nil || n.contents.Size != then.contents.Size || n.rdev != then.rdev || !bytes.Equal(n.target, then.target) {
		return false
	}
	return r.hasLooks(n, looks{then, r.from.xattrsOf(then)}) || r.hasLooks(n, r.looksOf(at, then)) ||
		n.ino != then.ino && then.hasBytes() && r.hasLooks(n, r.looksOfCopy(at, then, p.dir))
}

// standsIn reports whether what has a directory's name now is to take its files, and not be moved aside.
func (r *restoration) standsIn(now, then *inode) bool {
	if now == nil || !now.isDir() {
		return false
	}
	a, err := loadActivity(r.r.Get, now.ino)
	return then.narrows(now) || now.guardsLike(then) && (err != nil || a.entries > 0)
}

func (r *restoration) restoreDir(at site, n, then *inode) error {
	if r.hasLooks(n, r.looksOf(at, then)) {
		return nil
	}
	at.ajar = false // newcomers keep what they have
	switch {
	case r.hasLooks(n, r.looksOf(at, then)):
		return nil
	case !then.narrows(n), !r.owns(n) && !slices.Equal(n.defaults, then.defaults):
		return errClosed
	case !r.mayRestore(at, then):
		return errNotOwn
	}
	if err := r.touch(n); err != nil {
		return err
	}
	return r.finishWith(n, r.looksOf(at, then))
}

// readmitOwner gives a directory's owner its own old rights, even if nobody else may have theirs. It could take them by hand.
func (r *restoration) readmitOwner(at site, name []byte, then *inode) error {
	p, err := r.placeNow(at, name)
	n := p.file
	if err != nil || n == nil || n.ino != then.ino || n.isTop() || n.uid != then.uid || then.mode&^n.mode&0o700 == 0 || !r.mayRestore(at, then) {
		return err
	}
	if err := r.touch(n); err != nil {
		return err
	}
	if n.mode |= then.mode & 0o700; n.access != nil {
		n.access = n.access.WithMode(n.mode)
	}
	return r.finish(n, false)
}

func (r *restoration) mayRestore(at site, then *inode) bool {
	return r.forAll || at.reached && r.owns(then)
}

// mayNameByHand judges a change of a name by the present. A directory's owner could always make it writable.
func (r *restoration) mayNameByHand(at site, p place) error {
	switch {
	case !at.reached:
		return wire.AccessDenied
	case r.owns(p.dir):
		return nil
	case p.file == nil:
		return r.require(p.dir, mayWrite)
	}
	return r.mayDetach(p, p.file.isDir())
}

func (r *restoration) mayName(at site, p place, then *inode) error {
	if !r.mayRestore(at, then) {
		return errNotOwn
	} else if r.forAll {
		return nil
	}
	return r.mayNameByHand(at, p)
}

// mayCopy does not let the caller's copy oust another's original.
func (r *restoration) mayCopy(at site, p place, then *inode) error {
	ousts := p.file != nil && p.file.ino == then.ino && !r.owns(p.file)
	if ousts || !at.searched || !r.permits(then, mayRead) || r.mayNameByHand(at, p) != nil {
		return errNoCopy
	}
	return nil
}

// mayCopyFor reports whether the project's owner may bring a member's file back as that member's, if its bytes prove to be the old ones.
func (r *restoration) mayCopyFor(at site, p place, then *inode) bool {
	closed := p.file != nil && p.file.ino == then.ino && !p.file.hasRightsOf(then)
	return r.forAll && !r.owns(then) && !closed && at.searched && at.reached && r.permits(then, mayRead)
}

// reuse gives the old inode its name, contents and attributes. Whoever may write another's file may restore its contents.
func (r *restoration) reuse(at site, p place, n, then *inode, sameBytes bool) (err error) {
	inPlace, keeper := p.file != nil && p.file.ino == n.ino, quota.SafetyNet(n.uid)
	if n.trashed() { // its last contents were promised their time there
		keeper = n.project
	}
	switch {
	case !inPlace && sameBytes && catalog.LacksCopy(r.r, n.ino, n.contents):
		return errContentsLost
	case !inPlace:
		err = cmp.Or(r.mayName(at, p, then), r.checkNotDelegated(n))
	case r.mayRestore(at, then):
	case !at.reached || !r.permits(then, mayRead) || !r.permits(n, mayWrite):
		return errNotOwn
	case sameBytes:
		return nil
	}
	if inPlace && sameBytes && n.mode&0o077 == then.mode&0o077 { // it shows nothing new
		at.ajar = false
	}
	if err == nil && !inPlace {
		if n.links == 0 {
			r.revive(n, p.dir)
		}
		err = cmp.Or(r.dropLinks(n), r.giveName(at, p, n))
	}
	if err = cmp.Or(err, r.touch(n)); err == nil && !sameBytes {
		err = r.restoreContents(at, n, then, keeper)
	}
	if err != nil {
		return err
	} else if !r.mayRestore(at, then) {
		n.mode = r.unprivileged(n)
		return r.finish(n, false)
	}
	return r.finishWith(n, r.looksOf(at, then))
}

// makeAnew is for a file of any type that has no bytes. The caller has no say in it, so it can have its old owner.
func (r *restoration) makeAnew(at site, p place, old, then *inode) error {
	switch err := r.mayName(at, p, then); {
	case err != nil:
		return err
	case p.file != nil && p.file.ino == then.ino && !r.owns(p.file) && !p.file.hasRightsOf(then):
		return errNoCopy
	case len(r.op.Inos) == 0:
		return errOldClient
	case r.numbered == len(r.op.Inos):
		return errPaused
	}
	n := &inode{
		ino: r.op.Inos[r.numbered], mode: then.mode, ctime: r.now, project: p.dir.project, stamps: r.newStamps(),
		target: then.target, rdev: then.rdev, choice: (then.choice | old.choice) & choseStrict,
		forAnother: !r.owns(then),
	}
	r.numbered++
	if err := r.checkUnused(n.ino); err != nil {
		return err
	}
	if err := r.giveName(at, p, n); err != nil {
		return err
	}
	return r.finishWith(n, r.looksOf(at, then))
}

// makeCopy is makeAnew for a file whose bytes the caller has brought.
func (r *restoration) makeCopy(at site, name []byte, then *inode, op *wire.Create) (*inode, error) {
	p, err := r.placeNow(at, name)
	switch {
	case err != nil:
		return nil, err
	case p.dir.ino != op.Dir.Ino || !bytes.Equal(name, op.Name):
		return nil, wire.Errorf(wire.Changed, "its directory has just been moved; try again")
	case !then.hasBytes() || op.Save == nil:
		return nil, wire.Errorf(wire.Invalid, "only a file that has contents is restored by a copy")
	case p.file != nil && op.Restores.OnlyAdds:
		return nil, errTaken
	case p.file != nil && p.file.isTop():
		return nil, errIsProject
	}
	n, err := r.newInode(p.dir, typeFile, op)
	refusal, forAnother := r.mayCopy(at, p, then), r.mayCopyFor(at, p, then)
	if err != nil || refusal != nil && !forAnother {
		return nil, cmp.Or(err, refusal)
	}
	if err := r.giveName(at, p, n); err != nil {
		return nil, err
	}
	if err := r.applySave(n, op.Save, true, false); err != nil {
		return nil, err
	}
	if forAnother && n.contents.Size == then.contents.Size && catalog.IsCopyOf(r.r, n.ino, then.ino, then.imaging.pinned) {
		n.forAnother, n.digests = true, digests{n.contents.Generation, then.currentDigests()}
		return n, r.finishWith(n, r.looksOf(at, then))
	} else if refusal != nil {
		return nil, refusal
	}
	return n, r.finishWith(n, r.looksOfCopy(at, then, p.dir))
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

// giveName takes a name from whatever has it. The caller stores n.
func (r *restoration) giveName(at site, p place, n *inode) (err error) {
	switch {
	case n.links >= MaxLinks:
		return wire.TooManyLinks
	case p.file == nil:
	case p.file.isDir():
		if n.isDir() && p.file.choice == choseStrict {
			n.choice = choseStrict
		}
		err = r.onBehalfOf(at, p.file, func() error { return r.moveAside(at, p) })
	default:
		err = cmp.Or(r.continueGenerations(p.file), r.onBehalfOf(at, p.file, func() error { return r.unlink(p, true) }))
	}
	if err != nil {
		return err
	}
	return r.reattach(n, p.dir, p.name)
}

// moveAside avoids the snapshot's own names, which this restore may go on to replace.
func (r *restoration) moveAside(at site, p place) error {
	for _, number := range []uint64{p.file.ino, uint64(r.now)} {
		suffix := fmt.Sprintf(".before-restore-%x", number)
		aside := append(bytes.Clone(p.name[:min(len(p.name), MaxName-len(suffix))]), suffix...)
		if _, taken := r.r.Get(entryKey(p.dir.ino, aside)); !taken && r.from.child(at.then, aside) == nil {
			r.forgetPlaces()
			return r.displace(p, p.dir, aside)
		}
	}
	return wire.Errorf(wire.Exists, "a directory is in the way; move it")
}

// onBehalfOf records a replacement as the doing of the file's owner, if the caller could not have made it by hand.
// What is kept of a file is open to whoever replaced it.
func (r *restoration) onBehalfOf(at site, n *inode, replace func() error) error {
	if caller := r.who.UID; !at.reached {
		r.who.UID = n.uid
		defer func() { r.who.UID = caller }()
	}
	return replace()
}

// restoreContents keeps what it replaces with the file's versions, or else in the given project.
func (r *restoration) restoreContents(at site, n, then *inode, project uint64) error {
	k, err := r.keeperOf(n)
	if err != nil {
		return err
	}
	if project = cmp.Or(k.project, project); !n.hasBytes() {
		project = 0
	}
	err = r.onBehalfOf(at, n, func() error { return r.putContentsBack(n, project, then.imaging.pinned, then.contents) })
	if errors.Is(err, wire.NeedsRepair) { // the primary takes the generation for the number of the version to repair
		r.short = &wire.Attr{Ino: n.ino, Generation: then.imaging.pinned}
	}
	n.mtime, n.digests = r.env.Now, digests{n.contents.Generation, then.currentDigests()}
	return err
}

// looks are the attributes that a restore gives a file.
type looks struct {
	*inode
	xattrs xattrs
}

func (r *restoration) looksOf(at site, then *inode) looks {
	l := looks{new(*then), r.from.xattrsOf(then)}
	if !then.isDir() && !r.who.Root() { // a privilege may have been withdrawn for good reason
		l.mode = r.unprivileged(then)
	}
	return r.closeToNewcomers(at, l)
}

// looksOfCopy has only what the caller may give a file of its own. Under another group, it lets in only whom the old one surely did.
func (r *restoration) looksOfCopy(at site, then, dir *inode) looks {
	l := r.looksOf(at, then)
	if r.who.Root() {
		return l
	}
	l.uid, l.gid = r.who.UID, r.who.GID
	l.xattrs = slices.DeleteFunc(l.xattrs, func(a xattr) bool { return !bytes.HasPrefix(a.name, []byte("user.")) })
	if dir.mode&setgid != 0 {
		l.gid = dir.gid
	}
	if l.gid == then.gid || r.inGroup(then.gid) {
		l.gid = then.gid
		return l
	}
	all := then.leastOfGroups() & then.mode & 0o7
	l.mode, l.access = l.mode&^(setgid|0o077)|all<<3|all, nil
	return r.closeToNewcomers(at, l)
}

func (r *restoration) hasLooks(n *inode, l looks) bool {
	if !sameAttrs(n, l.inode) {
		return false
	}
	present, err := r.loadXattrs(n)
	lasting, _ := lastingXattrs(present.encode())
	return err == nil && bytes.Equal(lasting.encode(), l.xattrs.encode())
}

// finishWith leaves a directory's choice of write-behind as it is.
func (r *restoration) finishWith(n *inode, l looks) error {
	n.mode, n.uid, n.gid, n.access, n.defaults, n.atime, n.mtime = l.mode, l.uid, l.gid, l.access, l.defaults, l.atime, l.mtime
	r.restoreReads(n, l.inode)
	if len(l.xattrs) > 0 || n.hasXattrs {
		if err := r.storeXattrs(n, l.xattrs); err != nil {
			return err
		}
	}
	return r.finish(n, true)
}

func (r *restoration) finish(n *inode, setsMtime bool) error {
	r.totals.Changed++
	r.budget -= visitsPerChange
	if n.isDir() {
		r.forgetPlaces()
	}
	n.store(r.tx)
	return r.noteAttrs(n, setsMtime)
}
