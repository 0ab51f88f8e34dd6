package nonblock

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func pair(t *testing.T) (a, b *Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return Wrap(dialed), Wrap(accepted)
}

func TestAWriteLargerThanTheKernelsBuffersArrivesWhole(t *testing.T) {
	a, b := pair(t)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	go func() {
		if n, err := a.Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
		a.CloseWrite()
	}()
	if got, err := io.ReadAll(struct{ io.Reader }{b}); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("read %d bytes of %d: %v", len(got), len(sent), err)
	}
}

func TestFailuresAreThoseOfAnOrdinaryConnection(t *testing.T) {
	a, b := pair(t)
	a.SetDeadline(time.Now().Add(20 * time.Millisecond))
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read that timed out gave %v", err)
	}
	a.SetDeadline(time.Time{})
	b.SetLinger(0)
	b.Close()
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("a read after a reset gave %v", err)
	}
	if _, err := a.Write([]byte{0}); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("a write after a reset gave %v", err)
	}
	if _, err := b.Write([]byte{0}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write after Close gave %v", err)
	}
}
