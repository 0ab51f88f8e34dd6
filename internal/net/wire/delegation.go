package wire

import "time"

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
