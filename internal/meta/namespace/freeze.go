package namespace

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file freezes and thaws trees. survey.go has the check that comes between a freeze's beginning and its end.

// maxThawed bounds the snapshots that are kept of one tree, and so the images of each of its files.
const maxThawed = 100

var errAttemptEnded = wire.Errorf(wire.Changed, "the tree changed while it was being checked; stop the programs that write there")

// loadToFreeze loads the directory that a request to freeze or thaw names.
func (c *call) loadToFreeze(ref *wire.Ref) (*inode, error) {
	dir, err := c.load(ref)
	switch {
	case err != nil:
		return nil, err
	case !gate.Retired(c.r):
		return nil, wire.Errorf(wire.NotSupported, "the grid is being upgraded; ask its administrator to run `twinfs finish-upgrade`")
	case !dir.isDir():
		return nil, wire.NotDirectory
	case dir.links == 0:
		return nil, wire.NotFound
	case dir.ino == wire.RootIno:
		return nil, wire.Errorf(wire.Invalid, "the grid's root is never immutable; name a directory below it")
	case !c.owns(dir) && !c.ownsProjectOf(dir):
		return nil, wire.Errorf(wire.NotPermitted, "only the owner of a directory, or of its project, can freeze or thaw it; ask them")
	}
	around, err := c.atStage(c.climber().over(dir.parent), snapshots.Frozen)
	if len(around) > 0 {
		return nil, wire.Errorf(wire.Immutable, "it lies in %s; thaw that first", Path(c.r, around[0].Freeze.Top))
	}
	return dir, err
}

func (c *call) ownsProjectOf(dir *inode) bool {
	var top inode
	project, err := c.topAbove(dir.ino)
	return c.who.Root() || err == nil && top.glance(c.r, project) && c.owns(&top)
}

// ownFreezes returns those that a directory is the top of, at some stages.
func (c *call) ownFreezes(dir *inode, stages ...snapshots.Stage) ([]*snapshots.Snapshot, error) {
	found, err := c.atStage(dir.freezes.listed, stages...)
	return slices.DeleteFunc(found, func(s *snapshots.Snapshot) bool { return s.Freeze.Top != dir.ino }), err
}

// attemptAt returns the caller's attempt to freeze a directory.
func (c *call) attemptAt(dir *inode) (*snapshots.Snapshot, error) {
	attempts, err := c.ownFreezes(dir, snapshots.Attempted)
	if len(attempts) == 0 || attempts[0].By != c.who.UID {
		return nil, cmp.Or(err, errAttemptEnded)
	}
	return attempts[0], nil
}

func (c *call) freezeChange(op *wire.FreezeChange) error {
	dir, err := c.loadToFreeze(op.GetDir())
	if err != nil {
		return err
	}
	switch op.Action {
	case wire.FreezeChange_BEGIN:
		return c.beginFreeze(dir)
	case wire.FreezeChange_FINISH:
		return c.finishFreeze(dir, op.Proof)
	case wire.FreezeChange_THAW:
		return c.thaw(dir, op.KeepNanos)
	default:
		return wire.Errorf(wire.Invalid, "unknown change to an immutable tree")
	}
}

func (c *call) beginFreeze(dir *inode) error {
	if dir.freezes.frozenAs != 0 {
		return wire.Errorf(wire.Exists, "the tree is immutable already")
	}
	if _, err := c.attemptAt(dir); err != errAttemptEnded { // an earlier one is as good, since nothing has changed
		return err
	}
	if err := cmp.Or(c.endAttempts(dir), c.checkThawedRoom(dir)); err != nil {
		return err
	}
	// The directory is stored first, or its stamp would say that the snapshot does not show it.
	dir.preserve(c.tx)
	listed := c.climber().with(nil, dir.freezes.listed)
	s, err := snapshots.AttemptFreeze(c.tx, c.actor(), dir.ino)
	if err != nil {
		return err
	}
	dir.freezes.listed = append(slices.Clone(listed), s.Number)
	dir.store(c.tx)
	return nil
}

func (c *call) endAttempts(dir *inode) error {
	attempts, err := c.ownFreezes(dir, snapshots.Attempted)
	for _, s := range attempts {
		err = cmp.Or(err, s.EndFreeze(c.tx))
	}
	return err
}

// checkThawedRoom bounds what a user can keep beyond her quotas, by freezing, thawing and rewriting a tree over and over.
func (c *call) checkThawedRoom(dir *inode) error {
	const remedy = "wait for some to expire, or drop them with `twinfs immutable off --keep 0`"
	if len(c.freezesOf(dir)) >= maxThawed {
		return wire.Errorf(wire.OverQuota, "%d earlier states of the tree are being kept; %s", maxThawed, remedy)
	}
	kept, err := catalog.KeptBytes(c.r, snapshots.FreezePayer(c.who.UID))
	var limit int64
	for _, s := range []quota.Subject{{Kind: wire.Quota_USER, ID: uint64(c.who.UID)}, {Kind: wire.Quota_GROUP, ID: uint64(dir.gid)}, quota.Project(dir.project)} {
		account, damaged := quota.Load(c.r.Peek, s)
		limits, unknown := account.Limits(c.r.Peek, s)
		limit, err = max(limit, cmp.Or(limits.Bytes.Hard, limits.Bytes.Soft)), cmp.Or(err, damaged, unknown)
	}
	if limit > 0 && int64(kept) > max(limit, leastAllowance) {
		return wire.Errorf(wire.OverQuota, "earlier states of your trees keep %d bytes, which is more than your quota; %s", kept, remedy)
	}
	return err
}

func (c *call) finishFreeze(dir *inode, proof *wire.SurveyProof) error {
	s, err := c.attemptAt(dir)
	if err != nil {
		if dir.freezes.frozenAs != 0 { // by another run of the command
			return nil
		}
		return err
	}
	whole := c.proofOf(c.wholeTree(s, dir))
	if proof.GetFreezable() != whole.Freezable {
		return wire.Errorf(wire.Changed, "not all of the tree has been checked")
	}
	s.Freeze.Public, s.Freeze.Bare = proof.Public == whole.Public, proof.Bare == whole.Bare
	dir.freezes.frozenAs = s.Number
	dir.store(c.tx)
	return s.Advance(c.tx, c.actor(), snapshots.Frozen, 0)
}

func (c *call) thaw(dir *inode, keepNanos *int64) error {
	keep, actor := wire.ThawedKept, c.actor()
	if keepNanos != nil {
		keep = time.Duration(*keepNanos)
	}
	if keep < 0 || keep > wire.MaxThawedKept {
		return wire.Errorf(wire.Invalid, "a thawed tree's earlier state can be kept for up to %d days", wire.MaxThawedKept/(24*time.Hour))
	}
	own, err := c.ownFreezes(dir, snapshots.Frozen, snapshots.Thawed)
	err = cmp.Or(err, c.endAttempts(dir))
	for _, s := range own {
		switch {
		case s.Freeze.Stage == snapshots.Thawed && (keepNanos == nil || s.LockedUntil <= actor.Later+int64(keep)):
		case keep == 0:
			err = cmp.Or(err, s.EndFreeze(c.tx))
		default:
			err = cmp.Or(err, s.Advance(c.tx, actor, snapshots.Thawed, keep))
		}
	}
	if dir.freezes.frozenAs != 0 {
		dir.freezes = freezes{listed: c.climber().with(nil, dir.freezes.listed)}
		dir.store(c.tx)
	}
	return err
}

func (c *call) freezeQuery(op *wire.FreezeQuery) error {
	n, err := c.load(op.GetFile())
	if err != nil {
		return err
	}
	found, err := c.atStage(c.freezesOf(n), snapshots.Frozen, snapshots.Thawed)
	// Another of a file's names may be in a directory that the caller knows nothing of.
	places := c.newPathCache(wire.RootIno)
	for _, s := range found {
		f := &wire.Freeze{By: s.By, Since: s.Taken, KeptUntil: s.LockedUntil, Public: s.Freeze.Public, Bare: s.Freeze.Bare}
		if top := places.find(s.Freeze.Top); top.dir != nil && top.dir.links > 0 && (top.reachable || top.dir.ino == n.ino) {
			f.Path = []byte(top.path)
		}
		if s.Freeze.Stage == snapshots.Frozen {
			f.File = &wire.Ref{Ino: n.ino, Signature: c.env.Seal.SnapshotSignature(c.holder, n.ino, s.Number), Snapshot: s.Number}
		}
		c.reply.Freezes = append(c.reply.Freezes, f)
	}
	return err
}
