package pace

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var quiet = slog.New(slog.DiscardHandler)

// serve runs a coordinator. One that is hung answers a sender once, and then never.
func serve(t testing.TB, g *testgrid.Grid, name string, ceiling float64, hung bool) (c *Coordinator, stop func()) {
	node, _ := g.Node(name)
	l, err := transport.Listen(node)
	if err != nil {
		t.Fatal(err)
	}
	d := g.Dialer(name)
	c = NewCoordinator(d, quiet)
	c.ceiling = ceiling
	rpc := transport.NewServer(d.Cred)
	if hung {
		wire.RegisterPacingServer(rpc, hanging{c, new(sync.Once)})
	} else {
		wire.RegisterPacingServer(rpc, c)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { _ = rpc.Serve(l) })
	tasks.Go(func() { c.Run(ctx) })
	stop = func() { cancel(); rpc.Stop(); tasks.Wait() }
	t.Cleanup(stop)
	return c, stop
}

type hanging struct {
	*Coordinator
	greet *sync.Once
}

func (h hanging) Pace(stream wire.Pacing_PaceServer) error {
	h.greet.Do(func() { _ = stream.Send(&wire.Permits{}) })
	<-stream.Context().Done()
	return nil
}

func startPacer(t testing.TB, g *testgrid.Grid) *Pacer {
	p, stop := Start(g.Dialer("northgate-store1"), quiet)
	t.Cleanup(stop)
	return p
}

// sendUntilServedBy keeps asking until the permits come from c.
func sendUntilServedBy(t *testing.T, p *Pacer, c *Coordinator) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, before := c.Use()
	for now := before; now.Bytes == before.Bytes; _, now = c.Use() {
		if p.Wait(ctx, Flow{Class: Repair}, 1000) != nil || !wait.Sleep(ctx, time.Millisecond) {
			t.Fatal("the sender never came to this coordinator")
		}
	}
}

func TestASenderMovesToTheOtherCoordinatorAndBack(t *testing.T) {
	g := testgrid.New(t)
	spare, _ := serve(t, g, "northgate-meta1", 0, false)
	first, stop := serve(t, g, "northgate-meta2", 0, false)
	p := startPacer(t, g)
	sendUntilServedBy(t, p, first)
	stop()
	sendUntilServedBy(t, p, spare)
	first, _ = serve(t, g, "northgate-meta2", 0, false)
	sendUntilServedBy(t, p, first)
}

func TestAHungCoordinatorCostsOnlyTime(t *testing.T) {
	g := testgrid.New(t)
	spare, _ := serve(t, g, "northgate-meta1", 0, false)
	serve(t, g, "northgate-meta2", 0, true)
	sendUntilServedBy(t, startPacer(t, g), spare)
}

func TestWaitersGoWhenTheLastCoordinatorDies(t *testing.T) {
	g := testgrid.New(t)
	c, stop := serve(t, g, "northgate-meta2", 1000, false)
	p := startPacer(t, g)
	sendUntilServedBy(t, p, c)

	brief, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := p.Wait(brief, Flow{Large, 1, 1}, 100<<20); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a day's worth of the ceiling gave %v", err)
	}
	if err := p.Wait(brief, Flow{Small, 2, 0}, 4096); err != nil {
		t.Fatalf("a light user's small save had to wait: %v", err)
	}
	done := make(chan error)
	go func() { done <- p.Wait(t.Context(), Flow{Large, 1, 1}, 100<<20) }()
	stop()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
}

func TestOnlyServersHaveASay(t *testing.T) {
	g := testgrid.New(t)
	serve(t, g, "northgate-meta1", 0, false)
	conn, err := g.Dialer(config.Admin).Dial(g.Metas()[0])
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, err = wire.NewPacingClient(conn).Survey(t.Context(), &wire.LinkPolicy{Ceiling: 1})
	if err = transport.FromError(err); !errors.Is(err, wire.Unauthorized) {
		t.Errorf("a client's policy gave %v", err)
	}
}

func FuzzAsks(f *testing.F) {
	seed, _ := (&wire.Asks{Asks: []*wire.Ask{{Flow: 1, Class: 2, Turn: 5, Bytes: 9}, {Flow: 2, Class: 9, Bytes: 1 << 63}, {Flow: 1, End: true}}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch wire.Asks
		if batch.UnmarshalVT(data) != nil {
			return
		}
		c := &Coordinator{queue: newQueue(), governor: newGovernor(), tokens: 1}
		s := &sender{claims: map[uint64]*claim{}}
		_ = c.note(s, batch.Asks)
		c.handOut()
		c.sumUp()
		if c.dismiss(s); !c.queue.empty() {
			t.Error("a sender that has left is still in the queue")
		}
	})
}

// BenchmarkAStormsPermits has 64 stores ask for a link of 10 GB/s, a part at a time. They send nothing.
func BenchmarkAStormsPermits(b *testing.B) {
	const stores, uploads, part, rate = 64, 4, 256 << 10, 10e9
	g := testgrid.New(b)
	serve(b, g, "northgate-meta2", rate, false)
	serve(b, g, "southmere-meta2", rate, false)
	ctx, cancel := context.WithCancel(b.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	var sent atomic.Int64
	for store := range stores {
		p := startPacer(b, g)
		for upload := range uploads {
			senders.Go(func() {
				flow := Flow{Class: Large, User: uint32(store % 16), Turn: int64(1 + store*uploads + upload)}
				for p.Wait(ctx, flow, part) == nil && wait.Sleep(ctx, 200*time.Microsecond) {
					sent.Add(part)
				}
			})
		}
	}
	time.Sleep(5 * time.Second) // for the rate to be found
	sent.Store(0)
	for b.Loop() {
		time.Sleep(100 * time.Millisecond)
	}
	b.ReportMetric(float64(sent.Load())/b.Elapsed().Seconds()/1e9, "GB/s")
}
