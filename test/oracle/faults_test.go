package oracle

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/test/gridtest"
)

var (
	stretch  = flag.Int64("changes", 2000, "how many changes to wait for between the steps of a fault")
	eachSite = flag.Bool("each-site", false, "strike each site with each fault, and not the two in turn")
	wide     = flag.Bool("wide", false, "add mappings, the page cache, quotas and the trash to each fault's load")
)

var everywhere = []string{north, south}

func peer(site string) string { return map[string]string{north: south, south: north}[site] }

// TestThePromisesHoldForEveryKindOfClient strikes a site in mid-burst. Afterwards that
// site must have, alone, all that was confirmed. Each grid is busy, so they take turns.
func TestThePromisesHoldForEveryKindOfClient(t *testing.T) {
	gridtest.Long(t)
	for i, fault := range []struct {
		names []string
		flood bool
	}{
		{[]string{"site-wiped"}, true},
		{[]string{"one-site-returns"}, true},
		{[]string{"site-rolls-back"}, false},
		{[]string{"site-cut-off"}, false},
		{[]string{"link-cut-one-way"}, false},
		{[]string{"stale-site-returns"}, false},
		{[]string{"site-hangs"}, false},
		{[]string{"nodes-wiped"}, false},
		{[]string{"mount-hangs", "clients-die"}, false},
	} {
		for j, site := range everywhere {
			if i%2 != j && !*eachSite {
				continue
			}
			t.Run(strings.Join(fault.names, ",")+"/"+site, func(t *testing.T) {
				c := newChecker(t)
				if *wide {
					c.widen()
				}
				c.start()
				c.work()
				if fault.flood {
					c.flood()
				}
				for _, name := range fault.names {
					c.inflict(name, faults.Strike{Site: site, Length: 3 * time.Second}) // longer than a mount's leases
					c.work()
				}
				c.stop()
				c.awaitSafety()
				c.restoreTrash()
				c.Kill(peer(site), witness)
				c.readBack(site)
			})
		}
	}
}

// work waits for some more changes to be confirmed. Its limit is far below any goal of speed.
// It is there for a grid that a fault has left crawling, though each call ends.
func (c *checker) work() {
	c.t.Helper()
	goal := c.changes.Load() + *stretch
	gridtest.Eventually(c.t, "changes to be confirmed", func() error {
		if short := goal - c.changes.Load(); short > 0 {
			return fmt.Errorf("%d more are needed", short)
		}
		return nil
	})
}

// awaitSafety waits for what a script would: two sites, and no single-site files.
func (c *checker) awaitSafety() {
	c.t.Helper()
	gridtest.Eventually(c.t, "every file to be at both sites", func() error {
		if s := c.status(); s.Mode != "two-site" || s.SingleSiteFiles > 0 {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
}

// flood replaces the load with nothing but new files, as fast as they will go.
func (c *checker) flood() {
	c.stop()
	c.runScenarios(burst, burst, burst)
	c.work()
	began, before := time.Now(), c.changes.Load()
	c.work()
	c.t.Logf("%.0f files a second", float64(c.changes.Load()-before)/time.Since(began).Seconds())
}
