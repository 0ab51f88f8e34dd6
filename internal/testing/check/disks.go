package check

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

func (n *nemesis) anyVoter() string { return n.pick(n.anyMeta(), n.anyMeta(), n.anyMeta(), witness) }

func (n *nemesis) anyDiskFault() faultfs.Fault {
	faults := []faultfs.Fault{faultfs.Fail, faultfs.Fail, faultfs.ReadOnly, faultfs.ReadOnly, faultfs.Hang}
	return faults[n.random.IntN(len(faults))]
}

func (n *nemesis) breakDisk(fault faultfs.Fault, targets ...string) {
	n.step(fmt.Sprint("disk ", fault, " ", strings.Join(targets, " ")), func() error { return n.lab.BreakDisk(n.ctx, fault, targets...) })
}

func (n *nemesis) fillDisk(leave int64, targets ...string) {
	n.step(fmt.Sprint("disk fill ", strings.Join(targets, " "), " --leave ", leave), func() error { return n.lab.FillDisk(n.ctx, leave, targets...) })
}

// goesOnWithout expects two-site saves, and a status that blames a node's disk.
func (n *nemesis) goesOnWithout(node string) {
	n.goesOn(status.TwoSite)
	n.awaitStatus("word of "+node+"'s disk", func(r *status.Report) bool {
		return slices.ContainsFunc(r.Nodes, func(each status.Node) bool { return each.Name == node && each.Disk != nil })
	})
	n.goesOn(status.TwoSite)
}

func storeDiskBreaks(n *nemesis) {
	store := n.anyStore()
	n.breakDisk(n.anyDiskFault(), store)
	n.goesOnWithout(store)
}

// voterDiskFills leaves either nothing, or a little that the server has to do without.
func voterDiskFills(n *nemesis) {
	voter, leave := n.anyVoter(), int64(0)
	if n.chance(0.5) && voter != witness {
		leave = 100 << 20
	}
	n.fillDisk(leave, voter)
	n.goesOnWithout(voter)
}

// voterDiskRots flips bits under a running voter, which then meets them as it restarts.
func voterDiskRots(n *nemesis) {
	voter, _ := n.grid.Node(n.anyVoter())
	// The files differ from run to run, so their draws must not come from the seed's stream.
	random := rand.New(rand.NewPCG(n.random.Uint64(), 0))
	n.step("disk rot "+voter.Name, func() error {
		for range 4 {
			file, offset, err := lab.Rot(voter.Data, "", lab.Anywhere, random)
			if err == nil { // else the voter has just deleted the file
				fmt.Fprintf(n.out, "%s       %s at %d\n", clock(n.recorder.now()), file, offset)
			}
			if strings.HasPrefix(file, config.StampFile) {
				break // with both of its stamps gone, a disk waits for an operator
			}
		}
		return nil
	})
	n.goesOn(status.TwoSite)
	n.restart(voter.Name)
	n.goesOn(status.TwoSite)
}

// swapAndBack has a node run for a while on its spare disk, which is empty or old, and
// then gives it back its own.
func (n *nemesis) swapAndBack(node string) {
	for range 2 {
		n.step("disk swap "+node, func() error { return n.lab.SwapDisk(n.ctx, node) })
		n.do(lab.Start, node)
		n.goesOn(status.TwoSite)
	}
}

// metadataFills leaves a site, or both, with no metadata server that has room.
func metadataFills(n *nemesis) {
	servers := n.nodes(config.RoleMeta, n.anySite())
	if n.chance(0.5) {
		servers = slices.Concat(n.nodes(config.RoleMeta, n.home), n.nodes(config.RoleMeta, n.away))
	}
	// The workers can make nothing meanwhile, so they soon have nothing left to delete.
	name := fmt.Sprint("to-delete-", n.recorder.now(), "-")
	eachFront := func(do func(*Front, string) error) func() error {
		return func() (err error) {
			for _, front := range n.fronts {
				for i := range 5 {
					err = errors.Join(err, do(front, fmt.Sprint(name, front.name, i)))
				}
			}
			return err
		}
	}
	n.step("make folders", eachFront(func(f *Front, name string) error { return f.mkdir(name) }))
	n.fillDisk(100<<20, servers...)
	n.awaitCalls("ENOSPC", func(c *Call) bool { return c.Errno == "ENOSPC" }, n.home, n.away)
	n.awaitStatus("word that saves fail", func(r *status.Report) bool {
		return r.Mode == status.TwoSite && strings.HasPrefix(r.Summary, "Saves fail")
	})
	n.step("delete them", eachFront(func(f *Front, name string) error { return f.remove(name, true) }))
}

func siteDisksFail(n *nemesis) {
	site := n.anySite()
	n.breakDisk(faultfs.Fail, site)
	n.awaitMode(status.SingleSite)
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
}

// diskStorm piles disks' faults on one another, and on restarts. It destroys no data, so
// nothing may be lost.
func diskStorm(n *nemesis) {
	for range 8 + n.random.IntN(8) {
		target := n.pick(n.anyMeta(), n.anyMeta(), n.anyStore(), n.anySite(), witness)
		switch dice := n.random.IntN(10); {
		case dice < 4:
			n.breakDisk(n.anyDiskFault(), target)
		case dice < 6:
			n.fillDisk(n.random.Int64N(4<<20), target)
		case dice < 7:
			n.breakDisk(faultfs.None, target) // a node cannot start on a disk that hangs
			n.restart(target)
		default:
			n.breakDisk(faultfs.None, n.home, n.away, witness)
		}
		n.wait(0, 2500*time.Millisecond)
	}
}
