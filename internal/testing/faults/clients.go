package faults

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

func names(clients []*adapter.Client) (all []string) {
	for _, c := range clients {
		all = append(all, c.Name)
	}
	return all
}

// clientsWhere picks among the clients that can be killed. A grid need not have any.
func (n *Injector) clientsWhere(chosen func(*adapter.Client) bool) []*adapter.Client {
	return slices.DeleteFunc(slices.Clone(n.killable), func(c *adapter.Client) bool { return !chosen(c) })
}

// mount returns a site's mount, and the one that writes behind if it has that too.
func (n *Injector) mount(site string) []*adapter.Client {
	return n.clientsWhere(func(c *adapter.Client) bool { return c.Site == site && c.Kind == adapter.KindMount })
}

func (n *Injector) mountAndGateway(site string) []*adapter.Client {
	return n.clientsWhere(func(c *adapter.Client) bool { return c.Site == site })
}

func (n *Injector) pauseClients(clients []*adapter.Client) {
	if len(clients) > 0 {
		n.episode.Hung = slices.Concat(n.episode.Hung, names(clients))
		n.workload.Episode(n.episode)
		n.Do(lab.Pause, names(clients)...)
	}
}

func (n *Injector) pauseSitesClients(site string) { n.pauseClients(n.mountAndGateway(site)) }

// killClients kills some clients, and any servers at the same instant.
func (n *Injector) killClients(clients []*adapter.Client, servers ...string) {
	if n.err != nil || len(clients)+len(servers) == 0 {
		return
	}
	n.episode.Killed = slices.Concat(n.episode.Killed, names(clients))
	n.workload.Episode(n.episode)
	adapter.Kill(clients, func() { n.Do(lab.Kill, slices.Concat(names(clients), servers)...) })
}

// restartClients starts those that are dead.
func (n *Injector) restartClients(clients []*adapter.Client) {
	for _, c := range clients {
		if c.Dead() {
			n.Step("start "+c.Name, func() error {
				return c.Restart(func() error { return n.cluster.Do(n.ctx, lab.Start, c.Name) })
			})
		}
	}
}

// mountHangs outlasts a mount's leases, at times with a failover that it misses.
func mountHangs(n *Injector) {
	n.pauseClients(n.mount(n.anySite()))
	if n.chance(0.5) {
		n.Do(lab.Kill, n.primary)
	}
	if n.strike.Length > 0 {
		n.sleep(n.strike.Length)
	} else {
		n.wait(time.Second, 5*time.Second)
	}
}

// mountDies kills a mount with saves in flight and locks held, at times in a failover.
func mountDies(n *Injector) {
	mount := n.mount(n.anySite())
	if n.chance(0.5) {
		n.Do(lab.Kill, n.primary)
		n.linger()
	}
	n.killClients(mount)
	n.awaitSaves(n.home, n.away)
	n.linger()
}

func clientsDie(n *Injector) {
	n.killClients(n.mountAndGateway(n.anySite()))
	n.awaitSaves(n.home, n.away)
}

// oneSiteReturns kills every server, mount and gateway at once. One site comes back first.
func oneSiteReturns(n *Injector) {
	site := n.anySite()
	n.killClients(n.killable, n.home, n.away, witness)
	n.episode.Synced = n.workload.Now()
	n.during(Window{ReadOnly: true, Complete: site}, func() {
		n.Do(lab.Start, site)
		n.restartClients(n.clientsWhere(func(c *adapter.Client) bool { return c.Site == site }))
		n.awaitReadOnly(site)
	})
}
