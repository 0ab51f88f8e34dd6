package namespace

import (
	"bytes"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Vouched is the contents that a change's success would confirm. The primary holds the answer back until they are safe.
// See journal/331-one-gate-for-confirmations.md.
type Vouched struct {
	// Files are those that it gave contents, or a name where they had none, and the file of an fsync.
	Files []uint64
	// Project is one of which it took a snapshot, or zero.
	Project  uint64
	snapshot uint64 // that one's number
	// Altered are files with only another name or attributes. They confirm nothing, but their marks follow the change.
	Altered []uint64
	moved   []uint64 // directories, below which the marks do likewise

	sites wire.Sites // that were in sync when the rules ran
	short bool       // some of it was not known to be safe even then
}

// Safe reports whether the rules have found all of it safe for the sites that are now in sync.
func (v *Vouched) Safe(now wire.Sites) bool {
	return !v.short && (now == v.sites || len(v.Files) == 0 && v.Project == 0)
}

// MarksAreBehind reports whether a site has been dropped which the marks of the Altered files take to have the change.
func (v *Vouched) MarksAreBehind(now wire.Sites) bool {
	return len(v.Altered)+len(v.moved) > 0 && v.sites&^now != 0
}

func (env *Env) report(v Vouched) {
	if env.Vouched != nil {
		v.sites = env.Sites
		*env.Vouched = v
	}
}

// vouchForWrites goes by the inodes that the change wrote, so that no rule can forget to say.
func (c *call) vouchForWrites(before kv.Reader, req *wire.Request, o *outcome) error {
	if req.GetSave().GetBackground() { // nobody is told of it
		return nil
	}
	v := &c.claims.vouched
	for key := range c.tx.Writes {
		var was, is inode
		if key[0] != inodeTable || !is.glance(c.r, idOf(key)) {
			continue
		}
		if is.isDir() && is.links > 0 && was.glance(before, is.ino) && (was.parent != is.parent || !bytes.Equal(was.name, is.name)) {
			v.moved = append(v.moved, is.ino)
		}
		if is.kind() != typeFile || is.contents.Generation == 0 {
			continue
		}
		made := is.ino == o.ino && o.show&showCreated != 0
		if made || !was.glance(before, is.ino) || was.contents.Generation != is.contents.Generation {
			v.Files = append(v.Files, is.ino) // the catalog makes no generation that is not safe
			continue
		}
		if was.links == 0 && is.links > 0 {
			c.vouchFor(&is)
		}
		if is.links > 0 && (was.ctime != is.ctime || was.links != is.links || was.parent != is.parent || !bytes.Equal(was.name, is.name)) {
			v.Altered = append(v.Altered, is.ino)
		}
	}
	slices.Sort(v.Files)
	v.Files = slices.Compact(v.Files)
	c.rememberVouched(o)
	return v.NoteAltered(c.tx, c.env.Env)
}

// vouchForConfirmed is for an fsync or a close with nothing to save. One that follows
// a save in the background is that save to its caller, so the file is marked as after one.
func (c *call) vouchForConfirmed(n *inode, op *wire.Save) {
	v := &c.claims.vouched
	if v.Files = append(v.Files, n.ino); op.AskStores {
		v.Altered = append(v.Altered, n.ino)
	}
}

// vouchFor is for contents that the catalog has not judged in this call.
func (c *call) vouchFor(n *inode) {
	v := &c.claims.vouched
	v.Files = append(v.Files, n.ino)
	v.short = v.short || catalog.Confirm(c.r, c.env.Env, n.ino, n.contents) != nil
}

// vouchForProject is for a new snapshot. In an outage nothing counts the older files that are on one machine.
func (c *call) vouchForProject(s *snapshots.Snapshot) {
	v := &c.claims.vouched
	v.Project, v.snapshot, v.short = s.Project, s.Number, c.env.Sites != wire.BothSites || catalog.AnySingleSite(c.r)
}

// rememberVouched lets a retry vouch for the same.
func (c *call) rememberVouched(o *outcome) {
	switch v := &c.claims.vouched; {
	case v.Project != 0:
		o.show |= vouchesForProject
	case len(v.Files) == 1 && v.Files[0] == o.ino && o.show&showAttr != 0:
		o.show |= vouchesForFile
	case len(v.Files) > 0:
		o.show, o.vouched = o.show|vouchesForList, v.Files
	}
}

// vouchAgain is for a retry. The first attempt may never have got past the primary's wait, or have been made for other sites.
func (c *call) vouchAgain(o outcome, req *wire.Request) {
	if o.show&vouchesForProject != 0 {
		op := req.GetSnapshotChange()
		if s, err := snapshots.ByName(c.r, op.GetDir().GetIno(), op.GetName()); err == nil { // it may have been deleted since
			c.vouchForProject(s)
		}
	}
	files := o.vouched
	if o.show&vouchesForFile != 0 {
		files = []uint64{o.ino}
	}
	for _, ino := range files {
		if n := new(inode); n.glance(c.r, ino) {
			c.vouchFor(n)
		}
	}
}

// InSnapshot reports whether the snapshot that the change took shows a file, whatever has become of that since.
// Where damage hides the answer, it is yes.
func (v *Vouched) InSnapshot(r kv.Reader, ino uint64) bool {
	then := readSnapshot(r, v.Project, v.snapshot)
	inProject := func(ino uint64) bool {
		dir, _ := then.inode(ino)
		return dir != nil && dir.project == v.Project
	}
	n, _ := then.inode(ino)
	shown := n != nil && n.links > 0 && (n.project == v.Project || slices.ContainsFunc((&call{r: then}).dirsOf(n), inProject))
	return shown || then.Err != nil
}

// SnapshotFiles returns a page of the files with contents in the snapshot that the change took, and where the next begins, or nil.
// That is a stack of the directories that are left, each as the key of its next entry. So no tree is too deep.
func (v *Vouched) SnapshotFiles(r kv.Reader, from [][]byte) (inos []uint64, left [][]byte, err error) {
	then := readSnapshot(r, v.Project, v.snapshot)
	if left = slices.Clone(from); from == nil {
		left = [][]byte{entryKey(v.Project, nil)}
	}
	for read := 0; read < namesAtOnce && len(left) > 0; read++ {
		at := left[len(left)-1]
		left = left[:len(left)-1]
		dir, _ := then.inode(idOf(at))
		if !then.hasEntriesOf(dir) {
			continue
		}
		names, next := then.names(entryTable, dir.ino, 0)(at[keyHead:])
		if read += len(names); next != nil {
			left = append(left, entryKey(dir.ino, next))
		}
		for _, name := range names {
			switch n := then.child(dir, name); {
			case then.hasEntriesOf(n):
				left = append(left, entryKey(n.ino, nil))
			case n != nil && n.kind() == typeFile && n.contents.Stored > 0:
				inos = append(inos, n.ino)
			}
		}
	}
	if len(left) == 0 {
		left = nil
	}
	return inos, left, then.Err
}
