package faults

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

func (n *Injector) anyVoter() string { return n.pick(n.anyMeta(), n.anyMeta(), n.anyMeta(), witness) }

func (n *Injector) anyDiskFault() faultfs.Fault {
	faults := []faultfs.Fault{faultfs.Fail, faultfs.Fail, faultfs.ReadOnly, faultfs.ReadOnly, faultfs.Hang}
	return faults[n.random.IntN(len(faults))]
}

func (n *Injector) breakDisk(fault faultfs.Fault, targets ...string) {
	n.Step(fmt.Sprint("disk ", fault, " ", strings.Join(targets, " ")), func() error { return n.cluster.BreakDisk(n.ctx, fault, targets...) })
}

func (n *Injector) fillDisk(leave int64, targets ...string) {
	n.Step(fmt.Sprint("disk fill ", strings.Join(targets, " "), " --leave ", leave), func() error { return n.cluster.FillDisk(n.ctx, leave, targets...) })
}

// goesOnWithout expects two-site saves, and a status that blames a node's disk.
func (n *Injector) goesOnWithout(node string) {
	n.goesOn(status.TwoSite)
	n.awaitStatus("word of "+node+"'s disk", func(r *status.Report) bool {
		return slices.ContainsFunc(r.Nodes, func(each status.Node) bool { return each.Name == node && each.Disk != nil })
	})
	n.goesOn(status.TwoSite)
}

func storeDiskBreaks(n *Injector) {
	store := n.anyStore()
	n.breakDisk(n.anyDiskFault(), store)
	n.goesOnWithout(store)
}

// voterDiskFills leaves either nothing, or a little that the server has to do without.
func voterDiskFills(n *Injector) {
	voter, leave := n.anyVoter(), int64(0)
	if n.chance(0.5) && voter != witness {
		leave = 100 << 20
	}
	n.fillDisk(leave, voter)
	n.goesOnWithout(voter)
}

// voterDiskRots flips bits under a running voter, which then meets them as it restarts.
func voterDiskRots(n *Injector) {
	voter := n.anyVoter()
	// The files differ from run to run, so their draws must not come from the seed's stream.
	random := rand.New(rand.NewPCG(n.random.Uint64(), 0))
	n.Step("disk rot "+voter, func() error {
		for range 4 {
			file, offset, err := n.cluster.RotBit(n.ctx, voter, random)
			if err == nil { // else the voter has just deleted the file
				fmt.Fprintf(n.out, "%s       %s at %d\n", clock(n.workload.Now()), file, offset)
			}
			if strings.HasPrefix(file, config.StampFile) {
				break // with both of its stamps gone, a disk waits for an operator
			}
		}
		return nil
	})
	n.goesOn(status.TwoSite)
	n.restart(voter)
	n.goesOn(status.TwoSite)
}

// swapAndBack has a node run for a while on its spare disk, which is empty or old, and
// then gives it back its own.
func (n *Injector) swapAndBack(node string) {
	for range 2 {
		n.Step("disk swap "+node, func() error { return n.cluster.SwapDisk(n.ctx, node) })
		n.Do(lab.Start, node)
		n.goesOn(status.TwoSite)
	}
}

// metadataFills leaves a site, or both, with no metadata server that has room.
func metadataFills(n *Injector) {
	servers := n.nodes(config.RoleMeta, n.anySite())
	if n.chance(0.5) {
		servers = slices.Concat(n.nodes(config.RoleMeta, n.home), n.nodes(config.RoleMeta, n.away))
	}
	// The workers can make nothing meanwhile, so they soon have nothing left to delete.
	name := fmt.Sprint("to-delete-", n.workload.Now(), "-")
	eachFolder := func(do func(*adapter.Client, string) error) func() error {
		return func() (err error) {
			for _, c := range n.clients {
				for i := range 5 {
					err = errors.Join(err, do(c, fmt.Sprint(name, c.Name, i)))
				}
			}
			return err
		}
	}
	n.Step("make folders", eachFolder(n.mkdir))
	n.fillDisk(100<<20, servers...)
	n.awaitCalls(NoSpace, n.home, n.away)
	n.awaitStatus("word that saves fail", func(r *status.Report) bool {
		return r.Mode == status.TwoSite && strings.HasPrefix(r.Summary, "Saves fail")
	})
	n.Step("delete them", eachFolder((*adapter.Client).Rmdir))
}

// mkdir makes a folder. A mount that lost changes in an earlier fault refuses their user's until an fsync has
// reported that. Its worker is that user, and may not have heard yet.
func (n *Injector) mkdir(c *adapter.Client, name string) error {
	heard := c.LossesHeard.Load()
	err := c.Mkdir(name)
	if !c.WritesBehind || !errors.Is(err, syscall.EIO) {
		return err
	}
	n.Await("the report of a loss", func() error {
		if c.LossesHeard.Load() == heard {
			return err
		}
		return nil
	})
	return cmp.Or(n.err, c.Mkdir(name))
}

func siteDisksFail(n *Injector) {
	site := n.anySite()
	n.breakDisk(faultfs.Fail, site)
	n.awaitMode(status.SingleSite)
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
}

// diskStorm piles disks' faults on one another, and on restarts. It destroys no data, so
// nothing may be lost.
func diskStorm(n *Injector) {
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

// nodesAreWiped takes one node of each kind in turn.
func nodesAreWiped(n *Injector) {
	site := n.anySite()
	for _, node := range []string{n.nodes(config.RoleMeta, site)[0], n.nodes(config.RoleStore, site)[0], witness} {
		n.during(Window{BothSites: true}, func() {
			n.Do(lab.Wipe, node)
			n.goesOn(status.TwoSite)
		})
		n.Do(lab.Start, node)
	}
}

func siteIsWiped(n *Injector) {
	site := n.anySite()
	n.Do(lab.Wipe, site)
	n.during(Window{Down: site, Complete: n.other(site)}, func() { n.goesOn(status.SingleSite) })
}

// siteRollsBack puts back, and starts at once, disks from before an outage that the site
// has since made up for.
func siteRollsBack(n *Injector) {
	site := n.anySite()
	n.Do(lab.Kill, site)
	n.saveDisk(site)
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
	n.Mend()
	n.during(Window{BothSites: true}, func() { n.goesOn(status.TwoSite) })
	n.rollBack(site)
}
