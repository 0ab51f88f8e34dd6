package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A file's name reached both sites and its contents only one, which then compacted them while it was
// alone. They are intact there. So after the runbook's steps, the grid or the salvage must have them.
func TestT17AFileThatTheLostHistoryCompactedIsSalvaged(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	north, south := g.StoresAt(gridtest.North), g.StoresAt(gridtest.South)
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	whole := noise(2 << 20)
	g.Save("control", noise(1<<20))
	g.Save("compacted", whole)
	// Full disks stand for any delay to compaction, and to catching up.
	g.FillDisk(0, append(north, south...)...)
	g.WaitFor("full stores", func(r *status.Report) bool { return r.Saves == status.SavesFail })
	g.Must(g.North.Truncate(g.Ctx, "compacted", 500<<10))
	g.Files["compacted"] = whole[:500<<10]
	g.Start(gridtest.South)
	g.WaitFor("two-site mode", inMode(status.TwoSite))

	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.MendDisk(append(north, south...)...)
	for end := time.Now().Add(30 * time.Second); g.IntactAt(gridtest.North, whole) && time.Now().Before(end); {
		time.Sleep(time.Second)
	}
	g.Save("new", noise(1000)) // another control
	g.ReadAll(gridtest.North)

	g.Kill(gridtest.North)
	g.Start(gridtest.South)
	gridtest.Eventually(t, "the promotion", func() error {
		_, err := g.Try("promote", gridtest.South, "--lose", gridtest.North)
		return err
	})
	g.Start(gridtest.North)
	g.WaitFor("a grid that has copied all that it can", func(r *status.Report) bool {
		return r.Healthy() && r.StoresInSurvey == 0 && r.SingleSiteFiles == r.UnreachableFiles
	})
	salvaged := filepath.Join(t.TempDir(), "salvaged")
	listing := g.Run("salvage", salvaged)
	c := g.Client(gridtest.South)
	for name, want := range g.Files {
		inGrid, err := c.ReadFile(g.Ctx, name)
		if copied, _ := os.ReadFile(filepath.Join(salvaged, name)); !bytes.Equal(inGrid, want) && !bytes.Equal(copied, want) {
			t.Errorf("%s is not in the grid (%v), and the salvage succeeded with only:\n%s", name, err, listing)
		}
	}
}

func TestQ29Q30Q4ASalvageListsAllThatTheLostHistoryHad(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Run("mkdir", "/p")
	g.Run("versions", "on", "/p")
	for _, name := range []string{"results", "out", "tagged", "p/shared"} {
		g.Save(name, []byte(name))
	}
	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Save("p/deleted", []byte("only in the trash"))
	g.Remove("p/deleted")
	g.Save("p/shared", []byte("only in a snapshot"))
	g.Run("snapshot", "create", "/p", "s")
	g.Save("p/shared", []byte("newest"))
	g.Must(g.North.Rename(g.Ctx, "out", "results"))
	g.Must(g.North.SetXattr(g.Ctx, "tagged", "user.embargo", []byte("2030")))
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	gridtest.Eventually(t, "the promotion", func() error {
		_, err := g.Try("promote", gridtest.North, "--lose", gridtest.South)
		return err
	})
	g.Start(gridtest.South)
	g.WaitHealthy()

	local := filepath.Join(t.TempDir(), "salvaged")
	listing := strings.Join(strings.Fields(g.Run("salvage", local)), " ")
	wantPhrases(t, listing, "changed 3 B /results (the grid has it as /out)", "/tagged (differs in: extended attributes)")
	for pattern, want := range map[string]string{
		"results": "out", "p/shared": "newest", ".twinfs-earlier/p/deleted/*": "only in the trash", ".twinfs-earlier/p/shared/*": "only in a snapshot",
	} {
		found, _ := filepath.Glob(filepath.Join(local, pattern))
		if len(found) != 1 {
			t.Errorf("%s matches %q", pattern, found)
		} else if got, err := os.ReadFile(found[0]); string(got) != want {
			t.Errorf("%s has %q, want %q: %v", pattern, got, want, err)
		}
	}
}

// Repair writes the key of an inode with which a head lodges. That is no change to the file.
func TestX4561ASalvageLeavesOutWhatTheLostHistoryOnlyRepaired(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Run("mkdir", "/p")
	g.Run("quota", "set", "project", "/p", "--scratch", "--bytes", "1GiB")
	for _, name := range []string{"overwritten", "removed", "moved", "saved", "renamed", "closed", "linked"} {
		g.Save("p/"+name, noise(1<<20))
	}
	for i := range 16 { // a file that was saved in the last few common records may be listed in any case
		g.Must(g.North.Mkdir(g.Ctx, fmt.Sprint(i), 0o755))
	}
	g.WaitForOneCopyAtEachSite()
	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Run("snapshot", "create", "/p", "s") // which has each file copied to a second machine
	g.Save("p/saved", []byte("lost"))
	g.Must(errors.Join(g.North.Rename(g.Ctx, "p/renamed", "p/final"), g.North.Chmod(g.Ctx, "p/closed", 0o600), g.North.Link(g.Ctx, "p/linked", "p/link")))
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	gridtest.Eventually(t, "the promotion", func() error {
		_, err := g.Try("promote", gridtest.North, "--lose", gridtest.South)
		return err
	})
	c := g.Client(gridtest.North)
	for _, name := range []string{"p/overwritten", "p/saved", "p/closed"} {
		g.Must(c.WriteFile(g.Ctx, name, []byte("newer"), 0o644))
	}
	g.Must(errors.Join(c.Remove(g.Ctx, "p/removed"), c.Rename(g.Ctx, "p/moved", "p/elsewhere"), c.Remove(g.Ctx, "p/renamed"), c.Remove(g.Ctx, "p/linked")))
	g.Start(gridtest.South)
	g.WaitHealthy()

	listing := g.Run("salvage")
	wantPhrases(t, listing, "/p/saved", "/p/final", "/p/closed", "/p/link")
	for _, name := range []string{"/p/overwritten", "/p/removed", "/p/moved"} {
		if strings.Contains(listing, name) {
			t.Errorf("only the grid has changed %s, but the salvage lists it:\n%s", name, listing)
		}
	}
}
