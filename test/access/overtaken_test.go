package access

import (
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// whileOverwritten makes a change while a file is being saved again and again.
func whileOverwritten(t *testing.T, c *client.Client, name string) func(change func()) {
	save := func() error { return c.WriteFile(t.Context(), name, []byte("x"), 0o644) }
	succeed(t, save())
	return func(change func()) {
		var saver errgroup.Group
		begun := make(chan struct{})
		saver.Go(func() error {
			err := save()
			close(begun)
			for i := 0; i < 4 && err == nil; i++ {
				err = save()
			}
			return err
		})
		defer func() { succeed(t, saver.Wait()) }()
		<-begun
		change()
	}
}

func TestX1303AWithdrawalIsNotLostBesideAnOverwrite(t *testing.T) {
	t.Parallel()
	w := newWorld(t, time.Hour)
	race := whileOverwritten(t, w.ClientOf("ada", gridtest.North), "/f")
	ada, stranger := w.visit(t, gridtest.South, "ada"), w.visit(t, gridtest.North, "")
	for range 20 {
		var link, id string
		race(func() { link, id = ada.share("/f", "1h") })
		stranger.holds(link, "x")
		race(func() { ada.want(204, "POST /f?do=withdraw&id="+id, "") })
		stranger.want(410, "GET "+link, "")
	}
}

func TestX1304AChmodIsNotLostBesideAnOverwrite(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	north, path := g.Client(gridtest.North), g.Mount(gridtest.South)+"/f"
	race := whileOverwritten(t, north, "/f")
	for i := range 40 {
		mode := fs.FileMode(0o600 + i)
		var held *os.File
		if i%2 == 1 { // another program may well be reading it
			var err error
			held, err = os.Open(path)
			succeed(t, err)
		}
		var err error
		race(func() { err = os.Chmod(path, mode) })
		succeed(t, err)
		info, err := north.Stat(t.Context(), "/f")
		succeed(t, err)
		equal(t, "the mode", info.Mode(), mode)
		if held != nil {
			held.Close()
		}
	}

	// A file that has been replaced can still be changed by its descriptor.
	held, err := os.Open(path)
	succeed(t, err)
	defer held.Close()
	race(func() {})
	succeed(t, held.Chmod(0o400))
	succeed(t, os.Chmod(fmt.Sprint("/proc/self/fd/", held.Fd()), 0o440))
}

func TestX1455ARemovedFileCanBeChangedThroughAPathDescriptor(t *testing.T) {
	path := gridtest.Start(t, "--stores=2", "--rtt=1ms").Mount(gridtest.North) + "/f"
	succeed(t, os.WriteFile(path, nil, 0o644))
	held, err := os.OpenFile(path, unix.O_PATH, 0)
	succeed(t, err)
	defer held.Close()
	succeed(t, os.Remove(path))
	succeed(t, os.Chmod(fmt.Sprint("/proc/self/fd/", held.Fd()), 0o600))
}

func TestX1443AnOverwrittenFileCanBeChangedThroughAPathDescriptor(t *testing.T) {
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	path := g.Mount(gridtest.North) + "/f"
	succeed(t, os.WriteFile(path, nil, 0o644))
	held, err := os.OpenFile(path, unix.O_PATH, 0)
	succeed(t, err)
	defer held.Close()
	succeed(t, g.Client(gridtest.North).WriteFile(t.Context(), "/f", []byte("x"), 0o644))
	succeed(t, os.Chmod(fmt.Sprint("/proc/self/fd/", held.Fd()), 0o600))
}

func TestX1443AChmodBesideConstantOverwritesSucceeds(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	chmodBesideOverwrites(t, g, g.Mount(gridtest.South))
}

func TestX3958SoDoesAnUntracedChmod(t *testing.T) {
	knownbug.Open(t, "X3958")
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	chmodBesideOverwrites(t, g, g.AddMountWith(&unix.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}, gridtest.South))
}

func chmodBesideOverwrites(t *testing.T, g *gridtest.Grid, mount string) {
	race := whileOverwritten(t, g.Client(gridtest.North), "/f")
	for i := range 100 {
		race(func() { race(func() { succeed(t, os.Chmod(mount+"/f", fs.FileMode(0o600+i))) }) })
	}
}

func TestX3394AChmodIsNotLostToAnOverwrittenFilesOtherLink(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=20ms")
	north, path := g.Client(gridtest.North), g.Mount(gridtest.South)+"/f"
	save := func() error { return north.WriteFile(t.Context(), "/f", []byte("x"), 0o644) }
	succeed(t, save())
	for i := range 40 {
		succeed(t, os.Link(path, fmt.Sprint(path, i)))
		var saver errgroup.Group
		saver.Go(save)
		mode := fs.FileMode(0o600 + i)
		succeed(t, os.Chmod(path, mode))
		succeed(t, saver.Wait())
		info, err := north.Stat(t.Context(), "/f")
		succeed(t, err)
		equal(t, "the mode", info.Mode(), mode)
	}
}
