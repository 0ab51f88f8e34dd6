package saves

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The contents reach both sites' stores, and the record only one site's journals.
func TestASaveThatStraddlesASitesDropIsMarkedSingleSite(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms")
	g.WaitHealthy()
	file := filepath.Join(g.Mount(gridtest.North), "file")
	f, err := os.OpenFile(file, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err == nil {
		_, err = f.Write(make([]byte, 256<<10))
	}
	if err != nil {
		t.Fatal(err)
	}
	g.Pause("southmere-meta1", "southmere-meta2")
	defer g.Resume("southmere-meta1", "southmere-meta2")
	if err := f.Close(); err != nil {
		t.Fatal(err)
	}
	mark := make([]byte, 64)
	n, err := unix.Getxattr(file, "user.twinfs.sites", mark)
	if err != nil || string(mark[:n]) != gridtest.North {
		t.Errorf("it is marked %q, %v", mark[:max(n, 0)], err)
	}
}
