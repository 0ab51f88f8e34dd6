package transport

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// agent begins the user-agent of every call. The dialer's build follows.
	agent    = "twinfs/"
	maxBuild = 64 // bytes
	// refusalLasts is how long a refusal is remembered. Even an idle client redials sooner.
	refusalLasts = 20 * time.Second
	// maxRefusedClients bounds the table. Its other entries are nodes, and so bounded already.
	maxRefusedClients = 32
)

// peers is what a server has lately seen of the builds that call it: those of all nodes,
// and those of the clients that it had to refuse.
type peers struct {
	speaks versions

	mu      sync.Mutex
	nodes   map[string]peerVersion // by holder
	clients map[string]peerVersion
	open    map[Connected]int // how many connections
}

// Connected is a peer that has a connection open.
type Connected struct {
	Role        auth.Role
	Name        string
	OldProtocol bool
}

type peerVersion struct {
	identity auth.Identity
	build    string
	choice   string // of its handshake
	at       time.Time
}

func newPeers(speaks versions) *peers {
	return &peers{speaks: speaks, nodes: map[string]peerVersion{}, clients: map[string]peerVersion{}, open: map[Connected]int{}}
}

func isNode(id auth.Identity) bool {
	return id.Role.Server() || id.Role == auth.RoleGateway || id.Role == auth.RoleRelay
}

// relayCalls are all that a relay's credential may make. A relay stands at a centre, outside the grid's own machines.
var relayCalls = []string{
	pingMethod, wire.StoreDirectory_List_FullMethodName, wire.StoreDirectory_Maps_FullMethodName, wire.StoreDirectory_Admits_FullMethodName, wire.Blocks_Admit_FullMethodName, wire.Blocks_Fetch_FullMethodName,
}

func (s peerVersion) refused() bool { return versionIn(s.choice) == 0 }

func (s peerVersion) forgotten() bool { return s.refused() && time.Since(s.at) > refusalLasts }

func (p *peers) note(s peerVersion) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if isNode(s.identity) {
		p.nodes[s.identity.Holder()] = s
		return
	}
	maps.DeleteFunc(p.clients, func(_ string, old peerVersion) bool { return old.forgotten() })
	if _, known := p.clients[s.identity.Holder()]; known || len(p.clients) < maxRefusedClients {
		p.clients[s.identity.Holder()] = s
	}
}

// noteHandshake records a peer with which no version could be agreed.
func (p *peers) noteHandshake(info peerInfo) {
	if versionIn(info.choice) == 0 {
		p.note(peerVersion{identity: info.identity, choice: info.choice, at: time.Now()})
		audit.Refusal(info.identity.Holder(), func() string { return "connect" }, ErrIncompatible)
	}
}

// connect counts a connection until leave is called, if it is a node's or speaks the old protocol.
func (p *peers) connect(info peerInfo) (leave func()) {
	id := info.identity
	if versionIn(info.choice) == 0 || !isNode(id) && !id.OldProtocol {
		return func() {}
	}
	count := func(change int) {
		p.mu.Lock()
		defer p.mu.Unlock()
		who := Connected{id.Role, id.Name, id.OldProtocol}
		if p.open[who] += change; p.open[who] == 0 {
			delete(p.open, who)
		}
	}
	count(1)
	return func() { count(-1) }
}

// Connected returns the nodes that are connected to the server, and the clients that are with the old protocol.
func (s *Server) Connected() []Connected {
	s.peers.mu.Lock()
	defer s.peers.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.peers.open), func(a, b Connected) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
	})
}

// admitCall is a tap.ServerInHandle. Only a build from before versions makes a call without
// having agreed on one. Of all errors, it shows the text of only this code to its user.
func (p *peers) admitCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	from, _ := peer.FromContext(ctx)
	info := from.AuthInfo.(peerInfo)
	seen := peerVersion{identity: info.identity, choice: info.choice, at: time.Now()}
	if seen.refused() {
		p.note(seen)
		return ctx, status.Errorf(codes.PermissionDenied, "%v: the grid runs a newer twinfs, %s with %v; upgrade this machine",
			ErrIncompatible, Build(), p.speaks)
	}
	if info.identity.Role == auth.RoleRelay && !slices.Contains(relayCalls, call.FullMethodName) {
		return ctx, status.Errorf(codes.PermissionDenied, "%s may only list the stores and fetch encrypted blocks", info.identity.Holder())
	}
	if isNode(info.identity) {
		seen.build = buildIn(strings.Join(call.Header["user-agent"], " "))
		p.note(seen)
	}
	return admitCall(ctx, call)
}

// buildIn returns the build that a user-agent names, fit for printing.
func buildIn(userAgent string) string {
	first, _, _ := strings.Cut(userAgent, " ")
	build, ok := strings.CutPrefix(first, agent)
	if !ok || len(build) > maxBuild || strings.ContainsFunc(build, func(r rune) bool { return r < '!' || r > '~' }) {
		return ""
	}
	return build
}

// Peers returns the nodes that have called since the server started, and the clients that
// it has lately refused for their builds.
func (s *Server) Peers() (seen []*wire.PeerBuild) {
	p := s.peers
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, one := range slices.Concat(slices.Collect(maps.Values(p.nodes)), slices.Collect(maps.Values(p.clients))) {
		if one.forgotten() {
			continue
		}
		build := &wire.PeerBuild{Role: string(one.identity.Role), Name: one.identity.Name, Build: one.build, QuietNanos: int64(time.Since(one.at))}
		switch {
		case one.choice == serverIsOlder:
			build.Fit = wire.PeerBuild_TOO_NEW
		case one.choice == orderDiffers:
			build.Fit = wire.PeerBuild_OTHER_ORDER
		case one.choice == sealDiffers:
			build.Fit = wire.PeerBuild_OTHER_SEAL
		case one.refused():
			build.Fit = wire.PeerBuild_TOO_OLD
		}
		seen = append(seen, build)
	}
	slices.SortFunc(seen, func(a, b *wire.PeerBuild) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
	})
	return seen
}
