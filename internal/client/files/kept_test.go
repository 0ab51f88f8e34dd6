package files

import (
	"slices"
	"syscall"
	"testing"
	"time"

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
			pages := h.NewPages(new(idleKernel))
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

// idleClock's timers never fire.
type idleClock struct{ systemClock }

func (idleClock) AfterFunc(_ time.Duration, f func()) Timer { return time.AfterFunc(time.Hour, f) }

// deferredFile returns a file in a new directory, with bytes and a mode, of which no server knows.
func deferredFile(t *testing.T, g *grid) (h *Handle, n NewFile) {
	ctx, e := t.Context(), holdingEngineL(t, g)
	e.clock = idleClock{}
	mkdir := &wire.Create{Dir: root, Name: g.newName().Name, Mode: syscall.S_IFDIR | 0o777, Exclusive: true}
	dir, err := e.router.Do(ctx, &wire.Request{Caller: alice, Op: &wire.Request_Create{Create: mkdir}})
	check(t, err)
	waitUntil(t, "a creation and its mode to be deferred", func() bool {
		n = g.newName()
		n.Dir = dir.Attr.Ref()
		made, err := e.Make(ctx, alice, n, &readWrite)
		check(t, err)
		h, err = made.Open(ctx, readWrite)
		check(t, err)
		check(t, h.WriteAt(ctx, []byte("mine"), 0))
		if made.Deferred() && h.DeferAttrs(ctx, alice, &wire.AttrChange{Mode: new(uint32(0o600))}) != nil {
			return true
		}
		check(t, h.Close(ctx))
		return false
	})
	return h, n
}

func TestX1760NewFilesAreKept(t *testing.T) {
	g, bob := startGrid(t), &wire.Caller{Uid: 1001, Gid: 1001}
	there := g.engine(t)
	lookUp := func(e *Engine, n NewFile) (*wire.Attr, error) {
		lookup := &wire.Lookup{Dir: n.Dir, Names: [][]byte{n.Name}}
		reply, err := e.router.Do(t.Context(), &wire.Request{Caller: bob, Op: &wire.Request_Lookup{Lookup: lookup}})
		return reply.GetAttr(), err
	}
	limitFiles := func(t *testing.T, files int64) {
		change := &wire.QuotaChange{Kind: wire.Quota_USER, Id: alice.Uid, MaxFiles: &files}
		_, err := there.router.Do(t.Context(), &wire.Request{Op: &wire.Request_QuotaChange{QuotaChange: change}})
		check(t, err)
	}
	// refused has another machine's look-up recall the hold, when the file cannot be made.
	refused := func(t *testing.T) (*Handle, NewFile) {
		h, n := deferredFile(t, g)
		here := h.vnode.engine
		limitFiles(t, 1)
		_, err := lookUp(there, n)
		wantKind(t, err, wire.NotFound)
		_, err = lookUp(here, n)
		wantKind(t, err, wire.Unreachable)
		wantKind(t, here.SyncDir(t.Context(), n.Dir.Ino, new(here.losses.Mark())), wire.Unreachable)
		return h, n
	}

	t.Run("its bytes have no room", func(t *testing.T) {
		h, n := deferredFile(t, g)
		limitAlice(t, there, 1)
		a, err := lookUp(there, n)
		if check(t, err); a.Mode&0o777 != 0o600 || a.Size != 0 {
			t.Errorf("another machine found %v", a)
		}
		limitAlice(t, there, 0)
		check(t, h.Flush(t.Context()))
		wantSaved(t, there, h, []byte("mine"))
	})
	t.Run("the file has no room", func(t *testing.T) {
		h, n := refused(t)
		limitFiles(t, 0)
		list, err := h.vnode.engine.router.Do(t.Context(), &wire.Request{Caller: alice, Op: &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: n.Dir}}})
		if check(t, err); !slices.ContainsFunc(list.Entries, func(e *wire.Entry) bool { return string(e.Name) == string(n.Name) }) {
			t.Error("its own machine does not list the file, though it could now be made")
		}
		check(t, h.Flush(t.Context()))
		wantSaved(t, there, h, []byte("mine"))
		if a, _ := lookUp(there, n); a.GetMode()&0o777 != 0o600 {
			t.Errorf("another machine found %v", a)
		}
	})
	t.Run("another takes the name meanwhile", func(t *testing.T) {
		h, n := refused(t)
		theirs, err := there.Create(t.Context(), bob, n, Flags{Write: true, Exclusive: true})
		limitFiles(t, 0)
		check(t, err)
		wantKind(t, h.Flush(t.Context()), wire.Unknown)
		wantSaved(t, there, theirs, nil)
	})
	t.Run("its maker's close drops it", func(t *testing.T) {
		h, n := deferredFile(t, g)
		limitFiles(t, 1)
		wantKind(t, h.Flush(t.Context()), wire.OverQuota)
		limitFiles(t, 0)
		_, err := lookUp(h.vnode.engine, n)
		wantKind(t, err, wire.NotFound)
	})
}
