package files

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A user is taken off a centre while its mount holds a directory for her, so the primary refuses to
// take the hold back in her name. What the mount does for other users is no backlog.
func TestX166AHoldThatCouldNotBeGivenBackWaitsForNoBacklog(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	admin, bob := g.engine(t).router, &wire.Caller{Uid: 1001, Gid: 1001}
	change := func(c *wire.AccountChange) {
		_, err := admin.Do(ctx, &wire.Request{Caller: &wire.Caller{}, Op: &wire.Request_AccountChange{AccountChange: c}})
		check(t, err)
	}
	change(&wire.AccountChange{Op: &wire.AccountChange_AddCentre{AddCentre: &wire.Centre{Name: "harwell"}}})
	for i, name := range []string{"alice", "bob"} {
		uid := alice.Uid + uint32(i)
		change(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: name, Uid: uid}}})
		change(&wire.AccountChange{Op: &wire.AccountChange_Map_{Map: &wire.AccountChange_Map{Centre: "harwell", Name: name, Local: uid}}})
	}
	g.Issue(auth.RoleCentre, "harwell")
	dialer := g.Dialer("harwell")
	centre := metaclient.New(metaclient.Options{Dialer: dialer, CacheBytes: 1 << 20})
	defer centre.Close()
	e := New(Options{Router: centre, Dialer: dialer, Spool: spool.In(t.TempDir())})
	defer e.Close()
	mkdir := func(who *wire.Caller, name []byte) (*wire.Reply, error) {
		create := &wire.Create{Dir: root, Name: name, Mode: syscall.S_IFDIR | 0o755}
		return centre.Do(ctx, &wire.Request{Caller: who, Op: &wire.Request_Create{Create: create}})
	}
	name := []byte("dir")
	dir, err := mkdir(alice, name)
	check(t, err)
	for held, began := false, time.Now(); !held; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("no hold was given")
		}
		made, err := e.Make(ctx, alice, NewFile{Dir: dir.Attr.Ref(), Name: g.newName().Name, Mode: 0o644}, &readWrite)
		check(t, err)
		_, err = made.Wait(ctx)
		check(t, err)
		made.Abandon()
		held = made.Deferred()
	}
	change(&wire.AccountChange{Op: &wire.AccountChange_Map_{Map: &wire.AccountChange_Map{Centre: "harwell", Name: "alice", Remove: true}}})

	var busy sync.WaitGroup
	defer busy.Wait()
	patient, stop := context.WithTimeout(ctx, 30*time.Second)
	defer stop()
	busy.Go(func() {
		for ; patient.Err() == nil; time.Sleep(100 * time.Millisecond) {
			_, _ = mkdir(bob, g.newName().Name) // only to be heard from
		}
	})
	time.Sleep(2 * wire.CacheLease) // until it has heard
	found, err := admin.Do(patient, &wire.Request{Caller: &wire.Caller{}, Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: root, Names: [][]byte{name}}}})
	check(t, err)
	_, err = admin.Do(patient, &wire.Request{Caller: &wire.Caller{}, Op: &wire.Request_Create{
		Create: &wire.Create{Dir: found.Attr.Ref(), Name: []byte("new"), Mode: syscall.S_IFDIR | 0o755}}})
	check(t, err)
}
