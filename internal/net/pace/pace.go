// Package pace shares out the link between the sites, without being told its rate.
//
// Each site's sending is run by a Coordinator on one of its metadata servers. It
// probes the delay to the other site, and from that finds the rate which keeps the
// link full and its queue short. It hands that rate out in permits, by class, then
// by user, then file by file. Whoever sends contents asks for them through a Pacer.
// Leases and the live journal never ask: the queue that they add makes room for them.
// The grid's own work comes in great bursts, so a window also bounds what it has in flight.
//
// Invariants:
//   - Pacing only ever delays. A wait fails only when its caller gives up.
//   - Nothing here is durable, or needs agreement. Two coordinators at one site
//     share the link less fairly, and with none, senders do not wait at all.
//   - Every class that wants the link gets some of it.
//
// No lock is held while another is taken, or across the network.
//
// Why it is built this way:
//   - journal/039-pacing-the-link.md
//   - journal/056-tails-on-a-full-link.md
//   - journal/066-pacing-with-real-packets.md
//   - journal/119-a-window-for-background-traffic.md
package pace

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Class is a kind of traffic. The first is the most pressing.
type Class uint32

// The classes.
const (
	Small   Class = iota // saves and reads that fit one request
	Awaited              // the grid's own work, with someone or something waiting for it
	Large                // other saves and reads
	Repair               // copies that nobody waits for
	classes
)

func (c Class) String() string {
	return [...]string{"small", "awaited", "large", "repair", "unknown"}[min(c, classes)]
}

// A Flow says on whose account bytes cross the link.
type Flow struct {
	Class Class
	User  uint32
	// Turn, in the Large class, is when a file's upload began. A user's files are
	// sent in that order. Traffic with no turn shares the link with them.
	Turn int64
}

// DefaultRepairPercent is repair's share of a full link until an operator sets another.
const DefaultRepairPercent = 10

// RepairPercent returns the share that a policy, which may be nil, gives to repair.
func RepairPercent(p *wire.LinkPolicy) uint32 {
	return min(cmp.Or(p.GetRepairPercent(), DefaultRepairPercent), 99)
}

const (
	minQuantum = 16 << 10
	maxQuantum = 1 << 20
	// beat is how often a coordinator shows a waiting sender that it is alive.
	beat = 100 * time.Millisecond
)

// dialSite connects to a site's metadata servers, in the order in which they are to
// be tried. The second comes first, since it is less often the busy primary.
func dialSite(d *transport.Dialer, site string) (conns []*grpc.ClientConn, err error) {
	metas := d.Grid.Metas()
	for _, node := range slices.Backward(metas[:]) {
		if node.Site != site {
			continue
		}
		conn, err := d.Dial(node)
		if err != nil {
			closeAll(conns)
			return nil, err
		}
		conns = append(conns, conn)
	}
	return conns, nil
}

func closeAll(conns []*grpc.ClientConn) {
	for _, conn := range conns {
		_ = conn.Close() // it fails only if closed twice
	}
}
