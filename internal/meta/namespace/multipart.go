package namespace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"path"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An unfinished multipart upload is an orphan that is in use, so it counts against its quotas, and
// that nothing reclaims until it is aborted or expires. All its parts are appended to that one
// inode, since a blob cannot pass from one inode to another. Its parent and name say where it is
// meant for, which is what a token's scopes go by, and mayContinue.
// See journal/108-multipart-uploads.md.

const (
	// MultipartLife is how long an unfinished upload is kept after its last part.
	MultipartLife = 7 * 24 * time.Hour

	maxLabel       = 32 << 10
	maxMeantFor    = 1024 // as an S3 key
	multipartsPage = 128
	maxFollowed    = 4096 // bytes of symbolic links on the way there
)

var errNoMultipart = wire.Errorf(wire.Gone, "you have no such unfinished upload")

// A Multipart names an unfinished upload.
type Multipart struct {
	UID uint32 // of whoever began it
	Ino uint64
}

func (m Multipart) key() []byte {
	return key(multipartTable, uint64(m.UID), binary.BigEndian.AppendUint64(nil, m.Ino))
}

func multipartOf(key []byte) Multipart {
	if len(key) != keyHead+8 {
		return Multipart{}
	}
	return Multipart{uint32(idOf(key)), binary.BigEndian.Uint64(key[keyHead:])}
}

// unfinishedMark is an unfinished upload's value in the list of orphans.
var unfinishedMark []byte = codec.NewWriter(2).Uint(1)

func marksUnfinished(value []byte) bool { return bytes.Equal(value, unfinishedMark) }

func isUnfinished(r kv.Reader, ino uint64) bool {
	value, _ := r.Get(key(orphanTable, ino, nil))
	return marksUnfinished(value)
}

// checkUnfinished fails unless an inode is one of the caller's unfinished uploads.
func (c *call) checkUnfinished(ino uint64) error {
	if _, ok := c.r.Get(Multipart{c.who.UID, ino}.key()); !ok {
		return errNoMultipart
	}
	return nil
}

func (c *call) beginMultipart(op *wire.Create) (result, error) {
	dir, err := c.load(op.Dir)
	switch {
	case err != nil:
	case !dir.isDir():
		err = wire.NotDirectory
	case len(op.Multipart) > maxLabel:
		err = wire.Errorf(wire.TooLarge, "an upload's label may have %d KiB", maxLabel>>10)
	default:
		err = c.require(dir, mayWrite|mayExec)
	}
	if err == nil {
		err = checkMeantFor(op.Name)
	}
	if err != nil {
		return result{}, err
	}
	n, err := c.newInode(dir, typeFile, &wire.Create{Ino: op.Ino})
	if err != nil {
		return result{}, err
	}
	// It is its owner's alone until it is joined, which decides who else may use it.
	n.mode, n.access, n.parent, n.name, n.inUse = typeFile|0o600, nil, dir.ino, op.Name, true
	if above := pathOf(c.r, dir.ino); above != "" {
		// The directory may go before the upload ends, as S3's do with their last key. Its path stays.
		n.parent, n.name = wire.RootIno, []byte(path.Join(above, string(op.Name))[1:])
	}
	c.tx.Put(key(orphanTable, n.ino, nil), unfinishedMark)
	c.tx.Put(Multipart{c.who.UID, n.ino}.key(), codec.NewWriter(16+len(op.Multipart)).Uint(uint64(c.env.Now)).Bytes(op.Multipart))
	n.store(c.tx)
	return result{file: n, show: showAttr | showCreated}, nil
}

// mayContinue comes before any change that would renew an unfinished upload. The caller must still be able
// to make a file where it is meant for, and it counts against the project that is there now. Otherwise a
// former member could keep a project's quota in use for ever. The caller stores the inode.
func (c *call) mayContinue(n *inode) error {
	if !n.isOrphan() || !n.inUse || c.shadow != nil || !isUnfinished(c.r, n.ino) {
		return nil
	}
	places := c.newPathCache(0)
	at := places.find(n.parent)
	if at.dir == nil || at.dir.links == 0 { // release 0.1.0 kept no path
		at = places.find(cmp.Or(n.project, wire.RootIno))
	}
	if at.dir == nil || !at.reachable {
		return wire.AccessDenied
	}
	names := bytes.Split(n.name, []byte("/"))
	dir, err := c.deepestOn(at.dir, names[:len(names)-1])
	if err != nil {
		return err
	}
	if err := c.require(dir, mayWrite|mayExec); err != nil {
		return err
	}
	n.project = dir.project
	return nil
}

// deepestOn returns the last directory that the caller can reach on a path. It follows symbolic links, as a client does.
func (c *call) deepestOn(dir *inode, names [][]byte) (*inode, error) {
	for followed := 0; len(names) > 0 && c.permits(dir, mayExec); {
		name, ino := names[0], dir.ino
		names = names[1:]
		switch string(name) {
		case "", ".":
			continue
		case "..":
			if dir.ino != wire.RootIno {
				ino = dir.parent
			}
		default:
			value, ok := c.r.Get(entryKey(dir.ino, name))
			if !ok {
				return dir, nil
			}
			var err error
			if ino, _, err = decodeEntry(value); err != nil {
				return nil, err
			}
		}
		next, err := loadInode(c.r, ino)
		switch {
		case err != nil:
			return nil, err
		case next.isDir():
			dir = next
			continue
		case next.kind() != typeSymlink || followed > maxFollowed:
			return dir, nil
		}
		followed, names = followed+1+len(next.target), append(bytes.Split(next.target, []byte("/")), names...)
		if bytes.HasPrefix(next.target, []byte("/")) {
			if dir, err = loadInode(c.r, wire.RootIno); err != nil {
				return nil, err
			}
		}
	}
	return dir, nil
}

func checkMeantFor(path []byte) error {
	if len(path) > maxMeantFor {
		return wire.NameTooLong
	}
	for name := range bytes.SplitSeq(path, []byte("/")) {
		if isDots(name) {
			return wire.Errorf(wire.Invalid, "an upload's path cannot have . or .. in it")
		}
		if err := checkName(name); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) listMultiparts(op *wire.MultipartQuery) (err error) {
	from, through := op.GetAfter()+1, uint64(math.MaxUint64)
	if op.GetOnly() != 0 {
		from, through = op.Only, op.Only
	}
	type row struct {
		ino   uint64
		value []byte
	}
	var rows []row
	c.r.Scan(Multipart{c.who.UID, from}.key(), append(Multipart{c.who.UID, through}.key(), 0), func(key, value []byte) bool {
		rows = append(rows, row{multipartOf(key).Ino, bytes.Clone(value)})
		return len(rows) < multipartsPage
	})
	c.reply.More = len(rows) == multipartsPage
	for _, row := range rows {
		m := &wire.Multipart{Attr: &wire.Attr{Ino: row.ino}} // all that is shown of one beyond the scopes
		if c.scopeRights(row.ino) != 0 {
			if m, err = c.describeMultipart(row.ino, row.value); err != nil {
				return err
			}
		}
		c.reply.Multiparts = append(c.reply.Multiparts, m)
	}
	return nil
}

func (c *call) describeMultipart(ino uint64, value []byte) (*wire.Multipart, error) {
	fields := codec.NewReader(value)
	m := &wire.Multipart{Begun: int64(fields.Uint()), Label: fields.Bytes()}
	if err := fields.Close("unfinished upload"); err != nil {
		return nil, err
	}
	n, err := loadInode(c.r, ino)
	if err == nil {
		m.Attr, err = c.attr(n, c.r.Get)
	}
	return m, err
}

func (c *call) abortMultipart(op *wire.AbortMultipart) error {
	if err := c.checkUnfinished(op.GetIno()); err != nil {
		return err
	}
	n, err := loadInode(c.r, op.Ino)
	if err == nil {
		c.tx.Lenient = true
		Multipart{c.who.UID, n.ino}.abandon(c.tx, n)
	}
	return err
}

// abandon makes an ordinary orphan of an upload.
func (m Multipart) abandon(tx *quota.Txn, n *inode) {
	tx.Delete(m.key())
	n.setOrphan(tx, false)
	n.store(tx)
}

// joinMultipart finishes an upload. Others see what they would if it had been a Create with a save.
func (c *call) joinMultipart(n *inode, p place, op *wire.Join) (result, error) {
	if err := c.mayJoin(n, p, op); err != nil {
		return result{}, err
	}
	blank, err := c.blankInode(p.dir, typeFile, &wire.Create{Mode: op.As.GetMode() & 0o777, Umask: op.As.GetUmask()})
	if err != nil {
		return result{}, err
	}
	c.tx.Delete(Multipart{c.who.UID, n.ino}.key())
	c.tx.Delete(key(orphanTable, n.ino, nil))
	n.uid, n.gid, n.mode, n.access, n.inUse = blank.uid, blank.gid, blank.mode, blank.access, false
	n.mtime, n.ctime = c.env.Now, c.env.Now
	if p.file != nil {
		if err := c.replace(p, n, op.As); err != nil {
			return result{}, err
		}
	}
	least, err := c.leastGeneration(n)
	if err != nil {
		return result{}, err
	}
	c.env.LeastGeneration = max(c.env.LeastGeneration, least)
	if err := catalog.Join(c.tx, c.env.Env, n.ino, &n.contents, op.Ranges); err != nil {
		c.reply.Attr = &wire.Attr{Ino: n.ino}
		return result{}, err
	}
	if err := c.attach(n, p.dir, p.name); err != nil {
		return result{}, err
	}
	n.stamps = c.newStamps()
	n.joined = c.env.Now
	if err := c.setFirstXattrs(n, op.As.GetXattrs()); err != nil {
		return result{}, err
	}
	n.store(c.tx)
	return result{n, showAttr | showLayout, mayRead}, nil
}

func (c *call) mayJoin(n *inode, p place, op *wire.Join) error {
	if err := c.checkUnfinished(n.ino); err != nil {
		return err
	}
	switch {
	case n.contents.Generation != op.Generation:
		return wire.Errorf(wire.Changed, "a part has been added to the upload")
	case p.file == nil:
		return c.require(p.dir, mayWrite|mayExec)
	case op.As.GetReplace() == wire.Create_NEVER:
		return wire.Exists
	case c.env.Peer.Scopes != nil && c.reachOfName(p.dir.ino, p.name).at&auth.Modify == 0:
		return errOutOfScope
	}
	return c.mayReplace(p, typeFile, op.As.GetReplace())
}

// IdleMultiparts visits the unfinished uploads whose time is up. It reads all that are unfinished.
func IdleMultiparts(r kv.Reader, now int64, visit func(Multipart) bool) {
	r.Scan([]byte{multipartTable}, []byte{multipartTable + 1}, func(key, _ []byte) bool {
		m := multipartOf(key)
		n, err := loadInode(r, m.Ino)
		return err != nil || !n.idleAt(now) || visit(m)
	})
}

func (n *inode) idleAt(now int64) bool { return n.ctime < now-int64(MultipartLife) }

// ExpireMultipart aborts an upload whose time is up. It leaves any other alone, and is
// always done in one step.
func ExpireMultipart(tx kv.Txn, env catalog.Env, m Multipart) (done bool, err error) {
	return true, amend(tx, m.Ino, func(tx *quota.Txn, n *inode) error {
		if _, unfinished := tx.Get(m.key()); unfinished && n.idleAt(env.Now) {
			m.abandon(tx, n)
		}
		return nil
	})
}

func (c checker) checkMultiparts() {
	listed := map[uint64]bool{}
	c.r.Scan([]byte{multipartTable}, []byte{multipartTable + 1}, func(key, _ []byte) bool {
		ino := multipartOf(key).Ino
		listed[ino] = c.require(ino, isUnfinished(c.r, ino), "it is listed as an unfinished upload, and is not one")
		return true
	})
	c.eachKey(orphanTable, func(ino uint64, _, value []byte) {
		c.require(ino, !marksUnfinished(value) || listed[ino], "it is an unfinished upload, and is not listed as one")
	})
}
