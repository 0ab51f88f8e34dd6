// Package seat is what the five voters' processes have in common: a clock, the
// file that holds the roster's log, streams to the other four, and what to do when
// the disk fails (supervisor.go).
//
// A message is passed on only if the certificate of its connection names the seat
// that it claims to be from.
package seat

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/cluster/roster"
	"github.com/twinfs/twinfs/internal/net/transport"
)

// A Holder is the process that holds a seat.
type Holder struct {
	Seat   roster.Seat
	Node   config.Node
	FS     vfs.FS
	Disk   *diskhealth.Monitor
	Dialer *transport.Dialer
	Log    *slog.Logger
	// Boot tells this process from every other that has held the seat.
	Boot uint64
	// Server takes further services until Run is called.
	Server *transport.Server

	voters   [roster.Voters]config.Node
	started  time.Time
	claim    io.Closer
	listener net.Listener
	lanes    [roster.Voters]struct{ gossip, journal lane }
	reports  [roster.Voters]atomic.Pointer[diskReport]

	supervisor *supervisor
}

// Take claims the named voter's data folder and port.
func Take(grid *config.Grid, name, role string, fs vfs.FS, log *slog.Logger) (*Holder, error) {
	node, dialer, err := transport.NodeDialer(grid, name, role)
	if err != nil {
		return nil, err
	}
	var random [8]byte
	rand.Read(random[:])
	h := &Holder{
		Node: node, FS: fs, Disk: diskhealth.New(fs, node.Data, log), Dialer: dialer, Log: log, Boot: binary.LittleEndian.Uint64(random[:]) | 1,
		voters: grid.Voters(), started: leaseclock.Now(),
	}
	for seat, voter := range h.voters {
		if voter.Name == name {
			h.Seat = roster.Seat(seat)
		}
		h.lanes[seat].gossip, h.lanes[seat].journal = make(lane, gossipQueue), make(lane, journalQueue)
	}
	if h.claim, err = config.ClaimDataDir(fs, node.Data, grid.ID, name); err != nil {
		return nil, err
	}
	if h.listener, err = transport.Listen(node); err != nil {
		return nil, errors.Join(err, h.claim.Close())
	}
	h.Server = transport.NewServer(dialer.Cred, append(transport.Crowded(), grpc.WaitForHandlers(true))...)
	return h, nil
}

// Close gives up the port and the data folder.
func (h *Holder) Close() error {
	h.listener.Close() // Run has, if it was called
	if err := h.claim.Close(); err != nil {
		return fmt.Errorf("release %s: %w", h.Node.Data, err)
	}
	return nil
}

// Now reads the clock that leases are timed by. It is above zero.
func (h *Holder) Now() time.Duration { return leaseclock.Now().Sub(h.started) + time.Second }

// Names returns the voters' names, by seat.
func (h *Holder) Names() (names [roster.Voters]string) {
	for seat, voter := range h.voters {
		names[seat] = voter.Name
	}
	return names
}

// Dial returns a new connection to another voter.
func (h *Holder) Dial(to roster.Seat, class transport.Class) (*grpc.ClientConn, error) {
	return h.Dialer.For(class).Dial(h.voters[to])
}
