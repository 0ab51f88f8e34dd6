package files

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/client/files/mmap"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// slowMerges is a file whose stores are not merged until it is resumed.
type slowMerges struct {
	mmap.File
	resumed chan struct{}
}

func (s slowMerges) Mapped() mmap.File { return s }
func (s slowMerges) resume()           { close(s.resumed) }

func (s slowMerges) Save(ctx context.Context) error {
	return cmp.Or(work.Await(ctx, s.resumed), s.File.Save(ctx))
}

// A killed program's calls are given up, but the merge of its stores goes on.
func TestX1120ALockOutlastsTheSaveOfAKilledProgramsStores(t *testing.T) {
	g := startGrid(t)
	killed, kill := context.WithCancel(t.Context())
	kill()
	for _, kind := range []wire.Lock_Kind{wire.Lock_UNLOCK, wire.Lock_SHARED} {
		t.Run(kind.String(), func(t *testing.T) {
			ctx := t.Context()
			h := g.create(t, g.engine(t), []byte("old"))
			next := reopen(t, g.engine(t), h, readWrite)
			pages, mapped := h.NewPages(new(idleKernel)), make([]byte, pageSize)
			defer pages.Close()
			check(t, h.Lock(ctx, LockRequest{Lock: exclusiveLock()}))
			_, err := pages.Read(ctx, h, mapped, 0)
			check(t, err)
			slow := slowMerges{h.Mapped(), make(chan struct{})}
			check(t, pages.WriteBack(ctx, slow, []byte("new"), 0))

			weaker, shared := exclusiveLock(), exclusiveLock()
			weaker.Kind, shared.Kind = kind, wire.Lock_SHARED
			_ = pages.Settle(killed)
			_ = h.Lock(killed, LockRequest{Lock: weaker})
			time.Sleep(300 * time.Millisecond)
			early := next.Lock(ctx, LockRequest{Lock: shared})
			slow.resume()
			wantKind(t, early, wire.Locked)

			if kind == wire.Lock_SHARED {
				_ = h.Unlock(killed, weaker.Owner, false) // as the program's files are closed
			}
			check(t, next.Lock(ctx, LockRequest{Lock: shared, Wait: true}))
			wantContents(t, next, []byte("new"))
		})
	}
}

func TestX1126ALockOutlastsAKilledProgramsSavesOfOtherFiles(t *testing.T) {
	g := startGrid(t)
	killed, kill := context.WithCancel(t.Context())
	kill()
	for _, via := range []string{"mapping", "write"} {
		t.Run(via, func(t *testing.T) {
			ctx, e, other := t.Context(), g.engine(t), g.engine(t)
			lock, data := g.create(t, e, nil), g.create(t, e, []byte("old"))
			next := reopen(t, other, lock, readWrite)
			check(t, lock.Lock(ctx, LockRequest{Lock: exclusiveLock()}))
			resume := data.vnode.writing.Unlock
			if via == "mapping" { // the lock's descriptor is closed first, so nobody has asked for a save
				pages := data.NewPages(new(idleKernel))
				defer pages.Close()
				_, err := pages.Read(ctx, data, make([]byte, pageSize), 0)
				check(t, err)
				slow := slowMerges{data.Mapped(), make(chan struct{})}
				check(t, pages.WriteBack(ctx, slow, []byte("new"), 0))
				resume = slow.resume
			} else {
				check(t, data.WriteAt(ctx, []byte("new"), 0))
				data.vnode.writing.Lock()
				_ = data.Flush(killed)
			}
			_ = lock.Unlock(killed, exclusiveLock().Owner, false)
			time.Sleep(300 * time.Millisecond)
			early := next.Lock(ctx, LockRequest{Lock: exclusiveLock()})
			resume()
			wantKind(t, early, wire.Locked)

			check(t, next.Lock(ctx, LockRequest{Lock: exclusiveLock(), Wait: true}))
			wantSaved(t, other, data, []byte("new"))
		})
	}
}
