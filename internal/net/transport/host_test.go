package transport

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// A listener whose backlog is full drops what a dialer sends, as a cut does.
func TestX260TheKernelEndsADialThatIsNotAnswered(t *testing.T) {
	t.Parallel()
	listener := newTwoBuilds(t).listener.(*net.TCPListener)
	defer listener.Close()
	raw, _ := listener.SyscallConn()
	raw.Control(func(fd uintptr) { unix.Listen(int(fd), 0) })
	for range 8 {
		c, err := tcpNetwork{}.Dial(t.Context(), listener.Addr().String())
		if errors.Is(err, unix.ETIMEDOUT) && timedOut(err) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
	}
	t.Error("the backlog never filled")
}
