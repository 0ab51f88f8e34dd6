package wire

import (
	"cmp"
	"time"
)

const (
	// MaxBehind is how many changes a delegation's holder may have answered, and not yet seen committed.
	MaxBehind = 1024
	// MaxDelegateDirs is how many directories one Delegate can name.
	MaxDelegateDirs = 64
	// MaxLostChanges is how many a KeepAlive can list.
	MaxLostChanges = 32
	// LostShownFor is how long the grid's status names one.
	LostShownFor = time.Hour
)

// Refs returns the inodes that a request names. The second is nil but for a link or a rename.
func (r *Request) Refs() [2]*Ref {
	switch op := r.GetOp().(type) {
	case *Request_Rename:
		return [2]*Ref{op.Rename.GetFromDir(), op.Rename.GetToDir()}
	case *Request_Link:
		return [2]*Ref{op.Link.GetDir(), op.Link.GetFile()}
	}
	return [2]*Ref{cmp.Or(
		r.GetLookup().GetDir(), r.GetGetAttr().GetFile(), r.GetAccess().GetFile(), r.GetReadDir().GetDir(),
		r.GetReadLink().GetFile(), r.GetOpen().GetFile(), r.GetGetXattr().GetFile(), r.GetListXattr().GetFile(),
		r.GetTestLock().GetFile(), r.GetQuotaQuery().GetFile(), r.GetTrashQuery().GetDir(),
		r.GetCreate().GetDir(), r.GetRemove().GetDir(), r.GetReserve().GetDir(), r.GetTrashChange().GetDir(),
		r.GetSetAttr().GetFile(), r.GetSetXattr().GetFile(), r.GetSave().GetFile(), r.GetTakeRanges().GetFile(), r.GetSetLock().GetFile(),
		r.GetHistoryQuery().GetDir(), r.GetOpenVersion().GetFile(), r.GetVersionChange().GetFile(),
	)}
}

// With returns the request as it is made under a delegation, if there is one.
func (r *Request) With(d *Delegated) *Request {
	if d == nil {
		return r
	}
	return &Request{
		Session: r.Session, LockEpoch: r.LockEpoch, Caller: r.Caller, Expect: r.Expect,
		ToCache: r.ToCache, IgnoreHolds: r.IgnoreHolds, Delegated: d, Op: r.Op,
	}
}
