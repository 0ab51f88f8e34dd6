package mount

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// dots is how many offsets "." and ".." take at the start of a listing.
const dots = 2

// dirStream is an open directory.
type dirStream struct {
	node  *node
	grant *wire.Grant // lets the listing outlive a chmod

	mu     sync.Mutex
	cursor cursor
	stale  atomic.Bool
	losses metaclient.LossMark // of changes that were written behind
	unmade files.LossMark      // of files whose creation was deferred
}

// note flags the directory, if an answer was, until this open of it has closed.
func (s *dirStream) note(stale bool) {
	if !stale {
		return
	}
	flagged := s.stale.Swap(true)
	if !flagged {
		s.node.staleOpens.Add(1)
	}
}

// OpenDir checks the right to list. It reads no entries yet, since a program may
// make some between opening a directory and listing it.
func (fs *fileSystem) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilCtrlC)
	defer c.end()
	n := fs.nodes.get(in.NodeId)
	if status := c.refuseSecondNode(n); !status.Ok() {
		return status
	}
	if status := c.refuseIfLockedApart(n); !status.Ok() {
		return status
	}
	stale, status := c.revalidateToRead(n)
	if !status.Ok() {
		return status
	}
	reply, err := c.ask(n, &wire.Request{Op: &wire.Request_Open{Open: &wire.Open{File: n.ref(), Read: true}}})
	if err == nil {
		stream := &dirStream{node: n, grant: reply.Grant, unmade: fs.engine.LossMark()}
		stream.losses.Store(fs.router.Losses())
		stream.note(stale || reply.Stale)
		fs.untold.take(c.thread()) // the stream has it
		n.streams.Add(1)
		out.Fh = fs.streams.add(stream)
	}
	return fs.dirStatus(err)
}

func (fs *fileSystem) ReleaseDir(in *fuse.ReleaseIn) {
	stream := fs.streams.remove(in.Fh)
	if stream == nil {
		return
	}
	stream.node.streams.Add(-1)
	if stream.stale.Load() {
		stream.node.staleOpens.Add(-1)
	}
}

// FsyncDir commits the directory's deferred files, and what has been written behind.
func (fs *fileSystem) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	stream := fs.streams.get(in.Fh)
	err := fs.engine.SyncDir(c, stream.node.ino, &stream.unmade)
	return fs.status(cmp.Or(c.barrier(metaclient.Sync, &stream.losses).Wait(c), err))
}

func (fs *fileSystem) ReadDir(cancel <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilCtrlC)
	defer c.end()
	stream := fs.streams.get(in.Fh)
	stream.mu.Lock()
	defer stream.mu.Unlock()

	if in.Offset == 0 {
		out.AddDirEntry(fuse.DirEntry{Name: ".", Mode: fuse.S_IFDIR, Ino: fs.stIno(c.ino)})
	}
	if in.Offset < dots {
		out.AddDirEntry(fuse.DirEntry{Name: "..", Mode: fuse.S_IFDIR, Ino: fs.stIno(cmp.Or(stream.node.parent.Load(), stream.node).ino)})
		stream.cursor.rewind()
	}
	var shown []*wire.Entry
	err := stream.cursor.list(max(in.Offset, dots)-dots,
		func(after []byte) ([]*wire.Entry, bool, error) {
			reply, err := c.readDir(stream.node, &wire.ReadDir{After: after, Held: stream.grant})
			stream.note(reply.GetStale())
			fs.untold.take(c.thread())
			return reply.GetEntries(), reply.GetMore(), err
		},
		func(e *wire.Entry) bool {
			if stream.stale.Load() {
				shown = append(shown, e)
			}
			return out.AddDirEntry(fuse.DirEntry{Name: string(e.Name), Mode: e.Attr.GetMode(), Ino: fs.stIno(e.Attr.GetIno())})
		})
	if stream.stale.Load() {
		c.noteFlaggedListing(stream.node, shown)
	}
	return fs.dirStatus(err)
}

func (c *call) readDir(dir *node, list *wire.ReadDir) (*wire.Reply, error) {
	list.Dir = dir.ref()
	return c.ask(dir, &wire.Request{Op: &wire.Request_ReadDir{ReadDir: list}})
}
