package transport

import (
	"container/list"
	"math"
	"net"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/limits"
)

// An acceptor bounds the connections to a server, so that it always has descriptors for its disk and
// its own dialling. Clients get only part of the room. The rest is for the grid's nodes and for
// handshakes, of which the oldest makes way, so connections that say nothing keep nobody out.
type acceptor struct {
	room, clientRoom int

	mu       sync.Mutex
	open     map[net.Conn]*place
	unproven list.List // of net.Conn, oldest first
	clients  int
	accounts map[string]int // the places that each has claimed
}

type place struct {
	inLine  *list.Element // nil once the peer is known
	client  bool
	account string
}

func newAcceptor(descriptors int) *acceptor {
	room := descriptors - min(descriptors/2, max(2048, descriptors/8))
	return &acceptor{room: room, clientRoom: room - min(room/4, 4096), open: map[net.Conn]*place{}, accounts: map[string]int{}}
}

func descriptorLimit() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // which cannot fail
	return int(min(limit.Cur, math.MaxInt32))
}

// enter gives a new connection a place, or closes it.
func (a *acceptor) enter(c net.Conn) (entered bool) {
	a.mu.Lock()
	a.open[c] = &place{inLine: a.unproven.PushBack(c)}
	var oldest net.Conn
	if len(a.open) > a.room {
		oldest = a.unproven.Remove(a.unproven.Front()).(net.Conn)
		delete(a.open, oldest)
	}
	a.mu.Unlock()
	if oldest != nil {
		oldest.Close()
	}
	return oldest != c
}

// prove reports whether a peer that has shaken hands may stay.
func (a *acceptor) prove(c net.Conn, client bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	p := a.open[c]
	if p == nil || client && a.clients >= a.clientRoom {
		return false
	}
	a.unproven.Remove(p.inLine)
	if p.inLine, p.client = nil, client; client {
		a.clients++
	}
	return true
}

// claim reports whether a proven client's account may have its place. One may have three quarters
// of the room that others leave, so some is left even where its own limit is more than there is.
func (a *acceptor) claim(c net.Conn, account string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	p, free := a.open[c], a.clientRoom-a.clients
	if p == nil || a.accounts[account] > 3*free {
		return false
	}
	p.account = account
	a.accounts[account]++
	return true
}

// leave frees a connection's place, if it still has one.
func (a *acceptor) leave(c net.Conn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch p := a.open[c]; {
	case p == nil:
	case p.inLine != nil:
		a.unproven.Remove(p.inLine)
	case p.client:
		a.clients--
		if a.accounts[p.account]--; a.accounts[p.account] <= 0 {
			delete(a.accounts, p.account)
		}
	}
	delete(a.open, c)
}

// ReserveDescriptor takes a client's place for a connection that the server is to make on a peer's behalf.
func (s *Server) ReserveDescriptor(peer auth.Identity) (release func(), err error) {
	a, c, who := s.acceptor, new(reservation), limits.Of(peer.Holder())
	if !a.enter(c) || !a.prove(c, true) || !unlimited(peer) && !a.claim(c, who.Account) {
		a.leave(c)
		return nil, overLimit(who, "has too many connections")
	}
	return func() { a.leave(c) }, nil
}

// A reservation holds a place for a connection that the acceptor does not own.
type reservation struct{ net.Conn }

func (*reservation) Close() error { return nil }

// A boundedListener returns only the connections that have a place.
type boundedListener struct {
	net.Listener
	acceptor *acceptor
	accepted uint
}

// acceptsInTurn is how many connections are taken before all else that is runnable goes first.
const acceptsInTurn = 16

func (l *boundedListener) Accept() (net.Conn, error) {
	for {
		if l.accepted++; l.accepted%acceptsInTurn == 0 {
			runtime.Gosched()
		}
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.acceptor.enter(c) {
			return accepted{c}, nil
		}
	}
}

// accepted hides a TCP socket from gRPC, which would give it the keep-alive's time-out as TCP_USER_TIMEOUT.
// The kernel would then end a connection whose peer is merely not reading. See journal/074-pauses-after-a-heal.md.
type accepted struct{ net.Conn }
