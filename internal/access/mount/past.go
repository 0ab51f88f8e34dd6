package mount

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// past serves history.DirName, which every directory of a project with a trash has, and no listing shows:
//
//	.twinfs-versions/notes.txt@2027-01-05T09.12.33.123Z   what that name had until then
//	.twinfs-versions/run7@2027-01-05T09.14.02.500Z/       a deleted directory, with what was deleted from it
//	.twinfs-versions/@2027-01-05T09.00/                   the whole directory as it was then
//
// It is read-only. See journal/113-earlier-versions.md.
type past struct {
	fs     *fileSystem
	nodes  pastTable
	recent foundCache
}

// A pastStream is an open directory of the past, which is listed as it is opened.
type pastStream struct {
	entries []dirEntry
	losses  leases.Mark
}

func (p *past) changes() changes             { return readOnly{} }
func (p *past) subject(uint64) uint64        { return p.fs.nodes.InoOf(wire.RootIno) }
func (p *past) forget(id, lookups uint64)    { p.nodes.forget(id, lookups) }
func (p *past) space(c *call) (space, error) { return p.fs.spaceAt(c, p.fs.node(wire.RootIno)) }

// askHistory returns a history.Ask.
func askHistory(c *call) history.Ask {
	return func(_ context.Context, request *wire.Request) (*wire.Reply, error) { return c.askWithGroups(request) }
}

// enter finds the hidden directory, in a real one that has nothing of that name.
func (p *past) enter(c *call, dir *node) (stat, error) {
	stale, err := c.fs.paths.revalidateToRead(c, dir)
	if err != nil {
		return stat{}, err
	}
	f, flagged, err := p.recent.find(foundKeyOf(c, dir.ID, dir.Ino, history.DirName), func() (found, bool, error) {
		d, err := history.Read(c, askHistory(c), dir.ref(), history.DirName, history.OnlyPresent)
		switch {
		case err != nil:
			return found{}, false, err
		case !d.Trash:
			return found{}, false, wire.NotFound
		}
		return found{File: history.File{Attr: dir.Attr.Load()}}, d.Stale, nil
	})
	if err != nil {
		return stat{}, inDir(err)
	}
	return p.remember(history.DirName, &pastNode{parent: dir.ID, parentNumber: wire.ShownIno(dir.Ino), found: f}, stale || flagged), nil
}

func (p *past) remember(name string, n *pastNode, stale bool) stat {
	n = p.nodes.remember(name, n)
	n.stale.Store(stale)
	return p.statOf(n)
}

// statOf shows one link, which tells find not to count on a directory's.
func (p *past) statOf(n *pastNode) stat {
	return stat{Attr: n.Attr, node: n.id, stIno: p.fs.narrow(n.number), links: 1}
}

func (p *past) stat(c *call, _ bool) (stat, error) { return p.statOf(p.nodes.get(c.nodeID)), nil }

func (p *past) lookup(c *call, name string) (stat, error) {
	dir := p.nodes.get(c.nodeID)
	f, stale, err := p.recent.find(foundKeyOf(c, dir.id, dir.Attr.Ino, name), func() (found, bool, error) { return dir.search(c, name) })
	if err != nil {
		return stat{}, inDir(err)
	}
	return p.remember(name, &pastNode{parent: dir.id, parentNumber: dir.number, found: f}, stale || dir.stale.Load()), nil
}

// child returns what a file in the directory is shown as.
func (n *pastNode) child(f history.File) found {
	if n.view == viewLabels {
		return found{File: f, view: viewDeleted}
	}
	return found{f, n.view, n.at}
}

func (dir *pastNode) search(c *call, name string) (f found, stale bool, err error) {
	moment, isMoment := strings.CutPrefix(name, "@")
	t, isTime := history.ParseTime(moment)
	switch {
	case dir.view == viewLabels && isMoment && isTime:
		stale, err = dir.checkMoment(c, t.UnixNano())
		return found{dir.File, viewMoment, t.UnixNano()}, stale, err
	case dir.view == viewLabels:
		earlier, stale, err := history.Find(c, askHistory(c), dir.Attr.Ref(), name)
		return dir.child(earlier.File), stale, err
	}
	listed, stale, err := dir.list(c, name)
	switch {
	case err != nil:
		return f, false, err
	case len(listed) == 0 && !history.IsStandIn(name):
		return f, false, wire.NotFound
	case len(listed) == 0 || listed[0].Attr == nil: // it is listed, so that a copy of the tree does not leave it out in silence
		return f, false, wire.AccessDenied
	}
	return dir.child(listed[0]), stale, nil
}

// checkMoment fails unless the directory can be shown as it was at a time.
func (dir *pastNode) checkMoment(c *call, at int64) (stale bool, err error) {
	d, err := history.Read(c, askHistory(c), dir.Attr.Ref(), history.DirName, history.OnlyPresent)
	switch {
	case err != nil:
		return false, err
	case at > time.Now().UnixNano():
		return false, wire.NotFound
	}
	return d.Stale, d.Covers(at)
}

// list returns the files of a directory whose view is not viewLabels: all, or the one with a name.
func (dir *pastNode) list(c *call, name string) (listed []history.File, stale bool, err error) {
	var d *history.Directory
	if dir.view == viewMoment && name != "" {
		d, err = history.ReadAt(c, askHistory(c), dir.Attr.Ref(), name, dir.at)
	} else {
		d, err = history.Read(c, askHistory(c), dir.Attr.Ref(), name, dir.at)
	}
	switch {
	case err != nil:
		return nil, false, err
	case dir.view == viewDeleted && name == "":
		return history.ListRemoved(dir.File, d.LastRemoved()), d.Stale, nil
	case dir.view == viewDeleted:
		return d.LastRemoved(), d.Stale, nil
	case d.Covers(dir.at) != nil: // an empty listing would be a wrong answer
		return nil, false, wire.Errorf(wire.Gone, "%v", d.Covers(dir.at))
	}
	return d.FilesAt(dir.at), d.Stale, nil
}

func (p *past) openDir(c *call) (listing, error) {
	dir := p.nodes.get(c.nodeID)
	asked := leaseclock.Now()
	names, listed, stale, err := dir.listNames(c)
	if err != nil {
		return nil, inDir(err)
	}
	if stale {
		dir.stale.Store(true)
	}
	entries := []dirEntry{{".", unix.S_IFDIR, p.fs.narrow(dir.number)}, {"..", unix.S_IFDIR, p.fs.narrow(dir.parentNumber)}}
	for i, f := range listed {
		number := keyOfPast(dir.number, names[i], f).hash()
		entry := dirEntry{names[i], f.Attr.GetMode(), p.fs.narrow(number)}
		if f.Attr != nil && !stale {
			p.recent.put(foundKeyOf(c, dir.id, dir.Attr.Ino, names[i]), dir.child(f), asked)
		}
		entries = append(entries, entry)
	}
	stream := &pastStream{entries: entries}
	stream.losses = p.fs.router.Leases().Losses().Mark()
	return stream, nil
}

// listNames returns all the files of a directory with any view, and the names that they are shown by.
func (dir *pastNode) listNames(c *call) (names []string, listed []history.File, stale bool, err error) {
	if dir.view != viewLabels {
		listed, stale, err = dir.list(c, "")
		for _, f := range listed {
			names = append(names, f.Name())
		}
		return names, listed, stale, err
	}
	d, err := history.Read(c, askHistory(c), dir.Attr.Ref(), "", 0)
	if err != nil {
		return nil, nil, false, err
	}
	for _, e := range d.Earlier() {
		names, listed = append(names, e.Label()), append(listed, e.File)
	}
	return names, listed, d.Stale, nil
}

func (s *pastStream) list(_ *call, offset uint64, add func(dirEntry) bool) error {
	for _, e := range s.entries[min(offset, uint64(len(s.entries))):] {
		if fits := add(e); !fits {
			break
		}
	}
	return nil
}

func (s *pastStream) sync(c *call) error       { return c.barrier(0, leases.Sync, &s.losses).Wait(c) }
func (s *pastStream) release()                 {}
func (s *pastStream) terms() kernelcache.Terms { return kernelcache.Past.Terms() }

func (p *past) open(c *call, kernelFlags uint32) (file, kernelcache.Terms, error) {
	n, flags := p.nodes.get(c.nodeID), openFlags(kernelFlags)
	if flags.Write {
		return nil, kernelcache.Terms{}, errReadOnly
	}
	handle, err := n.open(c, flags)
	if errors.Is(err, wire.Gone) {
		p.recent.clear()
	}
	if err != nil {
		return nil, kernelcache.Terms{}, err
	}
	return n.opened(c, handle, n.Attr.Size), kernelcache.Past.Terms(), nil
}

// open fails with ESTALE, so that the kernel looks the name up again, if what was the present has become a version.
func (n *pastNode) open(c *call, flags files.Flags) (*files.Handle, error) {
	flags.Private, flags.Version, flags.Stale = true, n.Version, n.stale.Load()
	handle, err := c.fs.engine.Open(c, c.caller(), n.Attr.Ref(), flags)
	if err == nil && n.Attr.Size > 0 && (handle.Attr().Generation != n.Attr.Generation || handle.Attr().Size != n.Attr.Size) {
		handle.Discard()
		return nil, errPathChanged
	}
	return handle, err
}

func (p *past) access(c *call, mask uint32) error {
	if mask&unix.W_OK != 0 {
		return errReadOnly
	}
	n := p.nodes.get(c.nodeID)
	_, err := c.askWithGroups(&wire.Request{Op: &wire.Request_Access{Access: &wire.Access{File: n.Attr.Ref(), Mask: mask}}})
	if err == nil && n.Version != 0 && mask&unix.R_OK != 0 {
		_, err = c.askWithGroups(&wire.Request{Op: &wire.Request_OpenVersion{OpenVersion: &wire.OpenVersion{File: n.Attr.Ref(), Version: n.Version}}})
	}
	return err
}

// getXattr shows the file's attributes as they are now, since no earlier ones are kept.
func (p *past) getXattr(c *call, name string, room int) ([]byte, error) {
	n := p.nodes.get(c.nodeID)
	switch value := n.stateXattr(c, n.Attr, name, room, n.stale.Load()); {
	case value != nil:
		return value, nil
	case name == capabilityXattr:
		return nil, wire.NoAttribute
	case name == sitesXattr && n.Version != 0:
		handle, err := n.open(c, files.Flags{Read: true, Unnoted: true})
		if err != nil {
			return nil, err
		}
		defer handle.Discard()
		return c.fs.siteList(handle.Sites()), nil
	case name == sitesXattr:
		return getState(c, n.live(), name)
	case strings.HasPrefix(name, wire.StateXattrs), n.lacksXattrs():
		return nil, wire.NoAttribute
	}
	return getStoredXattr(c, n.live(), name)
}

func (p *past) listXattr(c *call) ([][]byte, error) {
	if n := p.nodes.get(c.nodeID); !n.lacksXattrs() {
		return listStoredXattrs(c, n.live())
	}
	return nil, nil
}

func (p *past) readlink(c *call) ([]byte, error) {
	return slices.Clone(p.nodes.get(c.nodeID).Entry.GetTarget()), nil
}
