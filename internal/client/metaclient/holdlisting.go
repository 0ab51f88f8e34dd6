package metaclient

import (
	"context"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A holdListing fetches the names of a directory that had too many to come with the hold. Until
// it ends, each new file costs a look-up at a server, for which the kernel keeps the directory locked.
//
// The pages need not be of one moment. Nobody else can add a name during the hold, and the
// hold notes each that this client gives, so only a name that has since gone can be left out.
// See journal/124-listing-a-held-directory.md.
type holdListing struct {
	after    []byte // the last name so far
	fetching bool
}

// listNextPage is called for each look-up that a complete list of names would have spared. So a
// few files in a huge directory cost a few pages, and not all. It needs the table's lock.
func (t *Holds) listNextPage(h *hold) {
	l := h.listing
	if l == nil || l.fetching {
		return
	}
	l.fetching = true
	list := &wire.ReadDir{Dir: h.dir, After: l.after}
	req := &wire.Request{Caller: h.caller, Op: &wire.Request_ReadDir{ReadDir: list}}
	t.spawn(func(ctx context.Context) {
		page, err := t.ask(ctx, req, true)
		t.mu.Lock()
		defer t.mu.Unlock()
		h.addPage(l, page, err)
	})
}

func (h *hold) addPage(l *holdListing, page *wire.Reply, err error) {
	if h.listing != l { // that hold has ended, or has had to forget its names
		return
	}
	if err != nil || page.Stale || len(h.taken)+len(page.Entries) > maxHeldNames {
		h.listing = nil // look-ups go on asking a server
		return
	}
	for _, entry := range page.Entries {
		h.take(entry.Name)
		l.after = entry.Name
	}
	l.fetching = false
	if !page.More {
		h.complete, h.listing = true, nil
	}
}
