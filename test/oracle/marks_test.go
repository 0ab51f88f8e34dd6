package oracle

import (
	"fmt"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// With no other load, marks and counts must be exact as soon as a close returns.
func TestMarksAndCountsAreRightStraightAfterAClose(t *testing.T) {
	gridtest.Long(t)
	for _, site := range everywhere {
		t.Run(site+" is lost", func(t *testing.T) {
			c := newChecker(t)
			saved := map[string]version{}
			wantMark := func(path, mark string) {
				d := pick(c.clients)
				if a, _ := c.expect(d, path, "as saved", saved[path]); a.mark() != mark {
					c.violation("%s says that %s is at %q, not %q", d.Name, path, a.Sites, mark)
				}
			}
			saveAll := func(prefix, mark string, countEach int) {
				count := 0
				for _, d := range c.clients {
					for _, size := range []int{16, 4096, 200 << 10} {
						path, v := fmt.Sprint(prefix, d.Name, size), versionOfSize(size)
						c.change(d, "saving "+path, nil, func() error { return d.Put(path, v.bytes(), false) })
						saved[path], count = v, count+countEach
						wantMark(path, mark)
						if s := c.status(); s.SingleSiteFiles != count {
							c.violation("after %s, the status counts %d single-site files, not %d", path, s.SingleSiteFiles, count)
						}
					}
				}
			}
			saveAll("before-", bothSites, 0)
			c.strike(site + " is killed")
			c.Kill(site)
			saveAll("during-", peer(site), 1)
			c.Start(site)
			c.awaitSafety()
			for path := range saved {
				wantMark(path, bothSites)
			}
			saveAll("after-", bothSites, 0)
		})
	}
}

// A script may take a site away as soon as the status says that all is safe.
func TestTheStatusDoesNotCallAWipedSiteSafe(t *testing.T) {
	gridtest.Long(t)
	for _, site := range everywhere {
		t.Run(site, func(t *testing.T) {
			c := newChecker(t)
			c.start()
			c.work()
			c.stop()
			c.awaitSafety()
			c.strike(site + " is wiped, and started at once")
			c.Wipe(site)
			c.Start(site)
			c.awaitSafety()
			c.Kill(peer(site), witness)
			c.readBack(site)
		})
	}
}

func TestTheStatusDoesNotCallAWipedStoreSound(t *testing.T) {
	gridtest.Long(t)
	c := newChecker(t)
	c.start()
	c.work()
	c.stop()
	for _, store := range []string{"-store1", "-store2", "-store3"} {
		c.strike(south + store + " is wiped, and started at once")
		c.Wipe(south + store)
		c.Start(south + store)
		c.WaitHealthy()
	}
	c.Kill(north, witness)
	c.readBack(south)
}
