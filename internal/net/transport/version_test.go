package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// twoBuilds is a metadata server's port and credential, and the credentials of a store and a user that call it.
type twoBuilds struct {
	t                 *testing.T
	listener          net.Listener
	meta, store, user *auth.Credential
}

func newTwoBuilds(t *testing.T) twoBuilds {
	authority, err := auth.NewAuthority("grid")
	if err != nil {
		t.Fatal(err)
	}
	b := twoBuilds{t: t}
	var errs [4]error
	b.meta, errs[0] = authority.Issue(auth.RoleMeta, "meta", "north", time.Hour)
	b.store, errs[1] = authority.Issue(auth.RoleStore, "store", "north", time.Hour)
	b.listener, errs[2] = net.Listen("tcp", "127.0.0.1:0")
	b.user, errs[3] = authority.Issue(auth.RoleUser, "user", "", time.Hour)
	if err := errors.Join(errs[:]...); err != nil {
		t.Fatal(err)
	}
	return b
}

func (b twoBuilds) serve(speaks versions) *Server {
	server := newServer(b.meta, newPeerLimits(), speaks)
	go server.Serve(b.listener)
	b.t.Cleanup(server.Stop)
	return server
}

func (b twoBuilds) ping(speaks versions) error {
	d := Dialer{Grid: &config.Grid{ID: "grid"}, Cred: b.store, speaks: speaks}
	channel, err := d.Dial(config.Node{Name: "meta", Role: config.RoleMeta, Address: b.listener.Addr().String()})
	if err != nil {
		return err
	}
	defer channel.Close()
	return Ping(b.t.Context(), channel)
}

// peerVersion waits, since a server finishes its handshake after the dialer.
func (b twoBuilds) peerVersion(server *Server) *wire.PeerBuild {
	for began := time.Now(); len(server.Peers()) == 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			b.t.Fatal("the server never saw the store")
		}
	}
	return server.Peers()[0]
}

// plainTLS is how the builds from before versions connect.
func plainTLS(cred *auth.Credential) credentials.TransportCredentials {
	return credentials.NewTLS(&tls.Config{Certificates: []tls.Certificate{cred.Certificate()}, InsecureSkipVerify: true})
}

func TestBuildsWorkTogetherOnlyIfTheirRangesMeet(t *testing.T) {
	for _, c := range []struct {
		dialer versions
		fit    wire.PeerBuild_Fit
		says   string
	}{
		{versions{3, 4}, wire.PeerBuild_COMPATIBLE, ""},
		{versions{1, 3}, wire.PeerBuild_COMPATIBLE, ""},
		{versions{4, 9}, wire.PeerBuild_COMPATIBLE, ""},
		{versions{1, 2}, wire.PeerBuild_TOO_OLD, "meta runs a newer twinfs"},
		{versions{5, 5}, wire.PeerBuild_TOO_NEW, "meta runs an older twinfs"},
	} {
		b := newTwoBuilds(t)
		server := b.serve(versions{3, 4})
		err, seen := b.ping(c.dialer), b.peerVersion(server)
		if seen.Name != "store" || seen.Fit != c.fit {
			t.Errorf("%v: the server saw %v", c.dialer, seen)
		}
		if c.says == "" && (err != nil || seen.Build != Build()) {
			t.Errorf("%v: got %v, and the server saw %v", c.dialer, err, seen)
		}
		if c.says != "" && (!errors.Is(err, ErrIncompatible) || wire.KindOf(err) != wire.Unreachable || !strings.Contains(err.Error(), c.says)) {
			t.Errorf("%v: got %v", c.dialer, err)
		}
	}
	if got := (versions{3, 5}).choose(versions{1, 4}.offers()); got != "twinfs/4" {
		t.Errorf("the newest that both speak is not %s", got)
	}
}

func TestADialerFromBeforeVersionsIsToldWhyItIsRefused(t *testing.T) {
	b := newTwoBuilds(t)
	server := b.serve(spoken())
	channel, err := grpc.NewClient(b.listener.Addr().String(), grpc.WithTransportCredentials(plainTLS(b.store)))
	if err != nil {
		t.Fatal(err)
	}
	defer channel.Close()
	if err := Ping(t.Context(), channel); err == nil || !strings.Contains(err.Error(), "the grid runs a newer twinfs") {
		t.Errorf("got %v", err)
	}
	if seen := b.peerVersion(server); seen.Fit != wire.PeerBuild_TOO_OLD {
		t.Errorf("the server saw %v", seen)
	}
	if err := b.ping(spoken()); err != nil || b.peerVersion(server).Fit != wire.PeerBuild_COMPATIBLE {
		t.Errorf("once upgraded it got %v, and the server saw %v", err, b.peerVersion(server))
	}
}

func TestAServerFromBeforeVersionsIsNotCalled(t *testing.T) {
	b := newTwoBuilds(t)
	server := grpc.NewServer(grpc.Creds(plainTLS(b.meta)))
	go server.Serve(b.listener)
	defer server.Stop()
	if err := b.ping(spoken()); !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), "runs an older twinfs") {
		t.Errorf("got %v", err)
	}
}

func TestARetirementCutsTheOldProtocolsConnectionsAndRefusesNewOnes(t *testing.T) {
	b := newTwoBuilds(t)
	server, lastRelease := b.serve(spoken()), versions{wire.OldestProtocol - 1, wire.OldestProtocol}
	dial := func(cred *auth.Credential, speaks versions) *grpc.ClientConn {
		d := Dialer{Grid: &config.Grid{ID: "grid"}, Cred: cred, speaks: speaks}
		channel, err := d.Dial(config.Node{Name: "meta", Role: config.RoleMeta, Address: b.listener.Addr().String()})
		if err == nil {
			t.Cleanup(func() { channel.Close() })
			err = Ping(t.Context(), channel)
		}
		if err != nil {
			t.Fatal(err)
		}
		return channel
	}
	old, upgraded := dial(b.user, lastRelease), dial(b.store, spoken())
	want := []Connected{{auth.RoleStore, "store", false}, {auth.RoleUser, "user", true}}
	if got := server.Connected(); !slices.Equal(got, want) {
		t.Errorf("the server lists %v", got)
	}

	if err := b.meta.Gate().Retire(); err != nil {
		t.Fatal(err)
	}
	if Ping(t.Context(), old) == nil {
		t.Error("a connection of the old protocol is still answered")
	}
	if err := Ping(t.Context(), upgraded); err != nil {
		t.Errorf("a connection of the new protocol gave %v", err)
	}
	if err := b.ping(lastRelease); !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), "upgrade this machine") {
		t.Errorf("dialling with the old protocol gave %v", err)
	}
}

func TestAProcessThatKnowsOfTheRetirementCallsNoServerOfTheLastRelease(t *testing.T) {
	b := newTwoBuilds(t)
	b.serve(versions{wire.OldestProtocol - 1, wire.OldestProtocol})
	if err := errors.Join(b.ping(spoken()), b.store.Gate().Retire()); err != nil {
		t.Fatal(err)
	}
	if err := b.ping(spoken()); !errors.Is(err, ErrIncompatible) {
		t.Errorf("dialling gave %v", err)
	}
}
