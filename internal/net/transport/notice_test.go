package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
)

func TestX260ACrowdKeepsItsPlacesAndIsToldSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newHandshakeLimiter()
		gate.clients.TryAcquire(turnsAtOnce())
		var notices atomic.Int64
		var crowd sync.WaitGroup
		var order []int
		for i := range smallestCrowd {
			crowd.Go(func() {
				leave, err := gate.enter(t.Context(), "", func() { notices.Add(1) })
				if err != nil {
					t.Error(err)
					return
				}
				order = append(order, i)
				leave()
			})
			synctest.Wait()
		}
		const rounds = 40
		time.Sleep(rounds*shortestNoticeGap + 1)
		gate.clients.Release(1)
		crowd.Wait()
		time.Sleep(longestQueue)
		if notices.Load() != rounds*smallestCrowd || !slices.IsSorted(order) {
			t.Errorf("%d notices were sent, and the turns went %v", notices.Load(), order)
		}
	})
}

func TestX260AShortQueueIsNoCrowdUntilItStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newHandshakeLimiter()
		gate.clients.TryAcquire(turnsAtOnce())
		began := time.Now()
		var first atomic.Int64
		_, err := gate.enter(t.Context(), "", func() { first.CompareAndSwap(0, int64(time.Since(began))) })
		if told := time.Duration(first.Load()); told != 2*shortestNoticeGap || !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) != longestQueue {
			t.Errorf("it was first told after %v, and after %v it got %v", told, time.Since(began), err)
		}
		time.Sleep(longestNoticeGap)
	})
}

type readerConn struct {
	net.Conn
	from io.Reader
}

func (c *readerConn) Read(p []byte) (int, error) { return c.from.Read(p) }

func TestNoticesAreTakenOnlyFromTheHeadOfAStream(t *testing.T) {
	records := []byte{22, noticeBit, 3, noticeBit}
	sent := append([]byte{noticeBit, noticeBit | byte(Current), 0xff}, records...)
	for _, from := range []io.Reader{bytes.NewReader(sent), iotest.OneByteReader(bytes.NewReader(sent))} {
		var told []Standing
		s := newSocket(&readerConn{from: from})
		s.reader = noticeReader{s, func(standing Standing) { told = append(told, standing) }}
		if got, err := io.ReadAll(s); err != nil || !bytes.Equal(got, records) || !slices.Equal(told, []Standing{Running, Current, Writable}) {
			t.Errorf("TLS got %v, %v, and the notices were %v", got, err, told)
		}
	}
}

type countingListener struct {
	net.Listener
	accepted atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	l.accepted.Add(1)
	return c, err
}

func TestX260AClientStaysInTheQueueAndLearnsTheServersStanding(t *testing.T) {
	t.Parallel()
	b := newTwoBuilds(t)
	listener := &countingListener{Listener: b.listener}
	b.listener = listener
	server := b.serve(spoken())
	server.Announce(func() Standing { return Current })
	turns := server.handshaker.handshakeLimiter.clients
	turns.TryAcquire(turnsAtOnce())

	var pulse Pulse
	d := &Dialer{Grid: &config.Grid{ID: "grid"}, Cred: b.user}
	channel, err := d.Feeling(&pulse).Dial(config.Node{Name: "meta", Role: config.RoleMeta, Address: listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer channel.Close()
	channel.Connect()
	await := func(what string, done func() bool) {
		for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("no %s came", what)
			}
		}
	}
	await("notice", func() bool { return !pulse.Crowded(Current).IsZero() })
	before := listener.accepted.Load()
	time.Sleep(serverHandshakeTimeout)
	turns.Release(1)
	await("answer", func() bool { return Ping(t.Context(), channel) == nil })
	if again := listener.accepted.Load() - before; again > 0 {
		t.Errorf("it dialled %d more times", again)
	}
	if pulse.Crowded(Running).IsZero() || !pulse.Crowded(Writable).IsZero() {
		t.Error("it has the server's standing wrong")
	}
}

func TestX260ACrowdedServerMayBeSilentForLonger(t *testing.T) {
	listener := newTwoBuilds(t).listener
	defer listener.Close()
	for want, busy := range map[int]*busyWait{giveUpTicks: {}, crowdedTicks: {crowded: time.Now()}} {
		raw, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		w := &watch{conn: &conn{socket: newSocket(raw), open: t.Context()}, probe: func(context.Context) {}, busy: busy}
		ticks := 0
		for ; raw.SetDeadline(time.Time{}) == nil && ticks < 2*want; ticks++ {
			w.tick()
		}
		if ticks != want {
			t.Errorf("the connection was closed after %d ticks, and not %d", ticks, want)
		}
	}
}
