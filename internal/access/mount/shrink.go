package mount

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// No message makes the kernel's size smaller, and the mount is not told whether a reply has. So where it matters,
// the mount reaches the kernel's inode from outside, has a child make a stat of it, and looks at the result.

const (
	// shrinkWithin bounds the wait for the kernel to take a smaller size.
	shrinkWithin = 30 * time.Second
	// findWithin bounds the look among a caller's files, which can need a lock that a fault keeps while it waits for this very page.
	findWithin = 2 * time.Second
	// findForPagesWithin is a read's patience with a finder, which may have to queue for the mount's root.
	// Whoever has the root locked may be waiting for this very page, which the read's failure sets free.
	findForPagesWithin = 10 * time.Second
	// growWithin is how long a Grow is given to raise the size, after which it is taken to be waiting for a page.
	growWithin = 200 * time.Millisecond
	// longestPause is between looks at the kernel's size.
	longestPause = 125 * time.Millisecond
)

var (
	errOutOfSight = errors.New("the kernel's inode cannot be reached")
	errRootIsBusy = wire.Errorf(wire.Unreachable, "the kernel's inode was not reached in time")
	errKeepsSize  = wire.Errorf(wire.Unreachable, "the kernel keeps a size that is too large")
)

// A smallerSize is what shrink is after. Opens of one node may differ, if some are flagged.
type smallerSize struct {
	of   *openFile
	size uint64
}

// shrink returns once the kernel's size is no more than a given one, or the file has grown beyond that.
// It waits for no page, so the caller may hold some.
func (k kernelInode) shrink(f *openFile, size uint64, patience time.Duration) error {
	c, n := k.c, k.n
	mayExceed := func() bool { return n.cache.Bounds().Ceiling > size }
	c.stepAside()
	n.cache.AwaitImposed(k, size)
	n.shrinking.Lock()
	defer n.shrinking.Unlock()
	if !mayExceed() {
		return nil
	}
	inode, err := k.find(patience)
	if err != nil {
		return err
	}
	defer inode.Close()
	n.shrinksTo.Store(&smallerSize{f, size})
	defer n.shrinksTo.Store(nil)
	measure := func() uint64 {
		k.voidReplies()
		c.corrected = true
		return inode.Size()
	}
	var statting atomic.Bool
	stats := 0
	for began := time.Now(); time.Since(began) < shrinkWithin; {
		if !statting.Load() { // measuring would void the stat's reply
			if n.cache.Measure(time.Since(began) > growWithin, measure); !mayExceed() || f.size() > size {
				n.starvation.Over()
				return nil
			}
			ended, err := inode.Stat(caller.Statter)
			if err != nil {
				return errors.Join(errOutOfSight, err)
			}
			stats++
			statting.Store(true)
			c.fs.dropping.Go(func() {
				_ = ended() // the size says whether it worked
				statting.Store(false)
			})
		} else if inode.Size() <= size { // the stat goes on to wait for the caller's pages
			statting.Store(false)
			continue
		}
		if !n.starvation.Waiting(began, time.Now(), stats-1) {
			break
		}
		if !wait.Sleep(c, min(200*time.Microsecond+time.Since(began)/8, longestPause)) {
			return wire.Interrupted
		}
	}
	return errKeepsSize
}

func (k kernelInode) wanted() caller.Wanted {
	return caller.Wanted{Node: k.n.ID, Ino: k.c.fs.stIno(k.n.Ino)}
}

// find reaches the inode among the caller's files, or else by a finder, with which it has the given patience.
func (k kernelInode) find(patience time.Duration) (caller.Inode, error) {
	inodes, thread, wanted := k.c.fs.inodes, k.c.from.Pid, k.wanted()
	var callers, finders caller.Inode // one that is found too late is closed as garbage
	switch {
	case inTime(findWithin, func() bool { callers = inodes.Among(thread, wanted); return callers != nil }):
		return callers, nil
	case !inTime(patience, func() bool { finders = inodes.Find(findersName(wanted.Node), wanted, 2*patience); return true }):
		return nil, errRootIsBusy
	case finders == nil:
		return nil, errOutOfSight
	}
	return finders, nil
}

// answerStatter answers shrink's child, which must wait for nothing, since pages may be waiting for it.
func (n *node) answerStatter() (a *wire.Attr, err error) {
	goal := n.shrinksTo.Load()
	if goal == nil || !n.cache.TellSmaller(goal.size, func() uint64 { a = goal.of.Attr(); return a.Size }) {
		return nil, errno(unix.EAGAIN)
	}
	return a, nil
}

// shrinkForAppenders follows a call that has brought a descriptor up to date. The kernel puts an
// appender's offset at its own idea of the end.
func (k kernelInode) shrinkForAppenders(f *openFile, size uint64) {
	if k.n.cache.SeemsToExceed(size) && k.n.hasAppenders() {
		_ = k.shrink(f, size, findWithin) // the bytes land in the right place all the same
	}
}

func (n *node) hasAppenders() bool {
	return slices.ContainsFunc(n.open.list(), func(f *openFile) bool { return f.appends })
}
