package posix

import (
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// startWithBlindMount returns the mounts of a new grid. The one here is in a process namespace of its own.
func startWithBlindMount(t *testing.T) twins {
	if err := script(`unshare -pf true`).Run(); err != nil {
		gridtest.Skip(t, "it needs a process namespace, and so root: %v", err)
	}
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	return twins{g.AddMountWith(&syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}, gridtest.South), g.Mount(gridtest.North)}
}

// What the fixes of F11 and F13 need, the mount learns from /proc where it can.
func TestX203AMountThatCannotSeeItsCallersIsStillRight(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	mounts := startWithBlindMount(t)
	t.Run("reads into a mapping", func(t *testing.T) {
		dir := mounts.fresh(t)
		gatherInputs(t, readWhole, dir, dir.here)
	})
	t.Run("an appender's offset", func(t *testing.T) {
		file := mounts.fresh(t).join("file")
		save(t, file.here, strings.Repeat("x", 1000))
		f := open(t, file.here, os.O_WRONLY|os.O_APPEND)
		must(t, os.Truncate(file.there, 0))
		must(t, flock(f, unix.LOCK_EX))
		write(t, f, "record")
		if end, err := f.Seek(0, io.SeekCurrent); end != int64(len("record")) {
			t.Errorf("the only record ends at %d: %v", end, err)
		}
	})
}
