package transport

import (
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// A connection is judged after each spell of sending that lasts this long.
	shortestSpell = time.Second
	// heldBackLasts is how long a finding is reported.
	heldBackLasts = 10 * time.Minute
)

var heldBackSeconds = monitor.New.NewCounterVec(prometheus.CounterOpts{
	Name: "twinfs_tcp_held_back_seconds_total", Help: "Time for which TCP's settings kept this process's long connections from sending faster.",
}, []string{"cause"})

// A Finding is the last time that TCP held a stream back. The zero value has none. It is safe for concurrent use.
type Finding struct{ last atomic.Pointer[finding] }

type finding struct {
	*wire.HeldBack
	at time.Time
}

// Note replaces the finding.
func (f *Finding) Note(held *wire.HeldBack) { f.last.Store(&finding{held, time.Now()}) }

// Recent returns the finding, or nil if it is old.
func (f *Finding) Recent() *wire.HeldBack {
	if last := f.last.Load(); last != nil && time.Since(last.at) < heldBackLasts {
		return last.HeldBack
	}
	return nil
}

var heldBack Finding

// HeldBack returns how TCP has lately held back what this process sends, or nil.
func HeldBack() *wire.HeldBack { return heldBack.Recent() }

// A gauge watches what one TCP connection sends. One goroutine at a time may use it.
type gauge struct {
	raw     syscall.RawConn
	peer    net.Addr
	began   time.Time     // the present spell
	blocked time.Duration // in writes, since then
	before  spell         // the kernel's totals, then
}

// A spell is what happened in some time of sending.
type spell struct {
	lasted, blocked    time.Duration
	onBuffer, onWindow time.Duration // for which the send buffer, and the peer's window, were full
	resent             uint32
	queued             bool // packets were waiting on the way, so the path itself was full
	bbr                bool
}

// cause returns what held a spell back, or NONE.
func (s spell) cause() wire.HeldBack_Cause {
	switch half := s.lasted / 2; {
	case s.blocked < half || s.queued:
	case s.onBuffer > half:
		return wire.HeldBack_SEND_BUFFER
	case s.onWindow > half:
		return wire.HeldBack_RECEIVE_BUFFER
	case s.resent > 0 && !s.bbr:
		return wire.HeldBack_LOSS
	}
	return wire.HeldBack_NONE
}

// wrote follows a long write.
func (g *gauge) wrote(began time.Time) {
	now := time.Now()
	if g.blocked += now.Sub(began); now.Sub(g.began) < shortestSpell {
		return
	}
	_ = g.raw.Control(func(fd uintptr) { // it fails only once the connection is closed
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && isFar(info) {
			g.judge(now.Sub(g.began), info, isBBR(algorithmOf(fd)))
		}
	})
	g.began, g.blocked = now, 0
}

func (g *gauge) judge(lasted time.Duration, info *unix.TCPInfo, bbr bool) {
	totals := spell{onBuffer: microseconds(info.Sndbuf_limited), onWindow: microseconds(info.Rwnd_limited), resent: info.Total_retrans}
	s := spell{
		lasted: lasted, blocked: g.blocked, bbr: bbr, queued: info.Rtt > info.Min_rtt*3/2,
		onBuffer: totals.onBuffer - g.before.onBuffer, onWindow: totals.onWindow - g.before.onWindow, resent: totals.resent - g.before.resent,
	}
	g.before = totals
	if cause := s.cause(); cause != wire.HeldBack_NONE {
		host, _, _ := net.SplitHostPort(g.peer.String()) // a TCP address has both
		heldBack.Note(&wire.HeldBack{Cause: cause, To: host})
		heldBackSeconds.WithLabelValues(strings.ToLower(cause.String())).Add(lasted.Seconds())
	}
}

func microseconds(n uint64) time.Duration { return time.Duration(n) * time.Microsecond }
