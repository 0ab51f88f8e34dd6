package test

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
	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func (g *copyGrid) save(name string, data []byte) {
	g.t.Helper()
	g.files[name] = data
	g.must(writeInPlace(g.ctx, g.north, name, data, 0o640))
}

// saveInline makes a file in the root whose bytes go inline in the journal.
func (g *copyGrid) saveInline(name string, data []byte) {
	g.t.Helper()
	g.files[name] = data
	session, err := g.router.Session(g.ctx)
	g.must(err)
	upload := &wire.Upload{Id: session.NewBlob(), Size: uint64(len(data)), Checksum: wire.Checksum(0, data), Inline: data}
	_, err = g.router.Do(g.ctx, &wire.Request{Op: &wire.Request_Create{Create: &wire.Create{
		Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte(name), Ino: session.NewIno(), Mode: 0o644,
		Save: &wire.Save{Uploads: []*wire.Upload{upload}, Edits: []*wire.Edit{{Length: upload.Size}}},
	}}})
	g.must(err)
}

func (g *copyGrid) remove(name string) {
	g.t.Helper()
	delete(g.files, name)
	g.must(g.north.Remove(g.ctx, name))
}

// outlastTheSweep returns once a file that was deleted after the call began has
// left the stores at a site. Whatever else was going to be deleted is gone by then.
func (g *copyGrid) outlastTheSweep(site string) {
	g.t.Helper()
	data := noise(1 << 20)
	g.save("canary", data)
	g.remove("canary")
	g.emptySafetyNet()
	gridtest.Eventually(g.t, "deletion at "+site, func() error {
		if g.intactAt(site, data) {
			return errors.New("the deleted file is still there")
		}
		return nil
	})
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
			links.Go(func() error { return g.north.Symlink(g.ctx, fmt.Sprintf("%x", noise(2000)), fmt.Sprint("ballast", i)) })
		}
		g.must(links.Wait())
		promoteAndSalvage(g, 1000)
	})
}

func promoteAndSalvage(g *copyGrid, newFiles int) {
	t := g.t.(*testing.T)
	g.fill("shared", 8)
	shared := maps.Clone(g.files)

	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.must(g.north.MkdirAll(g.ctx, "run/deep", 0o755))
	g.fill("run/deep/new", newFiles)
	g.save("run/empty", nil)
	g.must(g.appendTo("shared0", []byte("a line")))
	g.save("shared2", []byte("south"))
	g.must(errors.Join(g.north.Rename(g.ctx, "shared3", "run/moved"), g.north.Remove(g.ctx, "shared4"), g.north.Symlink(g.ctx, "deep", "run/link")))
	g.save("run/sparse", []byte("head"))
	g.must(g.north.Truncate(g.ctx, "run/sparse", 3<<20))
	g.files["run/sparse"] = append([]byte("head"), make([]byte, 3<<20-4)...)
	g.Kill(g.storesAt(gridtest.South)...)
	g.saveInline("last", noise(100)) // it is on no store, and perhaps not yet marked committed
	g.Kill(gridtest.South)
	lost := maps.Clone(g.files)
	maps.DeleteFunc(lost, func(name string, data []byte) bool { return shared[name] != nil && bytes.Equal(shared[name], data) })

	g.Start(gridtest.North)
	gridtest.Eventually(t, "the promotion", func() error {
		_, err := g.Try("promote", gridtest.North, "--lose", gridtest.South)
		return err
	})
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.files, g.north = shared, g.Client(gridtest.North)
	g.save("shared2", []byte("north")) // the same size and generation as Southmere's
	g.save("shared5", []byte("changed only since the promotion"))
	g.remove("shared0") // the base of Southmere's append
	g.remove("shared6")
	g.Start(gridtest.South)
	g.WaitHealthy()
	wantPhrases(t, g.Run("status"), "twinfs salvage", "twinfs node release southmere")
	g.Run("node", "release", gridtest.North) // the salvage must need only Southmere's copies
	g.outlastTheSweep(gridtest.North)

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
		g.files["salvaged/"+name] = want
	}
	if info, err := os.Stat(filepath.Join(local, "run/link/new7")); err != nil || info.Mode() != 0o644 {
		t.Errorf("through the salvaged link: %v, %v", info, err)
	}
	if _, err := g.Try("salvage", local); err == nil {
		t.Error("it wrote into a directory that existed")
	}

	g.Run("node", "release", gridtest.South)
	g.readAll(gridtest.South)
	g.must(g.north.RemoveAll(g.ctx, "salvaged/.twinfs-earlier")) // what Southmere's safety net had kept
	g.remove("salvaged/run/sparse")                              // its hole is on no store
	g.emptySafetyNet()
	g.waitForOneCopyAtEachSite()
	g.wantSound()
	output, err := g.Try("salvage", filepath.Join(t.TempDir(), "late"))
	wantPhrases(t, fmt.Sprint(output, err), "could not be recovered")
}

func TestABackupRestoresAGridThatHasLostAllItsMetadata(t *testing.T) {
	t.Parallel()
	for name, witnessLost := range map[string]bool{"the witness survives": false, "the witness is lost too": true} {
		t.Run(name, func(t *testing.T) {
			gridtest.Long(t)
			g := startCopyGrid(t)
			g.fill("old", 40)
			g.waitForOneCopyAtEachSite()
			file := filepath.Join(t.TempDir(), "backup")
			stop := g.churn(gridtest.North)
			wantPhrases(t, g.Run("backup", file), "from northgate-meta2")
			stop()
			backedUp := maps.Clone(g.files)
			g.Run("switchover", gridtest.South) // the stores see a later epoch
			g.remove("old0")
			g.outlastTheSweep(gridtest.North)
			g.waitForOneCopyAtEachSite()
			newer := noise(1 << 20)
			g.save("newer", newer)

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

			g.files, g.north = backedUp, g.Client(gridtest.North)
			delete(g.files, "old0")
			g.fill("after", 10)
			g.readAll(gridtest.South)
			if _, err := g.north.Stat(g.ctx, "newer"); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("a file newer than the backup: %v", err)
			}
			for _, name := range strings.Fields(g.Run("ls")) {
				if strings.HasPrefix(name, "churn") {
					g.must(g.north.RemoveAll(g.ctx, name))
				}
			}
			g.wantFindings(g.fsck("--verify"), map[string]fsck.Kind{"/old0": fsck.Lost})
			g.remove("old0")
			g.WaitHealthy() // so nothing but that file and the churn was counted as lost

			g.Run("node", "release", gridtest.North)
			g.outlastTheSweep(gridtest.North)
			if !g.intactAt(gridtest.South, newer) {
				t.Error("the newer file's contents were deleted unasked")
			}
			g.Run("node", "release", gridtest.South)
			g.waitForOneCopyAtEachSite()
			g.wantSound()
		})
	}
}

// replace gives a stopped node's place to a process with a new address and disk.
func (g *copyGrid) replace(name string) {
	g.t.Helper()
	var reserved ports.Set
	g.t.Cleanup(reserved.Release)
	address, err := reserved.Any()
	g.must(err)
	g.Run("node", "replace", name, "--address", address, "--data", filepath.Join(g.Dir, "nodes", name+"-new"))
	g.Start(name)
}

func TestEveryVoterIsReplacedUnderLoadWithNoFailedCall(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.fill("f", 20)
	output, err := g.Try("node", "replace", "witness", "--address=127.0.0.1:1")
	wantPhrases(t, fmt.Sprint(output, err), "still answers")

	// In the end, these clients and the stores know no voter at its first address.
	stopNorth, stopSouth := g.churn(gridtest.North), g.churn(gridtest.South)
	for _, voter := range g.Config().Voters() {
		g.Kill(voter.Name)
		g.replace(voter.Name)
		g.WaitHealthy()
	}
	stopNorth()
	stopSouth()
	g.wantSound()
	g.readAll(gridtest.South)
}

// oldMachine copies the files that a node's machine has, and returns their grid.
func (g *copyGrid) oldMachine(name string) *config.Grid {
	old := g.Config()
	credential, err := os.ReadFile(old.Credential(name))
	g.must(err)
	old.Dir = g.t.TempDir()
	g.must(errors.Join(os.Mkdir(filepath.Dir(old.Credential(name)), 0o700), os.WriteFile(old.Credential(name), credential, 0o600), old.Save()))
	old, err = config.Load(old.Path())
	g.must(err)
	return old
}

func TestTheSoleSitesServerIsReplacedAndTheOldMachineIsShutOut(t *testing.T) {
	gridtest.Long(t)
	const victim = "northgate-meta1"
	g := startCopyGrid(t)
	g.fill("before", 10)
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.fill("single", 10)
	old := g.oldMachine(victim)
	g.Kill(victim)
	g.WaitFor("advice to replace it", func(r *status.Report) bool { return strings.Contains(strings.Join(r.ToDo, " "), "node replace") })

	g.replace(victim)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.readAll(gridtest.North)

	// The old machine comes back with its disk, its address and its configuration.
	ghost := exec.Command(gridtest.Binary(t), "meta", victim, "--config", old.Path())
	ghost.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	g.must(ghost.Start())
	defer ghost.Wait()
	defer ghost.Process.Kill()
	oldNode, asOld, err := transport.NodeDialer(old, victim, config.RoleMeta)
	g.must(err)
	gridtest.Eventually(t, "the old machine to run", func() error { return g.ping(asOld, oldNode) })
	epoch := g.Status().Epoch
	for _, name := range []string{"northgate-meta2", "witness", "northgate-store1"} {
		if node, _ := old.Node(name); g.ping(asOld, node) == nil {
			t.Errorf("%s hears the old machine", name)
		}
	}
	g.fill("after", 10)
	g.Start(gridtest.South)
	g.wantSound()
	if now := g.Status().Epoch; now != epoch {
		t.Errorf("the epoch went from %d to %d", epoch, now)
	}
	g.readFromOnly(gridtest.South)
}

func (g *copyGrid) ping(from *transport.Dialer, to config.Node) error {
	conn, err := from.Dial(to)
	g.must(err)
	defer conn.Close()
	return transport.Ping(g.ctx, conn)
}

func TestAReplacedMachineLosesTheConnectionsThatItHas(t *testing.T) {
	gridtest.Long(t)
	const victim = "northgate-store1"
	g := startCopyGrid(t)
	g.fill("f", 20)
	old := g.oldMachine(victim)
	_, asOld, err := transport.NodeDialer(old, victim, config.RoleStore)
	g.must(err)
	other, _ := old.Node("northgate-store2")
	conn, err := asOld.Dial(other)
	g.must(err)
	defer conn.Close()
	g.must(transport.Ping(g.ctx, conn))

	g.Kill(victim)
	g.replace(victim)
	gridtest.Eventually(t, "the connection to be closed", func() error {
		if transport.Ping(g.ctx, conn) == nil {
			return errors.New("the old credential is still heard")
		}
		return nil
	})
	g.waitForOneCopyAtEachSite()
	g.wantSound()
}
