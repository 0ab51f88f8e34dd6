package leases_test

import (
	"reflect"
	"slices"
	"syscall"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The world of TestACacheNeverGivesAnOldAnswer, in which snapshots of one name come and go, and half the reads are of those.
func TestACacheNeverGivesAnOldAnswerAboutASnapshot(t *testing.T) {
	hits := 0
	for seed := range uint64(150) {
		w := newWorld(t, seed)
		top := w.makeProject()
		w.redrawChange = func(req *wire.Request) {
			switch change := (&wire.SnapshotChange{Dir: top, Name: []byte{"ab"[w.IntN(2)]}}); w.IntN(8) {
			case 0, 1:
				change.Action, req.Op = wire.SnapshotChange_CREATE, &wire.Request_SnapshotChange{SnapshotChange: change}
			case 2:
				change.Action, req.Op = wire.SnapshotChange_DELETE, &wire.Request_SnapshotChange{SnapshotChange: change}
			}
		}
		var frozen []*wire.Ref
		w.redrawRead = func(req *wire.Request) {
			switch n := w.IntN(16); {
			case n == 0:
				req.Op = &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: top, Names: [][]byte{[]byte(wire.SnapshotsDir)}}}
			case n < 9 && len(frozen) > 0:
				retarget(req, w.recent(frozen))
			}
			found := namespace.Read(w.keys, w.env, req).Attr
			if req.GetLookup() != nil && found.GetSnapshot() != 0 {
				frozen = append(slices.DeleteFunc(frozen, found.Ref().EqualVT), found.Ref())
			}
		}
		w.onHit = func(req *wire.Request, _ *client) {
			if number := req.Refs()[0].Snapshot; number != 0 && number != wire.SnapshotList {
				hits++
			}
		}
		for range 6000 {
			w.step()
		}
	}
	if t.Logf("%d answers about snapshots came from caches", hits); hits < 2000 {
		t.Error("that is too few to show anything")
	}
}

// makeProject returns a new one, in which the world then works.
func (w *world) makeProject() *wire.Ref {
	do := func(req *wire.Request) {
		w.lastID++
		req.Id, req.Session, req.Secret, req.Caller = w.lastID, w.session, w.secret, new(wire.Caller)
		w.run(&change{req: req, by: w.clients[0], began: w.now})
	}
	w.now += 2 * wire.CacheLease // a new primary waits for the delegations of the last
	do(&wire.Request{Op: &wire.Request_Create{Create: &wire.Create{
		Dir: w.dirs[0], Name: []byte("top"), Ino: wire.FirstIno(w.session) + 1, Mode: syscall.S_IFDIR | 0o777, Exclusive: true,
	}}})
	w.dirs, w.inodes = w.dirs[1:], w.inodes[1:]
	do(&wire.Request{Op: &wire.Request_QuotaChange{QuotaChange: &wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: w.dirs[0]}}})
	return w.dirs[0]
}

// retarget makes a read ask the same of another inode.
func retarget(req *wire.Request, to *wire.Ref) {
	op := reflect.ValueOf(req.Op).Elem().Field(0).Interface().(protoreflect.ProtoMessage).ProtoReflect()
	for _, name := range []protoreflect.Name{"dir", "file"} {
		if field := op.Descriptor().Fields().ByName(name); field != nil {
			op.Set(field, protoreflect.ValueOfMessage(to.ProtoReflect()))
		}
	}
}
