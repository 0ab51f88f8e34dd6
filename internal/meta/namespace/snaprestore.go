package namespace

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A restore walks a snapshot's tree in bounded steps, and puts back each name as snapputback.go decides. An inode that
// a snapshot shows is never reclaimed: it has a name, or is in the trash, an orphan, or parked.

const (
	visitsPerRestore = 512
	visitsPerChange  = 4       // what each change that it makes counts for
	bytesPerRestore  = 1 << 20 // after this much of a record, it pauses
	maxLeftShown     = 32
)

// A restoration is one step of a restore.
type restoration struct {
	*call
	walk
	op     *wire.SnapshotRestore // nil for a copy
	top    *inode                // as it is now
	from   *snapshotReader
	forAll bool   // the caller may restore anyone's files
	tree   string // the path that was named, or empty for the whole project
	totals *wire.Restored
	short  *wire.Attr // the last file whose old contents were short of a copy
	before uint64     // how many paths the earlier steps have changed or left

	counted  bool                   // see isCounted
	numbered int                    // how many of the request's inode numbers have been used
	places   map[uint64]whereabouts // see whereIs
	confined map[uint64]bool        // see hasOnlyOldNames
}

func (c *call) newRestoration(top *inode, s *snapshots.Snapshot) *restoration {
	return &restoration{
		call: c, top: top, walk: walk{budget: visitsPerRestore}, from: readSnapshot(c.r, top.ino, s.Number), forAll: c.owns(top),
		totals: new(wire.Restored), places: map[uint64]whereabouts{}, confined: map[uint64]bool{}, counted: isCounted(c.r, s.Number),
	}
}

// A site is one directory of a restore.
type site struct {
	path     string
	then     *inode
	now      uint64
	searched bool // the caller could search it then, and every directory above it
	reached  bool // likewise, now
	named    bool // the caller may be told its path
	unsealed bool // it, or one above it, kept the caller out then, and may have let it open the files since
	ajar     bool // some can search it now whom the project's top kept out then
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
	s, err := c.snapshotNamed(top, op.Snapshot)
	if err != nil {
		return err
	}
	r := c.newRestoration(top, s)
	r.op, r.tree = op, string(bytes.Join(op.Names, []byte("/")))
	key, finished := c.progressKey(s, op), false
	value, begun := c.r.Get(key)
	if op.Continues && !begun {
		return wire.Errorf(wire.Changed, "another restore of the same path has overtaken this one; run it again")
	} else if op.Continues {
		if r.totals, finished, r.resume, err = decodeProgress(value); err != nil {
			return err
		}
		r.totals.Copies, r.before = nil, r.totals.Changed+r.totals.Left
	}
	if !finished {
		err = r.run(op.Names, r.restoreTree)
		if err := cmp.Or(r.from.Err, err); err != nil && !errors.Is(err, errPaused) {
			return err
		}
		// A reply may be lost, so word of what was changed or left is kept for one more step.
		c.reply.More = err != nil || r.totals.Changed+r.passedOver() > 0
	}
	if c.reply.Restored = r.totals; c.reply.More {
		totals, _ := r.totals.MarshalVT() // it has nothing that could fail
		c.tx.Put(key, appendNames(codec.NewWriter(64).Bytes(totals).Uint(flag(1, err == nil)), r.at))
	} else if begun {
		c.tx.Delete(key)
	}
	return nil
}

// restoreCopy is create, for a file that a restore has listed to be copied.
func (c *call) restoreCopy(op *wire.Create) (res result, err error) {
	c.delegation = 0
	s, err := snapshots.ByNumber(c.r, op.Restores.Snapshot)
	if err := cmp.Or(c.checkSignature(op.Dir), err); err != nil {
		return res, err
	}
	top, err := c.loadCurrent(s.Project)
	if err != nil {
		return res, err
	}
	if dir, err := loadInode(c.r, op.Dir.Ino); err != nil || dir.project != top.ino || !c.pastInScope(top.ino) || c.mayEnterSnapshots(top) != nil {
		return res, cmp.Or(err, error(wire.AccessDenied))
	}
	if err := c.snapshotInScope(top, s); err != nil {
		return res, err
	}
	r := c.newRestoration(top, s)
	res = result{show: showAttr | showCreated | showLayout | showGrant, rights: mayWrite}
	err = r.run(bytes.Split(op.Restores.Path, []byte("/")), func(at site, name []byte, then *inode) (err error) {
		res.file, err = r.makeCopy(at, name, then, op)
		return err
	})
	if res.file != nil && res.file.forAnother {
		res.rights = mayRead
	}
	return res, cmp.Or(r.from.Err, err)
}

// passedOver counts the paths that have been left, or that this step has listed for copying.
func (r *restoration) passedOver() uint64 { return r.totals.Left + uint64(len(r.totals.Copies)) }

// run goes down a path, and visits the name that it ends in.
func (r *restoration) run(names [][]byte, visit func(at site, name []byte, then *inode) error) error {
	top, _ := r.from.inode(r.from.project)
	if top == nil || len(names) > maxWalked {
		return wire.NameTooLong
	}
	at := site{path: ".", then: top, now: top.ino, searched: r.permits(top, mayExec), reached: true, named: true, ajar: !r.top.givesNoMore(top, mayExec)}
	if len(names) == 0 && at.searched { // the top's own rights stay as they are, since they say who belongs to the project now
		return r.restoreEntries(at)
	}
	for i, name := range names {
		if err := checkName(name); err != nil || isDots(name) {
			return cmp.Or(err, error(wire.Invalid))
		} else if !at.searched { // any other answer would tell which names there were
			break
		}
		then := r.from.child(at.then, name)
		switch {
		case r.from.lacksEntriesOf(at.then), then != nil && r.from.lacksEntriesOf(then):
			return errNested
		case then == nil, i < len(names)-1 && !then.isDir():
			return wire.Errorf(wire.NotFound, "the snapshot has nothing at that path")
		case i == len(names)-1:
			r.budget = max(r.budget, 1) // whatever the way here has cost
			return visit(at, name, then)
		}
		if !r.permits(then, mayExec) {
			at.path = joinPath(at.path, name)
			break
		}
		dir, err := r.passThrough(at, name, then)
		if err != nil {
			return err
		}
		at = r.siteBelow(at, name, then, dir)
	}
	return wire.Errorf(wire.AccessDenied, "you may not enter %s in the snapshot; the project's owner can restore a member's directory whole", at.path)
}

func (r *restoration) siteBelow(at site, name []byte, then, now *inode) site {
	untouched := now.ino == then.ino && (now.revision == then.revision || now.ctime == now.stamps.born)
	return site{
		ajar:     at.ajar && (r.admitsNewcomers(now) || now.uid != then.uid),
		unsealed: at.unsealed || !untouched && !r.permits(then, mayExec),
		path:     joinPath(at.path, name), then: then, now: now.ino, named: r.mayTellNames(at),
		searched: at.searched && r.permits(then, mayExec), reached: at.reached && r.permits(now, mayExec),
	}
}

// mayTellNames reports whether the caller gave the name that is being visited in a directory, or could list it.
func (r *restoration) mayTellNames(at site) bool {
	return len(r.at) == 0 || at.named && at.searched && r.permits(at.then, mayRead)
}

// passThrough returns the directory that has a name on the way now. It brings the old one back only if the name is free.
func (r *restoration) passThrough(at site, name []byte, then *inode) (*inode, error) {
	p, err := r.placeNow(at, name)
	if err == nil && p.file == nil && r.op != nil {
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
	case !p.file.guardsLike(then):
		return nil, errUnguarded
	}
	return p.file, nil
}

func (r *restoration) restoreTree(at site, name []byte, then *inode) error {
	fresh, err := r.arrive()
	if err != nil || then == nil {
		return err
	}
	path, listed, left := joinPath(at.path, name), r.mayTellNames(at), r.passedOver()
	var refusal error
	if fresh {
		err = r.attemptAt(path, listed, func() error { refusal = r.restoreOne(at, name, then); return refusal })
	}
	if errors.Is(refusal, errClosed) {
		err = r.attemptAt(path, listed, func() error { return r.readmitOwner(at, name, then) })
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
	return r.restoreEntries(r.siteBelow(at, name, then, now))
}

func (r *restoration) restoreEntries(at site) error {
	if !r.forAll && (!at.searched || !r.permits(at.then, mayRead)) {
		return r.attemptAt(at.path, true, func() error { return wire.AccessDenied })
	}
	if len(r.op.Names)+len(r.at) >= maxWalked {
		return r.attemptAt(at.path, at.named, func() error { return errTooDeep })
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
	if err == nil || errors.Is(err, wire.Held) || errors.Is(err, wire.Reserved) || errors.Is(err, errPaused) {
		return err
	} else if !errors.Is(err, errNeedsCopy) { // which comes before any write
		r.forgetPlaces()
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
	switch {
	case !errors.Is(err, errNeedsCopy):
	case !mayName:
		err = errNoCopy
	case !r.op.Copies:
		err = errOldClient
	default:
		r.totals.Copies = append(r.totals.Copies, &wire.SnapshotCopy{Snapshot: r.from.Number, Path: []byte(path), Alike: errors.Is(err, errMayBeCopy), OnlyAdds: r.op.OnlyAdds})
		r.budget -= len(path) / pathBytesPerVisit
		return nil
	}
	if r.totals.Changed, r.totals.Left = before, r.totals.Left+1; len(r.totals.FirstLeft) < maxLeftShown {
		if !mayName {
			path, err = lostPath, wire.Errorf(wire.KindOf(err), "it is in a directory that you may not list; ask its owner to restore it")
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
