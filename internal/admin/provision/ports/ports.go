// Package ports hands out loopback ports for grids that share a machine.
//
// A node's port is free while the node is down, so finding a free port is not
// enough. Ports come from below the kernel's ephemeral range, where no outgoing
// connection takes them, and each is reserved against other grids by a Unix
// socket in the abstract namespace, which the kernel frees when its owner dies.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
)

const (
	lowest, highest = 10000, 32000
	attempts        = 2000
)

// Set is a set of reserved ports. The zero Set is empty.
type Set struct{ reservations []net.Listener }

// Keep reserves the given address, and reports whether it was free.
func (s *Set) Keep(address string) bool {
	reservation, err := net.Listen("unix", "@twinfs-port-"+address)
	if err != nil {
		return false
	}
	if !free(address) {
		reservation.Close()
		return false
	}
	s.reservations = append(s.reservations, reservation)
	return true
}

// Any reserves some free address.
func (s *Set) Any() (string, error) {
	end := firstEphemeral()
	for range attempts {
		if address := fmt.Sprintf("127.0.0.1:%d", lowest+rand.IntN(end-lowest)); s.Keep(address) {
			return address, nil
		}
	}
	return "", errors.New("no free loopback port was found; stop some other grids")
}

// firstEphemeral returns where our range must end, on a machine whose ephemeral range
// has been widened. If that leaves too few ports, a rare clash is the lesser harm.
func firstEphemeral() (port int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &port); err != nil || port < lowest+attempts {
		return highest
	}
	return min(port, highest)
}

// Release gives up every reservation.
func (s *Set) Release() {
	for _, r := range s.reservations {
		r.Close()
	}
	s.reservations = nil
}

func free(address string) bool {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return false
	}
	l.Close()
	return true
}
