package gridsim

import (
	"cmp"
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
	"github.com/twinfs/twinfs/internal/base/starvation"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/gridsim/sched"
	"github.com/twinfs/twinfs/internal/testing/gridsim/simdisk"
	"github.com/twinfs/twinfs/internal/testing/gridsim/simnet"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

// A cluster is the simulated machines of one grid. It is a faults.Simulator.
type cluster struct {
	grid      *config.Grid
	authority *auth.Authority
	world     world
	network   *simnet.Network
	machines  []*machine
	trace     *trace
	admin     *transport.Dialer // is never cut off
	backups   []backup

	lastFault             time.Time // when one last began or ended
	lastHarm              time.Time // when one last destroyed something
	outages               []int64
	rotted                bool
	beforeHarm, afterHarm func()
	afterDrain            func(*machine)
}

// newCluster writes a grid's configuration and credentials to a real folder. It starts nothing.
func newCluster(dir string, w world, t *trace) (*cluster, error) {
	c := &cluster{world: w, trace: t, network: simnet.New(w.Link, w.Window)}
	starvation.InVirtualTime.Store(true)
	observer := transport.NewHost(c.network.NewMachine("observer", ""))
	transport.ThisHost = func() *transport.Host {
		if p := sched.Current(); p != nil {
			return p.Value.(*incarnation).host
		}
		return observer
	}
	plan := provision.Plan(dir, provision.DefaultSites, w.Stores)
	plan.Tuning = w.Tuning
	for i, node := range plan.Nodes {
		plan.Nodes[i].Address, plan.Nodes[i].Data = node.Name+":7400", dataDir
	}
	for i := range w.Relays {
		plan.Relays = append(plan.Relays, config.Relay{Name: lab.RelayName(i), Centre: lab.Centre, Address: lab.RelayName(i) + ":7400"})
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
	for _, relay := range c.grid.Relays {
		c.addRelay(relay)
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
	c.noteFault(action != lab.Start && action != lab.Resume)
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
	case lab.Stall:
		if err := c.Do(ctx, lab.Pause, targets...); err != nil {
			return err
		}
		time.Sleep(lab.StallTime)
		return c.Do(ctx, lab.Resume, targets...)
	case lab.Resume:
		return c.each(targets, func(m *machine) { m.setPaused(false) })
	case lab.Wipe:
		return c.harm(targets, func(m *machine) { m.changeDisk(simdisk.New()) })
	}
	return fmt.Errorf("the simulation cannot %s", action)
}

// startPatience is the lab's. A process that is still recovering by then has started all the same.
const startPatience = 10 * time.Second

func (c *cluster) start(ctx context.Context, targets []string) (err error) {
	var started []*machine
	err = c.each(targets, func(m *machine) {
		if m.incarnation == nil || m.incarnation.over {
			m.start()
			started = append(started, m)
		}
	})
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for _, m := range started {
		for incarnation := m.incarnation; !incarnation.over && ctx.Err() == nil && !m.answers(ctx); {
			time.Sleep(20 * time.Millisecond)
		}
		if m.state() == "exited" {
			err = errors.Join(err, fmt.Errorf("%s has exited: %w", m.Name, m.incarnation.err))
		}
	}
	return err
}

// stopPatience is how long a process may take to end once it is asked to.
const stopPatience = 30 * time.Second

func (c *cluster) stop(targets []string) (err error) {
	deadline := time.Now().Add(stopPatience)
	return errors.Join(c.each(targets, (*machine).askToStop), c.each(targets, func(m *machine) {
		for m.incarnation != nil && !m.incarnation.over && time.Now().Before(deadline) {
			time.Sleep(20 * time.Millisecond)
		}
		if m.incarnation != nil && !m.incarnation.over && m.faults.Fault() != faultfs.Hang {
			c.trace.failf("%s did not stop within %v", m.Name, stopPatience)
		}
		m.kill(false)
	}))
}

func (c *cluster) Cut(_ context.Context, from, to string, oneWay bool) error {
	c.noteFault(false)
	if c.network.Cut(from, to); !oneWay {
		c.network.Cut(to, from)
	}
	return nil
}

func (c *cluster) Heal(context.Context) error {
	c.noteFault(false)
	c.network.Heal()
	return nil
}

func (c *cluster) SetLink(_ context.Context, conditions link.Conditions) error {
	c.noteFault(false)
	c.network.Link = conditions
	return conditions.Validate()
}

func (c *cluster) SaveDisk(_ context.Context, target, label string) error {
	return c.eachServer([]string{target}, func(m *machine) { m.saved[label] = m.disk.Copy() })
}

func (c *cluster) Rollback(_ context.Context, target, label string) error {
	return c.harm([]string{target}, func(m *machine) { m.changeDisk(m.saved[label].Copy()) })
}

func (c *cluster) BreakDisk(_ context.Context, fault faultfs.Fault, targets ...string) error {
	c.noteFault(fault != faultfs.None)
	return c.eachServer(targets, func(m *machine) { m.faults.Set(fault) })
}

func (c *cluster) FillDisk(_ context.Context, leave int64, targets ...string) error {
	c.noteFault(true)
	return c.eachServer(targets, func(m *machine) { m.faults.Fill(m.disk, dataDir, leave) })
}

func (c *cluster) Slow(_ context.Context, s lab.Slowness, targets ...string) error {
	c.noteFault(s != lab.Slowness{})
	return c.eachServer(targets, func(m *machine) { m.slow(s) })
}

// SwapDisk exchanges a server's disk with its spare.
func (c *cluster) SwapDisk(_ context.Context, nodes ...string) error {
	return c.harm(nodes, func(m *machine) {
		taken := m.disk
		m.changeDisk(cmp.Or(m.spare, simdisk.New()))
		m.spare = taken
	})
}

func (c *cluster) RotContents(_ context.Context, store string, random *rand.Rand) error {
	c.rotted = true
	return c.harm([]string{store}, func(m *machine) {
		// Small files would seldom be hit at the lab's one byte in 300 KB.
		stride := 1000 + random.Int64N(300_000)
		for _, name := range slices.Concat(m.disk.Files(path.Join(dataDir, "packs")), m.disk.Files(path.Join(dataDir, "blobs"))) {
			info, _ := m.disk.Stat(name) // it has just been listed
			for at := random.Int64N(stride); at < info.Size(); at += stride {
				damage(m.disk, name, at, random)
			}
		}
	})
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
	c.rotted = true
	return strings.TrimPrefix(name, dataDir+"/"), offset, c.harm([]string{node}, func(*machine) { damage(disk, name, offset, random) })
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
