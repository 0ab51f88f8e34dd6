package transport

import (
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/nonblock"
)

// A dialer keeps its place in a crowded server's queue. If it came back every few seconds, the server
// would have time for nothing else. So the server sends it notices: single bytes, ahead of its first
// TLS record, which say that it is running and what it could do. They prove nothing, and can only
// make a caller wait. See journal/bugs/X260-a-crowd-that-keeps-redialling.md.
const (
	noticeBit = 0x80 // no TLS record begins with it

	// crowdedTimeout is how long a crowded server may be silent before a client leaves it.
	crowdedTimeout = 30 * time.Second
	// LongestHandshake is how long after one handshake has run out of time the next may still be waiting, with no notice.
	LongestHandshake = crowdedTimeout + handshakeTimeout
	// crowdedLasts is how long a server counts as crowded after it has said so.
	crowdedLasts = 2 * time.Minute
)

// A Standing is what a server could do for a dialer that it keeps waiting. Each includes those before it.
type Standing byte

// Only a metadata server is ever more than Running.
const (
	Running  Standing = iota
	Current           // its answers are
	Writable          // it takes changes
)

// announcer holds the source of a server's standing.
type announcer struct {
	source atomic.Pointer[func() Standing]
}

// Announce has the server tell those whom it keeps waiting what standing returns.
func (s *Server) Announce(standing func() Standing) { s.handshaker.announcer.source.Store(&standing) }

func (a *announcer) notice() []byte {
	standing := Running
	if source := a.source.Load(); source != nil {
		standing = (*source)()
	}
	return []byte{noticeBit | byte(standing)}
}

// A noticeReader takes the notices off the head of what a server sends.
type noticeReader struct {
	*socket
	noticed func(Standing)
}

func (r noticeReader) Read(p []byte) (int, error) {
	for {
		n, err := r.Conn.Read(p)
		notices := 0
		for ; notices < n && p[notices]&noticeBit != 0; notices++ {
			r.noticed(min(Standing(p[notices]&^noticeBit), Writable))
		}
		if notices < n {
			r.reader = r.Conn
		}
		if notices < n || notices == 0 || err != nil {
			return copy(p, p[notices:n]), err
		}
	}
}

// holdOn has the kernel check, or no longer check, each second that the peer's machine still has the
// connection. That makes a long wait for a silent process safe. It reports whether the kernel will.
func (s *socket) holdOn(on bool) bool {
	tcp, ok := s.Conn.(*nonblock.Conn)
	checks := net.KeepAliveConfig{Enable: true}
	if on {
		checks.Idle, checks.Interval, checks.Count = time.Second, time.Second, maxTimeouts
	}
	return ok && tcp.SetKeepAliveConfig(checks) == nil
}

// abandoned reports whether the peer is known to have hung up.
func (s *socket) abandoned() bool {
	tcp, ok := s.Conn.(*nonblock.Conn)
	return ok && tcpInfo(tcp.TCPConn).State > unix.BPF_TCP_ESTABLISHED
}
