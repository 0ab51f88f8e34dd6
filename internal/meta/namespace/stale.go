package namespace

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// ReadStale is Read for a server that has no lease, and so may be cut off with its site.
// The states are its latest and then its checkpoints, newest first.
//
// A site that catches up learns of generations long before it has their contents. So
// a file is shown as it was in the newest state whose contents have reached the site.
// A copy that is lost or in doubt afterwards is no reason to go back on a confirmed save.
// Going back undoes only what the site missed. Accounts, names, owners and modes are the newest known,
// and the search ends at a state that lacks the name, or at a change to the newer file that the
// site took part in. A file that the site has in no state is shown as it is, and cannot be read.
//
// A missing checkpoint may hide such a change. So the search crosses a gap only for a file that is the same on both sides.
//
// See journal/067-checkpoints-for-stale-reads.md.
func ReadStale(states []kv.Reader, site int, env Env, req *wire.Request) *wire.Reply {
	if req = pastHolds(req); env.accounts == nil {
		env.accounts = states[0]
	}
	reply := Read(states[0], env, req)
	f := fallback{latest: states[0], older: states[1:], site: site, env: env, req: req}
	switch {
	case len(f.older) == 0:
	case req.Refs()[0].GetSnapshot() != 0, reply.Attr.GetSnapshot() != 0: // no other generation can stand in for a snapshot's
	case wire.KindOf(reply.Failure.Err()) == wire.Gone && f.wasFile(req.Refs()[0].GetIno()):
		// An earlier answer may have given this inode in place of the one that replaced it.
		if !beforeGap(f.older[0]) || !hasFile(f.older[0], req.Refs()[0].GetIno()) {
			return ReadStale(f.older, site, env, req)
		}
	case reply.Failure != nil:
	case req.GetReadDir() != nil:
		f.replaceEntries(reply.Entries)
	case f.lacks(f.latest, reply.Attr):
		reply = f.replace(reply)
	}
	reply.Stale = true
	return reply
}

// pastHolds returns a read as a site that can recall nothing must answer it.
func pastHolds(req *wire.Request) *wire.Request {
	return &wire.Request{Id: req.Id, Session: req.Session, Secret: req.Secret, Caller: req.Caller, IgnoreHolds: true, Op: req.Op}
}

// A fallback finds older generations for one request.
type fallback struct {
	latest kv.Reader
	older  []kv.Reader
	site   int
	env    Env
	req    *wire.Request
}

func isFile(attr *wire.Attr) bool { return attr.GetMode()&typeMask == typeFile }

// lacks reports whether attr is of a file whose contents, in that state, have yet to reach the site.
func (f fallback) lacks(state kv.Reader, attr *wire.Attr) bool {
	if !isFile(attr) {
		return false
	}
	n, err := loadInode(state, attr.Ino)
	if err != nil {
		return true
	}
	missed, err := catalog.Missed(state, f.site, n.ino, n.contents)
	return err != nil || missed
}

// wasFile reports whether an older state has the inode, as a regular file.
func (f fallback) wasFile(ino uint64) bool {
	return slices.ContainsFunc(f.older, func(state kv.Reader) bool { return hasFile(state, ino) })
}

func hasFile(state kv.Reader, ino uint64) bool {
	n, err := loadInode(state, ino)
	return err == nil && n.kind() == typeFile && !isUnfinished(state, ino)
}

// beforeGap reports whether a checkpoint is missing between a state and the next newer one.
func beforeGap(state kv.Reader) bool {
	checkpoint, ok := state.(interface{ BeforeGap() bool })
	return ok && checkpoint.BeforeGap()
}

// replace returns an older answer in place of the latest, if there is a better one.
func (f fallback) replace(latest *wire.Reply) *wire.Reply {
	tries := []*wire.Request{f.req}
	if op := f.req.GetLookup(); op != nil {
		// The latest state has the last word on whether the caller may open it.
		tries = f.lookups(op.Dir, op.Names, latest.Attr, latest.Grant != nil)
	}
	older := f.newestReadable(latest.Attr, tries)
	if older == nil {
		return latest
	}
	older.Id, older.Resolved = latest.Id, latest.Resolved
	return older
}

// replaceEntries makes a listing agree with what a look-up of each name would show.
func (f fallback) replaceEntries(entries []*wire.Entry) {
	for _, entry := range entries {
		if !f.lacks(f.latest, entry.Attr) {
			continue
		}
		if older := f.newestReadable(entry.Attr, f.lookups(f.req.GetReadDir().Dir, [][]byte{entry.Name}, entry.Attr, false)); older != nil {
			entry.Attr = older.Attr
		}
	}
}

// lookups returns the ways to ask an older state for the file that the names now lead to.
// Most programs replace a file by putting a new inode under its name, so names come first.
// Each is an ordinary request, and passes that state's own checks of permission.
func (f fallback) lookups(dir *wire.Ref, names [][]byte, file *wire.Attr, open bool) []*wire.Request {
	lookup := func(from *wire.Ref, names [][]byte) *wire.Request { return f.lookup(from, names, open) }
	if slices.ContainsFunc(names, isDots) { // in an older state, ".." may lead to any other directory
		holder := f.holder(f.latest, dir, names)
		if holder == nil {
			return []*wire.Request{lookup(file.Ref(), nil)}
		}
		dir, names = holder.Ref(), names[len(names)-1:]
	}
	tries := []*wire.Request{lookup(dir, names)}
	// The directory may itself have been replaced.
	if path := pathOf(f.latest, dir.GetIno()); len(path) > len("/") && len(names) > 0 {
		root := &wire.Ref{Ino: wire.RootIno, Signature: f.env.Seal.Signature(f.env.Peer.Holder(), wire.RootIno)}
		tries = append(tries, lookup(root, append(bytes.Split([]byte(path[1:]), []byte("/")), names...)))
	}
	// The file may have had another name.
	return append(tries, lookup(file.Ref(), nil))
}

func (f fallback) lookup(from *wire.Ref, names [][]byte, open bool) *wire.Request {
	return &wire.Request{Caller: f.req.Caller, IgnoreHolds: true, Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: from, Names: names, Open: open}}}
}

// holder returns the directory that has the last of some names, or nil.
func (f fallback) holder(state kv.Reader, dir *wire.Ref, names [][]byte) *wire.Attr {
	return Read(state, f.env, f.lookup(dir, names[:len(names)-1], false)).Attr
}

// A route is a file and the directories above the name that led to it, short of the root.
// Those need not be the ones above its first name.
type route []uint64

// routeTo returns the route by which a request led to a file, or nil if that cannot be told.
func (f fallback) routeTo(state kv.Reader, req *wire.Request, ino uint64) route {
	op := req.GetLookup()
	if len(op.GetNames()) == 0 {
		return ancestry(state, ino)
	}
	holder := f.holder(state, op.Dir, op.Names)
	if holder == nil {
		return nil
	}
	return append(route{ino}, ancestry(state, holder.Ino)...)
}

// A pin is a noted inode on a route, with its distance from the file. The site took part in putting
// it there, so another file may stand in only if its route has the same inode at the same distance.
type pin struct {
	ino    uint64
	height int
}

func (p pin) isOff(r route) bool { return p.height >= len(r) || r[p.height] != p.ino }

// pinsOf returns the nearest pin, if there is one. A route that is unknown allows no other file.
func (f fallback) pinsOf(state kv.Reader, req *wire.Request, file uint64) []pin {
	r := f.routeTo(state, req, file)
	if r == nil {
		return []pin{{file, 0}}
	}
	for height, ino := range r {
		if isNoted(state, ino) {
			return []pin{{ino, height}}
		}
	}
	return nil
}

// newestReadable returns the first answer from an older state that shows a file which the site has,
// and which may stand in for the given one.
func (f fallback) newestReadable(latest *wire.Attr, tries []*wire.Request) *wire.Reply {
	ino := latest.Ino
	pins := f.pinsOf(f.latest, tries[0], ino)
	ledTo := make(map[*wire.Request]*wire.Attr) // in the next newer state, if that is not the latest
	for _, state := range f.older {
		var unsettled []*wire.Request // those that led to a file which the site lacked then too
		for _, req := range tries {
			reply := Read(state, f.env, req)
			// An upload has the inode of the file that it became, but its parts are no generation of that.
			if !isFile(reply.Attr) || isUnfinished(state, reply.Attr.Ino) {
				continue
			}
			found, newer := reply.Attr.Ino, cmp.Or(ledTo[req], latest)
			ledTo[req] = reply.Attr
			isOff := func(p pin) bool { return p.isOff(f.routeTo(state, req, found)) }
			switch {
			case beforeGap(state) && (found != newer.Ino || reply.Attr.Generation != newer.Generation):
			case found != ino && slices.ContainsFunc(pins, isOff): // it had the path before a change that the site took part in
			case found != ino && f.hasLater(reply.Attr): // opened by its inode, it would give contents that the path never had
			case !f.lacks(state, reply.Attr):
				f.update(reply.Attr)
				return reply
			case req.GetLookup().GetOpen() && reply.Grant == nil: // the caller had been shut out by then
			default:
				pins, unsettled = append(pins, f.pinsOf(state, req, found)...), append(unsettled, req)
			}
		}
		tries = unsettled
	}
	return nil
}

// hasLater reports whether the site has a later generation of a file than attr shows.
func (f fallback) hasLater(attr *wire.Attr) bool {
	return slices.ContainsFunc(slices.Concat([]kv.Reader{f.latest}, f.older), func(state kv.Reader) bool {
		n, err := loadInode(state, attr.Ino)
		return err == nil && n.contents.Generation > attr.Generation && !f.lacks(state, attr)
	})
}

// update gives an older generation the newest that is known of its inode, apart from the contents.
// The mtime goes with those, or a copy made now would later pass for current, unless it was set in sync.
func (f fallback) update(attr *wire.Attr) {
	for _, state := range slices.Concat([]kv.Reader{f.latest}, f.older) {
		n, err := loadInode(state, attr.Ino)
		if err != nil {
			continue
		}
		attr.Mode, attr.Uid, attr.Gid, attr.Atime, attr.HasXattrs = n.mode, n.uid, n.gid, n.ownAtime(), n.hasXattrs || n.access != nil
		attr.AccessAcl = nil
		attr.Nlink = cmp.Or(n.links, attr.Nlink) // one that stands in for its successor has a name
		if value, _ := state.Get(key(notedTable, n.ino, nil)); len(value) > 0 {
			r := codec.NewReader(value)
			generation, mtime := r.Uint(), r.Int()
			if err := r.Close("note"); err == nil && attr.Generation < generation {
				attr.Mtime = mtime
			}
		}
		return
	}
}

// ancestry returns an inode and the directories above it, short of the root.
func ancestry(r kv.Reader, ino uint64) (inos []uint64) {
	for ino != wire.RootIno && len(inos) < maxClimbed {
		n, err := loadInode(r, ino)
		if err != nil {
			break
		}
		inos, ino = append(inos, ino), n.parent
	}
	return inos
}

func isNoted(r kv.Reader, ino uint64) bool {
	_, found := r.Get(key(notedTable, ino, nil))
	return found
}

// reattach is attach for an inode that has had a name before.
func (c *call) reattach(n, dir *inode, name []byte) error {
	if err := cmp.Or(c.note(n, false), c.noteArrival(place{dir, name, n})); err != nil {
		return err
	}
	return c.attach(n, dir, name)
}

// noteAttrs is note for a change of attributes. A directory's always come from the latest state.
func (c *call) noteAttrs(n *inode, setsMtime bool) error {
	if n.isDir() {
		return nil
	}
	return c.note(n, setsMtime)
}

// note records that a site takes part in a change to an inode whose contents it may lack,
// so that the site does not undo the change by falling back on what had the name before.
func (c *call) note(n *inode, setsMtime bool) error {
	owed, err := c.owedToSiteInSync(n)
	switch {
	case err != nil || !owed:
	case setsMtime:
		c.tx.Put(key(notedTable, n.ino, nil), codec.NewWriter(20).Uint(n.contents.Generation).Int(n.mtime))
	case !isNoted(c.r, n.ino):
		c.tx.Put(key(notedTable, n.ino, nil), nil)
	}
	return err
}

// owedToSiteInSync reports whether a site that is catching up lacks a file, or may lack one in a directory.
// It may be the sole site.
func (c *call) owedToSiteInSync(n *inode) (bool, error) {
	if !n.isDir() && n.contents.Stored == 0 {
		return false, nil
	}
	for site := range 2 {
		if !c.env.Sites.Has(site) {
			continue
		}
		owed, err := catalog.Behind(c.r, site)
		if err == nil && owed && !n.isDir() {
			owed, err = catalog.Missed(c.r, site, n.ino, n.contents)
		}
		if err != nil || owed {
			return owed, err
		}
	}
	return false, nil
}
