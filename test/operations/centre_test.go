package operations

import (
	"os"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestACentreIsARoundTripFromEachSite(t *testing.T) {
	t.Parallel()
	const rtt = 20 * time.Millisecond
	g := gridtest.Start(t, "--mounts=0", "--centres=2", "--rtt="+rtt.String())
	first, second := g.Mount(gridtest.Centre), g.Mount(gridtest.Centre+"-2")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	start := time.Now()
	must(os.Mkdir(first+"/dir", 0o755))
	if took := time.Since(start); took < 2*rtt {
		t.Errorf("a change took %v, so it did not cross to one site and on to the other", took)
	}
	must(os.WriteFile(first+"/dir/f", []byte("hello"), 0o644))
	holds := func(mount string) {
		t.Helper()
		if got, err := os.ReadFile(mount + "/dir/f"); err != nil || string(got) != "hello" {
			t.Fatalf("%s shows %q, %v", mount, got, err)
		}
	}
	holds(second)
	for _, site := range []string{gridtest.North, gridtest.South} {
		if g.LinkBytes(site, gridtest.Centre) == 0 {
			t.Errorf("nothing passed from %s to the centre", site)
		}
	}
	g.Run("lab", "kill", "centre-mount")
	g.Run("lab", "start", "centre-mount")
	holds(first)
	g.Cut(gridtest.Centre, gridtest.South)
	holds(second)
}
