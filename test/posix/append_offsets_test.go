package posix

import (
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// docs/posix.md says to append under a lock, if the offset matters.
func TestF13AnAppendUnderALockKnowsItsOffset(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms")
	for name, size := range map[string]int64{"the file has grown": 2000, "the file has shrunk": 10} {
		t.Run(name, func(t *testing.T) {
			file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t).join("file")
			save(t, file.here, strings.Repeat("x", 1000))
			f := open(t, file.here, os.O_WRONLY|os.O_APPEND)
			must(t, os.Truncate(file.there, size))
			must(t, flock(f, unix.LOCK_EX))
			write(t, f, "record")
			end, err := f.Seek(0, io.SeekCurrent)
			must(t, err)
			if want := size + int64(len("record")); end != want {
				t.Errorf("the record ends at %d, and the descriptor says %d", want, end)
			}
		})
	}
}
