package metaclient

import (
	"context"
	"slices"
	"sync"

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

// abandonedChanges lists those that may still be in flight. Its lock is taken last.
type abandonedChanges struct {
	mu   sync.Mutex
	list []abandonedChange
}

func (a *abandonedChanges) add(caller *wire.Caller, done <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.list = append(slices.DeleteFunc(a.list, abandonedChange.over), abandonedChange{caller.GetUid(), done})
}

// await returns once a user's abandoned changes have their outcomes, or ctx ends.
func (a *abandonedChanges) await(ctx context.Context, caller *wire.Caller) {
	a.mu.Lock()
	a.list = slices.DeleteFunc(a.list, abandonedChange.over)
	abandoned := slices.Clone(a.list)
	a.mu.Unlock()
	for _, change := range abandoned {
		if change.uid == caller.GetUid() {
			select {
			case <-change.done:
			case <-ctx.Done():
			}
		}
	}
}
