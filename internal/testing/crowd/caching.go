package crowd

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	cacheForEach = 8 << 10 // bytes for a directory, with room to spare
	// useEvery keeps a client's cache lease from ever lapsing.
	useEvery = 200 * time.Millisecond
)

var (
	root    = &wire.Ref{Ino: wire.RootIno}
	treeTop = []byte("crowd")
)

// Plant makes the directories that the clients cache, unless they are there already.
func (c *Crowd) Plant(ctx context.Context, admin *metaclient.Router) error {
	mkdir := func(parent *wire.Ref, name []byte) (*wire.Reply, error) {
		return admin.Do(ctx, &wire.Request{Op: &wire.Request_Create{Create: &wire.Create{Dir: parent, Name: name, Mode: syscall.S_IFDIR | 0o755}}})
	}
	if c.Caching == 0 {
		return nil
	}
	top, err := mkdir(root, treeTop)
	if errors.Is(err, wire.Exists) {
		return nil
	} else if err != nil {
		return err
	}
	var group errgroup.Group
	for i := range c.Caching {
		group.Go(func() error {
			_, err := mkdir(top.Attr.Ref(), fmt.Append(nil, i))
			return err
		})
	}
	return group.Wait()
}

// useCache lists the directories until ctx ends. The first listing asks for two callbacks on
// each, and the rest are answered from memory. An error only means that the next one tries again.
func (c *Crowd) useCache(ctx context.Context, router *metaclient.Router) {
	for c.Caching > 0 && wait.Sleep(ctx, useEvery) {
		top, err := router.Do(ctx, &wire.Request{Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: root, Names: [][]byte{treeTop}}}})
		if err == nil {
			_, _ = router.Do(ctx, &wire.Request{Op: &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: top.Attr.Ref()}}})
		}
	}
}
