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

func TestX212OneAccountLeavesRoomForOtherClients(t *testing.T) {
	a := newAcceptor(1024)
	connect := func(account string) net.Conn {
		c, _ := net.Pipe()
		if a.enter(c) && a.prove(c, true) && a.claim(c, account) {
			return c
		}
		a.leave(c)
		return nil
	}
	first := connect("user/mallory")
	for range 4096 {
		connect("user/mallory")
	}
	if a.leave(first); connect("user/mallory") == nil {
		t.Error("a connection that ended did not free its account's place")
	}
	for i := range 32 {
		if connect("user/ada") == nil {
			t.Fatalf("Mallory's connections kept Ada out, after %d of her own", i)
		}
	}
}
