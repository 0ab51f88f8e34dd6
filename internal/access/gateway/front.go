package gateway

import (
	"crypto/tls"
	"fmt"
	"net"

	"golang.org/x/net/netutil"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
)

// A Front is what a gateway of any protocol starts from.
type Front struct {
	Dialer   *transport.Dialer // with the gateway's own credential
	Listener net.Listener      // plain TCP
	// Certificate is for a tls.Config's GetCertificate.
	Certificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)
}

// OpenFront loads a gateway's credential and HTTPS certificate, and binds its address.
func OpenFront(grid *config.Grid, w config.Gateway) (*Front, error) {
	dialer, err := transport.NewDialer(grid, grid.Credential(w.Name), w.Site)
	if err != nil {
		return nil, err
	}
	if id := dialer.Cred.Identity(); id.Role != auth.RoleGateway || id.Name != w.Name {
		return nil, fmt.Errorf("%s is for %s; make one with `twinfs credential issue gateway/%s`", grid.Credential(w.Name), id.Holder(), w.Name)
	}
	certificate, err := openWebCertificate(grid, w)
	if err != nil {
		return nil, err
	}
	listener, err := transport.Listen(config.Node{Name: w.Name, Address: w.Address, Listen: w.Listen})
	if err != nil {
		return nil, err
	}
	return &Front{Dialer: dialer, Listener: netutil.LimitListener(listener, maxConnections), Certificate: certificate.current}, nil
}
