package gridtest

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

// NarrowLink gives the link a round trip of 9 ms and a rate, or no limit for 0.
func NarrowLink(t *testing.T, g *Grid, mbit float64) {
	t.Helper()
	Succeed(t, g.Lab.SetLink(context.Background(), link.Conditions{RTT: 9 * time.Millisecond, Mbit: mbit}))
}

// InterceptLink stands in for the emulated link, and returns its address. It calls before ahead of each
// connection, and has send carry what the dialer sends.
func InterceptLink(t *testing.T, before func(transport.Crossing), send func(far io.Writer, near io.Reader)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Succeed(t, err)
	t.Cleanup(func() { listener.Close() })
	serve := func(near net.Conn) {
		defer near.Close()
		to, err := transport.ReadCrossing(near)
		if err != nil {
			return
		}
		before(to)
		far, err := net.Dial("tcp", to.Address)
		if err != nil {
			return
		}
		go func() {
			send(far, near)
			far.Close()
		}()
		_, _ = io.Copy(near, far)
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go serve(near)
		}
	}()
	return listener.Addr().String()
}
