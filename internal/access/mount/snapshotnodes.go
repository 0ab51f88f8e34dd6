package mount

import (
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// snapshotBit, beside pastBit, marks the node ids of snapshots.
const snapshotBit = 1 << 62

func inSnapshot(node uint64) bool { return node&(pastBit|snapshotBit) == pastBit|snapshotBit }

// A snapshotNode is a file of a snapshot that the kernel knows, or a wire.SnapshotsDir. All names of a file share one.
type snapshotNode struct {
	frozenFlag
	id  uint64
	key snapshotKey
	of  *knownSnapshot // nil for a wire.SnapshotsDir

	found        atomic.Pointer[wire.Attr]     // by the last look-up
	foundAt      atomic.Pointer[snapshotPlace] // likewise; nil for a wire.SnapshotsDir
	parentNumber atomic.Uint64                 // the st_ino of a directory's ".."
	plantedFor   userSet                       // as in node
	lookups      uint64                        // guarded by the table's lock
}

func (n *snapshotNode) ref() *wire.Ref { return n.found.Load().Ref() }

type snapshotPlace struct {
	dir  *snapshotNode
	name string
}

// lineage returns the directories above the node in its snapshot.
func (n *snapshotNode) lineage() (dirs files.Lineage) {
	for i, at := 0, n.foundAt.Load(); i < len(dirs) && at != nil && !at.dir.isList(); i, at = i+1, at.dir.foundAt.Load() {
		dirs[i] = at.dir.ref()
	}
	return dirs
}

// isList reports whether the node is a wire.SnapshotsDir, which alone can change.
func (n *snapshotNode) isList() bool { return n.key.snapshot == wire.SnapshotList }

// isStale reports whether the node's last look-up was possibly stale, or the last path into its snapshot. The kernel may have spared the steps between.
func (n *snapshotNode) isStale() bool { return n.stale.Load() || n.of != nil && n.of.stalePath.Load() }

// kind returns that of a reply that has the node's attributes.
func (n *snapshotNode) kind() kernelcache.Kind {
	if n.isList() || n.isStale() {
		return kernelcache.Past
	}
	return kernelcache.Snapshot
}

// A knownSnapshot is one of which the kernel has some nodes.
type knownSnapshot struct {
	loan      *kernelcache.Loan
	stalePath atomic.Bool
	immutable atomic.Bool // it is that of an immutable tree, which may have been thawed
	nodes     int         // guarded by the table's lock

	// These are for entered.go.
	first             *snapshotNode
	opens             atomic.Int64 // of its files
	entered, reported atomic.Int64 // when it first was, on the last day that it was; and when that was last reported
}

// snapshotKey is all that tells one snapshotNode from another.
type snapshotKey struct {
	top, snapshot, ino uint64
	// The kernel keeps a file's pages for as long as its node. A possibly stale answer may be of a
	// snapshot that was never committed, and whose number has been given again.
	generation uint64
	ctime      int64
	user       uint32 // of a FIFO or a socket that is not to be shared
}

type snapshotTable struct {
	mu     sync.Mutex
	byKey  map[snapshotKey]*snapshotNode
	byID   map[uint64]*snapshotNode
	known  map[uint64]*knownSnapshot // by number
	lastID uint64
}

func (t *snapshotTable) get(id uint64) *snapshotNode {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byID[id]
}

// of returns the nodes of one snapshot.
func (t *snapshotTable) of(snapshot uint64) (dirs, others []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, n := range t.byID {
		switch {
		case n.key.snapshot != snapshot:
		case n.found.Load().Mode&syscall.S_IFMT == syscall.S_IFDIR:
			dirs = append(dirs, id)
		default:
			others = append(others, id)
		}
	}
	return dirs, others
}

// remember counts one more reference by the kernel, to a file that was reached through a project's top.
// A snapshot's first node is its top. Nodes that are for different users are apart.
func (t *snapshotTable) remember(top uint64, a *wire.Attr, user uint32, newLoan func(top *wire.Ref) *kernelcache.Loan) *snapshotNode {
	key := snapshotKey{top: top, snapshot: a.Snapshot, ino: a.Ino, user: user}
	if a.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		key.generation, key.ctime = a.Generation, a.Ctime
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byKey == nil {
		t.byKey, t.byID, t.known = map[snapshotKey]*snapshotNode{}, map[uint64]*snapshotNode{}, map[uint64]*knownSnapshot{}
	}
	n := t.byKey[key]
	if n == nil {
		t.lastID++
		n = &snapshotNode{id: pastBit | snapshotBit | t.lastID, key: key}
		t.byKey[key], t.byID[n.id] = n, n
		if !n.isList() {
			if t.known[a.Snapshot] == nil {
				t.known[a.Snapshot] = &knownSnapshot{loan: newLoan(a.Ref()), first: n}
			}
			n.of = t.known[a.Snapshot]
			n.of.nodes++
		}
	}
	n.lookups++
	n.found.Store(a)
	return n
}

// makeRoot gives a node the id of the mount's root, by which the kernel knows it for good.
func (t *snapshotTable) makeRoot(n *snapshotNode) {
	delete(t.byID, n.id)
	n.id, n.lookups = wire.RootIno, math.MaxInt64
	t.byID[n.id] = n
}

func (t *snapshotTable) forget(id, lookups uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := t.byID[id]; n != nil && n.lookups > lookups {
		n.lookups -= lookups
	} else if n != nil {
		delete(t.byID, id)
		delete(t.byKey, n.key)
		if n.of == nil {
			return
		}
		if n.of.nodes--; n.of.nodes == 0 {
			delete(t.known, n.key.snapshot)
		}
	}
}
