// Package relaynode runs a relay at a computing centre. It forwards the centre's connections to the
// grid with package relay, and keeps the blocks that the centre reads, so that each crosses to the centre once.
//
// Invariants:
//   - Its cache serves only its centre's credentials and administrators'. It forwards for those, for the centre's users, and for guests.
//   - It connects only to metadata servers and stores, and for a guest only to the first.
//   - It has no seal, and can decrypt neither a connection nor a block. Its disk has only encrypted blocks, and pins.
//   - A block goes only to a client whose grant a store has lately accepted, and who knows the block's name.
//   - Its memory and disk are bounded. A request that finds no room waits.
//   - A disk that fails, hangs or loses anything costs a reader only time.
//
// Why it is built this way:
//   - journal/249-a-relay-that-cannot-read.md
//   - journal/561-a-data-set-at-the-centre.md
package relaynode

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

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
	// busyRequests bounds their number. With pinningRequests, it is under the number of calls that a store allows one relay.
	busyRequests, pinningRequests = 2048, 512
	// DefaultLongestPin is what Options.LongestPin is unless it is set.
	DefaultLongestPin = 30 * 24 * time.Hour
)

// Options say which relay to run, and how.
type Options struct {
	Grid       *config.Grid
	Name       string
	CacheBytes int64
	Site       string // whose copies it reads first; by default a centre's relays take the sites in turn
	Place      string // see transport.Dialer
	Log        *slog.Logger

	CacheDir     string // if set, blocks are kept there too, and can be pinned
	Disk         vfs.FS // that has it; by default the machine's
	DiskBytes    int64  // by default, half of the room there
	UserPinBytes int64  // by default, a quarter of that
	LongestPin   time.Duration
}

type server struct {
	config.Relay
	directory     *directory
	forwarder     *relay.Service
	users         users
	cache         *cache
	pins          *pinboard // nil with no disk
	busy, pinning *semaphore.Weighted
	tasks         sync.WaitGroup
}

// Run serves until ctx ends.
func Run(ctx context.Context, o Options) error {
	self, dialer, err := o.identify()
	if err != nil {
		return err
	}
	var shelf *shelf
	if o.CacheDir != "" {
		if shelf, err = openShelf(cmp.Or(o.Disk, vfs.Default), o.CacheDir, o.DiskBytes, o.Log); err != nil {
			o.Log.Error("cannot use --cache-dir; keeping blocks only in memory, and taking no pins", "error", err)
			diskErrors.Inc()
		} else {
			defer shelf.close()
		}
	}
	listener, err := transport.Listen(self.Node())
	if err != nil {
		return err
	}
	s := &server{Relay: self, directory: newDirectory(dialer, o.Log), busy: semaphore.NewWeighted(busyBytes), pinning: semaphore.NewWeighted(pinningBytes)}
	s.users.centre, s.users.directory = self.Centre, s.directory
	stores := storeclient.New(storeclient.Options{Dialer: dialer, Stores: s.directory.stores, Log: o.Log})
	defer stores.Close()
	defer s.tasks.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	rpc := transport.NewServer(dialer.Cred, grpc.WaitForHandlers(true), grpc.StaticStreamWindowSize(streamWindow), grpc.ChainStreamInterceptor(s.screen))
	s.cache = newCache(stores, o.CacheBytes)
	if s.cache.shelf = shelf; shelf != nil {
		s.pins = openPinboard(shelf, o.UserPinBytes, cmp.Or(o.LongestPin, DefaultLongestPin))
		s.tasks.Go(func() { s.pins.sweep(ctx) })
	}
	s.forwarder = &relay.Service{Server: rpc, Dialer: dialer, Find: s.directory.find, Serves: func(config.Node) bool { return true }}
	wire.RegisterForwarderServer(rpc, s.forwarder)
	wire.RegisterCentreRelayServer(rpc, s)
	rpc.RegisterOnLanes(&wire.CentreRelay_ServiceDesc, s, wire.CentreRelay_Block_FullMethodName)
	wire.RegisterPinsServer(rpc, s)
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

func (s *server) admit(ctx context.Context) error { return transport.Error(s.admitToForward(ctx)) }

func (s *server) admitToCache(ctx context.Context) error {
	if peer := transport.Peer(ctx); peer.Role != auth.RoleAdmin && (peer.Role != auth.RoleCentre || peer.Name != s.Centre) {
		return wire.Errorf(wire.Unauthorized, "%s serves the centre %s, and not %s", s.Name, s.Centre, peer.Holder())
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
