package crowd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	saveEvery = time.Second // on average
	saveBytes = 4 << 10
	checkFor  = time.Minute
)

var savesTop = []byte("crowd-saves")

// A member is one client, and the user that it acts for.
type member struct {
	router *metaclient.Router
	dialer *transport.Dialer
	caller *wire.Caller // nil unless the credential is a centre's
}

func (m member) do(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	req.Caller = m.caller
	return m.router.Do(ctx, req)
}

// find looks a name up in the root.
func (m member) find(ctx context.Context, name []byte) (*wire.Ref, error) {
	return refOf(m.do(ctx, &wire.Request{Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: root, Names: [][]byte{name}}}}))
}

func (m member) mkdir(ctx context.Context, parent *wire.Ref, name []byte, mode uint32) (*wire.Ref, error) {
	return refOf(m.do(ctx, &wire.Request{Op: &wire.Request_Create{Create: &wire.Create{Dir: parent, Name: name, Mode: syscall.S_IFDIR | mode}}}))
}

func refOf(reply *wire.Reply, err error) (*wire.Ref, error) {
	if err != nil {
		return nil, err
	}
	return reply.Attr.Ref(), nil
}

// work returns when ctx ends.
func (c *Crowd) work(ctx context.Context, m member, saves bool) {
	var jobs sync.WaitGroup
	if c.Caching > 0 {
		jobs.Go(func() { c.useCache(ctx, m) })
	}
	if saves {
		jobs.Go(func() { c.save(ctx, m) })
	}
	<-ctx.Done()
	jobs.Wait()
}

// save fills a directory of the member's own until ctx ends, and then reads it back.
func (c *Crowd) save(ctx context.Context, m member) {
	engine := files.New(files.Options{Router: m.router, Dialer: m.dialer})
	defer engine.Close()
	var dir *wire.Ref
	var saved []int
	for n := 0; wait.Sleep(ctx, saveEvery/2+rand.N(saveEvery)); n++ {
		c.tally.time(ctx, &c.tally.second.Saves, func() error {
			if dir == nil {
				top, err := m.find(ctx, savesTop)
				if err == nil {
					dir, err = m.mkdir(ctx, top, fmt.Append(nil, rand.Uint64()), 0o755)
				}
				return err
			}
			put, err := engine.Put(ctx, m.caller, &wire.Create{Dir: dir, Name: fmt.Append(nil, n), Mode: 0o644})
			if err != nil {
				return err
			}
			if err := put.Write(ctx, contentsOf(dir, n)); err != nil {
				put.Abort()
				return err
			}
			if _, err = put.Commit(ctx); err == nil {
				saved = append(saved, n)
			}
			return err
		})
	}
	after, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkFor)
	defer cancel()
	for _, n := range saved {
		if err := m.check(after, engine, dir, n); err != nil {
			c.wrong.CompareAndSwap(nil, new(fmt.Errorf("reading back file %d of directory %d: %w", n, dir.GetIno(), err)))
			return
		}
		c.checked.Add(1)
	}
}

func contentsOf(dir *wire.Ref, n int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%24d%8d", dir.GetIno(), n), saveBytes/32)
}

// check reads back a file whose save was confirmed.
func (m member) check(ctx context.Context, engine *files.Engine, dir *wire.Ref, n int) error {
	file, err := refOf(m.do(ctx, &wire.Request{Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: dir, Names: [][]byte{fmt.Append(nil, n)}}}}))
	if err != nil {
		return err
	}
	h, err := engine.Open(ctx, m.caller, file, files.Flags{Read: true})
	if err != nil {
		return err
	}
	defer h.Discard()
	got := make([]byte, saveBytes+1)
	if size, err := h.ReadAt(ctx, got, 0); !bytes.Equal(got[:size], contentsOf(dir, n)) {
		return cmp.Or(err, errors.New("it has the wrong bytes"))
	}
	return nil
}
