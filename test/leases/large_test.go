package leases

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/namespace"
)

// A mount comes to such a directory afresh, or again after every failover.
func TestAMountLearnsWhichNamesAreFreeInALargeDirectory(t *testing.T) {
	g := start(t)
	const writers, each = 64, namespace.MaxPage/64 + 2 // more than one page of a listing
	old := func(mount string, writer, n int) string { return fmt.Sprint(mount, "/old-", writer, "-", n) }
	var filling sync.WaitGroup
	for writer := range writers {
		filling.Go(func() {
			for n := range each {
				if err := os.WriteFile(old(g.north, writer, n), []byte("old"), 0o644); err != nil {
					t.Error(err)
				}
			}
		})
	}
	filling.Wait()

	made := 0
	g.warm(func() {
		made++
		g.save(fmt.Sprint(g.south, "/new-", made), "new")
	})
	for writer := range writers {
		for n := range each {
			_, err := os.Stat(old(g.south, writer, n))
			g.must(err)
		}
	}
	g.save(g.north+"/late", "late")
	g.reads(g.south+"/late", "late")
}
