package agent

import (
	"context"
	"net"
	"sync"
)

// called is a net.Listener of the connections that the mount has made itself. See callback_linux.go.
type called struct {
	made   chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newCalled() *called { return &called{made: make(chan net.Conn), closed: make(chan struct{})} }

// offer hands a connection to the server, or closes it.
func (l *called) offer(ctx context.Context, c net.Conn) (err error) {
	select {
	case l.made <- c:
		return nil
	case <-l.closed:
		err = net.ErrClosed
	case <-ctx.Done():
		err = ctx.Err()
	}
	c.Close()
	return err
}

func (l *called) Accept() (net.Conn, error) {
	select {
	case c := <-l.made:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *called) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (*called) Addr() net.Addr { return &net.UnixAddr{Net: "unix"} }
