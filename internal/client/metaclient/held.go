package metaclient

import (
	"cmp"
	"context"
	"errors"

	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// One request may find so many directories held, one after another, and each of them so often.
	maxHeldInTheWay, maxHoldsEnded = 4096, 8
	// starvedAfter is how often a request is refused with Held before writing behind is suspended until
	// it is done. Else the client's other calls could begin a new lease each time that it had ended one.
	starvedAfter = 2
)

// heldCounts are the refusals with Held that one request has met.
type heldCounts struct {
	total int
	byDir map[uint64]int
}

// count reports whether it is worth making way once more. To meet another directory is progress.
func (c *heldCounts) count(refusal *wire.Reply) bool {
	if c.byDir == nil {
		c.byDir = map[uint64]int{}
	}
	dir := cmp.Or(refusal.GetRecall().GetDir(), refusal.GetRecall().GetId(), refusal.GetAttr().GetIno())
	c.byDir[dir]++
	c.total++
	return c.byDir[dir] <= maxHoldsEnded && len(c.byDir) <= maxHeldInTheWay
}

// MakeWay has the holder of a directory, for which a request was refused with Held, commit its work
// there and let go. Do does so by itself.
func (r *Router) MakeWay(ctx context.Context, req *wire.Request, refusal *wire.Reply) error {
	end, err := r.leases.MakeWay(ctx, req, refusal)
	if end == nil {
		return err
	}
	switch _, err := r.Do(ctx, end); {
	case err == nil, errors.Is(err, wire.Gone):
		return nil
	case ctx.Err() != nil:
		return gaveUp(ctx)
	case errors.Is(err, wire.Unknown): // of no concern to the caller, whose own request did nothing
		return wire.Errorf(wire.ReadOnly, "%v", err)
	default:
		return err
	}
}

// checkedSession implements leases.Config.Session.
func (r *Router) checkedSession(ctx context.Context) (leases.Session, uint64, error) {
	session, err := r.Session(ctx)
	if err != nil {
		return nil, 0, err
	}
	lockEpoch := session.LockEpochNumber()
	if checker, ok := ctx.(LockChecker); ok {
		err = checker.CheckLocks()
	}
	return session, lockEpoch, err
}
