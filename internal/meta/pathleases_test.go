package meta

import (
	"log/slog"
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/gridclock"
	"github.com/twinfs/twinfs/internal/cluster/replica"
	"github.com/twinfs/twinfs/internal/cluster/roster/seat"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/ledger"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A record that the server found in its journal as it started recalls nothing when it is committed.
func TestARestartedFollowerLeasesNothingUntilItsJournalIsCommitted(t *testing.T) {
	l, err := ledger.Open(vfs.NewMem(), "ledger", ledger.Options{CacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	grid := testgrid.New(t)
	holder, err := seat.Take(grid.Grid, grid.Metas()[0].Name, config.RoleMeta, vfs.Default, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer holder.Close()
	s := &server{wall: time.Now, clocks: new(gridclock.Asker), ledger: l, holder: holder}
	s.standing.Store(&standing{Standing: replica.Standing{Role: wire.Standing_FOLLOWER, Until: math.MaxInt64}})
	admin := auth.Identity{Role: auth.RoleAdmin, Name: "admin"}
	var seq uint64
	change := func(req *wire.Request) *wire.Reply {
		view := l.View(ledger.Latest)
		defer view.Close()
		tx := kv.NewDraft(view)
		namespace.Format(tx, 1, namespace.OpenRoot)
		seq++
		req.Id = seq
		reply := namespace.Change(tx, s.env(admin, wire.BothSites), req)
		if err := reply.Failure.Err(); err != nil {
			t.Fatal(err)
		}
		l.Append([]*wire.Record{{Epoch: 1, Seq: seq, Changes: tx.Changes()}})
		return reply
	}
	root := &wire.Ref{Ino: wire.RootIno}
	mkdir := func(parent *wire.Ref) *wire.Ref {
		opened := change(&wire.Request{Op: &wire.Request_OpenSession{OpenSession: &wire.OpenSession{}}})
		create := &wire.Create{Dir: parent, Name: []byte("dir"), Mode: syscall.S_IFDIR | 0o777, Ino: wire.FirstIno(opened.Session) + 1}
		return change(&wire.Request{Session: opened.Session, Secret: opened.Secret, Op: &wire.Request_Create{Create: create}}).Attr.Ref()
	}
	leased := func() bool {
		maker := &caller{peer: admin, wake: wait.NewBell()}
		maker.holdPathLeases()
		lookup := &wire.Lookup{Dir: root, Names: [][]byte{[]byte("dir")}, Lease: true}
		s.answerRead(call{Request: &wire.Request{Op: &wire.Request_Lookup{Lookup: lookup}}, from: maker})
		return maker.replies[0].LeaseNanos > 0
	}

	outer := mkdir(root)
	l.Commit(seq)
	mkdir(outer)
	if s.pathLeases = newPathLeases(s.holder.Now(), l); leased() {
		t.Error("it gave a lease that an uncommitted record might end")
	}
	if l.Commit(seq); !leased() {
		t.Error("it gave no lease after the commit")
	}
}
