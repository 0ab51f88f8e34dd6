package namespace

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/meta/namespace/writers"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A tree is surveyed before it is frozen: for others' files, for work that clients have yet to commit, and for how open it is.
// That is done by reads, on any servers and many at once, and no server remembers how far it has come:
//
//  1. Each part of the tree has a secret tag, which only servers can work out.
//  2. A reply has the exclusive or of the tags of the parts that were asked for, and of those that are left of them.
//  3. Once none is left, each tag has come twice, but for that of the whole tree. The client has that only then.
//
// Any change to the tree ends the attempt, so every reply is about the same state.

// surveyedAtOnce is how many entries one request looks at.
const surveyedAtOnce = 2048

// A part is a directory's entries after some name, and all that is below those.
type part struct {
	attempt, dir uint64
	after        []byte
	depth        uint64
	anyOwner     bool // the caller owns its project
	reached      bool // the caller may learn its names
}

func (p part) encode() []byte {
	return codec.NewWriter(32 + len(p.after)).Uint(p.attempt).Ino(p.dir).Bytes(p.after).Uint(p.depth).Uint(flag(1, p.anyOwner) | flag(2, p.reached))
}

func (c *call) openPart(sealed []byte, attempt uint64) (part, error) {
	cursor, _ := c.env.Seal.OpenCursor(sealed)
	r := codec.NewReader(cursor)
	p := part{attempt: r.Uint(), dir: r.Ino(), after: r.Bytes(), depth: r.Uint()}
	flags := r.Uint()
	if p.anyOwner, p.reached = flags&1 != 0, flags&2 != 0; r.Close("part of a survey") != nil || p.attempt != attempt {
		return p, errAttemptEnded
	}
	return p, nil
}

func (c *call) wholeTree(s *snapshots.Snapshot, top *inode) part {
	return part{attempt: s.Number, dir: top.ino, anyOwner: c.ownsProjectOf(top), reached: true}
}

func (c *call) proofOf(p part) *wire.SurveyProof {
	tags := c.env.Seal.SurveyTags(p.encode())
	return &wire.SurveyProof{Freezable: tags[0], Public: tags[1], Bare: tags[2]}
}

// A survey is one request's share.
type survey struct {
	*call
	left         []part
	files        uint64
	public, bare bool
}

func (c *call) freezeSurvey(op *wire.FreezeSurvey) error {
	if len(op.GetParts()) > wire.MaxSurveyParts || c.ignoreHolds {
		return wire.Errorf(wire.Invalid, "a survey has at most %d parts, and must meet every hold", wire.MaxSurveyParts)
	}
	c.delegation = 0 // even the caller's own must end
	top, err := c.loadToFreeze(op.GetDir())
	if err != nil {
		return err
	}
	attempt, err := c.attemptAt(top)
	if err != nil {
		return err
	}
	s, proof := survey{call: c, public: true, bare: true}, new(wire.SurveyProof)
	if len(op.Parts) == 0 {
		s.left = append(s.left, c.wholeTree(attempt, top))
		s.note(top)
	}
	for _, sealed := range op.Parts {
		p, err := c.openPart(sealed, attempt.Number)
		if err != nil {
			return err
		}
		s.left = append(s.left, p)
	}
	for _, p := range s.left {
		proof.Add(c.proofOf(p))
	}
	for visits := uint64(0); len(s.left) > 0 && s.files+visits < surveyedAtOnce; visits++ {
		p := s.left[len(s.left)-1]
		s.left = s.left[:len(s.left)-1]
		if err := s.visit(p); err != nil {
			return err
		}
	}
	c.reply.Surveyed = &wire.Surveyed{Proof: proof, Files: s.files}
	for _, p := range s.left {
		proof.Add(c.proofOf(p))
		c.reply.Surveyed.Parts = append(c.reply.Surveyed.Parts, c.env.Seal.SealCursor(p.encode()))
	}
	proof.Public, proof.Bare = flag(proof.Public, s.public), flag(proof.Bare, s.bare)
	return nil
}

// visit checks some of a directory's entries, and leaves the rest of the part for later.
func (s *survey) visit(p part) error {
	dir, err := loadInode(s.r, p.dir)
	if err != nil {
		return err
	}
	if err := s.refuseIfLeased(dir, p.reached); err != nil {
		return err
	}
	below := p
	below.reached = p.reached && s.surelyPermits(dir, mayRead|mayExec)
	s.r.Scan(append(entryKey(p.dir, p.after), 0), entryKey(p.dir+1, nil), func(key, value []byte) bool {
		if err = s.check(below, key[keyHead:], value); err == nil && s.files >= surveyedAtOnce {
			p.after = bytes.Clone(key[keyHead:])
			s.left = append(s.left, p)
			return false
		}
		return err == nil
	})
	return err
}

// refuseIfLeased has the caller end a directory's hold or delegation, which commits what was answered under it.
func (s *survey) refuseIfLeased(dir *inode, reached bool) error {
	switch {
	case dir.heldBy == 0:
		return s.checkNotDelegated(dir)
	case reached:
		return s.refuseAsHeld(dir)
	}
	// The refusal would come with a handle signature. A hold ends by itself once it is idle.
	return wire.Errorf(wire.Busy, "files are being made in a directory that you cannot reach; wait until that has stopped")
}

func (s *survey) check(in part, name, entry []byte) error {
	var n inode
	ino, _, err := decodeEntry(entry)
	if err != nil || !n.glance(s.r, ino) {
		return cmp.Or(err, wire.Errorf(wire.Damaged, "an entry of directory %d leads nowhere", in.dir))
	}
	named := func() string {
		if !in.reached {
			return "a file in a directory that you cannot list"
		}
		return PathOf(s.r, in.dir, string(name))
	}
	if n.isTop() {
		in.anyOwner = s.owns(&n)
	}
	switch s.note(&n); {
	case !in.anyOwner && !s.owns(&n):
		return wire.Errorf(wire.NotPermitted, "%s belongs to another user; move it out, or ask the project's owner to freeze the tree", named())
	case n.kind() == typeFile && s.hasWriter(ino):
		return wire.Errorf(wire.Busy, "%s is open for writing; stop the program that has it", named())
	case !n.isDir():
	case in.depth == maxFrozenDepth:
		return wire.Errorf(wire.NameTooLong, "the tree is more than %d levels deep; freeze a part of it", maxFrozenDepth)
	default:
		in.dir, in.after, in.depth = ino, nil, in.depth+1
		s.left = append(s.left, in)
	}
	return nil
}

func (s *survey) hasWriter(ino uint64) bool {
	return slices.ContainsFunc(writers.Load(s.r, ino).Leases, func(l *writers.Lease) bool {
		session, found, err := loadSession(s.r, l.Session)
		return !l.Lapsed && (err != nil || found && session.state != SessionEnded)
	})
}

func (s *survey) note(n *inode) {
	s.files++
	s.bare = s.bare && !n.hasXattrs && n.access == nil && n.defaults == nil
	switch n.kind() {
	case typeFile:
		s.public = s.public && n.access == nil && n.mode&0o444 == 0o444
	case typeDir:
		s.public = s.public && n.access == nil && n.mode&(sticky|0o555) == 0o555
	case typeSymlink:
	default:
		s.public = false
	}
}
