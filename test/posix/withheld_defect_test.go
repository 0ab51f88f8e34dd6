package posix

import (
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A correction of the kernel's size voids all of a look-up's attributes. The kernel lowers its own count
// of links at an unlink, and refuses to link a file for which that is zero.
func TestX202AGrowingFileThatHasLostAnotherNameCanBeLinked(t *testing.T) {
	knownbug.Open(t, "X202")
	t.Parallel()
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
	file := dir.join("file")
	save(t, file.there, "first")
	reader, writer := open(t, file.here, os.O_RDONLY), open(t, file.there, os.O_WRONLY|os.O_APPEND)
	grow := func() {
		_, err := bySendfile(int(reader.Fd()), 0)
		must(t, err)
		write(t, writer, "more")
		must(t, writer.Sync())
	}
	must(t, os.Link(file.there, dir.join("second").there))
	must(t, os.Link(file.there, dir.join("third").there))
	_, err := os.Stat(dir.join("second").here)
	must(t, err)
	must(t, os.Remove(dir.join("third").here))
	must(t, os.Link(file.there, dir.join("third").there))
	for _, name := range []string{"second", "third"} {
		grow()
		must(t, os.Remove(dir.join(name).here))
	}
	grow()
	must(t, os.Link(file.here, dir.join("fourth").here))
}

// What F11, F8 and F13 need, the mount learns from /proc.
func TestX203AMountThatCannotSeeItsCallersIsStillRight(t *testing.T) {
	knownbug.Open(t, "X203")
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	blind := g.AddMountWith(&syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}, gridtest.South)
	mounts := twins{blind, g.Mount(gridtest.North)}
	t.Run("reads into a mapping", func(t *testing.T) {
		dir := mounts.fresh(t)
		gatherInputs(t, readWhole, dir, dir.here)
	})
	t.Run("appends in many parts", func(t *testing.T) { appendInParts(t, mounts.fresh(t).join("log"), 300) })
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
