package store

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const long = 12<<20 + 123 // enough to earn lanes

// A tap counts what one of a store's connections carries.
type tap struct {
	net.Conn
	in, out atomic.Int64
	fault   atomic.Pointer[func()] // runs once, when bytes of a part next arrive
	deaf    atomic.Bool
}

func (c *tap) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if n > 1<<10 {
			if fault := c.fault.Swap(nil); fault != nil {
				(*fault)()
			}
		}
		if err != nil || !c.deaf.Load() {
			c.in.Add(int64(n))
			return n, err
		}
	}
}

func (c *tap) Write(p []byte) (int, error) {
	c.out.Add(int64(len(p)))
	return c.Conn.Write(p)
}

type taps struct {
	mu  sync.Mutex
	all []*tap
}

// tap restarts a store, and watches its connections from then on.
func (n *node) tap() *taps {
	ts := new(taps)
	n.stop()
	n.wrap = func(c net.Conn) net.Conn {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		ts.all = append(ts.all, &tap{Conn: c})
		return ts.all[len(ts.all)-1]
	}
	n.start()
	return ts
}

// carrying returns the connections over which a part or more has gone, one way, since the last call.
func (ts *taps) carrying(way func(*tap) *atomic.Int64) []*tap {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(ts.all), func(c *tap) bool { return way(c).Swap(0) < storeclient.PartSize })
}

func inward(c *tap) *atomic.Int64  { return &c.in }
func outward(c *tap) *atomic.Int64 { return &c.out }

func newRigWithLanes(t *testing.T) (r *rig, first, second *taps) {
	r = newRig(t, 0, 1)
	r.retired = true
	r.check(r.user.Cred.Gate().Retire())
	second, first = r.nodes[1].tap(), r.nodes[0].tap()
	return r, first, second
}

// earnLanes saves until a blob reaches a store over several connections, and returns those.
func (r *rig) earnLanes(at *taps) (lanes []*tap) {
	r.eventually("a blob travels on lanes", func() bool {
		at.carrying(inward)
		u := r.save(random(long))
		lanes = at.carrying(inward)
		r.expectCopies(u, random(long), 0, 1)
		return len(lanes) > 1
	})
	return lanes
}

func TestABlobTakesLanesOnBothHopsAndCrossesOnce(t *testing.T) {
	r, first, second := newRigWithLanes(t)
	r.earnLanes(first)
	r.earnLanes(second)
	r.eventually("a save that needs no retry", func() bool {
		r.crossed.Store(0)
		r.save(random(long))
		return r.crossed.Load() == long
	})
}

func TestALoneWritersShortBlobsKeepToOneConnection(t *testing.T) {
	r, first, second := newRigWithLanes(t)
	r.earnLanes(first)
	r.earnLanes(second)
	r.eventually("three saves on one connection for each hop", func() bool { // a retry may take another
		first.carrying(inward)
		second.carrying(inward)
		for range 3 {
			r.save(random(3 << 20))
		}
		return len(first.carrying(inward)) == 1 && len(second.carrying(inward)) == 1
	})
}

func TestReadsTakeLanes(t *testing.T) {
	r, first, _ := newRigWithLanes(t)
	data := random(long)
	blob := blobIn(r.save(data).Receipts[0])
	r.client = r.newClient(r.user, time.Minute) // which has earned none by uploading
	r.eventually("reads travel on lanes", func() bool {
		first.carrying(outward)
		for range 3 {
			r.expectBytes(blob, data)
		}
		return len(first.carrying(outward)) > 1
	})
}

func TestAnUploadKeepsToOneConnectionUntilProtocol7IsRetired(t *testing.T) {
	r := newRig(t, 0, 1)
	first := r.nodes[0].tap()
	for range 3 {
		r.eventually("a save on one connection", func() bool { // a retry may take another
			first.carrying(inward)
			r.save(random(long))
			return len(first.carrying(inward)) == 1
		})
	}
}

func TestALaneThatFailsInMidUploadCostsOnlyTime(t *testing.T) {
	for name, fault := range map[string]func(*tap){
		"it is cut":       func(c *tap) { _ = c.Close() },
		"it falls silent": func(c *tap) { c.deaf.Store(true) },
	} {
		for hop, hopName := range []string{"first", "second"} {
			t.Run(name+" on the "+hopName+" hop", func(t *testing.T) {
				r, first, second := newRigWithLanes(t)
				lanes := r.earnLanes([]*taps{first, second}[hop])
				lane, data := lanes[len(lanes)-1], random(long+1)
				lane.fault.Store(new(func() { fault(lane) }))
				r.eventually("an upload meets the fault", func() bool {
					u := r.save(data)
					met := lane.fault.Load() == nil
					r.expectCopies(u, data, 0, 1)
					return met
				})
			})
		}
	}
}

func TestAStoreTakesLanesInTheOrderThatTheUploadGives(t *testing.T) {
	r := newRig(t, 0, 0)
	r.nodes[0].timeout = 5 * time.Second
	r.nodes[0].powerCycle()
	r.grid.Issue(auth.RoleUser, "eve")
	own, other, eve := r.raw(0), r.raw(0), wire.NewStoreClient(r.connect(r.grid.Dialer("eve"), 0))
	data := random(large)
	start := &wire.UploadPart{Data: data[:large/2]}
	end := &wire.UploadPart{Data: data[large/2:], Last: true, Size: large, Checksum: wire.Checksum(0, data), Lane: 1} // which is not to be passed on

	// Lane 1 has the end, and lane 2 the start.
	upload := func(lanes wire.StoreClient, ticket uint64, order ...uint32) (reply *wire.UploadReply, err error) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for i, part := range []*wire.UploadPart{end, start} {
			lane, err := lanes.Lane(ctx)
			r.check(err)
			_, _ = lane.Send(&wire.UploadPart{Lane: uint32(i + 1), Ticket: ticket}), lane.Send(part) // the upload's reply has the reason for any failure
			r.check(lane.CloseSend())
		}
		stream, err := own.Upload(ctx)
		r.check(err)
		header := &wire.UploadHeader{Grant: r.grant(nil), Ino: ino, Blob: &wire.BlobID{Session: session}, Ticket: ticket, Forward: new(uint32(1))}
		_ = stream.Send(&wire.UploadPart{Header: header})
		for _, lane := range order {
			_ = stream.Send(&wire.UploadPart{Lane: lane})
		}
		for err == nil && reply.GetReceipt() == nil {
			reply, err = stream.Recv()
		}
		return reply, err
	}

	reply, err := upload(other, 1, 2, 1)
	r.check(err)
	r.check(reply.Forwarded.GetFailure().Err())
	r.expectCopies(&wire.Upload{Receipts: []*wire.Receipt{reply.Receipt, reply.Forwarded.Receipt}}, data, 0, 1)
	_, err = upload(other, 2, 1, 2)
	r.expectError("the wrong order", err, wire.Damaged)
	_, err = upload(other, 3, 2, 2, 1)
	r.expectError("a part taken twice", err, wire.Invalid)
	_, err = upload(other, 4, wire.MaxLanes+1)
	r.expectError("a lane beyond the last", err, wire.Invalid)
	_, err = upload(other, 0, 2, 1)
	r.expectError("no ticket", err, wire.Invalid)
	_, err = upload(eve, 5, 2, 1)
	r.expectError("someone else's lanes", err, wire.Unreachable)
}
