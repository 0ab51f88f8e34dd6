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

// Lacks returns how many more machines at a site must have a copy, for contents to be safe while these are the
// sites in sync: one at each of two, or two at one. Whatever counts copies comes down to this.
func (s Sites) Lacks(machines Spread, site int) int {
	if !s.Has(site) {
		return 0
	}
	return max(2/s.Count()-machines.At(site), 0)
}

// CoveredBy reports whether copies on these machines are safe while these are the sites in sync.
func (s Sites) CoveredBy(machines Spread) bool {
	return s != 0 && s.Lacks(machines, 0)+s.Lacks(machines, 1) == 0
}
