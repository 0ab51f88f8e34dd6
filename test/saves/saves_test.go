package saves

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// appender grows one file by appends and syncs. An append that is repeated or
// lost in a failover shows in the contents.
type appender struct {
	handle *files.Handle
	source *rand.ChaCha8
	record int
	want   []byte
	saves  atomic.Int64
}

func (a *appender) run(ctx context.Context, stop *atomic.Bool) error {
	for record := make([]byte, a.record); !stop.Load(); a.saves.Add(1) {
		a.source.Read(record)
		for part := range slices.Chunk(record, 128<<10) {
			if err := a.handle.Append(ctx, part); err != nil {
				return fmt.Errorf("append: %w", err)
			}
		}
		if err := a.handle.Sync(ctx); err != nil {
			return fmt.Errorf("sync: %w", err)
		}
		a.want = append(a.want, record...)
	}
	return nil
}

func (a *appender) verify(ctx context.Context, e *files.Engine) error {
	h, err := e.Open(ctx, &wire.Caller{}, a.handle.Attr().Ref(), files.Flags{Read: true, Private: true})
	if err != nil {
		return err
	}
	defer h.Discard()
	got := make([]byte, len(a.want)+1)
	n, err := h.ReadAt(ctx, got, 0)
	if err == nil && (!bytes.Equal(got[:n], a.want) || h.Stale()) {
		err = fmt.Errorf("read %d bytes that are not the %d saved (stale: %v)", n, len(a.want), h.Stale())
	}
	return err
}

func TestSavesInFlightHappenExactlyOnceThroughAFault(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	kill, pause := (*gridtest.Grid).Kill, (*gridtest.Grid).Pause
	for _, fault := range []struct {
		name    string
		do      func(*gridtest.Grid, ...string)
		targets []string
	}{
		{"the lease holder's site is killed", kill, []string{gridtest.North}},
		{"the lease holder's site is paused", pause, []string{gridtest.North}},
		{"the other site is killed", kill, []string{gridtest.South}},
		{"the other site is paused", pause, []string{gridtest.South}},
		{"the primary is killed", kill, []string{"northgate-meta1"}},
		{"the primary is paused", pause, []string{"northgate-meta1"}},
		{"a store is killed", kill, []string{"southmere-store1"}},
		{"a store is paused", pause, []string{"northgate-store2"}},
	} {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			g := gridtest.Start(t, "--mounts=0")
			appendThrough(t, g, func() { fault.do(g, fault.targets...) })
		})
	}
}

func appendThrough(t *testing.T, g *gridtest.Grid, fault func()) {
	engines := []*files.Engine{gridtest.EngineAt(t, g, gridtest.North), gridtest.EngineAt(t, g, gridtest.South)}
	group, ctx := errgroup.WithContext(t.Context())
	var stop atomic.Bool
	var appenders []*appender
	for i, record := range []int{100, 100, 100, 100, 5000, 5000, 70_000, 70_000, 1 << 20, 1 << 20} {
		h, err := gridtest.OpenInRoot(ctx, engines[i%2], fmt.Sprint("log", i))
		if err != nil {
			t.Fatal(err)
		}
		a := &appender{handle: h, source: rand.NewChaCha8([32]byte{byte(i)}), record: record}
		appenders = append(appenders, a)
		group.Go(func() error { return a.run(ctx, &stop) })
	}
	awaitSaves := func() {
		for _, a := range appenders {
			want := a.saves.Load() + 3
			gridtest.Eventually(t, "more saves", func() error {
				if a.saves.Load() < want && ctx.Err() == nil {
					return errors.New("a writer is stuck")
				}
				return nil
			})
		}
	}
	awaitSaves()
	fault()
	awaitSaves()
	stop.Store(true)
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	for i, a := range appenders {
		if err := a.verify(t.Context(), engines[1-i%2]); err != nil {
			t.Errorf("log%d: %v", i, err)
		}
	}
}

func TestASaveThatIsCutOffFailsAndIsNeverAppliedLater(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	t.Run("on its way to the stores", func(t *testing.T) { cutOffASave(t, "--set=inline_bytes=0", wire.ReadOnly) })
	// The client cannot know that the record never crossed the link.
	t.Run("in the journal", func(t *testing.T) { cutOffASave(t, "--set=inline_bytes=64KiB", wire.Unknown) })
}

func cutOffASave(t *testing.T, tuning string, want wire.Kind) {
	t.Parallel()
	g, ctx := gridtest.Start(t, "--mounts=0", tuning), t.Context()
	north := gridtest.EngineAt(t, g, gridtest.North)
	h, err := gridtest.OpenInRoot(ctx, north, "file")
	if err != nil {
		t.Fatal(err)
	}
	saved := &appender{handle: h, want: []byte("saved")}
	if err := errors.Join(h.Append(ctx, saved.want), h.Sync(ctx), h.Append(ctx, []byte(" and lost"))); err != nil {
		t.Fatal(err)
	}
	g.Cut(gridtest.North, gridtest.South)
	g.Cut(gridtest.North, gridtest.Witness)
	refusal := h.Sync(ctx)
	if !errors.Is(refusal, want) && !errors.Is(refusal, wire.ReadOnly) {
		t.Fatalf("the save at the site that is cut off gave %v", refusal)
	}
	reader, err := north.Open(ctx, &wire.Caller{}, h.Attr().Ref(), files.Flags{Read: true, Private: true})
	if err != nil || !reader.Stale() {
		t.Fatalf("an open there should succeed, flagged stale: %v", err)
	}
	g.Heal()
	g.WaitHealthy()
	if err := h.Flush(ctx); !errors.Is(err, wire.KindOf(refusal)) {
		t.Errorf("after healing, the failed handle's close gave %v", err)
	}
	gridtest.Eventually(t, "the saved contents, current", func() error { return saved.verify(ctx, north) })
}

func TestOpenFilesOutlastTheGracePeriod(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t, "--mounts=0", "--set=grace=3s"), t.Context()
	north, south := gridtest.EngineAt(t, g, gridtest.North), gridtest.EngineAt(t, g, gridtest.South)
	old := bytes.Repeat([]byte("old "), 1<<18)
	h, err := gridtest.OpenInRoot(ctx, north, "replaced")
	if err == nil {
		err = errors.Join(h.Append(ctx, old), h.Sync(ctx))
	}
	if err != nil {
		t.Fatal(err)
	}
	pinned, err := south.Open(ctx, &wire.Caller{}, h.Attr().Ref(), files.Flags{Read: true, Private: true})
	if err != nil {
		t.Fatal(err)
	}
	slow := &appender{handle: h, want: bytes.Repeat([]byte("slow"), 1<<18)}
	if err := errors.Join(h.Truncate(ctx, 0), h.Sync(ctx), h.Append(ctx, slow.want)); err != nil {
		t.Fatal(err)
	}

	time.Sleep(25 * time.Second) // for what is not held to be deleted, and an idle upload to be doubted

	got := make([]byte, len(old))
	if _, err := pinned.ReadAt(ctx, got, 0); err != nil || !bytes.Equal(got, old) {
		t.Errorf("the reader lost its generation: %v", err)
	}
	if err := errors.Join(h.Sync(ctx), slow.verify(ctx, south)); err != nil {
		t.Errorf("the slow writer: %v", err)
	}
}

func TestASaveThatAFullSiteRefusesStaysFailed(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t, "--mounts=0", "--stores=2"), t.Context()
	north := gridtest.EngineAt(t, g, gridtest.North)
	for _, store := range []string{"southmere-store1", "southmere-store2"} {
		if err := os.WriteFile(filepath.Join(g.Disk(store), "capacity"), []byte("1"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	var h *files.Handle
	attempt := 0
	gridtest.Eventually(t, "a save to be refused", func() (err error) {
		attempt++
		if h, err = gridtest.OpenInRoot(ctx, north, fmt.Sprint("file", attempt)); err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(h.Append(ctx, []byte("contents")), h.Sync(ctx)); !errors.Is(err, wire.NoSpace) {
			return fmt.Errorf("it gave %v", err)
		}
		return nil
	})
	if err := h.Append(ctx, []byte("more")); !errors.Is(err, wire.NoSpace) {
		t.Errorf("a later write gave %v", err)
	}
	if err := h.Flush(ctx); !errors.Is(err, wire.NoSpace) || h.Attr().Size != 0 {
		t.Errorf("close gave %v, and left %d bytes in view", err, h.Attr().Size)
	}
}
