package gridtest

import (
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
)

var NorthgatesVoters = []string{"northgate-meta1", "northgate-meta2", Witness}

func StartQuickGrid(t *testing.T, flags ...string) (*Grid, *client.Client) {
	t.Helper()
	g := Start(t, append([]string{"--stores=2", "--rtt=1ms"}, flags...)...)
	return g, g.Client(North)
}

func StartHistoryGrid(t *testing.T) (g *Grid, c *client.Client, edit func(name, text string), read func(name string) string) {
	g, c = StartQuickGrid(t, "--mounts=0")
	edit = func(name, text string) { Succeed(t, WriteInPlace(t.Context(), c, name, []byte(text), 0o644)) }
	return g, c, edit, func(name string) string { return TextOf(t, c, name) }
}

// StartWithMountInContainer starts a grid whose only mount is in the south, and cannot see the test's process.
func StartWithMountInContainer(t *testing.T) (g *Grid, north *client.Client, mount string) {
	NeedFUSE(t)
	if err := exec.Command("unshare", "--pid", "--fork", "true").Run(); err != nil {
		Skip(t, "it needs a process namespace, and so root: %v", err)
	}
	g = Start(t, "--mounts=0")
	return g, g.Client(North), g.AddMountWith(&syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}, South)
}
