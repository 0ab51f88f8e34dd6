package namespace

import (
	"bytes"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A casting is a race in which Ada fills /p/a/job, which she may write as a member of a group, and holds.
type casting struct {
	*race
	files    int
	answered bool
	aside    uint64 // a directory that is not above it
}

func newCasting(t *testing.T, answered bool) *casting {
	c := &casting{race: newRace(t), answered: answered}
	c.written = kv.NewWritten(20)
	c.root.ok(&wire.AccountChange{Op: &wire.AccountChange_AddGroup_{AddGroup: &wire.AccountChange_AddGroup{Name: "job", Gid: 3000}}})
	c.setMember(true)
	c.project("p", 1<<30, 1000)
	c.keepVersions("p", time.Hour)
	c.root.create("p/a", typeDir|0o777)
	c.aside = c.root.create("p/b", typeDir|0o777).Attr.Ino
	c.root.as(0, 3000).create("p/a/job", typeDir|0o775)
	c.dir = c.ref("p/a/job")
	c.root.snap("first")
	if answered {
		c.update(func(tx kv.Txn) error {
			env := Env{Env: c.env, Peer: c.peer, leases: leaseFacts{inUse: true, offered: []uint64{c.dir.Ino}}}
			env.Committed.Epoch = 1
			return propose(tx, env, c.request(&wire.Create{Dir: c.dir, Name: []byte("first"), Mode: 0o644, Exclusive: true, Hold: true})).Reply.Failure.Err()
		})
	}
	if stood, err := c.finish(c.start(c.nextSave())); !stood || err != nil {
		t.Fatalf("the first save stood: %v; it gave %v", stood, err)
	}
	return c
}

func (c *casting) setMember(is bool) {
	c.root.ok(&wire.AccountChange{Op: &wire.AccountChange_Membership_{Membership: &wire.AccountChange_Membership{User: "ada", Group: "job", Remove: !is}}})
}

func (c *casting) nextSave() *wire.Request {
	c.files++
	req := c.createAndSave(c.files)
	op := req.GetCreate()
	op.Mode, op.Exclusive, op.Answered, op.Save.Brief, req.LowWater = typeFile|0o644, true, c.answered, true, 0
	req.Followed = [][]uint64{nil, {c.dir.Ino, wire.RootIno}, {c.aside}}[c.files%3]
	return req
}

// meanwhile gives a record to whatever do writes.
func (c *casting) meanwhile(do func(*casting)) {
	before := c.keys.Clone()
	do(c)
	c.record++
	for _, pair := range [][2]*kv.Memory{{before, c.keys}, {c.keys, before}} {
		pair[0].Scan([]byte(kv.FirstKey), []byte(kv.EndOfKeys), func(key, value []byte) bool {
			if other, ok := pair[1].Get(key); !ok || !bytes.Equal(value, other) {
				c.written.Note(key, c.record)
			}
			return true
		})
	}
}

// Each save is held to a run in its turn, which has no mould.
func TestAMouldEndsWithAnythingThatItRestsOn(t *testing.T) {
	asHolder := func(c *casting) *client { // others must wait for a hold to end
		if c.answered {
			c.root.ok(&wire.EndHold{Dir: c.root.ref("p/a/job")})
		}
		return c.root
	}
	for name, change := range map[string]func(*casting){
		"its mode":     func(c *casting) { asHolder(c).ok(c.root.chmodOf("p/a/job", 0o755)) },
		"setgid":       func(c *casting) { asHolder(c).ok(c.root.chmodOf("p/a/job", 0o2775)) },
		"a move above": func(c *casting) { c.root.ok(c.root.renameOf("p/a", "p/b/a")) },
		"a snapshot":   func(c *casting) { c.root.snap("second") },
		"a group":      func(c *casting) { c.setMember(false) },
		"a revocation": func(c *casting) {
			c.root.ok(&wire.AccountChange{Op: &wire.AccountChange_RemoveUser{RemoveUser: "ada"}})
		},
		"its session": func(c *casting) { c.expire(c.client) },
		"its locks": func(c *casting) {
			c.ok(&wire.SetLock{File: c.ref("secret"), Lock: &wire.Lock{Kind: wire.Lock_EXCLUSIVE, Flock: true}})
			c.grid.finish(func(tx kv.Txn) (bool, error) { return ExpireLocks(tx, c.session) })
		},
		"a restore": func(c *casting) { c.update(func(tx kv.Txn) error { SkipNumbers(tx, time.Hour); return nil }) },
		"a store restarts": func(c *casting) {
			c.update(func(tx kv.Txn) error {
				_, err := catalog.Register(tx, "north", 0, &wire.RegisterStore{Boot: 2, Address: "north:1"})
				return err
			})
		},
	} {
		for _, answered := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				c := newCasting(t, answered)
				early := c.start(c.nextSave())
				c.meanwhile(change)
				if stood, _ := c.finish(early); stood {
					t.Error("a save that was run before the change stood")
				}
				for range 3 {
					if stood, err := c.finish(c.start(c.nextSave())); stood != (err == nil) {
						t.Errorf("a later save stood: %v; it gave %v", stood, err)
					}
				}
			})
		}
	}
}

func TestAMouldServesOnlyThoseWhoAskAlike(t *testing.T) {
	for name, alter := range map[string]func(*casting, *wire.Request){
		"another secret":     func(_ *casting, req *wire.Request) { req.Secret++ },
		"another signature":  func(c *casting, req *wire.Request) { req.GetCreate().Dir = &wire.Ref{Ino: c.dir.Ino, Signature: 1} },
		"a snapshot":         func(c *casting, req *wire.Request) { req.GetCreate().Dir.Snapshot = 1 },
		"another credential": func(c *casting, _ *wire.Request) { c.peer = auth.Identity{Role: auth.RoleUser, Name: "mallory"} },
		"other seal keys": func(c *casting, req *wire.Request) {
			c.env.Seal, req.GetCreate().Save = auth.NewSeal([]byte("other")), nil
		},
		"another lock epoch": func(_ *casting, req *wire.Request) { req.LockEpoch++ },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCasting(t, false)
			req := c.nextSave()
			alter(c, req)
			if stood, err := c.finish(c.start(req)); stood || err == nil {
				t.Errorf("the save stood: %v; it gave %v", stood, err)
			}
		})
	}
	c := newCasting(t, false)
	req := c.nextSave()
	req.Caller = &wire.Caller{Gid: 3000}
	a := c.start(req)
	if stood, err := c.finish(a); !stood || err != nil || a.proposal.Reply.Attr.Gid != 3000 {
		t.Errorf("with another group first, the save stood: %v; it gave %v", stood, a.proposal.Reply)
	}
}

func TestOnlyAnAnsweredSaveIsCastOnItsHoldsTerms(t *testing.T) {
	c := newCasting(t, true)
	c.meanwhile(func(c *casting) { c.setMember(false) })
	for range 2 {
		for _, c.answered = range []bool{true, false} {
			if stood, err := c.finish(c.start(c.nextSave())); stood != c.answered || (err == nil) != c.answered {
				t.Errorf("answered: %v; stood: %v; it gave %v", c.answered, stood, err)
			}
		}
	}
}

func TestACastIsHeldToItsQuotaAndItsMark(t *testing.T) {
	c := newCasting(t, true)
	late, raising := c.nextSave(), c.nextSave()
	raising.LowWater = raising.Id
	first, second := c.start(raising), c.start(late)
	_, err := c.finish(first)
	c.must(err)
	if stood, err := c.finish(second); second.speculation == nil || stood || wire.KindOf(err) != wire.Invalid {
		t.Errorf("a save below the mark stood: %v; it gave %v", stood, err)
	}
	var runners []*runner
	for range 1000 {
		req := c.nextSave()
		req.LowWater = raising.Id
		runners = append(runners, c.start(req))
	}
	refused := 0
	for _, a := range runners {
		if stood, err := c.finish(a); !stood && wire.KindOf(err) == wire.OverQuota {
			refused++
		} else if !stood || refused > 0 {
			t.Fatalf("after %d refusals, a save stood: %v; it gave %v", refused, stood, err)
		}
	}
	if refused == 0 {
		t.Error("the project has more files than it may")
	}
}

type tablesRead struct {
	kv.Reader
	firstBytes []byte
}

func (r *tablesRead) Get(key []byte) ([]byte, bool) {
	r.firstBytes = append(r.firstBytes, key[0])
	return r.Reader.Get(key)
}

func TestACastReadsNothingOfItsCallerOrDirectoryOrStores(t *testing.T) {
	c := newCasting(t, true)
	for name, req := range map[string]*wire.Request{
		"stored":      c.nextSave(),
		"inline":      c.request(&wire.Create{Dir: c.dir, Name: []byte("a"), Mode: typeFile, Exclusive: true, Answered: true, Save: c.appendOf(nil, nil, "text")}),
		"no contents": c.request(&wire.Create{Dir: c.dir, Name: []byte("b"), Mode: typeFile, Exclusive: true, Answered: true}),
	} {
		read, env := &tablesRead{Reader: c.keys}, Env{Env: c.env, Peer: c.peer}
		env.Record, req.Followed = c.record+1, []uint64{c.dir.Ino}
		if save := req.GetCreate().Save; save != nil {
			save.Brief = true
		}
		ran := kv.Speculate(read, c.record, &c.written.Findings, func(tx kv.Txn) bool { return Propose(tx, env, req).Reply.Failure == nil })
		if ran == nil || bytes.ContainsAny(read.firstBytes, "asegS~qf") || bytes.Count(read.firstBytes, []byte{inodeTable}) > 3 {
			t.Errorf("%s: it ran: %v; it read from the tables %q", name, ran != nil, read.firstBytes)
		}
	}
}
