package leases

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A watch answers the open that follows a change of times, with no layout. The reads must still get the newest bytes.
func TestAMountThatWatchesADirectorySeesItsOwnChangesAndOthers(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--stores=1", "--rtt=2ms")
	for _, size := range []int{0, 100, 300_000} {
		name := fmt.Sprint("/", size)
		own, other, want := g.Mount(gridtest.South)+name, g.Mount(gridtest.North)+name, make([]byte, size)
		expect := func(file string, changes ...error) {
			t.Helper()
			got, err := os.ReadFile(own + file)
			if err = errors.Join(append(changes, err)...); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%s has %d bytes, which are not the %d that were saved: %v", own+file, len(got), len(want), err)
			}
		}
		touch := func(file string) error { return os.Chtimes(own+file, time.Unix(1, 0), time.Unix(1, 0)) }
		rand.Read(want)
		expect("/new", os.Mkdir(own, 0o755), os.WriteFile(own+"/new", want, 0o644), touch("/new"))
		expect("/f", os.Rename(own+"/new", own+"/f"), touch("/f"))
		want = append(want, "more"...)
		expect("/f", touch("/f"), os.WriteFile(other+"/f", want, 0o644))
		expect("/d/g", os.Mkdir(own+"/d", 0o755), os.Rename(other+"/f", other+"/d/g"))
		if _, err := os.Stat(own + "/f"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a look for a name that another mount has moved gave %v", err)
		}
	}
}
