// Package pass exchanges a user's proof for a short-lived certificate, so that
// every connection in the grid stays mutual TLS. The Desk runs in each metadata
// server, and a Client asks whichever answers first.
//
// Invariants:
//   - A pass allows no more than its proof does, and ends no later.
//   - A pass is never a proof, so it cannot be used to prolong itself.
//   - Giving one out changes nothing, so a site that is cut off can do it too.
package pass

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
	// MaxLifetime is the longest that a pass lasts.
	MaxLifetime = 12 * time.Hour
	// maxAtOnce bounds the work that strangers with the guest's credential can cause.
	maxAtOnce = 64
)

// A Desk gives out passes.
type Desk struct {
	wire.UnimplementedPassesServer

	cred     *auth.Credential
	admit    func(auth.Identity) error
	clocks   Clocks
	tokens   token.Verifier
	places   chan struct{}
	settings *Settings
}

// Clocks are a metadata server's time of day, and the steady clock that its passes end by.
type Clocks struct {
	Wall   func() time.Time
	Steady func() gridclock.Reading
}

// NewDesk returns a desk that signs with a metadata server's credential. Admit
// refuses whoever is unknown or revoked.
func NewDesk(grid *config.Grid, cred *auth.Credential, admit func(auth.Identity) error, clocks Clocks, log *slog.Logger) *Desk {
	d := &Desk{settings: Follow(grid, log), cred: cred, admit: admit, clocks: clocks, places: make(chan struct{}, maxAtOnce)}
	d.tokens.Wall = clocks.Wall
	return d
}

// Redeem implements wire.PassesServer.
func (d *Desk) Redeem(ctx context.Context, proof *wire.Proof) (*wire.Pass, error) {
	select {
	case d.places <- struct{}{}:
		defer func() { <-d.places }()
	case <-ctx.Done():
		return nil, transport.Error(ctx.Err())
	}
	peer := transport.Peer(ctx)
	certificate, err := d.redeem(ctx, peer, proof)
	if err != nil {
		if wire.KindOf(err) == wire.Unauthorized {
			audit.Refusal(peer.Holder(), func() string { return "get a pass" }, err)
		}
		return nil, transport.Error(err)
	}
	return &wire.Pass{Certificate: certificate}, nil
}

func (d *Desk) redeem(ctx context.Context, peer auth.Identity, proof *wire.Proof) ([]byte, error) {
	if err := d.admit(peer); err != nil {
		return nil, err
	}
	id, err := d.identify(ctx, peer, proof)
	if err != nil {
		return nil, err
	}
	if err := d.admit(id); err != nil {
		return nil, err
	}
	if latest := d.clocks.Wall().Add(MaxLifetime); id.Expires.After(latest) {
		id.Expires = latest
	}
	steady, life := d.clocks.Steady(), min(id.Term.Life, MaxLifetime)
	id.Term = auth.Term{Life: life, Clock: steady.Clock, Ends: steady.Now + int64(life)}
	return d.cred.SignPass(id, proof.PublicKey)
}

// identify returns whom a proof stands for, with the life that the proof has left.
func (d *Desk) identify(ctx context.Context, peer auth.Identity, proof *wire.Proof) (auth.Identity, error) {
	grid := d.settings.Current()
	if proof.Token != "" {
		return d.tokens.Verify(ctx, grid, proof.Token)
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
	id, err := d.cred.Verify(certificate, x509.ExtKeyUsageClientAuth)
	if err == nil && (id.Pass || id.Role != auth.RoleUser && (id.Role != auth.RoleAdmin || !gateway.Admins)) {
		err = wire.Errorf(wire.Unauthorized, "%s cannot come through this gateway; use a user's credential", id.Holder())
	}
	id.Term.Life = id.Expires.Sub(d.clocks.Wall())
	return id, err
}
