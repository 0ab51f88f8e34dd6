package saves

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// beginFarSave writes a file that is too large for the journal, and leaves it unsaved.
func beginFarSave(t *testing.T, e *files.Engine, name string) *appender {
	h, err := gridtest.OpenInRoot(t.Context(), e, name)
	if err != nil {
		t.Fatal(err)
	}
	a := &appender{handle: h, want: bytes.Repeat([]byte(name), storeclient.SmallBlob/len(name))}
	if err := h.Append(t.Context(), a.want); err != nil {
		t.Fatal(err)
	}
	return a
}

func TestAFarSaveIsCommittedOnTheStoresOwnWord(t *testing.T) {
	t.Parallel()
	g, ctx := gridtest.Start(t, "--mounts=0"), t.Context()
	north, south := gridtest.EngineAt(t, g, gridtest.North), gridtest.EngineAt(t, g, gridtest.South)
	// On a busy machine any one save's receipts may be late.
	attempt := 0
	gridtest.Eventually(t, "a save whose receipts come in time", func() error {
		attempt++
		a := beginFarSave(t, south, fmt.Sprint("file", attempt))
		before := g.Metric("northgate-meta1", `twinfs_receipt_waits_total{outcome="ok"}`)
		if err := errors.Join(a.handle.Sync(ctx), a.verify(ctx, north)); err != nil {
			t.Fatal(err)
		}
		if g.Metric("northgate-meta1", `twinfs_receipt_waits_total{outcome="ok"}`) == before {
			return errors.New("the primary had them from the client")
		}
		return nil
	})
}

func TestAFarSaveStaysUnseenUntilBothSitesHaveItsBytes(t *testing.T) {
	t.Parallel()
	g, ctx := gridtest.Start(t, "--mounts=0", "--stores=2"), t.Context()
	north, south := gridtest.EngineAt(t, g, gridtest.North), gridtest.EngineAt(t, g, gridtest.South)
	a, stores := beginFarSave(t, south, "file"), []string{"northgate-store1", "northgate-store2"}
	ref := a.handle.Attr().Ref()
	g.Pause(stores...)
	saved := make(chan error, 1)
	go func() { saved <- a.handle.Sync(ctx) }()
	gridtest.Eventually(t, "the primary to give up waiting", func() error {
		if g.Metric("northgate-meta1", `twinfs_receipt_waits_total{outcome="late"}`) == 0 {
			return errors.New("it has not")
		}
		return nil
	})
	reader, err := north.Open(ctx, &wire.Caller{}, ref, files.Flags{Read: true, Private: true})
	if err != nil {
		t.Fatal(err)
	}
	if size := reader.Attr().Size; size != 0 || len(saved) > 0 {
		t.Errorf("with one copy made, the file has %d bytes, and %d saves have returned", size, len(saved))
	}
	reader.Discard()
	g.Resume(stores...)
	if err := errors.Join(<-saved, a.verify(ctx, north)); err != nil {
		t.Error(err)
	}
}
