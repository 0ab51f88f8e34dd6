package disks

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/test/gridtest"
	"github.com/twinfs/twinfs/test/gridtest/judged"
)

func TestAVotersDiskFailsFillsOrRotsUnderLoad(t *testing.T) {
	judged.Row(t, "voter-disk-breaks", "voter-disk-breaks", "voter-disk-fills", "voter-disk-rots", "voter-disk-swapped")
}

func TestASitesDisksFailOrItsMetadataFills(t *testing.T) {
	judged.Row(t, "site-disks-fail", "metadata-fills")
}

func wantPage(t *testing.T, url, words string) {
	t.Helper()
	gridtest.Eventually(t, url+" to say "+words, func() error {
		response, err := http.Get(url)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if page, _ := io.ReadAll(response.Body); !strings.Contains(string(page), words) {
			return fmt.Errorf("it says %.500s", page)
		}
		return nil
	})
}

// wantAside waits until a node has stepped aside for its disk, and everything says why.
func wantAside(t *testing.T, g *gridtest.Grid, node, kind string) {
	t.Helper()
	r := g.WaitFor(node+" to step aside, its disk being "+kind, func(r *status.Report) bool {
		n := gridtest.NodeIn(r, node)
		return r.Mode == status.TwoSite && n.Disk != nil && n.Disk.Kind == kind && !n.InSync && r.Primary != node && !r.Healthy()
	})
	if text, _ := g.Try("status"); !strings.Contains(text, "The disk of "+node+" is "+kind) {
		t.Errorf("the status is:\n%s", text)
	}
	metrics := gridtest.ProcessOf(g, node).Metrics
	wantPage(t, metrics+"/readyz", "its disk is "+kind)
	wantPage(t, metrics+"/metrics", `twinfs_disk_fault{kind="`+kind+`"} 1`)
	wantPage(t, r.Console+"/status.json", `"kind":"`+kind+`"`)
}

func saveAtBothSites(t *testing.T, g *gridtest.Grid, name string) {
	t.Helper()
	c := g.Client(gridtest.South)
	succeed(t, c.WriteFile(t.Context(), name, gridtest.ContentsOf(name, 300<<10), 0o644))
	if info, err := c.Stat(t.Context(), name); err != nil || len(info.Sites()) != 2 {
		t.Errorf("%s: %+v, %v", name, info, err)
	}
}

func TestAnIdleVoterStepsAsideForItsDiskSaysWhyAndComesBack(t *testing.T) {
	t.Parallel()
	for kind, inflict := range map[string]func(g *gridtest.Grid, node string){
		"failing":   func(g *gridtest.Grid, node string) { g.BreakDisk(faultfs.Fail, node) },
		"read-only": func(g *gridtest.Grid, node string) { g.BreakDisk(faultfs.ReadOnly, node) },
		"hung":      func(g *gridtest.Grid, node string) { g.BreakDisk(faultfs.Hang, node) },
		"full":      func(g *gridtest.Grid, node string) { g.FillDisk(0, node) },
	} {
		t.Run(kind, func(t *testing.T) {
			nodes := []string{"northgate-meta1"}
			if kind != "failing" {
				gridtest.Long(t)
			}
			if os.Getenv("TWINFS_TEST_LONG") == "1" {
				nodes = append(nodes, "southmere-meta2", gridtest.Witness)
			}
			t.Parallel()
			g := gridtest.Start(t, "--mounts=0", "--stores=2")
			for _, node := range nodes {
				pid := gridtest.ProcessOf(g, node).PID
				inflict(g, node)
				wantAside(t, g, node, kind)
				saveAtBothSites(t, g, node)
				g.MendDisk(node)
				g.WaitHealthy()
				if now := gridtest.ProcessOf(g, node); now.PID != pid {
					t.Errorf("%s did not outlive its disk's fault: %+v", node, now)
				}
			}
		})
	}
}

func TestAVoterThatStartsOnABrokenDiskSaysSoAndWaits(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	g.Kill("southmere-meta1", gridtest.Witness)
	g.BreakDisk(faultfs.Fail, "southmere-meta1")
	g.BreakDisk(faultfs.ReadOnly, gridtest.Witness)
	g.Start("southmere-meta1", gridtest.Witness)
	wantAside(t, g, "southmere-meta1", "failing")
	wantAside(t, g, gridtest.Witness, "read-only")
	g.MendDisk(gridtest.South, gridtest.Witness)
	g.WaitHealthy()
}

func TestStatusSaysWhyEvenIfEveryMetadataDiskHasFailed(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	saveAtBothSites(t, g, "before")
	g.BreakDisk(faultfs.Fail, "northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2")
	g.WaitFor("word of all four disks", func(r *status.Report) bool {
		return strings.HasPrefix(r.Summary, "Nothing can be read") && strings.Count(strings.Join(r.Why, " "), "is failing") == 4
	})
	g.MendDisk(gridtest.North, gridtest.South)
	g.WaitHealthy()
	if data, err := g.Client(gridtest.North).ReadFile(t.Context(), "before"); err != nil || len(data) != 300<<10 {
		t.Errorf("read %d bytes: %v", len(data), err)
	}
}

func TestWithEveryMetadataDiskFullFilesCanStillBeReadAndDeleted(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const files = 300
	g := gridtest.Start(t, "--stores=2")
	path := func(site string, i int) string { return filepath.Join(g.Mount(site), fmt.Sprint("f", i)) }
	for i := range files {
		succeed(t, os.WriteFile(path(gridtest.North, i), gridtest.ContentsOf("f", 5000), 0o644))
	}
	servers := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2"}
	g.FillDisk(0, servers...)

	for round, before := range []func(){func() {}, func() { g.Kill(servers...); g.Start(servers...) }} {
		before()
		g.WaitFor("word that saves fail", func(r *status.Report) bool {
			return r.Mode == status.TwoSite && strings.HasPrefix(r.Summary, "Saves fail (ENOSPC)")
		})
		if err := os.WriteFile(path(gridtest.South, files+round), []byte("x"), 0o644); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("a save gave %v", err)
		}
		for i := round; i < files; i += 2 {
			if data, err := os.ReadFile(path(gridtest.South, i)); err != nil || len(data) != 5000 {
				t.Fatalf("read %d bytes: %v", len(data), err)
			}
			succeed(t, os.Remove(path(gridtest.South, i)))
		}
	}
	g.MendDisk(servers...)
	g.WaitHealthy()
	saveAtBothSites(t, g, "afterwards")
}

// mountImage mounts a file system's image as a new device. The kernel would otherwise hand back the
// last mount's superblock, in whatever state, for as long as any mount namespace on the machine had a copy.
func mountImage(image, dir, options string) error {
	const script = `cp --sparse=always "$1" "$1.new" && mv "$1.new" "$1" && mount -o "loop,$3" "$1" "$2"`
	if output, err := exec.Command("sh", "-c", script, "sh", image, dir, options).CombinedOutput(); err != nil {
		return fmt.Errorf("mounting %s: %w: %s", image, err, output)
	}
	return nil
}

// The lab's faults are imitations. These are the kernel's own.
func TestAMetadataServerOutlivesTheFaultsOfARealFileSystem(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "mkfs.ext4", "e2fsck")
	if os.Geteuid() != 0 {
		t.Skip("only root can mount a loop device")
	}
	t.Parallel()
	const node = "northgate-meta1"
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	disk, image := g.Disk(node), filepath.Join(t.TempDir(), "image")
	try := func(words ...string) error {
		if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w: %s", words, err, output)
		}
		return nil
	}
	mount := func() error { return mountImage(image, disk, "errors=remount-ro") }
	// That it can be unmounted shows that the server has let go of every file.
	unmount := func() { gridtest.Eventually(t, "the disk to be free", func() error { return try("umount", disk) }) }
	awaitEmpty := func() {
		g.WaitFor("word of the empty folder", func(r *status.Report) bool {
			fault := gridtest.NodeIn(r, node).Disk
			return fault != nil && strings.Contains(fault.Reason, "empty or gone")
		})
	}

	g.Wipe(node)
	succeed(t, errors.Join(try("truncate", "-s", "600M", image), try("mkfs.ext4", "-q", image)))
	if err := mount(); err != nil {
		t.Skipf("there are no loop devices here: %v", err)
	}
	t.Cleanup(func() { try("umount", "-l", disk) })
	g.Start(node)
	g.WaitHealthy()
	pid := gridtest.ProcessOf(g, node).PID

	saveAtBothSites(t, g, "before")
	const shutdown, withoutFlushing = 0x8004587D, 2 // EXT4_IOC_SHUTDOWN
	dir, err := os.Open(disk)
	succeed(t, err)
	succeed(t, errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, withoutFlushing), dir.Close()))
	saveAtBothSites(t, g, "shut down")
	wantAside(t, g, node, "failing")

	unmount()
	awaitEmpty()
	if below, _ := os.ReadDir(disk); len(below) > 0 {
		t.Errorf("it has written to the file system below: %v", below)
	}
	succeed(t, mount())
	g.WaitHealthy()

	succeed(t, try("mount", "-o", "remount,abort", disk)) // as after an error, with files open
	saveAtBothSites(t, g, "aborted")
	g.WaitFor("word of the disk", func(r *status.Report) bool { return gridtest.NodeIn(r, node).Disk != nil })
	unmount()
	awaitEmpty()               // or the word of the aborted disk, which was read-only too, could pass for the next
	try("e2fsck", "-p", image) // it exits with 1 if it mends anything
	succeed(t, mountImage(image, disk, "ro"))
	wantAside(t, g, node, "read-only")
	unmount()
	succeed(t, mount())
	g.WaitHealthy()

	filler := filepath.Join(disk, "filler")
	if err := try("dd", "if=/dev/zero", "of="+filler, "bs=1M"); err == nil {
		t.Fatal("the disk did not fill")
	}
	wantAside(t, g, node, "full")
	saveAtBothSites(t, g, "full")
	succeed(t, os.Remove(filler))
	g.WaitHealthy()
	if now := gridtest.ProcessOf(g, node); now.PID != pid {
		t.Errorf("%s did not outlive its disk's faults: %+v", node, now)
	}
}
