package leases

import "github.com/twinfs/twinfs/internal/net/wire"

// maxTakenNames bounds those that are known for one directory.
const maxTakenNames = 2 * wire.MaxWatchedEntries

// takenNames says which of a directory's names are free, for as long as its user hears of every name that is given there.
type takenNames struct {
	dir *wire.Ref
	// taken has every name that may have been given since it began. If complete is set, it also has all that were there before.
	taken    map[wire.Subject]struct{}
	complete bool
	missed   string   // a name that a server has found free since it began
	listing  *listing // set while listing the directory could still make taken complete
}

func newTakenNames(dir *wire.Ref) takenNames {
	return takenNames{dir: dir, taken: map[wire.Subject]struct{}{}}
}

func (n *takenNames) take(name []byte) { n.takeSubject(wire.NameSubject(n.dir.GetIno(), name)) }

func (n *takenNames) takeSubject(name wire.Subject) {
	if len(n.taken) >= maxTakenNames {
		clear(n.taken)
		n.complete, n.missed, n.listing = false, "", nil
	}
	n.taken[name] = struct{}{}
}

// isFree reports whether a name surely is.
func (n *takenNames) isFree(name []byte) bool {
	_, taken := n.taken[wire.NameSubject(n.dir.GetIno(), name)]
	return !taken && wire.PlainName(name) && (n.complete || n.missed == string(name))
}

// A listing fetches the names that a directory had already. Until it ends, each new file
// costs a look-up at a server, for which the kernel keeps the directory locked.
//
// The pages need not be of one moment. Each name that is given meanwhile is noted anyway,
// so only a name that has since gone can be left out. See journal/124-listing-a-held-directory.md.
type listing struct {
	after    []byte // the last name so far
	fetching bool
}

// listMore is for each look-up that a complete list of names would have spared. Each
// fetches one page, so a few files in a huge directory cost a few pages, and not all.
func (n *takenNames) listMore(t *table, caller *wire.Caller) {
	l := n.listing
	if l == nil || l.fetching {
		return
	}
	l.fetching = true
	req := &wire.Request{Caller: caller, Op: &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: n.dir, After: l.after}}}
	t.errands = append(t.errands, errand{req: req, current: true, done: func(page *wire.Reply, err error) { n.addPage(l, page, err) }})
}

func (n *takenNames) addPage(l *listing, page *wire.Reply, err error) {
	if n.listing != l { // the names have had to be forgotten
		return
	}
	if err != nil || page.Stale || len(n.taken)+len(page.Entries) > maxTakenNames {
		n.listing = nil // look-ups go on asking a server
		return
	}
	for _, entry := range page.Entries {
		n.take(entry.Name)
		l.after = entry.Name
	}
	l.fetching = false
	if !page.More {
		n.complete, n.listing = true, nil
	}
}
