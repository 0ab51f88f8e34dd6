package test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// An upgrade is a grid that was started with the last release. Its commands are this build's.
type upgrade struct {
	*gridtest.Grid
	t       *testing.T
	release string // its program
}

func startUpgrade(t *testing.T, flags ...string) *upgrade {
	t.Parallel()
	gridtest.Long(t)
	u := &upgrade{Grid: gridtest.New(t), t: t, release: lastRelease(t).build(t)}
	u.Program = u.release
	u.Up(flags...)
	u.Program = ""
	return u
}

// restartWith restarts some processes with another program.
func (u *upgrade) restartWith(program string, targets ...string) {
	succeed(u.t, u.Lab.Install(u.t.Context(), program, targets...))
	u.Terminate(targets...)
	u.Start(targets...)
}

// clients returns the processes that are not servers.
func (u *upgrade) clients() (names []string) {
	for _, p := range u.State().Processes {
		if _, isServer := u.Config().Node(p.Name); !isServer {
			names = append(names, p.Name)
		}
	}
	return names
}

func (u *upgrade) upgradeServersUnderLoad() {
	for _, n := range u.Config().Nodes {
		succeed(u.t, u.Lab.Install(u.t.Context(), gridtest.Binary(u.t), n.Name))
	}
	restartEachServerUnderLoad(u.t, u.Grid)
}

func (u *upgrade) finishUnderLoad() {
	progress, stop := startLoad(u.t, u.Grid)
	defer stop()
	progress("before the upgrade is finished")
	wantPhrases(u.t, u.Run("finish-upgrade", "--force"), "Protocol 7 is retired") // the lab's own console is still the release's
	progress("after the upgrade is finished")
}

func waitUntilRetired(g *gridtest.Grid) {
	g.WaitFor("protocol 7 to be retired", func(r *status.Report) bool {
		return r.Mode != status.ReadOnly && r.OldestProtocol == wire.NewestProtocol
	})
}

func TestX3476AnUpgradeIsNotFinishedWhileAnOldMountIsSilent(t *testing.T) {
	gridtest.Long(t)
	u := startUpgrade(t, "--stores=2")
	u.Stop()
	u.Up()
	const mount = "southmere-mount"
	u.restartWith(u.release, mount)
	succeed(t, os.WriteFile(filepath.Join(u.Mount(gridtest.South), "file"), []byte("it has a session"), 0o644))
	u.Pause(mount)
	servers := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2"}
	u.Kill(servers...)
	u.Start(servers...)
	u.WaitHealthy()
	gridtest.Eventually(t, "a refusal for the mount's sake", func() error {
		_, err := u.Try("finish-upgrade")
		if err == nil {
			t.Fatal("the upgrade was finished")
		} else if strings.Contains(err.Error(), "cannot be reached") {
			return nil
		}
		return err
	})
	u.Resume(mount)
	gridtest.Eventually(t, "the mount to work again", func() error { return os.MkdirAll(filepath.Join(u.Mount(gridtest.South), "later"), 0o755) })
	u.restartWith(gridtest.Binary(t), mount)
	gridtest.Eventually(t, "the upgrade to be finished", func() error {
		_, err := u.Try("finish-upgrade")
		return err
	})
}

// The servers are upgraded one at a time, while programs use mounts that are still the release's.
func TestALoadedGridIsUpgradedFromTheLastRelease(t *testing.T) {
	u := startUpgrade(t)
	u.Program = u.release
	filled := fillWithEverything(t, u.Grid)
	u.Program = ""
	wantRefusal(t, u.Grid, "still speaks protocol 7", "finish-upgrade", "--force")

	u.upgradeServersUnderLoad()
	readAroundHiddenBytes(t, u.Mount(gridtest.North), u.Mount(gridtest.South))
	filled.check()
	wantPhrases(t, u.Run("status"), "An upgrade is unfinished", "twinfs finish-upgrade")
	wantRefusal(t, u.Grid, "cuts them off", "finish-upgrade")

	u.restartWith(gridtest.Binary(t), u.clients()...)
	u.WaitFor("every node to run the new build", func(r *status.Report) bool {
		return !slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Version == lastRelease(t).version })
	})
	u.finishUnderLoad()
	readAroundHiddenBytes(t, u.Mount(gridtest.North), u.Mount(gridtest.South))
	filled.check()
	filled.use()
}

// Here the mounts come first. One has a deleted file open throughout, which a server of the release let it open.
func TestMountsAreUpgradedBeforeTheServers(t *testing.T) {
	const grace = 3 * time.Second
	u := startUpgrade(t, "--set=grace="+grace.String())
	u.restartWith(gridtest.Binary(t), u.clients()...)
	readAroundHiddenBytes(t, u.Mount(gridtest.North), u.Mount(gridtest.South))
	want := contentsOf("open", 3<<20)
	succeed(t, os.WriteFile(filepath.Join(u.Mount(gridtest.North), "open"), want, 0o644))
	f, err := os.Open(filepath.Join(u.Mount(gridtest.South), "open"))
	succeed(t, err)
	defer f.Close()
	succeed(t, os.Remove(filepath.Join(u.Mount(gridtest.North), "open")))

	u.upgradeServersUnderLoad()
	u.finishUnderLoad()
	time.Sleep(4 * grace) // a file that the primary takes for closed is gone by now
	if got, err := io.ReadAll(f); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the open file was read as %d bytes, which are not those saved (%v)", len(got), err)
	}
}

func TestAnUpgradeIsFinishedOnlyWhenNoNodeNeedsTheLastRelease(t *testing.T) {
	const store = "southmere-store1"
	u := startUpgrade(t, "--mounts=0")
	everything := []string{gridtest.North, gridtest.South, gridtest.Witness}
	u.restartWith(gridtest.Binary(t), everything...)
	u.WaitHealthy()
	succeed(t, u.Client(gridtest.North).WriteFile(t.Context(), "f", []byte("saved"), 0o644))

	// Until it is finished, any node can go back.
	back := []string{store, "southmere-meta2", theWitness}
	u.restartWith(u.release, back...)
	u.WaitHealthy()
	wantRefusal(t, u.Grid, "upgrade these nodes first", "finish-upgrade", "--force")
	u.restartWith(gridtest.Binary(t), back[1:]...)
	u.Terminate(store)
	u.WaitFor("the store to be missed", func(r *status.Report) bool { return !slices.Contains(r.OldPeers, "store/"+store) })
	wantRefusal(t, u.Grid, store, "finish-upgrade")
	if got := u.Status().OldestProtocol; got != wire.OldestProtocol {
		t.Fatalf("after the refusals, the oldest protocol is %d", got)
	}

	u.Run("finish-upgrade", "--force")
	u.Run("finish-upgrade")
	u.Start(store)
	u.WaitFor("the store to be refused", func(r *status.Report) bool {
		return slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Name == store && n.State == status.Incompatible })
	})
	u.Program = u.release
	wantRefusal(t, u.Grid, "runs a newer twinfs", "cat", "f")
	u.Program = ""
	u.restartWith(gridtest.Binary(t), store)
	u.WaitHealthy()
	wantPhrases(t, u.Run("cat", "f"), "saved")
}

func TestARetirementOutlastsAFailoverAPromotionAndARestore(t *testing.T) {
	u := startUpgrade(t, "--mounts=0")
	u.restartWith(gridtest.Binary(t), gridtest.North, gridtest.South, gridtest.Witness)
	u.WaitHealthy()
	before := filepath.Join(t.TempDir(), "backup")
	u.Program = u.release
	u.Run("mkdir", "kept")
	u.Run("backup", before)
	u.Program = ""

	// Southmere's servers hear nothing of it, and are promoted once every voter that did is gone.
	southmeres := []string{"southmere-meta1", "southmere-meta2"}
	u.Run("switchover", gridtest.North)
	u.Kill(southmeres...)
	u.WaitFor("single-site mode", inMode(status.SingleSite))
	u.Run("finish-upgrade", "--force")
	gridtest.Eventually(t, "a store's disk to be marked", func() error { return isMarked(u.Grid, "southmere-store1") })
	u.Kill(northgatesVoters...)
	u.Wipe(theWitness)
	u.Start(append(southmeres, theWitness)...)
	u.Run("promote", gridtest.South, "--lose", gridtest.North)
	waitUntilRetired(u.Grid)
	u.Start("northgate-meta1", "northgate-meta2")
	u.WaitHealthy()

	u.Kill(u.Status().Primary)
	waitUntilRetired(u.Grid)

	voters := slices.Concat(northgatesVoters, southmeres)
	u.Kill(voters...)
	u.Wipe(voters...)
	u.Run("restore", before, "northgate-meta1")
	u.Start(voters...)
	waitUntilRetired(u.Grid)
	wantPhrases(t, u.Run("ls"), "kept")
	for _, n := range u.Config().Nodes {
		gridtest.Eventually(t, n.Name+"'s disk to be marked", func() error { return isMarked(u.Grid, n.Name) })
	}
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
