package posix

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A correction of the kernel's size voids all of a look-up's attributes. The kernel lowers its own count
// of links at an unlink, and refuses to link a file for which that is zero.
func TestX202AGrowingFileThatHasLostAnotherNameCanBeLinked(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	linkAGrowingFile(t, twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t))
}

// X202's fix needs a look-up in the root, which the removal of a name there has locked. So has a rename out of it.
func TestX443AGrowingFileInTheRootOfAMountThatCannotSeeItsCallersCanBeLinked(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	root := startWithBlindMount(t)
	linkAGrowingFile(t, root)
	other := root.join("other").here
	linkAfterLosingNames(t, root.fresh(t).fresh(t), func(name string) error {
		save(t, other, "another file")
		return unix.Rename(other, name)
	})
}

func linkAGrowingFile(t *testing.T, dir twins) { linkAfterLosingNames(t, dir, os.Remove) }

func linkAfterLosingNames(t *testing.T, dir twins, takeName func(string) error) {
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
		must(t, takeName(dir.join(name).here))
	}
	grow()
	must(t, os.Link(file.here, dir.join("fourth").here))
}
