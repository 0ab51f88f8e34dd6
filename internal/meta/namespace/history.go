package namespace

import (
	"bytes"
	"encoding/binary"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A project's history is its trash, and two kinds of record that expire as the trash does. A former
// entry says which file a name belonged to, and when. A version (versions.go) says what a file held,
// and when. Only what ends is recorded: when the present name and contents began is stamped in the
// inode, so making a file writes no more keys than it would without. See journal/113-earlier-versions.md.

// stamps are an inode's times that no program can set. Zero is unknown, in one that release 0.1.0 made.
type stamps struct {
	born   int64 // when it was made, or last came out of the trash
	named  int64 // when it got the name that it has in the inode
	filled int64 // when it was first saved, or else made; for a directory, see noteHistoryBegins and noteExpired
	saved  int64 // when it got its present contents
}

// They are usually the same as the ctime, or as each other.
func (s stamps) append(w codec.Writer, ctime int64) codec.Writer {
	return w.Int(ctime - s.saved).Int(s.saved - s.filled).Int(s.filled - s.born).Int(s.named - s.born)
}

func readStamps(r *codec.Reader, ctime int64) (s stamps) {
	s.saved = ctime - r.Int()
	s.filled = s.saved - r.Int()
	s.born = s.filled - r.Int()
	s.named = s.born + r.Int()
	return s
}

// newStamps are for every new inode, since any may be moved into a project that is then rolled back.
func (c *call) newStamps() stamps { return stamps{c.now, c.now, c.now, c.now} }

func decodeNamed(value []byte) int64 {
	if len(value) == 0 {
		return 0
	}
	r := codec.NewReader(value)
	return r.Int()
}

// namedAt returns since when a file has had one of its names.
func namedAt(r kv.Reader, p place) int64 {
	if n := p.file; n.parent == p.dir.ino && bytes.Equal(n.name, p.name) {
		return n.stamps.named
	}
	value, _ := r.Get(aliasKey(p.file.ino, p.dir.ino, p.name))
	return decodeNamed(value)
}

// A record is what former entries and versions have in common. Like a file in the trash,
// it stays with the owner, group and project of its time, unless that has an heir (heir.go).
type record struct {
	from, until  int64 // until is in the key
	keptFrom     int64
	by, uid, gid uint32
	project      uint64
	bytes        int64 // what it counts for
}

func (c *call) newRecord(n *inode, project uint64, from, until int64) record {
	return record{from: from, until: until, keptFrom: max(c.keptFrom(), until), by: c.who.UID, uid: n.uid, gid: n.gid, project: project}
}

func (r record) append(w codec.Writer) codec.Writer {
	return w.Int(r.until - r.from).Int(r.keptFrom - r.until).Uint32(r.by).Uint32(r.uid).Uint32(r.gid).Ino(r.project).Int(r.bytes)
}

func readRecord(r *codec.Reader, until int64) record {
	return record{until - r.Int(), until, until + r.Int(), r.Uint32(), r.Uint32(), r.Uint32(), r.Ino(), r.Int()}
}

func (r record) charge() quota.Charge {
	return quota.Charge{UID: r.uid, GID: r.gid, Project: r.project, Usage: quota.Usage{Bytes: r.bytes, DeletedBytes: r.bytes, Records: 1}}
}

func appendTime(key []byte, t int64) []byte { return binary.BigEndian.AppendUint64(key, uint64(t)) }

func (r record) expiryKey(of []byte) []byte {
	return append(appendTime(key(expiryTable, r.project, nil), r.keptFrom), of...)
}

func (r record) add(tx *quota.Txn, key, value []byte) {
	tx.Put(key, value)
	tx.Put(r.expiryKey(key), nil)
	tx.Move(quota.Charge{}, r.charge())
	tx.Fail(noteEnd(tx, r.until))
}

func (r record) remove(tx *quota.Txn, key []byte) {
	tx.Delete(key)
	tx.Delete(r.expiryKey(key))
	tx.Move(r.charge(), quota.Charge{})
}

// concerns is the trash's rule: a directory may have been opened up since, so the past
// is only for those who are known to have been there.
func (c *call) concerns(r record) bool {
	return c.who.Root() || !c.who.Anonymous && (c.who.UID == r.uid || c.who.UID == r.by)
}

// A former entry is a name that a file has lost.
type former struct {
	record
	name []byte
	ino  uint64
	why  ending
}

func formerPrefix(dir uint64, name []byte) []byte { return append(key(formerTable, dir, name), 0) }

// hadBothNames reports whether the history has a file under that very name, at a time when it already had its present one.
// If those are in two projects, only an administrator's split can have parted them. A user who could have a file
// in two could pass either's limit, since it counts in one at a time.
func (c *call) hadBothNames(p place, n *inode) (was bool) {
	if c.shadow != nil {
		return false
	}
	prefix := formerPrefix(p.dir.ino, p.name)
	c.r.Scan(prefix, kv.PrefixEnd(prefix), func(key, value []byte) bool {
		e, err := decodeFormer(key, value)
		was = err == nil && e.ino == n.ino && e.until-n.stamps.named > int64(2*answeredAfter) // an end can be dated ahead
		return !was
	})
	return was
}

func formerKey(dir uint64, name []byte, until int64, ino uint64) []byte {
	return binary.BigEndian.AppendUint64(appendTime(formerPrefix(dir, name), until), ino)
}

func (e former) encode() []byte { return e.append(codec.NewWriter(32)).Uint(uint64(e.why)) }

func decodeFormer(key, value []byte) (former, error) {
	const numbers = 16
	if len(key) < keyHead+1+numbers {
		return former{}, wire.Errorf(wire.Damaged, "the key %q is not a former entry's", key)
	}
	tail, r := key[len(key)-numbers:], codec.NewReader(value)
	e := former{name: bytes.Clone(key[keyHead : len(key)-numbers-1]), ino: binary.BigEndian.Uint64(tail[8:])}
	e.record, e.why = readRecord(&r, int64(binary.BigEndian.Uint64(tail))), ending(r.Uint32())
	return e, r.Close("former entry")
}

// An ending is why a file loses a name.
type ending int

const (
	moved ending = iota
	removed
	// superseding is removed, from a file that keeps another name. Something in the trash may have had this one before.
	superseding
)

// keepEntry records that a name is about to end, if its project wants that. The caller stores the file.
func (c *call) keepEntry(p place, why ending) error {
	if p.dir.project == 0 {
		return nil
	}
	project, err := quota.Load(c.r.Get, quota.Project(p.dir.project))
	if err != nil || !project.Trash {
		return err
	}
	n, from := p.file, namedAt(c.r, p)
	if why == removed && n.links > 1 {
		why = superseding
		c.markLostLink(p.dir.ino, 0)
	}
	switch {
	case why == removed && n.links == 1: // it goes to the trash, and this is how it is found
	case why == superseding && project.VersionsSince == 0:
		// No removal is refused for this, so links that come and go must not fill the quota.
		// Only the first after a file that went to the trash is needed.
		if (quota.Charge{UID: n.uid, GID: n.gid, Project: p.dir.project}).HasSpareRecords(c.r.Get) != nil && c.lastEnding(p) != removed {
			c.markLostLink(p.dir.ino, c.keptFrom())
			return nil
		}
	case project.VersionsSince == 0:
		return nil
	case n.endOfContents(max(c.now, from))-from < spacing(project):
		// Versions spend from the same bucket, so one that was kept under this name has paid for it too.
		depth := int64(quickReplacements)
		if c.conditional {
			depth = quickUndoings
		}
		if allowed := n.kept.spend(c.env.Now, spacing(project), depth); !allowed && n.kept.newest <= from {
			if err := c.admitQuickName(n, p.dir.project); err != nil {
				return err
			}
		}
	}
	c.addFormer(n, p.dir.ino, p.name, p.dir.project, from, why)
	return nil
}

// addFormer records in a project that a name, which a file has had since a time, ends now.
func (c *call) addFormer(n *inode, dir uint64, name []byte, project uint64, from int64, why ending) {
	until := n.endOfContents(max(c.now, from))
	key := formerKey(dir, name, until, n.ino)
	if _, twice := c.r.Get(key); !twice {
		e := former{record: c.newRecord(n, project, from, until), why: why}
		e.add(c.tx, key, e.encode())
	}
}

// lastEnding returns how a name was last removed, or moved if it never was.
func (c *call) lastEnding(p place) (why ending) {
	prefix := formerPrefix(p.dir.ino, p.name)
	c.r.Scan(prefix, kv.PrefixEnd(prefix), func(key, value []byte) bool {
		if e, err := decodeFormer(key, value); err == nil && e.why != moved {
			why = e.why
		}
		return true
	})
	return why
}

// admitQuickName bounds the former entries of a file that loses names faster than its bucket allows. They cannot
// be sampled as its contents are: it would have had no name at some times, and a rollback would not miss it.
func (c *call) admitQuickName(n *inode, project uint64) error {
	if c.shadow != nil {
		return nil
	}
	err := quota.Charge{UID: n.uid, GID: n.gid, Project: project}.HasSpareRecords(c.r.Get)
	if wire.KindOf(err) == wire.OverQuota && c.tx.Overdraft > 0 { // it has been answered already
		c.reply.Vacate = true
		return nil
	}
	return err
}

// A Due is a record whose time is up.
type Due string

// ExpiredHistory is Expired for former entries and versions.
func ExpiredHistory(r kv.Reader, now int64, visit func(Due) bool) error {
	more := true
	return quota.Each(r, wire.Quota_PROJECT, 0, func(s quota.Subject, a quota.Account) bool {
		if first := key(expiryTable, s.ID, nil); a.Records > 0 {
			r.Scan(first, appendTime(bytes.Clone(first), DueBefore(r, now, a.Retention)), func(key, _ []byte) bool {
				more = len(key) <= keyHead+8 || visit(Due(key[keyHead+8:]))
				return more
			})
		}
		return more
	})
}

// ExpireHistory is Expire for former entries and versions.
func ExpireHistory(tx kv.Txn, env catalog.Env, due Due) (done bool, err error) {
	return true, endRecord(tx, env, due, func(r record) (bool, error) {
		project, err := quota.Load(tx.Get, quota.Project(r.project))
		return err == nil && r.keptFrom < env.Now-project.Retention, err
	})
}

// endRecord ends a former entry or a version, if it is still there and isDue, unless it has an heir.
func endRecord(tx kv.Txn, env catalog.Env, due Due, isDue func(record) (bool, error)) error {
	key := []byte(due)
	value, ok := tx.Get(key)
	if !ok {
		return nil
	}
	return quota.Transact(tx, func(tx *quota.Txn) error {
		if key[0] == versionTable {
			return expireVersion(tx, key, value, env.Now, isDue)
		}
		e, err := decodeFormer(key, value)
		if err != nil {
			return err
		}
		if due, err := isDue(e.record); !due {
			return err
		}
		heir, err := heirOf(tx, legacy{ino: idOf(key), dir: idOf(key), project: e.project, keptFrom: e.keptFrom}, env.Now)
		if heir == 0 && e.why == removed && hasCaughtPart(tx, e.ino) {
			heir = e.safetyNetAfter(tx, env.Now)
		}
		if err != nil {
			return err
		} else if heir != 0 {
			e.passTo(tx, key, heir)
			tx.Put(key, e.encode())
			return nil
		}
		e.remove(tx, key)
		return noteExpired(tx, idOf(key), e)
	})
}
