package relay_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
)

func TestX3007AConnectionGoesRoundACutPathUntilThatHeals(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	direct := r.dialer(config.Admin)
	var healed atomic.Bool
	cut := direct.Over(func(ctx context.Context, to config.Node) (net.Conn, error) {
		if !healed.Load() {
			return nil, os.ErrDeadlineExceeded
		}
		return direct.Connect(ctx, to)
	})
	ways := []relay.Way{{Name: "another that is cut", Connect: cut.Connect}, {Name: r.via.Name, Connect: r.through(config.Admin).Connect}}
	detours := relay.NewDetours(cut, func(config.Node) []relay.Way { return ways }, slog.New(slog.DiscardHandler))
	defer detours.Close()
	channel := r.dial(detours.Dialer(), r.target)
	reach := func(forwarded int) {
		for began := time.Now(); transport.Ping(t.Context(), channel) != nil || len(r.service.Forwarded()) != forwarded; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the server is not reached with %d accounts forwarded", forwarded)
			}
		}
	}
	reach(1)
	healed.Store(true)
	reach(0)
}

func TestX3006StoresAndServersAreForwardedToOneAnother(t *testing.T) {
	r := newRig(t)
	store := r.service.Dialer.Grid.Stores()[0]
	r.serve(transport.NewServer(r.dialer(store.Name).Cred), store)
	if err := r.service.Dialer.Cred.Gate().Retire(); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		from, to  config.Node
		forwarded bool
	}{{store, r.target, true}, {r.dead, store, true}, {r.dead, r.target, false}} {
		if err := transport.Ping(t.Context(), r.dial(r.through(c.from.Name), c.to)); (err == nil) != c.forwarded {
			t.Errorf("%s pinged %s, and got %v", c.from.Name, c.to.Name, err)
		}
	}
}
