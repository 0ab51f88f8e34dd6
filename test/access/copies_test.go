package access

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A client that repeats a slow COPY, through a proxy or at the other gateway, has two under way. docs/gateway.md
// tells those who get 502 for a MOVE to "copy it, then delete it", so a success must mean that the copy is whole.
func TestH10ACopyThatSucceedsIsWholeThoughItWasRepeated(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, ada := t.Context(), w.ClientOf("ada", gridtest.North)
	gateways := []*visitor{w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")}
	const files = 200
	gateways[1].want(201, "MKCOL /source", "")
	var writers sync.WaitGroup
	for i := range files {
		writers.Go(func() { ada.WriteFile(ctx, fmt.Sprint("/source/f", i), []byte("x"), 0o644) })
	}
	writers.Wait()
	count := func(dir string) (n int) {
		for _, err := range ada.ReadDir(ctx, dir) {
			if err == nil {
				n++
			}
		}
		return n
	}
	gateways[0].want(201, "COPY /source", "", "Destination: /control")
	equal(t, "the number of files in a single copy", count("/control"), files)

	for round := range 5 {
		to := fmt.Sprint("/copy", round)
		var statuses [2]int
		var both sync.WaitGroup
		for n, v := range gateways {
			both.Go(func() {
				if r, err := v.try("COPY /source", nil, "Destination: "+to); err == nil {
					statuses[n] = r.StatusCode
				}
			})
			for deadline := time.Now().Add(gridtest.Patience); n == 0 && count(to) < files/4 && time.Now().Before(deadline); {
				time.Sleep(time.Millisecond)
			}
		}
		both.Wait()
		if got := count(to); got != files && (statuses[0]/100 == 2 || statuses[1]/100 == 2) {
			t.Fatalf("a COPY and its repetition were answered %v, and the copy has %d files of %d", statuses, got, files)
		}
	}
}

// Copies that begin together each build a tree of their own. None shows in part, and none is left behind.
func TestH10CopiesAtOnceLeaveOneWholeTree(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, files, ada := t.Context(), w.ClientOf("ada", gridtest.North), w.visit(t, gridtest.North, "ada")
	const size = 50
	succeed(t, files.MkdirAll(ctx, "/top/source", 0o755))
	for i := range size {
		succeed(t, files.WriteFile(ctx, fmt.Sprint("/top/source/f", i), []byte("x"), 0o644))
	}
	count := func(dir string) (n int) {
		for _, err := range files.ReadDir(ctx, dir) {
			succeed(t, err)
			n++
		}
		return n
	}
	for range 3 { // first to a free name, and then over a tree
		statuses := make([]int, 4)
		var copies sync.WaitGroup
		for i := range statuses {
			copies.Go(func() {
				if r, err := ada.try("COPY /top/source", nil, "Destination: /top/copy"); err == nil {
					statuses[i] = r.StatusCode
				}
			})
		}
		copies.Wait()
		if slices.Min(statuses)/100 != 2 || slices.Max(statuses) > 409 {
			t.Errorf("the answers were %v", statuses)
		}
		equal(t, "the number of files in the copy", count("/top/copy"), size)
		equal(t, "the number of trees", count("/top"), 2)
	}
}
