package partitions

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// waysToChange are the ways in which programs give a name new contents.
var waysToChange = map[string]func(file string, data []byte) error{
	"overwrite": func(file string, data []byte) error { return os.WriteFile(file, data, 0o644) },
	"append": func(file string, data []byte) error {
		f, err := os.OpenFile(file, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		_, err = f.Write(data)
		return errors.Join(err, f.Close())
	},
	"rename": func(file string, data []byte) error {
		return errors.Join(os.WriteFile(file+".new", data, 0o644), os.Rename(file+".new", file))
	},
	"new-directory": func(file string, data []byte) error {
		return errors.Join(os.RemoveAll(filepath.Dir(file)), os.Mkdir(filepath.Dir(file), 0o755), os.WriteFile(file, data, 0o644))
	},
}

// A site that is back for a moment learns of generations long before it has their contents.
func TestASiteThatIsCutOffAgainWhileCatchingUpServesWhatItHas(t *testing.T) {
	gridtest.Long(t)
	gridtest.NeedFUSE(t)
	t.Parallel()
	g := gridtest.Start(t, "--set=grace=1s", "--set=journal_bytes=1MiB", "--set=cache_bytes=16MiB")
	north, south := g.Mount(gridtest.North), g.Mount(gridtest.South)
	had := map[string][]byte{}
	for way := range waysToChange {
		had[way] = noise(300 << 10)
		succeed(t, errors.Join(os.Mkdir(filepath.Join(north, way), 0o755), os.WriteFile(filepath.Join(north, way, "f"), had[way], 0o644)))
	}
	cut := func() {
		g.Cut(gridtest.North, gridtest.South)
		g.WaitFor("one site", func(r *status.Report) bool { return r.Mode == status.SingleSite })
	}
	changeAndHealBriefly := func(largeRecords int) {
		for way, change := range waysToChange {
			succeed(t, change(filepath.Join(north, way, "f"), noise(16<<20)))
		}
		for range largeRecords {
			succeed(t, syscall.Setxattr(north+"/append", "user.padding", noise(32<<10), 0))
		}
		time.Sleep(time.Second) // the journal is trimmed in the background
		g.Heal()
		g.WaitFor("both sites", func(r *status.Report) bool { return r.Mode == status.TwoSite })
	}
	check := func(when string) {
		t.Helper()
		for way, want := range had {
			if got, err := os.ReadFile(filepath.Join(south, way, "f")); !bytes.Equal(got, want) {
				t.Errorf("%s, the file changed by %s has %d bytes (%v), and not the %d that the site had", when, way, len(got), err, len(want))
			}
		}
		fresh := g.Client(gridtest.South) // the mount may answer from its cache
		for way, want := range had {
			if got, err := fresh.ReadFile(t.Context(), way+"/f"); !bytes.Equal(got, want) {
				t.Errorf("%s, a new client finds %d bytes (%v) in the file changed by %s, and not %d", when, len(got), err, way, len(want))
			}
		}
	}

	cut()
	g.Run("lab", "link", "--mbit=8")
	changeAndHealBriefly(0)
	// This save is confirmed at both sites, though the site is still catching up.
	had["overwrite"] = noise(200 << 10)
	succeed(t, os.WriteFile(north+"/overwrite/f", had["overwrite"], 0o644))
	time.Sleep(4 * time.Second) // for long enough that dead copies would be deleted
	cut()
	check("after one short heal")

	changeAndHealBriefly(100)
	if !strings.Contains(g.Log("southmere-meta1"), "fetched the state") {
		t.Error("the site was meant to be too far behind for the journal")
	}
	cut()
	g.Kill(gridtest.South)
	g.Start(gridtest.South)
	gridtest.Eventually(t, "the site to start", func() error { _, err := os.ReadDir(south); return err })
	check("after another, and a restart")

	g.Run("lab", "link", "--mbit=10000")
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the checkpoints to go", func() error {
		if left, _ := filepath.Glob(g.Disk("*") + "/database/checkpoints/*"); len(left) > 0 {
			return fmt.Errorf("there are still %v", left)
		}
		return nil
	})
}

// One server missed some saves, and its site is cut off before it can catch up.
func TestFlaggedReadsDoNotGoBackwardsWhileTheBetterServerRestarts(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for range 4 {
		late := false
		if t.Run("trial", func(t *testing.T) { late = restartTheBetterServer(t) }); !late || t.Failed() {
			return
		}
	}
	t.Error("the server never restarted in time")
}

// restartTheBetterServer reports whether the trial showed nothing. Readers wait for 4 s.
// If the server stays away for longer, as on a slow disk, they must settle for its neighbour.
func restartTheBetterServer(t *testing.T) (late bool) {
	const inTime = 4 * time.Second
	const better, lagging = "southmere-meta1", "southmere-meta2"
	g, ctx := gridtest.Start(t), t.Context()
	north, south := g.Client(gridtest.North), g.Client(gridtest.South)
	g.Kill(lagging)
	succeed(t, north.WriteFile(ctx, "f", []byte("confirmed"), 0o644))
	g.Cut(gridtest.North, gridtest.South)
	g.Start(lagging)
	g.WaitFor("both servers to be cut off", func(r *status.Report) bool {
		return r.Mode == status.SingleSite && !slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.State == status.Down && n.Role == "meta" })
	})
	// Time for the client to find the server that it had lost, and for the two to compare journals.
	for began := time.Now(); time.Since(began) < 2*time.Second; {
		if got, err := south.ReadFile(ctx, "f"); string(got) != "confirmed" {
			t.Errorf("before the restart, a client read %q (%v)", got, err)
		}
	}

	killed, settled := time.Now(), make(chan string, 2)
	read := func(who string, c *client.Client) {
		switch got, err := c.ReadFile(ctx, "f"); {
		case string(got) == "confirmed":
		case errors.Is(err, os.ErrNotExist) && strings.Contains(err.Error(), "stale") && time.Since(killed) > inTime:
			settled <- who
		default:
			t.Errorf("%s read %q (%v)", who, got, err)
		}
	}
	g.Kill(better)
	var readers sync.WaitGroup
	defer readers.Wait()
	readers.Go(func() { read("an old client", south) })
	newcomer := g.Client(gridtest.South)
	readers.Go(func() { read("a new client", newcomer) })
	time.Sleep(1500 * time.Millisecond)
	g.Start(better)
	latecomer := g.Client(gridtest.South)
	gridtest.Eventually(t, "the server to answer", func() error {
		_, err := latecomer.Stat(ctx, "f")
		return err
	})
	away := time.Since(killed)
	t.Log("the server was away for", away)
	if readers.Wait(); len(settled) > 0 && away <= inTime {
		t.Errorf("%s settled for the lagging server", <-settled)
	}
	return len(settled) > 0
}

// A server comes back on its old disk at a cut-off site, beside one that has everything. That one then dies.
func TestP8ARestartedServerLearnsFromItsNeighbour(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const better, lagging = "southmere-meta2", "southmere-meta1"
	g, ctx := gridtest.Start(t, "--mounts=0"), t.Context()
	north := g.Client(gridtest.North)
	succeed(t, north.WriteFile(ctx, "changed", []byte("old"), 0o644))
	g.WaitHealthy()
	g.Kill(lagging)
	for _, name := range []string{"changed", "made"} {
		succeed(t, north.WriteFile(ctx, name, []byte("new"), 0o644))
	}
	g.Cut(gridtest.North, gridtest.South)
	g.WaitFor("one site", inMode(status.SingleSite))
	g.Start(lagging)
	gridtest.Eventually(t, "the restarted server to catch up", func() error {
		if !strings.Contains(g.Log(lagging), "fetched the state") {
			return errors.New("it has fetched nothing")
		}
		return nil
	})

	g.Kill(better)
	south := g.Client(gridtest.South)
	for _, name := range []string{"changed", "made"} {
		if got, err := south.ReadFile(ctx, name); string(got) != "new" {
			t.Errorf("%s reads as %q (%v)", name, got, err)
		}
	}
}

// The neighbour has heard of a generation that never reached the site. Having copied that news,
// the server must still give the generation that the site has, as the neighbour does.
func TestX122AServerThatLearnsFromItsNeighbourKeepsWhatItCouldServe(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const better, lagging = "southmere-meta2", "southmere-meta1"
	g, ctx := gridtest.Start(t, "--mounts=0"), t.Context()
	north, had := g.Client(gridtest.North), noise(100<<10)
	cut := func() {
		g.Cut(gridtest.North, gridtest.South)
		g.WaitFor("one site", inMode(status.SingleSite))
	}
	succeed(t, north.WriteFile(ctx, "f", had, 0o644))
	g.WaitHealthy()
	cut()
	g.Kill(lagging)
	g.Run("lab", "link", "--mbit=8")
	succeed(t, writeInPlace(ctx, north, "f", noise(48<<20), 0o644))
	g.Heal()
	g.WaitFor("both sites", inMode(status.TwoSite))
	cut()
	g.Start(lagging)
	gridtest.Eventually(t, "the restarted server to catch up", func() error {
		if !strings.Contains(g.Log(lagging), "fetched the state") {
			return errors.New("it has fetched nothing")
		}
		return nil
	})

	g.Kill(better)
	if got, err := g.Client(gridtest.South).ReadFile(ctx, "f"); !bytes.Equal(got, had) {
		t.Errorf("the file reads as %d bytes (%v)", len(got), err)
	}
}

// Promise 5 holds for the past too: a version that the site has can be read, and any other gives EIO.
func TestACutOffSiteServesTheVersionsThatItHas(t *testing.T) {
	gridtest.Long(t)
	gridtest.NeedFUSE(t)
	t.Parallel()
	g := gridtest.Start(t)
	file := g.Mount(gridtest.North) + "/p/f"
	succeed(t, os.Mkdir(filepath.Dir(file), 0o755))
	g.Run("versions", "on", "/p", "--keep", "1h")
	// Another process writes. A descriptor of this one's would be closed, and the half-written file
	// saved as a version, by each program that a parallel test starts.
	overwrite := func(size int) []byte {
		data := noise(size)
		dd := exec.Command("dd", "of="+file, fmt.Sprint("bs=", size), "iflag=fullblock", "conv=notrunc")
		dd.Stdin = bytes.NewReader(data)
		if output, err := dd.CombinedOutput(); err != nil {
			t.Fatalf("dd: %v\n%s", err, output)
		}
		return data
	}
	cut := func() {
		g.Cut(gridtest.North, gridtest.South)
		g.WaitFor("one site", func(r *status.Report) bool { return r.Mode == status.SingleSite })
	}
	had := [][]byte{overwrite(300 << 10), overwrite(300 << 10)}
	cut()
	g.Run("lab", "link", "--mbit=8")
	overwrite(16 << 20)
	overwrite(16 << 20)
	g.Heal()
	g.WaitFor("both sites", func(r *status.Report) bool { return r.Mode == status.TwoSite })
	cut()

	mounted, fresh := g.Mount(gridtest.South)+"/p/.twinfs-versions/", g.Client(gridtest.South)
	listed, err := os.ReadDir(mounted)
	if err != nil || len(listed) != 3 {
		t.Fatalf("the versions are %v: %v", listed, err)
	}
	for way, read := range map[string]func(label string) ([]byte, error){
		"the mount": func(label string) ([]byte, error) { return os.ReadFile(mounted + label) },
		"the Go client": func(label string) ([]byte, error) {
			f, err := fresh.OpenEarlier(t.Context(), "p/"+label)
			if err != nil {
				return nil, err
			}
			defer f.Close()
			return io.ReadAll(f)
		},
	} {
		for i, want := range had {
			if got, err := read(listed[i].Name()); !bytes.Equal(got, want) {
				t.Errorf("through %s, version %d has %d bytes (%v), and not those that the site had", way, i, len(got), err)
			}
		}
		if _, err := read(listed[2].Name()); !errors.Is(err, syscall.EIO) {
			t.Errorf("through %s, a version that the site never had gives %v", way, err)
		}
	}
}
