package mount

import (
	"cmp"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/client/leases"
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
	losses leases.Mark // of changes that were written behind
	unmade leases.Mark // of files whose creation was deferred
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

// openDir checks the right to list. It reads no entries yet, since a program may
// make some between opening a directory and listing it.
func (l *live) openDir(c *call) (listing, error) {
	fs, n := l.fs, c.node()
	if err := cmp.Or(fs.names.checkOpen(c, n), c.checkClimbs()); err != nil {
		return nil, err
	}
	stale, err := fs.paths.revalidateToRead(c, n)
	if err != nil {
		return nil, err
	}
	reply, err := c.ask(n, &wire.Request{Op: &wire.Request_Open{Open: &wire.Open{File: n.ref(), Read: true}}})
	if err != nil {
		return nil, inDir(err)
	}
	s := &dirStream{node: n, grant: reply.Grant, unmade: fs.router.Leases().Losses().Mark()}
	s.losses = fs.router.Leases().Losses().Mark()
	s.note(stale || reply.Stale)
	fs.untold.take(c.from.Pid) // the stream has it
	c.inKernel(n).OpenedDir(n.Streams.Add(1) == 1)
	return s, nil
}

func (*dirStream) terms() kernelcache.Terms { return kernelcache.Listing.Terms() }

func (s *dirStream) release() {
	s.node.Streams.Add(-1)
	if s.stale.Load() {
		s.node.staleOpens.Add(-1)
	}
}

// sync commits the directory's deferred files, and what has been written behind.
func (s *dirStream) sync(c *call) error {
	err := c.fs.engine.SyncDir(c, s.node.Ino, &s.unmade)
	return cmp.Or(c.barrier(s.node.Ino, leases.Sync, &s.losses).Wait(c), err)
}

func (s *dirStream) list(c *call, offset uint64, add func(dirEntry) bool) error {
	fs := c.fs
	s.mu.Lock()
	defer s.mu.Unlock()
	if offset == 0 {
		add(dirEntry{".", unix.S_IFDIR, fs.stIno(s.node.Ino)})
	}
	if offset < dots {
		add(dirEntry{"..", unix.S_IFDIR, fs.stIno(cmp.Or(s.node.parent(), s.node).Ino)})
		s.cursor.rewind()
	}
	var shown []*wire.Entry
	err := s.cursor.list(max(offset, dots)-dots,
		func(after []byte) ([]*wire.Entry, bool, error) {
			list := &wire.ReadDir{Dir: s.node.ref(), After: after, Held: s.grant}
			reply, err := s.readPage(c, list)
			s.note(reply.GetStale())
			fs.untold.take(c.from.Pid)
			return reply.GetEntries(), reply.GetMore(), err
		},
		func(e *wire.Entry) bool {
			if s.stale.Load() {
				shown = append(shown, e)
			}
			return add(dirEntry{string(e.Name), e.Attr.GetMode(), fs.stIno(e.Attr.GetIno())})
		})
	if s.stale.Load() {
		fs.doubts.noteFlaggedListing(c, s.node, shown)
	}
	return inDir(err)
}

// readPage also tells the engine of a first page, so that it can fetch ahead of a program that walks a tree.
func (s *dirStream) readPage(c *call, list *wire.ReadDir) (reply *wire.Reply, err error) {
	err = c.asCaller(s.node, func(caller *wire.Caller) error {
		reply, err = c.do(&wire.Request{Caller: caller, Op: &wire.Request_ReadDir{ReadDir: list}})
		if err == nil && len(list.After) == 0 {
			var parent *wire.Ref
			if above := s.node.parent(); above != nil {
				parent = above.ref()
			}
			c.fs.engine.Listed(caller, s.node.Ino, parent, reply.Entries)
		}
		return err
	})
	return reply, err
}
