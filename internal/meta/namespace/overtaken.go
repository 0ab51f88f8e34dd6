package namespace

import "github.com/twinfs/twinfs/internal/net/wire"

// Overtaken reports whether a committed save must wait for repair before it is
// confirmed: it was numbered as single-site, and now it must reach more sites.
func Overtaken(req *wire.Request, reply *wire.Reply, sites wire.Sites) bool {
	return saved(req, reply) && wire.Sites(reply.Layout.Sites)&sites != sites
}

// Stranded reports whether a committed save may have counted on a copy at a site that has been
// dropped since. It too must wait for repair, which puts it on a second machine of the other.
// A retry is given the sites of its last run, which says nothing of those of its first.
func Stranded(req *wire.Request, reply *wire.Reply, ranWith, sites wire.Sites) bool {
	save := wire.SaveIn(req)
	onlyAttributes := save.GetChange() != nil && len(save.GetEdits()) == 0
	return sites != wire.BothSites && (ranWith != sites || req.Retry) && saved(req, reply) && !onlyAttributes
}

func saved(req *wire.Request, reply *wire.Reply) bool {
	_, _, reverts := req.PutsBack()
	saves := wire.SaveIn(req) != nil || reverts || req.GetLink().GetJoin() != nil
	return saves && reply.Failure == nil && reply.Layout != nil
}
