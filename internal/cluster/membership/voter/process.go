// Package voter is what the five voters' processes have in common: a clock, the
// file that holds the membership's log, streams to the other four, and what to do when
// the disk fails (supervisor.go).
//
// A message is passed on only if the certificate of its connection names the voter
// that it claims to be from.
package voter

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

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Process is one run of a voter.
type Process struct {
	ID     membership.ID
	Node   config.Node
	FS     vfs.FS
	Disk   *diskhealth.Monitor
	Dialer *transport.Dialer
	Log    *slog.Logger
	// Boot tells this process from every other that has had the ID.
	Boot uint64
	// Server takes further services until Run is called.
	Server *transport.Server

	voters   [membership.Voters]config.Node
	started  time.Time
	claim    io.Closer
	listener net.Listener
	lanes    [membership.Voters]struct{ gossip, journal lane }
	reports  [membership.Voters]atomic.Pointer[diskReport]

	supervisor *supervisor
	kept       *auth.Successors // as on disk
}

// Open claims the named voter's data folder and port.
func Open(grid *config.Grid, name, role string, fs vfs.FS, log *slog.Logger) (*Process, error) {
	node, dialer, err := transport.NodeDialer(grid, name, role)
	if err != nil {
		return nil, err
	}
	var random [8]byte
	rand.Read(random[:])
	h := &Process{
		Node: node, FS: fs, Disk: diskhealth.New(fs, node.Data, log), Dialer: dialer, Log: log, Boot: binary.LittleEndian.Uint64(random[:]) | 1,
		voters: grid.Voters(), started: leaseclock.Now(),
	}
	for member, voter := range h.voters {
		if voter.Name == name {
			h.ID = membership.ID(member)
		}
		h.lanes[member].gossip, h.lanes[member].journal = make(lane, gossipQueue), make(lane, journalQueue)
	}
	if h.claim, err = grid.ClaimForNode(dialer.Cred.Gate(), fs, node); err != nil {
		return nil, err
	}
	h.loadSuccessors()
	if h.listener, err = transport.Listen(node); err != nil {
		return nil, errors.Join(err, h.claim.Close())
	}
	h.Server = transport.NewServer(dialer.Cred, append(transport.Crowded(), grpc.WaitForHandlers(true))...)
	return h, nil
}

// Close gives up the port and the data folder.
func (h *Process) Close() error {
	h.listener.Close() // Run has, if it was called
	if err := h.claim.Close(); err != nil {
		return fmt.Errorf("release %s: %w", h.Node.Data, err)
	}
	return nil
}

// Now reads the clock that leases are timed by. It is above zero.
func (h *Process) Now() time.Duration { return leaseclock.Now().Sub(h.started) + time.Second }

// Names returns the voters' names, by ID.
func (h *Process) Names() (names [membership.Voters]string) {
	for member, voter := range h.voters {
		names[member] = voter.Name
	}
	return names
}

// OneMachine returns the sites whose metadata servers share a machine, now that some may have been replaced.
func (h *Process) OneMachine() (sites wire.Sites) {
	var machines wire.Spread
	for member := range membership.Servers.All() {
		node := h.Dialer.Grid.Current(h.voters[member])
		machines.Add(member.Site(), wire.MachineOf(node.Name, node.Address))
	}
	for site := range 2 {
		if machines.At(site) < 2 {
			sites |= wire.SiteSet(site)
		}
	}
	return sites
}

// Dial returns a new connection to another voter.
func (h *Process) Dial(to membership.ID, class transport.Class) (*grpc.ClientConn, error) {
	return h.Dialer.For(class).Dial(h.voters[to])
}
