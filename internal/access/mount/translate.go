package mount

import (
	"cmp"
	"math"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// preferredTransfer is st_blksize, by which stdio and others size their
	// buffers. Every write is a trip to this process, so it is large.
	preferredTransfer = 128 << 10
	nanosPerSecond    = 1_000_000_000
)

// fillEntry is fillAttr for a reply that hands the kernel a reference.
func fillEntry(out *fuse.EntryOut, c *call, s stat, err error) error {
	out.NodeId = s.node
	out.SetEntryTimeout(s.terms.Name)
	out.SetAttrTimeout(s.terms.Attrs)
	if s.Attr == nil { // the kernel is lent the name's absence
		return err
	}
	return fillAttr(&out.Attr, c, s, err)
}

// fillAttrOut is fillAttr for a reply that has only attributes.
func fillAttrOut(out *fuse.AttrOut, c *call, s stat, err error) error {
	out.SetTimeout(s.terms.Attrs)
	return fillAttr(&out.Attr, c, s, err)
}

// fillAttr returns the error, and describes the node if there is none.
func fillAttr(out *fuse.Attr, c *call, s stat, err error) error {
	if err != nil {
		return err
	}
	*out = fuse.Attr{
		Ino:     s.stIno,
		Size:    s.Size,
		Blocks:  (max(s.Stored, s.mapped) + 511) / 512,
		Mode:    s.Mode,
		Nlink:   s.links,
		Owner:   fuse.Owner{Uid: c.fs.ids.LocalUID(s.Uid), Gid: c.fs.ids.LocalGID(s.Gid)},
		Rdev:    s.Rdev,
		Blksize: preferredTransfer,
	}
	out.Atime, out.Atimensec = splitTime(cmp.Or(s.atime, s.Atime))
	out.Mtime, out.Mtimensec = splitTime(s.Mtime)
	out.Ctime, out.Ctimensec = splitTime(s.Ctime)
	if s.standIn != 0 { // the caller's own, or the kernel might refuse it in a sticky directory without asking
		out.Mode, out.Uid = s.standIn|0o777, c.from.Uid
	}
	return nil
}

// splitTime gives a time as the kernel has it: signed seconds, rounded down.
func splitTime(t int64) (seconds uint64, nanos uint32) {
	s, ns := t/nanosPerSecond, t%nanosPerSecond
	if ns < 0 {
		s, ns = s-1, ns+nanosPerSecond
	}
	return uint64(s), uint32(ns)
}

// joinTime is the inverse of splitTime. It clamps to the years 1677 to 2262.
func joinTime(seconds uint64, nanos uint32) int64 {
	const limit = math.MaxInt64/nanosPerSecond - 1
	return min(max(int64(seconds), -limit), limit)*nanosPerSecond + int64(nanos)
}

func attrChangeOf(in *fuse.SetAttrIn, ids *idmap.Map) (a attrChange, err error) {
	a.empty, a.clearsSetID = in.Valid&^fuse.FATTR_KILL_SUIDGID == 0, in.Valid&fuse.FATTR_KILL_SUIDGID != 0
	if size, ok := in.GetSize(); ok {
		a.Size = &size
	}
	a.Change, err = allButSize(in, ids)
	return a, err
}

// allButSize returns all that the request changes but the size, or nil for a
// plain truncation.
func allButSize(in *fuse.SetAttrIn, ids *idmap.Map) (*wire.AttrChange, error) {
	has := func(bits uint32) bool { return in.Valid&bits != 0 }
	setsMtime := has(fuse.FATTR_MTIME) && !has(fuse.FATTR_MTIME_NOW)
	if has(fuse.FATTR_SIZE) && !setsMtime && !has(fuse.FATTR_MODE|fuse.FATTR_UID|fuse.FATTR_GID|fuse.FATTR_ATIME) {
		return nil, nil
	}
	change := &wire.AttrChange{AtimeNow: has(fuse.FATTR_ATIME_NOW), MtimeNow: has(fuse.FATTR_MTIME_NOW)}
	if mode, ok := in.GetMode(); ok {
		change.Mode = &mode
	}
	if has(fuse.FATTR_ATIME) && !change.AtimeNow {
		change.Atime = new(joinTime(in.Atime, in.Atimensec))
	}
	if setsMtime {
		change.Mtime = new(joinTime(in.Mtime, in.Mtimensec))
	}
	if local, ok := in.GetUID(); ok {
		uid, err := ids.GridUID(local)
		if err != nil {
			return nil, err
		}
		change.Uid = &uid
	}
	if local, ok := in.GetGID(); ok {
		gid, err := ids.GridGID(local)
		if err != nil {
			return nil, err
		}
		change.Gid = &gid
	}
	return change, nil
}

func lockOf(in *fuse.LkIn) *wire.Lock {
	lock := &wire.Lock{
		Flock: in.LkFlags&fuse.LK_FLOCK != 0,
		Start: in.Lk.Start, End: in.Lk.End, Owner: in.Owner, Pid: in.Lk.Pid,
	}
	switch in.Lk.Typ {
	case unix.F_RDLCK:
		lock.Kind = wire.Lock_SHARED
	case unix.F_WRLCK:
		lock.Kind = wire.Lock_EXCLUSIVE
	}
	return lock
}
