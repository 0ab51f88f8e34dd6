package namespace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A project is a directory and all below it, other projects apart. It is numbered
// as that top directory is, and every inode carries its project's number, so that
// counting needs no climb.
//
// An inode with one name is in its directory's project, unless it is a top or the
// directory awaits adoption. Giving a directory to another project therefore costs
// one key, and Adopt passes the change down while the tree stays in use.

// adoptedPerStep is how many entries one call of Adopt looks at.
const adoptedPerStep = 128

func (n *inode) isTop() bool { return n.project == n.ino }

// An Adoption is a directory whose entries have yet to follow it into a project.
type Adoption struct{ project, dir uint64 }

func (a Adoption) key() []byte {
	return key(adoptionTable, a.project, binary.BigEndian.AppendUint64(nil, a.dir))
}

// join puts an inode in a project. The caller stores it.
func (n *inode) join(tx kv.Txn, project uint64) {
	n.project = project
	if n.isDir() {
		tx.Put(Adoption{project, n.ino}.key(), codec.NewWriter(2).Bytes(nil))
	}
}

// adoptInto is join, for an inode that is misplaced.
func (n *inode) adoptInto(tx kv.Txn, project uint64, now int64) (err error) {
	if n.isDir() && n.project != 0 && isDissolved(tx, n.project) {
		err = n.noteHistoryBegins(tx, now)
	}
	n.join(tx, project)
	return err
}

// noteHistoryBegins is for a directory that is leaving a dissolved project, or another's trash. The one that it joins
// may have kept its history for longer, and must not be taken to have kept this directory's.
func (n *inode) noteHistoryBegins(r kv.Reader, now int64) error {
	account, err := quota.Load(r.Get, quota.Project(n.project))
	n.stamps.filled = max(n.stamps.filled, cmp.Or(account.HistorySince(now), now))
	return err
}

// historySince returns the earliest time of which a directory's history is whole, or zero if none is kept.
func (n *inode) historySince(project quota.Account, now int64) int64 {
	since := project.HistorySince(now)
	if since != 0 && n.stamps.filled > n.stamps.saved {
		return max(since, n.stamps.filled)
	}
	return since
}

// misplacedIn reports whether n should be in dir's project, and is not.
func (n *inode) misplacedIn(dir *inode) bool { return n.project != dir.project && !n.isTop() }

// Adoptions visits the work that is waiting for Adopt.
func Adoptions(r kv.Reader, visit func(Adoption) bool) {
	r.Scan([]byte{adoptionTable}, []byte{adoptionTable + 1}, func(key, _ []byte) bool {
		return len(key) != keyHead+8 || visit(Adoption{idOf(key), binary.BigEndian.Uint64(key[keyHead:])})
	})
}

// Adopt does a bounded share of an adoption. Call it until it is done. It adds an
// adoption for each directory that it meets.
func Adopt(tx kv.Txn, env catalog.Env, a Adoption) (done bool, err error) {
	value, ok := tx.Get(a.key())
	if !ok {
		return true, nil
	}
	fields := codec.NewReader(value)
	after := fields.Bytes()
	if err := fields.Close("adoption"); err != nil {
		return false, err
	}
	dir, err := loadInode(tx, a.dir)
	if err == wire.Gone || err == nil && dir.project != a.project { // overtaken
		tx.Delete(a.key())
		return true, nil
	} else if err != nil {
		return false, err
	}
	var entries [][]byte
	tx.Scan(append(entryKey(a.dir, after), 0), entryKey(a.dir+1, nil), func(key, value []byte) bool {
		entries, after = append(entries, bytes.Clone(value)), bytes.Clone(key[keyHead:])
		return len(entries) < adoptedPerStep
	})
	done = len(entries) < adoptedPerStep
	return done, quota.Transact(tx, func(tx *quota.Txn) error {
		tx.Lenient = true
		if done {
			tx.Delete(a.key())
		} else {
			tx.Put(a.key(), codec.NewWriter(3+len(after)).Bytes(after))
		}
		return adoptEntries(tx, dir, entries, env.Now)
	})
}

func adoptEntries(tx *quota.Txn, dir *inode, entries [][]byte, now int64) error {
	sources := map[uint64]bool{}
	for _, entry := range entries {
		ino, _, err := decodeEntry(entry)
		if err != nil {
			return err
		}
		n, err := loadInode(tx, ino)
		if err != nil {
			return err
		}
		if n.misplacedIn(dir) {
			sources[n.project] = true
			if err := n.adoptInto(tx, dir.project, now); err != nil {
				return err
			}
			n.store(tx)
		}
	}
	return delayHistory(tx, dir.project, slices.Sorted(maps.Keys(sources)), now)
}

// delayHistory has a new project's history begin no earlier than now, if it has only now taken over files
// whose changes were not being kept. Those of a dissolved project do not cost the one around it its history:
// see noteHistoryBegins.
func delayHistory(tx *quota.Txn, project uint64, sources []uint64, now int64) error {
	for _, source := range sources {
		account, err := quota.Load(tx.Get, quota.Project(source))
		if err != nil {
			return err
		}
		if project == 0 || account.VersionsSince != 0 || source != 0 && isDissolved(tx, source) {
			continue
		}
		tx.Adjust(quota.Project(project), func(a *quota.Account) {
			if a.VersionsSince != 0 {
				a.VersionsSince = max(a.VersionsSince, now)
			}
		})
	}
	return nil
}

func isDissolved(r kv.Reader, project uint64) bool {
	top, err := loadInode(r, project)
	return err != nil || !top.isTop()
}

// setProject makes a directory the top of a project, or makes it ordinary again.
func (c *call) setProject(op *wire.QuotaChange) error {
	top := !op.Dissolve
	dir, err := c.load(op.Dir)
	switch {
	case err != nil:
		return err
	case !dir.isDir():
		return wire.NotDirectory
	case dir.links == 0:
		return wire.NotFound
	case !top && !dir.isTop():
		return wire.Errorf(wire.Invalid, "the directory is not a project")
	}
	if err := c.settlePolicy(dir, op); err != nil || top && dir.isTop() {
		return err
	}
	project := dir.ino
	if !top {
		if project, err = c.projectAround(dir); err == nil {
			err = dir.noteHistoryBegins(c.tx, c.env.Now)
		}
	}
	if err := cmp.Or(err, c.inheritTrash(dir, !top), c.noteSplit(dir)); err != nil {
		return err
	}
	dir.join(c.tx, project)
	dir.store(c.tx)
	return nil
}

func (c *call) projectAround(dir *inode) (uint64, error) {
	if dir.ino == wire.RootIno {
		return 0, nil
	}
	parent, err := loadInode(c.r, dir.parent)
	if err != nil {
		return 0, err
	}
	return parent.project, nil
}

// mayCross decides whether n, which has a name in the directory from, may get one in
// to. Another project can take only what can be counted and judged on the spot: a
// file that is left with no other name. If it may, that is noted.
func (c *call) mayCross(n *inode, from uint64, to *inode, moves bool) error {
	if !n.misplacedIn(to) {
		return nil
	}
	was, wasErr := c.topAbove(from)
	will, willErr := c.topAbove(to.ino)
	switch err := cmp.Or(wasErr, willErr); {
	case err != nil:
		return err
	case was == will: // adoption has reached only one of the two
		c.tx.Lenient = true
		return nil
	case !moves || n.isDir() || n.links > 1:
		return wire.CrossProject
	}
	escapes, err := c.escapesTrash(n, to)
	if escapes { // mv then copies it, and the original goes to the trash
		return wire.CrossProject
	}
	c.noteCrossing(n)
	return err
}

// topAbove returns the project that a directory will be in when all adoption is done.
func (c *call) topAbove(ino uint64) (uint64, error) {
	for range maxClimbed {
		dir, err := loadInode(c.r, ino)
		switch {
		case err != nil:
			return 0, err
		case dir.isTop():
			return ino, nil
		case ino == wire.RootIno:
			return 0, nil
		}
		ino = dir.parent
	}
	return 0, wire.CrossProject
}

// followLastName is for a file whose names were in several projects, and that has
// one left.
func (c *call) followLastName(n *inode) error {
	dir, err := loadInode(c.r, n.parent)
	if err == nil {
		n.project = dir.project
	}
	return err
}

func (c *call) isBeingCounted(project uint64) bool {
	_, waiting := firstAdoption(c.r, project)
	return waiting
}

func firstAdoption(r kv.Reader, project uint64) (first Adoption, found bool) {
	r.Scan(key(adoptionTable, project, nil), key(adoptionTable, project+1, nil), func(key, _ []byte) bool {
		if found = len(key) == keyHead+8; found {
			first = Adoption{project, binary.BigEndian.Uint64(key[keyHead:])}
		}
		return !found
	})
	return first, found
}

func (c *call) listProjects(below *inode, from uint64) error {
	page, places := c.reply.Quotas, c.newPathCache(below.ino)
	return quota.Each(c.r, wire.Quota_PROJECT, from, func(s quota.Subject, a quota.Account) bool {
		if quota.IsSafetyNet(s.ID) { // which come last
			return false
		}
		if places.spent() {
			page.Next = s.ID
			return false
		}
		if top := places.find(s.ID); top.inside && top.dir != nil && top.dir.isTop() && top.dir.links > 0 && top.reachable {
			q, _ := a.Describe(c.r.Get, s) // it reads nothing for a project
			q.Path = []byte(top.path)
			q.Counting = c.isBeingCounted(s.ID)
			page.Quotas = append(page.Quotas, q)
		}
		return true
	})
}
