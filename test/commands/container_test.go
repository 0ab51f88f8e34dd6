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

func needContainers(t *testing.T) {
	probe := exec.Command("unshare", "-Urn", "true")
	probe.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: localAda, Gid: localAda}}
	if err := probe.Run(); err != nil {
		gridtest.Skip(t, "it needs root, and namespaces for other users: %v", err)
	}
}

func TestCommandsWorkInARootlessContainerWithItsOwnNetwork(t *testing.T) {
	needContainers(t)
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

func TestX4894AContainerGetsNoMoreOfTheMountThanItsBind(t *testing.T) {
	gridtest.Long(t)
	needContainers(t)
	g, m, here, _ := startTwoCentres(t)
	trusting, local := g.AddMount(gridtest.South, "--credential=centre", "--trust-containers"), t.TempDir()
	succeed(t, os.Chmod(local, 0o777))
	m.expect(localAda, here+"/ada", "chmod 711 .; mkdir data; echo 42 >secret", ok)
	// The container sees the mount only by its bind.
	inside := func(top, part, options, script string, words ...string) {
		t.Helper()
		m.expect(localAda, local, fmt.Sprintf(`mkdir -p box; unshare -Urnm sh -ec 'mount --bind %[1]s%[2]s box; mount -o remount,bind,%[3]s box; mount -t tmpfs cover %[1]s; cd box; %[4]s'`,
			top, part, options, script), words...)
	}
	const steal = "twinfs cp twinfs:/ada/secret ../stolen; cat ../stolen"
	inside(here, "/ada/data", "rw", steal, failed, "--trust-containers")
	inside(here, "/ada/data", "rw", "twinfs s3 key create", failed, "--trust-containers")
	inside(here, "", "rw", steal, ok, "42")
	inside(trusting, "/ada/data", "rw", steal, ok, "42")
	m.expect(localAda, here, fmt.Sprintf(`unshare -Urnm sh -ec 'mount -o remount,bind,ro %[1]s; cd %[1]s; twinfs whoami'`, here), failed, "--trust-containers")
	part := g.AddMount(gridtest.South, "--credential=centre", "--subdir=/ada/data")
	m.expect(localAda, part, "unshare -Urn twinfs ls twinfs:/ada", failed, "--trust-containers")
}
