package posix

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1760AnotherCallsFailedSaveKeepsAMappingsStores(t *testing.T) {
	gridtest.Long(t) // not parallel: another test's fork would close a copy of the descriptor
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	file := dir.join("mapped")
	save(t, file.here, "old")
	f := open(t, file.here, os.O_RDWR)
	memory := mapFile(t, f, 3, unix.PROT_READ|unix.PROT_WRITE)
	copy(memory, "new")
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	if os.Chmod(file.here, 0o600) == nil {
		t.Fatal("the chmod succeeded")
	}
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to take changes", func() error { return os.MkdirAll(dir.here+"/healed", 0o755) })
	must(t, unix.Msync(memory, unix.MS_SYNC))
	wantContents(t, file.there, "new")
}
