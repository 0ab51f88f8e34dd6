package repair

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// storesOf saves a file, and returns the stores that have it. No other may be of its size.
func (g *copyGrid) storesOf(name string, size int) (stores []string) {
	g.Save(name, noise(size))
	g.WaitForOneCopyAtEachSite()
	copies, err := g.Census()
	g.Must(err)
	for _, c := range copies {
		if c.Size == uint64(size) {
			stores = append(stores, c.Store.Name)
		}
	}
	return stores
}

func TestX977AStoreIsNotRemovedUnderADownloadThatIsFrozenAtItsSecondFile(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	store := g.storesOf("second", 8<<20)[0]
	first := "first"
	for i := 0; slices.Contains(g.storesOf(first, 1<<20+i), store); i++ {
		first = fmt.Sprint("first", i)
	}
	cat := g.Command("cat", "/"+first, "/second")
	output, err := cat.StdoutPipe()
	g.Must(err)
	g.Must(cat.Start())
	defer cat.Wait()
	defer cat.Process.Kill()
	_, err = io.CopyN(io.Discard, output, int64(len(g.Files[first]))+1)
	g.Must(err)
	g.Must(cat.Process.Signal(syscall.SIGSTOP))

	g.Run("node", "drain", store)
	removed := make(chan error, 1)
	go func() { _, err := g.Try("node", "remove", store); removed <- err }()
	select {
	case err := <-removed:
		t.Fatalf("the removal did not wait for the reader: %v", err)
	case <-time.After(4 * time.Second):
	}
	g.Must(cat.Process.Signal(syscall.SIGCONT))
	if rest, err := io.ReadAll(output); !bytes.Equal(rest, g.Files["second"][1:]) {
		t.Errorf("the reader got %d bytes more, and %v", len(rest), err)
	}
	g.Must(<-removed)
}
