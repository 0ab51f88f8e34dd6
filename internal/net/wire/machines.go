package wire

import (
	"net"
	"net/netip"
	"strings"
)

// MachineOf names the machine that a node runs on, which is the host in its address. A node at
// the usual loopback address is part of a lab, where each process stands for a machine.
func MachineOf(name, address string) string {
	host, _, _ := net.SplitHostPort(address)
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String() // one address has many spellings
	}
	switch host = strings.TrimSuffix(strings.ToLower(host), "."); host {
	case "", "localhost", "127.0.0.1", "::1":
		return "/" + name // which no host is called
	}
	return host
}

// Machine names the machine that the store runs on.
func (s *StoreInfo) Machine() string { return MachineOf(s.Name, s.Address) }

// A Spread counts machines at each site, as far as two. The zero value has none.
type Spread struct {
	first [2]string
	count [2]int
}

// Add counts a machine, unless it has been counted.
func (s *Spread) Add(site int, machine string) {
	if s.count[site] == 0 {
		s.first[site], s.count[site] = machine, 1
	} else if machine != s.first[site] {
		s.count[site] = 2
	}
}

// At returns 0, 1 or 2.
func (s Spread) At(site int) int { return s.count[site] }

// CoveredBy reports whether copies on these machines are enough for a save that must
// reach the sites: one at each of two, or two at one.
func (s Sites) CoveredBy(machines Spread) bool {
	if s == BothSites {
		return machines.At(0) > 0 && machines.At(1) > 0
	}
	return s.Has(0) && machines.At(0) > 1 || s.Has(1) && machines.At(1) > 1
}
