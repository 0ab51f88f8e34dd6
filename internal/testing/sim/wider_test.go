package sim

import (
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
)

// These runs draw faults that Chaos leaves out. They take the same flags.

// eachSeed fails for each seed whose run breaks a promise, or returns an error.
func eachSeed(t *testing.T, run func(*chaos) error) {
	from, count, trace := *first, *seeds, io.Writer(nil)
	switch {
	case *seed != 0:
		from, count, trace = *seed, 1, os.Stdout
	case count != 0:
	case os.Getenv("TWINFS_TEST_LONG") != "" && !raceDetector:
		count = 300
	default:
		count = 10
	}
	for seed := from; seed < from+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := &chaos{World: New(seed, trace)}
			if err := run(c); c.Err() != nil {
				t.Error(c.Err())
			} else if err != nil {
				t.Error(err, c.describe())
			}
		})
	}
}

func (c *chaos) oneOf(longest ...time.Duration) time.Duration {
	return c.between(0, longest[c.random.IntN(len(longest))])
}

// runWithOneWriter is Run, and checks at every step that at most one server takes changes.
func (c *chaos) runWithOneWriter(d time.Duration) {
	c.Until(d, func() bool {
		writers := 0
		for _, n := range c.nodes {
			if n.availability().Writable {
				writers++
			}
		}
		if writers > 1 {
			c.referee.fatalf("two servers take changes:%s", c.describe())
		}
		return false
	})
}

func (c *chaos) becomesHealthy(within time.Duration) error {
	if !c.Until(within, c.Healthy) {
		return fmt.Errorf("the grid did not recover in %v", within)
	}
	return nil
}

// No disk is lost here, so there must be no conflict, however many promotions are forced.
func TestForcedPromotionsAmongFaults(t *testing.T) {
	eachSeed(t, func(c *chaos) error {
		c.Run(3 * time.Second)
		for range 6 + c.random.IntN(20) {
			lower, one := membership.ID(2*c.random.IntN(2)), all[c.random.IntN(len(all))]
			running := func(member membership.ID) bool { return c.nodes[member].process != nil }
			switch dice := c.random.IntN(100); {
			case dice < 20:
				c.Kill(lower, lower+1)
			case dice < 40:
				c.Start(lower, lower+1, W)
			case dice < 46:
				c.Kill(one)
			case dice < 52:
				c.Start(one)
			case dice < 58:
				c.Cut(c.place(), c.place())
			case dice < 64:
				c.Heal()
			case dice < 68:
				c.Trim(N1, N2, S1, S2)
			case dice < 72:
				c.mend()
			default: // as the runbook says, only while the other site's servers are stopped
				if _, ok := c.Primary(); !ok && running(lower) && !running(lower^2) && !running(lower^3) {
					_ = c.Force(lower) // it may be refused
				}
			}
			c.runWithOneWriter(c.oneOf(50*time.Millisecond, time.Second, 5*time.Second, 8*time.Second))
		}
		c.mend()
		return c.becomesHealthy(time.Minute)
	})
}

// If any three voters all reach one another, the grid must take changes.
func TestLastingCutsBetweenSingleMachines(t *testing.T) {
	eachSeed(t, func(c *chaos) error {
		c.Until(10*time.Second, c.Healthy)
		c.Run(time.Second)
		for range 1 + c.random.IntN(4) {
			a, b := membership.Set(0).With(all[c.random.IntN(len(all))]), membership.Set(0).With(all[c.random.IntN(len(all))])
			if c.chance(0.3) {
				c.Mute(a, b)
			} else {
				c.Cut(a, b)
			}
		}
		c.runWithOneWriter(20 * time.Second)
		if c.Until(40*time.Second, func() bool { _, ok := c.Primary(); return ok }) {
			return nil
		}
		linked := func(a, b membership.ID) bool { return !c.cut[a][b] && !c.cut[b][a] }
		for x := range W {
			for y := x + 1; y < W; y++ {
				for z := y + 1; z <= W; z++ {
					if linked(x, y) && linked(x, z) && linked(y, z) {
						return fmt.Errorf("read-only for a minute, though %s, %s and %s are connected", names[x], names[y], names[z])
					}
				}
			}
		}
		return nil
	})
}

// loseHalfADisk restarts a voter without its membership, or with nothing else.
func (c *chaos) loseHalfADisk(member membership.ID) {
	c.impaired = c.impaired.With(member)
	c.Kill(member)
	if n := c.nodes[member]; c.chance(0.5) {
		n.disk.membership = nil
	} else {
		saved := n.disk.membership
		n.disk = c.newDisk()
		n.disk.membership = saved
	}
	c.Start(member)
}

// administer makes an operator's change to a store, if there is a primary.
func (c *chaos) administer(change func(kv.Txn, uint32) (*catalog.Store, error), store int) {
	if member, ok := c.Primary(); ok {
		p := c.nodes[member].process
		p.run(func() { p.inOffice(func(u *upkeep) { u.changeStore(uint32(1+store), change) }) })
	}
}

func TestHalfLostDisksHangsAndDrainsAmongFaults(t *testing.T) {
	eachSeed(t, func(c *chaos) error {
		c.Backup(all...)
		c.Run(2 * time.Second)
		for range 4 + c.random.IntN(24) {
			one := all[c.random.IntN(len(all))]
			switch dice := c.random.IntN(100); {
			case dice < 15 && c.impaired == 0 && c.Healthy():
				c.loseHalfADisk(one)
			case dice < 22:
				c.HangDisks(true, one)
				c.Run(c.between(0, 10*time.Second))
				c.HangDisks(false, one)
			case dice < 35:
				c.administer(catalog.Drain, c.random.IntN(storeCount))
			case dice < 42:
				c.administer(catalog.Reinstate, c.random.IntN(storeCount))
			default:
				c.fault()
			}
			if c.chance(0.6) {
				c.storeFault()
			}
			c.Run(c.oneOf(20*time.Millisecond, 300*time.Millisecond, 2*time.Second, 4*time.Second))
		}
		c.Audit()
		c.mend()
		if err := c.becomesHealthy(30 * time.Second); err != nil {
			return err
		}
		for store := range storeCount {
			c.Until(10*time.Second, c.Healthy)
			c.administer(catalog.Reinstate, store)
			c.Run(500 * time.Millisecond)
		}
		c.Run(5 * time.Second)
		c.Quiesce()
		return nil
	})
}
