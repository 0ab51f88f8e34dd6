package transport

import (
	"bufio"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/nonblock"
)

const (
	// A connection gets its read buffer once it has brought bufferFrom bytes at once.
	// Most of a server's never do.
	readBuffer = 64 << 10
	bufferFrom = 4 << 10
	// unsentLimit keeps waiting data in gRPC, where streams take turns, and out
	// of the kernel's queue, where a small message would sit behind megabytes.
	unsentLimit = 256 << 10

	recordBytes    = 16 << 10 // the most that TLS puts in a record
	recordOverhead = 22       // and what it adds
	// A write of longWrite bytes is worth a goroutine.
	longWrite = 128 << 10
	// sendStep is the most that must move for a blocked write to count as a sign of life.
	sendStep = unsentLimit / 2
)

// socket lies under TLS, and counts signs of life.
type socket struct {
	net.Conn
	reader io.Reader     // Conn, or a buffer over it
	reads  atomic.Uint64 // that returned data
	writes atomic.Uint64 // begun plus finished, so odd during one
	meter  *meter        // nil unless its bytes are counted
	pulse  *Pulse        // may be nil
	gauge  *gauge        // nil unless it is TCP; guarded by sending
	nearby bool
	leave  func() // ends a handshake's turn; nil unless it has one

	onFlow atomic.Pointer[func()] // see OnFlow
	pieces int                    // reads that have brought bytes since TLS last gave any out; only the reader uses it

	writing  sync.Mutex // TLS's reader may write too, to send an alert
	gathered *[]byte    // nil unless writes are being held for sendGathered
	sending  sync.Mutex // taken after writing, and held by whoever writes to Conn
}

func newSocket(c net.Conn) *socket {
	var g *gauge
	var near bool
	if tcp, ok := c.(*net.TCPConn); ok {
		near = SuitDistance(tcp)
		if raw, err := tcp.SyscallConn(); err == nil {
			// Without the option, latency under load is worse and nothing else.
			raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLimit) })
			g = &gauge{raw: raw, peer: tcp.RemoteAddr()}
		}
		c = nonblock.Wrap(tcp)
	}
	return &socket{Conn: c, reader: c, gauge: g, nearby: near}
}

// endTurn comes before anything that might wait for the peer.
func (s *socket) endTurn() {
	if s.leave != nil {
		s.leave()
		s.leave = nil
	}
}

func (s *socket) Read(p []byte) (int, error) {
	s.endTurn()
	if s.pieces > 0 { // TLS wants more, so what came was part of a record, however small
		s.noteFlow()
	}
	n, err := s.reader.Read(p)
	if n >= bufferFrom && s.reader == s.Conn {
		s.reader = bufio.NewReaderSize(s.Conn, readBuffer)
	}
	if n > 0 {
		s.reads.Add(1)
		s.pulse.noteRead(n)
		if s.pieces++; s.pieces > 1 || n >= flowBytes {
			s.noteFlow()
		}
		if s.meter != nil {
			s.meter.received.Add(uint64(n))
		}
	}
	return n, err
}

func (s *socket) noteFlow() {
	if flowed := s.onFlow.Load(); flowed != nil {
		(*flowed)()
	}
}

func (s *socket) Write(p []byte) (int, error) {
	s.endTurn()
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.gathered != nil {
		*s.gathered = append(*s.gathered, p...)
		return len(p), nil
	}
	s.sending.Lock()
	defer s.sending.Unlock()
	return s.send(p)
}

// send closes the socket if it fails, since its caller may have nobody to tell.
func (s *socket) send(p []byte) (sent int, err error) {
	if s.gauge != nil && len(p) >= recordBytes {
		defer s.gauge.wrote(time.Now())
	}
	for sent < len(p) && err == nil {
		var n int
		s.writes.Add(1)
		n, err = s.step(p[sent:])
		s.writes.Add(1)
		sent += n
		if s.meter != nil {
			s.meter.sent.Add(uint64(n))
		}
	}
	if err != nil {
		s.Conn.Close()
	}
	return sent, err
}

// step sends the start of p. TCP is offered all of it, since each write ends in a short packet and may wake the peer.
// Its blocked writer is woken once half of unsentLimit is free, which is the same step.
func (s *socket) step(p []byte) (int, error) {
	if tcp, ok := s.Conn.(*nonblock.Conn); ok {
		return tcp.WriteSome(p)
	}
	return s.Conn.Write(p[:min(len(p), sendStep)])
}

// gather holds back the next writes, of about size bytes in all, until sendGathered.
func (s *socket) gather(size int) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.gathered = buffers.Get(size + size/512) // room for the records' headers
	*s.gathered = (*s.gathered)[:0]
}

// sendGathered sends what was gathered, once all before it has been sent. With aside, it only starts to.
func (s *socket) sendGathered(aside bool) {
	s.writing.Lock()
	defer s.writing.Unlock()
	gathered := s.gathered
	s.gathered = nil
	s.sending.Lock()
	send := func() {
		defer s.sending.Unlock()
		defer buffers.Put(gathered)
		_, _ = s.send(*gathered) // the reader learns of a failure
	}
	if aside {
		go send()
	} else {
		send()
	}
}

// Close returns once nothing is being sent.
func (s *socket) Close() error {
	err := s.Conn.Close()
	s.sending.Lock()
	defer s.sending.Unlock()
	return err
}
