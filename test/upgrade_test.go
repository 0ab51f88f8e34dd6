package test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A grid of the last release is filled, and then upgraded to this build one node at a
// time, while programs use mounts that are still the release's.
func TestALoadedGridIsUpgradedFromTheLastRelease(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.New(t)
	last := lastRelease(t)
	version := last.version
	g.Program = last.build(t)
	g.Up()

	north := g.Mount(gridtest.North)
	name := func(size int) string { return "old-" + strconv.Itoa(size) }
	for _, size := range sampleSizes {
		succeed(t, os.WriteFile(filepath.Join(north, name(size)), contentsOf(name(size), size), 0o644))
	}
	g.Run("user", "add", "ada", "--home", "/ada")
	g.Run("quota", "set", "user", "ada", "--bytes", "2TiB")

	clients := []string{"southmere-mount"}
	for _, n := range g.Status().Nodes {
		if _, isServer := g.Config().Node(n.Name); !isServer {
			clients = append(clients, n.Name)
		}
	}
	succeed(t, g.Lab.Install(t.Context(), gridtest.Binary(t), append(clients, gridtest.North, gridtest.South, gridtest.Witness)...))
	restartEachServerUnderLoad(t, g)
	readAroundHiddenBytes(t, north, g.Mount(gridtest.South))
	g.Program = ""
	g.Terminate(clients...)
	g.Start(clients...)

	g.WaitFor("every node to run the new build", func(r *status.Report) bool {
		return !slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Version == version })
	})
	for _, size := range sampleSizes {
		got, err := os.ReadFile(filepath.Join(g.Mount(gridtest.South), name(size)))
		if err != nil || !bytes.Equal(got, contentsOf(name(size), size)) {
			t.Errorf("%s, which the release saved, now has %d bytes (%v)", name(size), len(got), err)
		}
	}
	wantPhrases(t, g.Run("quota"), "ada", "2.0 TiB")
	g.Run("fsck")
}

// readAroundHiddenBytes has a mount read files whose grants hide parts of their blobs (G6).
func readAroundHiddenBytes(t *testing.T, writer, reader string) {
	for _, size := range []int{1000, 100 << 10, 3 << 20} {
		name := "edited-" + strconv.Itoa(size)
		want := contentsOf(name, size)
		succeed(t, os.WriteFile(filepath.Join(writer, name), want, 0o644))
		f, err := os.OpenFile(filepath.Join(writer, name), os.O_WRONLY, 0)
		succeed(t, err)
		want = want[:size-10]
		copy(want[size/2:], "edited")
		_, err = f.WriteAt([]byte("edited"), int64(size/2))
		succeed(t, err)
		succeed(t, f.Truncate(int64(len(want))))
		succeed(t, f.Close())
		if got, err := os.ReadFile(filepath.Join(reader, name)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s was read as %d bytes, which are not those saved (%v)", name, len(got), err)
		}
	}
}
