package gridsim

import (
	"bytes"
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/check"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
)

// watchSources notes the times in which a slow save's own file has a part that cannot be read until a store returns.
func (r *run) watchSources(ctx context.Context) {
	const slow = 5 * time.Second
	holders := map[string][][]*machine{} // as last seen, since there may be no server to ask
	for from := time.Now(); wait.Sleep(ctx, time.Second); from = time.Now() {
		files := r.recorder.SlowSaves(slow)
		for _, file := range files {
			if now, err := r.holdersOf(ctx, file); err == nil {
				holders[file] = now
			}
		}
		for _, file := range files {
			if slices.ContainsFunc(holders[file], r.awaitsSource) {
				r.sourceless = append(r.sourceless, check.Span{File: file, Start: from.UnixNano(), End: time.Now().UnixNano()})
			}
		}
	}
}

// holdersOf returns, for each stored blob of one of the load's files, the stores that the grid says have it.
func (r *run) holdersOf(ctx context.Context, file string) (holders [][]*machine, err error) {
	if strings.HasPrefix(file, "locks/") {
		// An unlock waits for whatever its user's killed programs have left unsaved, in files that may have no name.
		return r.pairsOfStores(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	lookup := &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}, Names: bytes.Split([]byte(path.Join(checkDir, file)), []byte("/"))}
	found, err := r.router.Do(ctx, &wire.Request{Op: &wire.Request_Lookup{Lookup: lookup}})
	if err != nil {
		return nil, err
	}
	opened, err := r.router.Do(ctx, &wire.Request{Op: &wire.Request_Open{Open: &wire.Open{File: found.Attr.Ref(), Read: true, Whole: true}}})
	if err != nil {
		return nil, err
	}
	listed, err := r.router.Do(ctx, &wire.Request{Op: &wire.Request_ListStores{ListStores: &wire.ListStores{}}})
	for _, blob := range opened.GetLayout().GetBlobs() {
		var have []*machine
		for _, store := range listed.GetStores() {
			if slices.ContainsFunc(blob.Copies, func(c *wire.Copy) bool { return c.Store == store.Id }) {
				have = append(have, r.machine(store.Name))
			}
		}
		if len(blob.Inline) == 0 {
			holders = append(holders, have)
		}
	}
	return holders, err
}

// pairsOfStores returns all the places that a blob with a copy at each site can have.
func (c *cluster) pairsOfStores() (pairs [][]*machine) {
	for _, a := range c.machines {
		for _, b := range c.machines {
			if isStore(a) && isStore(b) && a.Site < b.Site {
				pairs = append(pairs, []*machine{a, b})
			}
		}
	}
	return pairs
}

// awaitsSource reports whether some site that serves can read a blob from no store that is in sync.
func (r *run) awaitsSource(have []*machine) bool {
	return slices.ContainsFunc(r.grid.Sites[:], func(site string) bool {
		if sole := r.canaries.leaseSite; r.canaries.oneSite && sole != "" && site != sole {
			return false
		}
		usable := slices.DeleteFunc(slices.Clone(have), func(m *machine) bool { return r.canaries.oneSite && m.Site != site })
		return r.anyAt(site, config.RoleMeta, (*machine).works) && len(slices.DeleteFunc(usable, r.isOut)) == 0
	})
}

func (c *cluster) anyAt(site, role string, is func(*machine) bool) bool {
	return slices.ContainsFunc(c.machines, func(m *machine) bool { return m.Site == site && m.node.Role == role && is(m) })
}

func (m *machine) works() bool {
	return m.state() == "running" && m.faults.Fault() != faultfs.Fail && m.faults.Fault() != faultfs.Hang
}

// isOut reports whether a store does not work, or has lost a path that the rest of its site has.
func (c *cluster) isOut(store *machine) bool {
	return !store.works() || slices.ContainsFunc(c.machines, func(to *machine) bool {
		reaches := func(neighbour *machine) bool { return !c.network.Parted(neighbour.Machine, to.Machine) }
		return to.node.Role == config.RoleMeta && !reaches(store) && c.anyAt(store.Site, config.RoleMeta, reaches)
	})
}
