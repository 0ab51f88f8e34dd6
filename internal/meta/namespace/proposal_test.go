package namespace

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A race runs changes ahead of their turns, and holds each to a run in its turn.
type race struct {
	*saver
	written *kv.Written
	record  uint64 // the last
}

// A runner is a change that has been run ahead.
type runner struct {
	req         *wire.Request
	env         Env
	proposal    Proposal
	speculation *kv.Speculation
}

func newRace(t *testing.T) *race {
	return &race{saver: newSaver(t), written: kv.NewWritten(12), record: 100}
}

func (r *race) start(req *wire.Request) *runner {
	r.env.Now += 1000
	a := &runner{req: req, env: Env{Env: r.env, Peer: r.peer, Early: true}}
	a.env.Record = r.record + 1
	a.speculation = kv.Speculate(r.keys.Clone(), r.record, &r.written.Findings, func(tx kv.Txn) bool {
		a.proposal = Propose(tx, a.env, req)
		return a.proposal.Reply.Failure == nil
	})
	return a
}

// finish gives a change its turn, and reports whether its run ahead could stand.
func (r *race) finish(a *runner) (stood bool, err error) {
	r.Helper()
	r.record++
	a.env.Record = r.record
	inTurn := kv.NewDraft(r.keys)
	want := Propose(inTurn, a.env, a.req)
	var settled kv.Settlement
	stood = a.speculation != nil && settled.Settle(a.speculation, r.keys, r.record, r.written)
	if stood && (!bytes.Equal(settled.Sorted(), inTurn.Sorted()) || !a.proposal.Equal(&want)) {
		r.Fatalf("%v\nahead of its turn gives %v\n%q\nand in its turn %v\n%q", a.req, a.proposal, settled.Sorted(), want, inTurn.Sorted())
	}
	for key := range inTurn.Writes {
		r.written.Note(key, r.record)
	}
	r.must(r.keys.Apply(inTurn.Changes()))
	return stood, want.Reply.Failure.Err()
}

func (r *race) createInline(name []byte) *wire.Request {
	return r.request(&wire.Create{Dir: r.dir, Name: name, Mode: 0o644, Exclusive: true, Save: r.appendOf(nil, nil, "text")})
}

func TestOneUsersSavesInOneDirectoryDoNotConflict(t *testing.T) {
	r := newRace(t)
	r.keepVersions("private", time.Hour)
	var runners []*runner
	for i := range 300 { // which is more than a session has buckets
		req := r.createAndSave(i)
		if i%2 == 0 {
			req = r.createInline(numbered(i))
		}
		runners = append(runners, r.start(req))
	}
	r.written = kv.NewWritten(20)
	for i, a := range runners {
		if stood, err := r.finish(a); !stood || err != nil {
			t.Fatalf("save %d had to be run again, and gave %v", i, err)
		}
	}
}

func TestWhatADifferenceRefusesIsRunAgain(t *testing.T) {
	for name, c := range map[string]struct {
		first func(r *race, second *wire.Request) *wire.Request
		want  error
	}{
		"a copy of itself": {func(_ *race, second *wire.Request) *wire.Request { return second }, nil},
		"the same name":    {func(r *race, _ *wire.Request) *wire.Request { return r.createInline([]byte("b")) }, wire.Exists},
		"the last file of a quota": {func(r *race, _ *wire.Request) *wire.Request {
			limit := r.root.projectOf("private")
			limit.MaxFiles = new(int64(r.count(inodeTable)))
			r.root.ok(limit)
			for i := 0; ; i++ {
				if _, err := r.send(r.createInline(numbered(i))); err != nil {
					r.ok(&wire.Remove{Dir: r.dir, Name: numbered(0)})
					return r.createInline([]byte("a"))
				}
			}
		}, wire.OverQuota},
		"its withdrawal": {func(_ *race, second *wire.Request) *wire.Request { return wire.InPlaceOf(second) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRace(t)
			req := r.createInline([]byte("b"))
			req.Id += 1000
			first := r.start(c.first(r, req))
			second := r.start(req)
			_, err := r.finish(first)
			r.must(err)
			stood, err := r.finish(second)
			if second.speculation == nil || stood || (err == nil) != (c.want == nil) || err != nil && wire.KindOf(err) != c.want {
				t.Errorf("run ahead: %v; stood: %v; gave %v, want %v", second.speculation != nil, stood, err, c.want)
			}
		})
	}
}

func TestARunAheadThatStandsIsTheRunInTurn(t *testing.T) {
	stood := map[string]int{}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random := newRace(t), rand.New(rand.NewPCG(seed, 0))
			switch seed % 4 {
			case 1:
				r.keepVersions("private", time.Hour)
			case 2:
				limit := r.root.projectOf("private")
				limit.MaxFiles, limit.SoftFiles, limit.MaxBytes = new(int64(25)), new(int64(15)), new(int64(30_000))
				r.root.ok(limit)
			case 3:
				r.env.Sites, r.env.Parted = wire.SiteSet(0), 50
			}
			sessions := []*client{r.client, r.connect(auth.RoleUser, "ada")}
			dirs, files := []*wire.Ref{r.dir}, []*wire.Ref{r.dir}
			var running []*runner
			for i := range 600 {
				r.client, r.dir = sessions[random.IntN(2)], dirs[random.IntN(min(len(dirs), 3))]
				req := r.anyChange(random, i, files[len(files)-1-random.IntN(min(len(files), 6))])
				req.LowWater -= min(req.LowWater, uint64(random.IntN(3)*20+40))
				running = append(running, r.start(req))
				for len(running) > random.IntN(12) {
					next := random.IntN(min(len(running), 2))
					a := running[next]
					running[next], running = running[0], running[1:]
					ok, err := r.finish(a)
					if ok {
						stood[fmt.Sprintf("%T", a.req.Op)]++
					}
					if made := a.proposal.Reply.Attr; err == nil && a.proposal.Reply.Created && made.Mode&typeMask == typeDir {
						dirs = append(dirs, made.Ref())
					} else if err == nil && made != nil {
						files = append(files, made.Ref())
					}
				}
			}
		})
	}
	if len(stood) < 7 || stood["*wire.Request_Create"] < 300 || stood["*wire.Request_Save"] < 20 {
		t.Errorf("too few runs stood to show anything: %v", stood)
	}
}

func (r *race) anyChange(random *rand.Rand, i int, file *wire.Ref) *wire.Request {
	name := func() []byte { return numbered(random.IntN(24)) }
	switch random.IntN(14) {
	case 0:
		req := r.createAndSave(i)
		req.GetCreate().Name, req.GetCreate().Save.Brief = name(), random.IntN(2) == 0
		req.GetCreate().Save.Edits[0].Length >>= 7 * random.IntN(3) // a mostly dead blob, or one that is not used at all
		return req
	case 1, 2:
		req := r.createInline(name())
		req.GetCreate().Replace = wire.Create_Replace(random.IntN(3))
		return req
	case 3:
		return r.request(&wire.Create{Dir: r.dir, Name: name(), Mode: 0o644, Write: true, RangeLease: uint64(i * random.IntN(2))})
	case 4:
		return r.request(&wire.Create{Dir: r.dir, Name: name(), Mode: typeDir | 0o755})
	case 5, 6:
		return r.request(r.appendOf(file, nil, "more"))
	case 7:
		return r.request(&wire.Reserve{Dir: r.dir, Name: name()})
	case 8:
		return r.request(&wire.Rename{FromDir: r.dir, FromName: name(), ToDir: r.dir, ToName: name()})
	case 9:
		return r.request(&wire.Link{File: file, Dir: r.dir, Name: name()})
	case 10:
		return r.request(&wire.SetAttr{File: []*wire.Ref{file, r.dir}[random.IntN(2)], Change: &wire.AttrChange{MtimeNow: true}})
	}
	return r.request(&wire.Remove{Dir: r.dir, Name: name(), Directory: random.IntN(6) == 0})
}
