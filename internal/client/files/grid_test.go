package files

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/cluster/witness"
	"github.com/twinfs/twinfs/internal/meta"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store"
)

var (
	root      = &wire.Ref{Ino: wire.RootIno}
	alice     = &wire.Caller{Uid: 1000, Gid: 1000}
	pageSize  = int64(os.Getpagesize())
	readWrite = Flags{Read: true, Write: true}
)

// grid is the real servers, in this process.
type grid struct {
	*testgrid.Grid
	names atomic.Int64
	stop  map[string]func() // by node
}

func startGrid(t *testing.T) *grid {
	g := &grid{Grid: testgrid.New(t), stop: make(map[string]func())}
	for _, node := range g.Nodes {
		g.start(t, node.Name, node.Role)
	}
	e := g.engine(t)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		stores, err := e.Stores(t.Context())
		if err == nil && len(stores) == len(g.Stores()) && e.router.Writable() == nil {
			return g
		}
		if time.Now().After(deadline) {
			t.Fatalf("the grid did not start: %d stores, %v", len(stores), err)
		}
	}
}

func (g *grid) start(t *testing.T, name, role string) {
	run := map[string]func(context.Context, *config.Grid, string, vfs.FS, *slog.Logger) error{
		config.RoleMeta: meta.Run, config.RoleStore: store.Run, config.RoleWitness: witness.Run,
	}
	ctx, cancel := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() {
		if err := run[role](ctx, g.Grid.Grid, name, vfs.Default, slog.New(slog.DiscardHandler)); err != nil && ctx.Err() == nil {
			t.Errorf("%s: %v", name, err)
		}
	})
	g.stop[name] = func() {
		cancel()
		server.Wait()
	}
	t.Cleanup(g.stop[name])
}

// engine returns a new client, as another machine would have.
func (g *grid) engine(t *testing.T) *Engine {
	dialer := g.Dialer(config.Admin)
	router := metaclient.New(metaclient.Options{Dialer: dialer})
	e := New(Options{Router: router, Dialer: dialer, Spool: spool.In(t.TempDir())})
	t.Cleanup(func() {
		e.Close()
		router.Close()
		if memory, spooled := e.buffers.Usage().Memory, e.buffers.Usage().Spooled; memory != 0 || spooled != 0 {
			t.Errorf("%d bytes of memory and %d of spool were never freed", memory, spooled)
		}
	})
	return e
}

// patientEngine returns a client that saves nothing in the background, for tests of what stays unsaved for long.
func (g *grid) patientEngine(t *testing.T) *Engine {
	e := g.engine(t)
	e.savesInBackground = func() bool { return false }
	return e
}

func (g *grid) newName() NewFile {
	return NewFile{Dir: root, Name: fmt.Appendf(nil, "file%d", g.names.Add(1)), Mode: 0o644}
}

type fataler interface {
	Helper()
	Fatalf(string, ...any)
}

func check(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func wantKind(t fataler, err error, kind wire.Kind) {
	t.Helper()
	if err == nil || wire.KindOf(err) != kind {
		t.Fatalf("got error %v, want %v", err, kind)
	}
}

// create makes a file with saved contents, and returns a handle of it.
func (g *grid) create(t fataler, e *Engine, contents []byte) *Handle {
	t.Helper()
	h, err := e.Create(context.Background(), alice, g.newName(), readWrite)
	check(t, err)
	check(t, h.WriteAt(context.Background(), contents, 0))
	check(t, h.Flush(context.Background()))
	return h
}

// reopen opens the file that h has, on any engine.
func reopen(t fataler, e *Engine, h *Handle, f Flags) *Handle {
	t.Helper()
	other, err := e.Open(context.Background(), alice, h.Attr().Ref(), f)
	check(t, err)
	return other
}

// contents reads a file in order, as a program would.
func contents(t fataler, h *Handle) (all []byte) {
	t.Helper()
	buffer := make([]byte, 128<<10)
	for {
		n, err := h.ReadAt(context.Background(), buffer, int64(len(all)))
		check(t, err)
		if all = append(all, buffer[:n]...); n < len(buffer) {
			return all
		}
	}
}

func wantContents(t fataler, h *Handle, want []byte) {
	t.Helper()
	if got := contents(t, h); !bytes.Equal(got, want) || h.Attr().Size != uint64(len(want)) {
		t.Fatalf("the file has size %d and reads %.80q (%d bytes), want %.80q (%d bytes)", h.Attr().Size, got, len(got), want, len(want))
	}
}

// wantSaved checks what a fresh open on the engine sees.
func wantSaved(t fataler, e *Engine, h *Handle, want []byte) {
	t.Helper()
	other := reopen(t, e, h, Flags{Read: true, Private: true})
	defer other.Discard()
	wantContents(t, other, want)
}

// An idleKernel has no pages.
type idleKernel struct{}

func (idleKernel) Drop(ranges.Range)                           {}
func (idleKernel) WriteBack(context.Context)                   {}
func (idleKernel) AwaitReplies(context.Context)                {}
func (idleKernel) Cached(context.Context, ranges.Range) uint64 { return 0 }
