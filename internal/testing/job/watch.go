package job

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"os"
	"regexp"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/scrape"
)

// A Sample is a machine's counters at one moment.
type Sample struct {
	Machine string  `json:"machine"`
	At      float64 `json:"at"`
	Cores   int     `json:"cores"`

	// Seconds of its processors. Interrupts, which are nearly all the network's, are among Busy, and so is Tunnel.
	Busy       float64 `json:"busy"`
	Interrupts float64 `json:"interrupts"`
	Tunnel     float64 `json:"tunnel,omitempty"`
	ForDisk    float64 `json:"for_disk"` // idle, with a call waiting for the disk
	Idle       float64 `json:"idle"`
	Stolen     float64 `json:"stolen"`

	Received float64 `json:"received"` // bytes, on its busiest interface
	Sent     float64 `json:"sent"`
	Written  float64 `json:"written"`   // bytes, to its disks
	DiskBusy float64 `json:"disk_busy"` // seconds, of its busiest disk

	Processes map[string]Process `json:"processes"` // those that answered
}

// A Process is what a node or a mount said of itself.
type Process struct {
	Role      string  `json:"role"`
	Busy      float64 `json:"busy"` // seconds of processor
	Memory    float64 `json:"memory"`
	Sequencer float64 `json:"sequencer,omitempty"` // seconds for which that was busy
	Primary   bool    `json:"primary,omitempty"`
}

// RoleMount is a mount's role. A node's is as in the configuration.
const RoleMount = "mount"

// A Target is a node or a mount to watch.
type Target struct {
	Name, Role, Metrics string
	Client              *http.Client // nil is the default
}

// A Watcher records a machine's counters, and those of the nodes and mounts on it.
type Watcher struct {
	Machine string
	Targets []Target
	// Tunnel, if not zero, is a process that carries the machine's traffic. Its time counts as sending.
	Tunnel  int
	Results *Recorder
}

// Run takes a sample at every interval until ctx ends, and then one more.
func (w *Watcher) Run(ctx context.Context, every time.Duration) error {
	for more := true; ; more = wait.Sleep(ctx, every-time.Duration(time.Now().UnixNano())%every) {
		if err := w.sample(context.WithoutCancel(ctx), every); err != nil || !more {
			return err
		}
	}
}

func (w *Watcher) sample(ctx context.Context, patience time.Duration) error {
	s := &Sample{Machine: w.Machine, At: seconds(time.Now())}
	if err := errors.Join(s.readProcessors(w.Tunnel), s.readNetwork(), s.readDisks()); err != nil {
		return err
	}
	s.Processes = w.ask(ctx, patience)
	return w.Results.add(record{Sample: s})
}

// ask leaves out a target that does not answer: it may have been killed on purpose.
func (w *Watcher) ask(ctx context.Context, patience time.Duration) map[string]Process {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	found := map[string]Process{}
	var mu sync.Mutex
	var group sync.WaitGroup
	for _, t := range w.Targets {
		group.Go(func() {
			m, err := scrape.Metrics(ctx, cmp.Or(t.Client, http.DefaultClient), t.Metrics)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			found[t.Name] = Process{
				Role: t.Role, Busy: m["process_cpu_seconds_total"], Memory: m["process_resident_memory_bytes"],
				Sequencer: brief(m["twinfs_sequencer_busy_seconds_total"]), Primary: m["twinfs_writable"] == 1,
			}
		})
	}
	group.Wait()
	return found
}

// brief keeps the files of results small.
func brief(seconds float64) float64 { return math.Round(seconds*1000) / 1000 }

func (s *Sample) readProcessors(tunnel int) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, err := proc.Stat()
	all := stat.CPUTotal
	s.Cores, s.Interrupts = len(stat.CPU), brief(all.IRQ+all.SoftIRQ)
	s.Busy, s.ForDisk, s.Idle, s.Stolen = brief(all.User+all.Nice+all.System+s.Interrupts), all.Iowait, all.Idle, all.Steal
	if err != nil || tunnel == 0 {
		return err
	}
	process, err := proc.Proc(tunnel)
	if err != nil {
		return err
	}
	used, err := process.Stat()
	s.Tunnel = used.CPUTime()
	return err
}

// readNetwork takes the busiest interface and not the sum, since a tunnel's bytes pass through two.
func (s *Sample) readNetwork() error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	interfaces, err := proc.NetDev()
	delete(interfaces, "lo")
	for _, i := range interfaces {
		s.Received, s.Sent = max(s.Received, float64(i.RxBytes)), max(s.Sent, float64(i.TxBytes))
	}
	return err
}

var wholeDisk = regexp.MustCompile(`^((s|v|xv)d[a-z]+|nvme\d+n\d+|mmcblk\d+)$`)

func (s *Sample) readDisks() error {
	const sector = 512
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := devices.ProcDiskstats()
	for _, d := range disks {
		if wholeDisk.MatchString(d.DeviceName) {
			s.Written, s.DiskBusy = s.Written+float64(d.WriteSectors*sector), max(s.DiskBusy, float64(d.IOsTotalTicks)/1000)
		}
	}
	if errors.Is(err, os.ErrNotExist) { // some containers hide the disks
		return nil
	}
	return err
}
