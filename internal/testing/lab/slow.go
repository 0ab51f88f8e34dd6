package lab

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

const (
	// meanStop is how long a process that is short of processors is stopped at a time.
	meanStop = 10 * time.Millisecond
	// mostStolen leaves a process enough time to keep its lease.
	mostStolen = 0.95
	// mostDiskDelay is beyond what any node waits for its disk.
	mostDiskDelay = time.Minute
)

// Slowness is how much slower a server is than its machine would have it. The zero value is full speed.
type Slowness struct {
	Disk faultfs.Speed `json:"disk,omitzero"`
	// Stolen is the share of the time for which the process is stopped, in short spells at random.
	Stolen float64 `json:"stolen,omitempty"`
	// Path is a last hop of the server's own. A lab can slow only the connections that
	// reach the server through the link. Loss is not emulated on that hop.
	Path link.Conditions `json:"path,omitzero"`
}

// Validate refuses what no machine could be.
func (s Slowness) Validate() error {
	switch {
	case s.Disk.Rate < 0:
		return errors.New("a disk's rate cannot be below zero")
	case min(s.Disk.Sync, s.Disk.Seek) < 0 || max(s.Disk.Sync, s.Disk.Seek) > mostDiskDelay:
		return fmt.Errorf("a disk's delay is between 0 and %v; for a longer one, use `twinfs lab disk hang`", mostDiskDelay)
	case !(s.Stolen >= 0 && s.Stolen <= mostStolen):
		return fmt.Errorf("a stolen share of %v is not between 0 and %v; to take all, use `twinfs lab pause`", s.Stolen, mostStolen)
	case s.Path.LossPercent != 0:
		return errors.New("only the link can lose packets")
	}
	return s.Path.Validate()
}

func (s Slowness) String() string {
	var parts []string
	add := func(applies bool, format string, value any) {
		if applies {
			parts = append(parts, fmt.Sprintf(format, value))
		}
	}
	add(s.Disk.Rate > 0, "a disk of %s/s", human.Bytes(uint64(max(s.Disk.Rate, 0))))
	add(s.Disk.Sync > 0, "syncs of %v", s.Disk.Sync)
	add(s.Disk.Seek > 0, "seeks of %v", s.Disk.Seek)
	add(s.Stolen > 0, "%.0f%% of its time stolen", 100*s.Stolen)
	add(s.Path != link.Conditions{}, "a path of %v", s.Path)
	add(len(parts) == 0, "%s", "full speed")
	return strings.Join(parts, ", ")
}

// Slow replaces the slowness of some servers, which outlasts their restarts.
func (r *Remote) Slow(ctx context.Context, s Slowness, targets ...string) error {
	return r.tell(ctx, order{Action: slow, Targets: targets, Slowness: s})
}

// Steal stops and continues a process for a share of the time, until end is called. It leaves the process running.
func Steal(share float64, setStopped func(bool)) (end func()) {
	if share == 0 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	about := func(mean float64) time.Duration { return time.Duration(rand.ExpFloat64() * mean) }
	var thief sync.WaitGroup
	thief.Go(func() {
		for wait.Sleep(ctx, about(float64(meanStop)*(1-share)/share)) {
			setStopped(true)
			wait.Sleep(ctx, about(float64(meanStop)))
			setStopped(false)
		}
	})
	return func() { cancel(); thief.Wait() }
}

func (l *lab) slow(targets []*process, s Slowness) error {
	if err := s.Validate(); err != nil {
		return err
	}
	if len(withDisks(targets)) < len(targets) {
		return errors.New("only metadata servers, stores and the witness can be slowed")
	}
	for _, p := range targets {
		l.slowServer(p, s)
	}
	return nil
}

// slowServer needs l.faults.
func (l *lab) slowServer(p *process, s Slowness) {
	if p.endTheft != nil {
		p.endTheft()
	}
	p.endTheft = Steal(s.Stolen, p.setStolen)
	p.disk.SetSpeed(s.Disk)
	l.link.SetLastHop(p.node.Address, s.Path)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.slowness = s
}

// setStolen leaves alone a process that the lab has paused.
func (p *process) setStolen(stolen bool) {
	signal := syscall.SIGCONT
	if stolen {
		signal = syscall.SIGSTOP
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.incarnation; l != nil && !l.paused {
		_ = l.process.Signal(signal) // it fails only if the process has ended
	}
}

// Flags lets a command's flags set the slowness.
func (s *Slowness) Flags(flags *pflag.FlagSet) {
	flags.Var((*config.SizeFlag)(&s.Disk.Rate), "disk-rate", "what the disk reads and writes in a second, such as 15MiB")
	flags.DurationVar(&s.Disk.Sync, "disk-sync", 0, "added to each sync")
	flags.DurationVar(&s.Disk.Seek, "disk-seek", 0, "added to each read")
	flags.Float64Var(&s.Stolen, "stolen", 0, "the `share` of the time for which it is stopped, 10 ms at a time, such as 0.3")
	flags.DurationVar(&s.Path.RTT, "path-rtt", 0, "added to the round trip from other places")
	flags.Float64Var(&s.Path.Mbit, "path-mbit", 0, "a cap on the connections from other places, each way")
}
