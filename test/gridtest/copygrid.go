package gridtest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/transport"
)

// A CopyGrid is a grid with short timers, the files that it should hold, and a
// way to ask the stores themselves what they have.
type CopyGrid struct {
	*Grid
	T      testing.TB
	Ctx    context.Context
	North  *client.Client
	Router *metaclient.Router
	Stores *storeclient.Client
	Files  map[string][]byte
}

// StartCopyGrid makes the test parallel, and starts a CopyGrid, which has no mounts unless the flags ask for some.
func StartCopyGrid(t testing.TB, flags ...string) *CopyGrid {
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	// The grace period must outlast the 2 s between a client's reports of what it holds.
	flags = append([]string{"--mounts=0", "--rtt=2ms", "--set=grace=3s"}, flags...)
	g := &CopyGrid{Grid: Start(t, flags...), T: t, Ctx: t.Context(), Files: map[string][]byte{}}
	g.North = g.Client(North)
	quiet := slog.New(slog.DiscardHandler)
	g.Router = metaclient.New(metaclient.Options{Dialer: g.Dialer(North), Log: quiet})
	grid := g.Config()
	grid.Link = ""
	_, asMeta, err := transport.NodeDialer(grid, grid.Metas()[0].Name, config.RoleMeta)
	g.Must(err)
	g.Stores = storeclient.New(storeclient.Options{Dialer: asMeta, Stores: g.ListStores, Log: quiet})
	t.Cleanup(func() {
		g.Stores.Close()
		g.Router.Close()
	})
	return g
}

func (g *CopyGrid) Must(err error) {
	g.T.Helper()
	if err != nil {
		g.T.Fatal(err)
	}
}

// Fill saves some small files, and two that are too large to be packed.
func (g *CopyGrid) Fill(prefix string, count int) {
	g.T.Helper()
	var group errgroup.Group
	group.SetLimit(64)
	for i := range count {
		name, data := fmt.Sprint(prefix, i), Noise(1+rand.IntN(8<<10))
		if i < 2 {
			data = Noise(1 << 20)
		}
		g.Files[name] = data
		group.Go(func() error { return WriteInPlace(g.Ctx, g.North, name, data, 0o644) })
	}
	g.Must(group.Wait())
}

func (g *CopyGrid) Save(name string, data []byte) {
	g.T.Helper()
	g.Files[name] = data
	g.Must(WriteInPlace(g.Ctx, g.North, name, data, 0o640))
}

func (g *CopyGrid) Remove(name string) {
	g.T.Helper()
	delete(g.Files, name)
	g.Must(g.North.Remove(g.Ctx, name))
}

func (g *CopyGrid) AppendTo(name string, data []byte) error {
	f, err := g.North.OpenFile(g.Ctx, name, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	if _, err := f.Write(data); err != nil {
		f.Close()
		return err
	}
	g.Files[name] = append(g.Files[name], data...)
	return f.Close()
}

// AtOnce runs do for each name, many at a time.
func (g *CopyGrid) AtOnce(names []string, do func(name string) error) {
	g.T.Helper()
	var group errgroup.Group
	group.SetLimit(256)
	for _, name := range names {
		group.Go(func() error { return do(name) })
	}
	g.Must(group.Wait())
}

// ReadAll checks every file through a new client, which has cached nothing.
func (g *CopyGrid) ReadAll(site string) {
	g.T.Helper()
	c := g.Client(site)
	var group errgroup.Group
	group.SetLimit(32)
	for name, want := range g.Files {
		group.Go(func() error {
			got, err := c.ReadFile(g.Ctx, name)
			if err == nil && !bytes.Equal(got, want) {
				return fmt.Errorf("%s has the wrong bytes", name)
			}
			return err
		})
	}
	g.Must(group.Wait())
}

// ReadFromOnly kills the other site's stores, so that no read can fall back on them.
func (g *CopyGrid) ReadFromOnly(site string) {
	g.T.Helper()
	for _, node := range g.Config().Stores() {
		if node.Site != site {
			g.Kill(node.Name)
		}
	}
	g.ReadAll(site)
}

// EmptySafetyNet discards what was kept for having been replaced or removed around an outage.
func (g *CopyGrid) EmptySafetyNet() {
	g.T.Helper()
	_, err := g.North.EmptyTrash(g.Ctx, "/")
	g.Must(err)
	_, err = g.North.DiscardVersions(g.Ctx, "/")
	g.Must(err)
}

// OutlastTheSweep returns once a file that was deleted after the call began has
// left the stores at a site. Whatever else was going to be deleted is gone by then.
func (g *CopyGrid) OutlastTheSweep(site string) {
	g.T.Helper()
	data := Noise(1 << 20)
	g.Save("canary", data)
	g.Remove("canary")
	g.EmptySafetyNet()
	Eventually(g.T, "deletion at "+site, func() error {
		if g.IntactAt(site, data) {
			return errors.New("the deleted file is still there")
		}
		return nil
	})
}

// Fsck runs the command, and checks that its exit code goes with its report.
func (g *CopyGrid) Fsck(flags ...string) *fsck.Report {
	g.T.Helper()
	output, err := g.Command(append([]string{"fsck", "--json"}, flags...)...).Output()
	report := &fsck.Report{}
	if bad := json.Unmarshal(output, report); bad != nil || (report.Damaged || report.StoresSkipped > 0) != (err != nil) {
		g.T.Fatalf("fsck: %v, %v\n%s", err, bad, output)
	}
	return report
}

// WantFindings fails unless the report lists just these paths, under these kinds.
func (g *CopyGrid) WantFindings(r *fsck.Report, want map[string]fsck.Kind) {
	g.T.Helper()
	got := map[string]fsck.Kind{}
	for _, f := range r.Findings {
		got[f.Path] = f.Kind
	}
	if !maps.Equal(got, want) {
		g.T.Fatalf("fsck found %+v, want %v", r.Findings, want)
	}
}

// WantSound waits for repair, then has fsck read every byte and compare all servers.
func (g *CopyGrid) WantSound() {
	g.T.Helper()
	g.WaitHealthy()
	if r := g.Fsck("--verify"); len(r.Findings) > 0 || !r.Complete || len(r.Compared) != 4 {
		g.T.Fatalf("fsck: %+v", r)
	}
}
