package store

import (
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/gridclock"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// tellTime runs the one service of a metadata server that has restarted with its time of
// day off by so much. It returns the server's clock.
func (r *rig) tellTime(meta int, off time.Duration) gridclock.Reading {
	node, table := r.grid.Metas()[meta], new(gridclock.Table)
	wall := func() time.Time { return time.Now().Add(off) }
	l, err := transport.Listen(node)
	r.check(err)
	server := transport.NewServer(r.grid.Dialer(node.Name).Cred)
	wire.RegisterClocksServer(server, gridclock.Service{Table: table, Wall: wall})
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(l) })
	r.t.Cleanup(serving.Wait)
	r.t.Cleanup(server.Stop)
	return table.Own(wall)
}

// grantAged returns a grant that was made so long ago by a server whose time of day is its clock's.
func (r *rig) grantAged(on gridclock.Reading, age time.Duration) *wire.Grant {
	made := time.Unix(0, on.Now).Add(-age)
	return r.grant(func(g *wire.Grant) {
		g.Clock, g.Dated, g.Expires = on.Clock, made.Unix(), made.Add(namespace.GrantLifetime).UnixNano()
	})
}

// restartedAlone returns a store that has heard no primary, and a way to read from it.
func restartedAlone(t *testing.T) (r *rig, read func(*wire.Grant) error) {
	r = newRig(t, 0, 1)
	receipt := r.save(random(small)).Receipts[0]
	r.metaDown.Store(true)
	r.nodes[receipt.Copy.Store].powerCycle()
	store := r.raw(int(receipt.Copy.Store))
	return r, func(g *wire.Grant) error {
		stream, err := store.Read(t.Context(), &wire.ReadCopy{Grant: g, Copy: nameIn(receipt), Length: 1})
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}
}

func TestWithoutAPrimaryGrantsEndByTheirOwnClocks(t *testing.T) {
	r, read := restartedAlone(t)
	behind, ahead := r.tellTime(0, -6*time.Hour), r.tellTime(1, 5*time.Hour)
	for _, clock := range []gridclock.Reading{behind, ahead} {
		r.check(read(r.grantAged(clock, 0)))
		r.expectError("an old grant", read(r.grantAged(clock, namespace.GrantLifetime)), wire.Unauthorized)
	}
	dead := gridclock.Reading{Clock: 2, Now: time.Now().UnixNano()}
	r.expectError("a grant on a clock that has died", read(r.grantAged(dead, 0)), wire.Unauthorized)
}

func TestWithNoServerInReachOnlyGrantsDatedJustNowAreHonoured(t *testing.T) {
	r, read := restartedAlone(t)
	clock := gridclock.Reading{Clock: 2, Now: time.Now().UnixNano()}
	r.check(read(r.grantAged(clock, 0)))
	for _, age := range []time.Duration{namespace.GrantLifetime, -time.Hour} {
		r.expectError("a grant that cannot be judged", read(r.grantAged(clock, age)), wire.Unreachable)
	}
}

// An upload that is told Unauthorized gives up, where it should wait for the store to register.
func TestARestartedStoreThatIsAheadDoesNotRefuseAnUploadsGrant(t *testing.T) {
	r, _ := restartedAlone(t)
	upload := r.upload(whole(random(small)))
	upload.Grant = func() *wire.Grant {
		return r.grantAged(gridclock.Reading{Clock: 2, Now: time.Now().UnixNano()}, 6*time.Hour)
	}
	_, err := r.newClient(r.user, 200*time.Millisecond).Upload(t.Context(), upload)
	r.expectError("the upload", err, wire.Unreachable)
}

func TestX210AStoreServesOnlyTheRangesOfAPass(t *testing.T) {
	r := newRig(t, 0, 1)
	receipt, other := r.save(random(small)).Receipts[0], r.save(random(small)).Receipts[0]
	reader := r.grant(func(g *wire.Grant) { g.Ino, g.Read, g.Write, g.Session, g.NeedsPass = ino, true, false, 0, true })
	uploader := r.grant(func(g *wire.Grant) { g.Ino, g.Read, g.NeedsPass = ino, true, true })
	unmarked := r.grant(func(g *wire.Grant) { g.Ino, g.Read, g.Write, g.Session = ino, true, false, 0 })
	pass := r.seal.Pass(ino, receipt.Blob, []uint64{10, 20, 30, 40})
	widened, forged := pass.CloneVT(), other.CloneVT()
	widened.Bounds[1], forged.Blob = 30, receipt.Blob
	for name, test := range map[string]struct {
		grant          *wire.Grant
		pass           *wire.Pass
		offset, length uint64
		allowed        bool
	}{
		"the first range":          {reader, pass, 10, 10, true},
		"part of the second":       {reader, pass, 35, 2, true},
		"its own upload":           {uploader, nil, 0, 50, true},
		"with the receipt":         {reader, &wire.Pass{Receipt: receipt}, 0, 50, true},
		"a byte before":            {reader, pass, 9, 2, false},
		"a byte after":             {reader, pass, 10, 11, false},
		"across the gap":           {reader, pass, 10, 30, false},
		"a length that wraps":      {reader, pass, 11, 1<<64 - 2, false},
		"with no pass":             {reader, nil, 10, 1, false},
		"with no pass demanded":    {unmarked, nil, 10, 1, false},
		"with a widened pass":      {reader, widened, 10, 20, false},
		"with another blob's pass": {reader, r.seal.Pass(ino, other.Blob, pass.Bounds), 10, 1, false},
		"with another file's pass": {reader, r.seal.Pass(ino+1, receipt.Blob, pass.Bounds), 10, 1, false},
		"with another's receipt":   {reader, &wire.Pass{Receipt: other}, 10, 1, false},
		"with a forged receipt":    {reader, &wire.Pass{Receipt: forged}, 10, 1, false},
		"with a pass and no grant": {nil, pass, 10, 1, false},
	} {
		read := &wire.ReadCopy{Grant: test.grant, Pass: test.pass, Copy: nameIn(receipt), Offset: test.offset, Length: test.length}
		stream, err := r.raw(int(receipt.Copy.Store)).Read(t.Context(), read)
		if err == nil {
			_, err = stream.Recv()
		}
		if !test.allowed {
			r.expectError("a read of "+name, err, wire.Unauthorized)
		} else if err != nil {
			t.Errorf("a read of %s gave %v", name, err)
		}
	}
}
