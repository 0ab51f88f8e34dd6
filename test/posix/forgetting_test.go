package posix

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A mount that kept every file that it had met grew slower with age.
func TestAMountForgetsIdleFilesAndKeepsThoseInUse(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const rounds, filesEach, mostKept = 20, 5000, 80_000
	if !linuxIsAtLeast(t, 6, 18) {
		t.Skip("this kernel cannot be asked to forget")
	}
	g := gridtest.Start(t, "--rtt=1ms")
	dir := twins{g.Mount(gridtest.North), g.Mount(gridtest.South)}.fresh(t)
	closed, held, entered := dir.join("closed"), dir.join("held"), dir.fresh(t)
	save(t, closed.here, "closed")
	save(t, filepath.Join(entered.here, "inside"), "inside")
	enteredFile := open(t, entered.here, unix.O_PATH)
	heldFile := open(t, held.here, os.O_RDWR|os.O_CREATE)
	must(t, flock(heldFile, unix.LOCK_EX))
	write(t, heldFile, "unsaved, ")

	// One mount makes the files, and the other reads them. A command that took them all
	// at once would be timed, by the limit that is meant for one that hangs.
	for range rounds {
		g.Run("bench", "--files", strconv.Itoa(filesEach), "--size", "16", "--workers", "256", "--limit", "1h", "--keep")
	}
	for _, mount := range []string{gridtest.North + "-mount", gridtest.South + "-mount"} {
		gridtest.Eventually(t, mount+" to forget", func() error {
			if kept := inodesKept(t, g, mount); kept > mostKept {
				return fmt.Errorf("it has %d inodes", kept)
			}
			return nil
		})
	}

	wantContents(t, closed.here, "closed")
	byDescriptor := fmt.Sprintf("/proc/self/fd/%d", enteredFile.Fd())
	wantContents(t, byDescriptor+"/inside", "inside")
	if path, _ := os.Readlink(byDescriptor); path != entered.here {
		t.Errorf("an open directory's path became %q", path)
	}
	wantError(t, flock(open(t, held.there, os.O_RDONLY), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	write(t, heldFile, "then saved")
	must(t, heldFile.Close())
	wantContents(t, held.there, "unsaved, then saved")
}

func linuxIsAtLeast(t *testing.T, major, minor int) bool {
	var system unix.Utsname
	must(t, unix.Uname(&system))
	var hasMajor, hasMinor int
	_, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &hasMajor, &hasMinor)
	must(t, err)
	return hasMajor > major || hasMajor == major && hasMinor >= minor
}

var inodesGauge = regexp.MustCompile(`\ntwinfs_mount_inodes (\d+)\n`)

func inodesKept(t *testing.T, g *gridtest.Grid, mount string) int {
	for _, p := range g.State().Processes {
		if p.Name != mount {
			continue
		}
		if match := inodesGauge.FindStringSubmatch(metricsAt(t, p.Metrics)); match != nil {
			count, err := strconv.Atoi(match[1])
			must(t, err)
			return count
		}
	}
	t.Fatalf("%s does not count its inodes", mount)
	return 0
}
