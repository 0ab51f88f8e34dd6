package outside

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
			e := newExam(t)
			saved := map[string]version{}
			wantMark := func(path, mark string) {
				d := pick(e.doors)
				if a, _ := e.expect(d, path, "as saved", saved[path]); a.Sites != mark {
					e.violation("%s says that %s is at %q, not %q", d.name, path, a.Sites, mark)
				}
			}
			saveAll := func(prefix, mark string, countEach int) {
				count := 0
				for _, d := range e.doors {
					for _, size := range []int{16, 4096, 200 << 10} {
						path, v := fmt.Sprint(prefix, d.name, size), versionOfSize(size)
						e.change(d, "saving "+path, nil, func() error { return d.Save(path, v.bytes(), false) })
						saved[path], count = v, count+countEach
						wantMark(path, mark)
						if s := e.status(); s.SingleSiteFiles != count {
							e.violation("after %s, the status counts %d single-site files, not %d", path, s.SingleSiteFiles, count)
						}
					}
				}
			}
			saveAll("before-", bothSites, 0)
			e.strike(site + " is killed")
			e.Kill(site)
			saveAll("during-", peer(site), 1)
			e.Start(site)
			e.awaitSafety()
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
			e := newExam(t)
			e.start()
			e.work()
			e.stop()
			e.awaitSafety()
			e.strike(site + " is wiped, and started at once")
			e.Wipe(site)
			e.Start(site)
			e.awaitSafety()
			e.Kill(peer(site), witness)
			e.readBack(site)
		})
	}
}

func TestTheStatusDoesNotCallAWipedStoreSound(t *testing.T) {
	gridtest.Long(t)
	e := newExam(t)
	e.start()
	e.work()
	e.stop()
	for _, store := range []string{"-store1", "-store2", "-store3"} {
		e.strike(south + store + " is wiped, and started at once")
		e.Wipe(south + store)
		e.Start(south + store)
		e.WaitHealthy()
	}
	e.Kill(north, witness)
	e.readBack(south)
}
