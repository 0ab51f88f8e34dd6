package gateway

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync"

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
	return &Front{Dialer: dialer, Listener: limit(listener, maxConnections), Certificate: certificate.current}, nil
}

// A limitedListener has only so many connections at once. Unlike x/net's, they do not hide their sockets.
type limitedListener struct {
	net.Listener
	inUse  chan struct{}
	closed chan struct{}
	close  func()
}

func limit(inner net.Listener, most int) net.Listener {
	closed := make(chan struct{})
	return &limitedListener{inner, make(chan struct{}, most), closed, sync.OnceFunc(func() { close(closed) })}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	select {
	case l.inUse <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	release := sync.OnceFunc(func() { <-l.inUse })
	conn, err := l.Listener.Accept()
	if err != nil {
		release()
		return nil, err
	}
	return &limitedConn{conn, release}, nil
}

func (l *limitedListener) Close() error {
	l.close()
	return l.Listener.Close()
}

type limitedConn struct {
	net.Conn
	release func()
}

func (c *limitedConn) NetConn() net.Conn { return c.Conn }

func (c *limitedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}
