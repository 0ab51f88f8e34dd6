package namespace

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Limits on names and directories.
const (
	MaxName    = wire.MaxName
	MaxTarget  = 4095  // bytes in a symbolic link
	MaxLinks   = 65000 // names of one file
	MaxPage    = 1024  // entries in one ReadDir, but see wire.MaxNames
	maxLookup  = 2048  // names in one Lookup: all that fit in PATH_MAX
	maxClimbed = 16384 // ancestors that a rename or a report will look at
)

func checkName(name []byte) error {
	switch {
	case len(name) == 0:
		return wire.NotFound
	case len(name) > MaxName:
		return wire.NameTooLong
	case bytes.IndexByte(name, '/') >= 0 || bytes.IndexByte(name, 0) >= 0:
		return wire.Errorf(wire.Invalid, "a name cannot contain a slash or a zero byte")
	}
	return nil
}

func isDots(name []byte) bool { return string(name) == "." || string(name) == ".." }

func decodeEntry(value []byte) (ino uint64, kind uint32, err error) {
	ino, kind, _, err = decodeStampedEntry(value)
	return ino, kind, err
}

func decodeStampedEntry(value []byte) (ino uint64, kind uint32, stamp uint64, err error) {
	r := codec.NewReader(value)
	if ino, kind = r.Ino(), r.Uint32()<<12; r.More() {
		stamp = r.Uint()
	}
	return ino, kind, stamp, r.Close("directory entry")
}

// search returns what a name means in dir, or nil if it means nothing.
func (c *call) search(dir *inode, name []byte) (*inode, error) {
	if !dir.isDir() {
		return nil, wire.NotDirectory
	}
	if err := c.require(dir, mayExec); err != nil {
		return nil, err
	}
	if err := checkName(name); err != nil {
		return nil, err
	}
	switch {
	case string(name) == ".":
		return dir, nil
	case dir.links == 0:
		return nil, wire.NotFound
	case string(name) == "..":
		c.rests.on(wire.InodeSubject(dir.parent))
		return c.loadCurrent(dir.parent)
	case c.snapshot.lacksEntriesOf(dir):
		return nil, errNested
	}
	value, ok := c.r.Get(entryKey(dir.ino, name))
	if !ok {
		return nil, c.seeAbsence(dir, name)
	}
	ino, _, err := decodeEntry(value)
	if err != nil {
		return nil, err
	}
	n, err := loadInode(c.r, ino)
	if err != nil {
		return nil, err
	}
	c.rests.onInode(n) // which is written whenever it loses a name
	c.passDelegated(n)
	return n, c.seeFile(n)
}

// A place is a name in a directory that the caller may search.
type place struct {
	dir  *inode
	name []byte
	file *inode // nil if the name is free
}

func (c *call) find(ref *wire.Ref, name []byte) (place, error) {
	dir, err := c.load(ref)
	if err != nil {
		return place{}, err
	}
	file, err := c.search(dir, name)
	if err == nil && file != nil && file.isDir() {
		err = c.checkNotDelegated(file)
	}
	return place{dir, name, file}, err
}

func (c *call) lookup(op *wire.Lookup) error {
	if len(op.GetNames()) > maxLookup {
		return wire.NameTooLong
	}
	n, err := c.load(op.GetDir())
	if err != nil {
		return err
	}
	_, err = c.follow(n, op.Names, op.Open)
	return err
}

// follow answers a look-up of some names from n. If they lead out of a snapshot, it returns those that are left instead.
func (c *call) follow(n *inode, names [][]byte, open bool) (left [][]byte, err error) {
	for i, name := range names {
		dir := n
		if c.leavesSnapshot(dir, name) {
			return names[i:], c.require(dir, mayExec)
		}
		if i > 0 {
			if err := c.checkNotDelegated(dir); err != nil {
				return nil, err
			}
		}
		if c.leadsToSnapshots(dir, name) {
			if err := c.mayEnterSnapshots(dir); err != nil {
				return nil, err
			}
			c.reply.Resolved++
			return nil, c.lookupInSnapshots(dir, &wire.Ref{Ino: dir.ino, Snapshot: wire.SnapshotList}, names[i+1:], open)
		}
		if n, err = c.search(dir, name); err != nil {
			return nil, err
		}
		if n == nil {
			return nil, wire.NotFound
		}
		c.reply.Resolved++
		if n.kind() == typeSymlink {
			break
		}
	}
	c.reply.Attr, err = c.attr(n, c.r.Peek)
	if err == nil && open && n.kind() == typeFile && c.scopeRights(n.ino)&mayRead != 0 {
		if opened := c.tryOpen(n); opened != nil {
			opened.Resolved = c.reply.Resolved
			c.reply = opened
		}
	}
	return nil, err
}

// tryOpen returns what an Open for reading would reply, if that would surely succeed, and be the last word.
func (c *call) tryOpen(n *inode) *wire.Reply {
	opening := *c
	opening.reply = new(wire.Reply)
	if c.isBeingWritten(n) || opening.unlessGuessed(opening.openInode(n, &wire.Open{Read: true})) != nil {
		return nil
	}
	return opening.reply
}

// attach gives n a free name. The caller stores n.
func (c *call) attach(n, dir *inode, name []byte) error {
	if err := c.noteReroute(n); err != nil {
		return err
	}
	if wire.IsSnapshotsDir(name) && dir.isTop() {
		return wire.Errorf(wire.Exists, "in a project's top, %s leads to its snapshots; choose another name", name)
	}
	if dir.heldBy != 0 {
		c.madeUnderHold = dir.ino
	}
	if n.preserve(c.tx); n.links > 0 {
		c.carryReads(n, n.parent)
	}
	keepers := dir.ownKeepers(c.tx, nil)
	c.tx.Put(entryKey(dir.ino, name), withStamp(codec.NewWriter(16).Ino(n.ino).Uint32(n.kind()>>12), keepers.Stamp()))
	n.links++
	n.guarded.moved = n.guarded.moved || n.parent != dir.ino
	if n.misplacedIn(dir) {
		if err := n.adoptInto(c.tx, dir.project, c.env.Now); err != nil {
			return err
		}
	}
	if n.links == 1 {
		n.parent, n.name, n.stamps.named = dir.ino, name, c.now
	} else {
		c.tx.Put(aliasKey(n.ino, dir.ino, name), withStamp(codec.NewWriter(16).Int(c.now), keepers.Stamp()))
	}
	return c.count(place{dir, name, n}, +1, keepers)
}

// detach takes a name from the file that has it, for a move or for good. The caller stores the file.
func (c *call) detach(p place, why ending) error {
	n := p.file
	if n.links == 0 {
		invariant.Panicf("inode %d has a name in directory %d, and counts none", n.ino, p.dir.ino)
	}
	if err := c.keepEntry(p, why); err != nil {
		return err
	}
	n.preserve(c.tx)
	c.carryReads(n, p.dir.ino)
	if n.isDir() {
		if err := c.carryFreezes(n, why); err != nil {
			return err
		}
	}
	keepers := p.dir.ownKeepers(c.tx, nil)
	deleteStamped(c.tx, entryKey(p.dir.ino, p.name), keepers)
	if n.links--; n.links > 0 {
		n.forgetArrival(c.tx, p.dir.ino, p.name)
	}
	switch {
	case n.links == 0:
	case n.parent != p.dir.ino || !bytes.Equal(n.name, p.name):
		deleteStamped(c.tx, aliasKey(n.ino, p.dir.ino, p.name), keepers)
	default: // another name takes its place in the inode
		c.r.Scan(key(aliasTable, n.ino, nil), key(aliasTable, n.ino+1, nil), func(key, value []byte) bool {
			n.parent, n.name = binary.BigEndian.Uint64(key[keyHead:]), bytes.Clone(key[keyHead+8:])
			n.stamps.named = decodeNamed(value)
			return false
		})
		deleteAlias(c.tx, n.ino, n.parent, n.name)
	}
	if err := c.touch(n); err != nil {
		return err
	}
	return c.count(p, -1, keepers)
}

// count records that a directory has gained or lost a name.
func (c *call) count(p place, delta int, keepers snapshots.Keepers) error {
	dir, revision, stamp, name, isDir := p.dir.ino, p.dir.revision, p.dir.imaging.stamp, p.name, p.file.isDir()
	return kv.Add(c.tx, func(tx kv.Txn) error {
		a, err := loadActivityToChange(tx, dir, stamp, keepers)
		if err == nil && delta > 0 {
			a.noteBirth(tx, dir, name)
			err = c.takeReserved(&a, name)
		}
		if err != nil {
			return err
		}
		// A count that is too low would let a directory be removed with files in it.
		if delta < 0 && (a.entries == 0 || isDir && a.subdirs == 0) {
			invariant.Panicf("directory %d is losing a name, and counts %d with %d directories", dir, a.entries, a.subdirs)
		}
		a.entries += uint64(delta)
		if isDir {
			a.subdirs += uint64(delta)
		}
		now := c.now
		if c.env.Early && a.revision == revision && a.time >= now && a.time-now < 2*int64(MaxEarly) {
			now = a.time + 1 // tools tell that a directory has changed by the rise of its time
		}
		a.time, a.revision = now, revision
		a.store(tx, dir)
		return nil
	})
}

// Path returns one of an inode's names, for reports.
func Path(r kv.Reader, ino uint64) string {
	var names [][]byte
	prefix, suffix := "/", ""
	for ino != wire.RootIno {
		n, err := loadAnyInode(r, ino)
		if err != nil || n.reclaiming && !n.parked || len(names) == maxClimbed {
			prefix = "?/"
			break
		}
		if n.links == 0 {
			suffix = " (deleted)"
		}
		names, ino = append(names, n.name), n.parent
	}
	slices.Reverse(names)
	return prefix + string(bytes.Join(names, []byte("/"))) + suffix
}
