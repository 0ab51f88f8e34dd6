// Package relay hands files from client to client while faults strike, and goes on
// using each name after an error, as people do. It knows only what the documents promise.
//
// Each pair of files has one runner, who makes one call at a time. So all that the pair
// can hold is known at each moment, and every answer that is not flagged is judged on the spot.
package relay

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
	"github.com/twinfs/twinfs/test/outside/way"
)

var (
	length  = flag.Duration("for", 0, "draw faults of 1 to 25 s for this long, in place of the usual few")
	only    = flag.String("fault", "", "with -for, draw only this fault")
	runners = flag.Int("runners", 96, "how many pairs of files to work on")
	pace    = flag.Duration("pace", 60*time.Millisecond, "the longest rest between a runner's changes")
)

const (
	north, south, witness = gridtest.North, gridtest.South, gridtest.Witness
	clock                 = "15:04:05.000"
)

func TestMain(m *testing.M) {
	syscall.Umask(0o022)
	gridtest.Main(m)
}

type relay struct {
	*gridtest.Grid
	t     *testing.T
	doors []*door

	phase    atomic.Int64 // odd from the start of a fault until every client has recovered
	stopping atomic.Bool

	mu     sync.Mutex
	counts map[string]int
}

func TestNothingThatFailedUndoesWhatCameAfter(t *testing.T) {
	gridtest.Long(t)
	g := &relay{Grid: gridtest.Start(t), t: t, counts: map[string]int{}}
	g.WaitHealthy()
	g.openDoors()
	var team []*runner
	var running sync.WaitGroup
	stop := func() { g.stopping.Store(true); running.Wait() }
	defer func() { g.release(); stop(); t.Log(g.counts) }()
	for n := range *runners {
		r := &runner{relay: g, dirs: [2]string{fmt.Sprint(n, "a"), fmt.Sprint(n, "b")}, belief: believe(state{})}
		g.must(errors.Join(g.doors[0].Mkdir(r.dirs[0]), g.doors[0].Mkdir(r.dirs[1])))
		team = append(team, r)
		running.Go(r.run)
	}
	for began := time.Now(); time.Since(began) < *length; {
		if f := pick(faults); *only == "" || f.name == *only {
			g.inflict(f, pick([]string{north, south}), time.Second+rand.N(pick([]time.Duration{8, 14, 24})*time.Second))
		}
	}
	if *length == 0 {
		// Look-ups are flagged within 5.5 s, clients give up after 7, and servers hang up after 20.
		g.inflict(faults[0], south, 11*time.Second)
		g.inflict(faults[0], south, 6*time.Second)
		g.inflict(faults[0], north, 6*time.Second)
		g.inflict(faults[1], north, 11*time.Second)
	}
	stop()
	for _, r := range team {
		running.Go(func() {
			for _, d := range g.doors {
				r.lookAtAll(func() *door { return d })
			}
		})
	}
}

// openDoors gives each site a Go client, a gateway, a mount, and a mount with a page cache.
func (g *relay) openDoors() {
	ctx, credentials := g.t.Context(), filepath.Join(g.Dir, "credentials")
	for _, site := range []string{north, south} {
		c, gateway := g.Client(site), site+"-gateway"
		https, err := way.NewGateway(g.Status().Gateways[gateway], filepath.Join(credentials, "admin.pem"), filepath.Join(credentials, gateway+".crt"))
		g.must(err)
		g.t.Cleanup(https.Close)
		g.doors = append(g.doors,
			&door{Way: way.Client(ctx, c), name: site + "-client", site: site, files: clientFiles{ctx, c}},
			&door{Way: https, name: gateway, site: site},
			mountDoor(site+"-mount", site, g.Mount(site)),
			mountDoor(site+"-cached", site, g.mountCached(site)))
	}
}

func mountDoor(name, site, dir string) *door {
	m := &way.Mount{Root: dir}
	return &door{Way: m, name: name, site: site, mount: m, files: mountFiles{m}}
}

func (g *relay) mountCached(site string) string {
	dir := g.t.TempDir()
	mount := g.Command("mount", dir, "--site", site, "--page-cache")
	mount.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	g.must(mount.Start())
	g.t.Cleanup(func() { g.must(errors.Join(mount.Process.Signal(syscall.SIGTERM), mount.Wait())) })
	g.must(os.MkdirAll(g.Mount(site)+"/landmark", 0o755))
	gridtest.Eventually(g.t, "the mount", func() error { _, err := os.Stat(dir + "/landmark"); return err })
	return dir
}

func (g *relay) anyDoor() *door {
	for {
		if d := pick(g.doors); !d.dead.Load() {
			return d
		}
	}
}

func (g *relay) faulty() bool { return g.phase.Load()%2 == 1 && !g.stopping.Load() }

func (g *relay) count(what string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.counts[what]++
}

func (g *relay) must(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}
