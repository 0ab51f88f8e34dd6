package gridtest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

const logTailLines = 25

// Grid is a grid in a folder of its own. Its methods fail the test on any
// error, so only the test's own goroutine may call them, apart from Try and
// those of Lab.
type Grid struct {
	Dir string
	Lab *lab.Remote
	// Program, if set, is the build of twinfs that runs the grid and its commands.
	Program string

	t      testing.TB
	flags  []string
	up     *os.Process
	exited chan error // nil unless up was started and not yet waited for
}

// Start runs `twinfs up` with the given flags, and returns when it is ready.
// It skips the test if there is no FUSE, unless the flags have "--mounts=0".
func Start(t testing.TB, flags ...string) *Grid {
	t.Helper()
	g := New(t)
	g.Up(flags...)
	g.chooseFirstPrimary()
	return g
}

// chooseFirstPrimary makes northgate-meta1 the primary, as tests assume. On a starved
// machine another server can win the first election, or take over while the grid starts.
func (g *Grid) chooseFirstPrimary() {
	g.t.Helper()
	const first, standby = North + "-meta1", North + "-meta2"
	primaryBut := func(node string) string {
		return g.WaitFor("a primary", func(r *status.Report) bool { return r.Primary != "" && r.Primary != node }).Primary
	}
	// A handover can go to any server, so it may take several.
	for tries := 0; primaryBut("") != first; tries++ {
		if tries == 8 {
			g.t.Fatalf("%s did not become the primary in %d handovers", first, tries)
		}
		g.WaitHealthy()
		switch primaryBut("") {
		case first:
		case standby:
			g.Terminate(standby)
			primaryBut(standby)
			g.Start(standby)
		default:
			g.Run("switchover", North)
		}
		g.WaitHealthy()
	}
}

// New returns a grid that has yet to be brought Up, once the machine has room for it.
func New(t testing.TB) *Grid {
	t.Helper()
	Binary(t)
	weight := 1
	if RaceDetector() {
		weight = 2
	}
	machineSlots().reserve(t, weight)
	dir, err := filepath.EvalSymlinks(t.TempDir())
	g := &Grid{Dir: dir, Lab: lab.Control(dir), t: t}
	g.check(err)
	t.Cleanup(g.finish)
	return g
}

// MoveTo puts a grid that has never been up in a subfolder of the given name.
func (g *Grid) MoveTo(name string) {
	g.Dir = filepath.Join(g.Dir, name)
	g.Lab = lab.Control(g.Dir)
}

// Up starts a grid that is not running. With no flags it uses the last ones.
func (g *Grid) Up(flags ...string) {
	g.t.Helper()
	g.check(g.TryUp(flags...))
}

// TryUp is Up, but if `twinfs up` fails it returns what that printed.
func (g *Grid) TryUp(flags ...string) error {
	g.t.Helper()
	if len(flags) > 0 {
		g.flags = flags
	}
	atCentre := func(flag string) bool { return strings.HasPrefix(flag, "--centres") }
	if !slices.Contains(g.flags, "--mounts=0") || slices.ContainsFunc(g.flags, atCentre) {
		NeedFUSE(g.t)
	}
	g.launch()
	for deadline := time.Now().Add(Patience); time.Now().Before(deadline); {
		if strings.Contains("\n"+g.Log("up"), "\nready") {
			return nil
		}
		select {
		case err := <-g.exited:
			g.exited = nil
			return fmt.Errorf("twinfs up: %v\n%s", err, g.Log("up"))
		case <-time.After(20 * time.Millisecond):
		}
	}
	return fmt.Errorf("twinfs up was not ready in %v:\n%s", Patience, g.Log("up"))
}

func (g *Grid) launch() {
	g.t.Helper()
	path := lab.LogPath(g.Dir, "up")
	g.check(os.MkdirAll(filepath.Dir(path), 0o755))
	log, err := os.Create(path)
	g.check(err)
	defer log.Close()
	cmd := g.Command(append([]string{"up", "--dir", g.Dir}, g.flags...)...)
	cmd.Stdout, cmd.Stderr = log, log
	// If the test binary dies, as at a time-out, the grid stops and unmounts.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	started, exited := make(chan error), make(chan error, 1)
	go func() {
		runtime.LockOSThread() // Pdeathsig follows the thread
		err := cmd.Start()
		if started <- err; err == nil {
			exited <- cmd.Wait()
		}
	}()
	g.check(<-started)
	g.up, g.exited = cmd.Process, exited
}

// Stop ends the grid as SIGTERM does.
func (g *Grid) Stop() {
	g.t.Helper()
	if err := g.end(syscall.SIGTERM); err != nil {
		g.t.Errorf("twinfs up did not stop cleanly: %v", err)
	}
}

// Crash kills `twinfs up`, and with it every process, and waits until they are gone.
func (g *Grid) Crash() {
	g.t.Helper()
	state := g.State()
	g.end(syscall.SIGKILL)
	for _, p := range state.Processes {
		Eventually(g.t, p.Name+" to die with the lab", func() error {
			// A zombie has let go of everything once it has no other threads.
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
			if err == nil && !deadProcess.Match(status) {
				return errors.New("it is alive")
			}
			return nil
		})
	}
}

var deadProcess = regexp.MustCompile(`(?s)State:\tZ.*Threads:\t1\n`)

func (g *Grid) end(signal syscall.Signal) error {
	exited := g.exited
	if exited == nil {
		return nil
	}
	g.exited = nil
	g.up.Signal(signal)
	select {
	case err := <-exited:
		return err
	case <-time.After(Patience):
		g.up.Kill()
		<-exited
		return fmt.Errorf("it was still running after %v", Patience)
	}
}

var crashReport = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE|.*a handler panicked|.*met a bug: )(.*\n){1,60}`)

// finish stops the grid, and fails the test if any of its processes went wrong.
func (g *Grid) finish() {
	g.Stop()
	if err := lab.Unmount(g.Dir); err != nil { // those left by Crash
		g.t.Error(err)
	}
	paths, _ := filepath.Glob(lab.LogPath(g.Dir, "*"))
	var tails strings.Builder
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".log")
		text := g.Log(name)
		if report := crashReport.FindString(text); report != "" {
			g.t.Errorf("%s went wrong:\n%s", name, report)
		}
		lines := slices.Collect(strings.Lines(text))
		fmt.Fprintf(&tails, "--- %s\n%s", name, strings.Join(lines[max(0, len(lines)-logTailLines):], ""))
	}
	if g.t.Failed() {
		g.t.Logf("the logs end with:\n%s", &tails)
	}
}

// Mount returns the path of a mount: "northgate", "northgate-2", "centre", and so on.
func (g *Grid) Mount(name string) string { return filepath.Join(g.Dir, "mnt", name) }

// Disk returns the folder that is a node's whole disk.
func (g *Grid) Disk(node string) string { return filepath.Join(g.Dir, "nodes", node) }

// Log returns all that a node, a mount or "up" has printed.
func (g *Grid) Log(name string) string {
	text, _ := os.ReadFile(lab.LogPath(g.Dir, name))
	return string(text)
}

// ConfigPath returns the path of the grid's configuration.
func (g *Grid) ConfigPath() string { return filepath.Join(g.Dir, config.FileName) }

// Config returns the grid's configuration.
func (g *Grid) Config() *config.Grid {
	g.t.Helper()
	grid, err := config.Load(g.ConfigPath())
	g.check(err)
	return grid
}

// Command returns a command that acts on this grid: one of twinfs, or bench or check of twinfs-test.
func (g *Grid) Command(args ...string) *exec.Cmd {
	return g.command(context.Background(), g.program(args), args)
}

func (g *Grid) program(args []string) string {
	if len(args) > 0 && (args[0] == "bench" || args[0] == "check") {
		return Tools(g.t)
	}
	return cmp.Or(g.Program, Binary(g.t))
}

func (g *Grid) command(ctx context.Context, program string, args []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), "TWINFS_CONFIG="+g.ConfigPath(), "TWINFS_SITE=", "TWINFS_CREDENTIAL=",
		"GORACE=atexit_sleep_ms=0")
	return cmd
}

// Try runs a twinfs command and returns its standard output. If it fails, the
// error's text is its standard error.
func (g *Grid) Try(args ...string) (string, error) {
	program := g.program(args) // which may take a while to build
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	output, err := g.command(ctx, program, args).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && len(exit.Stderr) > 0 && ctx.Err() == nil {
		err = errors.New(strings.TrimSpace(string(exit.Stderr)))
	}
	return string(output), err
}

// Prepare makes a command's process now, and returns a function that runs the command and returns its
// standard output. Making a process can take seconds: it closes its copies of parallel tests' open
// files, and each close waits for a mount whose grid may be broken.
func (g *Grid) Prepare(args ...string) (run func() (string, error)) {
	g.t.Helper()
	cmd := g.command(g.t.Context(), "sh", append([]string{"-c", `read _; exec "$@"`, "sh", g.program(args)}, args...))
	var output strings.Builder
	cmd.Stdout = &output
	gate, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		g.t.Fatal(err)
	}
	return func() (string, error) {
		defer time.AfterFunc(Patience, func() { cmd.Process.Kill() }).Stop()
		fmt.Fprintln(gate)
		err := cmd.Wait()
		return output.String(), err
	}
}

// Run is Try, for a command that must succeed.
func (g *Grid) Run(args ...string) string {
	g.t.Helper()
	output, err := g.Try(args...)
	if err != nil {
		g.t.Fatalf("twinfs %s: %v", strings.Join(args, " "), err)
	}
	return output
}

func (g *Grid) check(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}
