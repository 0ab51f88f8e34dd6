package slow

import (
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Unlike those of overload_defect_test.go, these use real crowds, and so depend on the processors' speed.
// They want eight cores, and about 4 GiB.

// oOneProcessorGrid starts a grid in which each process has one processor.
func oOneProcessorGrid(t *testing.T, flags ...string) *gridtest.Grid {
	gridtest.Binary(t)
	gridtest.Tools(t)
	t.Setenv("GOMAXPROCS", "1")
	defer os.Unsetenv("GOMAXPROCS")
	return gridtest.Start(t, flags...)
}

// journal/127, in small. After a failover every client fills its cache again, all at once. The servers that
// are left have a quarter of a processor each, in turns of 10 ms, which stands for four times as many clients.
func TestO14OneFailoverUnderACrowdCausesNoOther(t *testing.T) {
	gridtest.Long(t)
	for name, clients := range map[string]int{"control, 100 clients": 100, "990 clients": 990} {
		t.Run(name, func(t *testing.T) {
			failOverUnderACrowd(t, clients, 30*time.Millisecond, func(context.Context, *gridtest.Grid) {})
		})
	}
}

// The same with a tenth of a processor, which stands for 10,000 clients.
func TestX3556AFailoverUnderAGreaterCrowdIsABriefPause(t *testing.T) {
	knownbug.Open(t, "X3556")
	gridtest.Long(t)
	failOverUnderACrowd(t, 990, 90*time.Millisecond, func(ctx context.Context, g *gridtest.Grid) {
		var saves oTally
		for c := g.Client(gridtest.North); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			saves.do(func() error { return c.WriteFile(t.Context(), "saved", []byte("x"), 0o644) })
		}
		if saves.check(t, "saves"); saves.longest > 3*time.Second {
			t.Errorf("a save took %v", saves.longest)
		}
	})
}

// failOverUnderACrowd kills the primary. For 40 s the other servers are stopped for so long after each 10 ms.
func failOverUnderACrowd(t *testing.T, clients int, stopped time.Duration, meanwhile func(context.Context, *gridtest.Grid)) {
	g := oOneProcessorGrid(t, "--mounts=0", "--stores=2")
	crowd := g.Command("bench", "crowd", fmt.Sprint("--clients=", clients), "--users=1000", "--caching=1024", "--for=2m")
	succeed(t, crowd.Start())
	defer func() {
		_ = crowd.Process.Signal(syscall.SIGKILL)
		_ = crowd.Wait()
	}()
	time.Sleep(20 * time.Second)
	before := g.Status()
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	var stutterers sync.WaitGroup
	for _, node := range g.Config().Metas() {
		if pid := gridtest.ProcessOf(g, node.Name).PID; node.Name != before.Primary {
			stutterers.Go(func() { oStutter(ctx, pid, stopped, 10*time.Millisecond) })
		}
	}
	g.Kill(before.Primary)
	meanwhile(ctx, g)
	stutterers.Wait()
	after := g.WaitFor("a primary", func(r *status.Report) bool { return r.Primary != "" })
	if after.Epoch != before.Epoch+1 {
		t.Errorf("one server was killed, and the epoch went from %d to %d", before.Epoch, after.Epoch)
	}
}

// A job starts: a thousand new clients each read one small file. The servers of one role have a
// twentieth of a processor each, in turns so short that none is ever silent for over 0.1 s.
func startAJobOnBusyServers(t *testing.T, role string, crowd int) {
	gridtest.Long(t)
	g := oOneProcessorGrid(t, "--mounts=0", "--stores=2")
	succeed(t, g.Client(gridtest.North).WriteFile(t.Context(), "program", noise(300<<10), 0o644))
	g.WaitHealthy()
	ctx, cancel := context.WithCancel(t.Context())
	var stutterers sync.WaitGroup
	defer stutterers.Wait()
	defer cancel()
	for _, node := range g.Config().Nodes {
		if pid := gridtest.ProcessOf(g, node.Name).PID; node.Role == role {
			stutterers.Go(func() { oStutter(ctx, pid, 95*time.Millisecond, 5*time.Millisecond) })
		}
	}
	dialer := g.Dialer(gridtest.North)
	dialer.Grid.Link = ""
	clients := make([]*client.Client, crowd)
	var reads oTally
	oEach(len(clients), len(clients), func(i int) {
		reads.do(func() (err error) {
			if clients[i], err = client.Dial(transport.WithDialer(ctx, dialer), "", client.Options{}); err == nil {
				_, err = clients[i].ReadFile(ctx, "program")
			}
			return err
		})
	})
	cancel()
	reads.check(t, "first reads")
	oEach(len(clients), 64, func(i int) {
		if clients[i] != nil {
			clients[i].Close()
		}
	})
}

// Each of these takes minutes, so they are apart, and can run side by side.

func TestO15ASmallJobThatStartsOnBusyServersIsOnlySlow(t *testing.T) {
	gridtest.Long(t)
	startAJobOnBusyServers(t, config.RoleMeta, 10)
}

func TestO15AJobThatStartsOnBusyMetadataServersIsOnlySlow(t *testing.T) {
	gridtest.Long(t)
	startAJobOnBusyServers(t, config.RoleMeta, 1000)
}

func TestO15AJobThatStartsOnBusyStoresIsOnlySlow(t *testing.T) {
	gridtest.Long(t)
	startAJobOnBusyServers(t, config.RoleStore, 1000)
}
