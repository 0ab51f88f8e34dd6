package leases

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func pidL(g grid, name string) int {
	for _, p := range g.State().Processes {
		if p.Name == name {
			return p.PID
		}
	}
	g.Fatalf("the grid has no %s", name)
	return 0
}

// freezeWithADeferredFileL stops the southern mount just after it has answered an open under a hold.
// It returns the file's descriptor, and the mount's process.
func freezeWithADeferredFileL(g grid) (fd, mount int) {
	var name string
	mount = pidL(g, southMount)
	gridtest.Eventually(g.TB, "a hold", func() error {
		name = fmt.Sprint("/f", time.Now().UnixNano())
		before := g.Metric(southMount, "twinfs_mount_deferred_creates_total")
		if g.save(g.south+name+"-0", "a result"); g.Metric(southMount, "twinfs_mount_deferred_creates_total") == before {
			return errors.New("the create waited for its commit")
		}
		return nil
	})
	fd, err := syscall.Open(g.south+name, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_CLOEXEC, 0o644)
	g.must(errors.Join(err, syscall.Kill(mount, syscall.SIGSTOP)))
	return fd, mount
}

// A mount is frozen while it has an open file that no server knows of, as when a batch system suspends
// a job. When it wakes, the file is to be made, or its close to fail. It must not wait for ever.
func TestL4AFrozenHolderDoesNotHangWhenItWakes(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	rest := func(grid) { time.Sleep(12 * time.Second) }
	for _, c := range []struct {
		name      string
		flags     []string
		meanwhile func(grid)
	}{
		{"control, its hold is merely ended", nil, func(g grid) {
			_, err := os.ReadDir(g.north)
			g.must(err)
			rest(g)
		}},
		{"another mount has come to hold the directory", nil, func(g grid) {
			gridtest.Eventually(g.TB, "the northern mount's hold", func() error {
				g.save(fmt.Sprint(g.north, "/n", time.Now().UnixNano()), "a result")
				if g.Metric("northgate-mount", "twinfs_mount_deferred_creates_total") == 0 {
					return errors.New("its creates wait for their commits")
				}
				return nil
			})
		}},
		// By default that takes ten minutes. It needs no other client.
		{"its session has ended", []string{"--set", "session_timeout=5s", "--set", "session_autoclose=5s"}, rest},
	} {
		t.Run(c.name, func(t *testing.T) {
			lab := gridtest.Start(t, append(c.flags, "--stores=2")...)
			g := grid{lab, t, lab.Mount(gridtest.North) + "/dir", lab.Mount(gridtest.South) + "/dir"}
			g.must(os.Mkdir(g.south, 0o755))
			fd, mount := freezeWithADeferredFileL(g)
			defer syscall.Kill(mount, syscall.SIGCONT)
			c.meanwhile(g)
			g.must(syscall.Kill(mount, syscall.SIGCONT))

			closed, listed := make(chan error, 1), make(chan error, 1)
			go func() { closed <- syscall.Close(fd) }()
			go func() { _, err := os.ReadDir(g.south); listed <- err }()
			patience := time.Now().Add(30 * time.Second)
			for call, returned := range map[string]chan error{"the close of its file": closed, "a listing of the directory": listed} {
				select {
				case err := <-returned:
					t.Logf("%s gave %v", call, err)
				case <-time.After(max(time.Until(patience), time.Second)):
					t.Errorf("30 s after the mount woke, on a healthy grid, %s has not returned", call)
				}
			}
			if t.Failed() {
				g.Kill(southMount) // which is the only way out
			}
		})
	}
}
