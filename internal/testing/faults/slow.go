package faults

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

// slownesses are ways for a machine to be slow, none of which makes it seem dead.
var slownesses = []lab.Slowness{
	{Disk: faultfs.Speed{Rate: 4 << 20}},
	{Disk: faultfs.Speed{Sync: 100 * time.Millisecond, Seek: 20 * time.Millisecond}},
	{Stolen: 0.6},
	{Path: link.Conditions{RTT: 60 * time.Millisecond, Mbit: 100}},
}

func (n *Injector) anySlowness() lab.Slowness { return slownesses[n.random.IntN(len(slownesses))] }

func (n *Injector) slow(s lab.Slowness, targets ...string) {
	n.hasSlowed = true
	n.Step(fmt.Sprint("slow ", strings.Join(targets, " "), " to ", s), func() error { return n.cluster.Slow(n.ctx, s, targets...) })
}

func (n *Injector) slowDisk(delay time.Duration, targets ...string) {
	n.slow(lab.Slowness{Disk: faultfs.Speed{Sync: delay}}, targets...)
}

// storesSlow slows one store, and then one at each site as well. Slow stores never move the lease.
func storesSlow(n *Injector) {
	n.slow(n.anySlowness(), n.anyStore())
	n.goesOn(status.TwoSite)
	for _, site := range n.grid.Sites {
		n.slow(n.anySlowness(), n.pick(n.nodes(config.RoleStore, site)...))
	}
	n.outlastLeases()
	n.goesOn(status.TwoSite)
	n.noFailover()
}

// metaSlows may cost the server its place, but never its site's.
func metaSlows(n *Injector) {
	meta := n.anyMeta()
	n.slow(n.anySlowness(), meta)
	n.wait(2*time.Second, 10*time.Second)
	n.goesOn(status.TwoSite)
	n.slow(lab.Slowness{}, meta)
	n.restart(meta) // as in metaLimps
}

// metaStarves needs the other servers' machines to be quiet, which a lab cannot promise.
func metaStarves(n *Injector) {
	const leftOutWithin = 20 * time.Second
	metas := slices.Concat(n.nodes(config.RoleMeta, n.home), n.nodes(config.RoleMeta, n.away))
	for _, meta := range metas { // so that none remembers an earlier hand-over
		n.restart(meta)
		n.sleep(n.settle)
		n.AwaitHealth()
	}
	meta, began := n.anyMeta(), time.Now()
	n.slow(lab.Slowness{Stolen: 0.6}, meta)
	n.awaitStatus("a quieter server to lead, or "+meta+" to be left out", func(r *status.Report) bool {
		leftOut := slices.ContainsFunc(r.Nodes, func(s status.Node) bool { return s.Name == meta && s.State == status.Slow })
		return r.Mode == status.TwoSite && (leftOut || meta == n.primary && r.Primary != meta)
	})
	if n.err == nil && time.Since(began) > leftOutWithin {
		n.workload.Failed(fmt.Sprintf("%s set the pace for %v", meta, time.Since(began)))
	}
	n.wait(0, 10*time.Second)
	n.goesOn(status.TwoSite)
	n.slow(lab.Slowness{}, meta)
	n.restart(meta)
}
