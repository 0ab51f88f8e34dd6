package files

import "github.com/twinfs/twinfs/internal/client/files/fetch"

// A Lineage is package fetch's.
type Lineage = fetch.Lineage

// ReadingUnder is ReadingIn for a caller that knows the directories above, too.
func (h *reader) ReadingUnder(in Lineage, name string) {
	h.ReadingIn(in[0], name)
	h.vnode.engine.contents.ReadingUnder(h.access.caller, in, name)
}
