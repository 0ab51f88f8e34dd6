package metaclient

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	north1 = iota
	north2
	south1
	south2
)

// grid is four scripted servers over one shared record of changes. The client
// is in the south.
type grid struct {
	mu        sync.Mutex
	servers   [4]*scriptedServer
	downError error
	sessions  uint64
	closed    []uint64
	expired   uint64 // sessions up to this one have ended
	lowWater  uint64
	outcomes  map[uint64]bool
	applied   []string
	holds     []*wire.Hold
	refusals  []error // of the next removals

	pings, keepAlives int
}

type scriptedServer struct {
	grid         *grid
	name         string
	availability *wire.Availability
	down         bool
	paused       bool
	backlog      []func()      // what arrived during the pause, even on streams since ended
	lag          time.Duration // of all that it does
	mute         bool          // it applies changes but does not answer them
	refuseNext   bool
	dials        int
	declared     time.Time // when the client last said that it is at work
	echo         time.Time // the stamp that it last sent back
	stream       *scriptedStream
}

type scriptedStream struct {
	server  *scriptedServer
	ctx     context.Context
	cancel  context.CancelFunc
	replies chan *wire.Replies
	refused bool
}

func primary(epoch uint64) *wire.Availability {
	return &wire.Availability{Role: wire.Availability_PRIMARY, Epoch: epoch, Writable: true}
}

func stale(seq uint64) *wire.Availability {
	return &wire.Availability{Role: wire.Availability_STALE, Position: &wire.Position{Epoch: 1, Seq: seq}}
}

func read() *wire.Request {
	return &wire.Request{Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{}}}
}

func change(name string) *wire.Request {
	return &wire.Request{Op: &wire.Request_Remove{Remove: &wire.Remove{Name: []byte(name)}}}
}

// answerer reads, and returns the name of the server that answered.
func answerer(t *testing.T, r *Router) string {
	t.Helper()
	reply, err := r.Do(t.Context(), read())
	if err != nil {
		t.Fatal(err)
	}
	return string(reply.Data)
}

// scripted runs a test on a fake clock, with north1 as the primary.
func scripted(t *testing.T, o Options, test func(*testing.T, *grid, *Router)) {
	synctest.Test(t, func(t *testing.T) {
		g := &grid{outcomes: map[uint64]bool{}, downError: wire.Unreachable}
		var conns []*conn
		for i, name := range []string{"north1", "north2", "south1", "south2"} {
			g.servers[i] = &scriptedServer{grid: g, name: name, availability: &wire.Availability{Role: wire.Availability_FOLLOWER}}
			conns = append(conns, newConn(name, i >= south1, g.servers[i]))
		}
		g.servers[north1].availability = primary(1)
		r := start(o, conns)
		defer r.Close()
		synctest.Wait()
		test(t, g, r)
	})
}

func (g *grid) set(do func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	do()
}

func (g *grid) each(servers []int, do func(*scriptedServer)) {
	g.set(func() {
		for _, i := range servers {
			do(g.servers[i])
		}
	})
	synctest.Wait()
}

func (g *grid) stand(availability *wire.Availability, servers ...int) {
	g.each(servers, func(s *scriptedServer) {
		s.availability = availability
		s.stream.replies <- &wire.Replies{Availability: availability}
	})
}

func (g *grid) kill(servers ...int) {
	g.each(servers, func(s *scriptedServer) { s.down = true; s.stream.cancel() })
}

func (g *grid) pause(servers ...int) { g.each(servers, func(s *scriptedServer) { s.paused = true }) }

func (g *grid) resume(servers ...int) {
	g.each(servers, func(s *scriptedServer) {
		for _, do := range s.backlog {
			do()
		}
		s.paused, s.backlog = false, nil
	})
}

func (g *grid) warmUp(t *testing.T, r *Router) {
	t.Helper()
	if _, err := r.Session(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func (g *grid) wantApplied(t *testing.T, want ...string) {
	t.Helper()
	g.mu.Lock()
	defer g.mu.Unlock()
	if !slices.Equal(g.applied, want) {
		t.Fatalf("applied %v, want %v", g.applied, want)
	}
}

func (s *scriptedServer) whenRunning(do func()) {
	switch {
	case s.paused:
		s.backlog = append(s.backlog, do)
	case s.lag > 0:
		time.AfterFunc(s.lag, func() { s.grid.set(do) })
	default:
		do()
	}
}

func (s *scriptedServer) open(ctx context.Context) (stream, error) {
	s.grid.mu.Lock()
	defer s.grid.mu.Unlock()
	if s.dials++; s.down {
		return nil, s.grid.downError
	}
	st := &scriptedStream{server: s, replies: make(chan *wire.Replies, 1024)}
	st.ctx, st.cancel = context.WithCancel(ctx)
	s.stream = st
	s.whenRunning(func() { st.replies <- &wire.Replies{Availability: s.availability} })
	return st, nil
}

func (s *scriptedServer) close() {}

func (st *scriptedStream) Recv() (*wire.Replies, error) {
	select {
	case batch := <-st.replies:
		batch.Stamp = time.Now().UnixNano()
		return batch, nil
	case <-st.ctx.Done():
		return nil, st.server.grid.downError
	}
}

func (st *scriptedStream) Send(batch *wire.Requests) error {
	s := st.server
	s.grid.mu.Lock()
	defer s.grid.mu.Unlock()
	s.whenRunning(func() {
		s.echo = time.Unix(0, batch.Echo)
		if batch.AtWork {
			s.declared = time.Now()
		}
		if len(batch.Requests) == 0 {
			s.grid.pings++
			st.replies <- &wire.Replies{Availability: s.availability}
		}
		for _, req := range batch.Requests {
			reply := &wire.Reply{Id: req.Id, Data: []byte(s.name)}
			reply.Failure = wire.FailureOf(st.answer(req, reply))
			if s.availability.DiskHungSeconds == 0 && (!s.mute || req.Class() != wire.Change) {
				st.replies <- &wire.Replies{Replies: []*wire.Reply{reply}}
			}
		}
	})
	return nil
}

func (st *scriptedStream) answer(req *wire.Request, reply *wire.Reply) error {
	s, g := st.server, st.server.grid
	switch req.Class() {
	case wire.Read:
		reply.Stale = s.availability.Role == wire.Availability_STALE
		if reply.Stale && !req.AllowStale {
			return wire.WrongServer
		}
		if req.GetLookup() != nil {
			return wire.NotFound
		}
		if req.GetOpen() != nil {
			return wire.Gone
		}
	case wire.ForPrimary:
		g.keepAlives++
		g.holds = req.GetKeepAlive().GetHolds()
	case wire.Change:
		if st.refused || s.refuseNext || !s.availability.Writable {
			st.refused, s.refuseNext = true, false
			return wire.WrongServer
		}
		return g.apply(req, reply)
	}
	return nil
}

func (g *grid) apply(req *wire.Request, reply *wire.Reply) error {
	switch {
	case req.GetOpenSession() != nil:
		g.sessions++
		reply.Session = g.sessions
	case req.Session <= g.expired:
		return wire.SessionExpired
	case req.GetCloseSession() != nil:
		g.closed = append(g.closed, req.Session)
	case req.GetTakeInodes() != nil:
		g.sessions++
		reply.InodeRange = g.sessions
	case req.GetRemove() != nil && len(g.refusals) > 0:
		refusal := g.refusals[0]
		g.refusals = g.refusals[1:]
		return refusal
	case req.Id < g.lowWater:
		return wire.Invalid
	case !g.outcomes[req.Id]:
		g.outcomes[req.Id], g.lowWater = true, max(g.lowWater, req.LowWater)
		g.applied = append(g.applied, string(req.GetRemove().GetName()))
	}
	return nil
}

func (c *Call) ended() bool {
	select {
	case <-c.Done():
		return true
	default:
		return false
	}
}
