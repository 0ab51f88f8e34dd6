package test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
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
	version, released := buildLastRelease(t)
	g.Program = released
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

func TestX1121NoStoreIsRemovedThroughAPrimaryOfTheLastRelease(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	const store = "northgate-store1"
	g := gridtest.New(t)
	_, g.Program = buildLastRelease(t)
	g.Up("--mounts=0")
	g.Run("node", "drain", store)
	g.Program = ""
	wantRefusal(t, g, "upgrade the metadata servers first", "node", "remove", store)
	g.Run("node", "remove", store, "--force")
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

// buildLastRelease builds the commit that gave the changelog its newest version.
func buildLastRelease(t *testing.T) (version, program string) {
	gridtest.Need(t, "git", "tar")
	heading := regexp.MustCompile(`(?m)^## (\d\S*) `).FindStringSubmatch(fileText(t, "../CHANGELOG.md"))
	if heading == nil {
		t.Fatal("the changelog names no release")
	}
	commits, err := exec.Command("git", "log", "--reverse", "--format=%H", "-S", heading[0], "--", "../CHANGELOG.md").Output()
	commit, _, _ := strings.Cut(string(commits), "\n")
	if err != nil || commit == "" {
		t.Skip("this copy of the source has no history")
	}
	source := t.TempDir()
	runTool(t, "", "sh", "-c", `git -C .. archive "$0" | tar -x -C "$1"`, commit, source)
	runTool(t, "", "go", "build", "-C", source, "-ldflags=-w -X github.com/twinfs/twinfs/internal/net/transport.release="+heading[1], "./cmd/twinfs")
	return heading[1], filepath.Join(source, "twinfs")
}

// The witness alone is still on the last release, and the other site's servers start on empty disks.
func TestX1241TheStatusNamesAnOldWitnessThatKeepsWritesFromResuming(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.New(t)
	_, g.Program = buildLastRelease(t)
	g.Up("--mounts=0")
	g.Program = ""
	g.Kill(gridtest.North, gridtest.South)
	succeed(t, g.Lab.Install(t.Context(), gridtest.Binary(t), gridtest.North, gridtest.South))
	g.Wipe("southmere-meta1", "southmere-meta2")
	g.Start(gridtest.North, gridtest.South)
	g.WaitFor("the true reason", func(r *status.Report) bool { return strings.Contains(strings.Join(r.Why, " "), "release 0.1.0") })

	succeed(t, g.Lab.Install(t.Context(), gridtest.Binary(t), theWitness))
	g.Terminate(theWitness)
	g.Start(theWitness)
	g.WaitHealthy()
}
