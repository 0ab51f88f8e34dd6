// Package certs exchanges a user's proof for a short-lived certificate, so that
// every connection in the grid stays mutual TLS. The Issuer runs in each metadata
// server, and a Client asks whichever answers first.
//
// Invariants:
//   - A certificate allows no more than its proof does, and ends no later.
//   - A share link may outlast its proof, but allows only reading, and is revoked with it.
//   - Neither is ever a proof for another of its kind, so it cannot prolong itself.
//   - Giving one out changes nothing, so a site that is cut off can do it too.
//
// Why it is built this way:
//   - journal/035-short-lived-certificates.md
package certs

import (
	"context"
	"crypto/x509"
	"log/slog"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/auth/token"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/cluster/gridclock"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// MaxLifetime is the longest that a short-lived certificate lasts.
	MaxLifetime = 12 * time.Hour
	// maxAtOnce bounds the work that strangers with the guest's credential can cause.
	maxAtOnce = 64
)

// An Issuer gives out short-lived certificates.
type Issuer struct {
	cred     *auth.Credential
	admit    func(auth.Identity) error
	keys     Keys
	clocks   Clocks
	tokens   token.Verifier
	places   chan struct{}
	settings *Settings
}

// Clocks are a metadata server's time of day, and the steady clock that its short-lived certificates end by.
type Clocks struct {
	Wall   func() time.Time
	Steady func() gridclock.Reading
}

// NewIssuer returns an issuer that signs with a metadata server's credential. Admit
// refuses whoever is unknown or revoked.
func NewIssuer(grid *config.Grid, cred *auth.Credential, admit func(auth.Identity) error, keys Keys, clocks Clocks, log *slog.Logger) *Issuer {
	i := &Issuer{settings: Follow(grid, log), cred: cred, admit: admit, keys: keys, clocks: clocks, places: make(chan struct{}, maxAtOnce)}
	i.tokens.Wall = clocks.Wall
	i.tokens.Steady = func() time.Time { return time.Unix(0, clocks.Steady().Now) }
	return i
}

// Redeem implements wire.IssuerServer.
func (i *Issuer) Redeem(ctx context.Context, proof *wire.Proof) (*wire.ShortLivedCertificate, error) {
	select {
	case i.places <- struct{}{}:
		defer func() { <-i.places }()
	case <-ctx.Done():
		return nil, transport.Error(ctx.Err())
	}
	peer := transport.Peer(ctx)
	issued, err := i.redeem(ctx, peer, proof)
	if err != nil {
		if wire.KindOf(err) == wire.Unauthorized {
			audit.Refusal(peer.Holder(), func() string { return "get a short-lived certificate" }, err)
		}
		return nil, transport.Error(err)
	}
	return issued, nil
}

func (i *Issuer) redeem(ctx context.Context, peer auth.Identity, proof *wire.Proof) (issued *wire.ShortLivedCertificate, err error) {
	if err := i.admit(peer); err != nil {
		return nil, err
	}
	var id auth.Identity
	issued = new(wire.ShortLivedCertificate)
	if proof.Signed != nil {
		id, issued.Key, err = i.identifySigner(peer, proof.Signed)
	} else {
		id, err = i.identify(ctx, peer, proof)
	}
	if err != nil {
		return nil, err
	}
	if err := i.admit(id); err != nil {
		return nil, err
	}
	if latest := i.clocks.Wall().Add(MaxLifetime); id.Expires.After(latest) {
		id.Expires = latest
	}
	_, listed := i.settings.Current().Gateway(peer.Name)
	id.ViaGateway = peer.Role == auth.RoleGateway && listed
	steady, lifetime := i.clocks.Steady(), min(id.Term.Lifetime, MaxLifetime)
	id.Term = auth.Term{Lifetime: lifetime, Clock: steady.Clock, Ends: steady.Now + int64(lifetime)}
	issued.Certificate, err = i.cred.SignShortLived(id, proof.PublicKey)
	return issued, err
}

// identify returns whom a proof stands for, with the lifetime that the proof has left.
func (i *Issuer) identify(ctx context.Context, peer auth.Identity, proof *wire.Proof) (auth.Identity, error) {
	grid := i.settings.Current()
	if proof.Link != "" {
		return i.identifyLink(peer, proof.Link)
	}
	if proof.Token != "" {
		return i.tokens.Verify(ctx, grid, proof.Token)
	}
	// Only the gateway saw its client use the certificate's key, so we take its word.
	gateway, listed := grid.Gateway(peer.Name)
	if peer.Role != auth.RoleGateway || !listed {
		return auth.Identity{}, wire.Errorf(wire.Unauthorized, "%s is not a gateway of this grid, so it needs a token", peer.Holder())
	}
	certificate, err := x509.ParseCertificate(proof.Certificate)
	if err != nil {
		return auth.Identity{}, wire.Errorf(wire.Unauthorized, "the certificate is malformed")
	}
	id, err := i.cred.Verify(certificate, x509.ExtKeyUsageClientAuth)
	if err == nil && (id.ShortLived || id.Role != auth.RoleUser && (id.Role != auth.RoleAdmin || !gateway.Admins)) {
		err = wire.Errorf(wire.Unauthorized, "%s cannot come through this gateway; use a user's credential", id.Holder())
	}
	id.Term.Lifetime = id.Expires.Sub(i.clocks.Wall())
	return id, err
}
