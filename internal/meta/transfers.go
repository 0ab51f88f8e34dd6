package meta

import (
	"context"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/transfer"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// snapshots sends the database's state to servers that are too far behind for the journal, and
// fetches it when this one is.
type snapshots struct {
	holder   *voter.Process
	database *metadb.DB
	relay    *transfer.Relay
	link     *link
	tasks    *tasks
}

// restore imports a server's state, together with the neighbour if that may need it too.
func (s *snapshots) restore(from membership.ID, since uint64, together bool) error {
	self := s.holder.ID
	first := self < self.Neighbour()
	if together && !first {
		subscribe := &wire.SnapshotRequest{Since: since, From: uint32(from)}
		err := s.importFrom(self.Neighbour(), wire.StateClient.Relay, subscribe, since, &transfer.Transfer{})
		if err == nil || s.tasks.ctx.Err() != nil {
			return err
		}
		s.holder.Log.Info("fetching the state across the link", "because", err)
	}
	crossing := s.relay.Begin(s.tasks.ctx, from, since, together && first)
	defer crossing.Close()
	return s.importFrom(from, wire.StateClient.Export, &wire.SnapshotRequest{Since: crossing.Since, Packed: true}, since, crossing)
}

type stateCall func(wire.StateClient, context.Context, *wire.SnapshotRequest, ...grpc.CallOption) (wire.State_ExportClient, error)

func (s *snapshots) importFrom(from membership.ID, call stateCall, req *wire.SnapshotRequest, since uint64, crossing *transfer.Transfer) error {
	conn, err := s.holder.Dial(from, transport.State)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, watchdog := transfer.NewWatchdog(s.tasks.ctx)
	defer watchdog.Close()
	stream, err := call(wire.NewStateClient(conn), ctx, req)
	if err != nil {
		return transport.FromError(err)
	}
	return s.database.Import(ctx, transfer.Unpack(crossing.Share(ctx, watchdog.Watch(stream.Recv)), since))
}

// Export implements wire.StateServer.
func (s *snapshots) Export(req *wire.SnapshotRequest, stream wire.State_ExportServer) error {
	to, err := s.importerOf(stream.Context())
	if err != nil {
		return transport.Error(err)
	}
	// An importer whose disk hangs would otherwise pin this server's snapshot for ever.
	// Only the handler's return frees a blocked Send, so the snapshot runs beside it.
	ctx, watchdog := transfer.NewWatchdog(stream.Context())
	defer watchdog.Close()
	done := make(chan error, 1)
	s.tasks.Go(func() {
		done <- s.export(ctx, req, func(chunk *wire.StateChunk) error {
			if err := s.link.paceCatchUp(ctx, to, chunk.SizeVT()); err != nil {
				return err
			}
			return watchdog.Await(func() error { return stream.Send(chunk) })
		})
	})
	select {
	case err = <-done:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	return transport.Error(err)
}

func (s *snapshots) export(ctx context.Context, req *wire.SnapshotRequest, send func(*wire.StateChunk) error) error {
	export := func(ctx context.Context, send func(*wire.StateChunk) error) error {
		return s.database.Export(ctx, req.Since, send)
	}
	if req.Packed {
		return transfer.Pack(ctx, export, send)
	}
	return export(ctx, send)
}

// Relay implements wire.StateServer.
func (s *snapshots) Relay(req *wire.SnapshotRequest, stream wire.State_RelayServer) error {
	if _, err := s.importerOf(stream.Context()); err != nil {
		return transport.Error(err)
	}
	return transport.Error(s.relay.Subscribe(stream.Context(), membership.ID(req.From), req.Since, stream.Send))
}

func (s *snapshots) importerOf(ctx context.Context) (membership.ID, error) {
	member, err := s.holder.IDOf(ctx)
	if err != nil || member == membership.Witness {
		return 0, wire.Errorf(wire.Unauthorized, "only a metadata server may fetch the state")
	}
	return member, nil
}
