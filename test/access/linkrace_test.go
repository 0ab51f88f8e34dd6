package access

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// exchanger returns a function that swaps two names of a directory in the root, as `mv --exchange` does.
func exchanger(t *testing.T, w *world, credential, dir, a, b string) func(context.Context) error {
	grid := w.Config()
	dialer, err := transport.NewDialer(grid, grid.Credential(credential), gridtest.North)
	succeed(t, err)
	router := metaclient.New(metaclient.Options{Dialer: dialer, Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(func() { router.Close() })
	lookup := &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}, Names: [][]byte{[]byte(dir)}}
	found, err := router.Do(t.Context(), &wire.Request{Op: &wire.Request_Lookup{Lookup: lookup}})
	succeed(t, err)
	return func(ctx context.Context) error {
		swap := &wire.Rename{FromDir: found.Attr.Ref(), FromName: []byte(a), ToDir: found.Attr.Ref(), ToName: []byte(b), Exchange: true}
		_, err := router.Do(ctx, &wire.Request{Op: &wire.Request_Rename{Rename: swap}})
		return err
	}
}

// The gateway reads a link's mark by path, and then opens the path again. Bob, who may rename things in
// the team's directory but not read Ada's diary, changes what the path leads to in between.
func TestG1ALinkShowsOnlyTheFileThatHasItsMark(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, ada, bob := t.Context(), w.ClientOf("ada", gridtest.North), w.ClientOf("bob", gridtest.North)
	const public, private = "for anyone who has the link", "for Ada alone"
	succeed(t, ada.Mkdir(ctx, "/team", 0o777))
	succeed(t, ada.Mkdir(ctx, "/team/out", 0o755))
	succeed(t, ada.WriteFile(ctx, "/team/out/report", []byte(public), 0o644))
	succeed(t, ada.WriteFile(ctx, "/team/diary", []byte(private), 0o600))
	link, _ := w.visit(t, gridtest.North, "ada").share("/team/out/report", "1h")
	stranger := w.visit(t, gridtest.North, "")
	stranger.holds(link, public)

	succeed(t, bob.Mkdir(ctx, "/team/decoy", 0o755))
	succeed(t, bob.Rename(ctx, "/team/diary", "/team/decoy/report"))
	w.visit(t, gridtest.North, "bob").want(403, "GET /team/decoy/report", "")
	exchange := exchanger(t, w, "bob", "team", "out", "decoy")

	// While nothing moves, the link shows nothing but the file that has its mark.
	succeed(t, exchange(ctx))
	stranger.want(410, "GET "+link, "")
	succeed(t, exchange(ctx))
	stranger.holds(link, public)

	racing, stop := context.WithTimeout(ctx, 10*time.Second)
	defer stop()
	var tries, leaks atomic.Int64
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for racing.Err() == nil {
				tries.Add(1)
				if r, err := stranger.try("GET "+link, nil); err == nil && r.body == private {
					leaks.Add(1)
					stop()
				}
			}
		})
	}
	swaps := 0
	for ; racing.Err() == nil; swaps++ {
		succeed(t, exchange(ctx))
	}
	readers.Wait()
	if leaks.Load() > 0 {
		t.Errorf("after %d requests and %d renames, the link to the report gave Ada's diary, which has mode 0600", tries.Load(), swaps)
	}
}

// A PUT copies a file's marks to the new file, and the old one keeps them under any other name that it has.
func TestG2AWithdrawnLinkStaysEnded(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, bob := t.Context(), w.ClientOf("bob", gridtest.North)
	files, ada, stranger := w.ClientOf("ada", gridtest.North), w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.North, "")
	succeed(t, files.Mkdir(ctx, "/team", 0o777))
	succeed(t, files.WriteFile(ctx, "/team/report", []byte("first"), 0o666))
	link, id := ada.share("/team/report", "1h")
	succeed(t, bob.Link(ctx, "/team/report", "/team/snapshot"))
	ada.want(204, "PUT /team/report", "second")
	stranger.holds(link, "second")
	ada.want(204, "POST /team/report?do=withdraw&id="+id, "")
	stranger.want(410, "GET "+link, "")

	succeed(t, bob.Remove(ctx, "/team/report"))
	succeed(t, bob.Link(ctx, "/team/snapshot", "/team/report"))
	succeed(t, bob.Remove(ctx, "/team/snapshot"))
	ada.want(204, "PUT /team/report", "third, long after the link was withdrawn")
	stranger.want(410, "GET "+link, "")
}
