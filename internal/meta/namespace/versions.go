package namespace

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/meta/namespace/writers"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// See journal/115-attacking-versions-and-accounts.md for the limits on restoring.

// A save keeps the generation that it replaces if the file's last version is at least a spacing
// old. Sooner than that, it spends from a token bucket that gains one in each spacing. So a person's
// edits are all kept, a log or a database is sampled, and whatever lasted for a spacing is never missed.
const (
	spacingsPerRetention = 1000
	quickEdits           = 20  // the bucket's depth for appends and writes in place
	quickReplacements    = 100 // for truncations and renames, which edits must not starve
	// quickUndoings is for conditional renames, so that a loop leaves a rollback enough to move its file aside and back.
	quickUndoings = quickReplacements + 8
	// maxVersions is beyond what the bucket allows. Restoring, which always keeps one, can reach it.
	maxVersions = 4096
	// Others than the owner stop restoring well short of that, so they cannot push the oldest out.
	maxVersionsForOthers = maxVersions / 2
	// An empty generation briefer than this is the first half of an overwrite.
	briefestEmpty    = int64(time.Second)
	discardedPerStep = 64
)

func spacing(project quota.Account) int64 {
	return max(project.Retention/spacingsPerRetention, int64(time.Second))
}

// keptVersions is what an inode says of its versions.
type keptVersions struct {
	count    uint32
	newest   int64 // the last to be kept
	restored int64 // the one that the present contents were put back from, or zero
	fullAt   int64 // when its token bucket will be full again
}

func (k keptVersions) append(w codec.Writer, ctime int64) codec.Writer {
	return w.Uint32(k.count).Int(k.newest - ctime).Int(k.restored).Int(k.fullAt - ctime)
}

func readKept(r *codec.Reader, ctime int64) keptVersions {
	return keptVersions{r.Uint32(), ctime + r.Int(), r.Int(), ctime + r.Int()}
}

// spend takes a token, unless so many are missing already.
func (k *keptVersions) spend(now, spacing, depth int64) (allowed bool) {
	if k.fullAt-now > quickUndoings*spacing { // the clock has been set back, or the stay shortened
		k.fullAt = now
	}
	fullAt := max(k.fullAt, now) + spacing
	if fullAt-now > depth*spacing {
		return false
	}
	k.fullAt = fullAt
	return true
}

// A version is an earlier generation of a file, with who could read it then. The catalog has its extents.
type version struct {
	record
	ino      uint64
	mode     uint32
	access   acl.List
	mtime    int64
	contents catalog.Contents
}

func versionKey(ino uint64, until int64) []byte {
	return appendTime(key(versionTable, ino, nil), until)
}

func (v *version) key() []byte { return versionKey(v.ino, v.until) }

func (v *version) encode() []byte {
	w := v.append(codec.NewWriter(64)).Uint32(v.mode).Int(v.mtime - v.until).Uint(flag(1, v.access != nil))
	if v.access != nil {
		w = v.access.Append(w)
	}
	return v.contents.Append(w)
}

func decodeVersion(key, value []byte) (*version, error) {
	if len(key) != keyHead+8 {
		return nil, wire.Errorf(wire.Damaged, "the key %q is not a version's", key)
	}
	r, until := codec.NewReader(value), int64(binary.BigEndian.Uint64(key[keyHead:]))
	v := &version{record: readRecord(&r, until), ino: idOf(key), mode: r.Uint32(), mtime: until + r.Int()}
	if r.Uint() != 0 {
		v.access = acl.Read(&r)
	}
	contents, rest, err := catalog.DecodeContents(r.Rest())
	if v.contents = contents; err != nil || len(rest) > 0 {
		r.Fail()
	}
	return v, r.Close("version")
}

var (
	errNoVersion    = wire.Errorf(wire.NotFound, "there is no such version, or it is no longer kept")
	errNotVersioned = wire.Errorf(wire.Invalid, "only a regular file has versions")
)

func loadVersion(r kv.Reader, ino uint64, until int64) (*version, error) {
	key := versionKey(ino, until)
	value, ok := r.Get(key)
	if !ok {
		return nil, errNoVersion
	}
	return decodeVersion(key, value)
}

// oldestVersions returns up to so many of a file's versions.
func oldestVersions(r kv.Reader, n *inode, most int) (versions []*version, err error) {
	if n.kept.count == 0 {
		return nil, nil
	}
	r.Scan(versionKey(n.ino, 0), key(versionTable, n.ino+1, nil), func(key, value []byte) bool {
		var v *version
		if v, err = decodeVersion(key, value); err == nil {
			versions = append(versions, v)
		}
		return err == nil && len(versions) < min(most, int(n.kept.count))
	})
	return versions, err
}

// asInode returns the file as it was, to be judged or described. It must not be stored.
func (v *version) asInode() *inode {
	return &inode{
		ino: v.ino, mode: v.mode, uid: v.uid, gid: v.gid, links: 1, access: v.access,
		atime: v.mtime, mtime: v.mtime, ctime: v.until, contents: v.contents, kept: keptVersions{newest: v.until},
	}
}

// narrow returns n's mode, less what would give these contents readers or privileges that they did not have.
func (v *version) narrow(n *inode) uint32 {
	const groupRead, otherRead = 0o040, 0o004
	mode := n.mode
	if v.mode&otherRead == 0 {
		mode &^= otherRead
		sameGroups := v.gid == n.gid && slices.Equal(v.access.WithMode(0), n.access.WithMode(0))
		if v.mode&groupRead == 0 || !sameGroups {
			mode &^= groupRead
		}
	}
	if v.mode&setuid == 0 || v.uid != n.uid {
		mode &^= setuid
	}
	if v.mode&setgid == 0 || v.gid != n.gid {
		mode &^= setgid
	}
	return mode
}

// saveContents edits a file's contents, and keeps what they were if its project or the safety net wants that.
func (c *call) saveContents(n *inode, op *wire.Save) error {
	var written uint64
	for _, e := range op.Edits {
		if kind := e.GetKind(); kind == wire.Edit_WRITE || kind == wire.Edit_APPEND {
			written += e.GetLength()
		}
	}
	kept, project, sampled, marked := n.kept, uint64(0), false, false
	unfinished := op.Continues && wire.OnlyExtends(op.Edits, n.contents.Size) // so the next contents hold all of these
	if !n.isOrphan() && n.contents.Generation > 0 {
		k, err := c.keeperOf(n)
		if err != nil {
			return err
		}
		if err := c.checkKeepersRoom(n, k, written); err != nil {
			return err
		}
		caught, always, err := c.catchesContents(n, op.Edits)
		if err != nil {
			return err
		} else if caught && k.project == 0 {
			k = keeper{quota.SafetyNet(n.uid), spacing(quota.Account{Retention: quota.SafetyNetTime})}
		}
		if always || !unfinished && c.wantsVersion(n, &kept, k, op.Edits) {
			project, marked = k.project, caught
		} else {
			sampled = k.project != 0
		}
	}
	// What is cut off only moves to a version, whose owner or project may be another, and at a limit.
	cuts := len(op.Edits) == 1 && op.Edits[0].GetKind() == wire.Edit_TRUNCATE && op.Edits[0].GetOffset() < n.contents.Size
	if cuts && (op.Change == nil || op.Change.Uid == nil && op.Change.Gid == nil) {
		c.tx.Lenient = true
	}
	since, stored := n.stamps.saved, n.contents.Stored
	err := c.nextGeneration(n, kept, project, written, func(env catalog.Env) error {
		if n.contents.Generation == 0 && kv.IsSpeculative(c.tx) {
			kv.Foresee(c.tx, &c.env.Record)
			kv.Foresee(c.tx, &c.reply)
			_ = kv.Add(c.tx, c.renumberLayout) // which cannot fail
		}
		if op.Brief {
			c.firstSaved, env.FirstSummary = n, &c.firstSummary
		}
		return catalog.Save(c.tx, env, n.ino, c.session, &n.contents, op.Uploads, op.Edits)
	})
	if unfinished && n.stamps.filled == since && n.kept.count == 0 && c.owns(n) {
		n.stamps.filled = n.stamps.saved // a new file has no history until its writer is done
	}
	if marked && n.kept.newest != kept.newest {
		c.tx.Put(caughtKey(n.ino, n.kept.newest), nil)
	}
	if err == nil && quota.IsSafetyNet(n.project) && n.contents.Stored > stored {
		err = c.checkGrowthInNet(n)
	}
	if err == nil && sampled {
		err = n.noteSampled(c.tx, since)
	}
	return err
}

// noteSampled records that the contents which began at a time were passed over only for being brief. The newest
// version then stands in for them, unless something else has been lost since it ended.
func (n *inode) noteSampled(tx *quota.Txn, since int64) error {
	if n.kept.count == 0 || since == n.stamps.saved {
		return nil
	}
	v, err := loadVersion(tx, n.ino, n.kept.newest)
	if err == errNoVersion {
		return nil
	} else if err == nil && since <= v.sampledUntil(tx) {
		tx.Put(v.expiryKey(v.key()), codec.NewWriter(10).Int(n.stamps.saved-v.until))
	}
	return err
}

// sampledUntil returns the end of the contents that the version stands in for. That is kept with its
// place in the queue for expiry, since release 0.1.0 takes a version with a further field for damage.
func (v *version) sampledUntil(r kv.Reader) int64 {
	value, _ := r.Get(v.expiryKey(v.key()))
	fields := codec.NewReader(value)
	return v.until + fields.Int()
}

// wantsVersion decides whether a save is to keep what it replaces, and spends from the bucket if need be.
func (c *call) wantsVersion(n *inode, kept *keptVersions, k keeper, edits []*wire.Edit) bool {
	now := c.env.Now
	switch {
	case k.project == 0, n.contents.Size == 0 && now-n.stamps.saved < briefestEmpty:
		return false
	case kept.count == 0, now-kept.newest >= k.spacing:
		return true
	}
	depth := int64(quickEdits)
	for _, e := range edits {
		if e.GetKind() == wire.Edit_TRUNCATE && e.GetOffset() < n.contents.Size {
			depth = quickReplacements
		}
	}
	return kept.spend(now, k.spacing, depth)
}

// nextGeneration runs a change that puts so many bytes into a file's contents. Unless project is zero,
// what they were is kept there as a version. The caller stores the file.
func (c *call) nextGeneration(n *inode, kept keptVersions, project, written uint64, change func(catalog.Env) error) (err error) {
	n.preserve(c.tx)
	var waste uint64
	env, before := c.env.Env, n.contents
	now := max(c.now, n.stamps.saved)
	if project != 0 {
		now = n.endOfContents(now)
		env.KeepAs = uint64(now)
		if waste, err = catalog.Waste(c.tx, n.ino); err != nil {
			return err
		}
	}
	if err := change(env); err != nil || n.contents.Generation == before.Generation {
		return err
	}
	if n.kept = kept; project != 0 {
		v := &version{c.newRecord(n, project, n.stamps.saved, now), n.ino, n.mode, n.access, n.mtime, before}
		v.bytes = int64(waste)                                   // it keeps whole blobs
		c.tx.Lenient = c.tx.Lenient || waste > 0 && written == 0 // shrinking always works
		v.add(c.tx, v.key(), v.encode())
		n.kept.count, n.kept.newest = n.kept.count+1, now
	}
	if before.Generation == 0 {
		n.stamps.filled = now
	}
	n.stamps.saved, n.kept.restored = now, 0
	if err := n.chargeNewest(c.tx, min(before.Stored+written-n.contents.Stored, before.Stored)); err != nil {
		return err
	}
	if n.kept.count > maxVersions {
		return n.dropOldest(c.tx, 1)
	}
	return nil
}

// endOfContents returns a time at which the file's present contents can be said to end. Versions are known
// by those times, and shown to the millisecond, so they rise by that much even if the clock has been set back.
func (n *inode) endOfContents(now int64) int64 {
	return max(now, n.stamps.saved, n.kept.newest+int64(time.Millisecond), int64(n.imaging.pinned)+1)
}

// chargeNewest counts bytes that the file no longer has against its newest version, up to that one's
// size. So an append costs no quota beyond its own bytes, and a truncation frees none.
func (n *inode) chargeNewest(tx *quota.Txn, displaced uint64) error {
	if n.kept.count == 0 || displaced == 0 {
		return nil
	}
	v, err := loadVersion(tx, n.ino, n.kept.newest)
	if err == errNoVersion { // it was kept in a project with a shorter stay than those before it
		return nil
	} else if err != nil {
		return err
	}
	before := v.charge()
	if v.bytes = max(v.bytes, int64(min(uint64(v.bytes)+displaced, v.contents.Stored))); v.charge() != before {
		tx.Put(v.key(), v.encode())
		tx.Move(before, v.charge())
	}
	return nil
}

// drop ends one of the file's versions. The caller stores the file.
func (n *inode) drop(tx *quota.Txn, v *version) error {
	v.remove(tx, v.key())
	unmarkCaught(tx, n.ino, v.until)
	n.kept.count--
	return catalog.DropVersion(tx, n.ino, uint64(v.until))
}

func (n *inode) dropOldest(tx *quota.Txn, most int) error {
	versions, err := oldestVersions(tx, n, most)
	if err == nil && len(versions) == 0 {
		return wire.Errorf(wire.Damaged, "inode %d counts versions, and has none", n.ino)
	}
	for _, v := range versions {
		err = cmp.Or(err, n.drop(tx, v))
	}
	return err
}

// discardVersions ends some of the oldest versions.
func (n *inode) discardVersions(tx *quota.Txn) error {
	err := n.dropOldest(tx, discardedPerStep)
	n.store(tx)
	return err
}

func expireVersion(tx *quota.Txn, key, value []byte, now int64, isDue func(record) (bool, error)) error {
	v, err := decodeVersion(key, value)
	if err != nil {
		return err
	}
	if due, err := isDue(v.record); !due {
		return err
	}
	n, err := loadAnyInode(tx, v.ino)
	if err != nil {
		return err
	}
	if !n.reclaiming && !n.isOrphan() {
		l := legacy{
			ino: n.ino, dir: n.parent, project: v.project, keptFrom: v.keptFrom,
			usage: quota.Usage{Bytes: v.bytes}, moved: n.stamps.named > v.keptFrom,
		}
		heir, err := heirOf(tx, l, now)
		if _, caught := tx.Get(caughtKey(n.ino, v.until)); caught && heir == 0 {
			heir = v.safetyNetAfter(tx, now)
		}
		if err != nil {
			return err
		} else if heir != 0 {
			v.passTo(tx, key, heir)
			tx.Put(key, v.encode())
			return nil
		}
	}
	err = n.drop(tx, v)
	n.store(tx)
	return err
}

// readableVersion returns a version that the caller could have read then, and may read now.
func (c *call) readableVersion(n *inode, until int64, held rights) (*version, error) {
	if err := c.require(n, mayRead&^held); err != nil {
		return nil, err
	}
	v, err := loadVersion(c.r, n.ino, until)
	if err == nil && !(c.concerns(v.record) && c.permits(v.asInode(), mayRead)) {
		return nil, wire.AccessDenied
	}
	if err == nil && !c.endedInScope(c.arrivalOf(n, pastAccess), v.until, v.project) {
		return nil, errOutOfScope
	}
	return v, err
}

func (c *call) openVersion(op *wire.OpenVersion) error {
	n, err := c.load(op.GetFile())
	if err != nil {
		return err
	}
	v, err := c.readableVersion(n, op.Version, c.held(n, op.Held))
	if err != nil {
		return err
	}
	c.session = 0 // a grant must not vouch for a session that is merely claimed
	if err := c.show(result{v.asInode(), showAttr, mayRead}, 0); err != nil {
		return err
	}
	c.reply.Grant = c.grant(n.ino, mayRead)
	if c.reply.Layout, err = catalog.VersionLayout(c.r, c.env.Env, n.ino, uint64(v.until), op.From); err != nil {
		return err
	}
	return catalog.MakeReadable(c.r, c.env.Env, n.ino, uint64(v.until), c.reply.Layout, true)
}

func (c *call) versionChange(op *wire.VersionChange) (result, error) {
	n, err := c.load(op.GetFile())
	switch {
	case err != nil:
		return result{}, err
	case n.kind() != typeFile:
		return result{}, errNotVersioned
	case !op.Discard:
		return result{n, showAttr | showLayout, mayRead}, c.revert(n, op.Version)
	case !c.owns(n):
		return result{}, wire.NotPermitted
	case n.kept.count == 0:
		return result{}, errNoVersion
	case op.Version == 0:
		return result{}, n.discardVersions(c.tx)
	}
	versions, err := oldestVersions(c.r, n, discardedPerStep)
	if versions = slices.DeleteFunc(versions, func(v *version) bool { return v.until > op.Version }); err != nil || len(versions) == 0 {
		return result{}, cmp.Or(err, error(errNoVersion))
	}
	err = n.dropOldest(c.tx, len(versions))
	n.store(c.tx)
	return result{}, err
}

func (c *call) mayRevert(n *inode) error {
	switch {
	case !c.permits(n, mayRead) || !c.owns(n) && !c.permits(n, mayWrite):
		return wire.AccessDenied
	case !c.owns(n) && n.kept.count >= maxVersionsForOthers:
		return wire.Errorf(wire.OverLimit, "the file has so many versions that only its owner may restore one; copy it instead")
	}
	return nil
}

// revert puts back a version, or with zero the empty file that was made. Unlike other writes it
// is open to an owner who has made the file read-only, and it passes the quotas that count the version already.
func (c *call) revert(n *inode, until int64) (err error) {
	k, err := c.keeperOf(n)
	if err != nil {
		return err
	}
	v := &version{record: record{uid: n.uid, gid: n.gid, project: cmp.Or(k.project, n.project)}, mode: n.mode, access: n.access, mtime: c.env.Now}
	if until != 0 {
		v, err = c.readableVersion(n, until, 0)
	}
	if err := cmp.Or(err, c.mayRevert(n)); err != nil {
		return err
	}
	if n.links == 0 {
		return wire.Errorf(wire.NotFound, "the file has been deleted; take it out of the trash first")
	}
	// What is replaced is always kept: in the version's own project, if the file's keeps none.
	project := cmp.Or(k.project, v.project)
	if until == 0 && k.project == 0 {
		return errNoVersion
	}
	c.tx.Lenient = v.uid == n.uid && v.gid == n.gid && v.project == cmp.Or(k.project, n.project)
	if until == 0 || n.kept.restored != until { // another version of the same bytes would only push older ones out
		if err := c.putContentsBack(n, project, uint64(until), v.contents); err != nil {
			return err
		}
	}
	n.kept.restored, n.mtime, n.ctime = until, c.env.Now, c.env.Now
	if c.owns(n) { // who alone may choose a time or a mode
		n.mtime, n.mode = v.mtime, v.narrow(n)
		n.access = n.access.WithMode(n.mode)
	}
	if !c.who.Root() {
		n.mode = c.unprivileged(n)
	}
	n.store(c.tx)
	return nil
}

// putContentsBack gives a file one of the catalog's versions of it, or with zero empties it. Unless project is
// zero, what it replaces is kept there, and then in the safety net for the rest of that one's time. The caller stores the file.
func (c *call) putContentsBack(n *inode, project, number uint64, old catalog.Contents) (err error) {
	leases := writers.Load(c.r, n.ino)
	c.makeWay(leases, n, writers.Whole())
	if c.env.LeastGeneration, err = c.leastGeneration(n); err != nil {
		return err
	}
	size, newest, emptied := n.contents.Size, n.kept.newest, []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}
	err = c.nextGeneration(n, n.kept, project, old.Stored, func(env catalog.Env) error {
		if number == 0 {
			return catalog.Save(c.tx, env, n.ino, c.session, &n.contents, nil, emptied)
		}
		return catalog.Revert(c.tx, env, n.ino, number, old, &n.contents)
	})
	if err != nil {
		return err
	}
	if n.kept.newest != newest {
		c.tx.Put(caughtKey(n.ino, n.kept.newest), nil)
	}
	leases.Changed(writers.ScopeOf(emptied), size, n.contents.Size, c.session, 0)
	return cmp.Or(c.dropWithContents(n), leases.Store(c.tx))
}
