package mount

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"
	"syscall"

	"github.com/twinfs/twinfs/internal/client/history"
)

// pastBit marks the node ids of the past. No inode's number has it.
const pastBit = 1 << 63

// A view says what a directory of the past lists.
type view int

const (
	viewLabels  view = iota // all that the directory's names once had, and a hidden "@TIME" for any time
	viewMoment              // what the directory held at one time
	viewDeleted             // what was last deleted from a directory that is itself deleted
)

// A pastNode is something of the past that the kernel knows. What it shows never changes.
type pastNode struct {
	id, parent uint64
	// The st_ino of it and of its parent. Unlike the node ids, they are the same on every mount.
	number, parentNumber uint64
	found
	frozenFlag

	lookups uint64 // guarded by the table's lock
}

// lacksXattrs spares ls and cp a question about every file.
func (n *pastNode) lacksXattrs() bool { return n.Entry != nil && !n.Entry.Attr.HasXattrs }

// live returns the inode as it is now, for the questions that are put to that.
func (n *pastNode) live() *node { return detachedNode(n.Attr) }

// pastKey is all that tells one pastNode from another.
type pastKey struct {
	parent, ino, generation uint64
	size                    uint64 // of a regular file: a flagged generation's number may be given again
	version                 int64
	name                    string
}

func keyOfPast(parent uint64, name string, f history.File) pastKey {
	key := pastKey{parent: parent, ino: f.Attr.GetIno(), generation: f.Attr.GetGeneration(), version: f.Version, name: name}
	if f.Attr.GetMode()&syscall.S_IFMT == syscall.S_IFREG {
		key.size = f.Attr.Size
	}
	return key
}

// hash is the same every time, and is no inode's number, so cp does not take a version for its file.
// Tools narrow an st_ino, so all of its bits must be as good as random.
func (k pastKey) hash() uint64 {
	sum := sha256.Sum256(fmt.Append(nil, k))
	return binary.BigEndian.Uint64(sum[:]) | pastBit
}

// pastTable holds a pastNode from its first look-up until the kernel forgets it.
type pastTable struct {
	mu    sync.Mutex
	byKey map[pastKey]*pastNode
	keys  map[uint64]pastKey // by id
}

func (t *pastTable) get(id uint64) *pastNode {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byKey[t.keys[id]]
}

// remember counts one more reference by the kernel, to n or to its equal.
func (t *pastTable) remember(name string, n *pastNode) *pastNode {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := keyOfPast(n.parent, name, n.File)
	if known := t.byKey[key]; known != nil {
		known.lookups++
		return known
	}
	if t.byKey == nil {
		t.byKey, t.keys = map[pastKey]*pastNode{}, map[uint64]pastKey{}
	}
	for n.id = key.hash() &^ snapshotBit; t.keys[n.id] != (pastKey{}); {
		n.id = (n.id+1)&^snapshotBit | pastBit
	}
	n.number = keyOfPast(n.parentNumber, name, n.File).hash()
	n.lookups, t.byKey[key], t.keys[n.id] = 1, n, key
	return n
}

func (t *pastTable) forget(id, lookups uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := t.keys[id]
	n := t.byKey[key]
	if n == nil {
		return
	}
	if n.lookups -= min(lookups, n.lookups); n.lookups == 0 {
		delete(t.byKey, key)
		delete(t.keys, id)
	}
}
