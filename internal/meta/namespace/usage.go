package namespace

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// charge returns what the inode counts for. An orphan counts only while it is known
// to be open, so that deleting a file makes room at once.
func (n *inode) charge() quota.Charge {
	c := quota.Charge{UID: n.uid, GID: n.gid, Project: n.project}
	if n.links > 0 || n.trashed() || n.inUse {
		c.Bytes, c.Files = int64(n.contents.Stored), 1
	}
	if n.links == 0 {
		c.DeletedBytes, c.DeletedFiles = c.Bytes, c.Files
	}
	return c
}

// ByteQuota returns how many bytes a user may have, or zero if no limit is known.
func ByteQuota(r kv.Reader, uid uint32) uint64 {
	s := quota.Subject{Kind: wire.Quota_USER, ID: uint64(uid)}
	a, _ := quota.Load(r.Peek, s)
	limits, _ := a.Limits(r.Peek, s)
	return uint64(limits.Bytes.Hard)
}

// Owner returns an inode's owner.
func Owner(r kv.Reader, ino uint64) (uid uint32, exists bool) {
	n, err := loadInode(r, ino)
	if err != nil {
		return 0, false
	}
	return n.uid, true
}

// chargeIn returns the charge for an empty file that the caller makes in dir.
func (c *call) chargeIn(dir *inode) quota.Charge {
	charge := quota.Charge{UID: c.who.UID, GID: c.who.GID, Project: dir.project, Usage: quota.Usage{Files: 1}}
	if dir.mode&setgid != 0 {
		charge.GID = dir.gid
	}
	return charge
}

func (c *call) quotaQuery(op *wire.QuotaQuery) error {
	c.reply.Quotas = new(wire.QuotaPage)
	switch op.GetQuestion() {
	case wire.QuotaQuery_USERS:
		return c.listOwners(wire.Quota_USER, op.GetFrom(), []uint32{c.who.UID})
	case wire.QuotaQuery_GROUPS:
		return c.listOwners(wire.Quota_GROUP, op.From, append([]uint32{c.who.GID}, c.who.Groups...))
	}
	n, err := c.load(op.File)
	switch {
	case err != nil:
		return err
	case op.Question == wire.QuotaQuery_PROJECTS:
		return c.listProjects(n, op.From)
	case op.Question == wire.QuotaQuery_ROOM:
		return c.checkRoom(n, op.Bytes)
	case op.Question != wire.QuotaQuery_PROJECT_OF:
		return wire.Errorf(wire.Invalid, "unknown question about quotas")
	case n.project == 0, quota.IsSafetyNet(n.project):
		return nil
	}
	a, err := quota.Load(c.r.Peek, quota.Project(n.project))
	return cmp.Or(err, c.showQuota(quota.Project(n.project), a))
}

func (c *call) showQuota(s quota.Subject, a quota.Account) error {
	q, err := a.Describe(c.r.Get, s)
	c.reply.Quotas.Quotas = append(c.reply.Quotas.Quotas, q)
	if err != nil || s.Kind != wire.Quota_USER || s.ID == wire.DefaultQuota {
		return err
	}
	net, err := quota.Load(c.r.Get, quota.Project(quota.SafetyNet(uint32(s.ID))))
	q.SafetyNetBytes, q.SafetyNetFiles = net.Bytes, net.Files
	loss := loadNetLoss(c.r, quota.SafetyNet(uint32(s.ID)), c.env.Now)
	q.SafetyNetDropped, q.SafetyNetDroppedThrough = loss.items, loss.through
	return err
}

func (c *call) listOwners(kind wire.Quota_Kind, from uint64, own []uint32) error {
	page := c.reply.Quotas
	if c.env.Peer.Role == auth.RoleAdmin {
		var failure error
		err := quota.Each(c.r, kind, from, func(s quota.Subject, a quota.Account) bool {
			if len(page.Quotas) == MaxPage {
				page.Next = s.ID
				return false
			}
			failure = c.showQuota(s, a)
			return failure == nil
		})
		return cmp.Or(err, failure)
	}
	slices.Sort(own)
	for _, id := range slices.Compact(own) {
		s := quota.Subject{Kind: kind, ID: uint64(id)}
		a, err := quota.Load(c.r.Get, s)
		if err := cmp.Or(err, c.showQuota(s, a)); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) checkRoom(n *inode, bytes uint64) error {
	if err := c.require(n, mayWrite); err != nil {
		return err
	}
	more := n.charge()
	if n.isDir() {
		more = c.chargeIn(n)
	}
	by := quota.Resize{Ino: n.ino, Session: c.session, From: more.Bytes, To: int64(min(bytes, math.MaxInt64))}
	more.Usage = quota.Usage{Bytes: by.To - by.From}
	// Peek may be out of date, so a refusal is confirmed.
	if more.Fits(c.r.Peek, by, c.env.Now) == nil {
		return nil
	}
	return more.Fits(c.r.Get, by, c.env.Now)
}

func (c *call) quotaChange(op *wire.QuotaChange) error {
	switch {
	case c.env.Peer.Role != auth.RoleAdmin:
		return wire.Errorf(wire.Unauthorized, "only an administrator may change quotas and projects")
	case op == nil, op.Kind < 0, op.Kind > wire.Quota_PROJECT, min(op.GetMaxBytes(), op.GetMaxFiles(), op.GetTrashNanos()) < 0:
		return wire.Errorf(wire.Invalid, "unknown kind of quota, or a negative limit")
	case op.GetTrashNanos() > int64(maxRetention):
		return wire.Errorf(wire.Invalid, "the trash can keep files for ten years at most")
	}
	if op.GetVersions() && op.GetTrashNanos() == 0 {
		return wire.Errorf(wire.Invalid, "say for how long versions are to be kept")
	}
	c.tx.Lenient = true
	s := quota.Subject{Kind: op.Kind, ID: uint64(op.Id)}
	if op.Kind == wire.Quota_PROJECT {
		if err := c.setProject(op); err != nil {
			return err
		}
		s.ID = op.Dir.Ino
	} else if op.TrashNanos != nil || op.Versions != nil || op.Dissolve {
		return wire.Errorf(wire.Invalid, "only a project has a trash, or can be dissolved")
	}
	if op.Defaults {
		s.ID = wire.DefaultQuota
	}
	if err := quota.CheckLimits(c.r.Get, s, op); err != nil {
		return err
	}
	if err := c.checkKeepingTime(s, op); err != nil {
		return err
	}
	c.tx.Adjust(s, func(a *quota.Account) {
		a.SetLimits(op)
		if op.TrashNanos != nil {
			a.VersionsSince = a.HistorySince(c.env.Now) // a longer stay brings nothing back
			a.Trash = *op.TrashNanos > 0
			if a.Trash && (!op.KeepTime || a.Retention == 0) {
				a.Retention = *op.TrashNanos
			}
		}
		switch {
		case !a.Trash, op.Versions != nil && !*op.Versions:
			a.VersionsSince = 0
		case op.GetVersions():
			a.VersionsSince = cmp.Or(a.VersionsSince, c.env.Now)
		}
	})
	return nil
}

// checkKeepingTime refuses to end anything sooner than it was promised, unless that is asked for.
func (c *call) checkKeepingTime(s quota.Subject, op *wire.QuotaChange) error {
	if op.GetTrashNanos() == 0 || op.KeepTime || op.Shortens {
		return nil
	}
	a, err := quota.Load(c.r.Get, s)
	if err == nil && op.GetTrashNanos() < a.Retention && a.DeletedFiles+a.Records > 0 {
		return wire.Errorf(wire.Invalid, "its deleted files and versions were to be kept for %s, and a shorter time would end them early; "+
			"give at least that, or add --shorten", human.Duration(time.Duration(a.Retention)))
	}
	return err
}

// An Origin says where an inode came from, and whose it is.
type Origin struct {
	UID     uint32
	Session uint64 // that numbered it
	Born    int64  // or zero, if release 0.1.0 made it
	Stored  uint64
}

// OriginOf is Owner, with more.
func OriginOf(r kv.Reader, ino uint64) (o Origin, exists bool) {
	n, err := loadInode(r, ino)
	if err != nil {
		return o, false
	}
	return Origin{n.uid, sessionOf(r, ino), n.stamps.born, n.contents.Stored}, true
}
