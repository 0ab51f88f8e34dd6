package metaclient

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/cluster/witness"
	"github.com/twinfs/twinfs/internal/meta"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// realServersL runs a grid's metadata servers and its witness in this process.
func realServersL(t *testing.T) *testgrid.Grid {
	g := testgrid.New(t)
	run := map[string]func(context.Context, *config.Grid, string, vfs.FS, *slog.Logger) error{
		config.RoleMeta: meta.Run, config.RoleWitness: witness.Run,
	}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for _, node := range g.Nodes {
		if serve := run[node.Role]; serve != nil {
			servers.Go(func() { _ = serve(t.Context(), g.Grid, node.Name, vfs.Default, slog.New(slog.DiscardHandler)) })
		}
	}
	return g
}

// A mount makes a regular file after it has answered the kernel's MKNOD, so outside the lock that keeps
// a directory's chmod apart from its other changes. This is the order of events that test/writebehind meets by chance.
func TestL1AChmodFollowsEveryCreationThatWasAnsweredBeforeItWasSent(t *testing.T) {
	knownbug.Open(t, "L1")
	g := realServersL(t)
	for name, mode := range map[string]uint32{"control, the directory stays writable": 0o700, "the directory becomes read-only": 0o555} {
		t.Run(name, func(t *testing.T) {
			r := New(Options{Dialer: g.Dialer(config.Admin), CacheBytes: 1 << 20, WriteBehind: true})
			defer r.Close()
			ctx, ada := t.Context(), &wire.Caller{Uid: 1000, Gid: 1000}
			create := func(dir *wire.Ref, name string, mode uint32) (*wire.Reply, error) {
				op := &wire.Create{Dir: dir, Name: []byte(name), Mode: mode, Exclusive: true}
				return r.Do(ctx, &wire.Request{Caller: ada, Op: &wire.Request_Create{Create: op}})
			}
			fsync := func() error { return r.Barrier(func() *wire.Caller { return ada }, Sync, new(LossMark)).Wait(ctx) }

			// The goroutine that sends the delegation's changes is held up twice.
			firstHeld, secondAnswered, chmodSent := make(chan struct{}), make(chan struct{}), make(chan struct{})
			var once [2]sync.Once
			start := r.behind.start
			r.behind.start = func(ctx context.Context, req *wire.Request) *Call {
				switch name := string(req.GetCreate().GetName()); {
				case name == "first" && req.Delegated.GetBehind():
					once[0].Do(func() { close(firstHeld) })
					<-secondAnswered
				case name == "second" && req.Delegated.GetBehind():
					select {
					case <-chmodSent:
					case <-time.After(100 * time.Millisecond):
					}
				case req.GetSetAttr() != nil:
					defer once[1].Do(func() { close(chmodSent) })
				}
				return start(ctx, req)
			}

			// The directory is made strictly, so that its parent is not delegated.
			resume := r.SuspendWriteBehind()
			var made *wire.Reply
			for deadline := time.Now().Add(time.Minute); made.GetAttr() == nil; time.Sleep(50 * time.Millisecond) {
				var err error
				if made, err = create(&wire.Ref{Ino: wire.RootIno}, fmt.Sprint("job", time.Now().UnixNano()), syscall.S_IFDIR|0o755); time.Now().After(deadline) {
					t.Fatal(err)
				}
			}
			resume()
			dir := made.Attr.Ref()
			for i := 0; r.WriteBehindStats().Answered == 0; i++ {
				if _, err := create(dir, fmt.Sprint(i), syscall.S_IFREG|0o644); err != nil || i == 1000 {
					t.Fatalf("nothing is written behind: %v", err)
				}
			}

			if _, err := create(dir, "first", syscall.S_IFREG|0o644); err != nil {
				t.Fatal(err)
			}
			select {
			case <-firstHeld:
			case <-time.After(5 * time.Second):
				t.Fatal("the first file was not written behind")
			}
			chmod := make(chan error, 1)
			go func() {
				set := &wire.SetAttr{File: dir, Change: &wire.AttrChange{Mode: &mode}}
				_, err := r.Do(ctx, &wire.Request{Caller: ada, Op: &wire.Request_SetAttr{SetAttr: set}})
				chmod <- err
			}()
			time.Sleep(30 * time.Millisecond) // for it to wait until the first has been sent
			time.AfterFunc(30*time.Millisecond, func() { close(secondAnswered) })
			_, second := create(dir, "second", syscall.S_IFREG|0o644)

			if err := <-chmod; err != nil {
				t.Errorf("the chmod: %v", err)
			}
			if err := fsync(); err != nil {
				t.Errorf("the second creation gave %v, and with no fault the next fsync gave: %v", second, err)
			}
		})
	}
}
