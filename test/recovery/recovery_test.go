package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// saveInline makes a file in the root whose bytes go inline in the journal.
func (g *copyGrid) saveInline(name string, data []byte) {
	g.T.Helper()
	g.Files[name] = data
	session, err := g.Router.Session(g.Ctx)
	g.Must(err)
	upload := &wire.Upload{Id: session.NewBlob(), Size: uint64(len(data)), Checksum: wire.Checksum(0, data), Inline: data}
	_, err = g.Router.Do(g.Ctx, &wire.Request{Op: &wire.Request_Create{Create: &wire.Create{
		Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte(name), Ino: session.NewIno(), Mode: 0o644,
		Save: &wire.Save{Uploads: []*wire.Upload{upload}, Edits: []*wire.Edit{{Length: upload.Size}}},
	}}})
	g.Must(err)
}

func TestWhatAForcedPromotionGaveUpIsSalvaged(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	t.Run("from the journal", func(t *testing.T) { promoteAndSalvage(startCopyGrid(t), 30) })
	t.Run("from the index of changed keys", func(t *testing.T) {
		g := startCopyGrid(t, "--set=journal_bytes=64KiB")
		// The index is kept only while it is smaller than the namespace.
		var links errgroup.Group
		links.SetLimit(64)
		for i := range 1000 {
			links.Go(func() error { return g.North.Symlink(g.Ctx, fmt.Sprintf("%x", noise(2000)), fmt.Sprint("ballast", i)) })
		}
		g.Must(links.Wait())
		promoteAndSalvage(g, 1000)
	})
}

func promoteAndSalvage(g *copyGrid, newFiles int) {
	t := g.T.(*testing.T)
	g.Fill("shared", 8)
	shared := maps.Clone(g.Files)

	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Must(g.North.MkdirAll(g.Ctx, "run/deep", 0o755))
	g.Fill("run/deep/new", newFiles)
	g.Save("run/empty", nil)
	g.Must(g.AppendTo("shared0", []byte("a line")))
	g.Save("shared2", []byte("south"))
	g.Must(errors.Join(g.North.Rename(g.Ctx, "shared3", "run/moved"), g.North.Remove(g.Ctx, "shared4"), g.North.Symlink(g.Ctx, "deep", "run/link")))
	g.Save("run/sparse", []byte("head"))
	g.Must(g.North.Truncate(g.Ctx, "run/sparse", 3<<20))
	g.Files["run/sparse"] = append([]byte("head"), make([]byte, 3<<20-4)...)
	g.Kill(g.StoresAt(gridtest.South)...)
	g.saveInline("last", noise(100)) // it is on no store, and perhaps not yet marked committed
	g.Kill(gridtest.South)
	lost := maps.Clone(g.Files)
	maps.DeleteFunc(lost, func(name string, data []byte) bool { return shared[name] != nil && bytes.Equal(shared[name], data) })

	g.Start(gridtest.North)
	gridtest.Eventually(t, "the promotion", func() error {
		_, err := g.Try("promote", gridtest.North, "--lose", gridtest.South)
		return err
	})
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Files, g.North = shared, g.Client(gridtest.North)
	g.Save("shared2", []byte("north")) // the same size and generation as Southmere's
	g.Save("shared5", []byte("changed only since the promotion"))
	g.Remove("shared0") // the base of Southmere's append
	g.Remove("shared6")
	g.Start(gridtest.South)
	g.WaitHealthy()
	wantPhrases(t, g.Run("status"), "twinfs salvage", "twinfs node release southmere")
	g.Run("node", "release", gridtest.North) // the salvage must need only Southmere's copies
	g.OutlastTheSweep(gridtest.North)

	listing := g.Run("salvage")
	wantPhrases(t, strings.Join(strings.Fields(listing), " "), "changed 5 B /shared2", "/run/moved", "removed", "/shared4", "/last")
	if strings.Contains(listing, "shared5") || strings.Contains(listing, "shared6") || strings.Contains(listing, "shared7") {
		t.Errorf("files that Southmere never touched are listed:\n%s", listing)
	}
	local := filepath.Join(t.TempDir(), "salvaged")
	g.Run("salvage", local)
	g.Run("salvage", "twinfs:/salvaged")
	for name, want := range lost {
		if got, err := os.ReadFile(filepath.Join(local, name)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s came back with %d bytes of %d: %v", name, len(got), len(want), err)
		}
		g.Files["salvaged/"+name] = want
	}
	if info, err := os.Stat(filepath.Join(local, "run/link/new7")); err != nil || info.Mode() != 0o644 {
		t.Errorf("through the salvaged link: %v, %v", info, err)
	}
	if _, err := g.Try("salvage", local); err == nil {
		t.Error("it wrote into a directory that existed")
	}

	g.Run("node", "release", gridtest.South)
	g.ReadAll(gridtest.South)
	g.Must(g.North.RemoveAll(g.Ctx, "salvaged/.twinfs-earlier")) // what Southmere's safety net had kept
	g.Remove("salvaged/run/sparse")                              // its hole is on no store
	g.EmptySafetyNet()
	g.WaitForOneCopyAtEachSite()
	g.WantSound()
	output, err := g.Try("salvage", filepath.Join(t.TempDir(), "late"))
	wantPhrases(t, fmt.Sprint(output, err), "could not be recovered")
}

func TestABackupRestoresAGridThatHasLostAllItsMetadata(t *testing.T) {
	t.Parallel()
	for name, witnessLost := range map[string]bool{"the witness survives": false, "the witness is lost too": true} {
		t.Run(name, func(t *testing.T) {
			gridtest.Long(t)
			g := startCopyGrid(t)
			g.Fill("old", 40)
			g.WaitForOneCopyAtEachSite()
			file := filepath.Join(t.TempDir(), "backup")
			stop := g.Churn(gridtest.North)
			wantPhrases(t, g.Run("backup", file), "from northgate-meta2")
			stop()
			backedUp := maps.Clone(g.Files)
			g.Run("switchover", gridtest.South) // the stores see a later epoch
			g.Remove("old0")
			g.OutlastTheSweep(gridtest.North)
			g.WaitForOneCopyAtEachSite()
			newer := noise(1 << 20)
			g.Save("newer", newer)

			output, err := g.Try("restore", file, "southmere-meta1")
			wantPhrases(t, fmt.Sprint(output, err), "is running")
			voters := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2", "witness"}
			g.Kill(voters...)
			output, err = g.Try("restore", file, "southmere-meta1")
			wantPhrases(t, fmt.Sprint(output, err), "never overwritten")
			g.Wipe(voters[:4]...)
			if witnessLost {
				g.Wipe("witness")
			}
			g.Run("restore", file, "southmere-meta1")
			g.Start(voters...)
			g.WaitFor("a grid that knows of the deleted contents, and lacks nothing else", func(r *status.Report) bool {
				return r.Healthy() && r.StoresInSurvey == 0 && r.UnreachableFiles > 0 && r.SingleSiteFiles == r.UnreachableFiles
			})

			g.Files, g.North = backedUp, g.Client(gridtest.North)
			delete(g.Files, "old0")
			g.Fill("after", 10)
			g.ReadAll(gridtest.South)
			if _, err := g.North.Stat(g.Ctx, "newer"); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("a file newer than the backup: %v", err)
			}
			for _, name := range strings.Fields(g.Run("ls")) {
				if strings.HasPrefix(name, "churn") {
					g.Must(g.North.RemoveAll(g.Ctx, name))
				}
			}
			g.WantFindings(g.Fsck("--verify"), map[string]fsck.Kind{"/old0": fsck.Lost})
			g.Remove("old0")
			g.WaitHealthy() // so nothing but that file and the churn was counted as lost

			g.Run("node", "release", gridtest.North)
			g.OutlastTheSweep(gridtest.North)
			if !g.IntactAt(gridtest.South, newer) {
				t.Error("the newer file's contents were deleted unasked")
			}
			g.Run("node", "release", gridtest.South)
			g.WaitForOneCopyAtEachSite()
			g.WantSound()
		})
	}
}

func TestEveryVoterIsReplacedUnderLoadWithNoFailedCall(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Fill("f", 20)
	output, err := g.Try("node", "replace", "witness", "--address=127.0.0.1:1")
	wantPhrases(t, fmt.Sprint(output, err), "still answers")

	// In the end, these clients and the stores know no voter at its first address.
	stopNorth, stopSouth := g.Churn(gridtest.North), g.Churn(gridtest.South)
	for _, voter := range g.Config().Voters() {
		g.Kill(voter.Name)
		g.Replace(voter.Name)
		g.WaitHealthy()
	}
	stopNorth()
	stopSouth()
	g.WantSound()
	g.ReadAll(gridtest.South)
}

func TestTheSoleSitesServerIsReplacedAndTheOldMachineIsShutOut(t *testing.T) {
	gridtest.Long(t)
	const victim = "northgate-meta1"
	g := startCopyGrid(t)
	g.Fill("before", 10)
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Fill("single", 10)
	old := g.OldMachine(victim)
	g.Kill(victim)
	g.WaitFor("advice to replace it", func(r *status.Report) bool { return strings.Contains(strings.Join(r.ToDo, " "), "node replace") })

	g.Replace(victim)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.ReadAll(gridtest.North)

	// The old machine comes back with its disk, its address and its configuration.
	ghost := exec.Command(gridtest.Binary(t), "meta", victim, "--config", old.Path())
	ghost.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	g.Must(ghost.Start())
	defer ghost.Wait()
	defer ghost.Process.Kill()
	oldNode, asOld, err := transport.NodeDialer(old, victim, config.RoleMeta)
	g.Must(err)
	gridtest.Eventually(t, "the old machine to run", func() error { return g.Ping(asOld, oldNode) })
	epoch := g.Status().Epoch
	for _, name := range []string{"northgate-meta2", "witness", "northgate-store1"} {
		if node, _ := old.Node(name); g.Ping(asOld, node) == nil {
			t.Errorf("%s hears the old machine", name)
		}
	}
	g.Fill("after", 10)
	g.Start(gridtest.South)
	g.WantSound()
	if now := g.Status().Epoch; now != epoch {
		t.Errorf("the epoch went from %d to %d", epoch, now)
	}
	g.ReadFromOnly(gridtest.South)
}

func TestAReplacedMachineLosesTheConnectionsThatItHas(t *testing.T) {
	gridtest.Long(t)
	const victim = "northgate-store1"
	g := startCopyGrid(t)
	g.Fill("f", 20)
	old := g.OldMachine(victim)
	_, asOld, err := transport.NodeDialer(old, victim, config.RoleStore)
	g.Must(err)
	other, _ := old.Node("northgate-store2")
	conn, err := asOld.Dial(other)
	g.Must(err)
	defer conn.Close()
	g.Must(transport.Ping(g.Ctx, conn))

	g.Kill(victim)
	g.Replace(victim)
	gridtest.Eventually(t, "the connection to be closed", func() error {
		if transport.Ping(g.Ctx, conn) == nil {
			return errors.New("the old credential is still heard")
		}
		return nil
	})
	g.WaitForOneCopyAtEachSite()
	g.WantSound()
}
