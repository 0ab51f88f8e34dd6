package meta

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A checkpointer keeps the state that a server had before it began to catch up, until its
// site has the contents too. Were the site cut off again in between, the latest state
// would name generations that are out of reach. namespace.ReadStale then uses the older.
//
// It stands before the replica, and withholds the primary's messages while it works. To
// the replica they are lost, and the primary sends them again.
type checkpointer struct {
	database *metadb.DB
	site     int
	log      *slog.Logger
	leased   func() bool

	wake wait.Notifier

	mu    sync.Mutex
	state checkpointerState
}

type checkpointerState int

const (
	// listed: the last word was that the membership lists this server, or there has been none.
	listed checkpointerState = iota
	// checkpointing: it has been told that it is left out, and takes no record yet.
	checkpointing
	// catchingUp: it has its checkpoint for this absence.
	catchingUp
)

// admit reports whether the replica may have a primary's message.
func (c *checkpointer) admit(m *wire.Append) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.state == catchingUp && !m.LeftOut:
		c.state = listed
	case c.state == listed && m.LeftOut && !c.database.Whole():
		c.state = catchingUp // it has never answered a read, and has nothing to keep
	case c.state == listed && m.LeftOut:
		c.state = checkpointing
		c.wake.Notify()
	}
	return c.state != checkpointing
}

// run makes checkpoints until ctx ends, and drops them once the site has caught up, or the
// disk is needed for more than stale reads. One goroutine does both, so a drop that was
// decided under a lease cannot take a later checkpoint.
func (c *checkpointer) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
			keepCheckpoint(c.database, c.log)
			c.mu.Lock()
			c.state = catchingUp
			c.mu.Unlock()
		case <-time.After(wait.Lull(time.Second)):
			leased := c.noteLease()
			if c.database.Checkpoints.Oldest() > 0 && (leased && c.siteCaughtUp() || c.database.NearlyFull()) {
				c.log.Info("dropping the checkpoints", "disk_nearly_full", c.database.NearlyFull())
				c.database.Checkpoints.Drop()
			}
		}
	}
}

// keepCheckpoint gives up at an error: catching up matters more.
func keepCheckpoint(database *metadb.DB, log *slog.Logger) {
	began := time.Now()
	if err := database.Checkpoints.Add(); err != nil {
		log.Error("cannot keep a checkpoint; if this site is cut off while it catches up, some files may be unreadable here", "error", err)
		return
	}
	log.Info("kept a checkpoint before catching up", "took", time.Since(began))
}

// noteLease reports whether the server has a lease. If so, no record has been numbered
// without it, and any absence is still to come, even if it has been announced.
func (c *checkpointer) noteLease() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	leased := c.leased()
	if leased && c.state == catchingUp {
		c.state = listed
	}
	return leased
}

func (c *checkpointer) siteCaughtUp() bool {
	view := c.database.View(metadb.Committed)
	behind, err := catalog.Behind(view, c.site)
	return errors.Join(err, view.Close()) == nil && !behind
}
