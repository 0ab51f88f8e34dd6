// Package relaynode runs a relay at a computing centre. It forwards the centre's connections to the
// grid with package relay, and keeps the blocks that the centre reads, so that each crosses to the centre once.
//
// Invariants:
//   - It serves only its centre's credentials and administrators', and connects only to metadata servers and stores.
//   - It has no seal, and can decrypt neither a connection nor a block. It writes nothing to disk.
//   - A block goes only to a client whose grant a store has lately accepted, and who knows the block's name.
//   - Its memory is bounded. A request that finds no room waits.
//
// Why it is built this way:
//   - journal/249-a-relay-that-cannot-read.md
package relaynode

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// streamWindow is what one forwarded connection may have waiting here for a slow path to its server.
	// It is plenty for a local network.
	streamWindow = 256 << 10
	// busyBytes bounds the blocks that are being fetched or sent, which the cache may not hold.
	busyBytes = 512 << 20
	// busyRequests bounds their number. It is under the number of calls that a store allows one relay.
	busyRequests = 2048
	partBytes    = 128 << 10
	// sendLimit is for each part of a block. It keeps a client that hangs from holding the room of others.
	sendLimit = 10 * time.Second
)

// Options say which relay to run, and how.
type Options struct {
	Grid       *config.Grid
	Name       string
	CacheBytes int64
	Site       string // whose copies it reads first; by default a centre's relays take the sites in turn
	Place      string // see transport.Dialer
	Log        *slog.Logger
}

type server struct {
	config.Relay
	directory *directory
	forwarder *relay.Service
	cache     *cache
	busy      *semaphore.Weighted
	tasks     sync.WaitGroup
}

// Run serves until ctx ends.
func Run(ctx context.Context, o Options) error {
	self, dialer, err := o.identify()
	if err != nil {
		return err
	}
	listener, err := transport.Listen(self.Node())
	if err != nil {
		return err
	}
	s := &server{Relay: self, directory: newDirectory(dialer, o.Log), busy: semaphore.NewWeighted(busyBytes)}
	stores := storeclient.New(storeclient.Options{Dialer: dialer, Stores: s.directory.stores, Log: o.Log})
	defer stores.Close()
	defer s.tasks.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	rpc := transport.NewServer(dialer.Cred, grpc.WaitForHandlers(true), grpc.StaticStreamWindowSize(streamWindow), grpc.ChainStreamInterceptor(s.screen))
	s.cache = newCache(stores, o.CacheBytes)
	s.forwarder = &relay.Service{Server: rpc, Dialer: dialer, Find: s.directory.find, Serves: func(config.Node) bool { return true }}
	wire.RegisterForwarderServer(rpc, s.forwarder)
	wire.RegisterCentreRelayServer(rpc, s)
	for _, meta := range o.Grid.Metas() {
		s.tasks.Go(func() { s.directory.follow(ctx, meta) })
	}
	s.tasks.Go(func() {
		<-ctx.Done()
		rpc.Stop()
	})
	defer monitor.Watch(s)()
	o.Log.Info("relaying", "centre", self.Centre, "address", self.Address, "cache_bytes", o.CacheBytes)
	if err := rpc.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func (o Options) identify() (config.Relay, *transport.Dialer, error) {
	self, listed := o.Grid.Relay(o.Name)
	if !listed {
		return self, nil, fmt.Errorf("there is no relay %q in %s; check the name, or see `twinfs node add --help`", o.Name, o.Grid.Path())
	}
	if o.Site == "" {
		o.Site = o.Grid.Sites[slices.Index(o.Grid.RelaysOf(self.Centre), self)%len(o.Grid.Sites)]
	}
	dialer, err := transport.NewDialer(o.Grid, o.Grid.Credential(o.Name), o.Site)
	if err != nil {
		return self, nil, err
	}
	if id := dialer.Cred.Identity(); id.Role != auth.RoleRelay || id.Name != o.Name {
		return self, nil, fmt.Errorf("credential %s is for %s, not relay/%s; copy the right file there", o.Grid.Credential(o.Name), id.Holder(), o.Name)
	}
	dialer.Place = o.Place
	return self, dialer, nil
}

func (s *server) admit(ctx context.Context) error {
	if peer := transport.Peer(ctx); peer.Role != auth.RoleAdmin && (peer.Role != auth.RoleCentre || peer.Name != s.Centre) {
		return transport.Error(wire.Errorf(wire.Unauthorized, "%s serves the centre %s, and not %s", s.Name, s.Centre, peer.Holder()))
	}
	return nil
}

// screen is a grpc.StreamServerInterceptor.
func (s *server) screen(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := s.admit(stream.Context()); err != nil {
		return err
	}
	return handler(service, stream)
}

// Check implements wire.CentreRelayServer.
func (s *server) Check(ctx context.Context, req *wire.RelayCheck) (*wire.RelayCheck, error) {
	if err := s.admit(ctx); err != nil {
		return nil, err
	}
	return req, transport.Error(s.Ready())
}

// Block implements wire.CentreRelayServer.
func (s *server) Block(req *wire.BlockRequest, stream wire.CentreRelay_BlockServer) error {
	err := s.block(req, stream)
	if errors.Is(err, errNotTaken) {
		return err
	}
	return transport.Error(err)
}

func (s *server) block(req *wire.BlockRequest, stream wire.CentreRelay_BlockServer) error {
	ctx := stream.Context()
	peer := transport.Peer(ctx)
	req.Holder, req.Serial = peer.Holder(), peer.Serial
	if err := relay.CheckRequest(req); err != nil {
		return err
	}
	if req.Discard {
		s.cache.discard(req)
		return nil
	}
	cost := max(int64(req.Length), busyBytes/busyRequests)
	if err := s.busy.Acquire(ctx, cost); err != nil {
		return err
	}
	defer s.busy.Release(cost)
	block, err := s.cache.get(ctx, req)
	if err != nil {
		return err
	}
	return s.send(block, stream.Send)
}

// errNotTaken is no refusal, which would send the client to a store. A client that was only starved asks again.
var errNotTaken = status.Errorf(codes.DeadlineExceeded, "the client took nothing for %v", sendLimit)

// send needs a goroutine, since only the handler's return can interrupt a stream's Send.
func (s *server) send(block []byte, sendPart func(*wire.Segment) error) error {
	sent, stuck := make(chan error, 1), time.NewTimer(sendLimit)
	defer stuck.Stop()
	s.tasks.Go(func() {
		defer close(sent)
		for part := range slices.Chunk(block, partBytes+relay.BlockOverhead) {
			if err := sendPart(&wire.Segment{Data: part}); err != nil {
				sent <- err
				return
			}
			stuck.Reset(sendLimit)
			servedBytes.Add(float64(len(part)))
		}
	})
	select {
	case err := <-sent:
		return err
	case <-stuck.C:
		return errNotTaken
	}
}
