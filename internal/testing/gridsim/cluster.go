package gridsim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/gridsim/sched"
	"github.com/twinfs/twinfs/internal/testing/gridsim/simdisk"
	"github.com/twinfs/twinfs/internal/testing/gridsim/simnet"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

// A cluster is the simulated machines of one grid. It is a faults.Cluster.
type cluster struct {
	grid      *config.Grid
	authority *auth.Authority
	world     world
	network   *simnet.Network
	machines  []*machine
	trace     *trace
	admin     *transport.Dialer // is never cut off
}

// newCluster writes a grid's configuration and credentials to a real folder. It starts nothing.
func newCluster(dir string, w world, t *trace) (*cluster, error) {
	c := &cluster{world: w, trace: t, network: simnet.New(w.Link, w.Window)}
	observer := transport.NewHost(c.network.NewMachine("observer", ""))
	transport.ThisHost = func() *transport.Host {
		if p := sched.Current(); p != nil {
			return p.Value.(*life).host
		}
		return observer
	}
	plan := provision.Plan(dir, provision.DefaultSites, w.Stores)
	plan.Tuning = w.Tuning
	for i, node := range plan.Nodes {
		plan.Nodes[i].Address, plan.Nodes[i].Data = node.Name+":7400", dataDir
	}
	var err error
	if c.authority, err = provision.Create(plan, provision.DefaultLifetime); err != nil {
		return nil, err
	}
	if c.grid, err = config.Load(plan.Path()); err != nil {
		return nil, err
	}
	for _, node := range c.grid.Nodes {
		c.addServer(node)
	}
	c.admin, err = transport.NewDialer(c.grid, c.grid.Credential(config.Admin), "")
	return c, err
}

func (c *cluster) machine(name string) *machine {
	if i := slices.IndexFunc(c.machines, func(m *machine) bool { return m.Name == name }); i >= 0 {
		return c.machines[i]
	}
	return nil
}

// each visits the machines with some names. A site's name means its servers.
func (c *cluster) each(targets []string, visit func(*machine)) error {
	var chosen []*machine
	for _, target := range targets {
		found := false
		for _, m := range c.machines {
			if m.Name == target || m.Site == target && m.isServer() {
				if found = true; !slices.Contains(chosen, m) {
					chosen = append(chosen, m)
				}
			}
		}
		if !found {
			return fmt.Errorf("there is no site or machine called %q", target)
		}
	}
	for _, m := range chosen {
		visit(m)
	}
	return nil
}

func (c *cluster) eachServer(targets []string, visit func(*machine)) error {
	return c.each(targets, func(m *machine) {
		if m.isServer() {
			visit(m)
		}
	})
}

func (c *cluster) State(context.Context) (*lab.State, error) {
	s := &lab.State{Ready: true, Link: c.network.Link}
	for _, m := range c.machines {
		s.Processes = append(s.Processes, lab.ProcessState{Name: m.Name, Site: m.Site, State: m.state(), Disk: m.faults.String()})
	}
	return s, nil
}

func (c *cluster) Do(ctx context.Context, action lab.Action, targets ...string) error {
	switch action {
	case lab.Start:
		return c.start(ctx, targets)
	case lab.Kill:
		// A kill is a crash of the process or a loss of power, as the seed has it.
		power := rand.Float64() < c.world.PowerLoss
		return c.each(targets, func(m *machine) { m.kill(power) })
	case lab.Stop:
		return c.stop(targets)
	case lab.Pause:
		return c.each(targets, func(m *machine) { m.setPaused(true) })
	case lab.Resume:
		return c.each(targets, func(m *machine) { m.setPaused(false) })
	case lab.Wipe:
		return c.eachServer(targets, func(m *machine) { m.changeDisk(c.newDisk()) })
	}
	return fmt.Errorf("the simulation cannot %s", action)
}

// startPatience is the lab's. A process that is still recovering by then has started all the same.
const startPatience = 10 * time.Second

func (c *cluster) start(ctx context.Context, targets []string) (err error) {
	var started []*machine
	err = c.each(targets, func(m *machine) {
		if m.life == nil || m.life.over {
			m.start()
			started = append(started, m)
		}
	})
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for _, m := range started {
		for life := m.life; !life.over && ctx.Err() == nil && !m.answers(ctx); {
			time.Sleep(20 * time.Millisecond)
		}
		if m.state() == "exited" {
			err = errors.Join(err, fmt.Errorf("%s has exited: %w", m.Name, m.life.err))
		}
	}
	return err
}

// stopPatience is how long a process may take to end once it is asked to.
const stopPatience = 30 * time.Second

func (c *cluster) stop(targets []string) (err error) {
	deadline := time.Now().Add(stopPatience)
	return errors.Join(c.each(targets, (*machine).askToStop), c.each(targets, func(m *machine) {
		for m.life != nil && !m.life.over && time.Now().Before(deadline) {
			time.Sleep(20 * time.Millisecond)
		}
		if m.life != nil && !m.life.over && m.faults.Fault() != faultfs.Hang {
			c.trace.failf("%s did not stop within %v", m.Name, stopPatience)
		}
		m.kill(false)
	}))
}

func (c *cluster) Cut(_ context.Context, from, to string, oneWay bool) error {
	if c.network.Cut(from, to); !oneWay {
		c.network.Cut(to, from)
	}
	return nil
}

func (c *cluster) Heal(context.Context) error {
	c.network.Heal()
	return nil
}

func (c *cluster) SetLink(_ context.Context, conditions link.Conditions) error {
	c.network.Link = conditions
	return conditions.Validate()
}

func (c *cluster) newDisk() *simdisk.Disk {
	return simdisk.New(func() time.Duration { return c.world.SyncTime/2 + rand.N(c.world.SyncTime) })
}

func (c *cluster) SaveDisk(_ context.Context, target, label string) error {
	return c.eachServer([]string{target}, func(m *machine) { m.saved[label] = m.disk.Copy() })
}

func (c *cluster) Rollback(_ context.Context, target, label string) error {
	return c.eachServer([]string{target}, func(m *machine) { m.changeDisk(m.saved[label].Copy()) })
}

func (c *cluster) BreakDisk(_ context.Context, fault faultfs.Fault, targets ...string) error {
	return c.eachServer(targets, func(m *machine) { m.faults.Set(fault) })
}

func (c *cluster) FillDisk(_ context.Context, leave int64, targets ...string) error {
	return c.eachServer(targets, func(m *machine) { m.faults.Fill(m.disk, dataDir, leave) })
}

// SwapDisk exchanges two servers' disks, or one server's with its spare.
func (c *cluster) SwapDisk(_ context.Context, nodes ...string) error {
	one := c.machine(nodes[0])
	taken := one.disk
	if len(nodes) == 2 {
		other := c.machine(nodes[1])
		one.changeDisk(other.disk)
		other.changeDisk(taken)
		return nil
	}
	if one.spare == nil {
		one.spare = c.newDisk()
	}
	one.changeDisk(one.spare)
	one.spare = taken
	return nil
}

func (c *cluster) RotContents(_ context.Context, store string, random *rand.Rand) error {
	// Small files would seldom be hit at the lab's one byte in 300 KB.
	stride, disk := 1+random.Int64N(300_000), c.machine(store).disk
	for _, name := range slices.Concat(disk.Files(path.Join(dataDir, "packs")), disk.Files(path.Join(dataDir, "blobs"))) {
		info, _ := disk.Stat(name) // it has just been listed
		for at := random.Int64N(stride); at < info.Size(); at += stride + 1000 {
			damage(disk, name, at, random)
		}
	}
	return nil
}

func (c *cluster) RotBit(_ context.Context, node string, random *rand.Rand) (string, int64, error) {
	disk := c.machine(node).disk
	names := disk.Files(dataDir)
	if len(names) == 0 {
		return "", 0, errors.New("the disk is empty")
	}
	name := names[random.IntN(len(names))]
	info, _ := disk.Stat(name) // it has just been listed
	offset := random.Int64N(info.Size())
	damage(disk, name, offset, random)
	return strings.TrimPrefix(name, dataDir+"/"), offset, nil
}

// damage flips a bit or, less often, makes a page unreadable.
func damage(disk *simdisk.Disk, name string, offset int64, random *rand.Rand) {
	if random.IntN(4) == 0 {
		disk.Spoil(name, offset)
	} else {
		disk.Flip(name, offset, random.IntN(8))
	}
}

func (c *cluster) Retune(_ context.Context, tuning config.Tuning) error {
	grid, err := config.Load(c.grid.Path())
	if err != nil {
		return err
	}
	grid.Tuning = tuning
	return grid.Save()
}
