package saves

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Each client knows of one store at each site, and so cannot go round one that is marked.
// The store thus has work throughout, and its mark cannot lapse.
func TestAStoreThatKeepsUpWithItsWorkLosesItsMark(t *testing.T) {
	gridtest.Long(t)
	const store = "northgate-store2"
	g := gridtest.Start(t, "--mounts=0")
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer func() { stop(); clients.Wait() }()
	for i := range lab.DefaultStores {
		u, contents := newUploader(t, g, gridtest.North, fmt.Sprint(i+1)), gridtest.Noise(1<<10)
		clients.Go(func() {
			for wait.Sleep(ctx, 20*time.Millisecond) {
				if err := u.upload(ctx, contents); err != nil && ctx.Err() == nil {
					t.Error(err)
					return
				}
			}
		})
	}
	g.Run("lab", "slow", store, "--disk-sync=1s")
	g.WaitFor("word of the slow store", func(r *status.Report) bool { return gridtest.NodeIn(r, store).Slow })
	g.Run("lab", "slow", store)
	g.WaitFor("the store to be cleared", func(r *status.Report) bool { return r.Primary != "" && !gridtest.NodeIn(r, store).Slow })
}
