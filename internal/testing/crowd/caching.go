package crowd

import (
	"context"
	"errors"
	"fmt"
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

// Plant makes the directories that the clients cache and save in, unless they are there already.
func (c *Crowd) Plant(ctx context.Context, router *metaclient.Router) error {
	admin := member{router: router}
	if _, err := admin.mkdir(ctx, root, savesTop, 0o1777); err != nil && !errors.Is(err, wire.Exists) {
		return err
	}
	if c.Caching == 0 {
		return nil
	}
	top, err := admin.mkdir(ctx, root, treeTop, 0o755)
	if errors.Is(err, wire.Exists) {
		return nil
	} else if err != nil {
		return err
	}
	var group errgroup.Group
	for i := range c.Caching {
		group.Go(func() error {
			_, err := admin.mkdir(ctx, top, fmt.Append(nil, i), 0o755)
			return err
		})
	}
	return group.Wait()
}

// useCache lists the directories until ctx ends. All but the first listing are answered from memory.
func (c *Crowd) useCache(ctx context.Context, m member) {
	for wait.Sleep(ctx, useEvery) {
		c.tally.time(ctx, &c.tally.second.Reads, func() error {
			top, err := m.find(ctx, treeTop)
			if err != nil {
				return err
			}
			reply, err := m.do(ctx, &wire.Request{Op: &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: top}}})
			if listed := len(reply.GetEntries()); err == nil && listed < c.Caching && !reply.GetMore() {
				c.wrong.CompareAndSwap(nil, new(fmt.Errorf("a listing had %d of %d directories", listed, c.Caching)))
			}
			return err
		})
	}
}
