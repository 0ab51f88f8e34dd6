package locks

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/kv"
	locktable "github.com/twinfs/twinfs/internal/meta/namespace/locks"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const theFile, fileBytes, clients, owners = 1, 3, 3, 2

// A world is a primary, some clients, and what their programs believe. It runs in virtual time.
type world struct {
	t       *testing.T
	workers *wait.Workers
	clients [clients]*client

	mu       sync.Mutex
	random   *rand.Rand
	keys     kv.Memory
	faulty   bool
	readOnly bool
	commits  int
	believed [clients][owners][fileBytes]wire.Lock_Kind
}

// A client is also its own way to the primary, which keeps its requests in order.
type client struct {
	*world
	blankets *Blankets
	session  uint64
	epoch    uint64
	last     chan struct{}
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, workers: wait.NewWorkers(), random: rand.New(rand.NewPCG(seed, 0))}
	for i := range w.clients {
		c := &client{world: w, session: uint64(i), last: make(chan struct{})}
		close(c.last)
		c.blankets, w.clients[i] = NewBlankets(c, w.workers), c
		c.blankets.now = time.Now
		c.blankets.Enable()
	}
	t.Cleanup(w.workers.Stop)
	return w
}

func (w *world) draw(n int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.random.IntN(n)
}

func (c *client) Order(context.Context, *wire.Request) error { return nil }
func (c *client) TakesBlankets() bool                        { return true }

func (c *client) Start(_ context.Context, req *wire.Request) func() (*wire.Reply, error) {
	delay, fate := time.Duration(1+c.draw(10))*time.Millisecond, c.draw(10)
	c.mu.Lock()
	defer c.mu.Unlock()
	var err error
	earlier, done := c.last, make(chan struct{})
	c.last = done
	go func() {
		defer close(done)
		time.Sleep(delay)
		<-earlier
		c.mu.Lock()
		defer c.mu.Unlock()
		switch {
		case req.LockEpoch != c.epoch:
			err = wire.LocksExpired
		case c.readOnly:
			err = wire.ReadOnly
		case c.faulty && fate < 2:
			err = []error{wire.ReadOnly, wire.Unknown}[fate]
		default:
			c.commits++
			if err = c.keys.Update(func(tx kv.Txn) error {
				return locktable.Set(tx, theFile, c.session, 0, req.GetSetLock().Lock)
			}); c.faulty && fate == 2 {
				err = wire.Unknown
			}
			c.check()
		}
	}()
	return func() (*wire.Reply, error) {
		<-done
		time.Sleep(delay)
		return new(wire.Reply), err
	}
}

// check fails unless the programs' locks are compatible, and the primary would refuse a stranger each of them.
func (w *world) check() {
	for at := range uint64(fileBytes) {
		holders, strongest := w.holders(at)
		if holders > 1 && strongest == wire.Lock_EXCLUSIVE || w.atPrimary(at) < strongest {
			w.t.Errorf("programs believe in %v, and at byte %d the primary has %v", w.believed, at, w.atPrimary(at))
		}
	}
}

func (w *world) holders(at uint64) (count int, strongest wire.Lock_Kind) {
	for _, client := range w.believed {
		for _, owner := range client {
			if owner[at] != wire.Lock_UNLOCK {
				count, strongest = count+1, max(strongest, owner[at])
			}
		}
	}
	return count, strongest
}

func (w *world) atPrimary(at uint64) wire.Lock_Kind {
	for _, probe := range []wire.Lock_Kind{wire.Lock_SHARED, wire.Lock_EXCLUSIVE} {
		if held, _ := locktable.Test(&w.keys, theFile, clients, &wire.Lock{Kind: probe, Start: at, End: at}); held != nil {
			return held.Kind
		}
	}
	return wire.Lock_UNLOCK
}

// set is a program's call. Meanwhile that program counts only on the weaker of its old and new locks.
func (c *client) set(l *wire.Lock) error {
	c.mu.Lock()
	epoch, believed := c.epoch, c.believed[c.session][l.Owner][l.Start:l.End+1]
	before := slices.Clone(believed)
	for i := range believed {
		believed[i] = min(believed[i], l.Kind)
	}
	c.mu.Unlock()
	ended := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.epoch != epoch
	}
	req := &wire.Request{Session: c.session, LockEpoch: epoch, Op: &wire.Request_SetLock{SetLock: &wire.SetLock{File: &wire.Ref{Ino: theFile}, Lock: l}}}
	_, err := c.blankets.start(c.t.Context(), setting{req, ended, true, func(context.Context) bool { return true }})()
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := 0; i < len(believed) && err == nil && c.epoch == epoch; i++ {
		believed[i] = l.Kind
	}
	if errors.Is(err, wire.Locked) && c.epoch == epoch {
		copy(believed, before)
	}
	c.check()
	return err
}

func (c *client) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.epoch++
	clear(c.believed[c.session][:])
	if err := c.keys.Update(func(tx kv.Txn) error { _, err := locktable.ReleaseSession(tx, c.session); return err }); err != nil {
		c.t.Error(err)
	}
}

// wander is a program that locks in bursts, and lets go of everything after a failure.
func (c *client) wander(owner uint64) {
	for range c.draw(30) {
		start := c.draw(fileBytes)
		l := &wire.Lock{Kind: wire.Lock_Kind(c.draw(3)), Owner: owner, Start: uint64(start), End: uint64(start + c.draw(fileBytes-start))}
		rests := c.draw(5) == 0
		if rests {
			l = &wire.Lock{Owner: owner, End: fileBytes - 1}
		}
		err := c.set(l)
		for retryable(err) {
			err = c.set(&wire.Lock{Owner: owner, End: fileBytes - 1})
		}
		switch {
		case errors.Is(err, wire.Locked):
			c.clients[c.draw(clients)].blankets.Lift(c.t.Context())
		case c.draw(25) == 0:
			c.expire()
		case rests && c.draw(2) == 0:
			time.Sleep(time.Duration(c.draw(12)) * time.Second)
		case c.draw(8) == 0:
			time.Sleep(time.Duration(c.draw(3000)) * time.Millisecond)
		}
	}
}

func TestBlanketsKeepProgramsApartAndLeaveNothingBehind(t *testing.T) {
	for seed := range uint64(300) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed)
			w.faulty = seed%2 == 0
			var programs sync.WaitGroup
			for i := range 1 + seed/2%(clients*owners) {
				programs.Go(func() { w.clients[i/owners].wander(i % owners) })
			}
			programs.Wait()
			time.Sleep(time.Minute)
			w.mu.Lock()
			defer w.mu.Unlock()
			for at := range uint64(fileBytes) {
				if _, want := w.holders(at); w.atPrimary(at) != want {
					t.Errorf("seed %d: byte %d is left %v, where programs believe in %v", seed, at, w.atPrimary(at), w.believed)
				}
			}
		})
	}
}

func TestALoneClientCommitsOnlyItsFirstLocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		c := w.clients[0]
		for range 100 {
			for _, kind := range []wire.Lock_Kind{wire.Lock_SHARED, wire.Lock_UNLOCK, wire.Lock_EXCLUSIVE, wire.Lock_UNLOCK} {
				if err := c.set(&wire.Lock{Kind: kind}); err != nil {
					t.Fatal(err)
				}
			}
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if w.commits != 4 || w.keys.Len() != 0 || len(c.blankets.byFile) != 0 {
			t.Errorf("%d commits left %d keys and %d families; want a lock and a blanket, both released", w.commits, w.keys.Len(), len(c.blankets.byFile))
		}
	})
}

func TestALockThatIsReleasedWhileItsBlanketCannotBeLiftedIsNotSetLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		c, shared, none := w.clients[0], &wire.Lock{Kind: wire.Lock_SHARED}, new(wire.Lock)
		err := errors.Join(c.set(shared), c.set(none), c.set(shared))
		w.readOnly = true
		c.blankets.Lift(t.Context())
		w.readOnly = false
		err = errors.Join(err, c.set(none))
		time.Sleep(time.Minute)
		if synctest.Wait(); err != nil || w.keys.Len() != 0 {
			t.Errorf("%d keys are left; %v", w.keys.Len(), err)
		}
	})
}
