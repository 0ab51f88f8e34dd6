package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestANearbyConnectionLeavesBBR(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	c, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	f, err := c.File()
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	fd := int(f.Fd())
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || int64(info.Min_rtt) >= nearby.Microseconds() || unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") != nil {
		t.Skip("there is no nearby BBR connection to be had")
	}
	SuitDistance(c)
	if name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "reno" {
		t.Errorf("it uses %q", name)
	}
}

func TestOnlyAStockAlgorithmGivesWayToBBR(t *testing.T) {
	for has, want := range map[string][2]string{
		"cubic": {"cubic", "bbr"}, "reno": {"reno", "bbr"}, "bbr": {"reno", "bbr"}, "bbr3": {"reno", "bbr3"}, "htcp": {"htcp", "htcp"},
	} {
		if got := [2]string{algorithmFor(has, false), algorithmFor(has, true)}; got != want {
			t.Errorf("near and far, %s becomes %v, want %v", has, got, want)
		}
	}
}

func TestABufferIsFixedOnlyIfThatWidensIt(t *testing.T) {
	const refused = -1 // no such option, as if the process might not force a size
	for name, row := range map[string]struct {
		grown, allowed int
		fixed          bool
	}{
		"stock":              {4 << 20, 208 << 10, false},
		"a user may ask":     {4 << 20, 16 << 20, true},
		"tuned":              {wideBuffer, 64 << 20, false},
		"settings not known": {0, 16 << 20, false},
	} {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Close(fd)
		before, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
		socketBuffer{unix.SO_SNDBUF, refused, func() (int, int) { return row.grown, row.allowed }}.widen(uintptr(fd))
		if after, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF); (after != before) != row.fixed {
			t.Errorf("%s: the buffer went from %d bytes to %d", name, before, after)
		}
	}
}

func TestTCPIsBlamedOnlyIfItsSettingsKeptAWriterWaiting(t *testing.T) {
	const all, most, little = time.Second, 800 * time.Millisecond, 100 * time.Millisecond
	for name, row := range map[string]struct {
		spell
		want wire.HeldBack_Cause
	}{
		"a full send buffer":  {spell{blocked: most, onBuffer: most, resent: 1}, wire.HeldBack_SEND_BUFFER},
		"a full window":       {spell{blocked: most, onWindow: most}, wire.HeldBack_RECEIVE_BUFFER},
		"loss":                {spell{blocked: most, resent: 1}, wire.HeldBack_LOSS},
		"loss, with BBR":      {spell{blocked: most, resent: 1, bbr: true}, wire.HeldBack_NONE},
		"loss on a full path": {spell{blocked: most, resent: 1, queued: true}, wire.HeldBack_NONE},
		"little to send":      {spell{blocked: little, resent: 1}, wire.HeldBack_NONE},
	} {
		if row.lasted = all; row.cause() != row.want {
			t.Errorf("%s: got %v, want %v", name, row.cause(), row.want)
		}
	}
}
