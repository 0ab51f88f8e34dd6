package gridsim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/faults"
)

// canaries are files that are never changed or removed, and whose bytes can be found by searching
// a disk. They hold what the grid says and does against what has really been synced:
//   - When a close, an fsync, a restore or an upload returns, the whole file is on two machines that are up,
//     and at both sites unless a fault excuses that.
//   - What is confirmed in an outage stays on two machines until the other site is back, and has all of it.
//   - A file is at each site that its mark names.
//   - The grid never deletes a site's last copy.
//   - While status says that all is safe, both sites have each file on a disk that works.
type canaries struct {
	*run
	all       []*canary
	oneSite   bool   // at most, was in sync at the last look
	leaseSite string // then
}

type canary struct {
	*brood
	name   string
	pieces [][]byte // each is written by one call, and so is stored in one piece
	stored []string // the sites whose stores had all of them, at the last look

	// Of one that was confirmed in an outage, and may still rest on one site:
	sole      string
	confirmed time.Time
	doubled   bool // each piece was on two stores there, at the last look
}

// A piece has two markers, so that at least one lies within a page.
var markers = [2][]byte{[]byte("\xc4nary\x9d\x01\xf7"), []byte("\xb2twit\x8e\x02\xe3")}

const (
	secondMarker = 16
	pieceBytes   = 900
	lookEvery    = 4 * time.Second

	// noticeTime is how long the grid may take to notice that a store or its disk is gone.
	noticeTime = 8 * time.Second
	hangTime   = 20 * time.Second
)

func randomBytes(n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(rand.Uint32())
	}
	return data
}

func newPiece() []byte {
	piece := randomBytes(pieceBytes)
	copy(piece, markers[0])
	copy(piece[secondMarker:], markers[1])
	return piece
}

// A survey says which machines have synced each piece, and have not deleted it.
type survey map[string][]*machine

func (c *canaries) survey() survey {
	s := survey{}
	for _, m := range c.machines {
		if !m.isServer() || m.node.Role == config.RoleWitness {
			continue
		}
		synced := m.disk.Synced()
		if s.add(m, piecesOn(synced)); !isStore(m) {
			s.add(m, slices.Values(piecesInTables(synced)))
		}
	}
	return s
}

// undeleted is a survey of the stores, by what they have written and not only by what they have synced.
func (c *canaries) undeleted() survey {
	s := survey{}
	for _, m := range c.machines {
		if isStore(m) {
			s.add(m, piecesOn(m.disk))
		}
	}
	return s
}

func (s survey) add(m *machine, pieces iter.Seq[[]byte]) {
	for piece := range pieces {
		if !slices.Contains(s[string(piece)], m) {
			s[string(piece)] = append(s[string(piece)], m)
		}
	}
}

// keptAt returns the sites whose stores have a canary. A deletion counts from when it is written,
// so that one is judged by the faults that came before it, and not by those before its sync.
func (c *canaries) keptAt(synced, undeleted survey, k *canary) []string {
	left := c.sites(undeleted, k, isStore)
	return slices.DeleteFunc(c.sites(synced, k, isStore), func(site string) bool { return !slices.Contains(left, site) })
}

// sites returns those at which every piece is on a machine that counts.
func (c *canaries) sites(s survey, k *canary, counts func(*machine) bool) []string {
	return slices.DeleteFunc(slices.Clone(c.grid.Sites[:]), func(site string) bool {
		return slices.ContainsFunc(k.pieces, func(piece []byte) bool {
			return !slices.ContainsFunc(s[string(piece)], func(m *machine) bool { return m.Site == site && counts(m) })
		})
	})
}

func anyMachine(*machine) bool { return true }
func isStore(m *machine) bool  { return m.node.Role == config.RoleStore }

// inService gives a disk that hangs the benefit of the doubt, for as long as a store does.
func (c *canaries) inService(m *machine) bool {
	hung := m.faults.Fault() == faultfs.Hang && time.Since(c.lastFault) > hangTime+noticeTime
	return m.state() == "running" && m.faults.Fault() != faultfs.Fail && !hung
}

// holders returns how many machines that count have the piece which is on the fewest.
func (s survey) holders(k *canary, counts func(*machine) bool) int {
	fewest := math.MaxInt
	for _, piece := range k.pieces {
		idle := func(m *machine) bool { return !counts(m) }
		fewest = min(fewest, len(slices.DeleteFunc(slices.Clone(s[string(piece)]), idle)))
	}
	return fewest
}

// A brood is some canaries that are laid one after another.
type brood struct {
	prefix string
	count  int
	// keptOpen is the longest wait before a close. The file is saved in the background meanwhile, and a fault may come.
	keptOpen time.Duration
	// padding follows each piece. It can keep that out of the journal, where it would pass for a copy ever after.
	padding []byte
	// revival, if any, confirms them in place of a close.
	revival *revival
}

func (c *canaries) lay(ctx context.Context, b brood) {
	laid := 0
	defer func() { c.trace.printf("%d of %s* were confirmed", laid, b.prefix) }()
	for i := 0; laid < b.count && wait.Sleep(ctx, rand.N(6*time.Second)); i++ {
		k := &canary{brood: &b, name: fmt.Sprint(b.prefix, i), pieces: [][]byte{newPiece()}}
		client, began := oneOf(c.clients...), time.Now()
		if c.save(ctx, client, k) != nil {
			continue
		}
		c.all, laid = append(c.all, k), laid+1
		marked, stale, err := client.Files.Sites(k.name)
		if has := c.sites(c.survey(), k, anyMachine); err == nil && !stale && c.lastHarm.Before(began) && !containsAll(has, marked) {
			c.trace.failf("%s is marked %v, but is synced only at %v", k.name, marked, has)
		}
	}
}

func containsAll(set, wanted []string) bool {
	return !slices.ContainsFunc(wanted, func(s string) bool { return !slices.Contains(set, s) })
}

// save at times writes a second piece long after the first is safe. The close vouches for both.
func (c *canaries) save(ctx context.Context, client *adapter.Client, k *canary) error {
	if k.revival != nil {
		return c.revive(ctx, k)
	}
	began := time.Now()
	f, err := client.Files.Open(k.name, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	confirm := func(call func() error) error {
		asked := time.Now()
		err := call()
		if err == nil && c.lastHarm.Before(began) {
			c.checkConfirmed(ctx, k, began, asked)
		}
		return err
	}
	if _, err = f.Write(slices.Concat(k.pieces[0], k.padding)); err == nil && rand.IntN(3) == 0 {
		err = confirm(f.Sync)
		wait.Sleep(ctx, rand.N(25*time.Second))
		k.pieces, k.sole = append(k.pieces, newPiece()), ""
		_, second := f.Write(slices.Concat(k.pieces[1], k.padding))
		err = errors.Join(err, second)
	}
	wait.Sleep(ctx, rand.N(k.keptOpen+1))
	if err != nil {
		return errors.Join(err, f.Close())
	}
	return confirm(f.Close)
}

func (c *canaries) checkConfirmed(ctx context.Context, k *canary, began, closing time.Time) {
	s, counts := c.survey(), anyMachine
	if closing.Sub(c.lastFault) > noticeTime && c.nothingIsSlow() {
		counts = c.inService
	}
	if n := s.holders(k, counts); n < 2 {
		c.trace.failf("%s was confirmed, but a part of it is synced on %d machines that are up", k.name, n)
	}
	for i, site := range c.grid.Sites {
		if !c.ranSince(c.grid.Sites[1-i], closing.Add(-noticeTime)) && c.nothingIsSlow() {
			k.sole, k.confirmed, k.doubled = site, closing, false
			c.checkDoubled(s, k)
		}
	}
	if sites := c.sites(s, k, anyMachine); len(sites) < 2 {
		c.suspect(began, func(e faults.Episode) bool { return e.SingleSite }, "%s was saved, but is synced only at %v", k.name, sites)
	}
	noticed := closing.Sub(c.lastFault) > noticeTime && c.onlyStoresAreOut()
	if sites := c.sites(s, k, c.inService); noticed && len(sites) < 2 && c.status(ctx).Mode == status.TwoSite && closing.After(c.lastFault) {
		c.trace.failf("%s was saved with both sites up, but only %v has it on a store that is in service", k.name, sites)
	}
}

// checkKept is called often, and just before a fault destroys anything.
func (c *canaries) checkKept() survey {
	s, undeleted := c.survey(), c.undeleted()
	for _, k := range c.all {
		had := k.stored
		if k.stored = c.keptAt(s, undeleted, k); !containsAll(k.stored, had) {
			c.trace.failf("a site's last copy of %s was destroyed: %v had it, and %v now has", k.name, had, k.stored)
		}
		c.checkDoubled(s, k)
	}
	return s
}

// checkDoubled follows a file that was confirmed in an outage.
func (c *canaries) checkDoubled(s survey, k *canary) {
	crossed := func(site string) bool { return site != k.sole && c.ranSince(site, k.confirmed) }
	if k.sole == "" || !c.lastHarm.Before(k.confirmed) || slices.ContainsFunc(c.sites(s, k, anyMachine), crossed) {
		k.sole = ""
		return
	}
	was := k.doubled
	k.doubled = s.holders(k, func(m *machine) bool { return m.Site == k.sole && isStore(m) }) >= 2
	if was && !k.doubled && s.holders(k, func(m *machine) bool { return m.Site == k.sole }) < 2 {
		c.trace.failf("%s was confirmed in an outage and has not crossed since, but %s has given up a second copy", k.name, k.sole)
	}
}

// checkDoubledWithout is for a store that has been drained, though its bytes may not have been deleted yet.
func (c *canaries) checkDoubledWithout(drained *machine) {
	s := c.survey()
	for piece, holders := range s {
		s[piece] = slices.DeleteFunc(holders, func(m *machine) bool { return m == drained })
	}
	for _, k := range c.all {
		c.checkDoubled(s, k)
	}
}

// excuseLosses is called just after a fault has destroyed something.
func (c *canaries) excuseLosses() {
	s, undeleted := c.survey(), c.undeleted()
	for _, k := range c.all {
		k.stored = c.keptAt(s, undeleted, k)
	}
}

func (c *canaries) watch(ctx context.Context) {
	for wait.Sleep(ctx, lookEvery) {
		known, asked := slices.Clone(c.all), time.Now()
		r := c.status(ctx)
		s := c.checkKept()
		c.oneSite, c.leaseSite = r.Mode != status.TwoSite, r.LeaseSite
		// Rot counts from when it happens, but cannot be known until the copy is read.
		if !r.Healthy() || r.SingleSiteFiles > 0 || asked.Sub(c.lastFault) < noticeTime || c.rotted {
			continue
		}
		for _, k := range known {
			if sites := c.sites(s, k, c.inService); len(sites) < 2 {
				c.trace.failf("status says that all is safe, but only %v has %s on a disk that works", sites, k.name)
			}
		}
	}
}

// readBack is for when the grid has been mended.
func (c *canaries) readBack(client *adapter.Client) {
	for _, k := range c.all {
		if got, err := client.Get(k.name); err != nil || !bytes.Equal(got.Data, append(bytes.Join(k.pieces, k.padding), k.padding...)) {
			c.trace.failf("%s reads %s as %d bytes that are not its own: %v", client.Name, k.name, len(got.Data), err)
		}
	}
}
