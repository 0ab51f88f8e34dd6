package pace

import (
	"google.golang.org/grpc"
)

// dial connects to the coordinators that this sender may use. With pace_alone each
// store is its own, and so goes only by the delay that it sees.
func (p *Pacer) dial() ([]*grpc.ClientConn, error) {
	self, ok := p.dialer.Grid.Node(p.dialer.Cred.Identity().Name)
	if !ok || !p.dialer.Grid.Tuning.PaceAlone {
		return dialSite(p.dialer, p.dialer.Site)
	}
	conn, err := p.dialer.Dial(self)
	return []*grpc.ClientConn{conn}, err
}
