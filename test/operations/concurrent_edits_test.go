package operations

import (
	"fmt"
	"sync"
	"testing"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1081CommandsThatRunTogetherKeepEachOthersChangesToTheConfiguration(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	g.Kill(gridtest.South)
	want := map[string]string{}
	var commands sync.WaitGroup
	for i, name := range []string{gridtest.South + "-meta1", gridtest.South + "-meta2", gridtest.South + "-store1"} {
		address := fmt.Sprintf("127.0.0.1:%d", i+1)
		want[name] = address
		commands.Go(func() {
			if out, err := g.Command("node", "replace", name, "--address", address).CombinedOutput(); err != nil {
				t.Errorf("%s: %v: %s", name, err, out)
			}
		})
	}
	commands.Wait()
	now, err := config.Load(g.Config().Path())
	succeed(t, err)
	for name, address := range want {
		if node, _ := now.Node(name); node.Address != address {
			t.Errorf("%s is at %s, and not %s", name, node.Address, address)
		}
	}
}
