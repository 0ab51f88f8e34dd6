package disks

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/test/gridtest"
	"github.com/twinfs/twinfs/test/gridtest/judged"
)

func TestAStoresDiskFailsFillsOrIsSwappedUnderLoad(t *testing.T) {
	judged.Row(t, "store-disk-breaks", "store-disk-fills", "store-disk-breaks", "store-disk-swapped")
}

func TestAnIdleStoreStepsAsideForItsDiskSaysWhyAndComesBack(t *testing.T) {
	t.Parallel()
	for kind, fault := range map[string]faultfs.Fault{"failing": faultfs.Fail, "read-only": faultfs.ReadOnly, "hung": faultfs.Hang} {
		t.Run(kind, func(t *testing.T) {
			gridtest.Long(t)
			g := gridtest.StartCopyGrid(t, "--set=store_gone_after=6s")
			g.Fill("f", 40)
			g.WaitForOneCopyAtEachSite()
			victim := g.Busiest(1)
			pid := gridtest.ProcessOf(g.Grid, victim).PID

			fsck := g.Prepare("fsck") // it must run before the store is given up
			g.BreakDisk(fault, victim)
			g.WaitFor("word of the disk", func(r *status.Report) bool { return gridtest.NodeIn(r, victim).Disk != nil })
			if report, err := fsck(); err == nil || !strings.Contains(report, victim+": ") || !strings.Contains(report, "disk is "+kind) {
				t.Errorf("fsck gave %v:\n%s", err, report)
			}
			wantAside(t, g.Grid, victim, kind)
			g.WaitForOneCopyAtEachSite(victim)

			g.MendDisk(victim)
			g.WaitHealthy()
			g.WaitForOneCopyAtEachSite()
			if now := gridtest.ProcessOf(g.Grid, victim); now.PID != pid {
				t.Errorf("%s did not outlive its disk's fault: %+v", victim, now)
			}
			g.ReadFromOnly(gridtest.South)
		})
	}
}

func TestAStoreThatStartsOnAReadOnlyDiskServesTheLastCopies(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=1")
	g.Fill("f", 10)
	g.WaitForOneCopyAtEachSite()
	const store = "southmere-store1"
	g.Kill("northgate-store1", store)
	g.BreakDisk(faultfs.ReadOnly, store)
	g.Start(store)
	wantAside(t, g.Grid, store, "read-only")
	g.ReadAll(gridtest.South)
}

func TestTheLastCopiesAreTakenFromAGivenUpStoresReadOnlyDisk(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2", "--set=store_gone_after=6s")
	g.Fill("f", 40)
	g.WaitForOneCopyAtEachSite()
	store := g.Busiest(1)
	g.Kill("northgate-store1", "northgate-store2", store)
	g.Wipe("northgate-store1", "northgate-store2")
	g.Start("northgate-store1", "northgate-store2")
	g.WaitFor("its files to be missed", func(r *status.Report) bool {
		return gridtest.NodeIn(r, store).State == status.Gone && r.UnreachableFiles > 0
	})

	g.BreakDisk(faultfs.ReadOnly, store)
	g.Start(store)
	g.WaitFor("every file to be safe", func(r *status.Report) bool { return r.StoresInSurvey == 0 && r.UnreachableFiles+r.SingleSiteFiles == 0 })
	g.WaitForOneCopyAtEachSite(store)
	g.Kill(store)
	g.ReadAll(gridtest.South)
}

func TestFilesRemovedUnderAnIdleStoreAreMadeAgain(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=1")
	g.Fill("f", 40)
	g.WaitForOneCopyAtEachSite()
	disk := g.Disk("southmere-store1")
	g.Must(errors.Join(os.RemoveAll(filepath.Join(disk, "packs")), os.RemoveAll(filepath.Join(disk, "blobs"))))
	gridtest.Eventually(t, "new copies", func() error {
		for name, data := range g.Files {
			if !g.IntactAt(gridtest.South, data) {
				return fmt.Errorf("%s is not on the disk", name)
			}
		}
		return nil
	})
	g.WaitForOneCopyAtEachSite()
	g.ReadFromOnly(gridtest.South)
}

func TestAStoreRebuildsItsIndexAndOwnsUpToWhatItSetAside(t *testing.T) {
	g := gridtest.StartCopyGrid(t, "--stores=1")
	g.Fill("f", 40)
	g.WaitForOneCopyAtEachSite()
	const store = "southmere-store1"
	g.Kill("northgate-store1", store) // so that nothing can be made again
	packs, err := filepath.Glob(filepath.Join(g.Disk(store), "packs", "*.pack"))
	g.Must(err)
	pack, err := os.OpenFile(packs[0], os.O_WRONLY, 0)
	g.Must(err)
	_, err = pack.WriteAt([]byte("rot"), 20) // in the first header, which is of no copy
	g.Must(errors.Join(err, pack.Close(), os.RemoveAll(filepath.Join(g.Disk(store), "index"))))

	g.Start(store)
	r := g.WaitFor("word of the quarantine", func(r *status.Report) bool {
		return gridtest.NodeIn(r, store).State == status.Up && gridtest.NodeIn(r, store).QuarantinedFiles == 1
	})
	if text, _ := g.Try("status"); !strings.Contains(text, store+" set aside 1 file") {
		t.Errorf("the status is:\n%s", text)
	}
	if gridtest.NodeIn(r, store).QuarantinedBytes == 0 {
		t.Errorf("the store is %+v", gridtest.NodeIn(r, store))
	}
	wantPage(t, gridtest.ProcessOf(g.Grid, store).Metrics+"/metrics", "twinfs_store_quarantined_files 1")
	g.ReadAll(gridtest.South)
}

// The lab's faults are imitations. These are the kernel's own.
func TestAStoreOutlivesTheFaultsOfARealFileSystem(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "mkfs.ext4")
	if os.Geteuid() != 0 {
		t.Skip("only root can mount a loop device")
	}
	g := gridtest.StartCopyGrid(t, "--stores=1")
	const store = "southmere-store1"
	disk, image := g.Disk(store), filepath.Join(t.TempDir(), "image")
	run := func(words ...string) error { return exec.Command(words[0], words[1:]...).Run() }
	g.Wipe(store)
	g.Must(errors.Join(run("truncate", "-s", "200M", image), run("mkfs.ext4", "-q", image)))
	if err := mountImage(image, disk, "rw"); err != nil {
		t.Skipf("there are no loop devices here: %v", err)
	}
	t.Cleanup(func() { run("umount", "-l", disk) })
	g.Start(store)
	g.WaitHealthy()
	pid := gridtest.ProcessOf(g.Grid, store).PID
	g.Fill("f", 40)
	g.WaitForOneCopyAtEachSite()

	const shutdown, withoutFlushing = 0x8004587D, 2 // EXT4_IOC_SHUTDOWN
	dir, err := os.Open(disk)
	g.Must(err)
	g.Must(errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, withoutFlushing), dir.Close()))
	wantAside(t, g.Grid, store, "failing")
	g.ReadAll(gridtest.South)

	// That it can be unmounted shows that the store has let go of every file.
	gridtest.Eventually(t, "the disk to be free", func() error { return run("umount", disk) })
	wantPage(t, gridtest.ProcessOf(g.Grid, store).Metrics+"/readyz", "the data folder is empty")
	if below, _ := os.ReadDir(disk); len(below) > 0 {
		t.Errorf("it has written to the file system below: %v", below)
	}
	g.Must(mountImage(image, disk, "rw"))
	g.WaitHealthy()

	filler := filepath.Join(disk, "filler")
	if run("dd", "if=/dev/zero", "of="+filler, "bs=1M") == nil {
		t.Fatal("the disk did not fill")
	}
	wantAside(t, g.Grid, store, "full")
	g.Must(os.Remove(filler))
	g.WaitHealthy()
	if now := gridtest.ProcessOf(g.Grid, store); now.PID != pid {
		t.Errorf("%s did not outlive its disk's faults: %+v", store, now)
	}
	g.Kill("northgate-store1")
	g.ReadAll(gridtest.South)
}
