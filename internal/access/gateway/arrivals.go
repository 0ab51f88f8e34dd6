package gateway

import (
	"context"
	"crypto/x509"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/auth/token"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Redeeming a proof takes a connection to a metadata server, and a refusal takes four.
const (
	maxArrivals  = 64
	userArrivals = 8
)

// arrivals shares out the right to have a proof redeemed. Anyone can send one, so the
// gateway first checks it by itself, which is cheap. That decides only whose queue it
// joins: all that fail share a single one, and so cannot delay a user whose proof is good.
// The servers still have the last word, as the gateway may not know every issuer.
type arrivals struct {
	cred     *auth.Credential
	settings *certs.Settings
	tokens   token.Verifier
	turns    *limits.Pool // by account; "" is for the unproven
}

func newArrivals(cred *auth.Credential, settings *certs.Settings) *arrivals {
	return &arrivals{cred: cred, settings: settings, turns: limits.NewPool(maxArrivals, limits.ForAll(limits.Limit{Account: userArrivals}))}
}

// inTurn calls redeem when the proof's turn has come.
func (a *arrivals) inTurn(ctx context.Context, proof *wire.Proof, redeem func() error) error {
	account, err := a.accountOf(ctx, proof)
	if err != nil {
		return err
	}
	who := limits.Of(account)
	if err := a.turns.Acquire(ctx, who, 1); err != nil {
		return errCrowded
	}
	defer a.turns.Release(who, 1)
	return redeem()
}

// accountOf fails only for what no server could accept.
func (a *arrivals) accountOf(ctx context.Context, proof *wire.Proof) (string, error) {
	var id auth.Identity
	var doubt error
	if proof.Link != "" {
		return "links", nil // only a server can check one, and forged ones should delay no token
	}
	if proof.Token != "" {
		if _, err := token.Peek(proof.Token); err != nil {
			return "", wire.Errorf(wire.Unauthorized, "the token is refused: %v", err)
		}
		id, doubt = a.tokens.Verify(ctx, a.settings.Current(), proof.Token)
	} else if certificate, err := x509.ParseCertificate(proof.Certificate); err != nil {
		return "", wire.Errorf(wire.Unauthorized, "the certificate is malformed")
	} else {
		id, doubt = a.cred.Verify(certificate, x509.ExtKeyUsageClientAuth)
	}
	if doubt != nil {
		return "", nil
	}
	return id.Account(), nil
}
