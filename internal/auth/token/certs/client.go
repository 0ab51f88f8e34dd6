package certs

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	patience = 5 * time.Second
	// restartTime is how much of that may go by with no server running.
	restartTime = 3 * time.Second
	// stagger is how long one server has to itself before the next is asked too.
	stagger = 250 * time.Millisecond
)

// A Source gives the newest proof that it has, with no key in it.
type Source func(context.Context) (*wire.Proof, error)

// within asks for a proof, with a time of its own.
func (s Source) within(ctx context.Context, renewing bool) (*wire.Proof, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	proof, err := s(ctx)
	if err != nil && renewing && ctx.Err() == nil { // as when the institution has ended the login
		return nil, wire.Errorf(wire.Unauthorized, "%v", err)
	}
	return proof, err
}

// Dialer returns a dialer that acts for the user whom source proves, and renews its
// certificate from source as needed. From is a guest's or a gateway's. The context covers
// only the first certificate.
func Dialer(ctx context.Context, from *transport.Dialer, source Source) (*transport.Dialer, error) {
	dialer, _, err := KeyDialer(ctx, from, source)
	return dialer, err
}

// KeyDialer is Dialer, and if the proof is a signed S3 request also returns the terms of its key.
func KeyDialer(ctx context.Context, from *transport.Dialer, source Source) (*transport.Dialer, *wire.KeyTerms, error) {
	var terms atomic.Pointer[wire.KeyTerms]
	var cred *auth.Credential // nil until the first certificate has come
	var judged string         // the last token that a server accepted, or knew to be revoked
	cred, err := from.Cred.WithShortLived(func(key ed25519.PublicKey) ([]byte, error) {
		proof, err := source.within(ctx, cred != nil)
		if err != nil {
			return nil, err
		} else if cred != nil && cred.HasRevokedToken() && proof.Token == judged {
			return nil, wire.TokensRevoked(cred.Identity().Account())
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		proof = proof.CloneVT()
		proof.PublicKey = key
		issued, err := redeem(ctx, from, proof)
		if err == nil || wire.FailureOf(err).RevokesTokens() {
			judged = proof.Token
		}
		terms.CompareAndSwap(nil, issued.GetKey())
		return issued.GetCertificate(), err
	})
	if err != nil {
		return nil, nil, err
	}
	ctx = context.WithoutCancel(ctx)
	return &transport.Dialer{Grid: from.Grid, Cred: cred, Site: from.Site, Place: from.Place}, terms.Load(), nil
}

// redeem waits, as a read does, while no server can be reached.
func redeem(ctx context.Context, from *transport.Dialer, proof *wire.Proof) (*wire.ShortLivedCertificate, error) {
	var reached atomic.Bool
	for began := time.Now(); ; {
		issued, err := askAny(ctx, from, func(ctx context.Context, issuer wire.IssuerClient) (*wire.ShortLivedCertificate, error) {
			issued, err := issuer.Redeem(ctx, proof)
			if status.Code(err) != codes.Unavailable {
				reached.Store(true)
			}
			return issued, err
		})
		if reached.Load() || errors.Is(err, transport.ErrIncompatible) || time.Since(began) > restartTime || !wait.Sleep(ctx, stagger) {
			return issued, err
		}
	}
}

// A question is a call that any metadata server's Issuer can answer.
type question[T any] = func(context.Context, wire.IssuerClient) (*T, error)

type answer[T any] struct {
	server config.Node
	issued *T
	err    error
}

// askAny asks the near servers first. One refusal is not the last word: that
// server may not have heard of a new user yet, or may not reach the issuer.
func askAny[T any](ctx context.Context, from *transport.Dialer, q question[T]) (*T, error) {
	relays := relay.NewPool(from, nil)
	defer relays.Close()
	from = relays.Carry(from)
	metas := from.Grid.Metas()
	near, _ := from.Grid.SiteIndex(from.Site)
	answers := make(chan answer[T], len(metas))
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var failure error
	var unasked, unready []config.Node
	for i := range metas {
		unasked = append(unasked, metas[(2*near+i)%len(metas)])
	}
	for pending := 0; pending+len(unasked) > 0; {
		if len(unasked) > 0 {
			server := unasked[0]
			unasked, pending = unasked[1:], pending+1
			asking.Go(func() { answers <- ask(ctx, from, server, q) })
		}
		select {
		case a := <-answers:
			pending--
			if a.err == nil {
				return a.issued, nil
			} else if !errors.Is(failure, wire.Unauthorized) {
				failure = a.err
			}
			if errors.Is(a.err, wire.Unreachable) {
				unready = append(unready, a.server)
			}
		case <-time.After(stagger):
			if len(unasked) > 0 {
				continue
			} else if errors.Is(failure, wire.Unauthorized) {
				return nil, failure
			}
			unasked, unready = unready, nil // those that are silent may be beyond a cut, and these only catching up
		}
	}
	return nil, failure
}

func ask[T any](ctx context.Context, from *transport.Dialer, server config.Node, q question[T]) answer[T] {
	channel, err := from.Dial(server)
	if err != nil {
		return answer[T]{server: server, err: err}
	}
	defer channel.Close()
	issued, err := q(ctx, wire.NewIssuerClient(channel))
	return answer[T]{server, issued, transport.FromError(err)}
}
