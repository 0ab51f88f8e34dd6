package namespace

import (
	"cmp"
	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The bits of a mode, as Linux numbers them.
const (
	typeMask    = 0o170000
	typeSocket  = 0o140000
	typeSymlink = 0o120000
	typeFile    = 0o100000
	typeBlock   = 0o060000
	typeDir     = 0o040000
	typeChar    = 0o020000
	typeFIFO    = 0o010000

	setuid    = 0o4000
	setgid    = 0o2000
	sticky    = 0o1000
	groupExec = 0o0010
	permMask  = 0o7777
)

// directorySize is what stat shows for every directory.
const directorySize = 4096

// An inode is a file of any type. Every change to one goes through store, which
// keeps the quotas' counts.
type inode struct {
	ino                 uint64
	mode, uid, gid      uint32
	links               uint32 // how many names it has; a directory has at most one
	atime, mtime, ctime int64
	reading             reading // see reads.go

	// One of its names; for an orphan, its last.
	parent uint64
	name   []byte

	project   uint64 // see project.go; zero for none
	deleted   int64  // when it went into the trash; zero unless it is there
	deletedBy uint32
	committed bool         // it is a journal in the trash, whose removal was a commit
	inUse     bool         // an orphan that is known to be open
	charged   quota.Charge // what it counts for as it is stored

	stamps stamps       // see history.go
	kept   keptVersions // see versions.go

	imaging imaging  // see preserve.go
	stored  standing // likewise
	parked  bool     // it is gone, but for the snapshots that show it

	exposures  uint64   // see exposure.go
	guarded    guarding // likewise
	forAnother bool     // a restore made it for its old owner, so the session that numbered it has no rights by that

	access     acl.List // nil unless it says more than the mode
	hasXattrs  bool
	reclaiming bool // its contents are partly dropped, so it counts as gone

	contents   catalog.Contents // of a regular file
	digests    digests          // likewise
	joined     int64            // likewise: when it was made out of a multipart upload, or zero
	target     []byte           // of a symbolic link
	rdev       uint32           // of a device
	defaults   acl.List         // of a directory
	revision   uint64           // of a directory: see activity
	heldBy     uint64           // of a directory: the session that has a hold on it, or zero
	delegation uint64           // of a directory: the last that it was added to, which may have ended
	choice     choice           // of a directory: see choice.go
	freezes    freezes          // of a directory: see immutable.go
}

// Flags say which optional fields a stored inode has. A new field takes the next
// bit, and costs the inodes that lack it nothing.
const (
	hasLinks = 1 << iota // other than one
	hasAccess
	hasDefaults
	hasXattrs
	isReclaiming
	hasProject
	isTrashed
	isInUse
	isHeld
	hasDigests
	wasDelegated
	hasStamps
	hasKept
	choseBehind
	choseStrict
	hasImaging
	isParked
	wasJoined
	wasExposed
	isForAnother
	wasCommitted
	hasFreezes
	wasRead
	hadAtimeSet
	endOfFlags
)

func (n *inode) kind() uint32 { return n.mode & typeMask }

func (n *inode) isDir() bool { return n.kind() == typeDir }

func flag(bit uint64, set bool) uint64 {
	if set {
		return bit
	}
	return 0
}

func (n *inode) encode() []byte {
	flags := flag(hasLinks, n.links != 1) | flag(hasAccess, n.access != nil) | flag(hasDefaults, n.defaults != nil) |
		flag(hasXattrs, n.hasXattrs) | flag(isReclaiming, n.reclaiming) |
		flag(hasProject, n.project != 0) | flag(isTrashed, n.trashed()) | flag(isInUse, n.inUse) | flag(isHeld, n.heldBy != 0)
	flags |= flag(hasDigests, n.currentDigests() != nil) | flag(wasDelegated, n.delegation != 0)
	flags |= flag(hasStamps, n.stamps != stamps{}) | flag(hasKept, n.kept != keptVersions{})
	flags |= uint64(n.choice) | flag(hasImaging, !n.imaging.isZero()) | flag(isParked, n.parked) | flag(wasJoined, n.joined != 0)
	flags |= flag(wasExposed, n.exposures != 0) | flag(isForAnother, n.forAnother) | flag(wasCommitted, n.committed && n.trashed())
	flags |= flag(hasFreezes, len(n.freezes.listed) > 0) | flag(wasRead, n.reading.lastRead() != 0) | flag(hadAtimeSet, n.reading.set)
	w := codec.NewWriter(64 + len(n.name) + len(n.target))
	w = w.Uint(flags).Uint32(n.mode).Uint32(n.uid).Uint32(n.gid).Ino(n.parent).Bytes(n.name)
	// The three times are usually close. Differences that overflow wrap back.
	w = w.Int(n.ctime).Int(n.mtime - n.ctime).Int(n.atime - n.ctime)
	if n.links != 1 {
		w = w.Uint32(n.links)
	}
	if n.access != nil {
		w = n.access.Append(w)
	}
	if n.defaults != nil {
		w = n.defaults.Append(w)
	}
	if n.project != 0 {
		w = w.Ino(n.project)
	}
	if n.trashed() {
		w = w.Int(n.deleted - n.ctime).Uint32(n.deletedBy)
	}
	if n.heldBy != 0 {
		w = w.Uint(n.heldBy)
	}
	if flags&hasDigests != 0 {
		w = appendDigests(w, n.currentDigests())
	}
	if n.delegation != 0 {
		w = w.Ino(n.delegation)
	}
	if flags&hasStamps != 0 {
		w = n.stamps.append(w, n.ctime)
	}
	if flags&hasKept != 0 {
		w = n.kept.append(w, n.ctime)
	}
	if flags&hasImaging != 0 {
		w = n.imaging.append(w)
	}
	if n.joined != 0 {
		w = w.Int(n.joined - n.ctime)
	}
	if n.exposures != 0 {
		w = w.Uint(n.exposures)
	}
	if flags&hasFreezes != 0 {
		w = n.freezes.append(w)
	}
	if flags&(wasRead|hadAtimeSet) != 0 {
		w = w.Int(n.reading.at - n.ctime)
	}
	switch n.kind() {
	case typeFile:
		return n.contents.Append(w)
	case typeDir:
		return w.Uint(n.revision)
	case typeSymlink:
		return w.Bytes(n.target)
	}
	return w.Uint32(n.rdev)
}

func decodeInode(ino uint64, value []byte) (*inode, error) {
	n := new(inode)
	return n, n.decode(ino, value)
}

// glance is loadInode for a caller that only looks at a few fields, and so needs no inode on the heap.
func (n *inode) glance(r kv.Reader, ino uint64) (found bool) {
	value, ok := storedInode(r, ino)
	return ok && n.decode(ino, value) == nil && !n.reclaiming
}

func (n *inode) decode(ino uint64, value []byte) error {
	value, _, _ = kv.SplitInode(value)
	r := codec.NewReader(value)
	flags := r.Uint()
	if flags >= endOfFlags {
		r.Fail()
	}
	*n = inode{
		ino: ino, mode: r.Uint32(), uid: r.Uint32(), gid: r.Uint32(), parent: r.Ino(), name: r.Bytes(), ctime: r.Int(),
		links: 1, hasXattrs: flags&hasXattrs != 0, reclaiming: flags&isReclaiming != 0, inUse: flags&isInUse != 0,
		choice: choice(flags & (choseBehind | choseStrict)), parked: flags&isParked != 0, forAnother: flags&isForAnother != 0,
	}
	n.mtime = n.ctime + r.Int()
	n.atime = n.ctime + r.Int()
	if flags&hasLinks != 0 {
		n.links = r.Uint32()
	}
	if flags&hasAccess != 0 {
		n.access = acl.Read(&r)
	}
	if flags&hasDefaults != 0 {
		n.defaults = acl.Read(&r)
	}
	if flags&hasProject != 0 {
		n.project = r.Ino()
	}
	if flags&isTrashed != 0 {
		n.deleted, n.deletedBy, n.committed = n.ctime+r.Int(), r.Uint32(), flags&wasCommitted != 0
		if !n.trashed() {
			r.Fail()
		}
	}
	if flags&isHeld != 0 {
		n.heldBy = r.Uint()
	}
	if flags&hasDigests != 0 {
		n.digests.known = readDigests(&r)
	}
	if flags&wasDelegated != 0 {
		n.delegation = r.Ino()
	}
	if flags&hasStamps != 0 {
		n.stamps = readStamps(&r, n.ctime)
	}
	if flags&hasKept != 0 {
		n.kept = readKept(&r, n.ctime)
	}
	if flags&hasImaging != 0 {
		n.imaging = readImaging(&r)
	}
	if flags&wasJoined != 0 {
		if n.joined = n.ctime + r.Int(); n.joined == 0 {
			r.Fail()
		}
	}
	if flags&wasExposed != 0 {
		if n.exposures = r.Uint(); n.exposures == 0 {
			r.Fail()
		}
	}
	if flags&hasFreezes != 0 {
		n.freezes = readFreezes(&r)
	}
	if flags&(wasRead|hadAtimeSet) != 0 {
		n.reading = reading{n.ctime + r.Int(), flags&hadAtimeSet != 0}
	}
	switch n.kind() {
	case typeFile:
		contents, rest, err := catalog.DecodeContents(r.Rest())
		n.contents, n.digests.generation = contents, contents.Generation
		if err != nil || len(rest) > 0 {
			r.Fail()
		}
	case typeDir:
		n.revision = r.Uint()
	case typeSymlink:
		n.target = r.Bytes()
	default:
		n.rdev = r.Uint32()
	}
	n.charged, n.stored, n.guarded = n.charge(), n.standing(), n.guarding()
	return r.Close("inode")
}

// storedInode returns an inode as it is encoded, without any head that lodges with it.
func storedInode(r kv.Reader, ino uint64) (value []byte, ok bool) {
	value, ok = r.Get(inodeKey(ino))
	value, head, _ := kv.SplitInode(value)
	return value, ok && (len(value) > 0 || head == nil)
}

// loadAnyInode is loadInode, even for one that is being reclaimed.
func loadAnyInode(r kv.Reader, ino uint64) (*inode, error) {
	value, ok := storedInode(r, ino)
	if !ok {
		return nil, wire.Gone
	}
	return decodeInode(ino, value)
}

func loadInode(r kv.Reader, ino uint64) (*inode, error) {
	n, err := loadAnyInode(r, ino)
	if err == nil && n.reclaiming {
		err = wire.Gone
	}
	return n, err
}

func (n *inode) store(tx *quota.Txn) {
	if n.links > 0 && (n.trashed() || n.reclaiming) || n.links > 1 && n.isDir() {
		invariant.Panicf("inode %d of mode %o has %d names (in the trash: %v; being freed: %v)", n.ino, n.mode, n.links, n.trashed(), n.reclaiming)
	}
	n.preserve(tx)
	n.restamp(tx)
	n.countExposure()
	if n.contents.Generation > 0 {
		kv.PutInode(tx, inodeKey(n.ino), n.encode())
	} else { // it has no head, and a Shadow could not read the key of a new inode
		tx.Put(inodeKey(n.ino), n.encode())
	}
	charge := n.charge()
	tx.Move(n.charged, charge)
	n.charged = charge
}

// touch sets the time of the last change to the inode. It must come before any
// other change to its times.
func (c *call) touch(n *inode) error {
	if n.isDir() {
		if err := c.checkNotHeld(n); err != nil {
			return err
		}
		a, err := loadActivity(c.r.Get, n.ino)
		if err != nil {
			return err
		}
		n.mtime, _ = a.times(n)
		n.revision++
	}
	n.ctime = c.now
	return c.mayContinue(n)
}

// activity is the part of a directory that changes whenever an entry does. It has
// a key of its own, so that finding one entry does not depend on the others. A
// directory without that key has never had an entry.
type activity struct {
	entries, subdirs uint64
	time             int64
	revision         uint64 // the inode's, at that time; if it has moved on, its own times are newer
	present          bool
	reserved         []reservation // nearly always none

	stamp  uint64 // see preserve.go
	births uint64 // names given since the stamp was set
}

// stampedActivity is the version of the format that has a stamp.
const stampedActivity = 2

func loadActivity(get func([]byte) ([]byte, bool), dir uint64) (activity, error) {
	value, ok := get(key(activityTable, dir, nil))
	if !ok {
		return activity{}, nil
	}
	return decodeActivity(value)
}

func decodeActivity(value []byte) (activity, error) {
	r, version := codec.NewReaderUpTo(stampedActivity, value)
	a := activity{entries: r.Uint(), subdirs: r.Uint(), time: r.Int(), revision: r.Uint(), present: true}
	if version == stampedActivity {
		a.stamp, a.births = r.Uint(), r.Uint()
	}
	for r.More() {
		a.reserved = append(a.reserved, reservation{r.Bytes(), r.Uint(), r.Int()})
	}
	return a, r.Close("directory")
}

func (a activity) store(tx kv.Txn, dir uint64) { tx.Put(key(activityTable, dir, nil), a.encode()) }

func (a activity) encode() []byte {
	w := codec.NewWriter(32).Uint(a.entries).Uint(a.subdirs).Int(a.time).Uint(a.revision)
	if a.stamp != 0 {
		w[0] = stampedActivity
		w = w.Uint(a.stamp).Uint(a.births)
	}
	for _, r := range a.reserved {
		w = w.Bytes(r.name).Uint(r.session).Int(r.made)
	}
	return w
}

func (a activity) times(dir *inode) (mtime, ctime int64) {
	if a.present && a.revision == dir.revision {
		return a.time, a.time
	}
	return dir.mtime, dir.ctime
}

// attr describes an inode to the caller. For a directory it reads the activity
// with get, which is Get, or Peek where the times may lag.
func (c *call) attr(n *inode, get func([]byte) ([]byte, bool)) (*wire.Attr, error) {
	attr := &wire.Attr{
		Ino: n.ino, Signature: c.signature(n.ino), Snapshot: c.snapshot.number(), Mode: n.mode, Uid: n.uid, Gid: n.gid,
		Nlink: n.links, Rdev: n.rdev, Atime: c.atimeOf(n, cmp.Or(c.listedDir, n.parent)), Mtime: n.mtime, Ctime: n.ctime,
		Size: n.contents.Size, Stored: n.contents.Stored, Generation: n.contents.Generation, Joined: n.joined,
		HasXattrs: n.hasXattrs || n.access != nil || n.defaults != nil, Digests: c.visibleDigests(n),
	}
	c.showFreeze(n, attr)
	switch n.kind() {
	case typeFile:
		if n.access != nil && len(n.access) <= mostShownEntries && attr.Snapshot == 0 && !c.who.Anonymous && c.env.Peer.Scopes == nil {
			attr.AccessAcl = n.access.Xattr()
		}
		var err error
		if attr.Era, err = c.era(n); err != nil {
			return nil, err
		}
	case typeSymlink:
		attr.Size = uint64(len(n.target))
	case typeDir:
		a, err := loadActivity(get, n.ino)
		if err != nil {
			return nil, err
		}
		if c.snapshot.lacksEntriesOf(n) { // and so its activity too
			a = activity{}
		}
		attr.Mtime, attr.Ctime = a.times(n)
		attr.Size, attr.Stored = directorySize, directorySize
		if n.links > 0 {
			attr.Nlink = uint32(min(2+a.subdirs, 1<<31-1))
		}
		if attr.Snapshot == wire.SnapshotList {
			return attr, c.describeList(attr)
		}
	}
	return attr, nil
}
