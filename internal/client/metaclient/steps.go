package metaclient

import (
	"context"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxSteps bounds the steps that are remembered.
const maxSteps = 1 << 14

// A step is a name in a directory, as one user finds it.
type step struct {
	dir           uint64
	name          string
	uid, gid      uint32
	groupsLeftOut bool
}

type leased struct {
	attr *wire.Attr
	end  time.Time
}

// steps holds the steps to directories that a server has leased to this client.
type steps struct {
	mu      sync.RWMutex
	known   map[step]leased
	recalls uint64 // from all servers
}

// drop gives up every lease, those still on their way included.
func (s *steps) drop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.known = nil
	s.recalls++
}

// Step is a Lookup of one name, answered without a server if it leads to a
// directory under a lease. The directory's times and link count may then lag.
func (r *Router) Step(ctx context.Context, caller *wire.Caller, op *wire.Lookup) (*wire.Reply, error) {
	key := step{op.Dir.GetIno(), string(op.Names[0]), caller.GetUid(), caller.GetGid(), caller.GetGroupsLeftOut()}
	op.Lease = len(caller.GetGroups()) == 0 // they are not in the key
	s := &r.steps
	s.mu.RLock()
	known, recalls := s.known[key], s.recalls
	s.mu.RUnlock()
	asked := leaseclock.Now()
	if op.Lease && asked.Before(known.end) {
		return &wire.Reply{Attr: known.attr, Resolved: 1}, nil
	}

	reply, err := r.Do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Lookup{Lookup: op}})
	if term := time.Duration(reply.GetLeaseNanos()); term > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.known == nil || len(s.known) >= maxSteps {
			s.known = map[step]leased{}
		}
		if s.recalls == recalls {
			// It runs from when it was asked for, less an allowance for the clocks' rates.
			s.known[key] = leased{reply.Attr, asked.Add(term - term/16)}
		}
	}
	return reply, err
}
