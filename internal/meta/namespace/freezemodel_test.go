package namespace

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file adds freezes to the model of snapshots.

// A frozenCopy is all that each user could read of a tree when it was frozen.
type frozenCopy struct {
	top    *wire.Ref // in its snapshot
	thawed bool
	trees  []map[string]seenFile
}

func (m *snapModel) wholeTreeAt(c *client, ref *wire.Ref) map[string]seenFile {
	m.entersProjects = true
	defer func() { m.entersProjects = false }()
	return m.treeAt(c, ref)
}

func (m *snapModel) freezeOrThaw() {
	switch x := m.random.IntN(100); {
	case x < 4 && len(m.frozen) < 6:
		m.freeze()
	case x < 10 && len(m.frozen) > 0:
		m.thaw(m.frozen[m.random.IntN(len(m.frozen))], x == 4)
	}
}

// freeze sometimes lets other changes in before it finishes.
func (m *snapModel) freeze() {
	dir := m.anyDir()
	if m.change(m.root, &wire.FreezeChange{Dir: dir, Action: wire.FreezeChange_BEGIN}).Failure != nil {
		return
	}
	before := m.wholeTreeAt(m.root, dir)
	reply := Read(m.keys, Env{Env: m.env, Peer: m.root.peer}, m.root.request(&wire.FreezeSurvey{Dir: dir}))
	for range m.random.IntN(3) * m.random.IntN(3) {
		m.change(m.root, m.anyChange(m.root))
	}
	finish := &wire.FreezeChange{Dir: dir, Action: wire.FreezeChange_FINISH, Proof: reply.Surveyed.GetProof()}
	if m.change(m.root, finish).Failure != nil {
		return
	}
	s := &frozenCopy{top: m.read(m.root, &wire.GetAttr{File: dir}).Attr.FrozenRef()}
	for _, c := range m.clients {
		s.trees = append(s.trees, m.wholeTreeAt(c, s.top))
	}
	if !maps.Equal(before, s.trees[0]) {
		m.Fatalf("a tree has been frozen as\n%v, and was\n%v", s.trees[0], before)
	}
	m.frozen = append(m.frozen, s)
}

func (m *snapModel) thaw(s *frozenCopy, drops bool) {
	op := &wire.FreezeChange{Dir: m.refTo(s.top.Ino), Action: wire.FreezeChange_THAW}
	if drops {
		op.KeepNanos = new(int64)
	}
	if m.change(m.root, op).Failure != nil { // it lies in another, or has been deleted
		return
	}
	m.frozen = slices.DeleteFunc(m.frozen, func(other *frozenCopy) bool {
		other.thawed = other.thawed || other.top.Ino == s.top.Ino
		return drops && other.top.Ino == s.top.Ino
	})
}

func (m *snapModel) verifyFrozen() {
	isAsItWas := func(is, was seenFile) bool { return is.ino == was.ino && is.lasting == was.lasting }
	for _, s := range m.frozen {
		for i, c := range m.clients {
			top := m.read(c, &wire.GetAttr{File: s.top})
			if s.thawed && errors.Is(top.Failure.Err(), wire.AccessDenied) && m.read(c, &wire.Access{File: m.refTo(s.top.Ino), Mask: uint32(mayExec)}).Failure != nil {
				continue
			}
			if got := m.wholeTreeAt(c, s.top); !maps.Equal(got, s.trees[i]) || top.Attr.Thawed != s.thawed {
				m.Fatalf("a freeze's snapshot has changed for client %d:\n%v\n%v", i, got, s.trees[i])
			}
		}
		if s.thawed {
			continue
		}
		if got := m.wholeTreeAt(m.root, m.refTo(s.top.Ino)); !maps.EqualFunc(got, s.trees[0], isAsItWas) {
			m.Fatalf("an immutable tree has changed:\n%v\n%v", got, s.trees[0])
		}
	}
}

// endFreezes thaws the outer trees first, and leaves the rest to expiry.
func (m *snapModel) endFreezes() {
	for _, s := range slices.Backward(m.frozen) {
		m.thaw(s, false)
	}
	for days := 0; snapshots.AnyFreeze(m.keys) && days < 30; days++ {
		m.env.Now += fullDay
		m.noteTime(1)
		m.update(func(tx kv.Txn) error { snapshots.BeginPause(tx, m.env.Now); return nil })
		work, err := FindSnapshotWork(m.keys, m.env.Now)
		m.must(err)
		for _, project := range work.Expire {
			m.update(func(tx kv.Txn) error { _, err := ExpireSnapshots(tx, project, m.env.Now); return err })
		}
	}
}

func TestImmutableTreesStayAsTheyWereFrozen(t *testing.T) {
	for seed := range *snapshotSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSnapModel(t, seed, plantedFault{}, (*snapModel).freezeOrThaw)
		})
	}
}

func TestTheModelOfImmutableTreesCatchesPlantedFaults(t *testing.T) {
	unawareOfFreezes := func(is func(doing any) bool) plantedFault {
		return plantedFault{hides: func(doing any, key []byte) bool { return is(doing) && kv.FreezeTable.Owns(key) }}
	}
	for name, fault := range map[string]plantedFault{
		"saves":    unawareOfFreezes(func(doing any) bool { _, is := doing.(*wire.Save); return is }),
		"renames":  unawareOfFreezes(func(doing any) bool { _, is := doing.(*wire.Rename); return is }),
		"adoption": unawareOfFreezes(func(doing any) bool { return doing == 0 }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			defer func() { t.Logf("%.200v", cmp.Or(recover(), any("it was not caught"))) }()
			for seed := range uint64(400) {
				runSnapModel(panicking{t}, seed, fault, (*snapModel).freezeOrThaw)
			}
			t.Fail()
		})
	}
}
