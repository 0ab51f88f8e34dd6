package fileio

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/wire"
)

// createAtPrimary returns as soon as the primary has numbered the creation. A save
// follows it on the same stream, and so need not wait for it. If a failover loses
// the creation and another client takes the name, that save fails.
func (e *Engine) createAtPrimary(ctx context.Context, caller *wire.Caller, n NewFile, f Flags) (*Handle, error) {
	asked, create := time.Now(), n.request(f)
	create.Early = true
	call := e.router.Start(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Create{Create: create}})
	reply, err := call.WaitEarly(ctx)
	if err != nil {
		return nil, err
	}
	h, err := e.acquire(reply.Attr.GetIno(), false).join(ctx, caller, reply, asked, f)
	if err != nil || !reply.Early {
		return h, err
	}
	b := &birth{NewFile: n, handle: h, early: &early{done: make(chan struct{})}}
	h.birth = b
	e.nursery.add(b)
	b.once.Do(func() {
		e.spawn(func() {
			_, b.err = call.Wait(e.ctx)
			e.nursery.remove(b)
			close(b.done)
		})
	})
	return h, nil
}
