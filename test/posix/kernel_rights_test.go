package posix

import (
	"os"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1981ANewModeReachesTheKernelBesideACachedWriter(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	root := twins{mountAgain(t, g, "--old-kernel", "--default-permissions").dir, g.Mount(gridtest.North)}
	for _, cut := range []bool{false, true} {
		dir := root.fresh(t)
		file, in := dir.join("file"), open(t, dir.here, os.O_RDONLY)
		must(t, os.Chmod(dir.there, 0o755))
		must(t, os.WriteFile(file.there, nil, 0o600))
		writer := open(t, file.here, os.O_RDWR)
		as(t, 0, nil, "a write on another thread", func() error {
			_, err := writer.Write(make([]byte, 5000))
			return err
		})
		must(t, writer.Sync())
		if cut {
			must(t, os.Truncate(file.there, 100))
		}
		must(t, os.Chmod(file.there, 0o644))
		as(t, 4321, nil, "a read", func() error {
			_, err := os.ReadFile(within(in, "file"))
			return err
		})
	}
}
