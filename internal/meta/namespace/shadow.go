package namespace

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Shadow is a client's copy of the keys that its delegation covers. The client answers by running
// the servers' own rules on it, so there is no second set of rules to keep in step. If they need
// a key that it lacks, a server must answer. It is not safe for concurrent use.
type Shadow struct {
	ownSignature uint64
	keys         btree.Map[string, []byte] // of inodes, entries, activity and extended attributes
	bytes        int                       // in those keys and their values
	listed       btree.Map[string, string] // the ranges of entries' keys that it knows: the first, and the first beyond
	inodes       map[uint64]*shadowInode   // all that it has seen in its directories
	owners       map[owner]bool            // whose quotas have lately had room
}

type owner struct{ uid, gid uint32 }

// coverage is what a Shadow knows of an inode:
//
//	named ── its directory, or it as one, is added ──▶ covered ◀──▶ busy
//	  ▲──────────────── it is removed ───────────────────┘
type coverage int

const (
	named   coverage = iota // only its name
	covered                 // all of it
	busy                    // a change is on its way whose outcome only a server can tell
)

type shadowInode struct {
	coverage   coverage
	isDir      bool
	signature  uint64
	foundIn    uint64 // the directory whose listing showed it
	lastChange uint64 // the number of the last that wrote it
}

// NewShadow returns an empty one, for a delegation that has just begun.
func NewShadow(given *wire.Delegation) *Shadow {
	return &Shadow{ownSignature: given.OwnSignature, inodes: map[uint64]*shadowInode{}, owners: map[owner]bool{}}
}

// Size estimates its memory, in bytes.
func (s *Shadow) Size() int { return len(s.inodes)*inodeOverhead + s.bytes }

// inodeOverhead is what an inode costs in maps and trees.
const inodeOverhead = 256

// set writes a key, or with no value deletes it.
func (s *Shadow) set(key string, value []byte) {
	if old, found := s.keys.Get(key); found {
		s.bytes -= len(key) + len(old)
	}
	if value == nil {
		s.keys.Delete(key)
		return
	}
	s.keys.Set(key, value)
	s.bytes += len(key) + len(value)
}

// Has reports whether a request that names an inode could meet the delegation.
func (s *Shadow) Has(ino uint64) bool {
	in := s.inodes[ino]
	return in != nil && (!in.isDir || in.coverage != named || in.lastChange != 0)
}

// Subdirectory reports whether an inode is a directory that is in the delegation only by name.
func (s *Shadow) Subdirectory(ino uint64) bool { return s.inodes[ino] != nil && !s.Has(ino) }

// LastChange returns the number of the last change to an inode. A directory's entries do not count.
func (s *Shadow) LastChange(ino uint64) (number uint64, isFile bool) {
	in := s.inodes[ino]
	return in.lastChange, !in.isDir
}

// Name returns the name that a covered inode has, and its directory.
func (s *Shadow) Name(ino uint64) (dir uint64, name []byte) {
	if n := s.load(ino); n != nil {
		return n.parent, n.name
	}
	return 0, nil
}

func (s *Shadow) load(ino uint64) *inode {
	value, _ := s.keys.Get(string(inodeKey(ino)))
	n, err := decodeInode(ino, value)
	if err != nil {
		return nil
	}
	return n
}

// Ref returns how a request is to name an inode that it knows of.
func (s *Shadow) Ref(ino uint64) *wire.Ref { return &wire.Ref{Ino: ino, Signature: s.signature(ino)} }

func (s *Shadow) signature(ino uint64) uint64 {
	if in := s.inodes[ino]; in != nil {
		return in.signature
	}
	return s.ownSignature
}

// Add takes in a directory that has been delegated, with all its entries.
func (s *Shadow) Add(ref *wire.Ref, dir *wire.DelegatedDir) {
	s.inodes[ref.Ino] = &shadowInode{coverage: covered, isDir: true, signature: ref.Signature}
	s.set(string(inodeKey(ref.Ino)), dir.Inode)
	if dir.Activity != nil {
		s.set(string(key(activityTable, ref.Ino, nil)), dir.Activity)
	}
	if !dir.More {
		s.AddEntries(ref.Ino, nil, dir.Entries, false)
	}
}

// AddEntries takes in a directory's entries from a name on. Those that it knows already may have
// changed since they were read. The others cannot, as no change to them can have been answered.
func (s *Shadow) AddEntries(dir uint64, from []byte, entries []*wire.StoredEntry, more bool) {
	for _, e := range entries {
		ino, key := e.File.GetIno(), string(entryKey(dir, e.Name))
		if s.listedUpTo(key) > key {
			continue
		}
		s.set(key, codec.NewWriter(12).Ino(ino).Uint32(e.Kind>>12))
		if s.inodes[ino] != nil {
			continue
		}
		s.inodes[ino] = &shadowInode{isDir: e.Kind == typeDir, signature: e.File.GetSignature(), foundIn: dir}
		if e.Inode != nil {
			s.inodes[ino].coverage = covered
			s.set(string(inodeKey(ino)), e.Inode)
		}
	}
	end := entryKey(dir+1, nil)
	if more {
		end = append(entryKey(dir, entries[len(entries)-1].Name), 0)
	}
	s.list(string(entryKey(dir, from)), string(end))
}

// listedUpTo returns the first key from the given one on whose entry is not known.
func (s *Shadow) listedUpTo(key string) string {
	end := key
	s.listed.Descend(key, func(_, to string) bool {
		end = max(end, to)
		return false
	})
	return end
}

// list joins a range of keys to those that are known.
func (s *Shadow) list(from, to string) {
	var met []string
	s.listed.Descend(to, func(first, end string) bool {
		if end < from {
			return false
		}
		met, to = append(met, first), max(to, end)
		return true
	})
	for _, first := range met {
		s.listed.Delete(first)
		from = min(from, first)
	}
	s.listed.Set(from, to)
}

// Listed reports whether it knows a directory's first entries.
func (s *Shadow) Listed(dir uint64) bool {
	first := string(entryKey(dir, nil))
	return s.listedUpTo(first) > first
}

// Contents returns how many of a directory's entries it knows, and which are Subdirectories.
func (s *Shadow) Contents(dir uint64) (entries int, subdirs []*wire.Ref) {
	end := string(entryKey(dir+1, nil))
	s.keys.Ascend(string(entryKey(dir, nil)), func(key string, value []byte) bool {
		if key >= end {
			return false
		}
		entries++
		if ino, _, _ := decodeEntry(value); s.Subdirectory(ino) {
			subdirs = append(subdirs, s.Ref(ino))
		}
		return true
	})
	return entries, subdirs
}

// SubdirectoriesFrom returns a Subdirectory, and up to a limit of those that follow it.
func (s *Shadow) SubdirectoriesFrom(ino uint64, limit int) []*wire.Ref {
	_, siblings := s.Contents(s.inodes[ino].foundIn)
	at := max(slices.IndexFunc(siblings, func(r *wire.Ref) bool { return r.Ino == ino }), 0)
	return siblings[at:min(at+limit, len(siblings))]
}

// BeginChange comes before a change to an inode that only a server can make, such as a save. It
// reports false if another is under way. EndChange must follow otherwise.
func (s *Shadow) BeginChange(ino uint64) bool {
	in := s.inodes[ino]
	if in.coverage == covered {
		in.coverage = busy
		return true
	}
	return in.coverage == named
}

// EndChange takes the attributes that the change left, or nil if it did nothing.
func (s *Shadow) EndChange(ino uint64, a *wire.Attr) {
	in := s.inodes[ino]
	if in.coverage != busy {
		return
	}
	in.coverage = covered
	n := s.load(ino)
	if a == nil || n == nil {
		return
	}
	if a.Uid != n.uid || a.Gid != n.gid {
		s.owners[owner{a.Uid, a.Gid}] = true
	}
	n.mode, n.uid, n.gid, n.atime, n.mtime, n.ctime = a.Mode, a.Uid, a.Gid, a.Atime, a.Mtime, a.Ctime
	n.access = n.access.WithMode(n.mode)
	n.revision++
	if n.kind() == typeFile {
		n.contents.Size, n.contents.Stored, n.contents.Generation = a.Size, a.Stored, a.Generation
	}
	s.set(string(inodeKey(ino)), n.encode())
}

// A Verdict says who can answer a request.
type Verdict int

// The verdicts.
const (
	Answered     Verdict = iota // the Shadow has
	NeedsDir                    // it could if a directory were delegated too
	NeedsEntries                // it could if it had more of a directory's entries
	Busy                        // it could once a change has ended
	ForServer                   // only a server can
)

// A Trial is a run of the rules on a Shadow, which has changed nothing yet.
type Trial struct {
	Verdict Verdict
	Reply   *wire.Reply // if it was Answered; that may be with a failure
	Dir     *wire.Ref   // the one that is needed, or whose entries are
	From    []byte      // the first name that is needed

	shadow *Shadow
	writes [][2][]byte // keys and their values
}

// Try runs a request for a principal, at a time. A Create must have its number.
func (s *Shadow) Try(who *wire.Principal, now int64, req *wire.Request) *Trial {
	t := &Trial{shadow: s}
	for _, ref := range req.Refs() {
		if ref != nil && !s.Has(ref.Ino) {
			t.Verdict, t.Dir = NeedsDir, ref
			return t
		}
	}
	c := &call{
		r: t, shadow: s, now: now, reply: new(wire.Reply),
		who: accounts.Principal{UID: who.Uid, GID: who.Gid, Groups: who.Groups, GroupsLeftOut: who.GroupsLeftOut},
	}
	var err error
	if req.Class() == wire.Read {
		err = c.unlessGuessed(t.read(c, req))
	} else {
		err = quota.Transact(t, func(tx *quota.Txn) error {
			c.r, c.tx = tx.Draft, tx
			return c.unlessGuessed(t.change(c, req))
		})
	}
	t.checkWrites(req.GetRename() != nil)
	t.Reply = c.reply
	if err != nil {
		t.Reply = &wire.Reply{Failure: wire.FailureOf(err)}
	}
	return t
}

func (t *Trial) read(c *call, req *wire.Request) error {
	switch {
	case !req.Effects().Is(wire.Predictable):
	case req.GetReadDir() != nil:
		if dir, _ := c.load(req.GetReadDir().Dir); dir != nil && c.surelyPermits(dir, mayRead) {
			return c.read(req)
		}
	case req.GetOpen() != nil: // with no grant or layout, which the caller may be able to do without
		n, err := c.load(req.GetOpen().File)
		if err == nil && (n.isDir() || n.kind() == typeFile) && c.surelyPermits(n, mayRead) {
			c.reply.Attr, err = c.attr(n, c.r.Get)
			return err
		}
	default:
		return c.read(req)
	}
	t.decide(ForServer)
	return nil
}

func (t *Trial) change(c *call, req *wire.Request) error {
	if op := req.GetCreate(); op != nil {
		req = &wire.Request{Op: &wire.Request_Create{Create: bare(op)}}
	}
	res, err := c.change(req)
	if err == nil && res.file != nil {
		c.reply.Attr, err = c.attr(res.file, c.r.Get)
		c.reply.Created = res.show&showCreated != 0
	}
	return err
}

// bare returns the part of a creation that a Shadow can make.
func bare(op *wire.Create) *wire.Create {
	return &wire.Create{Dir: op.Dir, Name: op.Name, Ino: op.Ino, Mode: op.Mode, Umask: op.Umask, Rdev: op.Rdev, Target: op.Target, Exclusive: op.Exclusive}
}

// CanTry reports whether a change is of a kind that may be written behind.
func CanTry(req *wire.Request) bool {
	if req.Class() != wire.Change || !req.Effects().Is(wire.Predictable) {
		return false
	}
	if c := req.GetCreate(); c != nil {
		plain := bare(c)
		if plain.RangeLease, plain.Hold = c.RangeLease, c.Hold; !c.EqualVT(plain) {
			return false
		}
	}
	// A Shadow can check which directory has the name.
	r := req.GetRemove()
	return req.Expect == nil || r.GetDirectory() && req.Expect.EqualVT(&wire.Expect{Dir: r.Dir, Name: r.Name, Ino: req.Expect.Ino})
}

// decide keeps the first reason why the Shadow cannot answer. The rules go astray after that.
func (t *Trial) decide(v Verdict) {
	if t.Verdict == Answered {
		t.Verdict = v
	}
}

// checkWrites finds what the rules allow, and a delegation does not.
func (t *Trial) checkWrites(replaces bool) {
	s := t.shadow
	for _, write := range t.writes {
		if write[0][0] != inodeTable || s.inodes[idOf(write[0])] == nil {
			continue
		}
		was := s.load(idOf(write[0]))
		now, err := decodeInode(idOf(write[0]), write[1])
		switch {
		case was == nil || err != nil:
			t.decide(ForServer)
		case was.isDir() && !s.Has(was.parent): // others can see it through that
			t.decide(ForServer)
		case was.isTop() && now.links == 0: // it may have snapshots
			t.decide(ForServer)
		case now.project != was.project: // a quota may refuse
			t.decide(ForServer)
		case replaces && now.links == 0 && was.kept.count > 0: // likewise, as it may go to the trash of its versions' project
			t.decide(ForServer)
		case (now.uid != was.uid || now.gid != was.gid) && (now.contents.Stored > 0 || !s.owners[owner{now.uid, now.gid}]): // likewise
			t.decide(ForServer)
		}
	}
}

// Commit makes the change that was Answered, under a number.
func (t *Trial) Commit(number uint64) {
	s := t.shadow
	for _, write := range t.writes {
		key, value := write[0], write[1]
		s.set(string(key), value)
		if value == nil || key[0] != inodeTable {
			continue
		}
		n := s.load(idOf(key))
		if s.inodes[n.ino] == nil {
			s.inodes[n.ino] = &shadowInode{coverage: covered, isDir: n.isDir(), signature: s.ownSignature}
			if n.isDir() {
				s.AddEntries(n.ino, nil, nil, false)
			}
		}
		s.inodes[n.ino].lastChange = number
		if n.links == 0 { // whoever has it open may now change it unhindered
			s.inodes[n.ino].coverage = named
			s.set(string(key), nil)
		}
	}
}

// The other tables are for quotas, the trash and the like. None decides an answer, given
// checkWrites, so the rules find them empty, and what they write there is dropped.
func inShadow(key []byte) bool {
	return key[0] == inodeTable || key[0] == entryTable || key[0] == activityTable || key[0] == xattrTable
}

// Get implements kv.Reader.
func (t *Trial) Get(key []byte) ([]byte, bool) {
	if kv.ProtocolTable.Owns(key) {
		return t.shadow.keys.Get(string(key))
	}
	if !inShadow(key) {
		return nil, false
	}
	value, found := t.shadow.keys.Get(string(key))
	switch ino, in := idOf(key), t.shadow.inodes[idOf(key)]; {
	case t.Verdict != Answered:
	case in == nil && key[0] == activityTable: // of the directory that is being made
	case t.shadow.Subdirectory(ino):
		t.Verdict, t.Dir = NeedsDir, t.shadow.Ref(ino)
	case in == nil, in.coverage == named, key[0] == xattrTable && !found:
		t.Verdict = ForServer
	case in.coverage == busy:
		t.Verdict = Busy
	case key[0] == entryTable && t.shadow.listedUpTo(string(key)) == string(key):
		t.needEntries(string(key))
	}
	if t.Verdict != Answered && key[0] == inodeTable {
		return nil, false // which ends the run
	}
	return value, found
}

// Peek implements kv.Reader.
func (t *Trial) Peek(key []byte) ([]byte, bool) { return t.Get(key) }

// Scan implements kv.Reader. The rules scan only the entries of a directory that they have loaded.
func (t *Trial) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	end, more := min(string(hi), t.shadow.listedUpTo(string(lo))), true
	t.shadow.keys.Ascend(string(lo), func(key string, value []byte) bool {
		if key >= end {
			return false
		}
		more = visit([]byte(key), value)
		return more
	})
	if more && end < string(hi) && t.Verdict == Answered {
		t.needEntries(end)
	}
}

func (t *Trial) needEntries(from string) {
	dir := idOf([]byte(from))
	t.Verdict, t.Dir, t.From = NeedsEntries, t.shadow.Ref(dir), []byte(from[keyHead:])
}

// Put implements kv.Txn.
func (t *Trial) Put(key, value []byte) {
	if inShadow(key) {
		t.writes = append(t.writes, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
	}
}

// Delete implements kv.Txn.
func (t *Trial) Delete(key []byte) { t.Put(key, nil) }
