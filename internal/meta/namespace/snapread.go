package namespace

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A snapshot is read by running the ordinary rules on a snapshotReader. So rights are judged by the modes
// and ACLs of then, and by the accounts of now. The caller must also be able to search the project's top now.

var (
	// errInSnapshot is not a wire.ReadOnly, which tells a client to try another server.
	errInSnapshot = wire.Errorf(wire.NotPermitted, "a snapshot cannot be changed; restore or copy the file first")
	errNested     = wire.Errorf(wire.CrossProject, "the directory was a project of its own, so this snapshot lacks its files; look in its own snapshots")
)

// A snapshotReader is the keys as one snapshot shows them. The catalog and the accounts are the present ones.
// With the number wire.SnapshotList it shows the present.
type snapshotReader struct {
	snapshots.View
	project  uint64 // or the top of a frozen tree
	freeze   snapshots.Freeze
	narrowed bool // as in wire.Attr
}

func readSnapshot(present kv.Reader, project, number uint64) *snapshotReader {
	return &snapshotReader{View: snapshots.View{Present: present, Number: number, StampOf: stampOf}, project: project}
}

// inode returns an inode just as it was, with its stored extended attributes, or nil.
func (s *snapshotReader) inode(ino uint64) (n *inode, xattrs func() []byte) {
	value, image := s.Find(inodeKey(ino))
	if value == nil {
		return nil, nil
	}
	n, err := decodeInode(ino, value)
	if s.Err = cmp.Or(s.Err, err); err != nil {
		return nil, nil
	}
	if image != nil {
		return n, func() []byte { return image.Extra }
	}
	n.imaging.pinned = 0
	return n, func() []byte { value, _ := s.Present.Get(key(xattrTable, ino, nil)); return value }
}

// lastingXattrs leaves out what may have been withdrawn since: privileges, and the marks of share links.
func lastingXattrs(stored []byte) (xattrs, error) {
	if len(stored) == 0 {
		return nil, nil
	}
	x, err := decodeXattrs(stored)
	return slices.DeleteFunc(x, func(a xattr) bool { return a.marksLink() || string(a.name) == capabilityXattr }), err
}

// Get implements kv.Reader. It shows no lease, and no privilege that an old program may have had.
func (s *snapshotReader) Get(key []byte) ([]byte, bool) {
	if key[0] != inodeTable && key[0] != xattrTable {
		if !isStamped(key) {
			return s.Present.Get(key)
		}
		value, _ := s.Find(key)
		return value, value != nil
	}
	n, stored := s.inode(idOf(key))
	switch {
	case key[0] == inodeTable:
		value := s.withPresentHead(key, n)
		return value, len(value) > 0
	case n == nil:
		return nil, false
	}
	x, err := lastingXattrs(stored())
	s.Err = cmp.Or(s.Err, err)
	return x.encode(), true
}

// withPresentHead returns the value of an inode's key. n is nil if the snapshot lacks the inode.
func (s *snapshotReader) withPresentHead(key []byte, n *inode) []byte {
	var shown, head []byte
	if n != nil {
		n.heldBy, n.delegation = 0, 0
		shown = n.encode()
	}
	if n == nil || n.kind() == typeFile {
		present, _ := s.Present.Get(key)
		_, head, _ = kv.SplitInode(present)
	}
	return kv.JoinInode(shown, head)
}

// Peek implements kv.Reader. A value that lagged could be from before the snapshot.
func (s *snapshotReader) Peek(key []byte) ([]byte, bool) {
	if isStamped(key) || key[0] == xattrTable {
		return s.Get(key)
	}
	return s.Present.Peek(key)
}

// Scan implements kv.Reader.
func (s *snapshotReader) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	if isStamped(lo) {
		s.View.Scan(lo, hi, visit)
	} else {
		s.Present.Scan(lo, hi, visit)
	}
}

// number is zero for a nil reader, which stands for the present.
func (s *snapshotReader) number() uint64 {
	if s == nil {
		return 0
	}
	return s.Number
}

// lacksEntriesOf reports whether a directory was the top of a nested project, which only a freeze enters. It allows nil.
func (s *snapshotReader) lacksEntriesOf(dir *inode) bool {
	return s != nil && s.freeze.Top == 0 && dir.isTop() && dir.ino != s.project
}

// within runs a part of a read in a snapshot, or in the list of snapshots. The caller has judged the scopes.
func (c *call) within(project, number uint64, do func() error) error {
	present, scopes, rests := c.r, c.env.Peer.Scopes, c.rests
	c.snapshot = readSnapshot(present, project, number)
	c.r, c.env.Peer.Scopes = c.snapshot, nil
	if rests != nil {
		c.rests = new(dependencies) // whose subjects would be those of the present
	}
	err := do()
	err = cmp.Or(c.snapshot.Err, err)
	if rests != nil && c.rests.forbidden {
		rests.forbid()
	}
	if number == wire.SnapshotList {
		rests.on(wire.SnapshotListSubject(project))
	} else {
		rests.on(wire.SnapshotSubject(number))
	}
	c.r, c.snapshot, c.env.Peer.Scopes, c.rests = present, nil, scopes, rests
	return err
}

// mayEnterSnapshots judges the caller by the project's top as it is now. Snapshots lie beneath the top, so a scope to read
// that covers them. A share link's does not, since its maker may have deleted a file so as not to share it.
func (c *call) mayEnterSnapshots(top *inode) error {
	if c.env.Peer.ViaLink {
		return wire.Errorf(wire.AccessDenied, "a link does not share snapshots")
	}
	if c.scopeRights(top.ino)&mayRead == 0 {
		return wire.Errorf(wire.AccessDenied, "snapshots are only for tokens that may read the whole project")
	}
	c.rests.on(wire.InodeSubject(top.ino))
	c.passDelegated(top)
	if c.rests != nil && !gate.Retired(c.r) { // a primary of protocol 7 recalls nothing when a snapshot ends
		c.rests.forbid()
	}
	return c.require(top, mayExec)
}

// snapshotOf checks a Ref that has a snapshot, and returns the record of that. For a list of them it has only the project.
func (c *call) snapshotOf(ref *wire.Ref) (*snapshots.Snapshot, error) {
	if !c.env.Seal.CheckSnapshotSignature(ref.Signature, c.holder, ref.Ino, ref.Snapshot) {
		return nil, wire.Errorf(wire.Unauthorized, "inode %d was not reached by a look-up in that snapshot", ref.Ino)
	}
	if ref.Snapshot == wire.SnapshotList {
		return &snapshots.Snapshot{Project: ref.Ino}, nil
	}
	return snapshots.ByNumber(c.r, ref.Snapshot)
}

// readInSnapshot is read, for a request whose Ref has a snapshot.
func (c *call) readInSnapshot(req *wire.Request, ref *wire.Ref) error {
	s, err := c.snapshotOf(ref)
	if err != nil {
		return err
	} else if snapshots.IsFreeze(s.Project) {
		return c.readFrozen(req, ref, s)
	}
	top, err := loadInode(c.r, s.Project)
	if err == nil {
		err = c.mayEnterSnapshots(top)
	}
	switch {
	case err != nil:
		return err
	case req.GetLookup() != nil:
		return c.lookupInSnapshots(top, ref, req.GetLookup().Names, req.GetLookup().Open)
	case req.GetSnapshotQuery() != nil:
		return c.showSnapshots(top)
	case req.GetReadDir() != nil && ref.Snapshot == wire.SnapshotList:
		return c.listSnapshots(top, req.GetReadDir())
	}
	if done, err := c.answerForAnySnapshot(req); done {
		return err
	}
	return c.within(top.ino, ref.Snapshot, func() error { return c.readAny(req) })
}

// answerForAnySnapshot deals with the reads whose answers do not depend on what a snapshot shows.
func (c *call) answerForAnySnapshot(req *wire.Request) (done bool, _ error) {
	switch req.Op.(type) {
	case *wire.Request_TestLock, *wire.Request_FreezeQuery:
		return true, nil
	case *wire.Request_HistoryQuery, *wire.Request_TrashQuery, *wire.Request_OpenVersion, *wire.Request_SnapshotDiff, *wire.Request_SnapshotQuery:
		return true, wire.Errorf(wire.Invalid, "a snapshot has no history of its own; give a path outside %s", wire.SnapshotsDir)
	case *wire.Request_AgeSurvey:
		return true, wire.Errorf(wire.Invalid, "no reads are noted in a snapshot; give a path outside %s", wire.SnapshotsDir)
	case *wire.Request_FreezeSurvey:
		return true, errInSnapshot
	}
	switch {
	case req.GetOpen().GetWrite(), rights(req.GetAccess().GetMask())&mayWrite != 0, req.GetQuotaQuery().GetQuestion() == wire.QuotaQuery_ROOM:
		return true, errInSnapshot
	case req.GetQuotaQuery().GetQuestion() == wire.QuotaQuery_PROJECTS:
		return true, wire.Errorf(wire.Invalid, "a snapshot has no projects; give a path outside %s", wire.SnapshotsDir)
	case string(req.GetGetXattr().GetName()) == wire.WriteBehindXattr:
		return true, wire.NoAttribute
	}
	return false, nil
}

// leadsToSnapshots reports whether a name in a directory of the present stands for the list of snapshots.
// An entry that had the name before the directory became a project keeps it until it is renamed.
func (c *call) leadsToSnapshots(dir *inode, name []byte) bool {
	if !wire.IsSnapshotsDir(name) || c.snapshot != nil || !dir.isTop() || dir.links == 0 {
		return false
	}
	_, taken := c.r.Get(entryKey(dir.ino, name))
	return !taken
}

// lookupInSnapshots follows names from the list of a project's snapshots, or from within one.
func (c *call) lookupInSnapshots(top *inode, at *wire.Ref, names [][]byte, open bool) error {
	if len(names) > maxLookup {
		return wire.NameTooLong
	}
	ino, number := at.Ino, at.Snapshot
	for {
		if number != wire.SnapshotList || len(names) == 0 {
			err := c.within(top.ino, number, func() error {
				n, err := loadInode(c.r, ino)
				if err == nil {
					names, err = c.follow(n, names, open)
				}
				return err
			})
			if err != nil || len(names) == 0 {
				return err
			}
		}
		name := names[0]
		c.reply.Resolved, names = c.reply.Resolved+1, names[1:]
		switch {
		case number != wire.SnapshotList, string(name) == ".":
			ino, number = top.ino, wire.SnapshotList
		case string(name) == "..":
			if c.env.Peer.Scopes != nil && !c.lookupInScope(&wire.Lookup{Dir: &wire.Ref{Ino: top.ino}, Names: names}) {
				return errOutOfScope
			}
			if err := c.checkNotDelegated(top); err != nil {
				return err
			}
			_, err := c.follow(top, names, open)
			return err
		default:
			s, err := c.snapshotNamed(top, name)
			if err != nil {
				return err
			}
			number = s.Number
		}
	}
}

// listSnapshots is ReadDir for the list of a project's snapshots.
func (c *call) listSnapshots(top *inode, op *wire.ReadDir) error {
	all, err := snapshots.All(c.r, top.ino)
	if err := cmp.Or(err, c.require(top, mayRead)); err != nil {
		return err
	}
	came := c.arrivalOf(top, auth.Read).renamed
	all = slices.DeleteFunc(all, func(s *snapshots.Snapshot) bool { return s.Name <= string(op.After) || s.Taken < came })
	slices.SortFunc(all, func(a, b *snapshots.Snapshot) int { return strings.Compare(a.Name, b.Name) })
	if limit := int(min(cmp.Or(op.Limit, MaxPage), MaxPage)); len(all) > limit {
		all, c.reply.More = all[:limit], true
	}
	for _, s := range all {
		entry := &wire.Entry{Name: []byte(s.Name)}
		c.reply.Entries = append(c.reply.Entries, entry)
		err := c.within(top.ino, s.Number, func() error {
			n, err := loadInode(c.r, top.ino)
			if err == nil {
				entry.Attr, err = c.attr(n, c.r.Get)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// describeList turns the attributes of a project's top into those of its list of snapshots.
func (c *call) describeList(attr *wire.Attr) error {
	all, err := snapshots.All(c.r, attr.Ino)
	attr.Mode, attr.Nlink = attr.Mode&^0o222, uint32(2+len(all))
	if len(all) > 0 {
		attr.Mtime, attr.Ctime = all[len(all)-1].Taken, all[len(all)-1].Taken
	} else {
		c.rests.forbid() // it has the top's times
	}
	return err
}

// pinnedLayout is a page of the layout of a file that has changed since the snapshot.
func (c *call) pinnedLayout(n *inode, from uint64) (*wire.Layout, error) {
	layout, err := catalog.VersionLayout(c.r, c.env.Env, n.ino, n.imaging.pinned, from)
	if err != nil {
		return nil, err
	}
	return layout, catalog.MakeReadable(c.r, c.env.Env, n.ino, n.imaging.pinned, layout, true)
}

func (c *call) readsPinned(n *inode) bool { return c.snapshot != nil && n.imaging.pinned != 0 }

// leavesSnapshot reports whether a name leads from a snapshot's top to the list of snapshots.
func (c *call) leavesSnapshot(dir *inode, name []byte) bool {
	return c.snapshot != nil && dir.ino == c.snapshot.project && bytes.Equal(name, []byte(".."))
}
