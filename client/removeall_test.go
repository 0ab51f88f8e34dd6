package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A slowContext calls a function whenever a request made with it looks for a value, as each change does once it is answered.
type slowContext struct {
	context.Context
	meanwhile func()
}

func (c slowContext) Value(key any) any {
	c.meanwhile()
	return c.Context.Value(key)
}

// A removal that is held up, as by a large tree, comes back to directories that another has removed and that have been freed.
func TestX321ARemovalSucceedsThoughAnotherFinishedItLongBefore(plain *testing.T) {
	plain.Parallel()
	g := gridtest.Start(plain, "--mounts=0", "--stores=2", "--rtt=1ms", "--set=grace=1s")
	t := trial{plain, plain.Context(), g.Client(gridtest.North).Dir, g.Client(gridtest.South).Dir}
	t.must(t.near.MkdirAll(t.ctx, "top/sub/deep", 0o755))
	t.write("top/sub/deep/f", "")
	sub, err := t.near.Lookup(t.ctx, "top/sub")
	t.must(err)
	held, resume, removed := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	hold := sync.OnceFunc(func() { close(held); <-resume })
	go func() {
		removed <- t.far.RemoveAll(slowContext{t.ctx, func() {
			if _, err := t.near.Stat(t.ctx, "top/sub/deep/f"); errors.Is(err, fs.ErrNotExist) {
				hold()
			}
		}}, "top")
	}()
	select {
	case <-held:
	case err := <-removed:
		t.Fatal("the removal was not held up, and gave", err)
	}
	t.must(t.near.RemoveAll(t.ctx, "top/sub"))
	gridtest.Eventually(t, "the directory to be freed", func() error {
		if _, err := sub.Stat(t.ctx); !errors.Is(err, syscall.ESTALE) {
			return fmt.Errorf("its stat gives %v", err)
		}
		return nil
	})
	close(resume)
	t.must(<-removed)
	t.fails(errOf(t.near.Stat(t.ctx, "top")), fs.ErrNotExist)
}

func TestX4042ARemovalWhoseContextEndsDoesNotHideThatItMayHaveHappened(plain *testing.T) {
	plain.Parallel()
	gridtest.Long(plain)
	g := gridtest.Start(plain, "--mounts=0", "--stores=2", "--rtt=1ms")
	t := trial{plain, plain.Context(), g.Client(gridtest.North).Dir, g.Client(gridtest.South).Dir}
	t.write("f", "")
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	err := t.far.RemoveAll(slowContext{ctx, func() {
		if _, err := t.near.Stat(t.ctx, "f"); errors.Is(err, fs.ErrNotExist) {
			cancel()
		}
	}}, "f")
	t.fails(err, client.ErrUnknownOutcome)
	t.fails(err, context.Canceled)
}
