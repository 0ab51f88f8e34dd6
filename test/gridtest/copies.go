package gridtest

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func (g *CopyGrid) ListStores(ctx context.Context) ([]*wire.StoreInfo, error) {
	reply, err := g.Router.Do(ctx, &wire.Request{Op: &wire.Request_ListStores{ListStores: &wire.ListStores{}}})
	return reply.GetStores(), err
}

func (g *CopyGrid) StoresAt(site string) (names []string) {
	for _, store := range g.Config().Stores() {
		if store.Site == site {
			names = append(names, store.Name)
		}
	}
	return names
}

func (g *CopyGrid) AllStores() []string {
	return slices.Concat(g.StoresAt(North), g.StoresAt(South))
}

type StoredCopy struct {
	*wire.ListedCopy
	Store *wire.StoreInfo
}

// Census lists the copies on every store but the absent.
func (g *CopyGrid) Census(absent ...string) (copies []StoredCopy, err error) {
	stores, err := g.ListStores(g.Ctx)
	if err != nil {
		return nil, err
	}
	epoch := g.Status().Epoch
	for _, store := range stores {
		if slices.Contains(absent, store.Name) {
			continue
		}
		list, err := g.Stores.Command(g.Ctx, store, &wire.StoreCommand{Epoch: epoch, List: &wire.ListCopies{}})
		if err != nil {
			return nil, err
		}
		for _, c := range list.Copies {
			copies = append(copies, StoredCopy{ListedCopy: c, Store: store})
		}
	}
	return copies, nil
}

// WaitForOneCopyAtEachSite waits until the stores hold each file's bytes once at
// each site, and nothing else, and the primary knows of nothing left to do.
func (g *CopyGrid) WaitForOneCopyAtEachSite(absent ...string) {
	g.T.Helper()
	var want uint64
	for _, data := range g.Files {
		want += uint64(len(data))
	}
	Eventually(g.T, "one copy at each site", func() error {
		survey := &wire.Upkeep{Op: &wire.Upkeep_SurveyStores{SurveyStores: &wire.SurveyStores{}}}
		reply, err := g.Router.Do(g.Ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: survey}})
		if err != nil {
			return err
		}
		backlog := reply.Upkeep.Backlog
		copies, err := g.Census(absent...)
		var held [2]uint64
		for _, c := range copies {
			held[c.Store.Site] += c.Size
		}
		if err == nil && (held != [2]uint64{want, want} || backlog.Files+backlog.UntidyBlobs+uint64(backlog.StoresInSurvey) > 0) {
			return fmt.Errorf("the sites hold %v bytes, and the files have %d; backlog: %v; copies of no file's size: %v",
				held, want, backlog, g.strays(copies))
		}
		return err
	})
}

// strays describes a few of the copies whose size no file accounts for.
func (g *CopyGrid) strays(copies []StoredCopy) (found []string) {
	unmatched := [2]map[uint64]int{{}, {}}
	for _, data := range g.Files {
		unmatched[0][uint64(len(data))]++
		unmatched[1][uint64(len(data))]++
	}
	for _, c := range copies {
		unmatched[c.Store.Site][c.Size]--
	}
	for _, c := range copies {
		if unmatched[c.Store.Site][c.Size] < 0 && len(found) < 12 {
			found = append(found, fmt.Sprintf("\n%s: %v", c.Store.Name, c.ListedCopy))
		}
	}
	return found
}

// Busiest returns the store at a site that has the most copies.
func (g *CopyGrid) Busiest(site uint32) (name string) {
	g.T.Helper()
	g.WaitForOneCopyAtEachSite()
	copies, err := g.Census()
	g.Must(err)
	counts := map[string]int{}
	for _, c := range copies {
		if c.Store.Site == site {
			if counts[c.Store.Name]++; counts[c.Store.Name] > counts[name] {
				name = c.Store.Name
			}
		}
	}
	return name
}

// EachStoreFile visits the files in which a site's stores keep copies.
func (g *CopyGrid) EachStoreFile(site string, visit func(path string, data []byte)) {
	for _, node := range g.Config().Stores() {
		for _, folder := range []string{"packs", "blobs"} {
			_ = filepath.WalkDir(filepath.Join(g.Disk(node.Name), folder), func(path string, _ fs.DirEntry, _ error) error {
				if data, err := os.ReadFile(path); err == nil && node.Site == site {
					visit(path, data)
				}
				return nil
			})
		}
	}
}

// Rot flips the byte at an offset of a file, in its copy at one site.
func (g *CopyGrid) Rot(site, name string, offset int) {
	g.T.Helper()
	found := false
	g.EachStoreFile(site, func(path string, data []byte) {
		if at := bytes.Index(data, g.Files[name]); at >= 0 {
			f, err := os.OpenFile(path, os.O_WRONLY, 0)
			g.Must(err)
			defer f.Close()
			_, err = f.WriteAt([]byte{^data[at+offset]}, int64(at+offset))
			g.Must(err)
			found = true
		}
	})
	if !found {
		g.T.Fatalf("no store at %s has %s", site, name)
	}
}

// IntactAt reports whether a file's bytes lie unharmed on some store of a site.
func (g *CopyGrid) IntactAt(site string, want []byte) (found bool) {
	g.EachStoreFile(site, func(_ string, data []byte) { found = found || bytes.Contains(data, want) })
	return found
}

func BytesOfLargeCopies(g *CopyGrid, store string) (bytes int64) {
	_ = filepath.WalkDir(filepath.Join(g.Disk(store), "blobs"), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}
