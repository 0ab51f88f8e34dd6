package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Loaded is a namespace that is on the grid already, as bulk.Names describes one.
type Loaded interface {
	Len() int
	Path(file int) []string
}

// A visitor is a worker among loaded files. It looks one up by its whole path, and
// then asks about it or touches it.
type visitor struct {
	*metadataRun
	router Router
	random *rand.Rand
	file   *wire.Attr // the last that it found
}

func (v *visitor) draw() int {
	files := v.Loaded.Len()
	if v.Uniform {
		return v.random.IntN(files)
	}
	const prime = 2654435761 // scatters the popular files, which would else share blocks
	return int(uint64(zipf(files, v.random.Float64())) * prime % uint64(files))
}

func (v *visitor) read(ctx context.Context) error {
	req, want := &wire.Request{Caller: &wire.Caller{}}, v.file
	switch dice := v.random.IntN(9); {
	case dice < 5 || v.file == nil:
		return v.lookUp(ctx, dice == 4 && v.file != nil)
	case dice < 7:
		req.Op = &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: want.Ref()}}
	default:
		req.Op = &wire.Request_Open{Open: &wire.Open{File: want.Ref(), Read: true}}
	}
	reply, err := v.ask(ctx, v.router, req)
	if err == nil && (reply.Stale || reply.Attr.GetIno() != want.Ino || reply.Attr.Size != want.Size) {
		return fmt.Errorf("%w: %v for %v", ErrWrongAnswer, reply, req)
	}
	return err
}

func (v *visitor) lookUp(ctx context.Context, absent bool) error {
	path, op := v.Loaded.Path(v.draw()), &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}}
	if absent {
		path[len(path)-1] += "~"
	}
	for _, name := range path {
		op.Names = append(op.Names, []byte(name))
	}
	reply, err := v.ask(ctx, v.router, &wire.Request{Caller: &wire.Caller{}, Op: &wire.Request_Lookup{Lookup: op}})
	switch {
	case absent && wire.KindOf(err) == wire.NotFound:
		return nil
	case err != nil:
		return fmt.Errorf("looking up %q: %w", path, err)
	case absent || reply.Stale || int(reply.Resolved) != len(path):
		return fmt.Errorf("%w: %v for %q", ErrWrongAnswer, reply, path)
	}
	v.file = reply.Attr
	return nil
}

// touch sets a file's time. Such writes fall all over the key space, which is what
// costs compaction most.
func (v *visitor) touch(ctx context.Context) error {
	now := time.Now().UnixNano()
	op := &wire.SetAttr{File: v.file.Ref(), Change: &wire.AttrChange{Mtime: &now}}
	_, err := v.router.Do(ctx, &wire.Request{Caller: &wire.Caller{}, Op: &wire.Request_SetAttr{SetAttr: op}})
	return err
}
