package voter

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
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
func (h *Process) Send(to membership.ID, m *wire.PeerMessage) {
	queue := h.lanes[to].journal
	if m.Gossip != nil {
		queue = h.lanes[to].gossip
	}
	select {
	case queue <- m:
	default:
	}
}

// Run serves, sends, and calls tick every membership.Tick, until ctx ends. It calls
// deliver from several goroutines.
func (h *Process) Run(ctx context.Context, deliver func(*wire.PeerMessage), tick func()) error {
	in := &inbox{holder: h, deliver: deliver, overdue: wait.NewNotifier()}
	wire.RegisterPeerServer(h.Server, in)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return h.Server.Serve(h.listener) })
	group.Go(func() error { return h.runVoter(ctx) })
	for to := range membership.ID(membership.Voters) {
		if to == h.ID {
			continue
		}
		group.Go(func() error { return h.carry(ctx, to, transport.Membership, h.lanes[to].gossip) })
		if to != membership.Witness && h.ID != membership.Witness {
			group.Go(func() error { return h.carry(ctx, to, transport.Journal, h.lanes[to].journal) })
		}
	}
	h.Log.Info("listening", "address", h.listener.Addr())

	ticker := time.NewTicker(membership.Tick)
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

// runVoter fails once the configuration says that another machine has the ID, or
// the probe that the disk is broken. So an idle voter steps aside before anyone needs it.
func (h *Process) runVoter(ctx context.Context) error {
	for tick := time.Tick(membership.Beat); h.Dialer.Grid.Current(h.Node) == h.Node; {
		if err := h.Disk.Broken(); err != nil {
			return err
		}
		h.keepSuccessors()
		select {
		case <-tick:
		case <-ctx.Done():
			return nil
		}
	}
	return wire.Errorf(wire.Unauthorized, "%s has been replaced by another machine", h.Node.Name)
}

// carry keeps a stream open to a peer, and sends a lane's messages on it.
func (h *Process) carry(ctx context.Context, to membership.ID, class transport.Class, queue lane) error {
	conn, err := h.Dial(to, class)
	if err != nil {
		return err
	}
	defer conn.Close()
	var complained time.Time
	for {
		err := h.pour(ctx, wire.NewPeerClient(conn), queue)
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

func (h *Process) pour(ctx context.Context, peer wire.PeerClient, queue lane) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := peer.Send(ctx)
	if err != nil {
		return err
	}
	for told := (*auth.Successors)(nil); ; {
		select {
		case m := <-queue:
			if now := h.Dialer.Cred.Successors(); now != told && m.Gossip != nil {
				told, m.Successors = now, now.Certificates
			}
			m.OldestProtocol = h.Dialer.Cred.Gate().Oldest()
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
	holder  *Process
	deliver func(*wire.PeerMessage)

	// Go's timers belong to processors. One that the collector has taken runs none, and
	// only an idle one would run them for it. So on a busy machine a tick can be late by
	// a whole collection, which may outlast a lease. The peers' gossip then stands in.
	ticked  atomic.Int64 // by holder.Now
	overdue wait.Notifier
}

func (in *inbox) Send(stream wire.Peer_SendServer) error {
	from, err := in.holder.IDOf(stream.Context())
	if err != nil {
		return transport.Error(err)
	}
	for {
		m, err := stream.Recv()
		if err != nil {
			return err
		}
		if from == membership.Witness && (m.Append != nil || m.Ack != nil || m.Relay != nil || m.Tail != nil) {
			return transport.Error(wire.Errorf(wire.Unauthorized, "the witness may only vote"))
		}
		in.holder.Dialer.Cred.LearnSuccessors(m.Successors)
		if err := in.holder.Dialer.Cred.Gate().Learn(m.OldestProtocol); err != nil {
			return transport.Error(err)
		}
		m.From = uint32(from)
		in.deliver(m)
		if m.Gossip != nil && in.holder.Now()-time.Duration(in.ticked.Load()) > 2*membership.Tick {
			in.overdue.Notify()
		}
	}
}

// IDOf returns the ID of the peer that made a call, and fails if it has none.
func (h *Process) IDOf(ctx context.Context) (membership.ID, error) {
	peer := transport.Peer(ctx)
	for member, voter := range h.voters {
		if string(peer.Role) == voter.Role && peer.Name == voter.Name {
			return membership.ID(member), nil
		}
	}
	err := wire.Errorf(wire.Unauthorized, "%s is not one of this grid's voters", peer.Holder())
	audit.Refusal(peer.Holder(), func() string { return "speak as a voter" }, err)
	return 0, err
}
