package posix

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// TestMountsUnderFaults runs on one grid what kills or stops a process.
func TestMountsUnderFaults(t *testing.T) {
	g := gridtest.Start(t, "--rtt=2ms", "--set=session_timeout=8s")
	mounts := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}

	t.Run("a killed mount loses its locks and can be mounted over", func(t *testing.T) {
		extra := mountAgain(t, g)
		file := twins{extra.dir, mounts.there}.fresh(t).join("file")
		here, there := openBoth(t, file)
		must(t, flock(here, unix.LOCK_EX))
		write(t, here, "unsaved")
		must(t, extra.process.Process.Kill())
		_ = extra.process.Wait()
		if here.Close() == nil {
			t.Error("a close succeeded on a dead mount")
		}
		mountOn(t, g, extra.dir)
		wantContents(t, file.here, "contents")
		must(t, flock(there, unix.LOCK_EX))
	})

	t.Run("SIGTERM unmounts a mount that is in use", func(t *testing.T) {
		extra := mountAgain(t, g)
		open(t, extra.dir, os.O_RDONLY)
		must(t, errors.Join(extra.process.Process.Signal(syscall.SIGTERM), extra.process.Wait()))
		if names, err := os.ReadDir(extra.dir); len(names) > 0 || err != nil {
			t.Fatalf("left %v, %v", names, err)
		}
	})

	t.Run("Ctrl-C ends a call that no server answers", func(t *testing.T) {
		g.Pause(gridtest.North, gridtest.South)
		defer g.WaitHealthy()
		defer g.Resume(gridtest.North, gridtest.South)
		shell := script(`cd "$1"`, mounts.join("anything").here)
		must(t, shell.Start())
		gridtest.Eventually(t, "the call to block", func() error {
			at, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", shell.Process.Pid))
			if !strings.HasPrefix(string(at), fmt.Sprint(unix.SYS_CHDIR, " ")) {
				return fmt.Errorf("it is in %q, %v", at, err)
			}
			return nil
		})
		must(t, shell.Process.Signal(os.Interrupt))
		if _ = shell.Wait(); shell.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGINT {
			t.Fatalf("it ended with %v", shell.ProcessState)
		}
	})

	t.Run("locks and open files survive a failover", func(t *testing.T) {
		file := mounts.fresh(t).join("file")
		here, there := openBoth(t, file)
		must(t, flock(here, unix.LOCK_EX))
		must(t, lockRange(here, unix.F_WRLCK, 0, 0))
		write(t, here, "CONT")
		g.Kill(g.Status().Primary)

		wantError(t, flock(there, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
		wantError(t, lockRange(there, unix.F_RDLCK, 0, 1), unix.EAGAIN)
		write(t, here, "ENTS")
		must(t, here.Close())
		must(t, flock(there, unix.LOCK_EX))
		wantContents(t, file.there, "CONTENTS")
	})
}
