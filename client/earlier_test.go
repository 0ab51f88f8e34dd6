package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX4212ARepeatedRestoreSucceedsOnlyIfTheFileIsSafe(plain *testing.T) {
	plain.Parallel()
	g := gridtest.Start(plain, "--mounts=0", "--stores=2", "--rtt=1ms")
	first, second := g.Client(gridtest.North), g.Client(gridtest.North)
	t := trial{plain, plain.Context(), first.Dir, second.Dir}
	t.must(first.Mkdir(t.ctx, "p", 0o755))
	t.must(first.KeepVersions(t.ctx, "p", time.Hour))
	t.write("p/result", "wanted")
	t.write("p/new", "a mistake")
	t.must(first.Rename(t.ctx, "p/new", "p/result"))
	versions, err := first.EarlierVersions(t.ctx, "p/result")
	t.must(err)
	if len(versions) != 1 {
		t.Fatalf("the versions are %v, want one", versions)
	}
	label := "p/" + versions[0].Label
	t.must(first.RestoreEarlier(t.ctx, label))
	t.must(first.RestoreEarlier(t.ctx, label))
	t.holds("p/result", "wanted")

	unsafe := errors.New("it lacks a copy")
	client.RefuseSaves(second, unsafe)
	if err := second.RestoreEarlier(t.ctx, label); !errors.Is(err, unsafe) {
		t.Errorf("a restore that could not confirm its file gave %v", err)
	}
}
