package failover

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Promise 4: a single-site save is on two machines, and survives the loss of one. Storage servers
// usually have several disks, and so several stores. Here each address of loopback is a machine.
func TestK2ASingleSiteSaveSurvivesTheLossOfAMachineThatHasTwoStores(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	t.Run("a store on each machine", func(t *testing.T) { loseAMachine(t, 3, 4, 5, 6) })
	t.Run("two stores on each", func(t *testing.T) { loseAMachine(t, 3, 3, 4, 4) })
}

// loseAMachine puts Northgate's stores on the given machines, and loses the first of those.
func loseAMachine(t *testing.T, storesOn ...int) {
	t.Parallel()
	ctx := t.Context()
	g, loseMachine := startNorthgateAlone(t, []int{1, 2}, storesOn)
	g.WaitFor("one site", inMode(status.SingleSite))

	const files = 60
	writer, data := g.Client(gridtest.North), noise(100<<10) // too large to go inline
	for i := range files {
		succeed(t, writer.WriteFile(ctx, fmt.Sprint(i), data, 0o644))
	}
	loseMachine(storesOn[0])

	reader, failures := g.Client(gridtest.North), make([]error, files)
	patiently, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	var reading sync.WaitGroup
	for i := range files {
		reading.Go(func() {
			got, err := reader.ReadFile(patiently, fmt.Sprint(i))
			if failures[i] = err; err == nil && !bytes.Equal(got, data) {
				failures[i] = fmt.Errorf("file %d has the wrong bytes", i)
			}
		})
	}
	reading.Wait()
	var lost []error
	for _, err := range failures {
		if err != nil {
			lost = append(lost, err)
		}
	}
	if len(lost) > 0 {
		t.Errorf("%d of %d confirmed files went with one machine; the first: %v", len(lost), files, lost[0])
	}
}

// No name has to resolve, since each store is told what to listen on.
func TestX134AStoreRefusesToRunBesideAnotherUnderASecondName(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.New(t)
	g.Run("init", "--dir", g.Dir, "--witness=127.0.0.1:1", "--meta=a=127.0.0.1:2,127.0.0.1:3", "--meta=b=127.0.0.1:4,127.0.0.1:5",
		"--store=a=one.invalid,192.0.2.1", "--store=b=127.0.0.1:6")
	grid := g.Config()
	for i, node := range grid.Nodes {
		if node.Role == config.RoleStore {
			grid.Nodes[i].Listen = fmt.Sprintf("127.%d.%d.%d:7400", 1+rand.IntN(250), rand.IntN(250), 1+i)
		}
	}
	succeed(t, grid.Save())
	first, second := grid.Stores()[0], grid.Stores()[1]
	startNodeProcess(t, g, first)
	gridtest.Eventually(t, "the first store to listen", func() error {
		conn, err := net.Dial("tcp", first.Listen)
		if err == nil {
			conn.Close()
		}
		return err
	})
	wantRefusal(t, g, first.Name+" runs on this machine too", second.Role, second.Name)
}

// Names, and the bytes of small files, are on the metadata servers alone.
func TestX135ASiteWhoseMetadataServersShareAMachineTakesNoChangeAlone(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, _ := startNorthgateAlone(t, []int{1, 1}, []int{3, 4})
	wantNoSaveAlone(t, g)
}

func wantNoSaveAlone(t *testing.T, g *gridtest.Grid) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for north := g.Client(gridtest.North); ctx.Err() == nil; time.Sleep(time.Second) {
		if north.WriteFile(ctx, "file", []byte("small"), 0o644) == nil {
			t.Fatal("a save was confirmed that is on one machine")
		}
	}
	g.WaitFor("the grid to say so", inMode(status.ReadOnly))
}

// `twinfs node replace` restarts none of the other servers.
func TestX234AServerThatIsMovedCountsAsOnItsNewMachine(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	t.Run("apart", func(t *testing.T) {
		t.Parallel()
		g, _ := startNorthgateAlone(t, []int{1, 1}, []int{3, 4}, 2)
		g.WaitFor("one site", inMode(status.SingleSite))
	})
	t.Run("together", func(t *testing.T) {
		t.Parallel()
		g, _ := startNorthgateAlone(t, []int{1, 2}, []int{3, 4}, 1)
		wantNoSaveAlone(t, g)
	})
}

// startNorthgateAlone puts Northgate's servers on the given machines, makes any moves
// of its second metadata server, and kills Southmere once all is well.
func startNorthgateAlone(t *testing.T, metasOn, storesOn []int, moves ...int) (g *gridtest.Grid, loseMachine func(int)) {
	g = gridtest.New(t)
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
	hosts := func(machines ...int) string {
		var names []string
		for _, m := range machines {
			names = append(names, fmt.Sprint(subnet, m))
		}
		return strings.Join(names, ",")
	}
	g.Run("init", "--dir", g.Dir, "--witness", hosts(21),
		"--meta", "northgate="+hosts(metasOn...), "--store", "northgate="+hosts(storesOn...),
		"--meta", "southmere="+hosts(11, 12), "--store", "southmere="+hosts(13, 14))
	running := map[config.Node]*exec.Cmd{}
	for _, node := range g.Config().Nodes {
		running[node] = startNodeProcess(t, g, node)
	}
	kill := func(which func(config.Node) bool) {
		for node, cmd := range running {
			if which(node) {
				succeed(t, cmd.Process.Kill())
			}
		}
	}
	g.WaitHealthy()
	for _, machine := range moves {
		const name = "northgate-meta2"
		kill(func(n config.Node) bool { return n.Name == name })
		g.WaitFor("it to be dropped", func(r *status.Report) bool {
			return slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Name == name && !n.InSync })
		})
		g.Run("node", "replace", name, "--force", "--address", hosts(machine)+":7499", "--data", g.Disk(name+"-new"))
		node, _ := g.Config().Node(name)
		running[node] = startNodeProcess(t, g, node)
		g.WaitHealthy()
	}
	kill(func(n config.Node) bool { return n.Site == gridtest.South })
	return g, func(machine int) {
		kill(func(n config.Node) bool {
			host, _, _ := net.SplitHostPort(n.Address)
			return host == hosts(machine)
		})
	}
}

func startNodeProcess(t *testing.T, g *gridtest.Grid, node config.Node) *exec.Cmd {
	cmd := g.Command(node.Role, node.Name)
	if node.Role == config.RoleWitness {
		cmd = g.Command(node.Role)
	}
	path := lab.LogPath(g.Dir, node.Name)
	succeed(t, os.MkdirAll(filepath.Dir(path), 0o755))
	log, err := os.Create(path)
	succeed(t, err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	succeed(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGKILL) // it may be dead already
		_ = cmd.Wait()
	})
	return cmd
}
