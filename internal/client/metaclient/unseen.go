package metaclient

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A hold also covers the files that were made under it, until their first saves: servers refuse
// them to every other client. So this client knows their attributes without asking, and may put
// off changing them. See journal/103-attributes-wait-for-close.md.

// claimWait bounds the wait for a new hold to be confirmed, which should take one round trip.
const claimWait = wire.CacheLease / 4

// An unseenFile was made under a hold that still lasts, and nobody but its maker has used it.
type unseenFile struct {
	hold  *hold
	name  string
	ino   uint64
	used  bool     // this client has made a request after which nothing more may be put off
	attrs Deferred // the change that has been put off, if any
	// attrsAhead is closed if that is committed ahead of the save that it was put off for.
	attrsAhead chan struct{}
}

func (t *Holds) addUnseen(h *hold, create *wire.Create) {
	if len(t.unseen) < maxDeferred && h.unseen[string(create.Name)] == nil {
		f := &unseenFile{hold: h, name: string(create.Name), ino: create.Ino}
		t.unseen[f.ino], h.unseen[f.name] = f, f
	}
}

// ForgetUnseen says that a file has been saved or closed, and has no attributes left to commit.
func (t *Holds) ForgetUnseen(ino uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forgetUnseen(t.unseen[ino])
}

func (t *Holds) forgetUnseen(f *unseenFile) {
	if f != nil {
		delete(t.unseen, f.ino)
		delete(f.hold.unseen, f.name)
	}
}

func (f *unseenFile) isCovered() bool { return f != nil && !f.used && f.hold.answersFor(f.hold.caller) }

// IsUnseen reports whether a file is, just now, as its creation and DeferAttrs have left it.
func (t *Holds) IsUnseen(ino uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.unseen[ino].isCovered()
}

// AwaitHold waits a little for the primary to confirm the hold that came with a file's creation.
func (t *Holds) AwaitHold(ctx context.Context, ino uint64) {
	var claim *cache.Claim
	t.mu.Lock()
	if f := t.unseen[ino]; f != nil && !f.used && !f.isCovered() {
		claim = f.hold.claim
	}
	t.mu.Unlock()
	if claim != nil {
		select {
		case <-claim.Settled():
		case <-time.After(claimWait):
		case <-ctx.Done():
		}
	}
}

// DeferAttrs reports whether a change to a file's attributes may be answered before it is
// committed. If so, it is sent before anything could notice. ForgetUnseen must follow its outcome.
func (t *Holds) DeferAttrs(ino uint64, attrs Deferred) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := t.unseen[ino]
	if !f.isCovered() || !t.hasRoom(answeredSize*len(t.unseen)) {
		return false
	}
	if f.attrs != attrs {
		f.attrs, f.attrsAhead = attrs, make(chan struct{})
	}
	f.hold.used = time.Now()
	return true
}

// AttrsWentAhead says, once, that a file's deferred attributes have been committed without its bytes.
func (t *Holds) AttrsWentAhead(ino uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if f := t.unseen[ino]; f != nil && f.attrs != nil {
		close(f.attrsAhead)
	}
}

// attrsNoticedBy returns the deferred attributes that a request could notice. Unless it only
// looks, it also keeps any more from being deferred: it may open the file, or move it.
func (t *Holds) attrsNoticedBy(req *wire.Request) (deferred []Deferred) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.unseen) == 0 {
		return nil
	}
	looks := req.Effects().Is(wire.OnlyLooks)
	notice := func(f *unseenFile) {
		if f == nil {
			return
		}
		f.used = f.used || !looks
		// Only its maker has the file open, and shows the attributes by itself. It may be asking for their very save.
		if f.attrs != nil && !renewsGrant(req) {
			deferred = append(deferred, f.attrs)
		}
	}
	if t.unseen[req.GetCreate().GetIno()] != nil { // it is the file's own creation
		return nil
	}
	visit(req, visitor{
		name: func(dir uint64, name []byte) {
			if h := t.dirs[dir]; h != nil {
				notice(h.unseen[string(name)])
			}
		},
		inode: func(ino uint64) { notice(t.unseen[ino]) },
		directory: func(dir uint64) {
			if h := t.dirs[dir]; h != nil {
				deferred = append(deferred, h.deferredAttrs()...)
			}
		},
		anywhere: func() {
			for _, f := range t.unseen {
				notice(f)
			}
		},
	})
	return deferred
}

func (h *hold) deferredAttrs() (deferred []Deferred) {
	for _, f := range h.unseen {
		if f.attrs != nil {
			deferred = append(deferred, f.attrs)
		}
	}
	return deferred
}
