package repair

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// contain turns a bug into the failure of one piece of work. Ending the process would not help:
// the next primary would plan the same work from the same catalog, and end in its turn. Going on
// is safe, since nothing that a Repairer remembers is acted on until a transaction has checked it.
func (r *Repairer) contain(work func() error) (err error) {
	bug := invariant.Run(func() { err = work() })
	if bug == nil {
		return err
	}
	// One bug may be met for each of a million files.
	if unlogged, ok := r.complaints.admit("bug"); ok {
		invariant.Log(r.log, "some repair failed", bug, "others_not_logged", unlogged)
	}
	return wire.Errorf(wire.Internal, "repair met a bug; see the server's log")
}

// keepRunning runs a task, and starts it again after a pause each time that it meets a bug.
func (r *Repairer) keepRunning(ctx context.Context, task func(context.Context)) {
	for {
		bug := r.contain(func() error { task(ctx); return nil })
		if bug == nil || !wait.Sleep(ctx, time.Second) {
			return
		}
	}
}
