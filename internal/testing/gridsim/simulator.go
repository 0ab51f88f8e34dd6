package gridsim

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/gridsim/simdisk"
)

// This file has what makes a cluster a faults.Simulator, and what it remembers of its faults.

// A backup is each machine's disk at one moment.
type backup []*simdisk.Disk

const (
	backupEvery = 3 * time.Second
	keptBackups = 16
)

func (c *cluster) takeBackups() {
	for range time.Tick(backupEvery) {
		b := make(backup, len(c.machines))
		for i, m := range c.machines {
			if m.isServer() {
				b[i] = m.disk.Copy()
			}
		}
		if c.backups = append(c.backups, b); len(c.backups) > keptBackups {
			i := rand.IntN(keptBackups)
			c.backups = slices.Delete(c.backups, i, i+1)
		}
	}
}

func (c *cluster) RestoreBackup(target string) error {
	if len(c.backups) == 0 {
		return nil
	}
	b := oneOf(c.backups...)
	return c.harm([]string{target}, func(m *machine) { m.changeDisk(b[slices.Index(c.machines, m)].Copy()) })
}

func (c *cluster) SetClock(ahead time.Duration, targets ...string) error {
	return c.each(targets, func(m *machine) { m.setClock(ahead) })
}

func (c *cluster) ResetConnections(targets ...string) error {
	c.noteFault(false)
	return c.each(targets, func(m *machine) { m.BreakConnections(0.5) })
}

func (c *cluster) RemoveFolder(node, name string) error {
	return c.harm([]string{node}, func(m *machine) {
		m.kill(false)
		_ = m.disk.RemoveAll(path.Join(dataDir, name)) // it cannot fail
	})
}

func (c *cluster) Replace(name string) error {
	grid, err := config.Load(c.grid.Path())
	if err != nil {
		return err
	}
	m := c.machine(name)
	m.node.Address = fmt.Sprintf("%s-%d:7400", name, time.Now().Unix())
	return errors.Join(c.harm([]string{name}, func(m *machine) { m.changeDisk(simdisk.New()) }), provision.Replace(grid, m.node))
}

func (c *cluster) Emptied(store string) { c.afterDrain(c.machine(store)) }

func (c *cluster) HasMilestone(store string) bool {
	disk := c.machine(store).disk.Copy()
	return slices.ContainsFunc(disk.Files(dataDir), func(name string) bool {
		if !strings.HasPrefix(path.Base(name), "milestone") {
			return false
		}
		file, _ := disk.Open(name) // it has just been listed
		defer file.Close()
		text, _ := io.ReadAll(file)
		return bytes.ContainsAny(text, "123456789") // and is not just room set aside
	})
}

// harm is eachServer for a fault that destroys what is on disks.
func (c *cluster) harm(targets []string, destroy func(*machine)) error {
	c.beforeHarm()
	c.noteFault(true)
	return c.eachServer(targets, func(m *machine) {
		destroy(m)
		c.lastHarm = time.Now()
		c.afterHarm()
	})
}

// noteFault is called whenever a fault begins or ends. An outage is a fault of any machine or disk.
func (c *cluster) noteFault(outage bool) {
	c.noteRunning()
	if c.lastFault = time.Now(); outage {
		c.outages = append(c.outages, c.lastFault.UnixNano())
	}
}

// lastOutage returns the time of the last that began by some time.
func (c *cluster) lastOutage(by int64) int64 {
	i, _ := slices.BinarySearch(c.outages, by)
	return append([]int64{0}, c.outages...)[i]
}

func (c *cluster) onlyStoresAreOut() bool {
	return c.network.Whole() && c.network.Link == c.world.Link && !slices.ContainsFunc(c.machines, func(m *machine) bool {
		return m.isServer() && !isStore(m) && (m.state() != "running" || m.faults.Fault() != faultfs.None || m.isSlow())
	})
}

// nothingIsSlow reports whether a grid that works at all notices a death within noticeTime.
func (c *cluster) nothingIsSlow() bool {
	return c.network.Link == c.world.Link && !slices.ContainsFunc(c.machines, (*machine).isSlow)
}

func (c *cluster) noteRunning() {
	for _, m := range c.machines {
		if m.state() == "running" {
			m.lastRan = time.Now()
		}
	}
}

// ranSince reports whether either of a site's metadata servers has.
func (c *cluster) ranSince(site string, since time.Time) bool {
	c.noteRunning()
	return slices.ContainsFunc(c.machines, func(m *machine) bool {
		return m.Site == site && m.node.Role == config.RoleMeta && !m.lastRan.Before(since)
	})
}
