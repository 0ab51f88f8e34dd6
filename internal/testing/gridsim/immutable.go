package gridsim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// keepImmutable has clients write a tree, which it freezes and thaws by turns.
func (r *run) keepImmutable(ctx context.Context) {
	// A call that fails may have any outcome, so its tree is not used again.
	for i := 0; wait.Sleep(ctx, time.Second); i++ {
		tree := fmt.Sprint("immutable", i)
		if r.library.MkdirAll(ctx, path.Join(sideDir, tree, "lib"), 0o777) != nil {
			continue
		}
		for wait.Sleep(ctx, rand.N(8*time.Second)) && r.freezeOnce(ctx, tree) {
		}
	}
}

// freezeOnce reports whether the tree may go on being used.
func (r *run) freezeOnce(ctx context.Context, tree string) bool {
	name, data := path.Join(tree, "lib", oneOf("a", "b")), bytes.Repeat(randomBytes(8), 1+rand.IntN(oneOf(10, 20_000)))
	check := func(when string) {
		for _, c := range r.clients {
			if got, err := c.Get(name); err == nil && !got.Stale && !bytes.Equal(got.Data, data) {
				r.trace.failf("%s read %d bytes from %s %s, which are not the %d that were saved", c.Name, len(got.Data), name, when, len(data))
			}
		}
	}
	if oneOf(r.clients...).Put(name, data, false) != nil {
		return false
	}
	// The reads that follow are then noted, while the file is frozen, thawed or saved again.
	if old := time.Now().Add(-100 * time.Hour); r.library.Chtimes(ctx, path.Join(sideDir, name), old, old) != nil {
		return false
	}
	check("while it was not frozen")
	if r.library.Freeze(ctx, path.Join(sideDir, tree)) != nil {
		return false
	}
	c := oneOf(r.clients...)
	refusal := c.Put(oneOf(name, path.Join(tree, "lib", "new")), []byte("late"), false)
	if refusal == nil {
		r.trace.failf("%s saved a file in %s, which is immutable", c.Name, tree)
	}
	check("while it was frozen")
	// After any other failure the change may still be on its way, and a thaw would let it in.
	return errors.Is(refusal, syscall.EROFS) && wait.Sleep(ctx, rand.N(3*time.Second)) &&
		r.library.ThawKeeping(ctx, path.Join(sideDir, tree), oneOf(0, 5*time.Second)) == nil
}
