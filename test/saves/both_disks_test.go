package saves

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Writers at both sites are in mid-save when every process dies. Each file whose
// close had returned must then be whole on each site's disks, with no help from
// the other site's or the witness's.
func TestEverySavedFileIsOnEachSitesOwnDisks(t *testing.T) {
	t.Parallel()
	const writersPerSite, enough = 4, 150
	g := gridtest.Start(t)
	sites := []string{gridtest.North, gridtest.South}

	var saved sync.Map // name to size
	var count atomic.Int64
	var killing atomic.Bool
	var writers sync.WaitGroup
	for w := range 2 * writersPerSite {
		writers.Go(func() {
			for i := 0; ; i++ {
				name, size := fmt.Sprintf("w%d-%d", w, i), gridtest.SampleSizes[(w+i)%len(gridtest.SampleSizes)]
				if err := os.WriteFile(filepath.Join(g.Mount(sites[w%2]), name), gridtest.ContentsOf(name, size), 0o600); err != nil {
					if !killing.Load() {
						t.Error(err)
					}
					return
				}
				saved.Store(name, size)
				count.Add(1)
			}
		})
	}
	killAll := sync.OnceFunc(func() {
		killing.Store(true)
		g.Kill(gridtest.North, gridtest.South, gridtest.Witness, "northgate-mount", "southmere-mount")
		writers.Wait()
	})
	defer killAll()
	gridtest.Eventually(t, "enough saves", func() error {
		if n := count.Load(); n < enough {
			return fmt.Errorf("%d files are saved", n)
		}
		return nil
	})
	killAll()

	for _, site := range sites {
		g.Start(site)
		c := g.Client(site)
		gridtest.Eventually(t, site+" to answer alone", func() error {
			_, err := c.Stat(t.Context(), "/")
			return err
		})
		saved.Range(func(key, value any) bool {
			name, size := key.(string), value.(int)
			info, err := c.Stat(t.Context(), name)
			if err != nil || info.Size() != int64(size) || info.Mode() != 0o600 {
				t.Errorf("%s has lost the metadata of %s: %v, %v", site, name, info, err)
			} else if data, err := c.ReadFile(t.Context(), name); err != nil || !bytes.Equal(data, gridtest.ContentsOf(name, size)) {
				t.Errorf("%s has lost the contents of %s: %v", site, name, err)
			}
			return true
		})
		g.Wipe(site)
	}
}
