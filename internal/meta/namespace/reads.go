package namespace

import (
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A regular file shows the latest of these as its atime. The last two count only if they came after it was made, and after its atime was last set.
//
//   - The atime that it was given.
//   - Its first read on the last day on which it was read.
//   - The same for a directory above it, whose snapshot a mount has been inside.
//   - When the grid began to note reads, since nobody knows of those before.
//
// Reads are kept apart from the atime that was given, which is the one that snapshots show. So noting one is no change
// to the file: it keeps no image, recalls no callback, and leaves the ctime. See journal/551-the-day-of-last-reading.md.

// A reading is what an inode says of reads. It is zero if there has been none.
type reading struct {
	at  int64
	set bool // at is when a file's atime was last set, and there has been no read since
}

func (r reading) lastRead() int64 {
	if r.set {
		return 0
	}
	return r.at
}

// noting is what the whole grid says of reads.
type noting struct {
	begun    bool
	since    int64 // zero if the grid has always noted them
	anyTrees bool  // some directory has a reading
}

var notingKey = kv.ReadsTable.Key()

func loadNoting(get func([]byte) ([]byte, bool)) noting {
	value, found := get(notingKey)
	if !found {
		return noting{}
	}
	r := codec.NewReader(value)
	return noting{true, r.Int(), r.Uint() != 0}
}

func (g noting) store(tx kv.Txn) {
	tx.Put(notingKey, codec.NewWriter(12).Int(g.since).Uint(flag(1, g.anyTrees)))
}

// BeginNotingReads is for a grid that has retired protocol 7. It does nothing if that has been done.
func BeginNotingReads(tx kv.Txn, since int64) {
	if !loadNoting(tx.Get).begun {
		noting{since: since}.store(tx)
	}
}

// ReadsNotedSince returns what BeginNotingReads was given, or zero.
func ReadsNotedSince(r kv.Reader) int64 { return loadNoting(r.Get).since }

// readsAbove remembers, for one call, what holds for the files of the directory that it last asked about.
type readsAbove struct {
	noting
	asked      bool
	dir        uint64
	treesEntry int64 // the latest reading of that directory and those above it
}

// mayLag returns the way to read a key that only an atime depends on. No read waits for a commit on account of that.
func (c *call) mayLag() func([]byte) ([]byte, bool) {
	if c.tx != nil {
		return c.r.Get
	}
	return c.r.Peek
}

func (c *call) noting() noting {
	if !c.above.asked {
		c.above.asked, c.above.noting = true, loadNoting(c.mayLag())
	}
	return c.above.noting
}

// lastEntered returns the latest reading of a directory and those above it.
func (c *call) lastEntered(dir uint64) int64 {
	if !c.noting().anyTrees || c.above.dir == dir {
		return c.above.treesEntry
	}
	c.above.dir, c.above.treesEntry = dir, 0
	var n inode
	for range maxFrozenDepth + 1 {
		if value, found := c.mayLag()(inodeKey(dir)); !found || n.decode(dir, value) != nil {
			break
		}
		if c.above.treesEntry = max(c.above.treesEntry, n.reading.at); dir == wire.RootIno {
			break
		}
		dir = n.parent
	}
	return c.above.treesEntry
}

func (n *inode) ownAtime() int64 {
	if read := n.reading.lastRead(); read != 0 && n.kind() == typeFile {
		return max(n.atime, read)
	}
	return n.atime
}

// atimeOf returns the atime that an inode shows under its name in a directory.
func (c *call) atimeOf(n *inode, dir uint64) int64 {
	if c.snapshot != nil {
		return n.atime
	}
	own, known := n.ownAtime(), max(min(n.stamps.born, n.stamps.filled), n.reading.at)
	if n.kind() != typeFile || !wire.OnEarlierDay(own, c.now) || known == c.now { // so a new file reads no key for this
		return own
	}
	if shared := max(c.noting().since, c.lastEntered(dir)); shared > known && wire.OnEarlierDay(own, shared) {
		return shared
	}
	return own
}

// carryReads is for an inode that is leaving a directory or gaining a name, and would otherwise lose what holds below that.
func (c *call) carryReads(n *inode, from uint64) {
	if n.isDir() {
		n.reading.at = max(n.reading.at, c.lastEntered(from))
	} else if shown := c.atimeOf(n, from); shown != n.ownAtime() {
		n.reading = reading{at: shown}
	}
}

// restoreReads is for a file that has been given the atime of a snapshot's, which leaves out its reads.
func (c *call) restoreReads(n, then *inode) {
	if shown := c.atimeOf(then, then.parent); n.kind() == typeFile && shown > n.ownAtime() {
		n.reading = reading{at: shown}
	}
}

// noteAtimeSet has the atime that a file has just been given hide all reads so far.
func (c *call) noteAtimeSet(n *inode) {
	if n.kind() != typeFile {
		return
	}
	if n.reading = (reading{}); c.now > min(n.stamps.born, n.stamps.filled) && c.noting().begun {
		n.reading = reading{at: c.now, set: true}
	}
}

// A Reading is a read of a file, or of all that is below a directory.
type Reading struct {
	ino uint64
	at  int64
}

func (r Reading) isNewsTo(n *inode) bool {
	if n.isDir() {
		return wire.OnEarlierDay(n.reading.at, r.at)
	}
	return n.kind() == typeFile && r.at > n.reading.at && wire.OnEarlierDay(n.ownAtime(), r.at)
}

// NewReadings returns those of a report that the peer has proved, and that would move an atime.
func NewReadings(r kv.Reader, env Env, op *wire.NoteReads) (found []Reading) {
	if !loadNoting(r.Get).begun {
		return nil
	}
	var n inode
	add := func(ino uint64, nanosAgo int64, isTree bool) {
		read := Reading{ino, env.Now - min(max(nanosAgo, 0), env.Now)}
		if n.glance(r, ino) && n.isDir() == isTree && read.isNewsTo(&n) {
			found = append(found, read)
		}
	}
	for _, f := range op.GetFiles() {
		if wasOpened(r, env, &wire.Hold{Ino: f.GetIno(), OpenProof: f.GetOpenProof()}) {
			add(f.Ino, f.NanosAgo, false)
		}
	}
	c := call{r: r, env: env, holder: env.Peer.Holder()}
	for _, tree := range op.GetTrees() {
		if tree.GetInside() == nil || tree.Inside.Snapshot == wire.SnapshotList {
			continue
		}
		if s, err := c.snapshotOf(tree.Inside); err == nil && snapshots.IsFreeze(s.Project) {
			add(s.Freeze.Top, tree.NanosAgo, true)
		} else if err == nil {
			add(s.Project, tree.NanosAgo, true)
		}
	}
	return found
}

// NoteReadings stores them. It returns the files' new atimes, by the subjects under which clients may have cached the old ones.
func NoteReadings(tx kv.Txn, readings []Reading) map[wire.Subject][]*wire.NotedRead {
	noted := map[wire.Subject][]*wire.NotedRead{}
	var n inode
	for _, read := range readings {
		if !n.glance(tx, read.ino) || !read.isNewsTo(&n) {
			continue
		}
		n.reading = reading{at: read.at}
		kv.PutInode(tx, inodeKey(n.ino), n.encode())
		if n.isDir() {
			if g := loadNoting(tx.Get); !g.anyTrees {
				noting{since: g.since, anyTrees: true}.store(tx)
			}
			continue
		}
		word, own := &wire.NotedRead{Ino: n.ino, Atime: read.at, Ctime: n.ctime}, wire.InodeSubject(n.ino)
		if s, named := n.subject(); named && s != own {
			noted[s] = append(noted[s], word)
		}
		noted[own] = append(noted[own], word)
	}
	return noted
}
