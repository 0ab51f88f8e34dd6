package posix

import (
	"bufio"
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Each job takes a lock, and loses it in a cut. Another is given it, and saves a result.
func TestX21AJobThatHasLostItsLockChangesNoOtherFile(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "flock")
	g := gridtest.Start(t, "--rtt=2ms", "--set=session_timeout=4s")
	mounts := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	const pause = `echo locked; read line; `
	jobs := []struct {
		name, script string
		dir          twins
		finish       func()
	}{
		{name: "an overwrite", script: `cd "$1"; flock lock sh -c '` + pause + `echo late >result'`},
		{name: "a rename", script: `cd "$1"; flock lock sh -c 'echo late >new; ` + pause + `mv new result'`},
		{name: "a removal", script: `cd "$1"; flock lock sh -c '` + pause + `rm result'`},
		{name: "a file that it had open", script: `cd "$1"; flock lock sh -c 'exec 3>>result; ` + pause + `echo late >&3'`},
		{name: "a lock that the shell holds", script: `cd "$1"; exec 9<lock; flock 9; ` + pause + `echo late >result`},
	}
	for i := range jobs {
		job := &jobs[i]
		job.dir = mounts.fresh(t)
		save(t, job.dir.join("lock").here, "")
		save(t, job.dir.join("result").here, "first")
		holder := script(job.script, job.dir.here)
		goAhead, inErr := holder.StdinPipe()
		said, outErr := holder.StdoutPipe()
		must(t, errors.Join(inErr, outErr, holder.Start()))
		job.finish = func() {
			_, _ = goAhead.Write([]byte("\n"))
			_ = holder.Wait() // a shell need not report a failed close
		}
		t.Cleanup(job.finish)
		_, err := bufio.NewReader(said).ReadString('\n')
		must(t, err)
	}

	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	for _, job := range jobs {
		rival := open(t, job.dir.join("lock").there, os.O_RDONLY)
		gridtest.Eventually(t, "the lock to be lost", func() error { return flock(rival, unix.LOCK_EX|unix.LOCK_NB) })
		save(t, job.dir.join("result").there, "the rival's")
	}
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to save for others", func() error { return os.WriteFile(mounts.join("other").here, []byte("x"), 0o644) })

	for _, job := range jobs {
		t.Run(job.name, func(t *testing.T) {
			job.finish()
			wantContents(t, job.dir.join("result").there, "the rival's")
		})
	}
}
