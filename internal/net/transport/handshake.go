package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// handshaker secures connections for gRPC.
type handshaker struct {
	cred   *auth.Credential
	speaks versions
	order  string // the configuration's, if that is known

	// For a server only:
	serving          context.Context
	handshakeLimiter *handshakeLimiter
	limits           *peerLimits
	peers            *peers
	acceptor         *acceptor
	announcer        *announcer
	lanes            *laneService // may be nil

	// For a dialer only:
	to    config.Node
	probe func(context.Context) // makes a live peer send something
	idle  func() bool           // may be nil
	meter *meter                // nil within a site
	busy  *busyWait             // nil unless a client dials
	pulse *Pulse                // may be nil
	tell  []func(to config.Node, heard bool)

	wantsLane bool
}

type peerInfo struct {
	credentials.CommonAuthInfo
	identity auth.Identity
	choice   string  // the offer of a version that the server took
	intake   *intake // nil unless the peer has limits

	socket *socket
	shown  *x509.Certificate // a dialer's own
}

func (peerInfo) AuthType() string { return "tls" }

// current returns the versions that are spoken now, which leaves out a retired one.
func (h *handshaker) current() versions {
	if h.cred.Gate().Retired() {
		return versions{max(h.speaks.oldest, wire.NewestProtocol), h.speaks.newest}
	}
	return h.speaks
}

func (h *handshaker) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}

func (h *handshaker) Clone() credentials.TransportCredentials { return new(*h) }

func (h *handshaker) OverrideServerName(string) error { return errors.ErrUnsupported }

// tlsConfig returns one connection's configuration. The handshake records the
// peer in info, unless accept refuses it.
func (h *handshaker) tlsConfig(peerUse x509.ExtKeyUsage, info *peerInfo, accept func(auth.Identity) error) *tls.Config {
	info.SecurityLevel = credentials.PrivacyAndIntegrity
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  append(h.current().offers(), orderOffers(h.order)...),
		Certificates:                []tls.Certificate{h.cred.Certificate()},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// Certificates name roles and nodes, not hosts, so VerifyConnection
		// replaces the standard checks at both ends.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(s tls.ConnectionState) (err error) {
			if info.identity, err = h.cred.Verify(s.PeerCertificates[0], peerUse); err != nil {
				return err
			}
			return accept(info.identity)
		},
	}
}

func (h *handshaker) ServerHandshake(raw net.Conn) (_ net.Conn, _ credentials.AuthInfo, err error) {
	if hidden, ok := raw.(accepted); ok {
		raw = hidden.Conn
	}
	stop := context.AfterFunc(h.serving, func() { raw.Close() })
	forget := func() {
		stop()
		h.acceptor.leave(raw)
	}
	defer func() {
		if err != nil && err != credentials.ErrConnDispatched {
			forget()
		}
	}()
	var info peerInfo
	settings := h.tlsConfig(x509.ExtKeyUsageClientAuth, &info, h.admit)
	socket := newSocket(raw)
	info.socket = socket
	defer socket.endTurn()
	var isLane bool
	settings.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		info.choice = h.choose(hello.SupportedProtos)
		isLane = h.lanes != nil && versionIn(info.choice) > 0 && slices.Contains(hello.SupportedProtos, laneOffer)
		settings.NextProtos = []string{info.choice}
		return nil, h.awaitTurn(socket, hello.ServerName, versionIn(info.choice))
	}
	secure := tls.Server(socket, settings)
	if err := secure.Handshake(); err != nil {
		// A connection that merely broke was not refused.
		if _, broke := errors.AsType[net.Error](err); !broke && !errors.Is(err, io.EOF) {
			host, _, _ := net.SplitHostPort(raw.RemoteAddr().String())
			audit.Refusal(host, func() string { return "connect" }, err)
		}
		return nil, nil, err
	}
	info.identity.OldProtocol = versionIn(info.choice) == wire.OldestProtocol
	if !auth.ShareASeal(h.cred.Identity(), info.identity) {
		info.choice = sealDiffers
	}
	h.peers.noteHandshake(info)
	who := limits.Of(info.identity.Holder())
	if !h.acceptor.prove(raw, !info.identity.Role.Server()) {
		return nil, nil, overLimit(who, "came when the server had no descriptor to spare")
	}
	if !unlimited(info.identity) && !h.acceptor.claim(raw, who.Account) || !h.limits.connections.TryAcquire(who, 1) {
		return nil, nil, overLimit(who, "has too many connections")
	}
	c := newConn(secure, socket, time.Until(info.identity.Expires))
	c.watchBackoff()
	context.AfterFunc(c.open, forget)
	context.AfterFunc(c.open, h.peers.connect(info))
	c.screen(h.cred, info.identity)
	if isLane {
		h.serveLane(c, info, who)
		return nil, nil, credentials.ErrConnDispatched
	}
	if unlimited(info.identity) {
		return c, info, nil
	}
	info.intake = newIntake(c, h.limits, who)
	return info.intake, info, nil
}

// awaitTurn returns once the server may compute its part of a handshake.
func (h *handshaker) awaitTurn(s *socket, hint string, version int) (err error) {
	// A connection whose deadlines cannot be set has failed, and its next read says so.
	var notify func()
	if version > 0 {
		_ = s.SetDeadline(time.Now().Add(longestQueue + handshakeTimeout))
		notify = func() { _, _ = s.send(h.announcer.notice()) }
	}
	if s.leave, err = h.handshakeLimiter.enter(h.serving, hint, notify); err != nil {
		return err
	}
	if s.abandoned() {
		return io.EOF
	}
	_ = s.SetDeadline(time.Now().Add(serverHandshakeTimeout))
	return nil
}

// greet is a dialer's side of the handshake. Its time runs from the server's last notice.
func (h *handshaker) greet(ctx context.Context, secure *tls.Conn, s *socket) error {
	holding := false
	allow := func() {
		limit := handshakeTimeout
		if holding = holding || h.busy.expectsWait() && s.holdOn(true); holding {
			limit = crowdedTimeout
		}
		_ = s.SetDeadline(time.Now().Add(limit)) // if the connection has failed, its next read says so
	}
	s.reader = noticeReader{s, func(standing Standing) {
		h.pulse.noteCrowded(standing)
		h.busy.noteCrowded()
		allow()
	}}
	allow()
	if err := secure.HandshakeContext(ctx); err != nil {
		return err
	}
	if holding {
		s.holdOn(false)
	}
	return s.SetDeadline(time.Time{})
}

func (h *handshaker) ClientHandshake(ctx context.Context, _ string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	var info peerInfo
	settings := h.tlsConfig(x509.ExtKeyUsageServerAuth, &info, h.expect)
	if h.cred.Identity().Role.Server() {
		settings.ServerName = serverHint
	}
	if h.wantsLane {
		settings.NextProtos = append(settings.NextProtos, laneOffer)
	}
	// The server would refuse it too, but TLS could not tell us why.
	if err := h.cred.Identity().CheckExpiry(); err != nil {
		return nil, nil, err
	}
	socket := newSocket(raw)
	info.shown, info.socket = settings.Certificates[0].Leaf, socket
	secure := tls.Client(socket, settings)
	err := h.greet(ctx, secure, socket)
	h.pulse.noteHandshake(err)
	for _, tell := range h.tell {
		tell(h.to, socket.reads.Load() > 0)
	}
	if err := h.busy.note(err); hungUp(err) {
		return nil, nil, fmt.Errorf("%s at %s closed the connection; is it running?", h.to.Name, h.to.Address)
	} else if err != nil {
		return nil, nil, fmt.Errorf("%s at %s: %w", h.to.Name, h.to.Address, err)
	}
	if err := h.checkAgreement(info.identity, secure.ConnectionState().NegotiatedProtocol); err != nil {
		socket.Close()
		return nil, nil, err
	}
	info.identity.OldProtocol = versionIn(secure.ConnectionState().NegotiatedProtocol) == wire.OldestProtocol
	socket.meter = h.meter // only now, as attempts to reach a dead site carry nothing
	socket.pulse = h.pulse
	h.pulse.noteDistance(socket.nearby)
	c := newConn(secure, socket, time.Until(info.identity.Expires))
	c.screen(h.cred, info.identity)
	c.alerted = h.cred.Refused
	c.watch(h.probe, h.idle, h.busy)
	return c, info, nil
}

// admit keeps guests and gateways from all but the servers that give out short-lived certificates, and a guest's way to those.
func (h *handshaker) admit(id auth.Identity) error {
	if own := h.cred.Identity().Role; id.Role.OnlyRedeems() && own != auth.RoleMeta && (id.Role != auth.RoleGuest || own != auth.RoleRelay) {
		return wire.Errorf(wire.Unauthorized, "%s may only ask a metadata server for short-lived certificates", id.Holder())
	}
	return nil
}

func (h *handshaker) expect(id auth.Identity) error {
	if !names(id, h.to) {
		return wire.Errorf(wire.Unauthorized, "%s answers there, not %s/%s; check the addresses in the configuration",
			id.Holder(), h.to.Role, h.to.Name)
	}
	return nil
}
