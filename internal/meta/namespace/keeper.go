package namespace

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
)

// A keeper says where a file's versions are kept, and how often. A file that has names in
// several projects counts in only one, but each of them has promised to keep its past.
type keeper struct {
	project uint64 // the one that keeps them longest, or zero if none keeps any
	spacing int64  // the shortest of any
}

func (c *call) keeperOf(n *inode) (k keeper, err error) {
	projects, err := c.projectsOf(n)
	if err != nil {
		return k, err
	}
	var longest int64
	for _, project := range projects {
		account, err := quota.Load(c.r.Get, quota.Project(project))
		if err != nil {
			return k, err
		}
		if account.VersionsSince == 0 {
			continue
		}
		if k.project == 0 || account.Retention > longest {
			k.project, longest = project, account.Retention
		}
		k.spacing = min(cmp.Or(k.spacing, spacing(account)), spacing(account))
	}
	return k, nil
}

// checkKeepersRoom holds a write to the limit of a project that will keep its bytes, and does not count them yet.
// No limit refuses the truncation that moves them there.
func (c *call) checkKeepersRoom(n *inode, k keeper, written uint64) error {
	if k.project == 0 || k.project == n.project {
		return nil
	}
	more := quota.Charge{Project: k.project, Usage: quota.Usage{Bytes: int64(min(written, math.MaxInt64))}}
	return more.Fits(c.r.Get, quota.Resize{}, c.env.Now)
}

// projectsOf returns the project that a file counts in, and then those of its names.
func (c *call) projectsOf(n *inode) (projects []uint64, err error) {
	add := func(project uint64) {
		if project != 0 && !slices.Contains(projects, project) {
			projects = append(projects, project)
		}
	}
	if add(n.project); n.links < 2 || c.shadow != nil {
		return projects, nil
	}
	for _, ino := range c.dirsOf(n) {
		dir, err := loadInode(c.r, ino)
		if err != nil {
			return nil, err
		}
		add(dir.project)
	}
	return projects, nil
}

// dirsOf returns the directories that have a file's names.
func (c *call) dirsOf(n *inode) []uint64 {
	dirs := []uint64{n.parent}
	if n.links > 1 {
		c.r.Scan(key(aliasTable, n.ino, nil), key(aliasTable, n.ino+1, nil), func(key, _ []byte) bool {
			dirs = append(dirs, binary.BigEndian.Uint64(key[keyHead:]))
			return true
		})
	}
	return slices.Compact(dirs)
}
