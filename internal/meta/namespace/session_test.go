package namespace

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestARetryHappensOnce(t *testing.T) {
	c := newGrid(t).root
	create := c.request(c.createOf("f", 0o644))
	first, err := c.send(create)
	c.must(err)
	save, remove := c.request(c.appendOf(first.Attr.Ref(), nil, "once")), c.request(c.removeOf("f", false))
	save.LowWater, remove.LowWater = create.Id, create.Id
	for _, req := range []*wire.Request{save, save, remove, remove} {
		_, err := c.send(req)
		c.must(err)
	}
	again, err := c.send(create)
	c.must(err)
	if !again.Created || again.Attr.Ino != first.Attr.Ino || again.Attr.Size != 0 || again.Attr.Generation != 0 || !again.Grant.Write {
		t.Errorf("the repeated create's reply is %v", again)
	}
	c.reclaimAll()
	_, err = c.send(create)
	c.must(err)
	c.refused(wire.NotFound, lookupOf("f"))
}

func TestARepeatedSaveSaysWhatItMade(t *testing.T) {
	c := newGrid(t).root
	file := c.create("f", 0o644).Attr.Ref()
	save := c.request(c.appendOf(file, nil, "mine"))
	for range 2 {
		if reply, err := c.send(save); err != nil || reply.Made != nil {
			t.Fatalf("the newest save is answered with %v, %v", reply, err)
		}
	}
	rival := c.connect(auth.RoleAdmin, "rival")
	rival.ok(rival.appendOf(rival.ref("f"), nil, " and more"))
	for _, size := range []uint64{13, 0} {
		reply, err := c.send(save)
		if err != nil || reply.Attr.Size != size || !reply.Made.EqualVT(&wire.Made{Generation: 1, Size: 4}) {
			t.Fatalf("with %d bytes in the file, an earlier save is answered with %v, %v", size, reply, err)
		}
		if size > 0 {
			rival.ok(rival.removeOf("f", false))
			rival.reclaimAll()
		}
	}
}

func TestOutcomesOfTheFirstVersionAreRead(t *testing.T) {
	old := codec.NewWriter(0).Uint(7).Uint32(0).Uint32(uint32(showAttr)).Uint32(uint32(mayRead)).Ino(9).Uint(8).Uint32(0).Uint32(0)
	got, err := decodeOutcomes(old)
	if want := []outcome{{id: 7, show: showAttr, rights: mayRead, ino: 9}, {id: 8}}; err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the bucket reads as %v, %v", got, err)
	}
	_, err = decodeOutcomes([]byte{bucketVersion + 1})
	failsWith(t, err, wire.Damaged)
}

func TestALateFirstAttemptFailsAsItsRetryDid(t *testing.T) {
	c := newGrid(t).root
	first := c.request(c.removeOf("f", false))
	retry := first.CloneVT()
	retry.Retry = true
	_, err := c.send(retry)
	failsWith(t, err, wire.NotFound)

	c.connect(auth.RoleAdmin, "other").create("f", 0o644)
	_, err = c.send(first)
	failsWith(t, err, wire.NotFound)
	c.stat("f")
}

func TestAChangeBelowTheFloorIsRefused(t *testing.T) {
	c := newGrid(t).root
	late := c.request(c.createOf("late", 0o644))
	c.create("later", 0o644)
	_, err := c.send(late)
	failsWith(t, err, wire.Invalid)
}

func TestASaveThatNeedsCopiesMayComeAgain(t *testing.T) {
	c := newGrid(t).root
	save := c.appendOf(c.create("f", 0o644).Attr.Ref(), nil, "x")
	req := c.request(save)
	req.Retry, save.Uploads[0].Inline = true, nil
	_, err := c.send(req)
	failsWith(t, err, wire.NeedsCopy)
	save.Uploads[0].Inline = []byte("x")
	_, err = c.send(req)
	c.must(err)
}

// Its client sends the save again under a new id, so the old one must be over for good.
func TestALateFirstAttemptFailsAsItsRetryDidForWantOfCopies(t *testing.T) {
	for name, hinder := range map[string]func(*grid, *wire.Upload){
		"no room in the journal": func(g *grid, _ *wire.Upload) { g.env.NoInline = true },
		"late receipts":          func(_ *grid, u *wire.Upload) { u.Inline, u.ReceiptsFollow = nil, true },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t)
			c := g.root
			first := c.request(c.appendOf(c.create("f", 0o644).Attr.Ref(), nil, "x"))
			retry := first.CloneVT()
			retry.Retry = true
			hinder(g, retry.GetSave().Uploads[0])
			_, err := c.send(retry)
			failsWith(t, err, wire.NeedsCopy)

			g.env.NoInline = false
			_, err = c.send(first)
			failsWith(t, err, wire.NeedsCopy)
		})
	}
}

func TestOutcomesAreBounded(t *testing.T) {
	c := newGrid(t).root
	touch := &wire.SetAttr{File: c.ref("")}
	for range 4 * outcomeBuckets {
		c.ok(touch)
	}
	c.each(outcomeTable, func(_, value []byte) {
		if outcomes, _ := decodeOutcomes(value); len(outcomes) != 1 {
			t.Fatalf("a bucket keeps %v, although the low-water mark has passed all but one", outcomes)
		}
	})

	req := c.request(touch)
	for range bucketLimit {
		_, err := c.send(req)
		c.must(err)
		req.Id += outcomeBuckets
	}
	_, err := c.send(req)
	failsWith(t, err, wire.OverLimit)
}

func TestInodeNumbersAreNeverReused(t *testing.T) {
	c := newGrid(t).root
	reuse := c.createOf("g", 0o644)
	reuse.Ino = c.create("f", 0o644).Attr.Ino
	c.refused(wire.Invalid, reuse)
	c.ok(c.removeOf("f", false))
	c.reclaimAll()
	c.refused(wire.Invalid, reuse)

	c.update(func(tx kv.Txn) error { SkipNumbers(tx, 0); return nil })
	equal(t, "the next session", c.connect(auth.RoleAdmin, "admin").session, c.session+sessionSkip+1)
}

func TestAnEndedSessionLosesItsLocksAndCannotSave(t *testing.T) {
	g := newGrid(t)
	holder, other := g.connect(auth.RoleAdmin, "admin"), g.root
	var take *wire.SetLock
	for i := range 2000 {
		file := holder.create(string(numbered(i)), 0o644).Attr.Ref()
		take = &wire.SetLock{File: file, Lock: &wire.Lock{Kind: wire.Lock_EXCLUSIVE, End: 9, Pid: 7}}
		holder.ok(take)
	}
	other.refused(wire.Locked, take)
	equal(t, "the holder's pid", other.ok(&wire.TestLock{File: take.File, Lock: take.Lock}).Lock.GetPid(), 7)

	holder.ok(&wire.CloseSession{})
	holder.refused(wire.SessionExpired, holder.appendOf(take.File, holder.grant, "x"))
	holder.refused(wire.SessionExpired, &wire.KeepAlive{})
	other.refused(wire.Locked, take) // one step is bounded, and has not got this far
	g.expire(holder)
	holder.ok(&wire.CloseSession{})
	other.ok(take)
	Sessions(g.keys, func(id uint64, _ SessionState) bool { equal(t, "the session left", id, other.session); return true })
}

func TestAUserOfAForsakenHistoryIsNotNumberedAgain(t *testing.T) {
	add := func(g *grid, name string) *wire.User {
		return g.root.ok(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: name}}}).Account.Users[0]
	}
	lost, kept := newGrid(t), newGrid(t)
	bob := add(lost, "bob")
	kept.update(func(tx kv.Txn) error { return RecoverFromForce(tx, 1, 0) })
	kept.root = kept.connect(auth.RoleAdmin, "admin")
	if carl := add(kept, "carl"); carl.Uid == bob.Uid || carl.Gid == bob.Gid {
		t.Errorf("%v has the numbers of %v", carl, bob)
	}
}

func TestTwoRestoresOfOneBackupNumberApart(t *testing.T) {
	first, second := newGrid(t), newGrid(t)
	first.update(func(tx kv.Txn) error { SkipNumbers(tx, time.Hour); return nil })
	second.update(func(tx kv.Txn) error { SkipNumbers(tx, time.Hour+time.Minute); return nil })
	later := second.connect(auth.RoleAdmin, "admin").session
	for range 500 {
		if first.connect(auth.RoleAdmin, "admin").session >= later {
			t.Fatal("both gave out session", later)
		}
	}
}

func TestX800TwoPromotionsOfOneStateNumberApart(t *testing.T) {
	next := func(promotions, second uint64) uint64 {
		g := newGrid(t)
		g.update(func(tx kv.Txn) error { return RecoverFromForce(tx, promotions, second*wire.ForcedEpochs) })
		return g.connect(auth.RoleAdmin, "admin").session
	}
	const now = 1_800_000_000
	if first, second := next(1, now), next(1, now+10); second < first+10*sessionsPerSecond {
		t.Errorf("one that has forgotten the other goes on from session %d, and that from %d", second, first)
	}
	if first, second := next(1, forceSpread-1), next(2, forceSpread); second < first+sessionSkip {
		t.Errorf("one that knows of the other goes on from session %d, and that from %d", second, first)
	}
}

func TestAGenerationOfAForsakenHistoryIsNotNumberedAgain(t *testing.T) {
	lost, kept := newGrid(t), newGrid(t)
	save := func(c *client, path string) uint64 { return c.ok(c.appendOf(c.ref(path), nil, "more")).Attr.Generation }
	lost.root.create("f", typeFile|0o644)
	kept.root.create("f", typeFile|0o644)
	kept.update(func(tx kv.Txn) error { return RecoverFromForce(tx, 1, 0) })
	kept.root = kept.connect(auth.RoleAdmin, "admin")
	first := save(kept.root, "f")
	if forsaken := save(lost.root, "f"); first < forsaken+1<<32 {
		t.Errorf("generation %d is within reach of the other history, which is at %d", first, forsaken)
	}
	equal(t, "the generation after that", save(kept.root, "f"), first+1)

	later := kept.connect(auth.RoleAdmin, "admin")
	later.create("new", typeFile|0o644)
	equal(t, "a new file's generation", save(later, "new"), 1)
}

func TestASessionsNumberIsOfNoUseWithoutItsSecret(t *testing.T) {
	g := newGrid(t)
	first, second := g.connect(auth.RoleAdmin, "shared"), g.connect(auth.RoleAdmin, "shared")
	second.session = first.session
	for _, op := range []any{&wire.KeepAlive{}, &wire.TakeInodes{}, &wire.CloseSession{}, &wire.Create{Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte("f")}} {
		second.refused(wire.Unauthorized, op)
	}
}

func TestSessionsOutlastTheTopHalfOfAnInodeNumber(t *testing.T) {
	g := newGrid(t)
	g.update(func(tx kv.Txn) error { storeNumber(tx, []byte{counterTable}, 1<<31-2); return nil })
	seen := map[uint64]bool{}
	for range 4 {
		c := g.connect(auth.RoleAdmin, "admin")
		for _, ino := range []uint64{wire.FirstIno(c.session), wire.FirstIno(c.session) + wire.RangeSize - 1} {
			if seen[ino] || ino>>32 == 0 || ino>>63 != 0 || wire.RangeOf(ino) != c.session {
				t.Errorf("session %d numbers inode %#x", c.session, ino)
			}
			seen[ino] = true
			c.ok(&wire.Create{Dir: &wire.Ref{Ino: wire.RootIno}, Name: fmt.Append(nil, ino), Ino: ino})
		}
		c.refused(wire.Unauthorized, &wire.Create{Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte("beyond"), Ino: wire.FirstIno(c.session) + wire.RangeSize})
	}
}

func TestAFurtherRangeOfInodesIsAsMuchTheSessionsAsItsFirst(t *testing.T) {
	g := newGrid(t)
	taker, other := g.connect(auth.RoleAdmin, "admin"), g.connect(auth.RoleAdmin, "admin")
	create := &wire.Create{Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte("f"), Ino: wire.FirstIno(taker.ok(&wire.TakeInodes{}).InodeRange)}
	other.refused(wire.Unauthorized, create)
	taker.ok(create)
	taker.ok(&wire.GetAttr{File: &wire.Ref{Ino: create.Ino}})
	other.refused(wire.Unauthorized, &wire.GetAttr{File: &wire.Ref{Ino: create.Ino}})

	taker.ok(&wire.Remove{Dir: &wire.Ref{Ino: wire.RootIno}, Name: create.Name})
	g.reclaimAll()
	taker.refused(wire.Invalid, create)
}

func TestASessionOutlivesItsLocks(t *testing.T) {
	g := newGrid(t)
	holder, other := g.connect(auth.RoleAdmin, "admin"), g.root
	var take *wire.SetLock
	for i := range 2000 {
		file := holder.create(string(numbered(i)), 0o644).Attr.Ref()
		take = &wire.SetLock{File: file, Lock: &wire.Lock{Kind: wire.Lock_EXCLUSIVE, End: 9}}
		holder.ok(take)
	}
	want := func(req *wire.Request, epoch uint64, want error) {
		t.Helper()
		req.LockEpoch = epoch
		if reply, err := holder.send(req); !errors.Is(err, want) || reply.LockEpoch != 1 {
			t.Fatalf("%v: got %v in lock epoch %d, want %v", req, err, reply.LockEpoch, want)
		}
	}
	done := holder.request(holder.appendOf(take.File, nil, "in time"))
	_, err := holder.send(done)
	g.must(err)

	expire := func(tx kv.Txn) (bool, error) { return ExpireLocks(tx, holder.session) }
	g.update(func(tx kv.Txn) error { _, err := expire(tx); return err })
	other.refused(wire.Locked, take) // one step is bounded, and has not got this far
	want(done, 0, nil)
	want(holder.request(holder.appendOf(take.File, nil, "late")), 0, wire.LocksExpired)
	want(holder.request(&wire.KeepAlive{}), 0, nil)
	want(holder.request(holder.createOf("unrelated", 0o644)), 1, nil)
	want(holder.request(take), 1, wire.LocksExpired) // it would be released with the rest

	g.finish(expire)
	equal(t, "the file's size", other.stat(string(numbered(1999))).Size, 7)
	if held := other.ok(&wire.TestLock{File: take.File, Lock: take.Lock}).Lock; held != nil {
		t.Fatalf("%v is still held", held)
	}
	want(holder.request(take), 1, nil)
	other.refused(wire.Locked, take)
}

// The record that opens a forced epoch must fit in a message, or nobody could ever join the promoted server.
func TestX120AForcedPromotionEndsAnyNumberOfSessionsInASmallRecord(t *testing.T) {
	g := newGrid(t)
	var last *client
	for range 2000 {
		last = g.connect(auth.RoleAdmin, "admin")
	}
	draft := kv.NewDraft(g.keys)
	last.must(RecoverFromForce(draft, 1, 0))
	if size := len(draft.Changes()); size > 1000 {
		t.Errorf("the record has %d bytes", size)
	}

	g.update(func(tx kv.Txn) error { return RecoverFromForce(tx, 1, 0) })
	later := g.connect(auth.RoleAdmin, "admin")
	g.root.refused(wire.SessionExpired, &wire.KeepAlive{})
	last.refused(wire.SessionExpired, &wire.KeepAlive{})
	later.ok(&wire.KeepAlive{})
	Sessions(g.keys, func(id uint64, state SessionState) bool {
		equal(t, "whether it is to be cleared away", state == SessionEnded, id != later.session)
		return true
	})
}
