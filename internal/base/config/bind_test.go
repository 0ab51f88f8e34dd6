package config

import (
	"net"
	"testing"
)

func TestAMachinesOwnNameIsNotBoundToLoopback(t *testing.T) {
	for _, c := range []struct{ address, own, resolves, want string }{
		{"n1:7400", "n1", "127.0.1.1", ":7400"},
		{"n1.example.org:7400", "N1", "127.0.1.1", ":7400"},
		{"n1:7400", "n1.example.org", "::1", ":7400"},
		{"n1:7400", "n1", "192.0.2.1", "n1:7400"},
		{"n2:7400", "n1", "127.0.0.2", "n2:7400"},
		{"localhost:7400", "localhost.localdomain", "127.0.0.1", "localhost:7400"},
		{"127.0.0.1:7400", "127", "127.0.0.1", "127.0.0.1:7400"},
		{"", "", "127.0.0.1", ""},
	} {
		lookUp := func(string) ([]net.IP, error) { return []net.IP{net.ParseIP(c.resolves)}, nil }
		if got := bindable(c.address, c.own, lookUp); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
