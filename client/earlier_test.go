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

func TestX4310ARestoreThatCarriesOnSucceedsOnlyIfTheEarlierFilesAreSafe(plain *testing.T) {
	plain.Parallel()
	g := gridtest.Start(plain, "--mounts=0", "--stores=2", "--rtt=1ms")
	first, second := g.Client(gridtest.North), g.Client(gridtest.North)
	t := trial{plain, plain.Context(), first.Dir, second.Dir}
	t.must(first.Mkdir(t.ctx, "p", 0o755))
	t.must(first.SetTrash(t.ctx, "p", time.Hour))
	t.must(first.MkdirAll(t.ctx, "p/run/deep", 0o755))
	for _, name := range []string{"p/run/kept", "p/run/rest", "p/run/deep/result"} {
		t.write(name, name)
	}
	unsafe := errors.New("it lacks a copy")
	client.RefuseSaves(second, unsafe)
	restoreRest := func(by *client.Client) error {
		t.must(first.Remove(t.ctx, "p/run/rest"))
		_, err := by.Restore(t.ctx, "p/run", client.RestoreOptions{})
		t.holds("p/run/rest", "p/run/rest")
		return err
	}
	t.must(restoreRest(second)) // no other file has been in the trash

	t.must(first.RemoveAll(t.ctx, "p/run/deep"))
	_, err := first.Restore(t.ctx, "p/run/deep", client.RestoreOptions{}) // as far as an interrupted run got
	t.must(err)
	if err := restoreRest(second); !errors.Is(err, unsafe) {
		t.Errorf("a restore that could not confirm an earlier one's file gave %v", err)
	}
	t.must(restoreRest(first))
}
