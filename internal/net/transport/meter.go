package transport

import (
	"cmp"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/monitor"
)

// A Class is what a connection carries.
type Class int

// The classes. A plain Dialer's is Requests.
const (
	Requests      Class = iota // to metadata servers
	Membership                 // gossip and leases
	Journal                    // records and their acknowledgements
	State                      // a metadata server's catch-up without the journal
	SmallContents              // small saves and reads
	BulkContents               // large ones, and repair
	classes
)

var classNames = [classes]string{"requests", "membership", "journal", "state", "small_contents", "bulk_contents"}

// A meter counts bytes between the storage sites. Only the end that dialled knows
// that a connection crosses the link, so it counts both ways, and a sum over all
// processes has each byte once.
type meter struct{ sent, received atomic.Uint64 }

var meters [classes]meter

func init() {
	for class, name := range classNames {
		m := &meters[class]
		for direction, count := range map[string]*atomic.Uint64{"sent": &m.sent, "received": &m.received} {
			monitor.New.NewCounterFunc(prometheus.CounterOpts{
				Name: "twinfs_link_bytes_total", Help: "Bytes to and from the other site, on connections that this process opened.",
				ConstLabels: prometheus.Labels{"class": name, "direction": direction},
			}, func() float64 { return float64(count.Load()) })
		}
	}
}

// For returns a dialer whose traffic is counted as of the given class.
func (d *Dialer) For(class Class) *Dialer {
	classed := *d
	classed.class = class
	return &classed
}

// meterTo returns nil unless the node is across the link.
func (d *Dialer) meterTo(to config.Node) *meter {
	from := cmp.Or(d.Site, d.Grid.Sites[0])
	if from == to.Site || from == config.WitnessSite || to.Site == config.WitnessSite || to.Role == config.RoleRelay {
		return nil
	}
	return &meters[d.class]
}

// Crossed returns how many bytes this process's connections have carried to the
// other site and from it.
func Crossed() (sent, received uint64) {
	for class := range meters {
		sent, received = sent+meters[class].sent.Load(), received+meters[class].received.Load()
	}
	return sent, received
}
