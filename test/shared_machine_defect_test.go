package test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Promise 4: a single-site save is on two machines, and survives the loss of one. Storage servers
// usually have several disks, and so several stores. Here each address of loopback is a machine.
func TestK2ASingleSiteSaveSurvivesTheLossOfAMachineThatHasTwoStores(t *testing.T) {
	knownbug.Open(t, "K2")
	gridtest.Long(t)
	t.Parallel()
	t.Run("a store on each machine", func(t *testing.T) { kLoseAMachine(t, 3, 4, 5, 6) })
	t.Run("two stores on each", func(t *testing.T) { kLoseAMachine(t, 3, 3, 4, 4) })
}

// kLoseAMachine puts Northgate's stores on the given machines, and loses the first of those.
func kLoseAMachine(t *testing.T, storesOn ...int) {
	t.Parallel()
	g, ctx := gridtest.New(t), t.Context()
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
	hosts := func(machines ...int) string {
		var names []string
		for _, m := range machines {
			names = append(names, fmt.Sprint(subnet, m))
		}
		return strings.Join(names, ",")
	}
	g.Run("init", "--dir", g.Dir, "--witness", hosts(21),
		"--meta", "northgate="+hosts(1, 2), "--store", "northgate="+hosts(storesOn...),
		"--meta", "southmere="+hosts(11, 12), "--store", "southmere="+hosts(13, 14))
	running := map[config.Node]*exec.Cmd{}
	for _, node := range g.Config().Nodes {
		running[node] = kStartNode(t, g, node)
	}
	kill := func(which func(config.Node) bool) {
		for node, cmd := range running {
			if which(node) {
				succeed(t, cmd.Process.Kill())
			}
		}
	}
	g.WaitHealthy()
	kill(func(n config.Node) bool { return n.Site == gridtest.South })
	g.WaitFor("one site", inMode(status.SingleSite))

	const files = 60
	writer, data := g.Client(gridtest.North), noise(100<<10) // too large to go inline
	for i := range files {
		succeed(t, writer.WriteFile(ctx, fmt.Sprint(i), data, 0o644))
	}
	kill(func(n config.Node) bool {
		host, _, _ := net.SplitHostPort(n.Address)
		return host == hosts(storesOn[0])
	})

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

func kStartNode(t *testing.T, g *gridtest.Grid, node config.Node) *exec.Cmd {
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
