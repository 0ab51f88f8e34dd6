package mount

import (
	"strconv"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file has what the past and the snapshots share, as trees whose files never change.

// A frozenFlag says whether such a node is possibly stale.
type frozenFlag struct {
	stale      atomic.Bool // the last look-up of it possibly was
	staleOpens atomic.Int32
}

// stateXattr answers for the generation and the flag. It returns nil for any other attribute.
func (f *frozenFlag) stateXattr(c *call, a *wire.Attr, name string, room int, stale bool) []byte {
	c.fs.untold.beginGetXattr(c, name, room)
	switch {
	case name == generationXattr:
		return strconv.AppendUint(nil, a.Generation, 10)
	case name != staleXattr:
		return nil
	case c.fs.untold.takeUntoldFlag(c, c.systemCall(), a) || stale || f.staleOpens.Load() > 0:
		return []byte("1")
	}
	return []byte("0")
}

// detachedNode returns a node that is in no table, for a question about an inode.
func detachedNode(a *wire.Attr) *node {
	n := whole(newNode())
	n.Ino = a.Ino
	n.Attr.Store(a)
	return n
}

// A frozenFile is one open of a regular file that never changes.
type frozenFile struct {
	idleFile
	handle *files.Handle
	size   uint64
	flag   *frozenFlag // its node's
	stale  bool
	losses leases.Mark
}

func (f *frozenFlag) opened(c *call, handle *files.Handle, size uint64) *frozenFile {
	file := &frozenFile{handle: handle, size: size, flag: f, stale: handle.Stale()}
	file.losses = c.fs.router.Leases().Losses().Mark()
	if file.stale {
		f.staleOpens.Add(1)
	}
	return file
}

func (f *frozenFile) read(c *call, t transfer, into []byte) (int, error) {
	if t.Offset >= f.size { // a version that was empty is read through a handle on its present contents
		return 0, nil
	}
	read, err := f.handle.ReadAt(c, into, int64(t.Offset))
	return read, files.BeyondReach(err, f.stale)
}

func (f *frozenFile) seek(c *call, from int64, toHole bool) (int64, error) {
	if uint64(from) >= f.size {
		return -1, nil
	}
	return seekIn(c, f.handle, from, toHole)
}

// flush has nothing to save, but a close or an fsync is a barrier like any other.
func (f *frozenFile) flush(c *call, _ uint64) error {
	return c.barrier(0, leases.CloseReadOnly, &f.losses).Wait(c)
}

func (f *frozenFile) sync(c *call) error { return c.barrier(0, leases.Sync, &f.losses).Wait(c) }

func (f *frozenFile) release(*call) {
	if f.stale {
		f.flag.staleOpens.Add(-1)
	}
	f.handle.Discard()
}
