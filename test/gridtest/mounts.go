package gridtest

import (
	"bytes"
	"errors"
	"os/exec"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/client/agent"
)

// AddMount starts one more mount at a site, with flags for `twinfs mount`, and
// returns its path. It lasts as long as the grid's test.
func (g *Grid) AddMount(site string, flags ...string) string {
	g.t.Helper()
	return g.AddMountWith(nil, site, flags...)
}

// AddMountWith is AddMount for a process that is set apart, as by a namespace. It admits the test all the same.
func (g *Grid) AddMountWith(attr *syscall.SysProcAttr, site string, flags ...string) string {
	g.t.Helper()
	flags = append([]string{"--allow-unseen"}, flags...)
	return g.addMount(func(cmd *exec.Cmd) { cmd.SysProcAttr = attr }, site, flags...)
}

// AddMountThatCannotTrace is AddMount for a process that sees its callers, but not their calls, memory or descriptors.
func (g *Grid) AddMountThatCannotTrace(site string) string {
	g.t.Helper()
	without := []string{"setpriv", "--inh-caps=-sys_ptrace", "--bounding-set=-sys_ptrace"}
	probe := exec.Command(without[0], append(without[1:], "true")...)
	if err := probe.Run(); err != nil {
		Skip(g.t, "it needs to give up the right to trace, and so root and setpriv: %v", err)
	}
	return g.addMount(func(cmd *exec.Cmd) {
		cmd.Path, cmd.Args = probe.Path, slices.Concat(without, []string{cmd.Path}, cmd.Args[1:])
	}, site)
}

func (g *Grid) addMount(prepare func(*exec.Cmd), site string, flags ...string) string {
	g.t.Helper()
	dir := g.t.TempDir()
	cmd := g.Command(append([]string{"mount", dir, "--site", site}, flags...)...)
	var log bytes.Buffer
	cmd.Stderr = &log
	prepare(cmd)
	g.check(cmd.Start())
	g.t.Cleanup(func() {
		err := errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait())
		if err != nil || crashReport.Match(log.Bytes()) {
			g.t.Errorf("the mount on %s went wrong: %v\n%s", dir, err, &log)
		}
	})
	Eventually(g.t, "a mount on "+dir, func() error {
		if _, err := unix.Getxattr(dir, agent.SocketXattr, nil); err != unix.EACCES { // which only the mount gives
			return err
		}
		return nil
	})
	return dir
}
