package kernelcache

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/pagecache"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// No message makes the kernel's size smaller, and the mount is not told whether a reply has. So where it matters,
// the mount reaches the kernel's inode from outside, has a child make a stat of it, and looks at the result.
//
// A stat must not change the size beside a write through the page cache, or zeros are saved:
//
//  1. A stat's reply sets the kernel's size to 10.
//  2. A write copies its bytes into the first page, unlocks that page, and queues its request.
//  3. The caller of step 1 zeroes the page from 10 on.
//  4. The mount reads the request, whose bytes are that page's.
//
// So while a descriptor could make such a write, those replies are voided (see pagecache.Show), and the child makes its
// stat under an inodeLock.

const (
	// shrinkWithin bounds the wait for the kernel to take a smaller size.
	shrinkWithin = 30 * time.Second
	// findWithin bounds the look among a caller's files, which can need a lock that a fault keeps while it waits for this very page.
	findWithin = 2 * time.Second
	// findForPagesWithin is a read's patience with a finder, which may have to queue for the mount's root.
	// Whoever has the root locked may be waiting for this very page, which the read's failure sets free.
	findForPagesWithin = 10 * time.Second
	// writerWithin bounds a read's wait for a write whose end the kernel has yet to take.
	writerWithin = time.Second
	// longestPause is between looks at the kernel's size.
	longestPause = 125 * time.Millisecond
)

var (
	errOutOfSight = wire.Errorf(wire.Unreachable, "the kernel's inode cannot be reached")
	errRootIsBusy = wire.Errorf(wire.Unreachable, "the kernel's inode was not reached in time")
	errKeepsSize  = wire.Errorf(wire.Unreachable, "the kernel keeps a size that is too large")
	// errGivesWay is EINTR, as the read's failure is what lets the write finish, and most programs then read again by themselves.
	errGivesWay = wire.Errorf(wire.Interrupted, "a write keeps the kernel's size beyond the end of the file")
)

// A smallerSize is what shrink is after. Opens of one node may differ, if some are flagged.
type smallerSize struct {
	of       *File
	within   pagecache.Bounds
	locked   bool       // shrink's caller holds the inode's lock
	lock     *inodeLock // or else this, unless no write can be under way
	answered atomic.Bool
}

// readPages fills the kernel's page cache. The kernel pads a short answer with zeros, so that waits until the kernel's size
// cannot reach into them. Or it fails, and the kernel asks again for a page that it needs and was only reading ahead.
func (f *File) readPages(c *Call, t Transfer, buf []byte) (n int, err error) {
	k, cache := c.Inode(f.node), &f.node.cache
	cache.Filling(f.view())
	k.noteReader()
	if size := f.size(); cache.MayEndBefore(min(size, t.Offset+uint64(len(buf)))) {
		cache.AwaitImposed(k, size) // for cover; once this read is padded, the imposer may be waiting for it
	}
	for began := time.Now(); time.Since(began) < shrinkWithin; {
		if pages := f.node.pages.Load(); pages != nil {
			c.mount.mapped.add(c.mount.stIno(f.node.Ino), f.node)
			n, err = pages.Read(c, f.Handle, buf, int64(t.Offset))
		} else {
			n, err = f.ReadAt(c, buf, int64(t.Offset))
		}
		if err != nil {
			return 0, err
		}
		read := ranges.Of(t.Offset, uint64(n))
		ready := n == len(buf) || cache.Pad(k, read.To)
		if !ready {
			if err := k.awaitWriter(ranges.Of(t.Offset, uint64(len(buf))), f, read.To); err != nil {
				return 0, err
			}
			if err := k.shrink(f, read.To, findForPagesWithin); err != nil && !errors.Is(err, errWriterIsBusy) {
				return 0, err
			}
			// The bytes are not read again, as the file may be shorter still, and the child keeps the inode's lock until this page is free.
			// Whoever needs newer bytes drops the page after this reply.
			ready = cache.Pad(k, read.To)
		}
		if ready {
			if n == 0 {
				return 0, nil
			}
			k.cover(f, buf, t.Offset, n)
			if cache.Filled(read) {
				k.VoidReplies()
			}
			return n, nil
		}
	}
	return 0, errKeepsSize
}

var errWriterIsBusy = errors.New("a write may yet raise the kernel's size")

// awaitWriter returns once no write can raise the kernel's size beyond the file's, or the file has grown beyond the end of a short read.
// A write drops the pages that it covers, so a read that has locked one of those soon gives way.
func (k Inode) awaitWriter(locked ranges.Range, f *File, end uint64) error {
	for began := time.Now(); ; {
		written, done := k.n.cache.AwaitExtension(k, min(end, f.size()))
		waited := time.Since(began)
		switch inTheWay := locked.From < written.To && written.From < locked.To; {
		case done || f.size() > end:
			return nil
		case waited > writerWithin, inTheWay && waited > takenIn:
			return errGivesWay
		case !wait.Sleep(k.c, 200*time.Microsecond+waited/8):
			return wire.Interrupted
		}
	}
}

// shrink returns once the kernel's size is no more than a given one, or the file has grown beyond that.
// It waits for no page, so the caller may hold some.
func (k Inode) shrink(f *File, size uint64, patience time.Duration) error {
	c, n := k.c, k.n
	mayExceed := func() bool { return n.cache.Bounds().Ceiling > size }
	c.stepAside()
	if k.locked {
		n.cache.Closed(func() bool { return true }) // no write is under way
	}
	n.cache.AwaitImposed(k, size)
	n.shrinking.Lock()
	defer n.shrinking.Unlock()
	if !mayExceed() || f.size() > size {
		return nil
	}
	inode, err := k.find(patience)
	if err != nil {
		return err
	}
	defer inode.Close()
	measure := func() uint64 {
		k.VoidReplies()
		c.corrected = true
		return inode.Size()
	}
	var statting atomic.Bool
	var stats int
	var lastStat time.Time
	var goal *smallerSize
	var lock *inodeLock
	if last := n.shrinksTo.Load(); last != nil && last.lock.share() {
		lock = last.lock
	} else if k.MayBeWriting() {
		lock = newInodeLock()
	} else {
		defer n.shrinksTo.Store(nil)
	}
	defer lock.release()
	for began := time.Now(); time.Since(began) < shrinkWithin; {
		if !statting.Load() { // measuring would void the stat's reply
			n.cache.AwaitImposed(k, size)
			if _, done := n.cache.AwaitExtension(k, min(size, f.size())); !done {
				return errWriterIsBusy
			}
			if n.cache.Measure(measure); !mayExceed() || f.size() > size {
				n.starvation.Over()
				return nil
			}
			last := pageAt(f.size()) // if that is locked, no read is copying from it
			k.unlessBlocked(func() { c.mount.kernel.DropPages(n.ID, last) })
			goal = &smallerSize{of: f, locked: k.locked, lock: lock, within: pagecache.Bounds{Floor: last.From, Ceiling: min(last.To, size)}}
			n.shrinksTo.Store(goal)
			if lock != nil && !lock.held.Load() {
				if err := k.take(lock, inode); err != nil {
					return err
				}
				continue
			}
			lock.share()
			ended, err := inode.Stat(caller.Statter)
			if err != nil {
				lock.release()
				return errors.Join(errOutOfSight, err)
			}
			stats, lastStat = stats+1, time.Now()
			statting.Store(true)
			c.mount.dropping.Go(func() {
				_ = ended() // the size says whether it worked
				lock.release()
				statting.Store(false)
			})
		} else if inode.Size() <= size || goal.answered.Load() && time.Since(lastStat) > takenIn+time.Since(began)/2 {
			// The stat goes on to wait for the caller's pages, and meanwhile a write may raise the size again.
			statting.Store(false)
			continue
		} else if f.size() > size {
			return nil
		}
		if !n.starvation.Waiting(began, time.Now(), stats-1) {
			return errGivesWay
		}
		if !wait.Sleep(c, min(200*time.Microsecond+time.Since(began)/8, longestPause)) {
			return wire.Interrupted
		}
	}
	return errKeepsSize
}

func (k Inode) wanted() caller.Wanted {
	return caller.Wanted{Node: k.n.ID, Ino: k.c.mount.stIno(k.n.Ino)}
}

// find reaches the inode among the caller's files, or else by a finder, with which it has the given patience.
func (k Inode) find(patience time.Duration) (caller.Inode, error) {
	inodes, thread, wanted := k.c.mount.inodes, k.c.from, k.wanted()
	var callers, finders caller.Inode // one that is found too late is closed as garbage
	if k.reach == nil {
		k.reach = func() caller.Inode { return inodes.Find(FindersName(wanted.Node), wanted, 2*patience) }
	}
	switch {
	case wait.InTime(findWithin, func() bool { callers = inodes.Among(thread, wanted); return callers != nil }):
		return callers, nil
	case !wait.InTime(patience, func() bool { finders = k.reach(); return true }):
		return nil, errRootIsBusy
	case finders == nil:
		return nil, errOutOfSight
	}
	return finders, nil
}

// answerStatter answers shrink's child, which must wait for nothing, since pages may be waiting for it.
func (k Inode) answerStatter(touches bool) (a *wire.Attr, err error) {
	goal, tell := k.n.shrinksTo.Load(), k.n.cache.TellSmaller
	if touches {
		tell = k.n.cache.ImposeSmaller
	}
	if goal == nil || !touches && !goal.locked && k.MayBeWriting() && (goal.lock == nil || !goal.lock.held.Load()) ||
		!tell(k, goal.within, func() uint64 { a = goal.of.Attr(); return a.Size }) {
		return nil, ErrUnwanted
	}
	goal.answered.Store(true)
	return a, nil
}

// shrinkForAppenders follows a call that has brought a descriptor up to date. The kernel puts an
// appender's offset at its own idea of the end.
func (k Inode) shrinkForAppenders(f *File, size uint64) {
	if k.n.cache.SeemsToExceed(size) && k.n.hasAppenders() {
		_ = k.shrink(f, size, findWithin) // the bytes land in the right place all the same
	}
}

func (n *Node) hasAppenders() bool {
	return slices.ContainsFunc(n.open.List(), func(f *File) bool { return f.Appends })
}

// MayBeWriting implements pagecache.Link.
func (k Inode) MayBeWriting() bool {
	return !k.locked && slices.ContainsFunc(k.n.open.List(), func(f *File) bool { return f.Writable && !f.direct.Load() })
}
