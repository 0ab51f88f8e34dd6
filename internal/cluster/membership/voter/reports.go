package voter

import (
	"context"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	reportEvery = 250 * time.Millisecond
	// reportLasts is how long a report is believed. A voter whose disk is sound sends none.
	reportLasts = 1500 * time.Millisecond
)

// report tells one metadata server of a faulty disk, or of a recent bug. No
// vote or lease depends on it, so it goes on when the voter does not.
func (s *supervisor) report(ctx context.Context, dialer *transport.Dialer, to config.Node) {
	for wait.Sleep(ctx, reportEvery) {
		if s.news() == nil {
			continue
		}
		conn, err := dialer.For(transport.Membership).Dial(to)
		if err != nil {
			continue
		}
		for fault := s.news(); fault != nil && ctx.Err() == nil; fault = s.news() {
			call, cancel := context.WithTimeout(ctx, reportLasts)
			wire.NewPeerClient(conn).ReportDisk(call, fault) // if it is lost, the next will do
			cancel()
			wait.Sleep(ctx, reportEvery)
		}
		conn.Close()
	}
}

// rest passes the time until the disk is next tried. Meanwhile clients are turned away
// with the reason, so that it is known even if no server is left to pass reports on.
func (s *supervisor) rest(ctx context.Context, cred *auth.Credential, d time.Duration) {
	if listener, err := transport.Listen(s.node); err == nil {
		server := transport.NewServer(cred)
		wire.RegisterMetaServer(server, refuser{fault: s.news()})
		var serving sync.WaitGroup
		serving.Go(func() { server.Serve(listener) })
		defer serving.Wait()
		defer server.Stop()
	}
	wait.Sleep(ctx, d)
}

type refuser struct {
	wire.UnimplementedMetaServer
	fault *wire.DiskFault
}

func (r refuser) Calls(wire.Meta_CallsServer) error { return transport.Error(r.fault.Refusal()) }

// A diskReport is what another voter last said of its disk.
type diskReport struct {
	fault *wire.DiskFault
	until time.Duration
}

func (in *inbox) ReportDisk(ctx context.Context, fault *wire.DiskFault) (*wire.PeerClosed, error) {
	from, err := in.holder.IDOf(ctx)
	if err != nil {
		return nil, transport.Error(err)
	}
	in.holder.reports[from].Store(&diskReport{wire.NewDiskFault(fault.Kind, fault.Reason), in.holder.Now() + reportLasts})
	return &wire.PeerClosed{}, nil
}

// DiskFaults returns, by name, what is wrong with the voters' disks.
func (h *Process) DiskFaults() map[string]*wire.DiskFault {
	faults := map[string]*wire.DiskFault{}
	for member, voter := range h.voters {
		if report := h.reports[member].Load(); report != nil && h.Now() < report.until {
			faults[voter.Name] = report.fault
		}
	}
	return faults
}

// OutOfRoom reports whether a voter has lately said that its disk is full.
func (h *Process) OutOfRoom(member membership.ID) bool {
	report := h.reports[member].Load()
	return report != nil && h.Now() < report.until && report.fault.Kind == wire.DiskFault_FULL
}
