package metaclient

import (
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A client at the site that lacks the primary asks for provisional replies. One is final as soon
// as a server at the client's site says that its record is committed, which is a round trip of the
// link before the primary's own word could come.

// farFollower returns the server that can say so, or nil if there is nothing to gain. Each
// client keeps to one, and they are spread over both.
func (r *Router) farFollower(primary *line) (chosen *line) {
	for _, l := range r.lines {
		if !primary.near && l.near && l.role() == wire.Standing_FOLLOWER && (chosen == nil || r.prefersSecond) {
			chosen = l
		}
	}
	return chosen
}

// noteProvisional keeps the provisional replies of a batch from a primary.
func (r *Router) noteProvisional(from *line, replies []*wire.Reply) {
	var last *wire.Position
	for _, reply := range replies {
		if c := from.calls[reply.Id]; c != nil && c.class == wire.Change && reply.OnceCommitted != nil {
			r.provisional = append(r.provisional, provisional{c, reply})
			if near := r.farFollower(from); near != nil && last.Compare(reply.OnceCommitted) != 0 {
				last = reply.OnceCommitted
				near.out.awaited = append(near.out.awaited, last)
				near.out.ready.Notify()
			}
		}
	}
	r.finishCommitted()
}

type provisional struct {
	call  *Call
	reply *wire.Reply
}

// finishCommitted ends the calls whose records are known to be committed. Within an epoch there
// is one history, so that is true of every record up to the one that a server has named.
func (r *Router) finishCommitted() {
	r.provisional = slices.DeleteFunc(r.provisional, func(p provisional) bool {
		record := p.reply.OnceCommitted
		if !p.call.finished && record.Epoch == r.committed.GetEpoch() && record.Seq <= r.committed.GetSeq() {
			r.finish(p.call, p.reply, nil)
		}
		return p.call.finished
	})
}
