package namespace

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/meta/namespace/writers"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A tree is surveyed before it is frozen: for others' files, for work that clients have yet to commit, and for how open it is.
// The client then proves that it has left out no part (treewalk.go):
//
//  1. Each part has a secret tag, which only servers can work out.
//  2. A reply has the exclusive or of the tags of the parts that were asked for, and of those that are left of them.
//  3. Once none is left, each tag has come twice, but for that of the whole tree. The client has that only then.
//
// Any change to the tree ends the attempt, so every reply is about the same state.

func (c *call) wholeTree(s *snapshots.Snapshot, top *inode) part {
	return part{attempt: s.Number, dir: top.ino, anyOwner: c.ownsProjectOf(top), reached: true}
}

func (c *call) proofOf(parts ...part) *wire.SurveyProof {
	proof := new(wire.SurveyProof)
	for _, p := range parts {
		tags := c.env.Seal.SurveyTags(p.encode())
		proof.Add(&wire.SurveyProof{Freezable: tags[0], Public: tags[1], Bare: tags[2]})
	}
	return proof
}

type freezeSurvey struct {
	treeWalk
	public, bare bool
}

func (c *call) freezeSurvey(op *wire.FreezeSurvey) error {
	if c.ignoreHolds {
		return wire.Errorf(wire.ReadOnly, "a client has work in the tree that cannot be committed just now")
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
	s := freezeSurvey{treeWalk{call: c}, true, true}
	if len(op.Parts) == 0 {
		s.left = append(s.left, c.wholeTree(attempt, top))
		s.note(top)
	}
	if err := s.resume(op.Parts, attempt.Number); err != nil {
		return err
	}
	proof := c.proofOf(s.left...)
	if err := s.run(s.visit); err != nil {
		return err
	}
	proof.Add(c.proofOf(s.left...))
	proof.Public, proof.Bare = flag(proof.Public, s.public), flag(proof.Bare, s.bare)
	c.reply.Surveyed.Proof = proof
	return nil
}

func (s *freezeSurvey) visit(p part) error {
	dir, err := loadInode(s.r, p.dir)
	if err != nil {
		return err
	}
	if err := s.refuseIfLeased(dir, p.reached); err != nil {
		return err
	}
	below := p
	below.reached = p.reached && s.surelyPermits(dir, mayRead|mayExec)
	return s.entries(p, func(name []byte, n *inode) error { return s.check(below, name, n) })
}

// refuseIfLeased has the caller end a directory's hold or delegation, which commits what was answered under it.
func (s *freezeSurvey) refuseIfLeased(dir *inode, reached bool) error {
	switch {
	case dir.heldBy == 0:
		return s.checkNotDelegated(dir)
	case reached:
		return s.refuseAsHeld(dir)
	}
	// The refusal would come with a handle signature. A hold ends by itself once it is idle.
	return wire.Errorf(wire.Busy, "files are being made in a directory that you cannot reach; wait until that has stopped")
}

func (s *freezeSurvey) check(in part, name []byte, n *inode) error {
	named := func() string {
		if !in.reached {
			return "a file in a directory that you cannot list"
		}
		return PathOf(s.r, in.dir, string(name))
	}
	if n.isTop() {
		in.anyOwner = s.owns(n)
	}
	switch s.note(n); {
	case !in.anyOwner && !s.owns(n):
		return wire.Errorf(wire.NotPermitted, "%s belongs to another user; move it out, or ask the project's owner to freeze the tree", named())
	case n.kind() == typeFile && s.hasWriter(n.ino):
		return wire.Errorf(wire.Busy, "%s is open for writing; stop the program that has it", named())
	case !n.isDir():
	case in.depth == maxFrozenDepth:
		return wire.Errorf(wire.NameTooLong, "the tree is more than %d levels deep; freeze a part of it", maxFrozenDepth)
	default:
		in.dir, in.after, in.depth = n.ino, nil, in.depth+1
		s.left = append(s.left, in)
	}
	return nil
}

func (s *freezeSurvey) hasWriter(ino uint64) bool {
	return slices.ContainsFunc(writers.Load(s.r, ino).Leases, func(l *writers.Lease) bool {
		session, found, err := loadSession(s.r, l.Session)
		return !l.Lapsed && (err != nil || found && session.state != SessionEnded)
	})
}

func (s *freezeSurvey) note(n *inode) {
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
