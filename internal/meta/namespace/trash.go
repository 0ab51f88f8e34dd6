package namespace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An inode in the trash is like an orphan, but nothing reclaims it. It remembers its
// last name, and still leads to the root through its parents: see trail.go.

const (
	maxRetention = 10 * 366 * 24 * time.Hour
	trashKeySize = keyHead + 16
)

var errNotInTrash = wire.Errorf(wire.NotFound, "it is not in the trash, or is not yours to take out")

var errContentsLost = wire.Errorf(wire.Invalid, "part of those contents has no sound copy; bring back a store that had them, or see `twinfs fsck`")

func (n *inode) trashed() bool { return n.deleted != 0 }

func trashKey(project uint64, deleted int64, ino uint64) []byte {
	return key(trashTable, project, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(deleted)), ino))
}

func (n *inode) trashKey() []byte { return trashKey(n.project, n.deleted, n.ino) }

func trashedIno(key []byte) uint64 {
	if len(key) != trashKeySize {
		return 0
	}
	return binary.BigEndian.Uint64(key[keyHead+8:])
}

// dispose files an inode that has lost its last name, and is also given as it was before. The caller stores it.
func (c *call) dispose(n, before *inode, recoverable bool) error {
	project, err := c.trashFor(n)
	caught := quota.IsSafetyNet(project)
	if project == 0 && err == nil {
		caught, err = c.catchesRemoval(before, recoverable)
	}
	switch {
	case err != nil:
		return err
	case caught:
		if n.isTop() {
			c.catchTop(n)
		} else {
			n.project = quota.SafetyNet(n.uid)
		}
		c.addFormer(n, n.parent, n.name, quota.SafetyNet(n.uid), n.stamps.named, removed)
		if n.isDir() && !recoverable { // the net has only those of its files that may have been missed
			c.markLostLink(n.ino, c.keptFrom())
		}
	case project == 0 && c.shadow != nil: // which cannot see the trash
		n.setOrphan(c.tx, false)
		return nil
	case project == 0:
		c.supersedeWhatIsKept(n)
		n.abandon(c.tx)
		return nil
	default: // a removal passes any limit, but a replacement must not, or its own bytes would too
		n.project = project
		if err := c.markIfCaught(before, recoverable); err != nil {
			return err
		}
	}
	if err := c.holdIfUnseen(before, before.stamps.born); err != nil {
		return err
	}
	n.deleted, n.deletedBy = c.keptFrom(), c.who.UID
	c.tx.Put(n.trashKey(), nil)
	n.joinTrail(c.tx)
	return noteEnd(c.tx, n.ctime)
}

// trashFor returns the project whose trash takes an inode, or zero. Versions end with their file, and only
// a discard, which is audited, may destroy them. So a file that has left its versions' project goes back there.
func (c *call) trashFor(n *inode) (uint64, error) {
	candidates := []uint64{n.project}
	if n.kept.count > 0 {
		if v, err := loadVersion(c.r, n.ino, n.kept.newest); err == nil {
			candidates = append(candidates, v.project)
		} else if err != errNoVersion {
			return 0, err
		}
	}
	for _, project := range candidates {
		if project == 0 {
			continue
		}
		if account, err := quota.Load(c.r.Get, quota.Project(project)); err != nil || account.Trash {
			return project, err
		}
	}
	return 0, nil
}

// keptFrom returns the time from which something's stay is counted. It is by the later
// of two clocks, so that one set back does not shorten the stay.
func (c *call) keptFrom() int64 { return max(c.env.Now, c.env.Now+c.env.GrantSkew, 1) }

func (n *inode) leaveTrash(tx kv.Txn) {
	tx.Delete(n.trashKey())
	tx.Delete(n.trailKey())
	unmarkCaught(tx, n.ino, 0)
	n.deleted, n.deletedBy = 0, 0
}

func (n *inode) discard(tx *quota.Txn) {
	n.leaveTrash(tx)
	n.abandon(tx)
	n.store(tx)
	releaseTrail(tx, n.parent)
}

// Expired visits the inodes that have been in the trash for long enough. It reads the
// projects, and of the trash only what is due.
func Expired(r kv.Reader, now int64, visit func(ino uint64) bool) error {
	more := true
	return quota.Each(r, wire.Quota_PROJECT, 0, func(s quota.Subject, a quota.Account) bool {
		if a.DeletedFiles > 0 {
			r.Scan(trashKey(s.ID, 0, 0), trashKey(s.ID, DueBefore(r, now, a.Retention), 0), func(key, _ []byte) bool {
				more = visit(trashedIno(key))
				return more
			})
		}
		return more
	})
}

// Expire makes an orphan of an inode whose time in the trash is up. It leaves any
// other alone, and is always done in one step.
func Expire(tx kv.Txn, env catalog.Env, ino uint64) (done bool, err error) {
	return true, amend(tx, ino, func(tx *quota.Txn, n *inode) error {
		project, err := quota.Load(tx.Get, quota.Project(n.project))
		if err != nil || !n.trashed() || n.deleted >= env.Now-project.Retention {
			return err
		}
		heir, err := heirOf(tx, legacy{ino: n.ino, dir: n.parent, project: n.project, keptFrom: n.deleted, usage: n.charge().Usage}, env.Now)
		if heir == 0 && err == nil && !n.isTop() {
			heir = n.passesToSafetyNet(tx, env.Now)
		}
		switch {
		case err != nil:
			return err
		case heir == 0, n.isTop():
			n.discard(tx)
		default:
			tx.Delete(n.trashKey())
			noteInherited(tx, n.project, heir, n.deleted)
			n.project = heir
			tx.Put(n.trashKey(), nil)
			n.store(tx)
		}
		return nil
	})
}

// mayTakeOut reports whether the caller may see and restore n. It must be
// one who could remove n if n were still in its place. A directory may have been opened
// up since, so it must also be the one who owns n or deleted it.
func (c *call) mayTakeOut(n *inode, from location) bool {
	if c.who.Root() {
		return true
	}
	return (c.owns(n) || c.who.UID == n.deletedBy) && from.reachable && from.dir != nil &&
		c.mayDetach(place{dir: from.dir, file: n}, n.isDir()) == nil
}

// escapesTrash reports whether the caller would be taking another's file to a directory that keeps
// less of it than its project does, and where it could then be destroyed with all its versions.
func (c *call) escapesTrash(n, to *inode) (bool, error) {
	if c.owns(n) || n.project == 0 || quota.IsSafetyNet(n.project) || !n.misplacedIn(to) {
		return false, nil
	}
	here, hereErr := quota.Load(c.r.Get, quota.Project(n.project))
	there, thereErr := quota.Load(c.r.Get, quota.Project(to.project))
	keepsLess := !there.Trash || there.Retention < here.Retention && !isDissolved(c.r, n.project)
	return here.Trash && keepsLess, cmp.Or(hereErr, thereErr)
}

func (c *call) trashChange(op *wire.TrashChange) (result, error) {
	n, err := loadInode(c.r, op.Inode())
	switch {
	case err != nil && err != wire.Gone:
		return result{}, err
	case err != nil, !n.trashed(), !c.who.Root() && !c.mayTakeOut(n, c.newPathCache(0).find(n.parent)):
		return result{}, errNotInTrash
	case op.Discard && !c.owns(n):
		return result{}, wire.Errorf(wire.NotPermitted, "only its owner may delete it for good; it stays until it expires")
	case op.Discard:
		n.discard(c.tx)
		return result{}, nil
	case op.Restore != nil:
		return c.restore(n, op)
	}
	return c.takeOut(n, op)
}

// restore is up to three changes in one. Each meets the quotas as it would alone.
func (c *call) restore(n *inode, op *wire.TrashChange) (res result, err error) {
	err = c.step(func() error {
		p, err := c.find(op.Dir, op.Name)
		if err != nil || p.file == nil || p.file.ino != op.Restore.Replaces {
			return err
		} else if op.Restore.Version == 0 && catalog.LacksCopy(c.r, n.ino, n.contents) {
			return errContentsLost
		}
		return c.remove(&wire.Remove{Dir: op.Dir, Name: op.Name, Directory: n.isDir(), Recoverable: true})
	})
	if err != nil {
		return result{}, err
	}
	err = c.step(func() (err error) {
		res, err = c.takeOut(n, op)
		return err
	})
	switch {
	case err != nil, op.Restore.Version == 0:
		return res, err
	case n.kind() != typeFile:
		return result{}, errNotVersioned
	}
	return result{n, showAttr | showLayout, mayRead}, c.step(func() error { return c.revert(n, op.Restore.Version) })
}

// step runs a part of a change, and settles its quotas apart from the others'.
func (c *call) step(do func() error) error {
	r, tx := c.r, c.tx
	defer func() { c.r, c.tx = r, tx }()
	return c.atomically(tx.Draft, do)
}

// takeOut gives a free name to an inode in the trash.
func (c *call) takeOut(n *inode, op *wire.TrashChange) (result, error) {
	to, err := c.find(op.Dir, op.Name)
	switch {
	case err != nil:
		return result{}, err
	case to.file != nil:
		return result{}, wire.Exists
	case !c.permits(to.dir, mayWrite|mayExec), n.isDir() && to.dir.ino != n.parent && !c.permits(n, mayWrite):
		return result{}, wire.AccessDenied
	}
	if escapes, err := c.escapesTrash(n, to.dir); err != nil {
		return result{}, err
	} else if escapes {
		return result{}, wire.Errorf(wire.NotPermitted, "only its owner may take it out of its project; restore it within that")
	}
	if n.isDir() && n.misplacedIn(to.dir) {
		if err := n.noteHistoryBegins(c.r, c.env.Now); err != nil {
			return result{}, err
		}
	}
	if err := c.noteRestored(n, to.dir); err != nil {
		return result{}, err
	}
	n.leaveTrash(c.tx)
	releaseTrail(c.tx, n.parent)
	n.stamps.born = c.now
	if err := cmp.Or(c.touch(n), c.dropLinks(n), c.reattach(n, to.dir, to.name)); err != nil {
		return result{}, err
	}
	n.store(c.tx)
	return result{file: n, show: showAttr}, nil
}

func (c *call) trashQuery(op *wire.TrashQuery) error {
	dir, err := c.load(op.GetDir())
	if err != nil {
		return err
	}
	c.reply.Trash = new(wire.TrashPage)
	places := c.newPathCache(dir.ino)
	places.includeNamesakes()
	namesakes := newNamesakes(places)
	if len(op.From) == lostLinksCursorSize {
		namesakes.listLostLinks(idOf(op.From))
		return nil
	}
	above, err := c.ancestors(dir)
	if err != nil {
		return err
	}
	isNear := func(project uint64) bool {
		return project == dir.project || above[project] || places.find(project).inside
	}
	// A cursor is a key without its table, so no other table can be read with one.
	from := append([]byte{trashTable}, op.From...)
	if len(op.From) == 0 || len(op.From) == recallCursorSize {
		c.reply.Trash.Next, err = c.recallForTrash(op.From, places, isNear)
		from = []byte{trashTable}
	}
	// What was deleted here stays with the project of that time, and the tree may since have gone anywhere.
	for from != nil && err == nil && c.reply.Trash.Next == nil {
		var first []byte
		c.r.Scan(from, []byte{trashTable + 1}, func(key, _ []byte) bool { first = bytes.Clone(key); return false })
		if len(first) != trashKeySize {
			break
		}
		project := idOf(first)
		from = key(trashTable, project+1, nil)
		if places.spent() {
			c.reply.Trash.Next = first[1:]
		} else {
			err = c.listTrash(places, namesakes, project, first)
		}
	}
	if err == nil && op.LostLinks && c.reply.Trash.Next == nil {
		namesakes.listLostLinks(0)
	}
	return err
}

func (c *call) ancestors(dir *inode) (inos map[uint64]bool, err error) {
	inos = map[uint64]bool{}
	for err == nil && dir.ino != wire.RootIno && dir.links > 0 && len(inos) < maxClimbed && !inos[dir.parent] {
		inos[dir.parent] = true
		dir, err = loadInode(c.r, dir.parent)
	}
	return inos, err
}

// inheritTrash gives a project the trash of the one around it. A new one gets it so that setting a limit on a
// directory does not quietly take its safety net away; a dissolved one, for the files that have yet to be adopted.
func (c *call) inheritTrash(dir *inode, dissolving bool) error {
	var around quota.Account
	if dir.ino != wire.RootIno {
		outer, err := c.topAbove(dir.parent)
		if err == nil && outer != 0 {
			around, err = quota.Load(c.r.Get, quota.Project(outer))
		}
		if err != nil {
			return err
		}
	}
	c.tx.Adjust(quota.Project(dir.ino), func(a *quota.Account) {
		since := around.HistorySince(c.env.Now)
		if dissolving && since != 0 {
			since = cmp.Or(a.HistorySince(c.env.Now), c.env.Now)
		}
		a.Trash, a.VersionsSince = around.Trash, since
		if !around.Trash {
			return
		}
		if a.DeletedFiles == 0 && a.Records == 0 { // otherwise what it has kept must not expire sooner
			a.Retention = 0
		}
		a.Retention = max(a.Retention, around.Retention)
	})
	return nil
}

// listTrash adds to the page from one project's trash.
func (c *call) listTrash(places *pathCache, namesakes *namesakes, project uint64, from []byte) error {
	account, err := quota.Load(c.r.Get, quota.Project(project))
	if err != nil {
		return err
	}
	page := c.reply.Trash
	c.r.Scan(from, key(trashTable, project+1, nil), func(key, _ []byte) bool {
		if !bytes.Equal(key, from) && places.spent() {
			page.Next = bytes.Clone(key[1:])
			return false
		}
		var n *inode
		if n, err = loadInode(c.r, trashedIno(key)); err != nil {
			return false
		}
		switch at := places.find(n.parent); {
		case !at.inside:
		case !c.mayTakeOut(n, at):
			if at.dir != nil && at.dir.trashed() && c.mayTakeOut(at.dir, places.find(at.dir.parent)) {
				page.Withheld = append(page.Withheld, &wire.Trashed{Parent: n.parent, Deleted: n.deleted})
			}
		default:
			stay := account.Retention
			if stay < quota.SafetyNetTime && hasCaughtPart(c.r, n.ino) {
				stay = quota.SafetyNetTime
			}
			page.Files = append(page.Files, &wire.Trashed{
				Attr: &wire.Attr{
					Ino: n.ino, Mode: n.mode, Uid: n.uid, Gid: n.gid, Size: n.contents.Size, Stored: n.contents.Stored, Mtime: n.mtime,
					HasXattrs: n.access != nil,
				},
				Parent: n.parent, Path: []byte(at.join(n.name)), Superseded: namesakes.superseded(n), Partial: isPartial(c.r, n),
				Deleted: n.deleted, DeletedBy: n.deletedBy, Expires: n.deleted + stay, LostLink: namesakes.lostLinkIn(n), Committed: n.committed,
			})
		}
		return true
	})
	return err
}
