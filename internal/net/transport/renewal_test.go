package transport_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// revoking refuses the certificate with one serial.
type revoking struct {
	wire.UnimplementedStoreServer
	serial string
}

func (r revoking) TopUp(ctx context.Context, _ *wire.TopUpRequest) (*wire.Placed, error) {
	if transport.Peer(ctx).Serial == r.serial {
		return nil, transport.Error(wire.Unauthorized)
	}
	return new(wire.Placed), nil
}

func TestX151AUnaryCallTakesUpARenewedCredential(t *testing.T) {
	g := testgrid.New(t)
	node, dialer := g.Metas()[0], g.Dialer(config.Admin)
	old := dialer.Cred.Identity()
	server := transport.NewServer(g.Dialer(node.Name).Cred)
	wire.RegisterStoreServer(server, revoking{serial: old.Serial})
	go server.Serve(must(transport.Listen(node)))
	defer server.Stop()
	store := wire.NewStoreClient(dial(t, dialer, node))
	topUp := func() error {
		_, err := store.TopUp(t.Context(), new(wire.TopUpRequest), grpc.WaitForReady(true))
		return transport.FromError(err)
	}
	if err := topUp(); !errors.Is(err, wire.Unauthorized) {
		t.Fatalf("a revoked credential that has not been renewed gave %v", err)
	}

	renewed := must(g.Authority.Issue(auth.RoleAdmin, old.Name, "", time.Hour))
	if err := renewed.Save(g.Credential(config.Admin)); err != nil {
		t.Fatal(err)
	}
	err := topUp()
	for errors.Is(err, wire.Unreachable) {
		err = topUp()
	}
	if err != nil {
		t.Errorf("with a good credential in its file, the caller got %v", err)
	}
}
