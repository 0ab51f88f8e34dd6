// Package transport connects a grid's processes: gRPC over mutual TLS 1.3, and for contents also lanes (lane.go).
//
// Both ends of every connection hold current certificates from the same grid,
// and a dialer also knows that it reached the very node that it asked for. A
// connection ends when its peer's certificate expires, or its peer is replaced.
// They also agree on a version of the protocol, or no call is made (version.go).
// What a client can make a server buffer is bounded for each account. What a
// peer's role lets it do is for each service to decide, from Peer.
//
// Why it is built this way:
//   - journal/003-connections.md
//   - journal/033-ten-thousand-clients.md
//   - journal/068-protocol-versions.md
//   - journal/531-lanes-leave-grpc.md
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// MaxMessage is the largest message that either end accepts.
const MaxMessage = 16 << 20

const (
	// Windows are fixed: gRPC's own estimate starts at 64 KiB and takes many
	// round trips to grow. One stream can carry 7 Gb/s over 9 ms.
	streamWindow = 8 << 20
	connWindow   = 64 << 20
	maxStreams   = 4096
	maxHeaders   = 8 << 10
	writeBuffer  = 256 << 10

	// A server's checks only free what a vanished client held, so they can be patient.
	keepAliveAfter, keepAliveTimeout = 5 * time.Second, 15 * time.Second

	handshakeTimeout       = 5 * time.Second
	serverHandshakeTimeout = 2 * handshakeTimeout
)

var reconnect = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: 200 * time.Millisecond},
	MinConnectTimeout: 2 * longestQueue, // each step has a shorter limit of its own
}

// Server is a gRPC server whose Stop waits for no peer.
type Server struct {
	*grpc.Server
	hangUp     context.CancelFunc
	peers      *peers
	acceptor   *acceptor
	handshaker *handshaker
}

// Serve accepts as many connections as the process has descriptors to spare.
func (s *Server) Serve(l net.Listener) error {
	return s.Server.Serve(&boundedListener{Listener: l, acceptor: s.acceptor})
}

// Stop closes every connection. By itself, gRPC would first wait out the
// handshakes of peers that have fallen silent.
func (s *Server) Stop() {
	s.hangUp()
	s.Server.Stop()
	if lanes := s.handshaker.lanes; lanes != nil {
		lanes.workers.Stop()
	}
}

// NewServer returns a server that admits any current credential of cred's grid.
// Options given here override the defaults.
func NewServer(cred *auth.Credential, opts ...grpc.ServerOption) *Server {
	return newServer(cred, newPeerLimits(), spoken(), opts...)
}

func newServer(cred *auth.Credential, limits *peerLimits, speaks versions, opts ...grpc.ServerOption) *Server {
	serving, hangUp := context.WithCancel(context.Background())
	peers, acceptor := newPeers(speaks), newAcceptor(descriptorLimit())
	h := &handshaker{
		cred: cred, speaks: speaks, peers: peers, serving: serving, handshakeLimiter: newHandshakeLimiter(), limits: limits,
		order: cred.Order, acceptor: acceptor, announcer: new(announcer),
	}
	return &Server{hangUp: hangUp, peers: peers, acceptor: acceptor, handshaker: h, Server: grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(h),
		grpc.InTapHandle(peers.admitCall),
		grpc.ChainStreamInterceptor(containStream, keepTab),
		grpc.ChainUnaryInterceptor(containUnary),
		grpc.ConnectionTimeout(serverHandshakeTimeout),
		grpc.ForceServerCodecV2(codec{}),
		experimental.BufferPool(&buffers),
		grpc.StaticStreamWindowSize(streamWindow),
		grpc.StaticConnWindowSize(connWindow),
		grpc.WriteBufferSize(writeBuffer),
		grpc.ReadBufferSize(0), // the socket and TLS have one each
		grpc.MaxConcurrentStreams(maxStreams),
		grpc.MaxHeaderListSize(maxHeaders),
		grpc.MaxRecvMsgSize(MaxMessage),
		grpc.MaxSendMsgSize(MaxMessage),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepAliveAfter, Timeout: keepAliveTimeout}),
	}, opts...)...)}
}

// Crowded returns the options for a server that every client stays connected to.
func Crowded() []grpc.ServerOption {
	return []grpc.ServerOption{
		// It checks on quiet clients less often than resting connections check on it.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * restTicks * watchTick, Timeout: 15 * time.Second}),
		// gRPC takes a whole buffer for the least reply, and then yields before it sends.
		// So a server that falls behind holds one for every client at once.
		grpc.WriteBufferSize(recordBytes),
	}
}

// Listen opens a node's port.
func Listen(node config.Node) (net.Listener, error) {
	address := cmp.Or(node.Listen, config.Bindable(node.Address))
	l, err := ThisHost().network.Listen(address)
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("%s cannot listen on %s: %w; stop what holds the port, or change the node's address",
			node.Name, address, syscall.EADDRINUSE)
	case err != nil:
		return nil, fmt.Errorf("%s: %w; run it on the machine with that address, or set the node's listen address", node.Name, err)
	}
	return l, nil
}

// Peer returns who is at the other end of a call. Outside a call it returns the
// zero Identity, which has no role.
func Peer(ctx context.Context) auth.Identity {
	if p, ok := peer.FromContext(ctx); ok {
		if info, ok := p.AuthInfo.(peerInfo); ok {
			return info.identity
		}
	}
	return auth.Identity{}
}

// Dialer opens connections to a grid's nodes.
type Dialer struct {
	Grid *config.Grid
	Cred *auth.Credential
	Site string // where this process is, or the site that it prefers
	// Place is where on the emulated link the process is, if that is at neither site.
	Place string

	host   *Host // of the process that made it, if known
	class  Class
	idle   func() bool
	pulse  *Pulse
	speaks versions // if not this build's
	over   func(context.Context, config.Node) (net.Conn, error)
	tell   []func(to config.Node, heard bool)
}

// Resting returns a dialer whose connections are seldom probed while idle reports
// that nothing is expected of the peer. That is for connections whose number grows
// with the grid: a probe costs the server as much as a request.
func (d *Dialer) Resting(idle func() bool) *Dialer {
	resting := *d
	resting.idle = idle
	return &resting
}

// Retired reports whether this process has learned that the grid has retired the old protocol. See package gate.
func (d *Dialer) Retired() bool { return d.Cred.Gate().Retired() }

// NewDialer loads a credential and checks that it is the grid's. An empty site
// means the credential's own or, failing that, the grid's first.
func NewDialer(grid *config.Grid, credentialPath, site string) (*Dialer, error) {
	cred, err := auth.Load(credentialPath)
	if err != nil {
		return nil, err
	}
	if err := checkGrid(grid, cred); err != nil {
		return nil, fmt.Errorf("credential %s: %w", credentialPath, err)
	}
	if _, ok := grid.SiteIndex(site); site != "" && !ok {
		return nil, fmt.Errorf("there is no site %q; choose %s or %s", site, grid.Sites[0], grid.Sites[1])
	}
	cred.Order = grid.Order()
	cred.SetScreen(func(peer auth.Identity) error { return checkReplaced(grid, peer) })
	return &Dialer{Grid: grid, Cred: cred, Site: cmp.Or(site, cred.Identity().Site, grid.Sites[0]), host: ThisHost()}, nil
}

// NodeDialer is how a server starts: it finds the node, which must have the
// given role, and loads the credential that was issued to it.
func NodeDialer(grid *config.Grid, name, role string) (config.Node, *Dialer, error) {
	node, ok := grid.Node(name)
	if !ok {
		return node, nil, fmt.Errorf("there is no node %q in %s; check the name", name, grid.Path())
	}
	if node.Role != role {
		return node, nil, fmt.Errorf("%s has the role %s, not %s; run it with `twinfs %[2]s`", name, node.Role, role)
	}
	d, err := NewDialer(grid, grid.Credential(name), "")
	if err != nil {
		return node, nil, err
	}
	if id := d.Cred.Identity(); !names(id, node) || id.Site != node.Site {
		return node, nil, fmt.Errorf("credential %s is for %s at %q, not %s/%s at %q; copy the right file there",
			grid.Credential(name), id.Holder(), id.Site, role, name, node.Site)
	}
	if err := checkReplaced(grid, d.Cred.Identity()); err != nil {
		return node, nil, err
	}
	return node, d, nil
}

// checkReplaced refuses a machine whose place in the grid another has taken.
func checkReplaced(grid *config.Grid, id auth.Identity) error {
	if !id.Role.Server() || id.Issued.Unix() >= grid.Current(config.Node{Name: id.Name, Role: string(id.Role)}).Replaced {
		return nil
	}
	return auth.Replaced(id)
}

func names(id auth.Identity, node config.Node) bool {
	return string(id.Role) == node.Role && id.Name == node.Name
}

func checkGrid(grid *config.Grid, cred *auth.Credential) error {
	if cred.Grid() != grid.ID {
		return wire.Errorf(wire.Unauthorized, "the credential is from another grid (%s, not %s); use one issued with %s",
			cred.Grid(), grid.ID, grid.Path())
	}
	return nil
}

// Dial returns a channel to a node, with a TCP connection of its own. It
// connects at the first call, and again whenever the connection breaks or falls
// silent. Calls wait during the first attempt, and fail at once after one that
// failed. The caller closes the channel.
func (d *Dialer) Dial(to config.Node) (*grpc.ClientConn, error) {
	if err := checkGrid(d.Grid, d.Cred); err != nil {
		return nil, err
	}
	busy := d.busyWaitFor(to)
	var channel *grpc.ClientConn
	probe := func(ctx context.Context) { Ping(ctx, channel) }
	channel, err := grpc.NewClient("passthrough:///"+to.Name,
		grpc.WithContextDialer(d.connector(to, busy)),
		grpc.WithTransportCredentials(d.handshaker(to, busy, probe)),
		grpc.WithStreamInterceptor(watchRefusals(d.Cred)),
		grpc.WithUnaryInterceptor(watchUnaryRefusals(d.Cred)),
		grpc.WithUserAgent(userAgent()),
		grpc.WithConnectParams(reconnect),
		grpc.WithIdleTimeout(0),
		grpc.WithDisableServiceConfig(),
		grpc.WithDisableRetry(),
		experimental.WithBufferPool(&buffers),
		grpc.WithStaticStreamWindowSize(streamWindow),
		grpc.WithStaticConnWindowSize(connWindow),
		grpc.WithWriteBufferSize(writeBuffer),
		grpc.WithReadBufferSize(0),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}),
			grpc.MaxCallRecvMsgSize(MaxMessage), grpc.MaxCallSendMsgSize(MaxMessage)),
	)
	return channel, err
}

func (d *Dialer) handshaker(to config.Node, busy *busyWait, probe func(context.Context)) *handshaker {
	return &handshaker{
		cred: d.Cred, speaks: cmp.Or(d.speaks, spoken()), order: d.Grid.Order(),
		to: to, probe: probe, idle: d.idle, meter: d.meterTo(to), busy: busy, pulse: d.pulse, tell: d.tell,
	}
}

// Over returns a dialer whose connections, beneath TLS, are made by connect.
func (d *Dialer) Over(connect func(context.Context, config.Node) (net.Conn, error)) *Dialer {
	over := *d
	over.over = connect
	return &over
}

// Telling returns a dialer that also says, as each handshake ends, whether the peer has sent a byte.
func (d *Dialer) Telling(tell func(to config.Node, heard bool)) *Dialer {
	telling := *d
	telling.tell = append(slices.Clip(d.tell), tell)
	return &telling
}

// Connect returns a bare connection to a node, on which TLS has yet to begin.
func (d *Dialer) Connect(ctx context.Context, to config.Node) (net.Conn, error) {
	if d.over != nil {
		return d.over(ctx, to)
	}
	if to.Role != config.RoleStore { // a store tells the primary where it is
		to = d.Grid.Current(to)
	}
	network := cmp.Or(d.host, ThisHost()).network
	from := cmp.Or(d.Place, d.Site, d.Grid.Sites[0])
	if d.Grid.Link == "" || from == to.Site || to.Role == config.RoleRelay { // a relay is beside its clients
		return network.Dial(ctx, to.Address)
	}
	c, err := network.Dial(ctx, d.Grid.Link)
	if err != nil {
		return nil, fmt.Errorf("the emulated link is down; is `twinfs up` running? %w", err)
	}
	if _, err := c.Write(Crossing{From: from, To: to.Site, Address: to.Address}.Encode()); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}
