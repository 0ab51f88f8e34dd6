package transport_test

import (
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAClientThatABusyStoreTurnsAwayKnowsItAndStaysAway(t *testing.T) {
	g := testgrid.New(t)
	node := g.Stores()[0]
	channel := dial(t, g.Dialer(config.Admin), node)
	if err := transport.Ping(t.Context(), channel); err == nil || transport.IsBusy(err) {
		t.Fatalf("a store that is not running gave %v", err)
	}

	// This refuses as the handshake limiter does, but at once.
	var hellos atomic.Int64
	refuse := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		hellos.Add(1)
		return nil, errors.New("too many")
	}}
	listener := must(transport.Listen(node))
	var refusing sync.WaitGroup
	refusing.Go(func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			tls.Server(c, refuse).Handshake()
			c.Close()
		}
	})
	began := time.Now()
	for !transport.IsBusy(transport.Ping(t.Context(), channel)) && time.Since(began) < time.Minute {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(time.Second)
	if err := transport.Ping(t.Context(), channel); !transport.IsBusy(err) || !errors.Is(err, wire.Unreachable) {
		t.Errorf("a busy store gave %v", err)
	}
	// The waits are at least a half, one, two and four seconds.
	if n, took := hellos.Load(), time.Since(began); n > 2+int64(took.Seconds()) {
		t.Errorf("it was dialled %d times in %v", n, took)
	}
	listener.Close()
	refusing.Wait()

	serve(t, node, g.Dialer(node.Name).Cred)
	must(call(open(t, channel), nil))
}
