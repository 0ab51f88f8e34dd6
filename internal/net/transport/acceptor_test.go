package transport

import (
	"net"
	"testing"
)

func TestO13ClientsLeaveRoomForNodes(t *testing.T) {
	a := newAcceptor(64)
	arrive := func() net.Conn {
		c, _ := net.Pipe()
		if !a.enter(c) {
			t.Fatal("a connection found no place, though some had yet to shake hands")
		}
		return c
	}
	var clients []net.Conn
	for c := arrive(); a.prove(c, true); c = arrive() {
		clients = append(clients, c)
	}
	silent := arrive()
	for range 64 {
		arrive()
	}
	if a.prove(silent, false) || len(a.open) > 32 {
		t.Errorf("%d connections are open, and the oldest silent one may be among them", len(a.open))
	}
	if !a.prove(arrive(), false) {
		t.Error("clients and strangers kept a node out")
	}
	if a.leave(clients[0]); !a.prove(arrive(), true) {
		t.Error("a client that left did not free its place")
	}
}
