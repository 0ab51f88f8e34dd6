package namespace

import (
	"errors"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// An ageSurvey adds up files by their last use. It ends no hold or delegation, as a report need not have the last second's files.
type ageSurvey struct {
	treeWalk
	now  int64
	sums map[ageClass]*wire.Ages_Sum
}

type ageClass struct {
	project    uint64
	uid, class uint32
	linked     uint64
}

func (c *call) ageSurvey(op *wire.AgeSurvey) error {
	if err := c.checkSignature(op.GetDir()); err != nil {
		return err
	}
	top, err := loadInode(c.r, op.Dir.Ino)
	switch {
	case err != nil:
		return err
	case !c.noting().begun:
		return wire.Errorf(wire.NotSupported, "the grid does not note reads until its upgrade is finished; ask its administrator to run `twinfs finish-upgrade`")
	}
	if c.reply.Ages = (&wire.Ages{Since: c.noting().since, Projects: map[uint64][]byte{}}); op.OnlySince {
		return nil
	}
	s := ageSurvey{treeWalk{call: c}, op.Now, map[ageClass]*wire.Ages_Sum{}}
	if len(op.Parts) == 0 {
		s.add(top, top.parent, top.project)
	}
	if err := s.resume(op.Parts, 0); err != nil {
		return err
	}
	return s.run(s.visit)
}

func (s *ageSurvey) visit(p part) error {
	dir, err := loadInode(s.r, p.dir)
	switch {
	case errors.Is(err, wire.Gone):
		return nil
	case err != nil:
		return err
	case !s.permits(dir, mayRead|mayExec):
		s.reply.Ages.Unreadable++
		return nil
	}
	return s.entries(p, func(_ []byte, n *inode) error {
		s.add(n, dir.ino, dir.project)
		return nil
	})
}

func (s *ageSurvey) add(n *inode, dir, project uint64) {
	if n.isDir() {
		s.left = append(s.left, part{dir: n.ino})
	}
	if n.kind() != typeFile {
		return
	}
	of, used := ageClass{project: project, uid: n.uid, linked: flag(n.ino, n.links > 1)}, max(s.atimeOf(n, dir), n.mtime)
	for _, limit := range wire.AgeLimits {
		if used <= s.now-int64(limit) {
			of.class++
		}
	}
	sum, ages := s.sums[of], s.reply.Ages
	if sum == nil {
		sum = &wire.Ages_Sum{Project: project, Uid: of.uid, Class: of.class, Linked: of.linked}
		s.sums[of], ages.Sums = sum, append(ages.Sums, sum)
		if _, known := ages.Projects[project]; !known && project != 0 {
			ages.Projects[project] = []byte(PathOf(s.r, project, ""))
		}
	} else if of.linked != 0 {
		return
	}
	sum.Bytes, sum.Files = sum.Bytes+n.contents.Stored, sum.Files+1
}
