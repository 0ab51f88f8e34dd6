package posix

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The C library takes ENOENT for the end of a listing, so a copy would pass for whole.
func TestAListingInADeletedSnapshotIsWholeOrFails(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	const files = 40
	shell(t, `cd "$1"; mkdir p`, g.Mount(gridtest.North))
	g.Run("quota", "set", "project", "/p", "--bytes", "1GiB")
	shell(t, `cd "$1/p"; mkdir d; cd d; touch $(seq 40)`, g.Mount(gridtest.North))
	g.Run("snapshot", "create", "/p", "s")
	path := g.Mount(gridtest.South) + "/p/.twinfs-snapshots/s/d"
	begun := open(t, path, os.O_RDONLY)
	_, err := begun.Readdirnames(1)
	must(t, err)
	left := map[*os.File]int{begun: files - 1, open(t, path, os.O_RDONLY): files}
	g.Run("snapshot", "delete", "/p", "s")
	for dir, want := range left {
		if names, err := dir.Readdirnames(0); err != nil || len(names) != want {
			wantError(t, err, unix.ESTALE)
		}
		if err := unix.Fstatat(int(dir.Fd()), "7", new(unix.Stat_t), 0); err != nil {
			wantError(t, err, unix.ESTALE)
		}
	}
}
