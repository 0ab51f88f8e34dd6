package transport

import (
	"context"
	"net"
)

// A Network carries a process's connections.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

// A Host is what all of one process's connections share.
type Host struct {
	network             Network
	watching, screening idleSweeper // screening may wait for a disk, so it has its own
	storeRedials        redials
}

// NewHost returns the Host of a process on a network.
func NewHost(network Network) *Host {
	return &Host{network: network, watching: idleSweeper{every: watchTick}, screening: idleSweeper{every: screenEvery}}
}

// ThisHost returns the calling process's Host. Only the simulation replaces it, before
// any connection is made, since it runs many processes in one.
var ThisHost = func() *Host { return realHost }

var realHost = NewHost(tcpNetwork{})

type tcpNetwork struct{}

func (tcpNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (tcpNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }
