package namespace

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A directory lists the freezes that cover all that is below it: those that it is the top of, and those that
// covered it when it last lost a name. So a change finds the freezes that it meets by a climb, and neither freezing nor
// thawing writes more than the top. In a grid that has no freeze, a change reads one key for this.
//
// This file has what freezes mean for other requests, and freeze.go their own. See journal/550-immutable-trees.md.

const (
	// maxFrozenDepth is how many levels of directories a tree may have below its top, and so how far a climb must reach.
	maxFrozenDepth = 255
	// maxListed bounds the freezes that a directory can gather by being moved.
	maxListed = 256
)

var errImmutable = wire.Errorf(wire.Immutable, "`twinfs immutable status` names the tree, which its owner can thaw")

// freezes is what a directory's inode says of them.
type freezes struct {
	frozenAs uint64   // the number of the one that keeps it frozen, if it is that one's top
	listed   []uint64 // in rising order; some may have ended
}

func (f *freezes) append(w codec.Writer) codec.Writer {
	w = w.Uint(f.frozenAs).Uint(uint64(len(f.listed)))
	for _, number := range f.listed {
		w = w.Uint(number)
	}
	return w
}

func readFreezes(r *codec.Reader) freezes {
	f := freezes{frozenAs: r.Uint()}
	for count := r.Uint(); count > 0 && !r.Failed(); count-- {
		f.listed = append(f.listed, r.Uint())
	}
	if len(f.listed) == 0 {
		r.Fail()
	}
	return f
}

// A climber finds freezes, and remembers what it has found. Nobody may change a list that it returns.
type climber struct {
	r kv.Reader
	*quota.Climbed
}

func climberOf(tx *quota.Txn) climber { return climber{tx, &tx.Climbed} }

func (c *call) climber() climber {
	if c.tx == nil {
		return climber{c.r, new(quota.Climbed)}
	}
	return climberOf(c.tx)
}

func (c climber) any() bool {
	if !c.Asked {
		c.Asked, c.Any = true, snapshots.AnyFreeze(c.r)
	}
	return c.Any
}

// with adds to some freezes those of a directory's list that have not ended.
func (c climber) with(found, listed []uint64) []uint64 {
	for _, number := range listed {
		if at, has := slices.BinarySearch(found, number); !has && snapshots.Exists(c.r, number) {
			found = slices.Insert(slices.Clone(found), at, number)
		}
	}
	return found
}

// over returns the freezes that cover a directory's entries, in rising order. It climbs twice as far as it must,
// so that the answers for the lower half of the way are whole, and a file with many names costs no climb for each.
func (c climber) over(dir uint64) (found []uint64) {
	if !c.any() {
		return nil
	}
	type step struct {
		dir    uint64
		listed []uint64
	}
	var way []step
	found, known := c.Over[dir]
	for n := new(inode); !known && len(way) <= 2*maxFrozenDepth; found, known = c.Over[dir] {
		if dir == wire.RootIno || !n.glance(c.r, dir) {
			break
		}
		way, dir = append(way, step{dir, n.freezes.listed}), n.parent
	}
	if len(way) > 0 && !c.Own {
		c.Over, c.Own = maps.Collect(maps.All(c.Over)), true
	}
	for height, s := range slices.Backward(way) {
		if found = c.with(found, s.listed); height <= maxFrozenDepth {
			c.Over[s.dir] = found
		}
	}
	return found
}

// at returns the freezes that cover an inode with that parent and that list of its own.
func (c climber) at(parent uint64, listed []uint64) []uint64 {
	if !c.any() {
		return nil
	}
	return c.with(c.over(parent), listed)
}

// newestFreeze is newestSnapshot for the freezes that cover an inode.
func newestFreeze(tx *quota.Txn, parent uint64, listed []uint64) uint64 {
	if found := climberOf(tx).at(parent, listed); len(found) > 0 {
		return found[len(found)-1]
	}
	return 0
}

// freezesOf returns those that cover any of an inode's names. Some may come twice.
func (c *call) freezesOf(n *inode) (found []uint64) {
	climber := c.climber()
	if n.links == 0 || !climber.any() {
		return nil
	}
	for _, dir := range c.dirsOf(n) {
		found = append(found, climber.at(dir, n.freezes.listed)...)
	}
	return found
}

// atStage returns the records of those of some freezes that are at one of the stages, oldest first.
func (c *call) atStage(numbers []uint64, stages ...snapshots.Stage) (found []*snapshots.Snapshot, err error) {
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		s, err := snapshots.FreezeByNumber(c.r, number)
		if err != nil {
			return nil, err
		}
		if s != nil && slices.Contains(stages, s.Freeze.Stage) {
			found = append(found, s)
		}
	}
	return found, nil
}

// carryFreezes is for a directory that is losing its name. Snapshots of the trees that it leaves still show what is below it.
func (c *call) carryFreezes(dir *inode, why ending) error {
	dir.freezes.listed = c.climber().at(dir.parent, dir.freezes.listed)
	if len(dir.freezes.listed) > maxListed && why == moved && !c.behind { // mv then copies it
		return wire.Errorf(wire.CrossProject, "the directory has been in too many trees that were lately immutable")
	}
	return nil
}

// refuseIfFrozen is for an open to write, so that a program fails before it has done its work.
func (c *call) refuseIfFrozen(n *inode) error {
	frozen, err := c.atStage(c.freezesOf(n), snapshots.Frozen)
	if len(frozen) > 0 {
		return errImmutable
	}
	return err
}

// mayChangeUnasked reports whether no freeze would have to hear of a change in a directory.
func (c *call) mayChangeUnasked(dir *inode) bool {
	watching, err := c.atStage(c.freezesOf(dir), snapshots.Attempted, snapshots.Frozen)
	return len(watching) == 0 && err == nil
}

// guardFrozen refuses a change to an immutable tree, and ends the attempts to freeze one that it has changed.
// It goes by the keys that the change wrote, so that no rule can forget to ask.
func (c *call) guardFrozen(before kv.Reader, req *wire.Request) error {
	climber := c.climber()
	if !climber.any() {
		return nil
	}
	var met []uint64
	for key := range c.tx.Writes {
		switch key[0] {
		case entryTable:
			met = append(met, climber.over(idOf(key))...)
		case inodeTable:
			if was := new(inode); was.glance(before, idOf(key)) && c.hasAltered(before, was) {
				met = append(met, c.freezesOf(was)...)
			}
		}
	}
	// A lease writes no inode, and attributes that are set to what they were change only the ctime.
	if n := new(inode); (req.GetTakeRanges() != nil || req.GetSave().GetLease().GetFirst() || req.GetSetAttr() != nil) && n.glance(c.r, req.Refs()[0].GetIno()) {
		met = append(met, c.freezesOf(n)...)
	}
	watching, err := c.atStage(met, snapshots.Attempted, snapshots.Frozen)
	for _, s := range watching {
		if s.Freeze.Stage == snapshots.Frozen {
			return errImmutable
		}
		err = cmp.Or(err, s.EndFreeze(c.tx))
	}
	return err
}

// hasAltered reports whether the change has done more to an inode than an immutable tree allows. A file there may
// gain and lose names outside, and links that share it. The tree's snapshot hides what those do to its ctime.
func (c *call) hasAltered(before kv.Reader, was *inode) bool {
	var is inode
	switch {
	case !is.glance(c.r, was.ino), !sameAttrs(was, &is), was.contents != is.contents, was.atime != is.atime, is.reading.set && is.reading != was.reading, was.mtime != is.mtime:
		return true
	case was.isDir() && (was.links != is.links || was.parent != is.parent || !bytes.Equal(was.name, is.name)):
		return true
	case !was.hasXattrs && !is.hasXattrs:
		return false
	}
	lasting := func(r kv.Reader) []byte {
		stored, _ := r.Get(key(xattrTable, was.ino, nil))
		x, _ := lastingXattrs(stored) // the rules have reported any damage that matters
		return x.encode()
	}
	return !bytes.Equal(lasting(before), lasting(c.r))
}

// showFreeze adds to an inode's attributes. Scopes go by present paths, so a token that has them is kept to the present.
func (c *call) showFreeze(n *inode, attr *wire.Attr) {
	switch {
	case c.snapshot != nil:
		attr.Thawed, attr.Narrowed = c.snapshot.freeze.Stage == snapshots.Thawed, c.snapshot.narrowed
	case n.freezes.frozenAs != 0 && c.mayReadFreezes():
		attr.FrozenAs, attr.FrozenSignature = n.freezes.frozenAs, c.env.Seal.SnapshotSignature(c.holder, n.ino, n.freezes.frozenAs)
	}
}

func (c *call) mayReadFreezes() bool {
	return c.env.Peer.Scopes == nil && !c.env.Peer.ViaLink && c.shadow == nil
}

// readFrozen is read, for a request whose Ref is in a freeze's snapshot.
func (c *call) readFrozen(req *wire.Request, ref *wire.Ref, s *snapshots.Snapshot) error {
	if !c.mayReadFreezes() {
		return errOutOfScope
	}
	narrowed, err := c.refuseIfShutOut(s)
	if err != nil {
		return err
	}
	lookup := req.GetLookup()
	if dir := new(inode); len(lookup.GetNames()) == 1 && wire.IsSnapshotsDir(lookup.Names[0]) && dir.glance(c.r, ref.Ino) && c.leadsToSnapshots(dir, lookup.Names[0]) {
		_, err := c.follow(dir, lookup.Names, false)
		return err
	}
	if slices.ContainsFunc(lookup.GetNames(), func(name []byte) bool { return string(name) == ".." }) {
		return wire.Errorf(wire.Invalid, "no look-up climbs in the snapshot of an immutable tree")
	}
	if done, err := c.answerForAnySnapshot(req); done {
		return err
	}
	return c.within(s.Freeze.Top, s.Number, func() error {
		c.snapshot.freeze, c.snapshot.narrowed = s.Freeze, narrowed
		return c.readAny(req)
	})
}

// refuseIfShutOut ends the use of a thawed tree's snapshot for those who could enter its top, and now cannot.
// It tells the others whether there may be any such, since a kernel's cache would let those in too.
func (c *call) refuseIfShutOut(s *snapshots.Snapshot) (narrowed bool, _ error) {
	var top inode
	if s.Freeze.Stage != snapshots.Thawed || !top.glance(c.r, s.Freeze.Top) {
		return false, nil
	}
	c.rests.on(wire.InodeSubject(top.ino))
	c.passDelegated(&top)
	if top.access == nil && top.mode&0o111 == 0o111 {
		return false, nil
	}
	then, _ := readSnapshot(c.r, top.ino, s.Number).inode(top.ino)
	// Someone who could not enter it then has come by way of a mount of some part, and never passed the top.
	if !c.permits(&top, mayExec) && (then == nil || c.permits(then, mayExec)) {
		return true, wire.AccessDenied
	}
	return then == nil || then.mode != top.mode || then.uid != top.uid || then.gid != top.gid || !slices.Equal(then.access, top.access), nil
}

func (c checker) checkFreezes(n *inode) {
	if number := n.freezes.frozenAs; number != 0 {
		s, err := snapshots.FreezeByNumber(c.r, number)
		agrees := err == nil && s != nil && s.Freeze.Top == n.ino && s.Freeze.Stage == snapshots.Frozen
		c.require(n.ino, agrees && n.links > 0 && slices.Contains(n.freezes.listed, number), "it is marked immutable, and the record of that disagrees")
	}
}

func (c checker) checkTopOf(s *snapshots.Snapshot) {
	var top inode
	marked := top.glance(c.r, s.Freeze.Top) && top.freezes.frozenAs == s.Number
	c.require(s.Freeze.Top, marked == (s.Freeze.Stage == snapshots.Frozen), "it is recorded as immutable, and is not marked so")
}
