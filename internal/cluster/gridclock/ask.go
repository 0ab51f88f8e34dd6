package gridclock

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// patience is how long a server has to answer. One that was out of reach last time
	// gets only long enough to be dialled again.
	patience       = 1500 * time.Millisecond
	redialPatience = 300 * time.Millisecond
	// roundPause and linger bound the load: ten rounds a second, on connections that are kept.
	roundPause = 100 * time.Millisecond
	linger     = 30 * time.Second
	// aloneFor is how long a round that nobody answered speaks for the next.
	aloneFor = time.Second
)

var (
	// ErrUnknown means that some metadata servers answered, and none knew the clock.
	ErrUnknown = wire.Errorf(wire.NotFound, "no metadata server knows that clock")
	// ErrAlone means that none answered.
	ErrAlone = wire.Errorf(wire.Unreachable, "no metadata server is in reach to tell the time")
)

// An Asker is a table that fills its gaps from the metadata servers, while Run runs.
type Asker struct {
	Table
	dialer *transport.Dialer
	wanted wait.Notifier
	alone  atomic.Pointer[time.Time] // when the last round ended, if nobody answered it

	mu   sync.Mutex
	next *round // has yet to begin, so its answers are newer than whatever its callers were shown
}

// A round is one query to every metadata server, which many callers share.
type round struct {
	clocks   map[uint64]chan struct{} // each is closed once it is known
	answered atomic.Bool
	done     chan struct{}
}

func newRound() *round { return &round{clocks: map[uint64]chan struct{}{}, done: make(chan struct{})} }

// NewAsker returns an asker, by which the dialer's credential then judges short-lived certificates.
func NewAsker(dialer *transport.Dialer) *Asker {
	a := &Asker{dialer: dialer, wanted: wait.NewNotifier(), next: newRound()}
	dialer.Cred.SetClocks(a)
	return a
}

// Ask tells the time on a clock. If it is not known, Ask waits for at most two rounds.
// The clock must come from something that a server has sealed or signed.
func (a *Asker) Ask(ctx context.Context, clock uint64) (int64, error) {
	if now, known := a.Read(clock); known {
		return now, nil
	}
	r, learnt := a.want(clock)
	select {
	case <-learnt:
	case <-r.done:
	case <-ctx.Done():
	}
	switch now, known := a.Read(clock); {
	case known:
		return now, nil
	case ctx.Err() != nil:
		return 0, wire.Interrupted
	case learnt == nil:
		return 0, wire.Errorf(wire.OverLimit, "too many clocks are being asked about")
	case r.answered.Load():
		return 0, ErrUnknown
	}
	return 0, ErrAlone
}

// Alone reports whether asking has just proved to be in vain. If so, it asks again
// without making the caller wait.
func (a *Asker) Alone(clock uint64) bool {
	if at := a.alone.Load(); at == nil || time.Since(*at) > aloneFor {
		return false
	}
	a.want(clock)
	return true
}

// want adds a clock to the next round. The channel is nil if that is full.
func (a *Asker) want(clock uint64) (*round, chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.next
	if r.clocks[clock] == nil && len(r.clocks) < maxClocks {
		r.clocks[clock] = make(chan struct{})
	}
	a.wanted.Notify()
	return r, r.clocks[clock]
}

// Run does the asking, until ctx ends. It has connections only while there is some to do.
func (a *Asker) Run(ctx context.Context) {
	var channels []*grpc.ClientConn
	var idle <-chan time.Time
	hangUp := func() {
		for _, channel := range channels {
			channel.Close()
		}
		channels, idle = nil, nil
	}
	defer hangUp()
	for {
		select {
		case <-ctx.Done():
			close(a.next.done) // and it stays the next, so nobody waits again
			return
		case <-idle:
			hangUp()
		case <-a.wanted:
			if channels == nil {
				channels = a.dial()
			}
			a.runRound(ctx, channels)
			wait.Sleep(ctx, roundPause)
			idle = time.After(linger)
		}
	}
}

func (a *Asker) dial() (channels []*grpc.ClientConn) {
	for _, node := range a.dialer.Grid.Metas() {
		// Dial fails only for a credential of another grid, with which no server starts.
		if channel, err := a.dialer.Dial(node); err == nil {
			channels = append(channels, channel)
		}
	}
	return channels
}

func (a *Asker) runRound(ctx context.Context, channels []*grpc.ClientConn) {
	a.mu.Lock()
	r := a.next
	a.next = newRound()
	a.mu.Unlock()
	defer close(r.done)
	missing := maps.Clone(r.clocks)
	if len(missing) == 0 {
		return
	}

	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	query, answers := &wire.ClockQuery{Clocks: slices.Collect(maps.Keys(missing))}, make(chan *wire.ClockReadings, len(channels))
	for _, channel := range channels {
		asking.Go(func() { answers <- askOne(ctx, channel, query) })
	}
	for left := len(channels); left > 0 && len(missing) > 0; left-- {
		answer := <-answers
		if answer != nil {
			r.answered.Store(true)
			a.alone.Store(nil)
		}
		for clock, now := range answer.GetNow() {
			if learnt := missing[clock]; learnt != nil {
				a.Learn(Reading{clock, now})
				close(learnt)
				delete(missing, clock)
			}
		}
	}
	if !r.answered.Load() {
		a.alone.Store(new(time.Now()))
	}
}

// askOne returns nil unless the answer is fresh.
func askOne(ctx context.Context, channel *grpc.ClientConn, query *wire.ClockQuery) *wire.ClockReadings {
	limit, asked, failed := patience, time.Now(), channel.GetState() == connectivity.TransientFailure
	if failed {
		limit = redialPatience
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answer, err := wire.NewClocksClient(channel).Read(ctx, query, grpc.WaitForReady(failed))
	if err != nil || time.Since(asked) > patience {
		return nil
	}
	return answer
}

// Earliest returns the earliest time of day at any metadata server that answers, or
// own if that is earlier. It makes connections of its own, so it is for rare use.
func (a *Asker) Earliest(ctx context.Context, own int64) int64 {
	channels := a.dial()
	answers := make(chan *wire.ClockReadings)
	for _, channel := range channels {
		go func() {
			answer := askOne(ctx, channel, &wire.ClockQuery{})
			channel.Close()
			answers <- answer
		}()
	}
	for range channels {
		if answer := <-answers; answer != nil {
			own = min(own, answer.Wall)
		}
	}
	return own
}

// A Service answers other servers' askers from a table.
type Service struct {
	Table *Table
	Wall  func() time.Time
}

// Read implements wire.ClocksServer.
func (s Service) Read(ctx context.Context, query *wire.ClockQuery) (*wire.ClockReadings, error) {
	if role := transport.Peer(ctx).Role; role != auth.RoleMeta && role != auth.RoleStore {
		return nil, transport.Error(wire.Errorf(wire.Unauthorized, "only metadata servers and stores may ask the time"))
	}
	answer := &wire.ClockReadings{Now: map[uint64]int64{}, Wall: s.Wall().UnixNano()}
	for _, clock := range query.Clocks[:min(len(query.Clocks), maxClocks)] {
		if now, known := s.Table.Read(clock); known {
			answer.Now[clock] = now
		}
	}
	return answer, nil
}
