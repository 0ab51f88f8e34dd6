package gridsim

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/relaynode"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/gridsim/simdisk"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// addRelay adds a machine whose program is `twinfs relay`.
func (c *cluster) addRelay(relay config.Relay) {
	m := c.addMachine(relay.Name, lab.Centre, nil)
	m.node = relay.Node()
	disk := simdisk.New()
	disk.SyncTime = func() time.Duration { return c.world.SyncTime }
	m.program = func(ctx context.Context, _ *incarnation) error {
		grid, err := config.Load(c.grid.Path())
		if err != nil {
			return err
		}
		// A relay syncs no block, so it must make do with whatever a crash has left of them.
		if disk = disk.Copy(); oneOf(true, false) {
			disk = disk.AfterPowerLoss()
		}
		var rotting sync.WaitGroup
		defer rotting.Wait()
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		rotting.Go(func() { keepRotting(ctx, disk) })
		return relaynode.Run(ctx, relaynode.Options{
			Grid: grid, Name: relay.Name, CacheBytes: oneOf[int64](100<<10, 16<<20), Log: m.log,
			Disk: disk, CacheDir: oneOf("", dataDir, dataDir, dataDir, dataDir), DiskBytes: oneOf[int64](1<<20, 64<<20),
		})
	}
}

// keepRotting damages a relay's files. It checks no block, so their readers must.
func keepRotting(ctx context.Context, disk *simdisk.Disk) {
	for wait.Sleep(ctx, rand.N(10*time.Second)) {
		for _, name := range disk.Files(dataDir) {
			if info, err := disk.Stat(name); err == nil && oneOf(true, false) {
				disk.Spoil(name, rand.N(8*info.Size()))
				disk.Flip(name, rand.N(info.Size()), rand.IntN(8))
			}
		}
	}
}

// startRelays starts the centre's relays, if it has any, and then leaves its mount no other route out.
func (c *cluster) startRelays(ctx context.Context, mount *machine) error {
	for _, relay := range c.grid.Relays {
		if err := c.Do(ctx, lab.Start, relay.Name); err != nil {
			return err
		}
		mount.NoRouteOut = true
	}
	return nil
}

// keepPinning pins the checker's files and releases them, until ctx ends. A pin may fail in any fault.
// What matters is that the centre's reads, which are checked, then come from pinned blocks and their leaves.
func keepPinning(ctx context.Context, dialer *transport.Dialer, log *slog.Logger) {
	c, err := client.Dial(transport.WithDialer(ctx, dialer), "", client.Options{})
	if err != nil {
		return
	}
	defer c.Close()
	for wait.Sleep(ctx, rand.N(20*time.Second)) {
		top, err := c.Find(ctx, checkDir, false)
		if err == nil && oneOf(true, true, false) {
			_, err = top.Pin(ctx, oneOf(10*time.Second, time.Hour), func(*client.Entry, error) {})
		} else if err == nil {
			_, err = c.Release(ctx, top.Path())
		}
		log.Info("pinned or released", "error", err)
	}
}

// keepRereading reads parts of one file over and over, with almost no cache of its own. A mount seldom asks for a block twice, and so seldom gets one from a relay's disk.
func (c *cluster) keepRereading(ctx context.Context, dialer *transport.Dialer) {
	reader, err := client.Dial(transport.WithDialer(ctx, dialer), "", client.Options{Cache: client.NewCache(1)})
	if err != nil {
		return
	}
	defer reader.Close()
	name, contents := path.Join(sideDir, fmt.Sprint("reread-", rand.Uint64())), randomBytes(150<<10)
	for reader.WriteFile(ctx, name, contents, 0o644) != nil {
		if !wait.Sleep(ctx, 10*time.Second) {
			return
		}
	}
	for wait.Sleep(ctx, rand.N(4*time.Second)) {
		f, err := reader.Open(ctx, name)
		if err != nil {
			continue
		}
		at := oneOf(0, rand.IntN(len(contents)))
		got := make([]byte, oneOf(4<<10, len(contents)))
		if n, _ := f.ReadAt(got, int64(at)); !bytes.HasPrefix(contents[at:], got[:n]) {
			c.trace.failf("%s was read through a relay with other bytes, from %d on", name, at)
		}
		_ = f.Close() // it has written nothing
	}
}
