package posix

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The mapping's first fault fetches the appended bytes, though no call has told the kernel of them.
func TestX1791AWriteBackWipesNothingFromAMappingsLastPage(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t).join("f")
	save(t, file.there, "aaaa")
	f := open(t, file.here, os.O_RDWR)
	mapped := mapFile(t, f, 8, unix.PROT_READ|unix.PROT_WRITE)
	appender := open(t, file.there, os.O_WRONLY|os.O_APPEND)
	write(t, appender, "bbbb")
	must(t, appender.Close())

	mapped[0] = 'c'
	must(t, unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
	must(t, expect(string(mapped), "caaabbbb"))
	mapped[5] = 0
	must(t, unix.Msync(mapped, unix.MS_SYNC))
	wantContents(t, file.there, "caaab\x00bb")
}
