package commands

import (
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1473AChmodBesideAPutIsNotLostToAnotherLink(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--rtt=20ms")
	near, far, ctx := g.Client(gridtest.North), g.Client(gridtest.South), t.Context()
	put := func(c *client.Client, name string) error {
		return c.Put(ctx, name, strings.NewReader("x"), client.PutOptions{})
	}
	for i := range 40 {
		name := fmt.Sprint("/f", i)
		succeed(t, put(near, name))
		succeed(t, near.Link(ctx, name, name+".snapshot"))
		var both sync.WaitGroup
		var putErr error
		both.Go(func() {
			time.Sleep(time.Duration(i) * 2 * time.Millisecond)
			putErr = put(near, name)
		})
		err := far.Chmod(ctx, name, 0o600)
		both.Wait()
		succeed(t, err)
		succeed(t, putErr)
		info, err := near.Stat(ctx, name)
		succeed(t, err)
		if info.Mode() != fs.FileMode(0o600) {
			t.Errorf("after its chmod, %s has the mode %v", name, info.Mode())
		}
		// Either of a file's names will do.
		succeed(t, near.Link(ctx, name, name+".second"))
		succeed(t, near.Chmod(ctx, name+".second", 0o640))
	}
}
