package status

import (
	"maps"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// gatewaySilence is how long a gateway may go unheard before it counts as down.
const gatewaySilence = 4 * wire.GatewayBeat

var misfits = map[wire.PeerBuild_Fit]string{
	wire.PeerBuild_TOO_OLD:     "a build of twinfs that is too old",
	wire.PeerBuild_TOO_NEW:     "a build of twinfs that is too new",
	wire.PeerBuild_OTHER_ORDER: "a cluster.toml that has `sites` or the metadata servers in another order",
	wire.PeerBuild_OTHER_SEAL:  "a credential with another seal key",
}

// A caller is a node, or a credential that clients use.
type caller struct{ role, name string }

// lastCalls returns the latest that any server has seen of each caller.
func (s *survey) lastCalls() map[caller]*wire.PeerBuild {
	calls := map[caller]*wire.PeerBuild{}
	for _, answer := range s.answers {
		for _, peer := range answer.Peers {
			who := caller{peer.Role, peer.Name}
			if last := calls[who]; last == nil || peer.QuietNanos < last.QuietNanos {
				calls[who] = peer
			}
		}
	}
	for _, answer := range s.answers {
		// That it answers this build does not show that it agrees with the other servers.
		if who := (caller{"meta", answer.Server}); calls[who].GetFit() != wire.PeerBuild_OTHER_SEAL || answer.Serving || answer.ReadLease {
			calls[who] = &wire.PeerBuild{Build: answer.Build, QuietNanos: -1}
		}
	}
	return calls
}

// KeepsData reports whether the node is one of the grid's servers, and not a gateway or a relay.
func (n Node) KeepsData() bool { return n.Role != "gateway" && n.Role != config.RoleRelay }

// gateways and relays have no heartbeat but their calls to the metadata servers. A relay's site is its centre.
func (s *survey) gateways() (nodes []Node) {
	for _, w := range s.grid.AllGateways() {
		nodes = append(nodes, Node{Name: w.Name, Site: w.Site, Role: "gateway", State: Down})
	}
	for _, r := range s.grid.Relays {
		nodes = append(nodes, Node{Name: r.Name, Site: r.Centre, Role: config.RoleRelay, State: Down})
	}
	calls := s.lastCalls()
	for i := range nodes {
		n := &nodes[i]
		switch call := calls[caller{n.Role, n.Name}]; {
		case len(s.answers) == 0:
			n.State = Unknown
		case call != nil && call.Fit == wire.PeerBuild_COMPATIBLE && time.Duration(call.QuietNanos) < gatewaySilence:
			n.State = Up
		}
	}
	return nodes
}

// addBuilds notes each node's version, or that it has been refused for it.
func (s *survey) addBuilds(r *Report) {
	r.OldestProtocol, r.OldPeers = int(s.best.OldestProtocol), s.best.OldPeers
	calls := s.lastCalls()
	for i, n := range r.Nodes {
		call := calls[caller{n.Role, n.Name}]
		r.Nodes[i].Version = call.GetBuild()
		if call.GetFit() != wire.PeerBuild_COMPATIBLE || call == nil && s.incompatible[n.Name] != nil {
			r.Nodes[i].State = Incompatible
		}
	}
}

// explainIncompatibility is for when no server that can be reached works with this build.
func (s *survey) explainIncompatibility(r *Report) {
	r.Summary = "This build of twinfs cannot work with the grid's, so the grid's state is not known."
	r.why("%v.", s.incompatible[slices.Min(slices.Collect(maps.Keys(s.incompatible)))])
	r.todo("Run `twinfs status` with the servers' build. `twinfs version` shows which protocols a build speaks.")
}

func (s *survey) explainBuilds(r *Report) {
	refused := map[wire.PeerBuild_Fit][]string{}
	for who, call := range s.lastCalls() {
		switch {
		case call.Fit == wire.PeerBuild_COMPATIBLE:
		case slices.Contains(r.names(who.role, "", Incompatible), who.name):
			refused[call.Fit] = append(refused[call.Fit], who.name)
		default:
			refused[call.Fit] = append(refused[call.Fit], who.role+"/"+who.name)
		}
	}
	for _, fit := range slices.Sorted(maps.Keys(refused)) {
		r.why("%s being refused, for %s.", are(slices.Sorted(slices.Values(refused[fit]))), misfits[fit])
	}
	if len(refused[wire.PeerBuild_OTHER_ORDER])+len(refused[wire.PeerBuild_OTHER_SEAL]) > 0 {
		r.Summary += " Some nodes or clients are refused for their settings."
		r.todo("Give every machine the grid's own cluster.toml. `twinfs credential seal-key` names any node whose credential must be renewed.")
	}
	if len(refused[wire.PeerBuild_TOO_OLD])+len(refused[wire.PeerBuild_TOO_NEW]) > 0 {
		r.Summary += " Some nodes or clients are refused for their builds."
		r.todo("Start what is refused again, with %s's build: %s.", s.best.Server, s.best.Build)
	}
}

func explainGateways(r *Report) {
	if down := r.names("gateway", "", Down); len(down) > 0 {
		r.why("%s down or out of reach.", are(down))
		r.todo("Start %s again. Mounts and commands need no gateway.", human.List(down))
	}
	if down := r.names(config.RoleRelay, "", Down); len(down) > 0 {
		r.why("%s down or out of reach.", are(down))
		r.todo("Start %s again. A centre's machines that have no route out need one of its relays.", human.List(down))
	}
}

// versions says which builds the nodes run, with a line for each build.
func (r *Report) versions() (lines []string) {
	counts := map[string]int{}
	for _, n := range r.Nodes {
		if n.Version != "" {
			counts[n.Version]++
		}
	}
	for _, version := range slices.Sorted(maps.Keys(counts)) {
		lines = append(lines, version+" on "+human.Count(counts[version], "node"))
	}
	return lines
}
