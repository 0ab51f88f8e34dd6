package transport

import (
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Linux's defaults suit a local network. So a process chooses for each connection what it is allowed to. If it is
// refused, that connection is slower and nothing else. See journal/477-fast-untuned.md.

// nearby is a round trip that only a local network has.
const nearby = time.Millisecond

// wideBuffer is enough for a stream's largest window. It is a limit, and takes no memory until it is used.
const wideBuffer = 32 << 20

// SuitDistance fits a new connection to its round trip, and reports whether that is a local network's.
func SuitDistance(c *net.TCPConn) (near bool) {
	raw, err := c.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		has, far := algorithmOf(fd), isFar(info)
		if want := algorithmFor(has, far); want != has {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, want)
		}
		if near = !far; far {
			sendBuffer.widen(fd)
		}
	})
	return near
}

func isFar(info *unix.TCPInfo) bool { return time.Duration(info.Min_rtt)*time.Microsecond >= nearby }

func algorithmOf(fd uintptr) string {
	name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return name
}

func isBBR(algorithm string) bool { return strings.HasPrefix(algorithm, "bbr") }

// algorithmFor returns the congestion control that should replace a connection's.
//
// Over a long path the stock ones slow down for every lost packet, and start slowly after every pause. Any other was the operator's choice.
// Over a short path BBR allows only a few packets in flight, and a message of more can wait 40 ms for a
// delayed acknowledgement. Reno is the one algorithm that every user may choose.
func algorithmFor(has string, far bool) string {
	switch {
	case far && (has == "cubic" || has == "reno"):
		return "bbr"
	case !far && isBBR(has):
		return "reno"
	}
	return has
}

// A socketBuffer is the kernel's buffer for one direction.
type socketBuffer struct {
	option, forced int
	// limits returns how far the kernel would grow it, and how much an ordinary user may ask for.
	limits func() (grown, allowed int)
}

var (
	sendBuffer    = socketBuffer{unix.SO_SNDBUF, unix.SO_SNDBUFFORCE, bufferLimits("wmem")}
	receiveBuffer = socketBuffer{unix.SO_RCVBUF, unix.SO_RCVBUFFORCE, bufferLimits("rmem")}
)

func bufferLimits(name string) func() (grown, allowed int) {
	return sync.OnceValues(func() (int, int) { return lastNumberIn("ipv4/tcp_" + name), lastNumberIn("core/" + name + "_max") })
}

// lastNumberIn returns zero if the setting cannot be read.
func lastNumberIn(setting string) int {
	text, _ := os.ReadFile("/proc/sys/net/" + setting)
	words := strings.Fields("0 " + string(text))
	n, _ := strconv.Atoi(words[len(words)-1])
	return n
}

// widen fixes the buffer's size, unless the kernel would by itself grow it as far. The kernel doubles what it is asked for.
func (b socketBuffer) widen(fd uintptr) {
	grown, allowed := b.limits()
	if grown == 0 || grown >= wideBuffer {
		return
	}
	if unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, b.forced, wideBuffer/2) != nil && 2*allowed > grown {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, b.option, wideBuffer/2)
	}
}

// prepareDial comes before the handshake, which fixes the scale of the window. A server leaves
// its receive buffers to the kernel, which grows only those of peers whose bytes it takes.
func prepareDial(_, _ string, raw syscall.RawConn) error {
	if err := raw.Control(receiveBuffer.widen); err != nil {
		return err
	}
	return limitSilence(raw, DialTimeout)
}
