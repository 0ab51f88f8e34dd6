package uploads

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestACopyWithinTheGridDoesNotPassThroughItsMount(t *testing.T) {
	t.Parallel()
	gridtest.NeedFUSE(t)
	const size, hole, mib = 16 << 20, 2 << 20, 1 << 20
	g := gridtest.Start(t)
	north, south, data := g.Mount(gridtest.North), g.Mount(gridtest.South), noise(1, size)
	must(t, os.WriteFile(north+"/source", data, 0o644))
	open := func(name string, flags int) *os.File {
		f, err := os.OpenFile(south+"/"+name, flags, 0o644)
		must(t, err)
		return f
	}
	copyRange := func(to *os.File, at int64, from *os.File, off, length int64) {
		for end := off + length; off < end; {
			n, err := unix.CopyFileRange(int(from.Fd()), &off, int(to.Fd()), &at, int(end-off), 0)
			if err != nil || n == 0 {
				t.Fatalf("a copy stopped at %d: %v", off, err)
			}
		}
	}
	expect := func(to *os.File, name string, want []byte) {
		t.Helper()
		got := make([]byte, len(want)+1)
		if n, _ := to.ReadAt(got, 0); !bytes.Equal(got[:n], want) {
			t.Errorf("%s reads wrong before it is closed", name)
		}
		must(t, to.Close())
		if got, err := os.ReadFile(north + "/" + name); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s reads wrong: %v", name, err)
		}
	}

	// The copy lands between two writes, and overlaps both.
	from, to := open("source", os.O_RDWR), open("copy", os.O_RDWR|os.O_CREATE)
	_, err := to.Write([]byte("header"))
	must(t, err)
	copyRange(to, 4, from, 100, size-100)
	if fetched := g.Metric("southmere-mount", `twinfs_content_cache_fetched_bytes_total{from="stores"}`); fetched != 0 {
		t.Errorf("the mount fetched %v bytes", fetched)
	}
	_, err = to.WriteAt([]byte("trailer"), size-98)
	must(t, err)
	expect(to, "copy", slices.Concat([]byte("head"), data[100:size-2], []byte("trailer")))

	// The stores copy the long runs, and the kernel a hole and bytes that are not yet saved.
	must(t, unix.Fallocate(int(from.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 11*mib, hole))
	clear(data[11*mib:][:hole])
	_, err = from.WriteAt(data[5*mib:][:copy(data[5*mib:], "unsaved")], 5*mib)
	must(t, err)
	to = open("mixed", os.O_RDWR|os.O_CREATE)
	copyRange(to, 0, from, 0, size)
	expect(to, "mixed", data)

	copyRange(from, size, from, 0, 5*mib)
	expect(from, "source", slices.Concat(data, data[:5*mib]))
	must(t, os.Remove(north+"/source"))
	if got, err := os.ReadFile(north + "/mixed"); err != nil || !bytes.Equal(got, data) {
		t.Errorf("the copy does not outlast its source: %v", err)
	}
}

func TestTwinfsCpWithinAMountLeavesTheBytesToTheStores(t *testing.T) {
	t.Parallel()
	gridtest.NeedFUSE(t)
	const run, hole = 5 << 20, 1 << 20
	g := gridtest.Start(t)
	north, south := g.Mount(gridtest.North), g.Mount(gridtest.South)
	data := slices.Concat(noise(1, run), make([]byte, hole), noise(2, run))
	source, err := os.Create(north + "/source")
	must(t, err)
	for _, at := range []int64{0, run + hole} {
		_, err := source.WriteAt(data[at:at+run], at)
		must(t, err)
	}
	must(t, source.Close())

	g.Run("cp", south+"/source", south+"/copy")
	if fetched := g.Metric("southmere-mount", `twinfs_content_cache_fetched_bytes_total{from="stores"}`); fetched != 0 {
		t.Errorf("the mount fetched %v bytes", fetched)
	}
	g.Run("cp", south+"/copy", north+"/through-two-mounts")
	for _, name := range []string{"copy", "through-two-mounts"} {
		if got, err := os.ReadFile(north + "/" + name); err != nil || !bytes.Equal(got, data) {
			t.Errorf("%s reads wrong: %v", name, err)
		}
	}
}
