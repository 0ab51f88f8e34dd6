package posix

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// hasFirstPage opens a file, and reports whether its first page is then in the kernel's cache.
func hasFirstPage(t *testing.T, path string) bool {
	f, err := os.Open(path)
	must(t, err)
	page, err := unix.Mmap(int(f.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	must(t, err)
	var state byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&state))); errno != 0 {
		t.Fatal(errno)
	}
	must(t, unix.Munmap(page))
	must(t, f.Close())
	return state&1 != 0
}

func TestPagesOutliveACloseButNotASave(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	file := twins{g.AddMount(gridtest.South, "--old-kernel"), g.Mount(gridtest.North)}.fresh(t).join("f")
	for _, letter := range []byte("abc") {
		save(t, file.there, filled(letter, 300_000))
		must(t, expect(hasFirstPage(t, file.here), false))
		for range 5 {
			got, err := os.ReadFile(file.here)
			must(t, err)
			must(t, expect(string(got) == filled(letter, 300_000), true))
			must(t, expect(hasFirstPage(t, file.here), true))
		}
	}
}
