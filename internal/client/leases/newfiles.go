package leases

import (
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A hold also covers the files that were made under it, until their first saves: servers refuse
// them to every other client. So this client knows their attributes without asking, and may put
// off changing them. See journal/103-attributes-wait-for-close.md.

// maxDeferred bounds the files that no server knows of.
const maxDeferred = 4096

// A newFile is one whose creation has no outcome yet, or that a hold covers.
type newFile struct {
	dir, ino uint64
	name     string
	creation Work  // until that has its outcome
	deferred bool  // the creation has been answered
	hold     *hold // that it was made under, if any
	covered  bool  // that hold lasts, and the file has been neither saved nor closed
	used     bool  // this client has made a request after which nothing more may be put off
	attrs    Work  // the change that has been put off, if any
}

// newFiles finds them. Several may have one name, if one has been renamed or is going to fail.
type newFiles struct {
	byIno             map[uint64]*newFile
	byName            map[uint64]map[string][]*newFile // by directory
	deferred, covered int
	stranded          []*newFile // their creations were answered, and have outlasted their holds
}

func (x *newFiles) add(create *wire.Create, creation Work) *newFile {
	f := &newFile{dir: create.Dir.GetIno(), ino: create.Ino, name: string(create.Name), creation: creation}
	if x.byName[f.dir] == nil {
		x.byName[f.dir] = map[string][]*newFile{}
	}
	x.byIno[f.ino], x.byName[f.dir][f.name] = f, append(x.byName[f.dir][f.name], f)
	return f
}

// prune forgets a file that is no longer new.
func (x *newFiles) prune(f *newFile) {
	if f.creation != nil || f.covered {
		return
	}
	delete(x.byIno, f.ino)
	in := x.byName[f.dir]
	if in[f.name] = slices.DeleteFunc(in[f.name], func(other *newFile) bool { return other == f }); len(in[f.name]) == 0 {
		delete(in, f.name)
	}
	if len(in) == 0 {
		delete(x.byName, f.dir)
	}
}

// cover allows a nil file, like uncover.
func (x *newFiles) cover(f *newFile, h *hold) {
	if f != nil {
		f.hold, f.covered = h, true
		x.covered++
	}
}

func (x *newFiles) uncover(f *newFile) {
	if f != nil && f.covered {
		delete(f.hold.deferred, f.attrs)
		f.covered, f.attrs = false, nil
		x.covered--
		x.prune(f)
	}
}

func (x *newFiles) uncoverAll(h *hold) {
	for _, files := range x.byName[h.dir.GetIno()] {
		for _, f := range slices.Clone(files) {
			if f.deferred && f.hold == h {
				x.stranded = append(x.stranded, f)
			}
			x.uncover(f)
		}
	}
}

// isUnseen reports whether a file is, just now, as its creation and deferAttrs have left it. A nil one is not.
func (f *newFile) isUnseen() bool {
	return f != nil && f.covered && !f.used && f.hold.answersFor(f.hold.caller)
}

// beginCreate notes a file that is being made. If it may be deferred and a hold allows that, beginCreate
// returns the attributes, but for the number and times, that the file will have.
func (n *names) beginCreate(caller *wire.Caller, create *wire.Create, creation Work, mayDefer bool) (example *wire.Attr) {
	f, h := n.add(create, creation), n.holds[create.Dir.GetIno()]
	if h == nil {
		return nil
	}
	defer h.take(create.Name)
	if !mayDefer || n.deferred >= maxDeferred || !h.answersFor(caller) || !h.session.Numbered(create.Ino) || !h.isFree(create.Name) {
		return nil
	}
	example = h.examples[permissions{create.Mode, create.Umask}]
	if example == nil || !n.hasRoom(answeredSize*n.deferred) {
		return nil
	}
	f.deferred, h.used, h.deferred[creation] = true, n.now(), deferral{Work: creation, creates: true}
	n.deferred++
	n.cover(f, h)
	return example
}

func (n *names) endCreate(ino uint64, err error) {
	f := n.byIno[ino]
	if f.deferred {
		if err != nil {
			clear(f.hold.examples) // so that the next program hears of the failure from open
		}
		delete(f.hold.deferred, f.creation)
		n.deferred--
		n.stranded = slices.DeleteFunc(n.stranded, func(other *newFile) bool { return other == f })
	}
	f.creation, f.deferred = nil, false
	n.prune(f)
}

func (n *names) deferAttrs(ino uint64, attrs Work) bool {
	f := n.byIno[ino]
	if !f.isUnseen() || !n.hasRoom(answeredSize*n.covered) {
		return false
	}
	if f.attrs != attrs {
		delete(f.hold.deferred, f.attrs)
		f.attrs, f.hold.deferred[attrs] = attrs, deferral{Work: attrs, ahead: make(chan struct{})}
	}
	f.hold.used = n.now()
	return true
}

// noticedBy returns the attributes and the creations that a request could notice. Unless the request
// only looks, it also keeps any more attributes from being deferred: it may open the file, or move it.
func (n *names) noticedBy(req *wire.Request) (attrs, creations []deferral) {
	own := n.byIno[req.GetCreate().GetIno()]
	if len(n.byIno) == 0 || own != nil && (own.covered || own.deferred) {
		return nil, nil
	}
	e := req.Effects()
	file := func(f *newFile) {
		if f == nil || f == own {
			return
		}
		f.used = f.used || !e.Is(wire.OnlyLooks)
		// Only its maker has the file open, and shows the attributes by itself. The maker may be asking for their very save.
		if f.attrs != nil && !renewsGrant(req) {
			attrs = append(attrs, deferral{Work: f.attrs})
		}
		if f.creation != nil && own == nil { // two creations of one name would wait for each other
			creations = append(creations, deferral{Work: f.creation, needed: true})
		}
	}
	directory := func(h *hold) {
		for _, d := range h.deferred {
			if d.creates {
				creations = append(creations, d)
			} else {
				attrs = append(attrs, d)
			}
		}
	}
	if e.Is(wire.ReadsPath) {
		for _, h := range n.holds {
			directory(h)
		}
	}
	for _, f := range n.stranded {
		listed := e.Is(wire.ReadsPath)
		for _, p := range e.Parts {
			listed = listed || p.Does(wire.ReadsEntries) && p.Ref.GetIno() == f.dir
		}
		if listed {
			creations = append(creations, deferral{Work: f.creation})
		}
	}
	for _, p := range e.Parts {
		if p.Does(wire.ReadsName) {
			for _, f := range n.byName[p.Ref.GetIno()][string(p.Name)] {
				file(f)
			}
		}
		if p.Does(wire.ReadsInode) {
			file(n.byIno[p.Ref.GetIno()])
		}
		if h := n.holds[p.Ref.GetIno()]; h != nil && p.Does(wire.ReadsEntries) {
			directory(h)
		}
	}
	return attrs, creations
}

// isDeferredWork reports whether the end of a hold may be waiting for a request.
func (n *names) isDeferredWork(req *wire.Request) bool {
	if create := req.GetCreate(); create != nil {
		f := n.byIno[create.Ino]
		return f != nil && f.deferred
	}
	f := n.byIno[req.Refs()[0].GetIno()]
	return f != nil && f.attrs != nil && (req.GetSave() != nil || renewsGrant(req))
}

// renewsGrant reports whether a request is made through a file that is open already.
func renewsGrant(req *wire.Request) bool { return req.GetOpen().GetHeld() != nil }

// makeWay is for a request that was refused because a directory is held. If the request is deferred
// work, this client's hold has lapsed, and what is in its way is another session's.
func (n *names) makeWay(req *wire.Request, dir *wire.Ref) step {
	if h := n.holds[dir.GetIno()]; h != nil && h.state != asking && !n.isDeferredWork(req) {
		return h.afterEnd(unlessFailed(goOn))
	}
	return step{send: &wire.Request{Caller: req.Caller, Op: &wire.Request_EndHold{EndHold: &wire.EndHold{Dir: dir}}}}
}
