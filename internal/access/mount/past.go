package mount

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/client/metaclient"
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
	fs      *fileSystem
	nodes   pastTable
	recent  foundCache
	files   handleTable[pastFile]
	streams handleTable[pastStream]
}

// A pastFile is one open of a regular file of the past.
type pastFile struct {
	*files.Handle
	stale  bool
	losses metaclient.LossMark
}

// A pastStream is an open directory of the past, which is listed as it is opened.
type pastStream struct {
	entries []fuse.DirEntry
	losses  metaclient.LossMark
}

// begin starts a call on a node of the past.
func (p *past) begin(cancel <-chan struct{}, in *fuse.InHeader) (*call, *pastNode) {
	header := *in
	header.NodeId = wire.RootIno
	return p.fs.begin(cancel, &header, untilCtrlC), p.nodes.get(in.NodeId)
}

// askHistory is a history.Ask.
func (c *call) askHistory(_ context.Context, request *wire.Request) (*wire.Reply, error) {
	return c.askWithGroups(request)
}

// enter finds the hidden directory, in a real one that has nothing of that name.
func (p *past) enter(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.EntryOut) fuse.Status {
	c := p.fs.begin(cancel, in, untilCtrlC)
	defer c.end()
	dir := p.fs.nodes.get(in.NodeId)
	stale, status := c.revalidateToRead(dir)
	if !status.Ok() {
		return status
	}
	f, flagged, err := p.recent.find(c.foundKey(dir.id, dir.ino, history.DirName), func() (found, bool, error) {
		d, err := history.Read(c, c.askHistory, dir.ref(), history.DirName, history.OnlyPresent)
		switch {
		case err != nil:
			return found{}, false, err
		case !d.Trash:
			return found{}, false, wire.NotFound
		}
		return found{File: history.File{Attr: dir.attr.Load()}}, d.Stale, nil
	})
	if err == nil {
		p.fillEntry(out, history.DirName, &pastNode{parent: dir.id, parentNumber: wire.ShownIno(dir.ino), found: f}, stale || flagged)
	}
	return p.fs.dirStatus(err)
}

func (p *past) fillEntry(out *fuse.EntryOut, name string, n *pastNode, stale bool) {
	n = p.nodes.remember(name, n)
	n.stale.Store(stale)
	*out = fuse.EntryOut{NodeId: n.id}
	p.fillAttr(&out.Attr, n)
}

func (p *past) fillAttr(out *fuse.Attr, n *pastNode) {
	p.fs.convertAttr(out, n.Attr)
	out.Ino, out.Nlink = p.fs.narrow(n.number), 1 // which tells find not to count on a directory's
}

func (p *past) lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	c, dir := p.begin(cancel, in)
	defer c.end()
	f, stale, err := p.recent.find(c.foundKey(dir.id, dir.Attr.Ino, name), func() (found, bool, error) { return c.searchPast(dir, name) })
	if err == nil {
		p.fillEntry(out, name, &pastNode{parent: dir.id, parentNumber: dir.number, found: f}, stale || dir.stale.Load())
	}
	return p.fs.dirStatus(err)
}

// child returns what a file in the directory is shown as.
func (n *pastNode) child(f history.File) found {
	if n.view == viewLabels {
		return found{File: f, view: viewDeleted}
	}
	return found{f, n.view, n.at}
}

func (c *call) searchPast(dir *pastNode, name string) (f found, stale bool, err error) {
	moment, isMoment := strings.CutPrefix(name, "@")
	t, isTime := history.ParseTime(moment)
	switch {
	case dir.view == viewLabels && isMoment && isTime:
		stale, err = c.checkMoment(dir, t.UnixNano())
		return found{dir.File, viewMoment, t.UnixNano()}, stale, err
	case dir.view == viewLabels:
		earlier, stale, err := history.Find(c, c.askHistory, dir.Attr.Ref(), name)
		return dir.child(earlier.File), stale, err
	}
	listed, stale, err := c.listPast(dir, name)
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
func (c *call) checkMoment(dir *pastNode, at int64) (stale bool, err error) {
	d, err := history.Read(c, c.askHistory, dir.Attr.Ref(), history.DirName, history.OnlyPresent)
	switch {
	case err != nil:
		return false, err
	case at > time.Now().UnixNano():
		return false, wire.NotFound
	}
	return d.Stale, d.Covers(at)
}

// listPast returns the files of a directory whose view is not viewLabels: all, or the one with a name.
func (c *call) listPast(dir *pastNode, name string) (listed []history.File, stale bool, err error) {
	var d *history.Directory
	if dir.view == viewMoment && name != "" {
		d, err = history.ReadAt(c, c.askHistory, dir.Attr.Ref(), name, dir.at)
	} else {
		d, err = history.Read(c, c.askHistory, dir.Attr.Ref(), name, dir.at)
	}
	switch {
	case err != nil:
		return nil, false, err
	case dir.view == viewDeleted:
		return d.LastRemoved(), d.Stale, nil
	case d.Covers(dir.at) != nil: // an empty listing would be a wrong answer
		return nil, false, wire.Errorf(wire.Gone, "%v", d.Covers(dir.at))
	}
	return d.FilesAt(dir.at), d.Stale, nil
}

func (p *past) openDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	c, dir := p.begin(cancel, &in.InHeader)
	defer c.end()
	asked := leaseclock.Now()
	names, listed, stale, err := c.listPastNames(dir)
	if err != nil {
		return p.fs.dirStatus(err)
	}
	if stale {
		dir.stale.Store(true)
	}
	entries := []fuse.DirEntry{{Name: ".", Mode: fuse.S_IFDIR, Ino: p.fs.narrow(dir.number)}, {Name: "..", Mode: fuse.S_IFDIR, Ino: p.fs.narrow(dir.parentNumber)}}
	for i, f := range listed {
		number := keyOfPast(dir.number, names[i], f).hash()
		entry := fuse.DirEntry{Name: names[i], Mode: f.Attr.GetMode(), Ino: p.fs.narrow(number)}
		if f.Attr != nil && !stale {
			p.recent.put(c.foundKey(dir.id, dir.Attr.Ino, names[i]), dir.child(f), asked)
		}
		entries = append(entries, entry)
	}
	stream := &pastStream{entries: entries}
	stream.losses.Store(p.fs.router.Losses())
	out.Fh = p.streams.add(stream) | pastBit
	return fuse.OK
}

// listPastNames returns all the files of a directory with any view, and the names that they are shown by.
func (c *call) listPastNames(dir *pastNode) (names []string, listed []history.File, stale bool, err error) {
	if dir.view != viewLabels {
		listed, stale, err = c.listPast(dir, "")
		for _, f := range listed {
			names = append(names, f.Name())
		}
		return names, listed, stale, err
	}
	d, err := history.Read(c, c.askHistory, dir.Attr.Ref(), "", 0)
	if err != nil {
		return nil, nil, false, err
	}
	for _, e := range d.Earlier() {
		names, listed = append(names, e.Label()), append(listed, e.File)
	}
	return names, listed, d.Stale, nil
}

func (p *past) readDir(in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	entries := p.streams.get(in.Fh &^ pastBit).entries
	for _, e := range entries[min(in.Offset, uint64(len(entries))):] {
		if fits := out.AddDirEntry(e); !fits {
			break
		}
	}
	return fuse.OK
}

func (p *past) open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	flags := openFlags(in.Flags)
	if flags.Write {
		return fuse.EROFS
	}
	c, n := p.begin(cancel, &in.InHeader)
	defer c.end()
	handle, err := c.openPast(n, flags)
	if errors.Is(err, wire.Gone) {
		p.recent.clear()
	}
	if err != nil {
		return p.fs.status(err)
	}
	f := &pastFile{Handle: handle, stale: handle.Stale()}
	f.losses.Store(p.fs.router.Losses())
	if f.stale {
		n.staleOpens.Add(1)
	}
	out.Fh = p.files.add(f) | pastBit
	return fuse.OK
}

// openPast fails with ESTALE, so that the kernel looks the name up again, if what was the present has become a version.
func (c *call) openPast(n *pastNode, flags files.Flags) (*files.Handle, error) {
	flags.Private, flags.Version, flags.Stale = true, n.Version, n.stale.Load()
	handle, err := c.fs.engine.Open(c, c.caller(), n.Attr.Ref(), flags)
	if err == nil && n.Attr.Size > 0 && (handle.Attr().Generation != n.Attr.Generation || handle.Attr().Size != n.Attr.Size) {
		handle.Discard()
		return nil, errPathChanged
	}
	return handle, err
}

func (p *past) read(cancel <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	c, n := p.begin(cancel, &in.InHeader)
	defer c.end()
	if in.ReadFlags&fuse.READ_LOCKOWNER == 0 {
		c.patience = untilKilled // any error would be SIGBUS to a mapping
	}
	if in.Offset >= n.Attr.Size { // one that was empty is read through a handle on its present contents
		return fuse.ReadResultData(nil), fuse.OK
	}
	f := p.files.get(in.Fh &^ pastBit)
	read, err := f.ReadAt(c, buf[:in.Size], int64(in.Offset))
	return fuse.ReadResultData(buf[:read]), p.fs.status(files.BeyondReach(err, f.stale))
}

func (p *past) lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	c, n := p.begin(cancel, &in.InHeader)
	defer c.end()
	if in.Offset >= n.Attr.Size {
		return fuse.Status(unix.ENXIO)
	}
	return c.seek(p.files.get(in.Fh&^pastBit).Handle, in, out)
}

func (p *past) barrier(cancel <-chan struct{}, in *fuse.InHeader, kind metaclient.BarrierKind, mark *metaclient.LossMark) fuse.Status {
	c, _ := p.begin(cancel, in)
	defer c.end()
	c.patience = untilKilled
	return p.fs.status(c.barrier(kind, mark).Wait(c))
}

func (p *past) release(in *fuse.ReleaseIn) {
	f := p.files.remove(in.Fh &^ pastBit)
	if n := p.nodes.get(in.NodeId); f.stale && n != nil {
		n.staleOpens.Add(-1)
	}
	f.Discard()
}

func (p *past) access(cancel <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	if in.Mask&unix.W_OK != 0 {
		return fuse.EROFS
	}
	c, n := p.begin(cancel, &in.InHeader)
	defer c.end()
	_, err := c.askWithGroups(&wire.Request{Op: &wire.Request_Access{Access: &wire.Access{File: n.Attr.Ref(), Mask: in.Mask}}})
	if err == nil && n.Version != 0 && in.Mask&unix.R_OK != 0 {
		_, err = c.askWithGroups(&wire.Request{Op: &wire.Request_OpenVersion{OpenVersion: &wire.OpenVersion{File: n.Attr.Ref(), Version: n.Version}}})
	}
	return p.fs.status(err)
}

// getXattr shows the file's attributes as they are now, since no earlier ones are kept.
func (p *past) getXattr(cancel <-chan struct{}, in *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	c, n := p.begin(cancel, in)
	defer c.end()
	c.beginGetXattr(name, len(dest))
	value, err := c.getPastXattr(n, name)
	if err != nil {
		return 0, p.fs.status(err)
	}
	return fit(dest, value)
}

func (c *call) getPastXattr(n *pastNode, name string) ([]byte, error) {
	untold := name == staleXattr && c.takeUntoldFlag(c.systemCall(), n.Attr)
	switch {
	case name == capabilityXattr:
		return nil, wire.NoAttribute
	case name == generationXattr:
		return strconv.AppendUint(nil, n.Attr.Generation, 10), nil
	case name == staleXattr && (untold || n.stale.Load() || n.staleOpens.Load() > 0):
		return []byte("1"), nil
	case name == staleXattr:
		return []byte("0"), nil
	case name == sitesXattr && n.Version != 0:
		handle, err := c.openPast(n, files.Flags{Read: true})
		if err != nil {
			return nil, err
		}
		defer handle.Discard()
		return c.fs.siteList(handle.Sites()), nil
	case name == sitesXattr:
		return c.getState(n.live(), name)
	case strings.HasPrefix(name, wire.StateXattrs), n.lacksXattrs():
		return nil, wire.NoAttribute
	}
	return c.getXattr(n.live(), name)
}

func (p *past) listXattr(cancel <-chan struct{}, in *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	c, n := p.begin(cancel, in)
	defer c.end()
	if n.lacksXattrs() {
		return 0, fuse.OK
	}
	return c.listXattr(n.live(), dest)
}

func (p *past) readlink(in *fuse.InHeader) ([]byte, fuse.Status) {
	return slices.Clone(p.nodes.get(in.NodeId).Entry.GetTarget()), fuse.OK
}
