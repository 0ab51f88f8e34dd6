package saves

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/test/gridtest"
)

// closeWhileOwed writes and syncs a file while Southmere is away, and closes it once both sites are
// up again, while its copy is still on the way. That close may wait or fail. If it succeeds, the
// file must be at both sites.
func closeWhileOwed(t *testing.T, size int, meanwhile func(*gridtest.Grid)) {
	closeWhileOwedTo(t, createOnMount, size, meanwhile)
}

// A creator writes and syncs the file "result", and returns its close.
type creator func(t *testing.T, g *gridtest.Grid, contents []byte) (closeFile func() error)

func createOnMount(t *testing.T, g *gridtest.Grid, contents []byte) func() error {
	f, err := os.Create(filepath.Join(g.Mount(gridtest.Centre), "result"))
	succeed(t, err)
	_, err = f.Write(contents)
	succeed(t, errors.Join(err, f.Sync()))
	return f.Close
}

// createImpatiently uses the engine of a mount, with its ten minutes shortened.
func createImpatiently(t *testing.T, g *gridtest.Grid, contents []byte) func() error {
	dialer := g.Dialer(gridtest.North)
	router := metaclient.New(metaclient.Options{Dialer: dialer, ChangeLimit: 20 * time.Second})
	e := files.New(files.Options{Router: router, Dialer: dialer})
	t.Cleanup(func() {
		e.Close()
		router.Close()
	})
	h, err := gridtest.OpenInRoot(t.Context(), e, "result")
	succeed(t, err)
	succeed(t, errors.Join(h.WriteAt(t.Context(), contents, 0), h.Sync(t.Context())))
	return func() error { return h.Close(t.Context()) }
}

func closeWhileOwedTo(t *testing.T, create creator, size int, meanwhile func(*gridtest.Grid)) {
	g := gridtest.Start(t, "--mounts=0", "--centres=1", "--stores=2", "--rtt=2ms")
	slowLink := g.Prepare("lab", "link", "--mbit", "1") // a process that was made later would close a copy of the descriptor
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	closeFile := create(t, g, noise(size))
	_, err := slowLink()
	succeed(t, err)
	g.Start(gridtest.South)
	g.WaitFor("both sites to be up", func(r *status.Report) bool { return r.Healthy() })
	time.Sleep(3 * time.Second) // so that the mount has heard

	closed, began := make(chan error, 1), time.Now()
	go func() { closed <- closeFile() }()
	time.Sleep(time.Second)
	if len(closed) > 0 {
		t.Fatalf("the close did not wait for the copy: %v", <-closed)
	}
	meanwhile(g)
	if err := <-closed; err != nil {
		t.Logf("the close failed, as it may: %v", err)
		return
	}
	took := time.Since(began).Round(time.Second)
	info, err := g.Client(gridtest.North).Stat(t.Context(), "result")
	succeed(t, err)
	if len(info.Sites()) != 2 {
		t.Errorf("the close succeeded after %v in a grid that is %s, and the file is only at %v", took, g.Status().Mode, info.Sites())
	}
}

func TestS10ACloseThatWaitsForACopyDoesNotSucceedWithoutIt(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	t.Run("control, the copy arrives", func(t *testing.T) {
		t.Parallel()
		closeWhileOwed(t, 2<<20, func(*gridtest.Grid) {})
	})
	t.Run("the mount loses its path to the primary", func(t *testing.T) {
		t.Parallel()
		closeWhileOwed(t, 8<<20, func(g *gridtest.Grid) { g.Cut(gridtest.Centre, gridtest.North) })
	})
	t.Run("the copy outlasts the client's patience", func(t *testing.T) {
		t.Parallel()
		closeWhileOwedTo(t, createImpatiently, 16<<20, func(*gridtest.Grid) {})
	})
}

func TestX3454ARenameThatWaitsForACopyLetsOthersPass(t *testing.T) {
	gridtest.Long(t)
	slowRenameLetsOthersPass(t, os.Rename)
}

func TestX3454SoDoesOneByBareNames(t *testing.T) {
	gridtest.Long(t)
	slowRenameLetsOthersPass(t, func(from, to string) error {
		dir := func(path string) int { return int(gridtest.OpenUntilTheEnd(t, filepath.Dir(path), os.O_RDONLY).Fd()) }
		return syscall.Renameat(dir(from), filepath.Base(from), dir(to), filepath.Base(to))
	})
}

func slowRenameLetsOthersPass(t *testing.T, rename func(from, to string) error) {
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	at := func(name string) string { return filepath.Join(g.Mount(gridtest.North), name) }
	succeed(t, errors.Join(os.MkdirAll(at("ada/done"), 0o755), os.MkdirAll(at("bob/done"), 0o755), os.WriteFile(at("bob/note"), nil, 0o644)))
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	const size = 40 << 20 // five minutes of the link
	succeed(t, os.WriteFile(at("ada/log"), noise(size), 0o644))
	g.Run("lab", "link", "--mbit", "1")
	g.Start(gridtest.South)
	g.WaitFor("two-site mode", inMode(status.TwoSite))
	fastLink := g.Prepare("lab", "link", "--mbit", "1000") // a process that was made later would close a copy of the descriptor

	log, err := os.OpenFile(at("ada/log"), os.O_WRONLY|os.O_APPEND, 0)
	succeed(t, err)
	defer log.Close()
	_, err = log.WriteString("x")
	succeed(t, err)
	slow, other := make(chan error, 1), make(chan error, 1)
	go func() { slow <- rename(at("ada/log"), at("ada/done/log")) }()
	time.Sleep(2 * time.Second)
	go func() {
		err := os.Rename(at("bob/note"), at("bob/done/note"))
		time.Sleep(2 * time.Second) // that one may have slipped in between the kernel's two tries
		other <- errors.Join(err, os.Rename(at("bob/done/note"), at("bob/note")))
	}()
	select {
	case err := <-other:
		if err != nil || len(slow) > 0 {
			t.Errorf("the other move gave %v; the log's had ended: %v", err, len(slow) > 0)
		}
	case <-time.After(time.Minute):
		t.Error("a move in another tree waits for the log's copy")
	}
	_, err = fastLink()
	succeed(t, errors.Join(err, <-slow))
	info, err := g.Client(gridtest.North).Stat(t.Context(), "ada/done/log")
	if succeed(t, err); info.Size() != size+1 {
		t.Errorf("the log was published with %d bytes", info.Size())
	}
}
