package namespace

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A walk visits a tree in order of name, each directory before its entries, over any number of requests.
// Diffs and restores are both walks.
type walk struct {
	// at is the names that lead from the walk's root to what is being visited. Once the walk has paused, it is where to resume.
	at     [][]byte
	resume [][]byte // what is left of the way down to where the last request paused
	budget int      // of visits
}

const (
	namesAtOnce = 128
	maxWalked   = 2048 // levels
)

var (
	errPaused  = errors.New("the walk has used up its budget")
	errTooDeep = wire.Errorf(wire.NameTooLong, "the tree is more than %d levels deep", maxWalked)
)

// arrive comes before each visit. It reports false for a directory that is only being passed on the way down.
func (w *walk) arrive() (fresh bool, err error) {
	if len(w.resume) > 0 {
		return false, nil
	}
	if w.budget--; w.budget < 0 {
		return false, errPaused
	}
	return true, nil
}

// A lister returns some names in order, from one on, and where to go on from, or nil.
type lister func(from []byte) (names [][]byte, next []byte)

// descend visits the names of one directory.
func (w *walk) descend(list lister, visit func(name []byte) error) error {
	from, depth := []byte{}, len(w.at)
	if depth == maxWalked {
		return errTooDeep
	}
	if len(w.resume) > 0 {
		from, w.resume = w.resume[0], w.resume[1:]
	}
	for from != nil {
		names, next := list(from)
		if len(names) == 0 || !bytes.Equal(names[0], from) {
			w.resume = nil
		}
		for _, name := range names {
			w.at = append(w.at[:depth], name)
			if err := visit(name); err != nil {
				return err
			}
			w.resume = nil
		}
		if from = next; from != nil {
			w.at = append(w.at[:depth], from)
			if _, err := w.arrive(); err != nil {
				return err
			}
		}
	}
	w.at = w.at[:depth]
	return nil
}

func appendNames(w codec.Writer, names [][]byte) codec.Writer {
	for _, name := range names {
		w = w.Bytes(name)
	}
	return w
}

func readNames(r *codec.Reader) (names [][]byte) {
	for r.More() {
		names = append(names, r.Bytes())
	}
	return names
}

// names lists the entries of a directory, or the aliases of a file, whose stamps are at least the given one.
func (s *snapshotReader) names(table byte, ino, leastStamp uint64) lister {
	return func(from []byte) (names [][]byte, next []byte) {
		var read int
		s.Scan(key(table, ino, from), key(table, ino+1, nil), func(key, value []byte) bool {
			if read++; read > namesAtOnce {
				next = bytes.Clone(key[keyHead:])
			} else if stamp, _ := stampOf(key, value); stamp >= leastStamp {
				names = append(names, bytes.Clone(key[keyHead:]))
			}
			return next == nil
		})
		return names, next
	}
}

// hasEntriesOf reports whether n, which may be nil, is a directory whose entries the snapshot shows.
func (s *snapshotReader) hasEntriesOf(n *inode) bool {
	return n != nil && n.isDir() && !s.lacksEntriesOf(n)
}

// child returns the inode that had a name, or nil.
func (s *snapshotReader) child(dir *inode, name []byte) *inode {
	if !s.hasEntriesOf(dir) {
		return nil
	}
	value, _ := s.Find(entryKey(dir.ino, name))
	if value == nil {
		return nil
	}
	ino, _, err := decodeEntry(value)
	n, _ := s.inode(ino)
	if n == nil {
		s.Err = cmp.Or(s.Err, err, error(wire.Errorf(wire.Damaged, "a snapshot names inode %d, and lacks it", ino)))
	}
	return n
}

// xattrsOf returns the lasting ones of an inode that the snapshot shows.
func (s *snapshotReader) xattrsOf(n *inode) xattrs {
	if !n.hasXattrs {
		return nil
	}
	_, stored := s.inode(n.ino)
	x, err := lastingXattrs(stored())
	s.Err = cmp.Or(s.Err, err)
	return x
}

// sameAttrs compares what a user can set, apart from contents, extended attributes and a directory's times.
func sameAttrs(a, b *inode) bool {
	return a.mode == b.mode && a.uid == b.uid && a.gid == b.gid && (a.isDir() || a.mtime == b.mtime) &&
		slices.Equal(a.access, b.access) && slices.Equal(a.defaults, b.defaults)
}

func joinPath(dir string, name []byte) string {
	if dir == "." {
		return string(name)
	}
	return dir + "/" + string(name)
}
