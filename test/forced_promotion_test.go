package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Both histories of a forced promotion may have a generation of one number.
func TestAMountLeavesAGenerationThatAPromotionGaveUp(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t, "--rtt=2ms"), t.Context()
	north, south, path := g.Client(gridtest.North), g.Client(gridtest.South), g.Mount(gridtest.South)+"/f"
	succeed(t, north.WriteFile(ctx, "f", []byte("the first"), 0o644))
	g.Kill(gridtest.North)
	g.WaitFor("single-site", inMode(status.SingleSite))
	for i := range 100 {
		succeed(t, south.Mkdir(ctx, fmt.Sprint(i), 0o755))
	}
	succeed(t, writeInPlace(ctx, south, "f", []byte("given up!"), 0o644))
	held, err := os.Open(path)
	succeed(t, err)
	defer held.Close()
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	gridtest.Eventually(t, "the promotion", func() error {
		_, err := g.Try("promote", gridtest.North, "--lose", gridtest.South)
		return err
	})
	gridtest.Eventually(t, "a save", func() error { return writeInPlace(ctx, north, "f", []byte("confirmed"), 0o644) })
	gridtest.Eventually(t, "the mount to write", func() error { return os.WriteFile(path+".probe", nil, 0o644) })
	if data, err := os.ReadFile(path); string(data) != "confirmed" {
		t.Errorf("an open gives %q (%v)", data, err)
	}
}
