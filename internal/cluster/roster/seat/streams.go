package seat

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/roster"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A lane is a queue of messages for one peer, with a connection of its own. Gossip
// and the journal have one each, so a lease never waits behind records.
type lane chan *wire.PeerMessage

const (
	gossipQueue  = 32
	journalQueue = 4096
	redialPause  = 50 * time.Millisecond
)

// Send queues a message, or loses it if the peer has long been taking none.
func (h *Holder) Send(to roster.Seat, m *wire.PeerMessage) {
	queue := h.lanes[to].journal
	if m.Gossip != nil {
		queue = h.lanes[to].gossip
	}
	select {
	case queue <- m:
	default:
	}
}

// Run serves, sends, and calls tick every roster.Tick, until ctx ends. It calls
// deliver from several goroutines.
func (h *Holder) Run(ctx context.Context, deliver func(*wire.PeerMessage), tick func()) error {
	in := &inbox{holder: h, deliver: deliver, overdue: wait.NewBell()}
	wire.RegisterPeerServer(h.Server, in)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return h.Server.Serve(h.listener) })
	group.Go(func() error { return h.keepSeat(ctx) })
	for to := range roster.Seat(roster.Voters) {
		if to == h.Seat {
			continue
		}
		group.Go(func() error { return h.carry(ctx, to, transport.Roster, h.lanes[to].gossip) })
		if to != roster.Witness && h.Seat != roster.Witness {
			group.Go(func() error { return h.carry(ctx, to, transport.Journal, h.lanes[to].journal) })
		}
	}
	h.Log.Info("listening", "address", h.listener.Addr())

	ticker := time.NewTicker(roster.Tick)
	defer ticker.Stop()
	for ctx.Err() == nil {
		tick()
		in.ticked.Store(int64(h.Now()))
		select {
		case <-ticker.C:
		case <-in.overdue:
		case <-ctx.Done():
		}
	}
	h.Server.Stop()
	return group.Wait()
}

// keepSeat fails once the configuration says that another machine has the seat, or
// the probe that the disk is broken. So an idle voter steps aside before anyone needs it.
func (h *Holder) keepSeat(ctx context.Context) error {
	for tick := time.Tick(roster.Beat); h.Dialer.Grid.Current(h.Node) == h.Node; {
		if err := h.Disk.Broken(); err != nil {
			return err
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return nil
		}
	}
	return wire.Errorf(wire.Unauthorized, "%s has been replaced by another machine", h.Node.Name)
}

// carry keeps a stream open to a peer, and sends a lane's messages on it.
func (h *Holder) carry(ctx context.Context, to roster.Seat, class transport.Class, queue lane) error {
	conn, err := h.Dial(to, class)
	if err != nil {
		return err
	}
	defer conn.Close()
	var complained time.Time
	for {
		err := pour(ctx, wire.NewPeerClient(conn), queue)
		if ctx.Err() != nil {
			return nil
		}
		if time.Since(complained) > time.Minute {
			complained = time.Now()
			h.Log.Info("cannot reach a voter", "voter", h.voters[to].Name, "error", transport.FromError(err))
		}
		for len(queue) > 0 {
			<-queue // out of date by the time that it could be sent
		}
		wait.Sleep(ctx, redialPause)
	}
}

func pour(ctx context.Context, peer wire.PeerClient, queue lane) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := peer.Send(ctx)
	if err != nil {
		return err
	}
	for {
		select {
		case m := <-queue:
			if stream.Send(m) != nil {
				_, err := stream.CloseAndRecv()
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

type inbox struct {
	wire.UnimplementedPeerServer
	holder  *Holder
	deliver func(*wire.PeerMessage)

	// Go's timers belong to processors. One that the collector has taken runs none, and
	// only an idle one would run them for it. So on a busy machine a tick can be late by
	// a whole collection, which may outlast a lease. The peers' gossip then stands in.
	ticked  atomic.Int64 // by holder.Now
	overdue wait.Bell
}

func (in *inbox) Send(stream wire.Peer_SendServer) error {
	from, err := in.holder.SeatOf(stream.Context())
	if err != nil {
		return transport.Error(err)
	}
	for {
		m, err := stream.Recv()
		if err != nil {
			return err
		}
		if from == roster.Witness && (m.Append != nil || m.Ack != nil || m.Relay != nil) {
			return transport.Error(wire.Errorf(wire.Unauthorized, "the witness may only vote"))
		}
		m.From = uint32(from)
		in.deliver(m)
		if m.Gossip != nil && in.holder.Now()-time.Duration(in.ticked.Load()) > 2*roster.Tick {
			in.overdue.Ring()
		}
	}
}

// SeatOf returns the seat of the peer that made a call, and fails if it has none.
func (h *Holder) SeatOf(ctx context.Context) (roster.Seat, error) {
	peer := transport.Peer(ctx)
	for seat, voter := range h.voters {
		if string(peer.Role) == voter.Role && peer.Name == voter.Name {
			return roster.Seat(seat), nil
		}
	}
	err := wire.Errorf(wire.Unauthorized, "%s is not one of this grid's voters", peer.Holder())
	audit.Refusal(peer.Holder(), func() string { return "speak as a voter" }, err)
	return 0, err
}
