package namespace

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file takes, lists and ends snapshots, for clients and for the schedule.

var (
	errHasSnapshots = wire.Errorf(wire.NotEmpty, "the project has snapshots; delete them first with twinfs snapshot delete --all, as an administrator if they are locked")
	errCounting     = wire.Errorf(wire.Busy, "the project's files are still being counted; try again shortly")
)

// loadTop loads the directory that a request about snapshots names.
func (c *call) loadTop(ref *wire.Ref) (*inode, error) {
	top, err := c.load(ref)
	switch {
	case err != nil:
		return nil, err
	case top.links == 0:
		return nil, wire.NotFound
	case top.project == 0:
		return nil, wire.Errorf(wire.Invalid, "only a project has snapshots; ask an administrator to make the directory one")
	case !top.isTop():
		return nil, wire.Errorf(wire.Invalid, "snapshots are of a whole project; give its top, %s", Path(c.r, top.project))
	}
	return top, c.mayEnterSnapshots(top)
}

// actor is the caller. A centre's root is no administrator, nor is a user of an administrator's mount.
func (c *call) actor() snapshots.Actor {
	return snapshots.Actor{
		UID: c.who.UID, Admin: c.env.Peer.Role == auth.RoleAdmin && c.who.Root(),
		Earlier: min(c.env.Now, c.env.Now+c.env.GrantSkew), Later: c.keptFrom(),
	}
}

func (c *call) snapshotChange(op *wire.SnapshotChange) error {
	top, err := c.loadTop(op.GetDir())
	if err != nil {
		return err
	}
	if !c.owns(top) {
		return wire.Errorf(wire.NotPermitted, "only the project's owner or an administrator may change its snapshots")
	}
	p, err := snapshots.LoadPolicy(c.r, top.ino)
	if err != nil {
		return err
	}
	switch actor := c.actor(); {
	case op.Action == wire.SnapshotChange_CREATE:
		err = c.takeSnapshot(top, p, op)
	case op.Action == wire.SnapshotChange_DELETE:
		err = p.Delete(c.tx, actor, op.Name)
	case op.Action == wire.SnapshotChange_LOCK:
		err = p.Lock(c.tx, actor, op.Name, op.KeepNanos)
	case op.Action == wire.SnapshotChange_SCHEDULE:
		err = p.SetSchedule(actor, op.Schedule)
	case op.Action != wire.SnapshotChange_ALLOW || op.Allowance < 0:
		err = wire.Errorf(wire.Invalid, "unknown change to snapshots, or a negative allowance")
	case !actor.Admin:
		err = wire.Errorf(wire.NotPermitted, "only an administrator may set the allowance for snapshots")
	default:
		p.Allowance = op.Allowance
	}
	if err != nil {
		return err
	}
	return p.Store(c.tx)
}

// takeSnapshot also waits for the changes that have been written behind in the project, as a schedule does not.
func (c *call) takeSnapshot(top *inode, p *snapshots.Policy, op *wire.SnapshotChange) error {
	if err := c.hurryAdoption(top.ino); err != nil {
		return err
	}
	s, kept, err := blankSnapshot(c.r, top, p)
	if err := cmp.Or(err, kept.checkAllowance()); err != nil {
		return err
	}
	c.awaitWrittenBehind(top.ino)
	s.Name = string(op.Name)
	if err := p.Take(c.tx, c.actor(), s, op.KeepNanos); err != nil {
		return err
	}
	c.vouchForProject(s)
	return noteTaken(c.tx, s)
}

func noteTaken(tx kv.Txn, s *snapshots.Snapshot) error {
	return cmp.Or(noteEnd(tx, s.Taken), noteCounted(tx, s.Number))
}

// hurriedAdoptions is how many steps of adoption a snapshot takes itself, so that a small new project can have one at once.
const hurriedAdoptions = 8

func (c *call) hurryAdoption(project uint64) error {
	for range hurriedAdoptions {
		next, waiting := firstAdoption(c.r, project)
		if !waiting {
			break
		}
		if _, err := Adopt(c.tx.Draft, c.env.Env, next); err != nil {
			return err
		}
	}
	return nil
}

// awaitWrittenBehind has the change wait for the delegations that have a directory in a project, and for no others.
// A holder takes its callbacks only when its delegation begins, perhaps in another project, so each has a subject
// of its own. The project's subject keeps new ones from beginning there, or a busy holder would be chased for ever.
func (c *call) awaitWrittenBehind(project uint64) {
	c.r.Scan([]byte{delegationTable}, []byte{delegationTable + 1}, func(key, value []byte) bool {
		if len(key) == keyHead+8 && slices.Contains(decodeDelegatedProjects(value), project) {
			c.alsoTouched = append(c.alsoTouched, wire.BehindSubject(project), wire.BehindSubject(binary.BigEndian.Uint64(key[keyHead:])))
		}
		return true
	})
}

// blankSnapshot returns one with only its sizes, and what the others keep, unless the project is still being counted.
// Files that have yet to be adopted would not know that it shows them.
func blankSnapshot(r kv.Reader, top *inode, p *snapshots.Policy) (*snapshots.Snapshot, keeping, error) {
	if _, counting := firstAdoption(r, top.ino); counting {
		return nil, keeping{}, errCounting
	}
	kept, unknown := loadKeeping(r, top, p)
	account, err := quota.Load(r.Get, quota.Project(top.ino))
	return &snapshots.Snapshot{Bytes: account.Bytes - account.DeletedBytes, Files: account.Files - account.DeletedFiles}, kept, cmp.Or(unknown, err)
}

// imagesPerFile bounds the metadata that snapshots keep, by the limit on files. Replacing every
// file on each day of the default schedule takes half of that.
const imagesPerFile = 32

// These stand in for the limits of a small project that has no quota of any kind.
const (
	leastAllowance = 10 << 30
	leastFiles     = 100_000
)

// keeping is what a project's snapshots keep, and what they may.
type keeping struct {
	bytes, maxBytes  int64
	images, maxFiles int64
	largest          int64 // the most bytes that any of them shows
}

// loadKeeping takes each limit from the project, unless an administrator has set an allowance. Failing that, it takes the
// limit of the top's owner or group, but no less than the project's size, since a chown or a chgrp could choose a tiny one.
func loadKeeping(r kv.Reader, top *inode, p *snapshots.Policy) (keeping, error) {
	bytes, err := catalog.KeptBytes(r, top.ino)
	images, uncounted := snapshots.Images(r, top.ino)
	size, unmeasured := largestSize(r, top.ino)
	limitOf := func(s quota.Subject) quota.Usage {
		account, damaged := quota.Load(r.Peek, s)
		limits, unknown := account.Limits(r.Peek, s)
		err = cmp.Or(err, damaged, unknown)
		return quota.Usage{Bytes: cmp.Or(limits.Bytes.Hard, limits.Bytes.Soft), Files: cmp.Or(limits.Files.Hard, limits.Files.Soft)}
	}
	own := limitOf(quota.Project(top.ino))
	user, group := limitOf(quota.Subject{Kind: wire.Quota_USER, ID: uint64(top.uid)}), limitOf(quota.Subject{Kind: wire.Quota_GROUP, ID: uint64(top.gid)})
	return keeping{
		bytes: int64(bytes), maxBytes: cmp.Or(p.Allowance, own.Bytes, max(size.Bytes, cmp.Or(user.Bytes, group.Bytes, leastAllowance))),
		largest: size.Bytes,
		images:  int64(images), maxFiles: cmp.Or(own.Files, max(size.Files, cmp.Or(user.Files, group.Files, leastFiles))),
	}, cmp.Or(err, uncounted, unmeasured)
}

// largestSize returns the most bytes and files that any of a project's snapshots shows.
func largestSize(r kv.Reader, project uint64) (size quota.Usage, err error) {
	all, err := snapshots.All(r, project)
	for _, s := range all {
		size.Bytes, size.Files = max(size.Bytes, s.Bytes), max(size.Files, s.Files)
	}
	return size, err
}

// checkAllowance fails if the project is to take only stopgaps for now.
func (k keeping) checkAllowance() error {
	switch {
	case k.bytes > k.maxBytes:
		return wire.Errorf(wire.OverQuota, "the project's snapshots keep %d bytes, and their allowance is %d; delete some, or ask an administrator for more", k.bytes, k.maxBytes)
	case k.images/imagesPerFile > k.maxFiles:
		return wire.Errorf(wire.OverQuota, "the project's snapshots keep %d old names and files, over %d times its limit on files; delete some", k.images, imagesPerFile)
	}
	return nil
}

func (c *call) snapshotQuery(op *wire.SnapshotQuery) error {
	n, err := c.load(op.GetDir())
	if err != nil {
		return err
	}
	c.reply.Snapshots = new(wire.ProjectSnapshots)
	if n.project == 0 || n.links == 0 {
		return nil
	}
	top, err := loadInode(c.r, n.project)
	if err == nil {
		err = c.mayEnterSnapshots(top)
	}
	if err != nil {
		return err
	}
	return c.showSnapshots(top)
}

func (c *call) showSnapshots(top *inode) error {
	p, damaged := snapshots.LoadPolicy(c.r, top.ino)
	all, err := snapshots.All(c.r, top.ino)
	if err := cmp.Or(err, damaged, c.require(top, mayRead)); err != nil {
		return err
	}
	shown := &wire.ProjectSnapshots{Project: top.ino, Path: []byte(Path(c.r, top.ino)), Scratch: p.Scratch}
	for _, s := range all {
		shown.Snapshots = append(shown.Snapshots, s.Wire())
	}
	for _, r := range p.Schedule {
		shown.Schedule = append(shown.Schedule, &wire.SnapshotRule{EveryNanos: r.Every, KeepNanos: r.Keep, Next: r.Next})
	}
	kept, err := loadKeeping(c.r, top, p)
	shown.KeptBytes, shown.Allowance = kept.bytes, kept.maxBytes
	c.reply.Snapshots = shown
	return err
}

// refuseIfSnapshots is for a project's top that is to be removed or dissolved. Its snapshots are reached only through it.
func (c *call) refuseIfSnapshots(top *inode) error {
	newest, err := snapshots.Newest(c.r, top.ino)
	if newest != 0 {
		return errHasSnapshots
	}
	return err
}

// settlePolicy is the part of a QuotaChange to a project that concerns snapshots. It comes before the directory is changed.
// A new project gets the schedule of the one around it, so that a limit on a directory does not quietly leave that unprotected.
func (c *call) settlePolicy(dir *inode, op *wire.QuotaChange) error {
	if dir.isTop() && !op.Dissolve && !op.Scratch {
		return nil
	}
	p, err := snapshots.LoadPolicy(c.r, dir.ino)
	switch {
	case err != nil:
	case op.Dissolve:
		p, err = &snapshots.Policy{Project: dir.ino}, c.refuseIfSnapshots(dir)
	case op.Scratch:
		p.Scratch, p.Schedule = true, nil
	default:
		err = c.inheritSchedule(dir, p)
	}
	if err != nil {
		return err
	}
	return p.Store(c.tx)
}

func (c *call) inheritSchedule(dir *inode, p *snapshots.Policy) error {
	outer, err := c.topAbove(dir.ino)
	around, damaged := snapshots.LoadPolicy(c.r, outer)
	if p.Scratch, p.Schedule = around.Scratch, around.Schedule; !p.Scratch && len(p.Schedule) == 0 {
		p.Schedule = snapshots.DefaultSchedule()
		p.Schedule[0].Next = c.actor().Earlier + p.Schedule[0].Every
	}
	return cmp.Or(err, damaged)
}

// liveTop returns a project's top, or nil if that has been removed.
func liveTop(r kv.Reader, project uint64) (*inode, error) {
	top, err := loadInode(r, project)
	if errors.Is(err, wire.Gone) || err == nil && (top.links == 0 || !top.isTop()) {
		return nil, nil
	}
	return top, err
}

// SnapshotWork is what the schedules want done, by project.
type SnapshotWork struct{ Take, Expire []uint64 }

// FindSnapshotWork reads every project's policy.
func FindSnapshotWork(r kv.Reader, now int64) (work SnapshotWork, err error) {
	err = snapshots.EachPolicy(r, func(p *snapshots.Policy) error {
		if p.HasExpired(r, now) && withStopgaps(r, p).HasExpired(r, now) {
			work.Expire = append(work.Expire, p.Project)
		}
		if p.IsDue(now) {
			if s, err := dueSnapshot(r, p); s != nil || err != nil { // TakeScheduled reports any damage
				work.Take = append(work.Take, p.Project)
			}
		}
		return nil
	})
	return work, err
}

// dueSnapshot is blankSnapshot for a schedule, which tries again later if it gets nil.
func dueSnapshot(r kv.Reader, p *snapshots.Policy) (*snapshots.Snapshot, error) {
	top, err := liveTop(r, p.Project)
	if top == nil || err != nil {
		return nil, err
	}
	s, kept, err := blankSnapshot(r, top, p)
	if errors.Is(err, wire.Busy) {
		return nil, nil
	} else if err != nil || kept.checkAllowance() == nil {
		return s, err
	}
	if room, err := snapshots.HasRoomForStopgap(r, p.Project); !room && !kept.affordsStopgaps() || err != nil {
		return nil, err
	}
	s.Stopgap = true
	return s, nil
}

// TakeScheduled takes a project's snapshot if one is due today, which is by the earlier of the primary's clocks.
func TakeScheduled(tx kv.Txn, env catalog.Env, project uint64, today int64) error {
	p, err := snapshots.LoadPolicy(tx, project)
	if err != nil {
		return err
	}
	s, err := dueSnapshot(tx, p)
	if s == nil || err != nil {
		return err
	}
	if err := p.TakeScheduled(tx, snapshots.Actor{Earlier: today, Later: max(today, env.Now)}, s); err != nil {
		return err
	}
	return cmp.Or(noteTaken(tx, s), p.Store(tx))
}

// ExpireSnapshots ends some of a project's scheduled snapshots whose time is up by every server's clock, and returns them.
func ExpireSnapshots(tx kv.Txn, project uint64, agreed int64) ([]*snapshots.Snapshot, error) {
	p, err := snapshots.LoadPolicy(tx, project)
	if err != nil {
		return nil, err
	}
	ended, err := withStopgaps(tx, p).Expire(tx, agreed)
	if err != nil {
		return nil, err
	}
	return ended, p.Store(tx)
}

// SnapshotTotals reads a few keys for every project.
func SnapshotTotals(r kv.Reader) (*wire.SnapshotTotals, error) {
	totals := new(wire.SnapshotTotals)
	var failure error
	err := quota.Each(r, wire.Quota_PROJECT, 0, func(s quota.Subject, _ quota.Account) bool {
		if quota.IsSafetyNet(s.ID) { // which come last
			return false
		}
		failure = addToTotals(r, totals, s.ID)
		return failure == nil
	})
	return totals, cmp.Or(err, failure)
}

func addToTotals(r kv.Reader, totals *wire.SnapshotTotals, project uint64) error {
	top, err := liveTop(r, project)
	p, damaged := snapshots.LoadPolicy(r, project)
	if err := cmp.Or(err, damaged); top == nil || err != nil {
		return err
	}
	kept, err := loadKeeping(r, top, p)
	totals.Projects++
	totals.Snapshots += p.Count
	totals.KeptBytes += kept.bytes
	totals.Unprotected += flag(1, !p.Scratch && p.Count == 0 && len(p.Schedule) == 0)
	totals.OverAllowance += flag(1, kept.checkAllowance() != nil)
	return err
}
