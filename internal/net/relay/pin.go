package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// pinsAtOnce is how many blocks one client asks one relay to pin. They are counted apart from its reads, which must not wait for them.
const pinsAtOnce = 128

// CheckPins fails unless the pool can pin.
func (p *Pool) CheckPins() error {
	switch {
	case p == nil || !p.caches:
		return wire.Errorf(wire.NotSupported, "this needs a centre's credential, and a relay at that centre; ask the centre's administrator")
	case !p.direct.Retired():
		return wire.Errorf(wire.NotSupported, "pins need an upgrade that is not finished; ask the administrator to run `twinfs finish-upgrade`")
	}
	return nil
}

// TellAll sends each relay a request that is not an ADD. The reply has the pins of all, and names those that did not answer.
func (p *Pool) TellAll(ctx context.Context, req *wire.PinRequest) (*wire.PinReply, error) {
	replies, failures := make([]*wire.PinReply, len(p.relays)), make([]error, len(p.relays))
	var calls sync.WaitGroup
	for i, w := range p.relays {
		if !slices.Contains(req.Absent, w.name) {
			calls.Go(func() { replies[i], failures[i] = p.tell(ctx, w, req) })
		}
	}
	calls.Wait()
	all := new(wire.PinReply)
	for i, w := range p.relays {
		switch reply := replies[i]; {
		case reply != nil:
			all.Pins, all.Limit, all.Relays = append(all.Pins, reply.Pins...), all.Limit+reply.Limit, all.Relays+1
		case failures[i] == nil || errors.Is(failures[i], wire.Unreachable):
			all.Absent = append(all.Absent, w.name)
		default:
			return nil, failures[i]
		}
	}
	if len(all.Absent) == len(p.relays) {
		return nil, wire.Errorf(wire.Unreachable, "none of the centre's relays answers")
	}
	return all, nil
}

func (p *Pool) tell(ctx context.Context, w *way, req *wire.PinRequest) (reply *wire.PinReply, err error) {
	err = p.call(ctx, w, func(ctx context.Context) (err error) {
		reply, err = wire.NewPinsClient(w.channel).Do(ctx, req)
		return err
	})
	switch {
	case err == nil:
		w.hear()
		return reply, nil
	case ctx.Err() != nil:
		return nil, wire.Errorf(wire.Interrupted, "%v", ctx.Err())
	case transport.FromHandler(err):
		return nil, fmt.Errorf("%s: %w", w.name, transport.FromError(err))
	}
	return nil, wire.Errorf(wire.Unreachable, "the relay %s does not answer", w.name)
}

// A Pinning adds the blocks of one file to a pin. Only one goroutine may use it.
type Pinning struct {
	pool  *Pool
	req   *wire.PinRequest
	ino   uint64
	grant func(context.Context) *wire.Grant

	ctx   context.Context
	calls *errgroup.Group
	added map[Name]bool
}

// Pinning begins on a file. The caller must call Wait. The grant is asked for as each block's turn comes.
func (p *Pool) Pinning(ctx context.Context, req *wire.PinRequest, ino uint64, grant func(context.Context) *wire.Grant) *Pinning {
	calls, ctx := errgroup.WithContext(ctx)
	return &Pinning{pool: p, req: req, ino: ino, grant: grant, ctx: ctx, calls: calls, added: map[Name]bool{}}
}

// Add has each whole block that holds part of a range fetched and pinned, by the relay that readers will ask for it.
// It stops short at bytes that have no pass, and reports whether there were none such.
func (n *Pinning) Add(blob *wire.Blob, at, end uint64) bool {
	for at < end && n.ctx.Err() == nil {
		pass := blob.PassFor(at, 1)
		if len(pass.GetSeal()) == 0 {
			return false
		}
		block := n.pool.requestFor(n.ino, blob, pass)
		block.Offset, block.Length = wholeAround(pass, at)
		if name := KeyOf(pass, block).Name; !n.added[name] {
			block.Name, n.added[name] = name[:], true
			n.start(block)
		}
		at = block.Offset + block.Length
	}
	return true
}

func (n *Pinning) start(block *wire.BlockRequest) {
	keepers := slices.DeleteFunc(n.pool.keepersOf(Name(block.Name)), func(w *way) bool { return slices.Contains(n.req.Absent, w.name) })
	if len(keepers) == 0 {
		n.calls.Go(func() error { return wire.Errorf(wire.Invalid, "no relay is left to pin it") })
		return
	}
	select {
	case keepers[0].pins <- struct{}{}:
	case <-n.ctx.Done():
		n.calls.Go(n.ctx.Err)
		return
	}
	n.calls.Go(func() error {
		defer func() { <-keepers[0].pins }()
		block.Grant = n.grant(n.ctx)
		_, err := n.pool.tell(n.ctx, keepers[0], &wire.PinRequest{Step: wire.PinRequest_ADD, Pin: n.req.Pin, Block: block})
		return err
	})
}

// Wait returns once all the blocks are on the relays' disks, or one has failed.
func (n *Pinning) Wait() error {
	n.calls.Go(n.ctx.Err) // in case Add has stopped short for the caller's context
	return n.calls.Wait()
}
