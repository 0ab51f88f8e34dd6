package storeclient

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A peer that was forgotten as idle would have a successor, whose wait would start again.
func TestX1451AJammedPeerIsKeptUntilItsWaitIsOver(t *testing.T) {
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer relay.Close()
	go func() {
		for conn, err := relay.Accept(); err == nil; conn, err = relay.Accept() {
			conn.Close()
		}
	}()
	c := New(Options{
		Dialer: testgrid.New(t).Dialer(config.Admin),
		Stores: func(context.Context) ([]*wire.StoreInfo, error) { return nil, nil },
	})
	defer c.Close()
	p, err := c.newPeer(&wire.StoreInfo{Name: "store", Address: relay.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	waited := func(now time.Time) bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.jammedLocked(true, jamLasts, now)
	}
	began := time.Now()
	for p.idle = idleTicks - 1; !waited(began); time.Sleep(10 * time.Millisecond) {
		if p.conns[0].Connect(); time.Since(began) > time.Minute {
			t.Fatal("the jam was not noticed")
		}
	}
	if p.idle != 0 {
		t.Error("a peer that is waited for is about to be forgotten")
	}
	if waited(began.Add(jamLasts)) {
		t.Error("the wait has no end")
	}

	t.Run("X2173 a read gives up within a minute", func(t *testing.T) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if !p.jammedLocked(true, toRead.jammed, began.Add(25*time.Second)) || p.jammedLocked(true, toRead.jammed, began.Add(35*time.Second)) {
			t.Error("a read's wait should end between 25 and 35 s")
		}
	})
}

// A site that has no stores is not always dropped, as when the witness is down.
func TestX1771WaitingForADropTakesInTheUsualPatience(t *testing.T) {
	for name, c := range map[string]struct {
		from, until time.Duration // while a drop is expected
		slowUntil   time.Duration // while a store is only slow
		want        time.Duration
	}{
		"no drop is expected":     {want: defaultPatience},
		"it never comes":          {until: time.Hour, want: wire.StorelessWait},
		"it is expected late":     {from: 10 * time.Second, until: time.Hour, want: wire.StorelessWait},
		"it is no more expected":  {until: 45 * time.Second, want: wire.StorelessWait},
		"it came early":           {until: 20 * time.Second, want: 20*time.Second + defaultPatience},
		"a slow store then fails": {until: 55 * time.Second, slowUntil: time.Minute, want: time.Minute + defaultPatience},
		"a store stays slow":      {until: time.Hour, slowUntil: time.Hour, want: slowPatience + 11*time.Second},
	} {
		left, now := patience{limit: defaultPatience}, time.Duration(0)
		for now >= c.from && now < c.until && left.awaitDrop(time.Second) || left.spend(0, time.Second, now < c.slowUntil) {
			now += time.Second
		}
		if now != c.want {
			t.Errorf("%s: it gave up after %v, not %v", name, now, c.want)
		}
	}
}

// The store's kernel takes the connection, and the store is too busy to come to it, even to send a notice.
func TestO15AStoreThatIsTooBusyToSaySoIsWaitedFor(t *testing.T) {
	t.Parallel()
	backlog, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer backlog.Close()
	up := &wire.StoreInfo{Id: 1, Name: "store", Address: backlog.Addr().String(), State: wire.StoreInfo_UP}
	down := up.CloneVT()
	down.State = wire.StoreInfo_DOWN
	c := New(Options{
		Dialer: testgrid.New(t).Dialer(config.Admin), CurrentAt: func(bool) bool { return true },
		Stores: func(ctx context.Context) ([]*wire.StoreInfo, error) { <-ctx.Done(); return nil, ctx.Err() },
	})
	defer c.Close()
	p, err := c.acquire(up)
	if err != nil {
		t.Fatal(err)
	}
	p.release()
	for p.conns[1].Connect(); p.pulse.KeptWaiting().IsZero(); {
		time.Sleep(10 * time.Millisecond)
	}
	for _, test := range []struct {
		what     string
		answers  bool          // pings, on another connection
		listedAt time.Duration // for the last time as up, after it was first found not to answer
		now      *wire.StoreInfo
		want     bool
	}{
		{"answers only pings", true, 0, up, true},
		{"hangs", false, 3 * time.Second, down, false},
		{"has had late heartbeats since", false, 20 * time.Second, down, true},
	} {
		began := time.Now().Add(-time.Minute)
		c.storeList.current.Store(&listing{byID: map[uint32]*wire.StoreInfo{1: up}, fetched: began.Add(test.listedAt)})
		p.mu.Lock()
		if p.answered, p.ignoredFrom, p.lapsesFrom = (time.Time{}), began, began; test.answers {
			p.answered = time.Now()
		}
		p.mu.Unlock()
		if got := c.onlySlow(test.now, toRead); got != test.want {
			t.Errorf("a store that %s is waited for: %v", test.what, got)
		}
	}
}

func TestX2172EarlierOutagesDoNotLengthenTheWaitForADeadStore(t *testing.T) {
	for name, c := range map[string]struct {
		lives, answersEvery, worksFor int // in ticks, between its second revival and its silence
		want                          int
	}{
		"it was prompt":              {lives: 20, answersEvery: 2, want: silentTicks},
		"it has only just answered":  {lives: 4, answersEvery: 2, want: slowTicks},
		"every answer is late":       {lives: 60, answersEvery: 20, want: slowTicks},
		"long work would be redone":  {lives: 20, answersEvery: 2, worksFor: 10, want: slowTicks},
		"short work would be redone": {lives: 20, answersEvery: 2, worksFor: 2, want: silentTicks},
	} {
		p := &peer{client: &Client{ctx: t.Context()}, alive: newLifetime(t.Context()), failing: true, pinging: [2]bool{true, true}}
		p.revivals, p.revived = slowAfterRevivals, time.Now().Add(time.Hour) // however slowly this test runs
		for left := c.lives - 1; left >= 0; left-- {
			if left < c.worksFor {
				p.load.Store(1)
			}
			p.heard.Store(left%c.answersEvery == 0)
			p.tick(0)
		}
		p.load.Store(1)
		waited := 0
		for ; !p.mute; waited++ {
			p.tick(0)
		}
		if waited != c.want {
			t.Errorf("%s: given up after %d ticks, want %d", name, waited, c.want)
		}
	}
}
