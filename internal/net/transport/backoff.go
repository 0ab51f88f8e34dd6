package transport

import (
	"net"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/nonblock"
)

// maxTimeouts is how many retransmissions in a row may go unanswered: about 1.4 s' worth.
// The kernel doubles its wait after each, and nothing hurries it when the path comes back.
// So a connection that sat through a cut would stay silent for up to as long again, and a
// new one is quicker. A peer that is only busy or paused is safe, as its kernel answers.
//
// Both ends must look. A client cannot see that a server's replies are held up behind one
// keep-alive that was sent into the cut. See journal/074-pauses-after-a-heal.md.
const maxTimeouts = 3

// A backoffWatch resets a socket on which TCP has backed off too far.
type backoffWatch struct {
	socket  *socket
	writes  uint64 // at the last tick
	pending bool   // the kernel then had bytes that were not acknowledged
}

// tick asks the kernel nothing about a connection that has nothing outstanding, as
// thousands of a server's have not.
func (w *backoffWatch) tick() {
	tcp, ok := w.socket.Conn.(*nonblock.Conn)
	writes := w.socket.writes.Load()
	if !ok || writes == w.writes && writes%2 == 0 && !w.pending {
		return
	}
	info := tcpInfo(tcp.TCPConn)
	w.writes, w.pending = writes, info.Unacked > 0 || info.Notsent_bytes > 0
	if info.Retransmits >= maxTimeouts {
		_ = tcp.SetLinger(0) // otherwise the kernel goes on trying, which does no harm
		w.socket.Close()
	}
}

// tcpInfo returns zeros if the socket has been closed.
func tcpInfo(c *net.TCPConn) (info unix.TCPInfo) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *got
			}
		})
	}
	return info
}
