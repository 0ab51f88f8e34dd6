package meta

import (
	"fmt"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/cluster/replica"
	"github.com/twinfs/twinfs/internal/meta/ledger"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/pathlease"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A primary that resigns for its disk is dropped unasked, so its leases must be over.
const _ = uint64(replica.LetGo - pathlease.Term)

// newPathLeases returns the table of a server that starts now. It has not seen what the
// records in its journal change, so it grants nothing until they are all committed.
func newPathLeases(now time.Duration, l *ledger.Ledger) *pathlease.Table {
	table := pathlease.New(now)
	_, last := l.Last()
	table.Changes(now, last, pathlease.Everything)
	return table
}

// leasedJournal is the ledger as the replica sees it: a record does not count as
// synced while a client may be relying on a directory that it changes.
type leasedJournal struct {
	*ledger.Ledger
	server *server
}

func (j leasedJournal) Append(records []*wire.Record) {
	now := j.server.holder.Now()
	for _, record := range records {
		// The ledger will say so if the changes are malformed.
		namespace.ChangedDirectories(record.Changes, func(dir uint64) { j.server.pathLeases.Changes(now, record.Seq, dir) })
	}
	j.Ledger.Append(records)
}

func (j leasedJournal) Synced() uint64 {
	return j.server.pathLeases.Acknowledgeable(j.server.holder.Now(), j.Ledger.Synced())
}

func (c *caller) holdPathLeases() {
	// One user's clients are penalized together, or new streams would get round it.
	c.pathLeases = &pathlease.Holder{Account: c.peer.Account(), Notify: func(recall uint64) {
		c.recall.Store(recall)
		c.queue(nil, 0)
	}}
	if c.peer.Role != auth.RoleUser {
		c.pathLeases.Account = fmt.Sprintf("%p", c)
	}
	if c.peer.Role == auth.RoleCentre {
		c.pathLeases.Crowd = c.peer.Account()
	}
}

func (s *server) pathLeasesReturned(c *caller, recall uint64) {
	if s.pathLeases.Returned(s.holder.Now(), c.pathLeases, recall) {
		s.step((*replica.Replica).Synced)
	}
}

// addPathLease adds one to the reply, if the client wants it and has found a directory.
// The read began under the standing, with the given record committed.
func (s *server) addPathLease(c call, reply *wire.Reply, under *standing, committed uint64) {
	op := c.GetLookup()
	from, to := op.GetDir().GetIno(), reply.Attr.GetIno()
	if !op.GetLease() || len(op.Names) != 1 || reply.Attr.GetMode()&syscall.S_IFMT != syscall.S_IFDIR {
		return
	}
	reply.LeaseNanos = int64(s.pathLeases.Grant(s.holder.Now(), under.Until, c.from.pathLeases, committed, from, to))
}
