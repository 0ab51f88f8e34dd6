package test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A copyGrid is a grid with short timers, the files that it should hold, and a
// way to ask the stores themselves what they have.
type copyGrid struct {
	*gridtest.Grid
	t      testing.TB
	ctx    context.Context
	north  *client.Client
	router *metaclient.Router
	stores *storeclient.Client
	files  map[string][]byte
}

func startCopyGrid(t testing.TB, flags ...string) *copyGrid {
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	// The grace period must outlast the 2 s between a client's reports of what it holds.
	flags = append([]string{"--mounts=0", "--rtt=2ms", "--set=grace=3s"}, flags...)
	g := &copyGrid{Grid: gridtest.Start(t, flags...), t: t, ctx: t.Context(), files: map[string][]byte{}}
	g.north = g.Client(gridtest.North)
	quiet := slog.New(slog.DiscardHandler)
	g.router = metaclient.New(metaclient.Options{Dialer: g.Dialer(gridtest.North), Log: quiet})
	grid := g.Config()
	grid.Link = ""
	_, asMeta, err := transport.NodeDialer(grid, grid.Metas()[0].Name, config.RoleMeta)
	g.must(err)
	g.stores = storeclient.New(storeclient.Options{Dialer: asMeta, Stores: g.listStores, Log: quiet})
	t.Cleanup(func() {
		g.stores.Close()
		g.router.Close()
	})
	return g
}

func (g *copyGrid) must(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func (g *copyGrid) listStores(ctx context.Context) ([]*wire.StoreInfo, error) {
	reply, err := g.router.Do(ctx, &wire.Request{Op: &wire.Request_ListStores{ListStores: &wire.ListStores{}}})
	return reply.GetStores(), err
}

func noise(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(rand.Uint32())
	}
	return data
}

// fill saves some small files, and two that are too large to be packed.
func (g *copyGrid) fill(prefix string, count int) {
	g.t.Helper()
	var group errgroup.Group
	group.SetLimit(64)
	for i := range count {
		name, data := fmt.Sprint(prefix, i), noise(1+rand.IntN(8<<10))
		if i < 2 {
			data = noise(1 << 20)
		}
		g.files[name] = data
		group.Go(func() error { return writeInPlace(g.ctx, g.north, name, data, 0o644) })
	}
	g.must(group.Wait())
}

func (g *copyGrid) appendTo(name string, data []byte) error {
	f, err := g.north.OpenFile(g.ctx, name, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	if _, err := f.Write(data); err != nil {
		f.Close()
		return err
	}
	g.files[name] = append(g.files[name], data...)
	return f.Close()
}

// readAll checks every file through a new client, which has cached nothing.
func (g *copyGrid) readAll(site string) {
	g.t.Helper()
	c := g.Client(site)
	var group errgroup.Group
	group.SetLimit(32)
	for name, want := range g.files {
		group.Go(func() error {
			got, err := c.ReadFile(g.ctx, name)
			if err == nil && !bytes.Equal(got, want) {
				return fmt.Errorf("%s has the wrong bytes", name)
			}
			return err
		})
	}
	g.must(group.Wait())
}

type storedCopy struct {
	*wire.ListedCopy
	store *wire.StoreInfo
}

// census lists the copies on every store but the absent.
func (g *copyGrid) census(absent ...string) (copies []storedCopy, err error) {
	stores, err := g.listStores(g.ctx)
	if err != nil {
		return nil, err
	}
	epoch := g.Status().Epoch
	for _, store := range stores {
		if slices.Contains(absent, store.Name) {
			continue
		}
		list, err := g.stores.Command(g.ctx, store, &wire.StoreCommand{Epoch: epoch, List: &wire.ListCopies{}})
		if err != nil {
			return nil, err
		}
		for _, c := range list.Copies {
			copies = append(copies, storedCopy{ListedCopy: c, store: store})
		}
	}
	return copies, nil
}

// emptySafetyNet discards what was kept for having been replaced or removed around an outage.
func (g *copyGrid) emptySafetyNet() {
	g.t.Helper()
	_, err := g.north.EmptyTrash(g.ctx, "/")
	g.must(err)
	_, err = g.north.DiscardVersions(g.ctx, "/")
	g.must(err)
}

// waitForOneCopyAtEachSite waits until the stores hold each file's bytes once at
// each site, and nothing else, and the primary knows of nothing left to do.
func (g *copyGrid) waitForOneCopyAtEachSite(absent ...string) {
	g.t.Helper()
	var want uint64
	for _, data := range g.files {
		want += uint64(len(data))
	}
	gridtest.Eventually(g.t, "one copy at each site", func() error {
		survey := &wire.Upkeep{Op: &wire.Upkeep_SurveyStores{SurveyStores: &wire.SurveyStores{}}}
		reply, err := g.router.Do(g.ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: survey}})
		if err != nil {
			return err
		}
		backlog := reply.Upkeep.Backlog
		copies, err := g.census(absent...)
		var held [2]uint64
		for _, c := range copies {
			held[c.store.Site] += c.Size
		}
		if err == nil && (held != [2]uint64{want, want} || backlog.Files+backlog.UntidyBlobs+uint64(backlog.StoresInSurvey) > 0) {
			return fmt.Errorf("the sites hold %v bytes, and the files have %d; backlog: %v; copies of no file's size: %v",
				held, want, backlog, g.strays(copies))
		}
		return err
	})
}

// strays describes a few of the copies whose size no file accounts for.
func (g *copyGrid) strays(copies []storedCopy) (found []string) {
	unmatched := [2]map[uint64]int{{}, {}}
	for _, data := range g.files {
		unmatched[0][uint64(len(data))]++
		unmatched[1][uint64(len(data))]++
	}
	for _, c := range copies {
		unmatched[c.store.Site][c.Size]--
	}
	for _, c := range copies {
		if unmatched[c.store.Site][c.Size] < 0 && len(found) < 12 {
			found = append(found, fmt.Sprintf("\n%s: %v", c.store.Name, c.ListedCopy))
		}
	}
	return found
}

// readFromOnly kills the other site's stores, so that no read can fall back on them.
func (g *copyGrid) readFromOnly(site string) {
	g.t.Helper()
	for _, node := range g.Config().Stores() {
		if node.Site != site {
			g.Kill(node.Name)
		}
	}
	g.readAll(site)
}

// busiest returns the store at a site that has the most copies.
func (g *copyGrid) busiest(site uint32) (name string) {
	g.t.Helper()
	g.waitForOneCopyAtEachSite()
	copies, err := g.census()
	g.must(err)
	counts := map[string]int{}
	for _, c := range copies {
		if c.store.Site == site {
			if counts[c.store.Name]++; counts[c.store.Name] > counts[name] {
				name = c.store.Name
			}
		}
	}
	return name
}

// eachStoreFile visits the files in which a site's stores keep copies.
func (g *copyGrid) eachStoreFile(site string, visit func(path string, data []byte)) {
	for _, node := range g.Config().Stores() {
		for _, folder := range []string{"packs", "blobs"} {
			filepath.WalkDir(filepath.Join(g.Disk(node.Name), folder), func(path string, _ fs.DirEntry, _ error) error {
				if data, err := os.ReadFile(path); err == nil && node.Site == site {
					visit(path, data)
				}
				return nil
			})
		}
	}
}

// rot flips the byte at an offset of a file, in its copy at one site.
func (g *copyGrid) rot(site, name string, offset int) {
	g.t.Helper()
	found := false
	g.eachStoreFile(site, func(path string, data []byte) {
		if at := bytes.Index(data, g.files[name]); at >= 0 {
			f, err := os.OpenFile(path, os.O_WRONLY, 0)
			g.must(err)
			defer f.Close()
			_, err = f.WriteAt([]byte{^data[at+offset]}, int64(at+offset))
			g.must(err)
			found = true
		}
	})
	if !found {
		g.t.Fatalf("no store at %s has %s", site, name)
	}
}

// intactAt reports whether a file's bytes lie unharmed on some store of a site.
func (g *copyGrid) intactAt(site string, want []byte) (found bool) {
	g.eachStoreFile(site, func(_ string, data []byte) { found = found || bytes.Contains(data, want) })
	return found
}
