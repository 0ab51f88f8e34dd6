package transport

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// DialTimeout limits a TCP handshake. That needs only the peer's kernel, so a busy peer does not delay
// it. Giving up early, and trying afresh, ends an outage sooner than the kernel's doubling retransmissions would.
const DialTimeout = 1500 * time.Millisecond

// lookUpTimeout limits a dial as a whole, with the look-up of a name.
const lookUpTimeout = 10 * time.Second

// A Network carries a process's connections.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error) // it gives up on a peer that is silent for DialTimeout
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

// Dial has the kernel keep the time. A timer in a starved process would end connections that had long been made.
func (tcpNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	d := net.Dialer{Timeout: lookUpTimeout, Control: prepareDial}
	c, err := d.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	raw, _ := c.(*net.TCPConn).SyscallConn() // only a nil connection has none
	if err := limitSilence(raw, 0); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	SuitDistance(c.(*net.TCPConn)) // a relay's onward connection gets no socket
	return c, nil
}

// limitSilence sets how long the kernel goes on sending without an acknowledgement. Zero is its default.
func limitSilence(raw syscall.RawConn, limit time.Duration) error {
	return raw.Control(func(fd uintptr) {
		// A kernel without the option leaves the dial to lookUpTimeout.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
}

func (tcpNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }
