package slow

import (
	"io"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/test/gridtest"
)

// For 20 s a client's new connections to the stores are closed at once, as by a relay or a firewall that has
// no room for more. Those that exist go on, so the primary hears the stores, and the client hears the primary.
func TestX1220CallsWaitWhileNoNewConnectionReachesALiveStore(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	data := noise(1 << 20)
	succeed(t, g.Client(gridtest.North).WriteFile(t.Context(), "closed", data, 0o644))

	d, until := g.Dialer(gridtest.North), time.Now().Add(20*time.Second)
	jam := func(to transport.Crossing) {
		isStore := slices.ContainsFunc(d.Grid.Stores(), func(n config.Node) bool { return n.Address == to.Address })
		if isStore && time.Now().Before(until) {
			runtime.Goexit() // on which the relay hangs up
		}
	}
	d.Place, d.Grid.Link = gridtest.Centre, gridtest.InterceptLink(t, jam, func(far io.Writer, near io.Reader) { _, _ = io.Copy(far, near) })
	c, err := client.Dial(transport.WithDialer(t.Context(), d), g.ConfigPath(), client.Options{})
	succeed(t, err)
	defer c.Close()

	var read, save oTally
	var both sync.WaitGroup
	both.Go(func() { read.do(func() error { _, err := c.ReadFile(t.Context(), "closed"); return err }) })
	both.Go(func() { save.do(func() error { return c.WriteFile(t.Context(), "new", data, 0o644) }) })
	both.Wait()
	read.check(t, "reads")
	save.check(t, "saves")
}
