package meta

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/replica"
	"github.com/twinfs/twinfs/internal/cluster/roster"
	"github.com/twinfs/twinfs/internal/meta/ferry"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (h *host) Restore(from roster.Seat) {
	s, since := (*server)(h), h.ledger.Committed()
	// A roster that lists this server is out of date, and says nothing of its neighbour.
	self, inSync := s.holder.Seat, roster.InSync(s.replica.Roster())
	together := from.Site() != self.Site() && (inSync.Has(self) || !inSync.Has(self^1))
	s.tasks.Go(func() {
		began := time.Now()
		if err := s.restore(from, since, together); err != nil {
			s.log.Warn("fetching the state failed", "error", err)
			wait.Sleep(s.ctx, roster.Lease/4)
		} else {
			s.log.Info("fetched the state", "since", since, "seq", s.ledger.Committed(), "took", time.Since(began))
		}
		s.step((*replica.Replica).Restored)
	})
}

// restore imports a server's state, together with the neighbour if that may need it too.
func (s *server) restore(from roster.Seat, since uint64, together bool) error {
	self := s.holder.Seat
	first := self < self^1
	if together && !first {
		ride := &wire.ExportRequest{Since: since, From: uint32(from)}
		err := s.importFrom(self^1, wire.StateClient.Ride, ride, since, &ferry.Crossing{})
		if err == nil || s.ctx.Err() != nil {
			return err
		}
		s.log.Info("fetching the state across the link", "because", err)
	}
	crossing := s.ferry.Board(s.ctx, from, since, together && first)
	defer crossing.Close()
	return s.importFrom(from, wire.StateClient.Export, &wire.ExportRequest{Since: crossing.Since, Packed: true}, since, crossing)
}

type stateCall func(wire.StateClient, context.Context, *wire.ExportRequest, ...grpc.CallOption) (wire.State_ExportClient, error)

func (s *server) importFrom(from roster.Seat, call stateCall, req *wire.ExportRequest, since uint64, crossing *ferry.Crossing) error {
	conn, err := s.holder.Dial(from, transport.State)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, watchdog := ferry.NewWatchdog(s.ctx)
	defer watchdog.Close()
	stream, err := call(wire.NewStateClient(conn), ctx, req)
	if err != nil {
		return transport.FromError(err)
	}
	return s.ledger.Import(ctx, ferry.Unpack(crossing.Share(ctx, watchdog.Watch(stream.Recv)), since))
}

// Export implements wire.StateServer.
func (s *server) Export(req *wire.ExportRequest, stream wire.State_ExportServer) error {
	to, err := s.importerOf(stream.Context())
	if err != nil {
		return transport.Error(err)
	}
	// An importer whose disk hangs would otherwise pin this server's snapshot for ever.
	// Only the handler's return frees a blocked Send, so the export runs beside it.
	ctx, watchdog := ferry.NewWatchdog(stream.Context())
	defer watchdog.Close()
	done := make(chan error, 1)
	s.tasks.Go(func() {
		done <- s.export(ctx, req, func(chunk *wire.StateChunk) error {
			if err := s.paceCatchUp(ctx, to, chunk.SizeVT()); err != nil {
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

func (s *server) export(ctx context.Context, req *wire.ExportRequest, send func(*wire.StateChunk) error) error {
	export := func(ctx context.Context, send func(*wire.StateChunk) error) error {
		return s.ledger.Export(ctx, req.Since, send)
	}
	if req.Packed {
		return ferry.Pack(ctx, export, send)
	}
	return export(ctx, send)
}

// Ride implements wire.StateServer.
func (s *server) Ride(req *wire.ExportRequest, stream wire.State_RideServer) error {
	if _, err := s.importerOf(stream.Context()); err != nil {
		return transport.Error(err)
	}
	return transport.Error(s.ferry.Ride(stream.Context(), roster.Seat(req.From), req.Since, stream.Send))
}

func (s *server) importerOf(ctx context.Context) (roster.Seat, error) {
	seat, err := s.holder.SeatOf(ctx)
	if err != nil || seat == roster.Witness {
		return 0, wire.Errorf(wire.Unauthorized, "only a metadata server may fetch the state")
	}
	return seat, nil
}
