package namespace

import (
	"bytes"
	"slices"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/namespace/writers"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A session that holds a directory may have files there that no server knows of. The hold is
// in the directory's inode, so every server can refuse what might notice them: a name found
// absent, a listing, the directory's times, and any change to the directory itself. It may also have
// changed the attributes of a file that it has made and has yet to save, so that is refused too. The
// other files are not in doubt, and anyone can use them without ending the hold.

// maxHeldNames is how many names a new holder is told of, so that it can tell which are free.
const maxHeldNames = 256

func (c *call) checkNotHeld(dir *inode) error {
	if dir.heldBy == 0 || dir.heldBy == c.session || c.ignoreHolds {
		return nil
	}
	return c.refuseAsHeld(dir)
}

func (c *call) refuseAsHeld(n *inode) error {
	c.reply.Attr = &wire.Attr{Ino: n.ino, Signature: c.env.Seal.Signature(c.holder, n.ino)}
	return wire.Held
}

// seeEntries comes before any answer that rests on which names a directory lacks.
func (c *call) seeEntries(dir *inode) error {
	c.rests.onAllOf(dir.ino)
	return c.checkNotHeld(dir)
}

// seeAbsence is seeEntries for one name. A holder's files touch no AbsenceSubject, which spares the primary a subject for each.
func (c *call) seeAbsence(dir *inode, name []byte) error {
	if dir.heldBy != 0 || c.rests == nil {
		return c.seeEntries(dir)
	}
	c.rests.onOneOf(dir.ino, wire.AbsenceSubject(dir.ino, name))
	return nil
}

// seeFile comes before any use of an inode that could be a new file.
func (c *call) seeFile(n *inode) error {
	if n.kind() != typeFile || n.contents.Generation > 0 || n.links != 1 || c.ignoreHolds {
		return nil
	}
	dir, err := loadInode(c.r, n.parent)
	if err != nil || dir.heldBy == 0 || dir.heldBy == c.session || !writers.Load(c.r, n.ino).IsLeasedTo(dir.heldBy) {
		return err
	}
	return c.refuseAsHeld(n) // not the directory, which the caller may have no way to reach
}

// hold gives the session a directory in which it has just made a file, if that is wise.
func (c *call) hold(dir *inode) error {
	if c.rests == nil || c.checkNotHeld(dir) != nil || !c.mayShut(dir) || !c.mayLease(dir.ino) {
		return nil
	}
	if c.lasts(dir.ino) { // its maker has given a delegation the same number, and their recalls could not be told apart
		return nil
	}
	a, err := loadActivity(c.r.Get, dir.ino)
	if err != nil || len(a.reserved) > 0 { // a holder would take a reserved name for free
		return err
	}
	if dir.heldBy == 0 {
		dir.heldBy = c.session
		dir.store(c.tx)
	}
	if err := c.storeTerms(dir.ino); err != nil {
		return err
	}
	c.reply.More = a.entries > maxHeldNames || !c.surelyPermits(dir, mayRead)
	if !c.reply.More {
		c.r.Scan(entryKey(dir.ino, nil), entryKey(dir.ino+1, nil), func(key, _ []byte) bool {
			c.reply.Names = append(c.reply.Names, bytes.Clone(key[keyHead:]))
			return uint64(len(c.reply.Names)) < a.entries
		})
	}
	c.rests.common = deleteSubject(c.rests.common, wire.EntriesSubject(dir.ino)) // its own files change those
	c.rests.on(wire.HoldSubject(dir.ino))
	c.reply.Dependencies = c.sealDependencies()
	return nil
}

// mayShut reports whether a caller who can write in a directory may keep others waiting for it. Such a caller
// could rename all its entries away anyway, unless it is sticky and another's.
func (c *call) mayShut(dir *inode) bool {
	return dir.mode&sticky == 0 || c.owns(dir)
}

// recallLease tells the primary whose lease a change takes away.
func (c *call) recallLease(session uint64, l RecalledLease) error {
	holder, found, err := loadSession(c.r, session)
	if err == nil {
		l.Account, l.Lapsed = auth.AccountOf(string(holder.holder)), !found || holder.state == SessionEnded
		c.claims.recalls = l
	}
	return err
}

func deleteSubject(subjects []uint64, s wire.Subject) []uint64 {
	return slices.DeleteFunc(subjects, func(other uint64) bool { return other == uint64(s) })
}

func (c *call) endHold(op *wire.EndHold) error {
	dir, err := c.loadDespiteHold(op.GetDir())
	if err == nil && !dir.isDir() {
		dir, err = loadInode(c.r, dir.parent)
	}
	if err != nil || dir.heldBy == 0 {
		return err
	}
	// The session may have got the hold after it set out to end another's, and be using it.
	c.vacating = op.Vacate && dir.heldBy == c.session
	if !c.vacating {
		err = c.recallLease(dir.heldBy, RecalledLease{Subject: wire.HoldSubject(dir.ino), Dir: dir.ino})
	} else {
		c.claims.vacates = dir.ino
	}
	c.tx.Delete(termsKey(dir.heldBy, dir.ino))
	dir.heldBy = 0
	dir.store(c.tx)
	return err
}
