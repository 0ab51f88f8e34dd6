package namespace

import (
	"bytes"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// ReadStale is Read for a server that has no lease, and so may be cut off with its site.
// The states are its latest and then its checkpoints, newest first.
//
// A site that catches up learns of generations long before it has their contents. So
// a file is shown as it was in the newest state whose contents have reached the site.
// A copy that is lost or in doubt afterwards is no reason to go back on a confirmed save.
// All else comes from the latest state: which names exist, and whom to refuse. A file
// that the site has in no state is shown as it is, and cannot be read.
//
// See journal/067-checkpoints-for-stale-reads.md.
func ReadStale(states []kv.Reader, site int, env Env, req *wire.Request) *wire.Reply {
	req = pastHolds(req)
	reply := Read(states[0], env, req)
	f := fallback{latest: states[0], older: states[1:], site: site, env: env, req: req}
	switch {
	case len(f.older) == 0:
	case wire.KindOf(reply.Failure.Err()) == wire.Gone && f.wasFile(req.Refs()[0].GetIno()):
		// An earlier answer may have given this inode in place of the one that replaced it.
		return ReadStale(f.older, site, env, req)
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
	return slices.ContainsFunc(f.older, func(state kv.Reader) bool {
		n, err := loadInode(state, ino)
		return err == nil && n.kind() == typeFile
	})
}

// replace returns an older answer in place of the latest, if there is a better one.
func (f fallback) replace(latest *wire.Reply) *wire.Reply {
	tries := []*wire.Request{f.req}
	if op := f.req.GetLookup(); op != nil {
		// The latest state has the last word on whether the caller may open it.
		tries = f.lookups(op.Dir, op.Names, latest.Attr, latest.Grant != nil)
	}
	older := f.newestReadable(tries)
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
		if older := f.newestReadable(f.lookups(f.req.GetReadDir().Dir, [][]byte{entry.Name}, entry.Attr, false)); older != nil {
			entry.Attr = older.Attr
		}
	}
}

// lookups returns the ways to ask an older state for the file that the names now lead to.
// Most programs replace a file by putting a new inode under its name, so names come first.
// Each is an ordinary request, and passes that state's own checks of permission.
func (f fallback) lookups(dir *wire.Ref, names [][]byte, file *wire.Attr, open bool) []*wire.Request {
	lookup := func(from *wire.Ref, names [][]byte) *wire.Request {
		return &wire.Request{Caller: f.req.Caller, IgnoreHolds: true, Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: from, Names: names, Open: open}}}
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

// newestReadable returns the first answer from an older state that shows a file which the site has.
func (f fallback) newestReadable(tries []*wire.Request) *wire.Reply {
	for _, state := range f.older {
		for _, req := range tries {
			if reply := Read(state, f.env, req); isFile(reply.Attr) && !f.lacks(state, reply.Attr) {
				return reply
			}
		}
	}
	return nil
}
