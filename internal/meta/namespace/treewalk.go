package namespace

import (
	"bytes"
	"cmp"

	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Servers survey a tree for a client, with reads. Each request brings some parts of the tree, and its reply has what is left of
// them, sealed. So a client can keep many servers and cores at work, and none of them remembers how far it has come.

// surveyedAtOnce is how many directories and entries one request looks at.
const surveyedAtOnce = 2048

// A part is a directory's entries after some name, and all that is below those.
type part struct {
	attempt uint64 // the number of a freeze, or zero
	dir     uint64
	after   []byte
	// These are only for a freeze.
	depth    uint64
	anyOwner bool // the caller owns its project
	reached  bool // the caller may learn its names
}

// partMark tells a part from the other cursors that are sealed.
const partMark = "part of a tree"

func (p part) encode() []byte {
	w := codec.NewWriter(48 + len(p.after)).Bytes([]byte(partMark)).Uint(p.attempt).Ino(p.dir).Bytes(p.after)
	return w.Uint(p.depth).Uint(flag(1, p.anyOwner) | flag(2, p.reached))
}

// A treeWalk is one request's share of a survey.
type treeWalk struct {
	*call
	left  []part
	files uint64
}

// resume takes the parts that a request has brought.
func (w *treeWalk) resume(sealed [][]byte, attempt uint64) error {
	if len(sealed) > wire.MaxSurveyParts {
		return wire.Errorf(wire.Invalid, "a survey has at most %d parts", wire.MaxSurveyParts)
	}
	for _, one := range sealed {
		cursor, _ := w.env.Seal.OpenCursor(one)
		r := codec.NewReader(cursor)
		mark, p, flags := r.Bytes(), part{attempt: r.Uint(), dir: r.Ino(), after: r.Bytes(), depth: r.Uint()}, r.Uint()
		if r.Close(partMark) != nil || string(mark) != partMark || p.attempt != attempt {
			return wire.Errorf(wire.Changed, "the survey is not the one that was begun; begin again")
		}
		p.anyOwner, p.reached = flags&1 != 0, flags&2 != 0
		w.left = append(w.left, p)
	}
	return nil
}

// run visits parts until the request has done its share, and puts the rest in the reply.
func (w *treeWalk) run(visit func(part) error) error {
	for visits := uint64(0); len(w.left) > 0 && w.files+visits < surveyedAtOnce; visits++ {
		p := w.left[len(w.left)-1]
		w.left = w.left[:len(w.left)-1]
		if err := visit(p); err != nil {
			return err
		}
	}
	w.reply.Surveyed = &wire.Surveyed{Files: w.files}
	for _, p := range w.left {
		w.reply.Surveyed.Parts = append(w.reply.Surveyed.Parts, w.env.Seal.SealCursor(p.encode()))
	}
	return nil
}

// entries visits some of a part's entries, and leaves the others for later. The inode is good only during its visit.
func (w *treeWalk) entries(p part, visit func(name []byte, n *inode) error) (err error) {
	var n inode
	w.r.Scan(append(entryKey(p.dir, p.after), 0), entryKey(p.dir+1, nil), func(key, value []byte) bool {
		ino, _, damaged := decodeEntry(value)
		if damaged != nil || !n.glance(w.r, ino) {
			err = cmp.Or(damaged, wire.Errorf(wire.Damaged, "an entry of directory %d leads nowhere", p.dir))
			return false
		}
		err = visit(key[keyHead:], &n)
		if w.files++; w.files >= surveyedAtOnce {
			p.after = bytes.Clone(key[keyHead:])
			w.left = append(w.left, p)
		}
		return err == nil && w.files < surveyedAtOnce
	})
	return err
}
