package certs

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

type willingIssuer struct{ wire.UnimplementedIssuerServer }

func (willingIssuer) Redeem(context.Context, *wire.Proof) (*wire.ShortLivedCertificate, error) {
	return &wire.ShortLivedCertificate{}, nil
}

func TestX171AProofWaitsForServersThatAreRestarting(t *testing.T) {
	g := testgrid.New(t)
	node := g.Metas()[0]
	server, from := transport.NewServer(g.Dialer(node.Name).Cred), g.Dialer(config.Admin)
	wire.RegisterIssuerServer(server, willingIssuer{})
	defer server.Stop()
	redeemed := make(chan error, 1)
	go func() {
		_, err := redeem(t.Context(), from, &wire.Proof{})
		redeemed <- err
	}()

	time.Sleep(400 * time.Millisecond) // in which every server refuses the connection
	listener, err := transport.Listen(node)
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(listener)
	if err := <-redeemed; err != nil {
		t.Error(err)
	}
}

type slowIssuer struct {
	wire.UnimplementedIssuerServer
	answer func(context.Context) error
}

func (i slowIssuer) Redeem(ctx context.Context, _ *wire.Proof) (*wire.ShortLivedCertificate, error) {
	return &wire.ShortLivedCertificate{}, i.answer(ctx)
}

func TestX1093AProofWaitsForNearServersThatAreCatchingUpWhileTheOthersAreSilent(t *testing.T) {
	g := testgrid.New(t)
	for i, node := range g.Metas() {
		var asked atomic.Bool
		server := transport.NewServer(g.Dialer(node.Name).Cred)
		wire.RegisterIssuerServer(server, slowIssuer{answer: func(ctx context.Context) error {
			switch {
			case i >= 2:
				<-ctx.Done()
				return ctx.Err()
			case !asked.Swap(true):
				return transport.Error(wire.Errorf(wire.Unreachable, "catching up"))
			}
			return nil
		}})
		defer server.Stop()
		listener, err := transport.Listen(node)
		if err != nil {
			t.Fatal(err)
		}
		go server.Serve(listener)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*patience)
	defer cancel()
	if _, err := redeem(ctx, g.Dialer(config.Admin), &wire.Proof{}); err != nil {
		t.Error(err)
	}
}

// A revokingServer takes a token for the time at which it was issued. A proof with none stands for any other request.
type revokingServer struct {
	wire.UnimplementedIssuerServer
	cred              *auth.Credential
	revoked, redeemed atomic.Int64
}

func (s *revokingServer) Redeem(ctx context.Context, proof *wire.Proof) (*wire.ShortLivedCertificate, error) {
	issued, err := strconv.ParseInt(proof.Token, 10, 64)
	if err != nil {
		issued = transport.Peer(ctx).TokenIssued
	} else {
		s.redeemed.Add(1)
	}
	if issued <= s.revoked.Load() {
		return nil, transport.Error(wire.Errorf(wire.Unauthorized, "the tokens of user/ada were revoked; log in again"))
	} else if err != nil {
		return &wire.ShortLivedCertificate{}, nil
	}
	ada := auth.Identity{Role: auth.RoleUser, Name: "ada", TokenIssued: issued, Expires: time.Now().Add(time.Hour)}
	certificate, err := s.cred.SignShortLived(ada, proof.PublicKey)
	return &wire.ShortLivedCertificate{Certificate: certificate}, err
}

func TestX3035ARevokedCertificateGivesWayToANewLogin(t *testing.T) {
	g := testgrid.New(t)
	node := g.Metas()[0]
	grid := &revokingServer{cred: g.Dialer(node.Name).Cred}
	server := transport.NewServer(grid.cred)
	wire.RegisterIssuerServer(server, grid)
	defer server.Stop()
	listener, err := transport.Listen(node)
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }() // until Stop

	var login atomic.Int64
	login.Store(1)
	dialer, err := Dialer(t.Context(), g.Dialer(config.Admin), func(context.Context) (*wire.Proof, error) {
		return &wire.Proof{Token: strconv.FormatInt(login.Load(), 10)}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	channel, err := dialer.Dial(node)
	if err != nil {
		t.Fatal(err)
	}
	defer channel.Close()
	succeedsWithin := func(limit time.Duration) bool {
		for end := time.Now().Add(limit); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			if _, err := wire.NewIssuerClient(channel).Redeem(t.Context(), &wire.Proof{}); err == nil {
				return true
			}
		}
		return false
	}
	grid.revoked.Store(1)
	if succeedsWithin(600*time.Millisecond) || grid.redeemed.Load() != 1 {
		t.Fatalf("the revoked token works, or has been shown again (%d times in all)", grid.redeemed.Load())
	}
	login.Store(2)
	if !succeedsWithin(20 * time.Second) {
		t.Error("the new login is not used")
	}
}
