package transport

import (
	"net"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// nearby is a round trip that only a local network has.
const nearby = time.Millisecond

// SuitDistance takes a new connection off BBR if its peer is nearby. Over so short a path
// BBR allows only a few packets in flight, and a message of more can wait 40 ms for a
// delayed acknowledgement. Reno is the one algorithm that every user may choose.
// If this fails, latency is worse and nothing else.
func SuitDistance(c *net.TCPConn) {
	raw, err := c.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && strings.HasPrefix(name, "bbr") && time.Duration(info.Min_rtt)*time.Microsecond < nearby {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}
