package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// showProject narrows statfs to the limits of the node's project, as XFS does. The
// grid's figures stand if the project cannot be found out.
func (c *call) showProject(n *node, out *fuse.StatfsOut) {
	query := &wire.QuotaQuery{Question: wire.QuotaQuery_PROJECT_OF, File: n.ref()}
	reply, _ := c.fs.router.Do(c, &wire.Request{
		Caller: c.fs.ids.Caller(c.from.Uid, c.from.Gid, nil), Op: &wire.Request_QuotaQuery{QuotaQuery: query},
	})
	for _, q := range reply.GetQuotas().GetQuotas() {
		if q.MaxBytes > 0 {
			out.Blocks = uint64(q.MaxBytes) / statfsBlock
			out.Bfree = uint64(max(q.MaxBytes-q.Bytes, 0)) / statfsBlock
			out.Bavail = min(out.Bavail, out.Bfree)
		}
		if q.MaxFiles > 0 {
			out.Files, out.Ffree = uint64(q.MaxFiles), uint64(max(q.MaxFiles-q.Files, 0))
		}
	}
}
