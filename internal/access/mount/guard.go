package mount

import (
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file makes the checks that the kernel skips when it leaves permissions to the servers.
// It sends no request for them, so the look-up of the inode is the only chance, and /proc
// says what the look-up is for. See journal/022-permissions-in-the-mount.md.

// Protected holds the values of Linux's fs.protected_* settings, which keep a program from
// using what another user has planted under its name in a sticky directory.
type Protected struct{ Symlinks, Regular, FIFOs uint32 }

// ProtectAll is the strictest setting.
var ProtectAll = Protected{Symlinks: 1, Regular: 2, FIFOs: 2}

// ProtectedHere returns this machine's settings.
func ProtectedHere() Protected {
	return Protected{Symlinks: caller.ProtectionLevel("symlinks"), Regular: caller.ProtectionLevel("regular"), FIFOs: caller.ProtectionLevel("fifos")}
}

// A rightsChecker makes those checks.
type rightsChecker struct {
	protected    Protected
	severalUsers bool
}

// checkFound comes after a look-up. It refuses what it can refuse now, and reports whether the
// inode was planted, so that the caller must not go on to follow it or write to it.
func (r *rightsChecker) checkFound(c *call, dir *node, a *wire.Attr) (planted bool, err error) {
	protected := r.protected
	switch a.Mode & unix.S_IFMT {
	case unix.S_IFDIR:
		return false, r.checkDirectory(c, a)
	case unix.S_IFLNK:
		return r.isPlanted(c, dir, a, min(protected.Symlinks, 1))
	case unix.S_IFREG:
		return r.checkCreation(c, dir, a, protected.Regular)
	case unix.S_IFIFO:
		if _, err := r.checkCreation(c, dir, a, protected.FIFOs); err != nil {
			return false, err
		}
	}
	return false, nil
}

// checkSpecial is for a FIFO or a socket, which the kernel opens by itself. A call that may keep hold of one could go on to any use
// of it. And the call that /proc shows may not be the one that is looking, as with io_uring. So whoever has no right to use it
// is given a node apart, which shares no pipe or listener with the real one.
//
// Either end of a FIFO gives the other, by way of /proc/self/fd. So where other users could be at that end, an open needs both rights.
func (r *rightsChecker) checkSpecial(c *call, a *wire.Attr) (apart bool, err error) {
	kind, all := a.Mode&unix.S_IFMT, uint32(unix.W_OK)
	if kind != unix.S_IFIFO && kind != unix.S_IFSOCK || c.fs.kernelJudges {
		return false, nil
	}
	if kind == unix.S_IFIFO {
		all |= unix.R_OK
	}
	needs, known := c.systemCall().Needs()
	if err := c.access(a, needs); err != nil || c.owns(a) || needs&all != 0 && !r.severalUsers { // an owner could change the mode
		return false, err
	}
	if err = c.access(a, all); known && needs&all == 0 && errors.Is(err, wire.AccessDenied) {
		return true, nil
	}
	return false, err
}

// checkDirectory keeps a directory from a user who may neither list nor search it, unless the
// call is sure to let go of it. Whoever has hold of a directory can watch it with inotify, by
// way of /proc/self/fd if need be, and so read the names that others use in it.
func (r *rightsChecker) checkDirectory(c *call, a *wire.Attr) error {
	everyone := a.Mode & (a.Mode >> 3) & (unix.R_OK | unix.X_OK)
	if c.fs.kernelJudges || c.from.Uid == 0 || c.owns(a) || everyone != 0 && !a.HasXattrs || c.systemCall().LetsGo() {
		return nil
	}
	err := c.access(a, unix.X_OK)
	if errors.Is(err, wire.AccessDenied) {
		return c.access(a, unix.R_OK)
	}
	return err
}

// checkCreation refuses a planted file to a call that would have created it. If it cannot tell
// what the call is, it reports whether the file was planted.
func (r *rightsChecker) checkCreation(c *call, dir *node, a *wire.Attr, level uint32) (planted bool, err error) {
	if level == 0 || c.owns(a) {
		return false, nil
	}
	in := c.systemCall()
	flags, opens := in.OpenFlags()
	creates := flags&(unix.O_CREAT|unix.O_EXCL|unix.O_PATH) == unix.O_CREAT
	if !creates && (opens || in.LetsGo()) {
		return false, nil
	}
	if planted, err = r.isPlanted(c, dir, a, level); planted && creates {
		return true, wire.AccessDenied
	}
	return planted, err
}

// isPlanted reports whether the inode is a third party's, in a directory that the level covers.
func (r *rightsChecker) isPlanted(c *call, dir *node, a *wire.Attr, level uint32) (bool, error) {
	if level == 0 || c.owns(a) {
		return false, nil
	}
	reply, err := c.getAttr(dir, false)
	if err != nil {
		return false, err
	}
	return reply.Attr.Uid != a.Uid && protectsAgainstPlanting(reply.Attr.Mode, level), nil
}

// protectsAgainstPlanting reports whether one of Linux's fs.protected_* settings, at a level of
// 0, 1 or 2, covers a directory with the given mode.
func protectsAgainstPlanting(mode, level uint32) bool {
	return mode&unix.S_ISVTX != 0 && (level >= 1 && mode&0o002 != 0 || level >= 2 && mode&0o020 != 0)
}

func (c *call) owns(a *wire.Attr) bool {
	uid, err := c.fs.ids.GridUID(c.from.Uid)
	return err == nil && uid == a.Uid
}

func (c *call) access(a *wire.Attr, mask uint32) error {
	if mask == 0 {
		return nil
	}
	_, err := c.askWithGroups(&wire.Request{Op: &wire.Request_Access{Access: &wire.Access{File: a.Ref(), Mask: mask}}})
	return err
}

// userSet is a set of local users that takes no room while it has never had a member.
type userSet struct{ uids atomic.Pointer[sync.Map] }

func (s *userSet) set(uid uint32, member bool) {
	if member {
		s.uids.CompareAndSwap(nil, new(sync.Map))
		s.uids.Load().Store(uid, nil)
	} else if uids := s.uids.Load(); uids != nil {
		uids.Delete(uid)
	}
}

func (s *userSet) has(uid uint32) bool {
	uids := s.uids.Load()
	if uids == nil {
		return false
	}
	_, member := uids.Load(uid)
	return member
}
