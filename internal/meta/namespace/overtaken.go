package namespace

import "github.com/twinfs/twinfs/internal/net/wire"

// Overtaken reports whether a committed save must wait for repair before it is
// confirmed: it was numbered as single-site, and now it must reach more sites.
func Overtaken(req *wire.Request, reply *wire.Reply, sites wire.Sites) bool {
	saves := wire.SaveIn(req) != nil || req.GetVersionChange() != nil || req.GetLink().GetJoin() != nil
	return saves && reply.Failure == nil && reply.Layout != nil && wire.Sites(reply.Layout.Sites)&sites != sites
}
