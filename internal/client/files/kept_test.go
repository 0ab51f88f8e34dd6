package files

import (
	"testing"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1760StoresAreKept(t *testing.T) {
	g := startGrid(t)
	mapPage := func(t *testing.T, pages *Pages, h *Handle) []byte {
		mapped := make([]byte, pageSize)
		n, err := pages.Read(t.Context(), h, mapped, 0)
		check(t, err)
		return mapped[:n]
	}
	for name, test := range map[string]func(t *testing.T, pages *Pages, h, other *Handle){
		"reads show them, and a timer saves them": func(t *testing.T, pages *Pages, h, other *Handle) {
			got := make([]byte, 4)
			_, err := pages.ReadOver(got, 2, func() (int, error) { return h.ReadAt(t.Context(), got, 2) })
			if check(t, err); string(got) != "Dnew" {
				t.Errorf("a read gave %q", got)
			}
			limitAlice(t, other.vnode.engine, 0)
			waitUntil(t, "the stores to be saved", func() bool { return !pages.KeepsStores() })
			wantSaved(t, other.vnode.engine, h, []byte("olDnew"))
		},
		"another machine's writes beside them stay": func(t *testing.T, pages *Pages, h, other *Handle) {
			ctx := t.Context()
			write := func(b string) {
				check(t, other.WriteAt(ctx, []byte(b), 0))
				check(t, other.Flush(ctx))
			}
			write("1")
			check(t, h.Refresh(ctx))
			mapped := mapPage(t, pages, h)
			if string(mapped) != "1lDnew" {
				t.Errorf("the page has %q", mapped)
			}
			write("2")
			mapped[5] = 'W'
			check(t, pages.WriteBack(ctx, h, mapped, 0))
			limitAlice(t, other.vnode.engine, 0)
			check(t, pages.SaveOrDrop(ctx))
			wantSaved(t, other.vnode.engine, h, []byte("2lDneW"))
		},
		"they do not undo a later write": func(t *testing.T, pages *Pages, h, other *Handle) {
			check(t, other.WriteAt(t.Context(), []byte("!"), 2))
			check(t, other.Flush(t.Context()))
			mapPage(t, pages, h)
			limitAlice(t, other.vnode.engine, 0)
			_ = pages.Save(t.Context()) // the timer may have come first
			wantKind(t, h.Flush(t.Context()), wire.Overwritten)
			wantSaved(t, other.vnode.engine, h, []byte("ol!\x00\x00\x00"))
		},
		"their writer's call drops them": func(t *testing.T, pages *Pages, h, _ *Handle) {
			wantKind(t, pages.SaveOrDrop(t.Context()), wire.OverQuota)
			wantKind(t, h.Flush(t.Context()), wire.OverQuota)
		},
		"they do not outlast the lock on their file": func(t *testing.T, pages *Pages, h, _ *Handle) {
			check(t, h.Lock(t.Context(), LockRequest{Lock: exclusiveLock()}))
			_ = h.Unlock(t.Context(), exclusiveLock().Owner, false)
			wantKind(t, h.Flush(t.Context()), wire.OverQuota)
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, there := t.Context(), g.engine(t)
			h := g.create(t, g.engine(t), []byte("old"))
			check(t, h.Truncate(ctx, 6))
			pages := h.NewPages(func(ranges.Range) {})
			defer pages.Close()
			mapPage(t, pages, h)
			limitAlice(t, there, 1)
			check(t, pages.WriteBack(ctx, h, []byte("olDnew"), 0))
			wantKind(t, pages.Save(ctx), wire.OverQuota)
			check(t, h.Failure())
			test(t, pages, h, reopen(t, there, h, readWrite))
		})
	}
}
