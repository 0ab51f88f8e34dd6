// Package crowd loads a grid with far more clients and stores than one machine
// could run as processes, to show what their mere presence costs.
//
// Nothing in it is a stand-in. Each client is a Router with a user's or a centre's credential,
// four connections and a session. Each store is a whole store on a disk in memory,
// and always full, so that no file is ever trusted to it.
package crowd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store"
)

const (
	credentialLife = 24 * time.Hour
	enrolAtOnce    = 1024
	// startEvery keeps this process, which has all their handshakes to do, from
	// being the slowest part.
	startEvery = 5 * time.Millisecond
	retryPause = time.Second
)

// A Crowd is clients and stores, dealt out between the two sites.
type Crowd struct {
	Grid      *config.Grid
	Authority *auth.Authority

	Users   int // of those that Enrol made, whom the clients act for
	Centres int // if not zero, the users are dealt out among so many, and the clients have those credentials
	Clients int
	Saving  int // how many of the clients save a small file every second
	Holding int // how many of the clients have a file open
	// Caching is how many directories each client keeps in its cache, and in use. Plant makes them.
	Caching int
	// Stores are named for Name, and listen on loopback. They stay in the grid's
	// table for good.
	Stores int
	Name   string
	Host   string // where the stores listen; loopback if empty

	connected, checked atomic.Int64
	wrong              atomic.Pointer[error] // the first answer that was
	tally              tally
}

func userName(i int) string { return fmt.Sprintf("crowd%d", i) }

func centreName(i int) string { return fmt.Sprintf("crowd-centre%d", i) }

// userNumber returns a user's number, in the grid and at their centre.
func userNumber(user int) uint32 { return uint32(100_000 + user) }

// Enrol adds the centres and the users, through an administrator's Router. Several crowds may do so at once.
// The last user is added last, so a crowd that finds that one may begin.
func (c *Crowd) Enrol(ctx context.Context, admin *metaclient.Router) error {
	ensure := func(change *wire.AccountChange) error {
		_, err := admin.Do(ctx, &wire.Request{Op: &wire.Request_AccountChange{AccountChange: change}})
		if errors.Is(err, wire.Exists) {
			return nil
		}
		return err
	}
	for i := range c.Centres {
		if err := ensure(&wire.AccountChange{Op: &wire.AccountChange_AddCentre{AddCentre: &wire.Centre{Name: centreName(i)}}}); err != nil {
			return err
		}
	}
	add := func(i int) error {
		err := ensure(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: userName(i), Uid: userNumber(i)}}})
		if err != nil || c.Centres == 0 {
			return err
		}
		mapping := &wire.AccountChange_Map{Centre: centreName(i % c.Centres), Name: userName(i), Local: userNumber(i)}
		return ensure(&wire.AccountChange{Op: &wire.AccountChange_Map_{Map: mapping}})
	}
	last := &wire.AccountQuery{Table: wire.AccountQuery_USERS, Names: []string{userName(c.Users - 1)}}
	found, err := admin.Do(ctx, &wire.Request{Op: &wire.Request_AccountQuery{AccountQuery: last}})
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(enrolAtOnce)
	for i := 0; i < c.Users-1 && len(found.GetAccount().GetUsers()) == 0; i++ {
		group.Go(func() error { return add(i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return add(c.Users - 1)
}

// Connected returns how many clients have opened their sessions.
func (c *Crowd) Connected() int { return int(c.connected.Load()) }

// Checked returns how many files have been read back.
func (c *Crowd) Checked() int { return int(c.checked.Load()) }

// Run starts them, and keeps them until ctx ends. It fails if any answer was wrong.
func (c *Crowd) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for i := 0; i < c.Stores+c.Clients && ctx.Err() == nil; i++ {
		if i < c.Stores {
			group.Go(func() error { return c.store(ctx, i) })
		} else {
			group.Go(func() error { return c.client(ctx, i-c.Stores) })
		}
		time.Sleep(startEvery)
	}
	if err := group.Wait(); err != nil || c.wrong.Load() == nil {
		return err
	}
	return *c.wrong.Load()
}

func (c *Crowd) dialer(role auth.Role, name string, i int) (*transport.Dialer, error) {
	site := c.Grid.Sites[i%len(c.Grid.Sites)]
	cred, err := c.Authority.Issue(role, name, site, credentialLife)
	return &transport.Dialer{Grid: c.Grid, Cred: cred, Site: site}, err
}

func (c *Crowd) client(ctx context.Context, i int) error {
	user := rand.IntN(c.Users)
	role, name := auth.RoleUser, userName(user)
	var caller *wire.Caller
	if c.Centres > 0 {
		role, name, caller = auth.RoleCentre, centreName(user%c.Centres), &wire.Caller{Uid: userNumber(user), Gid: userNumber(user)}
	}
	dialer, err := c.dialer(role, name, i)
	if err != nil {
		return err
	}
	router := metaclient.New(metaclient.Options{Dialer: dialer, CacheBytes: int64(c.Caching) * cacheForEach})
	defer router.Close()
	for {
		session, err := router.Session(ctx)
		switch {
		case err == nil:
			if i < c.Holding {
				holds := []*wire.Hold{{Ino: session.NewIno()}}
				router.SetOpenFiles(func() []*wire.Hold { return holds })
			}
			c.connected.Add(1)
			c.work(ctx, member{router, dialer, caller}, i < c.Saving)
			return nil
		case errors.Is(err, wire.Unauthorized):
			return err
		}
		if !wait.Sleep(ctx, retryPause) {
			return nil
		}
	}
}

func (c *Crowd) store(ctx context.Context, i int) error {
	dialer, err := c.dialer(auth.RoleStore, fmt.Sprintf("%s-store%d", c.Name, i+1), i)
	if err != nil {
		return err
	}
	l, err := net.Listen("tcp", net.JoinHostPort(cmp.Or(c.Host, "127.0.0.1"), "0"))
	if err != nil {
		return err
	}
	router := metaclient.New(metaclient.Options{Dialer: dialer})
	defer router.Close()
	pacer, stopPacing := pace.Start(dialer, slog.New(slog.DiscardHandler))
	defer stopPacing()
	return store.Serve(ctx, l, store.Options{Dialer: dialer, Meta: router, Pacer: pacer, FS: vfs.NewMem(), Dir: "store", Capacity: 1})
}
