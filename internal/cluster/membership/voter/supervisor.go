package voter

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// A voter that fails again soon after it has come back stays away twice as long
	// each time, up to longestRest. Every failure of an in-sync server pauses the writers.
	shortestRest = 250 * time.Millisecond
	longestRest  = 30 * time.Second
	// steady is how long it must have run for that to be forgotten.
	steady = time.Minute
	// bugShownFor is how long status goes on telling of a bug, since the voter is soon back.
	bugShownFor = time.Hour
)

// ErrAgain asks Supervise to start the voter again at once.
var ErrAgain = errors.New("the voter is starting again")

// Options say which voter to supervise.
type Options struct {
	Grid       *config.Grid
	Name, Role string
	FS         vfs.FS
	Space      diskhealth.Space
	Log        *slog.Logger
}

// Supervise runs a voter through its disk's faults and its own bugs, until ctx ends or serve fails for
// some other reason.
//
// When the disk fails, the voter ends as if its process had died, and the others go on
// as they then would. The process stays, to say why, and tries the disk until it works.
// Then serve is called again with a new Process. To the other voters that is a restart,
// so all the guards against an old or empty disk apply. A voter that finds an invariant broken
// ends in the same way, and forgets all but what is on its disk.
func Supervise(ctx context.Context, o Options, serve func(context.Context, *Process) error) error {
	node, dialer, err := transport.NodeDialer(o.Grid, o.Name, o.Role)
	if err != nil {
		return err
	}
	s := &supervisor{Options: o, node: node, disk: diskhealth.New(o.FS, node.Data, o.Log)}
	s.disk.Space, s.FS = o.Space, s.disk.Ballast.Backing()
	s.disk.Check = func() error { return config.CheckDataDir(o.FS, node.Data, o.Grid.ID, o.Name) }
	defer s.stopWatching()

	var reporters sync.WaitGroup
	defer reporters.Wait()
	reporting, stopReporting := context.WithCancel(ctx)
	defer stopReporting()
	for _, server := range o.Grid.Metas() {
		reporters.Go(func() { s.report(reporting, dialer, server) })
	}

	for rest := shortestRest; ctx.Err() == nil; {
		ran, err := s.runOnce(ctx, serve)
		if errors.Is(err, ErrAgain) {
			continue
		}
		switch {
		case ctx.Err() != nil:
			return err
		case invariant.Broken(err):
			s.noteBug(err)
		case s.blamesDisk(err):
			s.stepAside(err)
		default:
			return err
		}
		if ran > steady {
			rest = shortestRest
		}
		if ran == 0 {
			s.rest(ctx, dialer.Cred, diskhealth.ProbeEvery)
			continue
		}
		s.rest(ctx, dialer.Cred, rest)
		rest = min(2*rest, longestRest)
	}
	return nil
}

type supervisor struct {
	Options
	node    config.Node
	disk    *diskhealth.Monitor
	claimed bool                           // the folder has been the node's, in this process
	aside   atomic.Pointer[wire.DiskFault] // why the voter is not running, if it is for the disk
	lastBug atomic.Pointer[bug]

	announce sync.Once
	unwatch  func()
	mu       sync.RWMutex
	voter    monitor.Subject // nil unless it is running
}

// A bug is a broken invariant that has made the voter step aside.
type bug struct {
	fault *wire.DiskFault
	at    time.Time
}

// runOnce runs the voter if its disk works, and returns for how long.
func (s *supervisor) runOnce(ctx context.Context, serve func(context.Context, *Process) error) (ran time.Duration, err error) {
	var h *Process
	err = s.disk.Time(func() (err error) {
		if s.claimed {
			if err := s.disk.Check(); err != nil {
				return err
			}
		}
		h, err = Open(s.Grid, s.Name, s.Role, s.FS, s.Log)
		return err
	})
	if err != nil {
		return 0, err
	}
	s.claimed, h.Disk, h.supervisor = true, s.disk, s
	defer func() { err = cmp.Or(err, h.Close()) }()
	s.disk.Probe()
	if s.disk.Broken() != nil {
		return 0, s.disk.Broken()
	}

	var prober sync.WaitGroup
	defer prober.Wait()
	probing, stopProbing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopProbing()
	prober.Go(func() {
		if wait.Sleep(probing, diskhealth.ProbeEvery) {
			s.disk.Run(probing)
		}
	})
	began := time.Now()
	err = serve(ctx, h)
	return max(time.Since(began), 1), err
}

// blamesDisk leaves it to whoever starts a node to put right a folder that is wrong from
// the first, as they are there to read the error.
func (s *supervisor) blamesDisk(err error) bool {
	return diskhealth.FromDisk(err) || s.claimed && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, config.ErrForeignDisk))
}

func (s *supervisor) stepAside(cause error) {
	if s.aside.Swap(diskhealth.Classify(cause)) == nil {
		s.Log.Error("stepping aside until the disk works again", "error", cause)
	}
	s.disk.Note(cause)
	s.startWatching()
}

func (s *supervisor) noteBug(violation error) {
	invariant.Log(s.Log, "stepping aside, to start again from the disk", violation)
	s.lastBug.Store(&bug{wire.NewDiskFault(wire.DiskFault_BUG, violation.Error()), time.Now()})
	s.startWatching()
}

// news returns what the metadata servers should tell an operator of this voter, or nil.
func (s *supervisor) news() *wire.DiskFault {
	if b := s.lastBug.Load(); b != nil && time.Since(b.at) < bugShownFor {
		return cmp.Or(s.fault(), b.fault)
	}
	return s.fault()
}

// fault returns what is wrong with the disk, or nil.
func (s *supervisor) fault() *wire.DiskFault { return cmp.Or(s.disk.Fault(), s.aside.Load()) }

// Watch announces that the voter is running, as monitor.Watch does.
func (h *Process) Watch(voter monitor.Subject) (stop func()) {
	s := h.supervisor
	s.setVoter(voter)
	s.aside.Store(nil)
	s.startWatching()
	return func() { s.setVoter(nil) }
}

func (s *supervisor) setVoter(voter monitor.Subject) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.voter = voter
}

func (s *supervisor) startWatching() { s.announce.Do(func() { s.unwatch = monitor.Watch(s) }) }

func (s *supervisor) stopWatching() {
	if s.unwatch != nil {
		s.unwatch()
	}
}

// Ready implements monitor.Subject.
func (s *supervisor) Ready() error {
	if fault := s.fault(); fault != nil {
		return diskhealth.Err(fault)
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.voter == nil {
		return errors.New("it is starting or stopping")
	}
	return s.voter.Ready()
}

// Figures implements monitor.Subject.
func (s *supervisor) Figures(sheet monitor.Sheet) {
	fault := s.fault()
	diskhealth.Figures(sheet, fault)
	if fault.GetKind() == wire.DiskFault_HUNG {
		return // the voter may be holding its lock while it waits for the disk
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.voter != nil {
		s.voter.Figures(sheet)
	}
}
