package metaclient

import (
	"context"
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// An abandonedChange goes on without its caller, who has usually been killed. The primary may
// have put it aside. If the caller's locks were released meanwhile, it would take effect when
// they were already somebody else's.
type abandonedChange struct {
	uid  uint32
	done <-chan struct{}
}

func (a abandonedChange) over() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// Abandon says that a user has stopped waiting for a change that another goroutine is making,
// and that has its outcome once done is closed. Call.Wait says so by itself.
func (r *Router) Abandon(caller *wire.Caller, done <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.abandon(caller, done)
}

func (r *Router) abandon(caller *wire.Caller, done <-chan struct{}) {
	r.abandoned = append(slices.DeleteFunc(r.abandoned, abandonedChange.over), abandonedChange{caller.GetUid(), done})
}

// AwaitAbandoned returns once a user's abandoned changes have their outcomes, or ctx ends.
// It comes before an unlock.
func (r *Router) AwaitAbandoned(ctx context.Context, caller *wire.Caller) {
	r.mu.Lock()
	r.abandoned = slices.DeleteFunc(r.abandoned, abandonedChange.over)
	abandoned := slices.Clone(r.abandoned)
	r.mu.Unlock()
	for _, change := range abandoned {
		if change.uid == caller.GetUid() {
			select {
			case <-change.done:
			case <-ctx.Done():
			}
		}
	}
}
