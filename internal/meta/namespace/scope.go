package namespace

import (
	"encoding/binary"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A token's scopes are judged by where an inode is now, found by climbing to the
// root. How the caller came by its number, handle signature or grant counts for nothing.
// Callers without scopes pay one comparison.

// These bound the cost of one check. What lies beyond them is out of scope.
const (
	maxScopedDirs  = 16384 // above all the names of one file
	maxScopedDepth = 128
)

var errOutOfScope = wire.Errorf(wire.AccessDenied, "the token's scopes do not allow it")

// reach is what scopes allow at a name, and what they allow there or beneath it.
type reach struct {
	at, within auth.Access
}

func (c *call) reachOf(p string) reach {
	return reach{c.env.Peer.Scopes.At(p), c.env.Peer.Scopes.Within(p)}
}

// pathOf returns "" for a directory that no longer leads to the root.
func pathOf(r kv.Reader, dir uint64) string { return new(dirPaths).find(r, dir, maxScopedDepth) }

// dirPaths finds the paths of directories.
type dirPaths struct {
	known map[uint64]string // nil if none is to be remembered
	reads int
}

func (d *dirPaths) find(r kv.Reader, dir uint64, depth int) string {
	if dir == wire.RootIno {
		return "/"
	} else if p, found := d.known[dir]; found || depth == 0 {
		return p
	}
	d.reads++
	n, err := loadInode(r, dir)
	if err != nil {
		return ""
	}
	above := d.find(r, n.parent, depth-1)
	if above == "" {
		return ""
	}
	p := strings.TrimSuffix(above, "/") + "/" + string(n.name)
	if d.known != nil {
		d.known[dir] = p
	}
	return p
}

func (c *call) reachOfName(dir uint64, name []byte) reach {
	parent := pathOf(c.r, dir)
	if parent == "" {
		return reach{}
	}
	return c.reachOf(path.Join(parent, string(name)))
}

// A scopedName is one of an inode's names, and what the scopes allow there.
type scopedName struct {
	dir   uint64
	name  []byte
	reach reach
}

// namesOf yields an inode's names. The root is its own parent, and has an empty one.
func (c *call) namesOf(n *inode) iter.Seq[scopedName] {
	return func(yield func(scopedName) bool) {
		if !yield(scopedName{n.parent, n.name, c.reachOfName(n.parent, n.name)}) || n.links < 2 {
			return
		}
		dirs := dirPaths{known: map[uint64]string{}}
		c.r.Scan(key(aliasTable, n.ino, nil), key(aliasTable, n.ino+1, nil), func(key, _ []byte) bool {
			at := scopedName{dir: binary.BigEndian.Uint64(key[keyHead:]), name: slices.Clone(key[keyHead+8:])}
			if parent := dirs.find(c.r, at.dir, maxScopedDepth); parent != "" {
				at.reach = c.reachOf(path.Join(parent, string(at.name)))
			}
			return yield(at) && dirs.reads < maxScopedDirs
		})
	}
}

// reachOfInode is the sum over the inode's names.
func (c *call) reachOfInode(ino uint64) (sum reach) {
	n, err := loadInode(c.r, ino)
	if err != nil {
		return sum
	}
	for name := range c.namesOf(n) {
		sum = reach{sum.at | name.reach.at, sum.within | name.reach.within}
		if n.links > 1 && sum.at == c.env.Peer.Scopes.Within("/") {
			break
		}
	}
	return sum
}

// scopeRights returns the most that scopes allow of an inode's contents. The right
// to create a file includes filling it, for as long as the session lasts.
func (c *call) scopeRights(ino uint64) rights {
	if c.env.Peer.Scopes == nil {
		return mayRead | mayWrite
	}
	at := c.reachOfInode(ino).at
	own := at&auth.Create != 0 && numbers(c.r, c.session, ino) && c.checkSession() == nil
	return rightsOf(at&auth.Read != 0, at&auth.Modify != 0 || own)
}

// checkScope comes before a request's own rules, so that a refusal says nothing
// of what exists.
func (c *call) checkScope(req *wire.Request) error {
	if c.env.Peer.Scopes == nil || req.GetEndDelegation() != nil {
		return nil
	}
	// A delegation's holder may have renamed any directory on the way up.
	climbed, judge := &inodeReads{Reader: c.r}, *c
	judge.r = climbed
	allowed := judge.inScope(req)
	for _, ino := range climbed.inos {
		if _, err := c.loadCurrent(ino); err == wire.Held {
			return err
		}
	}
	if !allowed {
		return errOutOfScope
	}
	return nil
}

// inodeReads notes the inodes that are read.
type inodeReads struct {
	kv.Reader
	inos []uint64
}

func (r *inodeReads) Get(key []byte) ([]byte, bool) {
	if key[0] == inodeTable {
		r.inos = append(r.inos, idOf(key))
	}
	return r.Reader.Get(key)
}

// inScope refuses any operation that it does not know.
func (c *call) inScope(req *wire.Request) bool {
	sees := func(ref *wire.Ref) bool { return c.reachOfInode(ref.GetIno()).within != 0 }
	may := func(ref *wire.Ref, anyOf rights) bool { return c.scopeRights(ref.GetIno())&anyOf != 0 }
	if e := req.Expect; e != nil && !e.Multipart && c.reachOfName(e.Dir.GetIno(), e.Name).at == 0 {
		return false
	}
	switch op := req.GetOp().(type) {
	case *wire.Request_ListStores:
		return true
	case *wire.Request_AgeSurvey:
		return op.AgeSurvey.GetOnlySince()
	case *wire.Request_AccountQuery:
		return op.AccountQuery.GetTable() == wire.AccountQuery_SELF
	case *wire.Request_Lookup:
		return c.lookupInScope(op.Lookup)
	case *wire.Request_GetAttr:
		return sees(op.GetAttr.GetFile())
	case *wire.Request_QuotaQuery:
		q := op.QuotaQuery.GetQuestion()
		return q == wire.QuotaQuery_USERS || q == wire.QuotaQuery_GROUPS || q != wire.QuotaQuery_PROJECTS && sees(op.QuotaQuery.File)
	case *wire.Request_EndHold:
		return sees(op.EndHold.GetDir())
	case *wire.Request_ReadLink:
		return sees(op.ReadLink.GetFile())
	case *wire.Request_Access:
		r, want := c.reachOfInode(op.Access.GetFile().GetIno()), rights(op.Access.GetMask())
		return r.within != 0 && want&^mayExec&^rightsOf(r.at&auth.Read != 0, r.at&auth.Create != 0) == 0
	case *wire.Request_ReadDir:
		return may(op.ReadDir.GetDir(), mayRead)
	case *wire.Request_Open:
		return c.openInScope(op.Open)
	case *wire.Request_GetXattr:
		file := op.GetXattr.GetFile()
		return may(file, mayRead) || strings.HasPrefix(string(op.GetXattr.GetName()), "system.") && sees(file)
	case *wire.Request_ListXattr:
		return may(op.ListXattr.GetFile(), mayRead)
	case *wire.Request_HistoryQuery:
		if name := op.HistoryQuery.GetName(); len(name) > 0 {
			return c.lookupInScope(&wire.Lookup{Dir: op.HistoryQuery.Dir, Names: [][]byte{name}})
		}
		return may(op.HistoryQuery.GetDir(), mayRead)
	case *wire.Request_TrashChange:
		return c.restoreInScope(op.TrashChange)
	case *wire.Request_OpenVersion:
		return c.pastInScope(op.OpenVersion.GetFile().GetIno())
	case *wire.Request_VersionChange:
		return !op.VersionChange.GetDiscard() && c.pastInScope(op.VersionChange.GetFile().GetIno()) // as with the trash
	case *wire.Request_SnapshotQuery, *wire.Request_SnapshotDiff:
		return sees(req.Refs()[0]) // and see mayEnterSnapshots
	case *wire.Request_SnapshotRestore:
		return c.pastInScope(op.SnapshotRestore.GetDir().GetIno())
	case *wire.Request_SnapshotChange:
		return c.pastInScope(op.SnapshotChange.GetDir().GetIno()) && op.SnapshotChange.GetAction() != wire.SnapshotChange_DELETE // as with the trash
	case *wire.Request_TestLock:
		return may(op.TestLock.GetFile(), mayRead|mayWrite)
	case *wire.Request_SetLock:
		return op.SetLock.GetLock().GetKind() == wire.Lock_UNLOCK || c.lockInScope(op.SetLock)
	case *wire.Request_Save:
		if s := op.Save; len(s.GetEdits()) == 0 && len(s.GetUploads()) == 0 && s.GetChange() == nil && s.GetLease() == nil {
			return may(s.GetFile(), mayRead|mayWrite) // an fsync
		}
		return may(op.Save.GetFile(), mayWrite)
	case *wire.Request_TakeRanges:
		return may(op.TakeRanges.GetFile(), mayWrite)
	case *wire.Request_KeyQuery, *wire.Request_KeyChange, *wire.Request_MultipartQuery:
		return true // each leaves out what is beyond the scopes
	case *wire.Request_AbortMultipart:
		return c.scopeRights(op.AbortMultipart.GetIno())&mayWrite != 0
	case *wire.Request_EndRangeLeases:
		return true
	case *wire.Request_SetAttr:
		return may(op.SetAttr.GetFile(), mayWrite) || op.SetAttr.GetKeep() != nil && may(op.SetAttr.GetFile(), mayRead)
	case *wire.Request_SetXattr:
		return may(op.SetXattr.GetFile(), mayWrite)
	case *wire.Request_Create:
		return c.createInScope(op.Create)
	case *wire.Request_Remove:
		return c.reachOfName(op.Remove.GetDir().GetIno(), op.Remove.GetName()).at&auth.Modify != 0
	case *wire.Request_Reserve:
		return c.reachOfName(op.Reserve.GetDir().GetIno(), op.Reserve.GetName()).at&auth.Create != 0
	case *wire.Request_Link:
		return mayMove(c.reachOfInode(op.Link.GetFile().GetIno()), c.reachOfName(op.Link.GetDir().GetIno(), op.Link.GetName()))
	case *wire.Request_Rename:
		return c.renameInScope(op.Rename)
	}
	return false
}

func (c *call) lookupInScope(op *wire.Lookup) bool {
	if len(op.GetNames()) == 0 {
		return c.reachOfInode(op.GetDir().GetIno()).within != 0
	}
	p := pathOf(c.r, op.GetDir().GetIno())
	if p == "" || len(op.Names) > maxScopedDepth || c.reachOf(p).within == 0 {
		return false
	}
	for _, name := range op.Names {
		if checkName(name) != nil {
			return true // the look-up itself fails here
		}
		p = path.Join(p, string(name))
		if c.reachOf(p).within == 0 {
			return false
		}
	}
	return true
}

// openInScope lets a file that was created be kept open, but not opened afresh.
func (c *call) openInScope(op *wire.Open) bool {
	ino := op.GetFile().GetIno()
	allowed := c.scopeRights(ino)
	if op.GetHeld() == nil && c.reachOfInode(ino).at&auth.Modify == 0 {
		allowed &^= mayWrite
	}
	return allowed != 0 && rightsOf(op.GetRead() || op.GetExecute(), op.GetWrite())&^allowed == 0
}

func (c *call) lockInScope(op *wire.SetLock) bool {
	lock := op.GetLock()
	anyOf := rightsOf(lock.Flock || lock.Kind == wire.Lock_SHARED, true)
	return c.scopeRights(op.GetFile().GetIno())&anyOf != 0
}

func (c *call) taken(dir *wire.Ref, name []byte) bool {
	_, ok := c.r.Get(entryKey(dir.GetIno(), name))
	return ok
}

// createInScope also allows the directories that lead to a scope, as WLCG asks.
func (c *call) createInScope(op *wire.Create) bool {
	r := c.reachOfName(op.GetDir().GetIno(), op.GetName())
	switch {
	case len(op.GetMultipart()) > 0: // it must be read in order to be joined
		return r.at&auth.Create != 0 && r.at&auth.Read != 0
	case op.GetReplace() != wire.Create_NEVER && c.taken(op.Dir, op.Name):
		return r.at&auth.Modify != 0
	case op.GetMode()&typeMask == typeDir:
		return r.within&auth.Create != 0 || r.within != 0 && c.taken(op.Dir, op.Name)
	case op.GetExclusive() || !c.taken(op.GetDir(), op.GetName()):
		return r.at&auth.Create != 0
	}
	return r.at != 0 && rightsOf(op.Read, op.Write || op.Save != nil)&^rightsOf(r.at&auth.Read != 0, r.at&auth.Modify != 0) == 0
}

// mayMove allows a new name only if it gives the token nothing that the old one
// did not, over the file or over anything beneath it.
func mayMove(from, to reach) bool { return to.at&auth.Create != 0 && to.within&^from.at == 0 }

// restoreInScope treats taking a file out of the trash as a rename from where it was. No scope allows discarding one.
func (c *call) restoreInScope(op *wire.TrashChange) bool {
	to := c.reachOfName(op.GetDir().GetIno(), op.GetName())
	if op.GetRestore().GetReplaces() != 0 && to.at&auth.Modify == 0 {
		return false
	}
	return !op.GetDiscard() && c.pastInScope(op.Inode()) && mayMove(c.reachOfInode(op.Inode()), to)
}

func (c *call) renameInScope(op *wire.Rename) bool {
	from := c.reachOfName(op.GetFromDir().GetIno(), op.GetFromName())
	to := c.reachOfName(op.GetToDir().GetIno(), op.GetToName())
	switch {
	case !mayMove(from, to), op.Exchange && !mayMove(to, from):
		return false
	case op.Aside != nil && !mayMove(to, c.reachOfName(op.ToDir.GetIno(), op.Aside.Name)):
		return false
	case from.at&auth.Modify == 0 && !c.madeBySession(op.FromDir, op.FromName): // or it could put another in its place
		return false
	case !op.NoReplace && c.taken(op.ToDir, op.ToName):
		return to.at&auth.Modify != 0
	}
	return true
}

// madeBySession reports whether a name is free, or has a file that the caller's session made.
func (c *call) madeBySession(dir *wire.Ref, name []byte) bool {
	entry, taken := c.r.Get(entryKey(dir.GetIno(), name))
	if !taken {
		return true
	}
	ino, _, err := decodeEntry(entry)
	return err == nil && numbers(c.r, c.session, ino) && c.checkSession() == nil
}
