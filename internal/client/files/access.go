package files

import (
	"context"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/client/files/fetch"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An access is a handle's right to its file: who opened it, and the grant that
// stands in for the permission check from then on.
type access struct {
	router  *metaclient.Router
	clock   Clock
	caller  *wire.Caller
	read    bool
	version int64 // as in Flags

	mu    sync.Mutex
	file  *wire.Ref // nil until it exists
	grant *wire.Grant
	got   time.Time
}

// newAccess returns an access that has yet to be bound.
func (e *Engine) newAccess(caller *wire.Caller, read bool) *access {
	return &access{router: e.router, clock: e.clock, caller: caller, read: read}
}

// bind takes the file and its grant from the reply that opened it.
func (p *access) bind(opened *wire.Reply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.file, p.grant, p.got = opened.Attr.Ref(), opened.Grant, p.clock.Now().Add(-time.Duration(opened.CachedFor))
}

func (p *access) ref() *wire.Ref {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.file
}

// held returns the grant, expired or not. That is enough for a metadata server.
func (p *access) held() *wire.Grant {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.grant
}

// fresh returns a grant for the stores. If it cannot be renewed the old one is
// tried, as it may still be good.
func (p *access) fresh(ctx context.Context) *wire.Grant {
	p.mu.Lock()
	due := p.clock.Now().Sub(p.got) > fetch.RenewAfter
	if due {
		p.got = p.clock.Now() // one caller renews; the others need not wait for it
	}
	p.mu.Unlock()
	if due {
		_, _ = p.reopen(ctx, 0)
	}
	return p.held()
}

// ForSession returns a grant for a session's uploads. The file may have been
// opened before that session was.
func (p *access) ForSession(ctx context.Context, s *metaclient.Session) *wire.Grant {
	if p.held().GetSession() != s.ID() {
		_, _ = p.reopen(ctx, 0) // a store will refuse the old grant, and say why
	}
	return p.fresh(ctx)
}

// Renew gets a new grant.
func (p *access) Renew(ctx context.Context) error {
	_, err := p.reopen(ctx, 0)
	return err
}

func (h *reader) user() uint32 { return h.access.caller.GetUid() }

// reopen fetches the newest layout from an offset on, and renews the grant.
func (p *access) reopen(ctx context.Context, from int64) (openReply, error) {
	return p.fetchLayout(ctx, from, false)
}

// fetchLayout is reopen, for a page or for as much as one reply can hold.
func (p *access) fetchLayout(ctx context.Context, from int64, whole bool) (openReply, error) {
	asked := p.clock.Now()
	open := &wire.Open{File: p.ref(), Held: p.held(), From: uint64(from), Whole: whole}
	reply, err := p.router.Do(ctx, openRequest(p.caller, open, p.version))
	if err != nil {
		return openReply{}, err
	}
	p.mu.Lock()
	p.grant, p.got = reply.Grant, p.clock.Now()
	p.mu.Unlock()
	return openReplyOf(reply, from).askedAt(asked), nil
}

// openRequest asks to open a file, or one of its earlier versions.
func openRequest(caller *wire.Caller, open *wire.Open, version int64) *wire.Request {
	if version == 0 {
		return &wire.Request{Caller: caller, Op: &wire.Request_Open{Open: open}}
	}
	earlier := &wire.OpenVersion{File: open.File, Version: version, Held: open.Held, From: open.From}
	return &wire.Request{Caller: caller, Op: &wire.Request_OpenVersion{OpenVersion: earlier}}
}
