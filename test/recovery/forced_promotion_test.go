package recovery

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Both histories of a forced promotion may have a generation of one number.
func TestAMountLeavesAGenerationThatAPromotionGaveUp(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t, "--rtt=2ms"), t.Context()
	north, south, path := g.Client(gridtest.North), g.Client(gridtest.South), g.Mount(gridtest.South)+"/f"
	succeed(t, north.WriteFile(ctx, "f", []byte("the first"), 0o644))
	g.Kill(gridtest.North)
	g.WaitFor("single-site", inMode(status.SingleSite))
	for i := range 100 {
		succeed(t, south.Mkdir(ctx, fmt.Sprint(i), 0o755))
	}
	succeed(t, writeInPlace(ctx, south, "f", []byte("given up!"), 0o644))
	held, err := os.Open(path)
	succeed(t, err)
	defer held.Close()
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	gridtest.Eventually(t, "the promotion", func() error {
		_, err := g.Try("promote", gridtest.North, "--lose", gridtest.South)
		return err
	})
	gridtest.Eventually(t, "a save", func() error { return writeInPlace(ctx, north, "f", []byte("confirmed"), 0o644) })
	gridtest.Eventually(t, "the mount to write", func() error { return os.WriteFile(path+".probe", nil, 0o644) })
	if data, err := os.ReadFile(path); string(data) != "confirmed" {
		t.Errorf("an open gives %q (%v)", data, err)
	}
}

func TestX553NothingThatAPromotionGaveUpIsShownOrVouchedFor(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--rtt=2ms", "--stores=2", "--mounts=1")
	mount := g.Mount(gridtest.South) + "/"
	files := map[string]*os.File{"stat": nil, "read": nil, "fsync": nil, "close": nil}
	for name := range files {
		g.Must(g.North.WriteFile(g.Ctx, name, []byte("kept"), 0o644))
	}
	g.Kill(gridtest.North)
	g.WaitFor("single-site", inMode(status.SingleSite))
	for name := range files {
		f, err := os.OpenFile(mount+name, os.O_RDWR, 0)
		g.Must(err)
		defer f.Close()
		_, err = f.WriteAt([]byte("given up"), 0)
		g.Must(err)
		files[name] = f
	}
	g.Must(exec.Command("true").Run()) // which closes copies of the descriptors, and so saves
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	g.promote(gridtest.North, gridtest.South)
	g.Start(gridtest.South)
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to write", func() error { return os.WriteFile(mount+"probe", nil, 0o644) })

	if info, err := os.Stat(mount + "stat"); err != nil || info.Size() != 4 {
		t.Errorf("stat gives %v, %v", info, err)
	}
	data := make([]byte, 16)
	if n, _ := files["read"].ReadAt(data, 0); string(data[:n]) != "kept" {
		t.Errorf("a read gives %q", data[:n])
	}
	for name, vouch := range map[string]func() error{"fsync": files["fsync"].Sync, "close": files["close"].Close} {
		_, _ = os.ReadFile(mount + name) // so that the mount's generation has gone back too
		if vouch() == nil {
			t.Errorf("%s succeeded", name)
		}
	}
}

func TestX623NoOtherDescriptorVouchesForWhatAPromotionGaveUp(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--rtt=2ms", "--stores=2", "--mounts=1")
	mount := g.Mount(gridtest.South) + "/"
	open := func(name string) *os.File {
		f, err := os.OpenFile(mount+name, os.O_RDWR, 0)
		g.Must(err)
		t.Cleanup(func() { f.Close() })
		return f
	}
	names := []string{"beside", "later", "closed"}
	for _, name := range names {
		g.Must(g.North.WriteFile(g.Ctx, name, []byte("kept"), 0o644))
	}
	g.Kill(gridtest.North)
	g.WaitFor("single-site", inMode(status.SingleSite))
	beside, writers := open("beside"), map[string]*os.File{}
	for _, name := range names {
		writers[name] = open(name)
		_, err := writers[name].WriteAt([]byte("given up"), 0)
		g.Must(err)
	}
	g.Must(exec.Command("true").Run()) // which closes copies of the descriptors, and so saves
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	g.promote(gridtest.North, gridtest.South)
	g.Start(gridtest.South)
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to write", func() error { return os.WriteFile(mount+"probe", nil, 0o644) })

	_ = writers["closed"].Close() // as at an exit, where nobody hears
	for name, f := range map[string]*os.File{"beside": beside, "later": open("later"), "closed": open("closed")} {
		if f.Sync() == nil {
			t.Errorf("the fsync of %q succeeded", name)
		}
	}
}

// As X553, but what is given up came after an earlier promotion, of which no voter that is left knows.
func TestX800AnFsyncDoesNotVouchForWhatFollowedAForgottenPromotion(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--rtt=2ms", "--stores=2", "--mounts=1")
	mount := g.Mount(gridtest.South) + "/"
	g.Must(g.North.WriteFile(g.Ctx, "f", []byte("kept"), 0o644))
	g.Kill(gridtest.North)
	g.WaitFor("single-site", inMode(status.SingleSite))
	g.Wipe("witness")
	g.Start("witness")
	g.WaitFor("read-only", inMode(status.ReadOnly))
	g.promote(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "the mount to write", func() error { return os.WriteFile(mount+"first", nil, 0o644) })
	f, err := os.OpenFile(mount+"f", os.O_RDWR, 0)
	g.Must(err)
	defer f.Close()
	_, err = f.WriteAt([]byte("given up"), 0)
	g.Must(err)
	g.Must(exec.Command("true").Run()) // which closes a copy of the descriptor, and so saves

	g.Kill("southmere-meta1", "southmere-meta2")
	g.Wipe("southmere-meta1", "southmere-meta2", "witness")
	g.Start(gridtest.North, "witness")
	g.promote(gridtest.North, gridtest.South)
	g.Start(gridtest.South)
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to write", func() error { return os.WriteFile(mount+"probe", nil, 0o644) })
	if f.Sync() == nil {
		t.Error("the fsync succeeded")
	}
}
