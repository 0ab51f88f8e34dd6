package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/transport"
)

// A busy machine can only make the link slower. So these tests bound times
// from below, and from above only the best of many tries.

type rig struct {
	*Link
	t        testing.TB
	relay    string
	listener net.Listener
}

func newRig(t testing.TB, c Conditions) *rig {
	relay := listen(t)
	r := &rig{Link: New([]string{"a", "b", "c"}, c), t: t, relay: relay.Addr().String(), listener: listen(t)}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { r.Serve(ctx, relay) })
	t.Cleanup(func() { cancel(); serving.Wait() })
	return r
}

func listen(t testing.TB) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *rig) dial(from, to, address string) net.Conn {
	c, err := net.Dial("tcp", r.relay)
	check(r.t, err)
	r.t.Cleanup(func() { c.Close() })
	_, err = c.Write(transport.Crossing{From: from, To: to, Address: address}.Encode())
	check(r.t, err)
	return c
}

func (r *rig) accept() net.Conn {
	c, err := r.listener.Accept()
	check(r.t, err)
	r.t.Cleanup(func() { c.Close() })
	return c
}

func (r *rig) connect(from, to string) (near, far net.Conn) {
	near = r.dial(from, to, r.listener.Addr().String())
	return near, r.accept()
}

func say(t testing.TB, c net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(c, text)
	check(t, err)
}

func hear(t testing.TB, c net.Conn, want string) {
	t.Helper()
	c.SetReadDeadline(time.Now().Add(time.Minute))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		t.Fatalf("heard %q, %v; want %q", got, err, want)
	}
}

func hearNothing(t testing.TB, c net.Conn) {
	t.Helper()
	c.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("heard %d bytes, %v; want silence", n, err)
	}
}

func roundTrip(t testing.TB, near, far net.Conn) time.Duration {
	start := time.Now()
	say(t, near, "?")
	hear(t, far, "?")
	say(t, far, "!")
	hear(t, near, "!")
	return time.Since(start)
}

func TestRoundTripIsWhatWasAskedFor(t *testing.T) {
	const rtt, tolerance = 9 * time.Millisecond, 500 * time.Microsecond
	near, far := newRig(t, Conditions{RTT: rtt}).connect("a", "b")
	var trips []time.Duration
	for len(trips) < 50 || slices.Min(trips) > rtt+tolerance && len(trips) < 3000 {
		trips = append(trips, roundTrip(t, near, far))
	}
	slices.Sort(trips)
	t.Logf("least %v, median %v, most %v", trips[0], trips[len(trips)/2], trips[len(trips)-1])
	if trips[0] < rtt || trips[0] > rtt+tolerance {
		t.Errorf("the quickest round trip took %v, want %v", trips[0], rtt)
	}
}

func TestBytesArriveWholeAndCountedDespiteLoss(t *testing.T) {
	r := newRig(t, Conditions{RTT: time.Millisecond, LossPercent: 2, Mbit: 400})
	near, far := r.connect("a", "b")
	sent := make([]byte, 4<<20)
	rand.Read(sent)
	go func() { near.Write(sent); near.Close() }()
	got, err := io.ReadAll(far)
	if err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("received %d bytes, %v; they differ from the %d sent", len(got), err, len(sent))
	}
	for _, p := range r.Paths() {
		want := 0
		if p.From == "a" && p.To == "b" {
			want = len(sent)
		}
		if p.Bytes != uint64(want) {
			t.Errorf("%s to %s counted %d bytes, want %d", p.From, p.To, p.Bytes, want)
		}
	}
}

func TestConnectionsShareOneRate(t *testing.T) {
	const flows, each, mbit = 4, 500_000, 80
	r := newRig(t, Conditions{RTT: 2 * time.Millisecond, Mbit: mbit})
	var transfers sync.WaitGroup
	start := time.Now()
	for range flows {
		near, far := r.connect("a", "b")
		transfers.Go(func() { near.Write(make([]byte, each)) })
		transfers.Go(func() { io.CopyN(io.Discard, far, each) })
	}
	transfers.Wait()
	got := flows * each * 8 / time.Since(start).Seconds() / 1e6
	t.Logf("%.1f Mbit/s", got)
	if got > mbit {
		t.Errorf("%d flows carried %.1f Mbit/s over a link of %d", flows, got, mbit)
	}
}

func TestFullLinkDelaysEveryoneByItsQueue(t *testing.T) {
	const rtt = 2 * time.Millisecond
	r := newRig(t, Conditions{RTT: rtt, Mbit: 40})
	near, far := r.connect("a", "b")
	for range 8 {
		bulkNear, bulkFar := r.connect("a", "b")
		go io.Copy(bulkNear, rand.Reader)
		go io.Copy(io.Discard, bulkFar)
	}
	for r.Paths()[0].Bytes < 1<<20 {
		roundTrip(t, near, far)
	}
	for range 500 {
		if trip := roundTrip(t, near, far); trip > rtt+queueDepth*9/10 && trip < rtt+queueDepth*3/2 {
			t.Logf("round trip %v", trip)
			return
		}
	}
	t.Errorf("no round trip was near %v", rtt+queueDepth)
}

func TestCutIsSilenceUntilHealed(t *testing.T) {
	r := newRig(t, Conditions{RTT: time.Millisecond})
	near, far := r.connect("a", "b")
	otherNear, otherFar := r.connect("a", "c")
	check(t, r.Cut("a", "b"))

	say(t, near, "held")
	hearNothing(t, far)
	say(t, far, "the other way")
	hear(t, near, "the other way")
	roundTrip(t, otherNear, otherFar)

	check(t, r.Cut("b", "a"))
	far.(*net.TCPConn).CloseWrite()
	hearNothing(t, near)

	r.Heal()
	hear(t, far, "held")
	near.SetReadDeadline(time.Time{})
	if _, err := near.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("after the heal, read gave %v, want the end of the stream", err)
	}
}

func TestNewConnectionsHangInACutEitherWay(t *testing.T) {
	for _, cut := range [][2]string{{"a", "b"}, {"b", "a"}} {
		r := newRig(t, Conditions{})
		check(t, r.Cut(cut[0], cut[1]))
		hearNothing(t, r.dial("a", "b", "127.0.0.1:1")) // not even a refusal
		near := r.dial("a", "b", r.listener.Addr().String())
		say(t, near, "hello")
		r.Heal()
		hear(t, r.accept(), "hello")
	}
}

func TestRelayRefusesUnknownSitesAndOtherMachines(t *testing.T) {
	r := newRig(t, Conditions{})
	for _, c := range []net.Conn{r.dial("a", "z", r.listener.Addr().String()), r.dial("a", "b", "example.invalid:80")} {
		if _, err := c.Read(make([]byte, 1)); err != io.EOF {
			t.Errorf("read gave %v, want a closed connection", err)
		}
	}
}

// The sender runs on a pretend clock here, so the result is exact.
func TestLossSlowsAFlowAsTCPWould(t *testing.T) {
	path := Conditions{RTT: 9 * time.Millisecond, LossPercent: 1}
	tcp := &congestion{random: mathrand.New(mathrand.NewPCG(1, 2)).Float64}
	start := time.Now()
	now, sent, heldUp := start, 0, 0
	for sent < 1<<30 {
		size := tcp.burst()
		holdUp, resume := tcp.send(now, size, false, path)
		if holdUp > path.RTT {
			heldUp++
		}
		now, sent = later(now, resume), sent+size
	}
	got := float64(sent) / now.Sub(start).Seconds()
	const mathis = packetSize / 0.009 * 1.22 / 0.1 // Reno's rate: MSS/RTT * sqrt(1.5/p)
	t.Logf("%.1f MB/s, %.2f times Reno's", got/1e6, got/mathis)
	if got < mathis || got > 2*mathis || heldUp == 0 {
		t.Errorf("%.0f bytes a second with %d losses; want a little over %.0f", got, heldUp, mathis)
	}
}

func BenchmarkBulk(b *testing.B) {
	near, far := newRig(b, Conditions{RTT: 9 * time.Millisecond}).connect("a", "b")
	out, in := make([]byte, 1<<20), make([]byte, 1<<20)
	b.SetBytes(int64(len(out)))
	go func() {
		for range b.N {
			near.Write(out)
		}
	}()
	for range b.N {
		io.ReadFull(far, in)
	}
}

func BenchmarkSmallMessages(b *testing.B) {
	r := newRig(b, Conditions{RTT: 9 * time.Millisecond})
	const connections = 256 // each with one message in flight, so none are merged
	var pairs [][2]net.Conn
	for range connections {
		near, far := r.connect("a", "b")
		pairs = append(pairs, [2]net.Conn{near, far})
	}
	b.ResetTimer()
	var talkers sync.WaitGroup
	for _, pair := range pairs {
		talkers.Go(func() {
			for range b.N / connections / 2 {
				roundTrip(b, pair[0], pair[1])
			}
		})
	}
	talkers.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "messages/s")
}

func TestX1221AConnectionCostsTheLinkOnlyItsTwoSockets(t *testing.T) {
	descriptors := func() int {
		open, err := os.ReadDir("/proc/self/fd")
		check(t, err)
		return len(open)
	}
	const connections, ownEnds, timers = 50, 2, 20
	r := newRig(t, Conditions{RTT: time.Millisecond})
	before := descriptors()
	for range connections {
		near, far := r.connect("a", "b")
		roundTrip(t, near, far)
	}
	if used := descriptors() - before - connections*ownEnds; used > 2*connections+timers {
		t.Errorf("%d connections take %d descriptors", connections, used)
	}
}
