package posix

import (
	"os"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX3894ASubdirThatRefusesStaleAnswersIsMountedInACut(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	home := g.Mount(gridtest.North) + "/home"
	must(t, os.Mkdir(home, 0o755))
	save(t, home+"/f", "old")
	g.Cut(gridtest.North, gridtest.South)
	save(t, home+"/f", "new")
	file := g.AddMount(gridtest.South, "--stale=refuse", "--subdir=/home") + "/f"
	read := func() error { _, err := os.ReadFile(file); return err }
	if read() == nil {
		t.Error("it answered in the cut")
	}
	g.Heal()
	gridtest.Eventually(t, "the mount to answer", read)
	wantContents(t, file, "new")
}
