package writebehind

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestAnOwnerChoosesWriteBehindForTheirOwnChangesInATree(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	const ada, bob = 1001, 1002
	g := gridtest.Start(t, "--stores=2", "--rtt=4ms")
	openToAllL(t, g)
	north, south := g.Mount(gridtest.North), g.Mount(gridtest.South)
	shell(t, north, "mkdir -m 777 ada ada/a ada/b ada/c ada/d ada/kept given elsewhere roots; chown -R 1001 ada given elsewhere")
	choose := func(uid int, dir, value string) (err error) {
		asUserL(uid, func() { err = unix.Setxattr(north+dir, wire.WriteBehindXattr, []byte(value), 0) })
		return err
	}
	rounds := 0
	// behindIn does some work in a new directory, and returns how many of its changes were written behind.
	behindIn := func(uid int, dir string) float64 {
		rounds++
		work, before := fmt.Sprint(south, dir, "/", rounds), g.Metric(gridtest.South+"-mount", "twinfs_mount_written_behind_total")
		var err error
		asUserL(uid, func() {
			err = os.Mkdir(work, 0o755)
			for n := range 20 {
				err = errors.Join(err, os.WriteFile(work+"/new", []byte("x"), 0o644), os.Rename(work+"/new", fmt.Sprint(work, "/f", n)))
			}
		})
		succeed(t, err)
		return g.Metric(gridtest.South+"-mount", "twinfs_mount_written_behind_total") - before
	}
	want := func(uid int, dir string, behind bool) {
		t.Helper()
		if got := behindIn(uid, dir); behind != (got > 0) {
			t.Errorf("%v of user %d's changes in %s were written behind", got, uid, dir)
		}
	}
	mount, _ := agent.MountedOn(south)
	want(ada, "/ada/a", false)
	if mount.WritesBehind() {
		t.Error("an unmount would wait for a mount on which nobody has chosen write-behind")
	}
	for _, uid := range []int{bob, 0} {
		if err := choose(uid, "/ada", "on"); !errors.Is(err, unix.EPERM) {
			t.Errorf("user %d's choice for Ada's directory gave %v", uid, err)
		}
	}

	succeed(t, choose(ada, "/ada/kept", "off"), choose(ada, "/ada", "on"), choose(ada, "/given", "on"), os.Chown(north+"/given", bob, bob))
	want(bob, "/ada/c", false)
	want(bob, "/given", false)
	want(ada, "/ada/b", true)
	want(bob, "/ada/d", false)
	want(ada, "/ada/kept", false)
	want(ada, "/elsewhere", false)
	if !mount.WritesBehind() {
		t.Error("an unmount would not wait for Ada's changes")
	}

	// Turned off through one mount, it is off at once in a directory that another has been delegated.
	want(ada, "/ada/b", true)
	last := fmt.Sprint("/ada/b/", rounds)
	succeed(t, choose(ada, "/ada", "off"))
	want(ada, last, false)
	if got := names(t, north+last); len(got) != 21 {
		t.Errorf("another mount sees %v", got)
	}

	for _, value := range []string{"on", "off"} {
		g.Run("write-behind", value, north+"/roots")
		if said := g.Run("write-behind", "status", "/roots"); !strings.Contains(said, "is "+value) {
			t.Errorf("after it was turned %s: %s", value, said)
		}
	}
}
