package gridtest

import (
	"bytes"
	"errors"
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

// AddMountWith is AddMount for a process that is set apart, as by a namespace.
func (g *Grid) AddMountWith(attr *syscall.SysProcAttr, site string, flags ...string) string {
	g.t.Helper()
	dir := g.t.TempDir()
	cmd := g.Command(append([]string{"mount", dir, "--site", site}, flags...)...)
	var log bytes.Buffer
	cmd.Stderr, cmd.SysProcAttr = &log, attr
	g.check(cmd.Start())
	g.t.Cleanup(func() {
		err := errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait())
		if err != nil || crashReport.Match(log.Bytes()) {
			g.t.Errorf("the mount on %s went wrong: %v\n%s", dir, err, &log)
		}
	})
	Eventually(g.t, "a mount on "+dir, func() error {
		_, err := unix.Getxattr(dir, agent.SocketXattr, nil)
		return err
	})
	return dir
}
