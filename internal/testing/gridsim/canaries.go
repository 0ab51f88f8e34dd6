package gridsim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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
//   - When a close returns, the file is on two machines, and at both sites unless a fault excuses that.
//   - A file is at each site that its mark names.
//   - The grid never deletes a site's last copy.
//   - While status says that all is safe, both sites have each file on a disk that works.
type canaries struct {
	*run
	all []*canary
}

type canary struct {
	name   string
	pieces [][]byte // each is written by one call, and so is stored in one piece
	stored []string // the sites whose stores had all of them, at the last look
}

// A piece has two markers, so that at least one lies within a page.
var markers = [2][]byte{[]byte("\xc4nary\x9d\x01\xf7"), []byte("\xb2twit\x8e\x02\xe3")}

const (
	secondMarker = 16
	pieceBytes   = 900
	maxCanaries  = 40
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
		for piece := range piecesOn(m.disk.Synced()) {
			if !slices.Contains(s[string(piece)], m) {
				s[string(piece)] = append(s[string(piece)], m)
			}
		}
	}
	return s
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

func (c *canaries) lay(ctx context.Context) {
	for i := 0; len(c.all) < maxCanaries && wait.Sleep(ctx, rand.N(6*time.Second)); i++ {
		k := &canary{name: fmt.Sprint("canary-", i), pieces: [][]byte{newPiece()}}
		client, began := oneOf(c.clients...), time.Now()
		closing, err := c.save(ctx, client, k)
		if err != nil {
			continue
		}
		if c.all = append(c.all, k); c.lastHarm.Before(began) {
			c.checkClose(ctx, k, began, closing)
		}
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
func (c *canaries) save(ctx context.Context, client *adapter.Client, k *canary) (closing time.Time, err error) {
	f, err := client.Files.Open(k.name, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return closing, err
	}
	if _, err = f.Write(k.pieces[0]); err == nil && rand.IntN(3) == 0 {
		err = f.Sync()
		wait.Sleep(ctx, rand.N(25*time.Second))
		k.pieces = append(k.pieces, newPiece())
		_, second := f.Write(k.pieces[1])
		err = errors.Join(err, second)
	}
	closing = time.Now()
	return closing, errors.Join(err, f.Close())
}

func (c *canaries) checkClose(ctx context.Context, k *canary, began, closing time.Time) {
	s := c.survey()
	if last := s[string(k.pieces[len(k.pieces)-1])]; len(last) < 2 {
		c.trace.failf("%s was saved, but is synced on %d machines", k.name, len(last))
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
	s := c.survey()
	for _, k := range c.all {
		had := k.stored
		if k.stored = c.sites(s, k, isStore); !containsAll(k.stored, had) {
			c.trace.failf("a site's last copy of %s was destroyed: %v had it, and %v now has", k.name, had, k.stored)
		}
	}
	return s
}

// excuseLosses is called just after a fault has destroyed something.
func (c *canaries) excuseLosses() {
	s := c.survey()
	for _, k := range c.all {
		k.stored = c.sites(s, k, isStore)
	}
}

func (c *canaries) watch(ctx context.Context) {
	for wait.Sleep(ctx, lookEvery) {
		known, asked := slices.Clone(c.all), time.Now()
		r := c.status(ctx)
		s := c.checkKept()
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
		if got, err := client.Get(k.name); err != nil || !bytes.Equal(got.Data, bytes.Join(k.pieces, nil)) {
			c.trace.failf("%s reads %s as %d bytes that are not its own: %v", client.Name, k.name, len(got.Data), err)
		}
	}
}
