package commands

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestCommandsWorkInARootlessContainerWithItsOwnNetwork(t *testing.T) {
	probe := exec.Command("unshare", "-Urn", "true")
	probe.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: localAda, Gid: localAda}}
	if err := probe.Run(); err != nil {
		gridtest.Skip(t, "it needs root, and namespaces for other users: %v", err)
	}
	g, m, _, _ := startTwoCentres(t)
	g.Run("centre", "map", "centre", "ada", fmt.Sprint(localAda), "--group")
	here := g.AddMount(gridtest.South, "--credential=centre") // which has the new map
	home, local := here+"/ada", t.TempDir()
	succeed(t, os.Chmod(local, 0o777))
	m.expect(localAda, local, "mkdir t; echo 42 >t/f; head -c 3000000 /dev/zero >t/large", ok)

	// The container has only her home, and she is its root. The second is inside another, and has its own processes too.
	for i, enter := range []string{"unshare -Urnm", "unshare -Ur unshare --map-user=7 --map-group=7 unshare -Urnmpf --mount-proc"} {
		m.expect(localAda, local, fmt.Sprintf(`mkdir box%[1]d; %[2]s sh -ec 'mount --bind %[3]s box%[1]d; cd box%[1]d
			twinfs whoami; twinfs cp -a ../t in%[1]d; twinfs cp -a in%[1]d ../out%[1]d; diff -r ../t ../out%[1]d
			twinfs share in%[1]d --with bob; twinfs setfacl -m u:0:r in%[1]d/f; twinfs stat in%[1]d/f'`, i, enter, home), ok, "user/ada", "is shared with bob", "owner       0:")
		m.expect(localAda, home, fmt.Sprintf("stat -c owner=%%u in%d/f; getfacl -n in%[1]d/f", i), ok, "owner=501", "user:501:r")
	}
	m.expect(localAda, home, "unshare -Ur mknod whiteout c 0 0; test -c whiteout", ok)
	m.expect(localCarol, here, "unshare -Urn twinfs whoami", ok, "user/carol")
	m.expect(localCarol, here, "unshare -Urn twinfs du twinfs:/ada/in0", failed, denied)
	m.expect(localCarol, here, "unshare -Urn twinfs chmod 777 ada", failed, "not permitted")
}

func TestAMountCallsOnlyASocketThatTheAskerMadeForIt(t *testing.T) {
	_, _, here, _ := startTwoCentres(t)
	name := t.TempDir() + "/socket"
	listener, err := net.Listen("unix", name)
	succeed(t, err)
	defer listener.Close()
	socket := gridtest.OpenUntilTheEnd(t, name, unix.O_PATH)
	ask := func(descriptor any) error {
		_, err := unix.Getxattr(here, fmt.Sprint("system.twinfs.agent_call.", descriptor), make([]byte, 1))
		return err
	}
	refuses := func(what string, descriptor any) {
		if err := ask(descriptor); !errors.Is(err, unix.EPERM) && !errors.Is(err, unix.EINVAL) {
			t.Errorf("asked to call %s, the mount answered %v", what, err)
		}
	}
	refuses("a socket that has a name", socket.Fd())
	refuses("a directory", gridtest.OpenUntilTheEnd(t, t.TempDir(), os.O_RDONLY).Fd())
	refuses("a path", "../cwd")
	for range 100 { // more than a user has places
		refuses("nothing", 1<<30)
	}
	succeed(t, os.Remove(name))
	succeed(t, unix.Fchownat(int(socket.Fd()), "", localAda, -1, unix.AT_EMPTY_PATH))
	refuses("another user's socket", socket.Fd())
	succeed(t, unix.Fchownat(int(socket.Fd()), "", 0, -1, unix.AT_EMPTY_PATH))
	succeed(t, ask(socket.Fd()))
}
