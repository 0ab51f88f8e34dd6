package partitions

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A site that is cut off finds a name's old file. If the cut heals while the change waits
// for a primary, it must not be made to that file, which may have another name by then.
func TestAChangeThatOutlastsACutGoesToTheFileThatNowHasTheName(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, south, mount := g.Client(gridtest.North), g.Client(gridtest.South), g.Mount(gridtest.South)+"/"
	const fresh = "from the south"
	changes := map[string]func(path string) error{
		"mount-write":     func(p string) error { return os.WriteFile(mount+p, []byte(fresh), 0o644) },
		"mount-truncate":  func(p string) error { return os.Truncate(mount+p, 0) },
		"mount-chmod":     func(p string) error { return os.Chmod(mount+p, 0o600) },
		"mount-remove":    func(p string) error { return os.Remove(mount + p) },
		"mount-rename":    func(p string) error { return os.Rename(mount+p, mount+p+"2") },
		"client-put":      func(p string) error { return south.WriteFile(ctx, p, []byte(fresh), 0o644) },
		"client-truncate": func(p string) error { return south.Truncate(ctx, p, 0) },
		"client-chmod":    func(p string) error { return south.Chmod(ctx, p, 0o600) },
		"client-remove":   func(p string) error { return south.Remove(ctx, p) },
		"client-create": func(p string) error {
			f, err := south.Create(ctx, p)
			if err != nil {
				return err
			}
			_, err = f.Write([]byte(fresh))
			return errors.Join(err, f.Close())
		},
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	kept := map[string]string{} // by the path that the south changes: where the north has put its old file
	for name := range changes {
		kept[name+"-file/f"], kept[name+"-dir/f"] = name+"-file/f.old", name+"-dir.old/f"
		for _, dir := range []string{name + "-file", name + "-dir"} {
			must(errors.Join(north.Mkdir(ctx, dir, 0o755), north.WriteFile(ctx, dir+"/f", []byte("precious"), 0o644)))
		}
	}
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	must(north.Mkdir(ctx, "alone", 0o755))
	var group sync.WaitGroup
	for name := range changes {
		group.Go(func() {
			if err := errors.Join(north.Rename(ctx, name+"-file/f", name+"-file/f.old"), north.WriteFile(ctx, name+"-file/f", []byte("next"), 0o644),
				north.Rename(ctx, name+"-dir", name+"-dir.old"), north.Mkdir(ctx, name+"-dir", 0o755), north.WriteFile(ctx, name+"-dir/f", []byte("next"), 0o644)); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	var results sync.Map
	for name, change := range changes {
		for _, path := range []string{name + "-file/f", name + "-dir/f"} {
			group.Go(func() { results.Store(path, fmt.Sprint(change(path))) })
		}
	}
	// Heal once look-ups are answered from the south's own state, and before changes give up.
	gridtest.Eventually(t, "a flagged answer", func() error {
		if info, err := south.Stat(ctx, "."); err != nil || !info.Stale() {
			return fmt.Errorf("it was not flagged (%v)", err)
		}
		return nil
	})
	time.Sleep(500 * time.Millisecond)
	g.Heal()
	group.Wait()
	for path, old := range kept {
		data, err := north.ReadFile(ctx, old)
		info, statErr := north.Stat(ctx, old)
		if result, _ := results.Load(path); errors.Join(err, statErr) != nil || string(data) != "precious" || info.Mode().Perm() != 0o644 {
			t.Errorf("a change to %s gave %v, and was made to %s, which holds %q (%v)", path, result, old, data, err)
		}
	}
}

// The kernel follows a link by itself, and rm -r names each file by a descriptor of its directory.
func TestAStaleLinkOrDescriptorLeadsNoChangeAstray(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, south, mount := g.Client(gridtest.North), g.Client(gridtest.South), g.Mount(gridtest.South)
	for _, dir := range []string{"run1", "run2", "moved", "stays"} {
		succeed(t, errors.Join(north.Mkdir(ctx, dir, 0o755), north.WriteFile(ctx, dir+"/f", []byte("precious"), 0o644)))
	}
	succeed(t, errors.Join(north.Symlink(ctx, "run1", "latest"), north.Symlink(ctx, "log1", "log")))
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	succeed(t, errors.Join(north.Remove(ctx, "latest"), north.Symlink(ctx, "run2", "latest"),
		north.Remove(ctx, "log"), north.Symlink(ctx, "log2", "log"), north.WriteFile(ctx, "log1", []byte("precious"), 0o644),
		north.Rename(ctx, "moved", "aside"), north.Mkdir(ctx, "moved", 0o755)))

	written := make(chan error, 1)
	go func() { written <- os.WriteFile(mount+"/latest/f", []byte("new"), 0o644) }()
	var logger sync.WaitGroup
	logger.Go(func() { _ = os.WriteFile(mount+"/log", []byte("new"), 0o644) }) // it may be refused
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	descriptors, dirs := map[string]int{}, map[string]*client.Dir{}
	for _, name := range []string{"moved", "stays"} {
		f, openErr := os.Open(mount + "/" + name)
		dir, err := south.OpenDir(ctx, name)
		succeed(t, errors.Join(openErr, err))
		defer f.Close()
		descriptors[name], dirs[name] = int(f.Fd()), dir
	}
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the south to write", func() error {
		return errors.Join(os.WriteFile(mount+"/probe", nil, 0o644), south.WriteFile(ctx, "probe", nil, 0o644))
	})

	for name, want := range map[string]error{"moved": syscall.ESTALE, "stays": nil} {
		if err := syscall.Unlinkat(descriptors[name], "f"); !errors.Is(err, want) {
			t.Errorf("removing by a descriptor of the directory that %s gave %v, not %v", name, err, want)
		}
		if err := dirs[name].WriteFile(ctx, "f", nil, 0o644); !errors.Is(err, want) {
			t.Errorf("saving by a handle on the directory that %s gave %v, not %v", name, err, want)
		}
	}
	logger.Wait()
	want := map[string]string{"aside/f": "precious", "log1": "precious", "run1/f": "precious", "run2/f": "new"}
	if err := <-written; errors.Is(err, syscall.EROFS) { // the cut outlasted it
		want["run2/f"] = "precious"
	} else {
		succeed(t, err)
	}
	for name, contents := range want {
		if data, err := north.ReadFile(ctx, name); string(data) != contents {
			t.Errorf("%s holds %q (%v), not %q", name, data, err, contents)
		}
	}
	// The servers are current by now, but all that is read through such a handle is flagged.
	if _, err := dirs["moved"].GetXattr(ctx, "f", "user.absent"); !errors.Is(err, client.ErrStale) {
		t.Errorf("reading an attribute through a stale handle gave %v", err)
	}
	before := south.StaleAnswers()
	if _, err := dirs["moved"].IsEmpty(ctx); err != nil || south.StaleAnswers() == before {
		t.Errorf("a listing through a stale handle was not counted (%v)", err)
	}
}

// A path whose first steps were stale may end after the cut has healed, when nothing is flagged.
// A descriptor holds the path at that point for as long as the test needs.
func TestNoLookUpRestsOnAStaleStepOnceTheCutHasHealed(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, mount := g.Client(gridtest.North), g.Mount(gridtest.South)
	for _, dir := range []string{"moved", "stays"} {
		succeed(t, errors.Join(north.Mkdir(ctx, dir, 0o755), north.WriteFile(ctx, dir+"/f", nil, 0o644)))
	}
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	succeed(t, north.Rename(ctx, "moved", "aside"))

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	descriptors := map[string]int{}
	for _, name := range []string{"moved", "stays"} {
		f, err := os.Open(mount + "/" + name)
		succeed(t, err)
		defer f.Close()
		descriptors[name] = int(f.Fd())
	}
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the south to write", func() error { return os.WriteFile(mount+"/probe", nil, 0o644) })

	for _, c := range []struct {
		dir, name string
		want      error
	}{{"moved", "absent", unix.ESTALE}, {"moved", "f", unix.ESTALE}, {"stays", "absent", unix.ENOENT}, {"stays", "f", nil}} {
		if err := unix.Fstatat(descriptors[c.dir], c.name, new(unix.Stat_t), 0); !errors.Is(err, c.want) {
			t.Errorf("a stat of %s in the directory that %s gave %v, not %v", c.name, c.dir, err, c.want)
		}
	}
}
