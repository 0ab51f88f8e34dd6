package namespace

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/namespace/locks"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *call) open(op *wire.Open) error {
	n, err := c.load(op.GetFile())
	if err != nil {
		return err
	}
	if (op.Read || op.Execute) && op.Held == nil && c.isBeingWritten(n) {
		c.reply.BeingWritten = true
		c.rests.forbid() // a lease ends with no recall
	}
	if op.Write && op.Held == nil {
		if err := c.refuseIfFrozen(n); err != nil {
			return err
		}
	}
	return c.openInode(n, op)
}

func (c *call) openInode(n *inode, op *wire.Open) error {
	held := c.held(n, op.Held)
	res := result{n, showAttr | showGrant | showLayout, rightsOf(op.Read || op.Execute, op.Write)}
	if res.rights == 0 {
		res.rights = held
	}
	missing := res.rights &^ held
	if op.Execute && missing&mayRead != 0 {
		missing = missing&^mayRead | mayExec
	}
	switch {
	case n.kind() == typeSymlink:
		return wire.SymlinkLoop
	case n.isDir() && op.Write:
		return wire.IsDirectory
	case n.isDir() && op.Execute:
		return wire.AccessDenied
	case n.isDir():
		res.show &^= showLayout
	case n.kind() != typeFile:
		return wire.Errorf(wire.Invalid, "a special file has no contents")
	}
	if res.rights == 0 {
		return wire.Errorf(wire.Invalid, "an open must ask to read, write or execute")
	}
	if err := c.require(n, missing); err != nil {
		return err
	}
	// A grant must not vouch for a session that is merely claimed.
	if res.rights&mayWrite == 0 || c.checkSession() != nil {
		c.session = 0
	}
	c.wholeLayout = op.Whole
	if isCurrent := c.env.Committed.Epoch != 0; op.Write && isCurrent && n.contents.Stored > 0 {
		c.reply.Safe = catalog.IsSafe(c.r, c.env.Env, n.ino, n.contents)
	}
	return c.show(res, op.From)
}

// layout gives a caller who may only write no passes, no inline bytes, and no checksums, which give a few bytes away.
func (c *call) layout(n *inode, allowed rights, from uint64) (*wire.Layout, error) {
	if c.brief && c.firstSaved == n && c.firstSummary != nil {
		return c.firstSummary, nil
	} else if c.brief {
		return catalog.Summary(c.r, c.env.Env, n.ino, n.contents)
	}
	if c.readsPinned(n) {
		return c.pinnedLayout(n, from)
	}
	page := catalog.Layout
	if c.wholeLayout {
		page = catalog.WholeLayout
	}
	layout, err := page(c.r, c.env.Env, n.ino, n.contents, from)
	switch {
	case err != nil:
		return nil, err
	case allowed&mayRead == 0 && !c.surelyPermits(n, mayRead) || c.scopeRights(n.ino)&mayRead == 0:
		for _, blob := range layout.Blobs {
			blob.Inline, blob.Checksum, layout.Withheld = nil, 0, true
		}
		return layout, nil
	}
	return layout, catalog.MakeReadable(c.r, c.env.Env, n.ino, 0, layout, c.tx == nil)
}

func (c *call) save(op *wire.Save) (result, error) {
	n, err := c.load(op.GetFile())
	if err != nil {
		return result{}, err
	}
	if op.IfCtime != nil && *op.IfCtime != n.ctime {
		return result{}, wire.Errorf(wire.Overwritten, "another client has changed the file since its attributes were set")
	}
	held := c.held(n, op.Grant)
	// The kernel writes mapped pages back as root, whoever opened the file.
	privileged := c.who.Root() && (held == 0 || op.Grant.Ino == 0 || op.Grant.Uid == 0)
	confirms, permits := len(op.Edits) == 0 && op.Change == nil, c.permits // an fsync, which a reader may make too
	if confirms && len(op.Uploads) == 0 {
		permits = c.surelyPermits // it must not fail over a right that it does not need
	}
	writable := held&mayWrite != 0 || permits(n, mayWrite)
	res := result{n, showAttr, held}
	if writable || held != 0 || c.permits(n, mayRead) {
		res.show |= showLayout
	}
	if confirms && (res.show&showLayout != 0 || op.Restores) {
		if err := catalog.Confirm(c.tx, c.env.Env, n.ino, n.contents); err != nil {
			c.reply.Attr = &wire.Attr{Ino: n.ino}
			return result{}, err
		}
		c.vouchForConfirmed(n, op)
	}
	return res, c.saveAgain(n, op, writable, privileged)
}

// saveAgain is applySave for a file that an earlier change made.
func (c *call) saveAgain(n *inode, op *wire.Save, writable, privileged bool) (err error) {
	if c.env.LeastGeneration, err = c.leastGeneration(n); err != nil {
		return err
	}
	return c.saveInOrder(n, op, writable, privileged)
}

// applySave edits a file and stores it. A privileged writer leaves setuid alone.
func (c *call) applySave(n *inode, op *wire.Save, writable, privileged bool) error {
	writes := len(op.Edits) > 0 || len(op.Uploads) > 0
	switch {
	case n.isDir():
		return wire.IsDirectory
	case n.kind() != typeFile:
		return wire.Errorf(wire.Invalid, "only a regular file has contents")
	case writes && !writable:
		return wire.AccessDenied
	case op.Background && !wire.OnlyExtends(op.Edits, n.contents.Size):
		return wire.Errorf(wire.Changed, "a save in the background may only extend a file")
	}
	// Checked first, so that a save which is bound to fail never asks for copies.
	if err := c.mayChangeAttr(n, op.Change, writable); err != nil {
		return err
	}
	mtime, ctime := c.timesOfSave(n, op)
	if writes {
		if err := c.mayContinue(n); err != nil {
			return err
		}
		stored := n.contents.Stored
		if err := c.saveContents(n, op); err != nil {
			c.reply.Attr = &wire.Attr{Ino: n.ino}
			return err
		}
		if !slices.ContainsFunc(op.Edits, func(e *wire.Edit) bool { return e.GetKind() == wire.Edit_APPEND }) {
			c.tx.Resize = quota.Resize{Ino: n.ino, Session: c.session, From: int64(stored), To: int64(n.contents.Stored)}
		}
		if n.isOrphan() && !n.inUse && n.contents.Stored > stored {
			n.setOrphan(c.tx, true)
		}
		n.ctime = ctime
		if !op.KeepMtime || !c.owns(n) {
			n.mtime = mtime
		}
		if !privileged {
			n.mode = c.unprivileged(n)
		}
		if err := c.dropWithContents(n); err != nil {
			return err
		}
	}
	if op.Change != nil {
		if err := c.changeAttr(n, op.Change); err != nil {
			return err
		}
		if op.ShownCtime != 0 && c.owns(n) {
			n.ctime = ctime
		}
	}
	n.store(c.tx)
	return nil
}

// timesOfSave returns the times that a save gives a file: those that a stat has shown, if they can be kept.
// Tools such as git record them before they close the file, and take any difference for a later edit.
//
// A time that is long past cannot be kept, or make and incremental backups would miss a late save for good.
// Nor can one that a change has overtaken: the ctime must rise, since IfCtime detects changes by it.
func (c *call) timesOfSave(n *inode, op *wire.Save) (mtime, ctime int64) {
	mtime, ctime = c.env.Now, c.env.Now
	if c.isRecent(op.ShownMtime) && op.ShownMtime > min(n.mtime, n.ctime) {
		mtime = op.ShownMtime
	}
	if c.isRecent(op.ShownCtime) && op.ShownCtime > n.ctime {
		ctime = op.ShownCtime
	}
	return mtime, ctime
}

// isRecent reports whether a time that a client has shown is close enough to the primary's clock to be kept.
func (c *call) isRecent(shown int64) bool {
	return shown != 0 && shown >= c.env.Now-int64(wire.MaxShownSkew) && shown <= c.env.Now+int64(wire.MaxShownSkew)
}

func (c *call) testLock(op *wire.TestLock) error {
	n, err := c.load(op.GetFile())
	if err == nil {
		c.reply.Lock, err = locks.Test(c.r, n.ino, c.session, op.Lock)
	}
	return err
}

func (c *call) setLock(op *wire.SetLock) (result, error) {
	lock := op.GetLock()
	if lock.GetKind() == wire.Lock_UNLOCK {
		// It can only touch the session's own locks, even on a file that is gone.
		return result{}, locks.Set(c.tx, op.GetFile().GetIno(), c.session, c.who.UID, lock)
	}
	n, err := c.loadDespiteHold(op.File) // whoever locks has opened the file, and so seen it
	if err != nil {
		return result{}, err
	}
	held := c.held(n, op.Grant)
	// The file must be open as fcntl asks; for flock, open in any way.
	anyOf := rightsOf(lock.Flock || lock.Kind == wire.Lock_SHARED, lock.Flock || lock.Kind != wire.Lock_SHARED)
	if held&anyOf == 0 && !(anyOf&mayRead != 0 && c.permits(n, mayRead)) && !(anyOf&mayWrite != 0 && c.permits(n, mayWrite)) {
		return result{}, wire.AccessDenied
	}
	if lock.OpensWALIndex(string(n.name)) {
		if err := locks.CheckAlone(c.r, n.ino, c.session, lock); err != nil {
			return result{}, err
		}
	}
	res := result{n, showAttr, held}
	if n.kind() == typeFile {
		res.show |= showLayout
	}
	return res, locks.Set(c.tx, n.ino, c.session, c.who.UID, lock)
}
