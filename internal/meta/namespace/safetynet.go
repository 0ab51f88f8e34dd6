package namespace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A program may destroy a file on the strength of an answer that was out of date:
//
//  1. Southmere is cut off. Someone at Northgate saves a new f, and is told that it is safe.
//  2. A program at Southmere reads the old f. The answer is flagged, but the program does not look.
//  3. The cut heals. The program, or another, removes f as copied, or writes its edited copy back.
//
// The request in step 3 is the same as one that is meant, and no word of step 2 could reach the primary.
// So the request cannot be refused. Instead the owner's safety net keeps what a server may not have shown.
// The net also takes any removal that asks for that, as the gateways' do: their tools delete after failed
// uploads, and take a directory that they reach through a symbolic link for a second copy.
//
// A safety net is a trash with earlier versions, in a project that has no directory (quota/safetynet.go).
// So it is listed, restored and expired as a project's trash is. Only what goes in, and what is given up early, is decided here.
//
// See journal/140-the-safety-net.md.

// missedIn returns the oldest absence in which a server may have shown something else in the place of a file,
// or nil. The part of the file that is at stake has existed since the given time.
func (c *call) missedIn(n *inode, since int64) (*absence, error) {
	absences, err := loadAbsences(c.r)
	absences = slices.DeleteFunc(absences, func(a absence) bool { return max(a.until, a.dated) < since })
	if len(absences) == 0 || err != nil {
		return nil, err
	}
	// A server that is still away may be running on an old disk, and so hide a file of any age.
	if slices.ContainsFunc(absences, func(a absence) bool { return a.rerouted || a.until == ongoing }) {
		return &absences[0], nil
	}
	// An old file is also new to a reader if a directory above it has moved.
	oldest, changed := &absences[0], max(n.ctime, n.stamps.saved)
	for climbed := 0; changed < oldest.from && climbed < pathCacheDepth; climbed++ {
		if n.parent == wire.RootIno {
			return nil, nil
		}
		if n, err = loadInode(c.r, n.parent); err != nil {
			return nil, err
		}
		changed = n.stamps.named
	}
	return oldest, nil
}

// catchesRemoval reports whether the safety net takes an inode that is losing a name. It is given the inode as it was before.
func (c *call) catchesRemoval(n *inode, asked bool) (bool, error) {
	switch {
	case c.shadow != nil: // the server decides again
		return false, nil
	case asked, c.isInStopgap(n, n.stamps.born), c.replacedWhatIsKept(n):
		return c.mayCatch(n)
	case n.isDir() && leadsToSafetyNet(c.r, n.ino): // so that the tree can be restored
		return true, nil
	}
	missed, err := c.missedIn(n, n.stamps.born)
	if missed == nil {
		return false, err
	}
	return c.mayCatch(n)
}

// mayCatch leaves out a file that has no sound copy, if no store can return with one. Removing or replacing such a file is
// how an operator clears the alarm, which the net would keep up for a week.
func (c *call) mayCatch(n *inode) (bool, error) {
	if n.contents.Stored == 0 {
		return true, nil
	}
	lost, err := catalog.IsLost(c.r, n.ino, n.contents)
	return !lost && err == nil, err
}

// catchTop has a project's top kept for as long as the safety net would keep it. It stays in its
// own project, whose settings last only while something counts there.
func (c *call) catchTop(n *inode) {
	c.tx.Put(caughtKey(n.ino, 0), nil)
	c.tx.Adjust(quota.Project(n.ino), func(a *quota.Account) { a.Retention = max(a.Retention, quota.SafetyNetTime) })
}

// checkGrowthInNet holds a deleted file that is still being written to the quotas that it has left.
func (c *call) checkGrowthInNet(n *inode) error {
	project, _, err := projectAbove(c.r, n.parent)
	whole := quota.Charge{UID: n.uid, GID: n.gid, Project: project, Usage: quota.Usage{Bytes: int64(n.contents.Stored)}}
	return cmp.Or(err, whole.Fits(c.r.Get, quota.Resize{}, c.env.Now))
}

// catchLink is for a file that has just lost one of several names. If the safety net would have taken the
// file, it takes a former entry, which leads to the file and keeps an older one from passing for the last.
func (c *call) catchLink(p place, before *inode, named int64, asked bool) error {
	caught, err := c.catchesRemoval(before, asked)
	if caught {
		c.markLostLink(p.dir.ino, 0)
		c.addFormer(p.file, p.dir.ino, p.name, quota.SafetyNet(p.file.uid), named, superseding)
	}
	return err
}

// catchesContents reports whether the contents that some edits replace may have been missed, and so need a version.
// While the absence lasts, a busy file is sampled as a project's would be. The first save after the absence must keep one,
// even for an append, since the file's time of saving then no longer shows what was missed.
func (c *call) catchesContents(n *inode, edits []*wire.Edit) (catches, always bool, err error) {
	if n.links == 0 || n.contents.Size == 0 {
		return false, false, nil
	}
	if c.isInStopgap(n, n.stamps.saved) {
		catches, err = c.mayCatch(n)
		return catches, catches, err
	}
	missed, err := c.missedIn(n, n.stamps.saved)
	if missed == nil {
		return false, false, err
	}
	destroys := func(e *wire.Edit) bool { return e.GetKind() != wire.Edit_APPEND && e.GetOffset() < n.contents.Size }
	if always = missed.until != ongoing; always || slices.ContainsFunc(edits, destroys) {
		catches, err = c.mayCatch(n)
	}
	if catches && err == nil {
		err = c.holdIfUnseen(n, n.stamps.saved)
	}
	return catches, catches && always, err
}

// A project's own trash and history come first, but may keep things for less time than a safety net. So what
// the net would have taken is marked, and passes to the net for the rest of that time once it is due in the project.

// caughtKey is the mark of one of a file's versions, or with zero of its removal.
func caughtKey(ino uint64, version int64) []byte { return kv.CaughtTable.Key(ino, uint64(version)) }

// markOfAll is the value of a removal's mark if everything that was in the directory has been marked too.
var markOfAll = []byte{1}

// markIfCaught is for an inode that is going to a project's trash.
func (c *call) markIfCaught(before *inode, asked bool) error {
	caught, err := c.catchesRemoval(before, asked)
	if caught && asked {
		c.tx.Put(caughtKey(before.ino, 0), markOfAll)
	} else if caught {
		c.tx.Put(caughtKey(before.ino, 0), nil)
	}
	return err
}

func unmarkCaught(tx kv.Txn, ino uint64, version int64) {
	if _, marked := tx.Get(caughtKey(ino, version)); marked {
		tx.Delete(caughtKey(ino, version))
	}
}

// hasCaughtPart reports whether a file's removal is marked, or any of its versions, which would end with it.
func hasCaughtPart(r kv.Reader, ino uint64) (has bool) {
	r.Scan(caughtKey(ino, 0), caughtKey(ino+1, 0), func(_, _ []byte) bool { has = true; return false })
	return has
}

// safetyNetAfter returns the net that would take over a marked record, or zero if it has had its time there.
func (r record) safetyNetAfter(tx kv.Reader, now int64) uint64 {
	if quota.IsSafetyNet(r.project) || r.keptFrom < DueBefore(tx, now, quota.SafetyNetTime) {
		return 0
	}
	return quota.SafetyNet(r.uid)
}

// passesToSafetyNet returns the net that takes over an inode which is due in a project's trash, or zero.
func (n *inode) passesToSafetyNet(tx kv.Txn, now int64) uint64 {
	net := record{uid: n.uid, project: n.project, keptFrom: n.deleted}.safetyNetAfter(tx, now)
	if net == 0 || !hasCaughtPart(tx, n.ino) {
		return 0
	}
	if mark, _ := tx.Get(caughtKey(n.ino, 0)); n.isDir() && !bytes.Equal(mark, markOfAll) {
		noteUnrecorded(tx, n.ino, n.deleted)
	}
	return net
}

func leadsToSafetyNet(r kv.Reader, dir uint64) bool {
	n := firstOnTrail(r, dir)
	return n != nil && (quota.IsSafetyNet(n.project) || n.isTop() && hasCaughtPart(r, n.ino))
}

// mayHaveCaught reports whether a safety net may have something of a directory's that the caller could see.
func (c *call) mayHaveCaught(dir *inode) (may bool, err error) {
	if c.who.Root() {
		err = quota.EachSafetyNet(c.r, func(uint32, quota.Usage) bool { may = true; return false })
		return may, err
	}
	own, err := quota.Load(c.r.Peek, quota.Project(quota.SafetyNet(c.who.UID)))
	return own.Trash || leadsToSafetyNet(c.r, dir.ino), err
}

// A caught is a deleted file, a former entry or a version in a safety net.
type caught struct {
	due      Due // for a deleted file, its key in the trash
	keptFrom int64
	usage    quota.Usage
}

// Surplus returns the oldest things in a user's safety net, up to a number of them, without which the net
// would be within the user's limits and within maxBytes and maxItems. What nobody may have seen is beyond both.
func Surplus(r kv.Reader, uid uint32, maxBytes, maxItems int64, most int) (surplus []Due, err error) {
	user := quota.Subject{Kind: wire.Quota_USER, ID: uint64(uid)}
	net, netErr := quota.Load(r.Get, quota.Project(quota.SafetyNet(uid)))
	account, accountErr := quota.Load(r.Peek, user)
	limits, err := account.Limits(r.Peek, user)
	left := net.Usage
	fits := func() bool { return left.Bytes <= maxBytes && left.Items() <= maxItems && !left.Exceeds(limits) }
	if err := cmp.Or(err, netErr, accountErr); err != nil || fits() {
		return nil, err
	}
	unseen := loadUnseen(r, uid)
	oldest, err := oldestCaught(r, quota.SafetyNet(uid), unseen, most)
	if len(oldest) == 0 && err == nil && unseen.besides(left).Exceeds(limits) { // or the spans would be a way round the quota
		left, maxBytes, maxItems = unseen.besides(left), math.MaxInt64, math.MaxInt64
		oldest, err = oldestCaught(r, quota.SafetyNet(uid), nil, most)
	}
	for _, item := range oldest {
		if fits() {
			break
		}
		surplus, left = append(surplus, item.due), left.Less(item.usage)
	}
	return surplus, err
}

// CaughtXattrBytes adds up the extended attributes of the files in a user's safety net, which no account counts.
func CaughtXattrBytes(r kv.Reader, uid uint32) (total int64) {
	net := quota.SafetyNet(uid)
	r.Scan(key(trashTable, net, nil), key(trashTable, net+1, nil), func(item, _ []byte) bool {
		xattrs, _ := r.Get(key(xattrTable, trashedIno(item), nil))
		total += int64(len(xattrs))
		return true
	})
	return total
}

func oldestCaught(r kv.Reader, net uint64, spared unseenSpans, most int) (oldest []caught, err error) {
	for _, table := range []byte{trashTable, expiryTable} {
		var read int
		spared.scanAround(r, table, net, func(key []byte) bool {
			var item caught
			if item, err = loadCaught(r, key); err == nil {
				oldest, read = append(oldest, item), read+1
			}
			return err == nil && read < most
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(oldest, func(a, b caught) int { return cmp.Compare(a.keptFrom, b.keptFrom) })
	outdated, err := outdatedIn(r, net, most)
	outdated = slices.DeleteFunc(outdated, spared.has)
	oldest = append(outdated, slices.DeleteFunc(oldest, func(item caught) bool { return slices.Contains(outdated, item) })...)
	return oldest[:min(len(oldest), most)], err
}

// loadCaught is given a key of the trash, or of the queue for expiry.
func loadCaught(r kv.Reader, key []byte) (caught, error) {
	if len(key) <= keyHead+8 {
		return caught{}, wire.Errorf(wire.Damaged, "the key %q is not one of a safety net's", key)
	}
	keptFrom, of := int64(binary.BigEndian.Uint64(key[keyHead:])), key[keyHead+8:]
	switch {
	case key[0] == trashTable:
		n, err := loadInode(r, trashedIno(key))
		if err != nil {
			return caught{}, err
		}
		return caught{Due(key), keptFrom, n.charge().Usage}, nil
	case of[0] == versionTable:
		value, _ := r.Get(of)
		v, err := decodeVersion(of, value)
		if err != nil {
			return caught{}, err
		}
		return caught{Due(of), keptFrom, v.charge().Usage}, nil
	}
	return caught{Due(of), keptFrom, record{}.charge().Usage}, nil
}

// Evict ends something that Surplus returned, unless it has left the safety net since. It is always done in one step.
func Evict(tx kv.Txn, env catalog.Env, due Due) (done bool, err error) {
	key := []byte(due)
	if key[0] != trashTable {
		return true, endRecord(tx, env, due, func(r record) (bool, error) {
			if quota.IsSafetyNet(r.project) && key[0] == versionTable {
				noteNetLoss(tx, r.project, r.keptFrom, env.Now)
			}
			return quota.IsSafetyNet(r.project), nil
		})
	}
	return true, amend(tx, trashedIno(key), func(tx *quota.Txn, n *inode) error {
		if n.trashed() && bytes.Equal(n.trashKey(), key) {
			noteNetLoss(tx, n.project, n.deleted, env.Now)
			n.discard(tx)
		}
		return nil
	})
}
