package config

import (
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// ClaimMachine fails if another of the site's stores, or metadata servers, is running on this machine
// under another host's name. Machines are told apart by those names, so one machine would pass for two.
//
// A claim is the name of an abstract socket, which needs no folder and ends with its process. Each node
// makes its own before it looks for others, so of two that start together, at least one sees the other.
func (g *Grid) ClaimMachine(node Node) (release func(), err error) {
	host, _, _ := net.SplitHostPort(node.Address)
	if ip, _ := netip.ParseAddr(host); ip.IsLoopback() || host == "localhost" {
		return func() {}, nil // a lab, where processes stand for machines
	}
	digest := func(parts ...string) string { return fmt.Sprintf("%.8x/", sha256.Sum256(fmt.Append(nil, parts))) }
	peers := "@twinfs/" + digest(g.ID, node.Site, node.Role)
	alike := peers + digest(wire.MachineOf(node.Name, node.Address))
	claim, err := net.Listen("unix", alike+node.Name)
	if err != nil {
		return nil, fmt.Errorf("is %s already running? %w", node.Name, err)
	}
	sockets, err := os.ReadFile("/proc/net/unix")
	for line := range strings.Lines(string(sockets)) {
		if _, other, ok := strings.Cut(line, " "+peers); ok && !strings.Contains(line, alike) {
			_, other, _ = strings.Cut(strings.TrimSpace(other), "/")
			err = fmt.Errorf("%s runs on this machine too, which its address does not call %s; give both the same host in %s, or they would count as two machines",
				other, host, g.Path())
		}
	}
	if err != nil {
		claim.Close()
		return nil, err
	}
	return func() { claim.Close() }, nil
}
