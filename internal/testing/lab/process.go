package lab

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
)

const (
	// A log that has grown past maxLog is set aside when its process next starts.
	maxLog = 32 << 20
	// killPatience bounds the wait for a process stuck in the kernel.
	killPatience  = 30 * time.Second
	pausePatience = 2 * time.Second
	pollInterval  = 20 * time.Millisecond
)

// process is a server, a mount or a gateway, through all its starts.
type process struct {
	name, site   string
	node         config.Node     // of a server
	disk         *faultfs.Switch // likewise
	mountPoint   string          // of a mount
	writesBehind bool
	web          string // of a gateway or a relay: its address
	metrics      string // its HTTP address
	program      string // the build to run, if not the lab's own; guarded by lab.faults
	endTheft     func() // likewise; see Steal
	args         []string
	logPath      string
	crashed      func(error) // told of an exit that nobody asked for

	mu          sync.Mutex
	incarnation *incarnation // the latest, or nil
	slowness    Slowness
}

// An incarnation is one run of a process.
type incarnation struct {
	process *os.Process
	over    chan struct{}
	// These are set before over is closed.
	crash     error
	succeeded bool

	paused, doomed bool // guarded by process.mu
}

func (l *lab) newProcess(name, site string, args ...string) *process {
	return &process{
		name: name, site: site, crashed: l.crashed,
		args:    append(args, "--config", l.grid.Path()),
		logPath: LogPath(l.grid.Dir, name),
	}
}

func (p *process) isServer() bool { return p.node.Name != "" }

// LogPath returns where the grid in dir keeps a process's output.
func LogPath(dir, name string) string { return filepath.Join(dir, logsDir, name+".log") }

func (l *incarnation) ended() bool {
	select {
	case <-l.over:
		return true
	default:
		return false
	}
}

// alive returns the present incarnation, or nil.
func (p *process) alive() *incarnation {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.incarnation == nil || p.incarnation.ended() {
		return nil
	}
	return p.incarnation
}

func (p *process) state() ProcessState {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := ProcessState{Name: p.name, Site: p.site, State: "stopped", Metrics: "http://" + p.metrics, MountPoint: p.mountPoint, WritesBehind: p.writesBehind}
	if p.isServer() {
		s.Disk, s.Slowness = p.disk.String(), p.slowness
	}
	switch {
	case p.incarnation == nil:
	case !p.incarnation.ended() && p.incarnation.paused:
		s.State, s.PID = "paused", p.incarnation.process.Pid
	case !p.incarnation.ended():
		s.State, s.PID = "running", p.incarnation.process.Pid
	case p.incarnation.crash != nil:
		s.State = "exited"
	}
	return s
}

// start begins a new incarnation. The caller holds lab.faults, and has seen none.
func (p *process) start() (*incarnation, error) {
	if p.mountPoint != "" {
		if err := clearMountPoint(p.mountPoint); err != nil {
			return nil, err
		}
	}
	log, logStart, err := openLog(p.logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := selfCommand(p.args)
	if p.program != "" {
		cmd = exec.Command(p.program, p.args...)
	}
	cmd.Stdout, cmd.Stderr = log, log
	// Its own group keeps a terminal's Ctrl-C from it, so the lab sets the order.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}

	current := &incarnation{over: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Pdeathsig fires when the parent thread ends, so this one must stay.
		runtime.LockOSThread()
		defer close(current.over)
		err := cmd.Start()
		current.process = cmd.Process
		if started <- err; err == nil {
			cmd.Wait()
			p.exited(current, cmd.ProcessState, logStart)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("starting %s: %w", p.name, err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.incarnation = current
	return current, nil
}

func (p *process) exited(l *incarnation, how *os.ProcessState, logStart int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.succeeded = how.Success()
	if !l.doomed {
		l.crash = fmt.Errorf("%s exited (%v)%s; its log is %s", p.name, how, lastWords(p.logPath, logStart), p.logPath)
		p.crashed(l.crash)
	}
}

// selfCommand runs this very program, even if its file has since been replaced.
func selfCommand(args []string) *exec.Cmd {
	const self = "/proc/self/exe"
	path, _ := os.Executable()
	running, _ := os.Stat(self)
	onDisk, _ := os.Stat(path)
	if os.SameFile(running, onDisk) {
		return exec.Command(path, args...)
	}
	cmd := exec.Command(self, args...)
	cmd.Args[0] = os.Args[0]
	return cmd
}

func openLog(path string) (log *os.File, size int64, err error) {
	if info, err := os.Stat(path); err == nil {
		if size = info.Size(); size > maxLog && os.Rename(path, path+".old") == nil {
			size = 0
		}
	}
	log, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return log, size, err
}

// lastWords finds why a process ended in what it logged after an offset: the
// line with which a command fails, or the first of a panic.
func lastWords(path string, offset int64) string {
	const tail = 1 << 20
	f, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer f.Close()
	end, _ := f.Seek(0, io.SeekEnd)
	text, _ := io.ReadAll(io.NewSectionReader(f, max(offset, end-tail), tail))
	for line := range strings.Lines(string(text)) {
		for _, prefix := range []string{"twinfs ", "twinfs: ", "panic: ", "fatal error: "} {
			if strings.HasPrefix(line, prefix) {
				return ": " + strings.TrimSpace(line)
			}
		}
	}
	return ""
}

// signalAll signals those that are alive, and returns their incarnations.
func signalAll(processes []*process, signal syscall.Signal) []*incarnation {
	var lives []*incarnation
	for _, p := range processes {
		l := p.alive()
		if l == nil {
			continue
		}
		p.mu.Lock()
		switch signal {
		case syscall.SIGSTOP, syscall.SIGCONT:
			l.paused = signal == syscall.SIGSTOP
		default:
			l.doomed = true
		}
		p.mu.Unlock()
		l.process.Signal(signal) // fails only if it has just ended
		lives = append(lives, l)
	}
	return lives
}

// awaitEnd reports whether all the lives end in time.
func awaitEnd(lives []*incarnation, patience time.Duration) bool {
	timeout := time.After(patience)
	for _, l := range lives {
		select {
		case <-l.over:
		case <-timeout:
			return false
		}
	}
	return true
}

// kill returns when the processes are gone. All are frozen before any dies, so
// that none sees another's death and acts on it.
func kill(processes []*process) error {
	signalAll(processes, syscall.SIGSTOP)
	if !awaitEnd(signalAll(processes, syscall.SIGKILL), killPatience) {
		return errors.New("a killed process is stuck in the kernel; `twinfs lab ps` shows which")
	}
	return nil
}

// terminate asks the processes to end, and kills those that do not.
func terminate(processes []*process) error {
	lives := signalAll(processes, syscall.SIGTERM)
	signalAll(processes, syscall.SIGCONT)
	patience := stopPatience
	if slices.ContainsFunc(processes, func(p *process) bool { return p.writesBehind }) {
		patience = behindPatience
	}
	if awaitEnd(lives, patience) {
		return nil
	}
	var slow []string
	for _, p := range processes {
		if p.alive() != nil {
			slow = append(slow, p.name)
		}
	}
	return errors.Join(fmt.Errorf("killed %s after %v", strings.Join(slow, ", "), patience), kill(processes))
}

// pause returns when no thread of the processes runs. A signal is delivered
// some time after it is sent, and a caller counts on silence from now on.
func pause(processes []*process) {
	deadline := time.Now().Add(pausePatience)
	for _, l := range signalAll(processes, syscall.SIGSTOP) {
		for !frozen(l.process.Pid) && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
	}
}

// StallTime is well short of a lease.
const StallTime = 900 * time.Millisecond

// stall times a short pause from signal to signal. On a busy machine a Pause and a Resume add most of a second.
func stall(processes []*process) {
	signalAll(processes, syscall.SIGSTOP)
	time.Sleep(StallTime)
	signalAll(processes, syscall.SIGCONT)
}

func frozen(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, thread := range threads {
		if stat, err := os.ReadFile(thread); err == nil && !bytes.Contains(stat, []byte(") T ")) {
			return false
		}
	}
	return true
}
