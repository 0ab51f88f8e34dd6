package saves

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMainJob(t *testing.T) {
	t.Parallel()
	gridtest.Need(t, "cp")
	g := gridtest.Start(t)
	local := t.TempDir()
	gridtest.WriteSampleTree(t, local)

	for _, way := range [][2]string{{gridtest.North, gridtest.South}, {gridtest.South, gridtest.North}} {
		from, to := way[0], way[1]
		t.Run("a tree copied at "+from+" is read at once at "+to, func(t *testing.T) {
			copied := filepath.Join(g.Mount(to), from)
			if _, err := os.Stat(copied); !os.IsNotExist(err) { // tempts the far mount to cache this
				t.Fatalf("before the copy, stat gave %v", err)
			}
			if output, err := exec.Command("cp", "-r", local, filepath.Join(g.Mount(from), from)).CombinedOutput(); err != nil {
				t.Fatalf("cp: %v\n%s", err, output)
			}
			gridtest.WantSameTree(t, copied, local)
			sites := make([]byte, 64)
			n, err := unix.Getxattr(filepath.Join(copied, "latest"), "user.twinfs.sites", sites)
			if succeed(t, err); string(sites[:n]) != "northgate,southmere" {
				t.Errorf("a saved file is at %q", sites[:n])
			}
		})
	}

	t.Run("an overwrite hides the old contents from the other site", func(t *testing.T) {
		for i, size := range []int{300 << 10, 10, 10, 0, 5000} {
			mounts := []string{g.Mount(gridtest.North), g.Mount(gridtest.South)}
			want := gridtest.ContentsOf(string(rune('a'+i)), size)
			succeed(t, os.WriteFile(mounts[i%2]+"/changing", want, 0o644))
			if got, err := os.ReadFile(mounts[1-i%2] + "/changing"); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("version %d: read %d bytes, %v; they differ from the %d written", i, len(got), err, size)
			}
		}
	})
}

func TestContentsCrossTheLinkOnceAndAreReadNearby(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const size, chatter = 24 << 20, 4 << 20
	g := gridtest.Start(t, "--mounts=0")
	for _, way := range [][2]string{{gridtest.North, gridtest.South}, {gridtest.South, gridtest.North}} {
		from, to := way[0], way[1]
		sentBefore, returnedBefore := g.LinkBytes(from, to), g.LinkBytes(to, from)
		want := gridtest.ContentsOf(from, size)
		succeed(t, g.Client(from).WriteFile(t.Context(), from, want, 0o644))
		if sent := g.LinkBytes(from, to) - sentBefore; sent < size {
			t.Errorf("the save at %s returned when only %d of %d bytes had crossed", from, sent, size)
		}
		for _, site := range way {
			if got, err := g.Client(site).ReadFile(t.Context(), from); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("at %s: read %d bytes, %v; they differ from those written", site, len(got), err)
			}
		}
		sent, returned := g.LinkBytes(from, to)-sentBefore, g.LinkBytes(to, from)-returnedBefore
		if sent > size+chatter || returned > chatter {
			t.Errorf("saving %d bytes at %s and reading them at both sites sent %d bytes over and %d back", size, from, sent, returned)
		}
	}
}
