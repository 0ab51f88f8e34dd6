package certs

import (
	"context"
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
