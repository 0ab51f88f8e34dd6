package meta

import (
	"cmp"
	"net"

	"google.golang.org/grpc/peer"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/activity"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// counterOf returns what counts a stream's requests, or nil if the stream is no client's.
func (f *frontend) counterOf(c *caller) func(*wire.Request, *wire.Failure) {
	from, known := peer.FromContext(c.Ctx)
	if !known || c.Peer.Role.Server() {
		return nil
	}
	machine, _, _ := net.SplitHostPort(from.Addr.String())
	machine = cmp.Or(machine, from.Addr.String()) // a forwarded connection has no port
	mount := activity.MountName(transport.MountOf(c.Ctx))
	return func(req *wire.Request, failure *wire.Failure) {
		source := activity.Source{Account: c.Who.Account, Machine: machine, Mount: mount}
		if c.Peer.Role != auth.RoleUser {
			source.UID = req.GetCaller().GetUid()
		}
		f.activity.Note(f.now(), source, activity.Of(req, failure))
	}
}

func (f *frontend) reportActivity(c call) (*wire.Reply, error) {
	if c.from.Peer.Role != auth.RoleAdmin || c.from.Peer.Scopes != nil {
		return nil, wire.Errorf(wire.Unauthorized, "only an administrator may see who is busiest")
	}
	return &wire.Reply{Status: &wire.Status{Activity: f.activity.Report(f.now())}}, nil
}
