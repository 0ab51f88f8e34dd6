package test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestAnOperatorGoesOnWithoutASiteWhoseStoresHaveDied(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.fill("before", 4)
	g.waitForOneCopyAtEachSite()
	stores := g.storesAt(gridtest.North) // the lease holder's
	g.Kill(stores...)
	waiting := make(chan error, 1)
	go func() { waiting <- g.north.WriteFile(g.ctx, "waiting", noise(1<<20), 0o644) }()
	g.WaitFor("the status to say so", func(r *status.Report) bool {
		return r.Mode == status.TwoSite && strings.Contains(r.Summary, "they must reach northgate") &&
			!slices.ContainsFunc(stores, func(name string) bool { return nodeIn(r, name).State != status.Down })
	})
	output, err := g.Try("mode", "single-site", gridtest.North)
	wantPhrases(t, fmt.Sprint(output, err), "two running stores")

	wantPhrases(t, g.Run("mode", "single-site", gridtest.South), "southmere holds the lease", "single-site")
	g.must(<-waiting)
	g.save("alone", noise(1<<20))
	if info, err := g.north.Stat(g.ctx, "alone"); err != nil || !slices.Equal(info.Sites(), []string{gridtest.South}) {
		t.Errorf("it is %v, %v", info, err)
	}
	g.readAll(gridtest.North)
	g.Start(stores...)
	g.WaitFor("the stores, and still one site", func(r *status.Report) bool {
		down := func(n status.Node) bool { return n.State != status.Up && n.State != status.LeftOut }
		return r.Mode == status.SingleSite && r.OnlySite == gridtest.South && !slices.ContainsFunc(r.Nodes, down)
	})

	g.Run("mode", "two-site")
	g.WaitHealthy()
	g.Kill(gridtest.South)
	g.readAll(gridtest.North)
}

func TestASaveFailsIfASiteHasNoStoresAndTheOtherCannotGoOnAlone(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.Kill("northgate-store1", "northgate-store2", "southmere-store1")
	err := g.north.WriteFile(g.ctx, "refused", noise(1<<20), 0o644)
	if !errors.Is(err, client.ErrReadOnly) {
		t.Errorf("the save gave %v", err)
	}
	wantPhrases(t, fmt.Sprint(err), "too few stores", "twinfs status")
	wantPhrases(t, g.Run("status"), "two-site", "Saves fail", "reach northgate")
}
