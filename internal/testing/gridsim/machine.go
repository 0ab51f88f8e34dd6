package gridsim

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/cluster/witness"
	"github.com/twinfs/twinfs/internal/meta"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/store"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/gridsim/kernel"
	"github.com/twinfs/twinfs/internal/testing/gridsim/sched"
	"github.com/twinfs/twinfs/internal/testing/gridsim/simdisk"
	"github.com/twinfs/twinfs/internal/testing/gridsim/simnet"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// dataDir is every server's data folder, each on its own disk.
const dataDir = "/data"

// A machine runs one program: a server, a relay, a mount, or a Go client.
type machine struct {
	*simnet.Machine
	cluster     *cluster
	log         *slog.Logger
	program     func(ctx context.Context, l *incarnation) error
	incarnation *incarnation // the present or last run of it; nil before the first
	clock       time.Duration
	mounts      bool
	lastRan     time.Time // as of the last noteRunning

	// Of a server:
	node        config.Node
	disk, spare *simdisk.Disk
	saved       map[string]*simdisk.Disk
	faults      faultfs.Switch
	slowness    lab.Slowness
	endTheft    func()
}

// A life is one run of a machine's program.
type incarnation struct {
	process *sched.Process
	host    *transport.Host
	kernel  *kernel.Kernel     // nil unless it is a mount
	router  *metaclient.Router // of a mount, once it has one
	cancel  context.CancelFunc

	paused, over bool
	err          error // why it exited, if nobody had asked it to
}

func (c *cluster) addMachine(name, site string, program func(context.Context, *incarnation) error) *machine {
	m := &machine{Machine: c.network.NewMachine(name, site), cluster: c, log: c.trace.logger(name), program: program}
	c.machines = append(c.machines, m)
	return m
}

var servers = map[string]func(context.Context, *config.Grid, string, vfs.FS, *slog.Logger) error{
	config.RoleMeta: meta.Run, config.RoleStore: store.Run, config.RoleWitness: witness.Run,
}

func (c *cluster) addServer(node config.Node) {
	m := c.addMachine(node.Name, node.Site, nil)
	m.node, m.disk, m.saved = node, simdisk.New(), map[string]*simdisk.Disk{}
	m.program = func(ctx context.Context, _ *incarnation) error {
		grid, err := config.Load(c.grid.Path())
		if err != nil {
			return err
		}
		m.disk.SyncTime = func() time.Duration { return c.world.SyncTime/2 + rand.N(c.world.SyncTime) }
		return servers[node.Role](ctx, grid, node.Name, faultfs.Wrap(watchedDisk{m.disk}, dataDir, &m.faults), m.log)
	}
}

func (m *machine) isServer() bool { return m.disk != nil }

func (m *machine) state() string {
	switch l := m.incarnation; {
	case l != nil && l.err != nil:
		return "exited"
	case l == nil || l.over:
		return "stopped"
	case l.paused:
		return "paused"
	}
	return "running"
}

func (m *machine) start() {
	ctx, cancel := context.WithCancel(context.Background())
	l := &incarnation{host: transport.NewHost(m.Machine), cancel: cancel}
	l.process, m.incarnation = sched.NewProcess(l), l
	l.process.SetClock(m.clock)
	m.PowerOn()
	if m.mounts {
		l.kernel = kernel.New(l.process)
	}
	l.process.Go(func() {
		err := m.program(ctx, l)
		if ctx.Err() == nil {
			l.err = errors.Join(errors.New("it ended by itself"), err)
			m.log.Error("exited", "error", err)
		}
		m.kill(false)
	})
}

// answers reports whether the program is ready for work.
func (m *machine) answers(ctx context.Context) bool {
	if m.mounts {
		return m.incarnation.kernel.Attached()
	}
	channel, err := m.cluster.admin.Dial(m.node)
	if err != nil {
		return false
	}
	defer channel.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return transport.Ping(ctx, channel) == nil
}

// kill ends the program where it stands. A loss of power takes unsynced writes too, even those
// of a program that has already died.
func (m *machine) kill(power bool) {
	if l := m.incarnation; l != nil && !l.over {
		l.process.Stop()
		if l.over = true; l.kernel != nil {
			l.kernel.Abort()
		}
	}
	if !power {
		m.CloseAll()
		return
	}
	m.log.Info("lost power")
	if m.PowerOff(); m.isServer() {
		m.disk = m.disk.AfterPowerLoss()
	}
}

func (m *machine) askToStop() {
	if m.incarnation != nil && !m.incarnation.over {
		m.setPaused(false)
		m.incarnation.cancel()
	}
}

func (m *machine) setPaused(paused bool) {
	l := m.incarnation
	if l == nil || l.over {
		return
	}
	if l.paused = paused; paused {
		l.process.Stop()
	} else {
		l.process.Continue()
	}
}

func (m *machine) isSlow() bool { return m.slowness != lab.Slowness{} }

func (m *machine) slow(s lab.Slowness) {
	if m.endTheft != nil {
		m.endTheft()
	}
	m.slowness, m.LastHop, m.endTheft = s, s.Path, lab.Steal(s.Stolen, m.setStolen)
	m.faults.SetSpeed(s.Disk)
}

func (m *machine) setStolen(stolen bool) {
	switch l := m.incarnation; {
	case l == nil || l.over || l.paused:
	case stolen:
		l.process.Stop()
	default:
		l.process.Continue()
	}
}

// setClock steps the machine's time of day.
func (m *machine) setClock(ahead time.Duration) {
	if m.clock = ahead; m.incarnation != nil {
		m.incarnation.process.SetClock(ahead)
	}
}

func (m *machine) changeDisk(disk *simdisk.Disk) {
	m.kill(false)
	m.disk = disk
}
