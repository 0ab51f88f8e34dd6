package mount

import (
	"context"
	"errors"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// snapshots serves wire.SnapshotsDir and all below it, and immutable trees, read-only. The servers resolve those names and judge all rights.
//
// It has nodes of its own because a file has the same inode in a snapshot as in the present. In the live tree,
// the two would share pages, locks and unsaved bytes. See journal/245-snapshots-through-every-way-in.md.
type snapshots struct {
	fs    *fileSystem
	nodes snapshotTable
}

// withSnapshots is the live tree, with the way into the snapshots.
type withSnapshots struct{ *live }

func (w withSnapshots) lookup(c *call, name string) (stat, error) {
	if name != wire.SnapshotsDir {
		return w.live.lookup(c, name)
	}
	s, top := w.snapshots, c.node()
	reply, err := c.do(lookUpIn(c.caller(), top.ref(), name))
	list, stale := reply.GetAttr(), reply.GetStale()
	if errors.Is(err, wire.NotFound) || err == nil && list.Snapshot == 0 { // it is no project's top, or has a file of that name
		return w.live.lookup(c, name)
	} else if err != nil {
		return stat{}, inDir(err)
	}
	stalePath, err := c.fs.paths.revalidateToRead(c, top)
	if err != nil {
		return stat{}, err
	}
	return s.foundList(list, wire.ShownIno(top.Ino), stale || stalePath), nil
}

func (s *snapshots) foundList(list *wire.Attr, parentNumber uint64, stale bool) stat {
	n := s.nodes.remember(list.Ino, list, 0, nil)
	n.parentNumber.Store(parentNumber)
	n.stale.Store(stale)
	return s.statOf(n, list)
}

func lookUpIn(who *wire.Caller, dir *wire.Ref, name string) *wire.Request {
	return &wire.Request{Caller: who, Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: dir, Names: [][]byte{[]byte(name)}}}}
}

func (s *snapshots) changes() changes             { return readOnly{} }
func (s *snapshots) subject(uint64) uint64        { return s.fs.nodes.InoOf(wire.RootIno) }
func (s *snapshots) forget(id, lookups uint64)    { s.nodes.forget(id, lookups) }
func (s *snapshots) space(c *call) (space, error) { return s.fs.spaceAt(c, s.fs.node(wire.RootIno)) }

// statOf shows one link for the list, which tells find not to count on that number.
func (s *snapshots) statOf(n *snapshotNode, a *wire.Attr) stat {
	shown := stat{Attr: a, node: n.id, stIno: s.fs.narrow(a.ShownIdentity()), links: a.Nlink, atime: n.atimeOf(a), terms: n.kind().Terms()}
	if n.isList() {
		shown.links = 1
	}
	return shown
}

// lookup fails with ESTALE in a snapshot that has been deleted. With ENOENT, rsync and tar would take
// the file for one that has merely vanished, and readdir would end a listing in silence.
func (s *snapshots) lookup(c *call, name string) (stat, error) {
	dir := s.nodes.get(c.nodeID)
	step := kernelcache.Step{By: c.caller(), Began: leaseclock.Now(), In: dir.id, Name: name}
	if !dir.isList() {
		step.Dir = dir.found.Load()
	}
	reply, err := c.do(lookUpIn(step.By, dir.ref(), name))
	if step.Found, step.Stale = reply.GetAttr(), reply.GetStale() || dir.isStale(); err == nil {
		s.noteEntered(dir)
	}
	if errors.Is(err, wire.NotFound) && !dir.isList() {
		if terms := dir.of.loan.Terms(step); terms.Name > 0 {
			return stat{terms: terms}, nil
		}
	}
	if err != nil {
		return stat{}, err
	}
	if step.Found.Snapshot == wire.SnapshotList { // of a project that is frozen
		return s.foundList(step.Found, dir.found.Load().ShownIdentity(), step.Stale), nil
	}
	planted, err := c.fs.rights.checkFound(c, detachedNode(dir.found.Load()), step.Found)
	if err != nil {
		return stat{}, err
	}
	var user uint32
	// The kernel opens a FIFO or a socket by itself, and joins all who have its node.
	if kind := step.Found.Mode & unix.S_IFMT; !c.fs.kernelJudges && (kind == unix.S_IFIFO || kind == unix.S_IFSOCK) {
		user, step.Apart = c.from.Uid, true
	}
	n := s.nodes.remember(dir.key.top, step.Found, user, s.loanOf)
	n.plantedFor.set(c.from.Uid, planted)
	n.foundAt.Store(&snapshotPlace{dir, name})
	n.parentNumber.Store(dir.found.Load().ShownIdentity())
	if dir.isList() {
		n.of.stalePath.Store(step.Stale)
	}
	n.stale.Store(step.Stale)
	shown := s.statOf(n, step.Found)
	shown.terms = n.of.loan.Terms(step)
	return shown, nil
}

// loanOf returns a new loan of the snapshot that has some top.
func (s *snapshots) loanOf(top *wire.Ref) *kernelcache.Loan {
	return s.fs.cache.NewLoan(snapshotLender{s, top})
}

type snapshotLender struct {
	*snapshots
	top *wire.Ref
}

var errMayBeStale = errors.New("the answer is possibly stale")

func (l snapshotLender) Admit(ctx context.Context, who *wire.Caller) error {
	reply, err := l.fs.router.Do(ctx, &wire.Request{Caller: who, Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: l.top}}})
	if reply.GetStale() {
		return errMayBeStale
	} else if reply.GetAttr().GetNarrowed() { // by a mount or a bind of the tree, one who is shut out can come in without being seen
		return wire.AccessDenied
	}
	return err
}

func (l snapshotLender) Nodes() (dirs, others []uint64) { return l.nodes.of(l.top.Snapshot) }

func (s *snapshots) stat(c *call, _ bool) (stat, error) {
	n := s.nodes.get(c.nodeID)
	if !n.isList() {
		return s.statOf(n, n.found.Load()), nil
	}
	reply, err := c.askWithGroups(&wire.Request{Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: n.ref()}}})
	if err != nil {
		return stat{}, err
	}
	return s.statOf(n, reply.Attr), nil
}

func (s *snapshots) access(c *call, mask uint32) error {
	if mask&unix.W_OK != 0 {
		return errReadOnly
	}
	return c.access(s.nodes.get(c.nodeID).found.Load(), mask)
}

func (s *snapshots) readlink(c *call) ([]byte, error) {
	n := s.nodes.get(c.nodeID)
	if n.plantedFor.has(c.from.Uid) && !c.systemCall().ReadsLink() {
		return nil, wire.AccessDenied
	}
	reply, err := c.askWithGroups(&wire.Request{Op: &wire.Request_ReadLink{ReadLink: &wire.ReadLink{File: n.ref()}}})
	return reply.GetData(), err
}

func (s *snapshots) getXattr(c *call, name string, room int) ([]byte, error) {
	n := s.nodes.get(c.nodeID)
	a := n.found.Load()
	switch value := n.stateXattr(c, a, name, room, n.isStale() || name == staleXattr && n.mayBeThawed(c)); {
	case value != nil:
		return value, nil
	case s.fs.agent.Has(name):
		return agentXattr(c, name)
	case s.fs.frozen.supportsNo(name):
		return nil, errno(unix.ENOTSUP)
	case name == sitesXattr:
		reply, err := c.askWithGroups(&wire.Request{Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: a.Ref(), Sites: true}}})
		return c.fs.siteList(wire.Sites(reply.GetLayout().GetSites())), err
	case name == capabilityXattr, showsState(name), !a.HasXattrs:
		return nil, wire.NoAttribute
	}
	return getStoredXattr(c, detachedNode(a), name)
}

func (s *snapshots) listXattr(c *call) ([][]byte, error) {
	if s.fs.frozen.isBare() {
		return nil, errNeverAsk
	}
	if a := s.nodes.get(c.nodeID).found.Load(); a.HasXattrs {
		return listStoredXattrs(c, detachedNode(a))
	}
	return nil, nil
}

func (s *snapshots) open(c *call, kernelFlags uint32) (file, kernelcache.Terms, error) {
	n, flags := s.nodes.get(c.nodeID), openFlags(kernelFlags)
	if flags.Write || kernelFlags&unix.O_TRUNC != 0 {
		return nil, kernelcache.Terms{}, errReadOnly
	}
	a := n.found.Load()
	handle, err := c.fs.engine.Open(c, c.caller(), a.Ref(), files.Flags{Read: flags.Read, Execute: flags.Execute, Private: true, Frozen: true, Stale: n.isStale()})
	if err == nil && (handle.Attr().Generation != a.Generation || handle.Attr().Size != a.Size) {
		handle.Discard()
		err = wire.Errorf(wire.Gone, "the file is not the one that was found")
	}
	if err == nil && handle.Attr().Thawed && c.fs.router.RefusesStale() {
		handle.Discard()
		err = wire.Errorf(wire.StaleRefused, "the tree is no longer immutable")
	}
	if err != nil {
		return nil, kernelcache.Terms{}, err
	}
	s.noteEntered(n)
	n.of.opens.Add(1)
	kind := kernelcache.Snapshot
	if n.of.immutable.Load() && !c.fs.router.Leases().WritesBehind() {
		kind = kernelcache.Immutable
	}
	return snapshotFile{n.opened(c, handle, a.Size), n}, kind.Terms(), nil
}

// A snapshotFile is an open file of a snapshot, whose neighbours may be fetched ahead.
type snapshotFile struct {
	*frozenFile
	node *snapshotNode
}

func (f snapshotFile) read(c *call, t transfer, into []byte) (int, error) {
	if t.Offset == 0 {
		f.handle.ReadingUnder(f.node.lineage(), f.node.foundAt.Load().name)
	}
	return f.frozenFile.read(c, t, into)
}

func (f snapshotFile) release(c *call) {
	f.node.of.opens.Add(-1)
	f.frozenFile.release(c)
}

// A snapshotStream is an open directory of a snapshot, which is listed a page at a time.
type snapshotStream struct {
	dir    *snapshotNode
	losses leases.Mark
	lent   kernelcache.Terms

	mu     sync.Mutex
	cursor cursor
}

// openDir checks the right to list by fetching the first page.
func (s *snapshots) openDir(c *call) (listing, error) {
	dir, began := s.nodes.get(c.nodeID), leaseclock.Now()
	stream := &snapshotStream{dir: dir, lent: kernelcache.Past.Terms()}
	stream.losses = s.fs.router.Leases().Losses().Mark()
	if err := stream.list(c, dots, func(dirEntry) bool { return false }); err != nil {
		return nil, err
	}
	if !dir.isList() {
		stream.lent = dir.of.loan.OpenListing(kernelcache.Step{By: c.caller(), Began: began, Stale: dir.isStale()})
	}
	return stream, nil
}

func (s *snapshotStream) list(c *call, offset uint64, add func(dirEntry) bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.dir.isList() && c.fs.doesWithout(fuse.CAP_NO_OPENDIR_SUPPORT) {
		s.dir.of.loan.Listing(s.dir.id)
	}
	if offset == 0 {
		add(dirEntry{".", unix.S_IFDIR, c.fs.narrow(s.dir.found.Load().ShownIdentity())})
	}
	if offset < dots {
		add(dirEntry{"..", unix.S_IFDIR, c.fs.narrow(s.dir.parentNumber.Load())})
	}
	if offset < dots && (s.dir.isList() || s.dir.of.loan.Withdrawn()) {
		s.cursor.rewind()
	}
	return s.cursor.list(max(offset, dots)-dots,
		func(after []byte) ([]*wire.Entry, bool, error) { return s.readPage(c, after) },
		func(e *wire.Entry) bool {
			return add(dirEntry{string(e.Name), e.Attr.GetMode(), c.fs.narrow(e.Attr.ShownIdentity())})
		})
}

// readPage also tells the engine of a first page, so that it can fetch ahead of a program that walks a tree.
func (s *snapshotStream) readPage(c *call, after []byte) (entries []*wire.Entry, more bool, err error) {
	dir := s.dir
	list := &wire.Request{Op: &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: dir.ref(), After: after}}}
	reply, err := c.askWithGroups(list)
	if err != nil {
		return nil, false, err
	}
	if reply.Stale {
		dir.stale.Store(true)
	}
	if len(after) == 0 && !dir.isList() {
		c.fs.engine.Listed(list.Caller, dir.key.ino, dir.lineage()[0], reply.Entries)
	}
	return reply.Entries, reply.More, nil
}

func (s *snapshotStream) terms() kernelcache.Terms { return s.lent }

func (s *snapshotStream) sync(c *call) error { return c.barrier(0, leases.Sync, &s.losses).Wait(c) }

func (s *snapshotStream) release() {
	if !s.dir.isList() {
		s.dir.of.loan.CloseListing()
	}
}
