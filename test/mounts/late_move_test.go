package mounts

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// leaveARenameOnItsWay has a rename held up on its path, and closes its client, which stands in for killing it.
// It then calls meanwhile, and lets the rename go on. The names must be long, as that is how the rename is known.
func leaveARenameOnItsWay(t *testing.T, g *gridtest.Grid, from, to string, meanwhile func()) (caught bool) {
	var armed atomic.Bool
	held, release, delivered := make(chan struct{}), make(chan struct{}), make(chan struct{})
	d := g.Dialer(gridtest.North)
	d.Place, d.Grid.Link = gridtest.Centre, gridtest.InterceptLink(t, func(transport.Crossing) {}, func(far io.Writer, near io.Reader) {
		for buffer := make([]byte, 64<<10); ; {
			n, err := near.Read(buffer)
			holds := n > len(from)+len(to) && armed.CompareAndSwap(true, false)
			if holds {
				close(held)
				<-release
			}
			_, _ = far.Write(buffer[:n])
			if holds {
				time.Sleep(500 * time.Millisecond) // so that nothing catches up with it
				close(delivered)
			}
			if err != nil {
				return
			}
		}
	})
	slow, err := client.Dial(transport.WithDialer(t.Context(), d), g.ConfigPath(), client.Options{})
	succeed(t, err)
	defer slow.Close()
	succeed(t, slow.Mkdir(t.Context(), "opens a session", 0o755))
	time.Sleep(time.Second) // for its other connections to shake hands
	armed.Store(true)
	ended := make(chan error, 1)
	go func() { ended <- slow.Rename(t.Context(), from, to) }()
	select {
	case <-held:
	case err := <-ended:
		t.Logf("the rename was not caught on its way, and gave %v", err)
		return false
	}
	func() {
		defer close(release)
		go slow.Close()
		if caught = <-ended != nil; caught {
			meanwhile()
		}
	}()
	<-delivered
	return caught
}

func TestX979AKilledClientsRenameLeavesALaterSaveAtItsPath(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	from, to := strings.Repeat("f", 250), strings.Repeat("t", 250)
	for name, c := range map[string]struct {
		flags   []string
		prepare func(root *os.Root) []error
		path    string
	}{
		"through a link that is replaced": {nil, func(r *os.Root) []error {
			return []error{r.Mkdir("d", 0o755), r.Mkdir("e", 0o755), r.Symlink("d", to), r.Symlink("e", from)}
		}, to},
		"through a link in a directory that is moved": {nil, func(r *os.Root) []error {
			return []error{r.Mkdir("d", 0o755), r.Mkdir(from, 0o755), r.Symlink("../d", from+"/link")}
		}, from + "/link"},
		"written behind": {[]string{"--write-behind"}, func(r *os.Root) []error {
			return []error{r.MkdirAll(from+"/d", 0o755)}
		}, from + "/d"},
	} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t, "--mounts=0", "--stores=2")
			root, err := os.OpenRoot(g.AddMount(gridtest.North))
			succeed(t, err)
			defer root.Close()
			for _, err := range c.prepare(root) {
				succeed(t, err)
			}
			dir := g.AddMount(gridtest.North, c.flags...) + "/" + c.path
			stop := keepDelegated(dir, c.flags != nil)
			defer stop()
			if !leaveARenameOnItsWay(t, g, from, to, func() { succeed(t, os.WriteFile(dir+"/saved", []byte("later"), 0o644)) }) {
				return
			}
			if data, err := os.ReadFile(dir + "/saved"); string(data) != "later" {
				t.Errorf("the path of a confirmed save has %q (%v)", data, err)
			}
		})
	}
}

func TestX1060AKilledClientsMoveLeavesAPathWithDotDotWhole(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	from, to := strings.Repeat("f", 250), strings.Repeat("t", 250)
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	succeed(t, os.Mkdir(g.AddMount(gridtest.North)+"/"+from, 0o755))
	path := g.AddMount(gridtest.North) + "/" + from + "/../saved"
	if !leaveARenameOnItsWay(t, g, from, to, func() { succeed(t, os.WriteFile(path, []byte("later"), 0o644)) }) {
		return
	}
	if data, err := os.ReadFile(path); string(data) != "later" {
		t.Errorf("the path of a confirmed save has %q (%v)", data, err)
	}
}

// keepDelegated goes on working in a directory, so that a mount which writes behind has no other kind of change to make there.
func keepDelegated(dir string, wanted bool) (stop func()) {
	if !wanted {
		return func() {}
	}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			_, _ = os.Mkdir(dir+"/busy", 0o755), os.Remove(dir+"/busy")
			select {
			case <-stopping:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	}()
	return func() { close(stopping); <-stopped }
}

// Each move holds off what is written behind below it, and the changes that follow are sent again.
func TestX979MovesAboveAMountThatWritesBehindLoseNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const moves = 40
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	mover, ctx := g.Client(gridtest.South), t.Context()
	succeed(t, mover.MkdirAll(ctx, "top0/d", 0o755))
	dir, err := os.OpenRoot(g.AddMount(gridtest.North, "--write-behind") + "/top0/d")
	succeed(t, err)
	defer dir.Close()
	moved := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < moves && err == nil; i++ {
			err = mover.Rename(ctx, fmt.Sprint("top", i), fmt.Sprint("top", i+1))
		}
		moved <- err
	}()
	made := 0
	for ; len(moved) == 0 && made < 20_000; made++ {
		succeed(t, dir.Mkdir(fmt.Sprint(made), 0o755))
	}
	succeed(t, <-moved)
	succeed(t, dir.WriteFile("saved", []byte("last"), 0o644))
	if entries, err := os.ReadDir(fmt.Sprint(g.AddMount(gridtest.South), "/top", moves, "/d")); len(entries) != made+1 {
		t.Errorf("of %d names, %d are there (%v)", made+1, len(entries), err)
	}
}

func TestX1141AKilledClientsMoveOfAWorkingDirectoryLeavesThePathToItsParent(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	name := strings.Repeat("d", 250)
	from, to := "p/"+name, "q/"+name
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	mount := g.AddMount(gridtest.North)
	succeed(t, os.MkdirAll(mount+"/"+from, 0o755))
	succeed(t, os.Mkdir(mount+"/q", 0o755))
	dir, err := os.Open(mount + "/" + from)
	succeed(t, err)
	defer dir.Close()
	path := fmt.Sprintf("/proc/self/fd/%d/../saved", dir.Fd())
	time.Sleep(wire.EchoLasts) // for the mount to forget that it looked the directory up
	if !leaveARenameOnItsWay(t, g, from, to, func() { succeed(t, os.WriteFile(path, []byte("later"), 0o644)) }) {
		return
	}
	if _, err := g.Client(gridtest.North).Stat(t.Context(), from+"/../saved"); err != nil {
		t.Errorf("the path of a confirmed save: %v", err)
	}
}
