package certs

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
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
