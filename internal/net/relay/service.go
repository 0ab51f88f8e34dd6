package relay

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Service forwards connections. Set its exported fields, and register it with its Server.
type Service struct {
	Server *transport.Server // whose room for clients the onward connections share
	Dialer *transport.Dialer
	// Serves reports whether connections may be forwarded to one of the grid's nodes just now.
	Serves func(config.Node) bool
	// Find, if set, looks up nodes in place of the Dialer's configuration.
	Find func(name string) (config.Node, bool)

	bytes atomic.Uint64
	mu    sync.Mutex
	open  map[route]uint32
}

type route struct{ account, to string }

// Forward implements wire.ForwarderServer.
func (r *Service) Forward(s wire.Forwarder_ForwardServer) error { return transport.Error(r.forward(s)) }

func (r *Service) forward(s wire.Forwarder_ForwardServer) error {
	ctx := s.Context()
	peer := transport.Peer(ctx)
	refusal := wire.Errorf(wire.Unauthorized, "such connections are forwarded only for clients, and not for %s", peer.Holder())
	// A guest at a centre may have no other way to show a token.
	isCentresGuest := peer.Role == auth.RoleGuest && r.Dialer.Cred.Identity().Role == auth.RoleRelay
	if peer.Role.OnlyRedeems() && !isCentresGuest || peer.Role.Server() && r.Dialer.Cred.Identity().Role != auth.RoleMeta {
		return refusal
	}
	first, err := s.Recv()
	if err != nil {
		return err
	}
	find := r.Dialer.Grid.Node
	if r.Find != nil {
		find = r.Find
	}
	to, known := find(first.To)
	switch relay := r.Dialer.Cred.Identity().Name; {
	case !known:
		return wire.Errorf(wire.Unauthorized, "%s does not forward to %.64q, which is no node of the grid", relay, first.To)
	case isCentresGuest && to.Role != config.RoleMeta:
		return refusal
	case peer.Role.Server() && peer.Role != auth.RoleStore && to.Role != config.RoleStore:
		return refusal // voters judge one another by what they can reach, so a detour would hide a fault from them
	case !r.Serves(to):
		return wire.Errorf(wire.Unreachable, "%s does not forward to %s just now", relay, to.Name)
	}
	release, err := r.Server.ReserveDescriptor(peer)
	if err != nil {
		return err
	}
	defer release()
	onward, err := r.Dialer.Connect(ctx, to)
	if err != nil {
		return wire.Errorf(wire.Unreachable, "%s cannot reach %s: %v", r.Dialer.Cred.Identity().Name, to.Name, err)
	}
	context.AfterFunc(ctx, func() { onward.Close() }) // even while pumpIn is stuck in a write
	if err := s.Send(&wire.Segment{}); err != nil {
		return err
	}

	way := route{auth.AccountOf(peer.Holder()), to.Name}
	r.count(way, +1)
	defer r.count(way, -1)
	counted := countedConn{onward, &r.bytes}
	go pumpIn(s, counted) // returning from the handler is what ends its Recv
	pumpOut(counted, s)
	return nil
}

// A countedConn adds up the bytes that pass both ways.
type countedConn struct {
	net.Conn
	bytes *atomic.Uint64
}

func (c countedConn) Read(p []byte) (int, error)  { return c.count(c.Conn.Read(p)) }
func (c countedConn) Write(p []byte) (int, error) { return c.count(c.Conn.Write(p)) }

func (c countedConn) count(n int, err error) (int, error) {
	c.bytes.Add(uint64(n))
	return n, err
}

// Totals returns how many connections are open, and how many bytes all connections have carried.
func (r *Service) Totals() (connections uint32, bytes uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, open := range r.open {
		connections += open
	}
	return connections, r.bytes.Load()
}

func (r *Service) count(way route, change int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open == nil {
		r.open = map[route]uint32{}
	}
	if r.open[way] += uint32(change); r.open[way] == 0 {
		delete(r.open, way)
	}
}

// mostListed bounds a list that is for a person to read.
const mostListed = 32

// Forwarded lists the accounts with the most connections open, the busiest first.
func (r *Service) Forwarded() (list []*wire.Forwarded) {
	r.mu.Lock()
	for way, connections := range r.open {
		list = append(list, &wire.Forwarded{Account: way.account, To: way.to, Connections: connections})
	}
	r.mu.Unlock()
	slices.SortFunc(list, func(a, b *wire.Forwarded) int {
		return cmp.Or(cmp.Compare(b.Connections, a.Connections), cmp.Compare(a.Account, b.Account), cmp.Compare(a.To, b.To))
	})
	return list[:min(len(list), mostListed)]
}
