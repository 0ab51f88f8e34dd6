package writebehind

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The helper is installed in a mount namespace, so the machine's /sbin is not touched. The mount is made
// there too. Its process is killed the moment that umount returns, so it cannot send again what a primary had not committed when it died.
const umountScript = `
set -eu
mount --bind "$1/sbin" /sbin
mkdir -p /run/mount
mount -t tmpfs utab /run/mount
cd "$1"
"$2" mount grid --config "$3" --site southmere --write-behind 2>log &
server=$!
trap 'kill -9 $server 2>/dev/null || true' EXIT
until grep -q msg=mounted log; do kill -0 $server; sleep 0.1; done
mkdir grid/umount grid/umount/first
(
	cd grid/umount
	mkdir $(seq 100 149)
	kill -STOP $4
	mkdir $(seq 150 199) &
	sleep 0.2
	kill -9 $4
	wait
)
umount "$1/grid"
kill -9 $server 2>/dev/null || true
`

func TestUnmounting(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=100ms")
	for name, stop := range map[string]func(*ownMount) error{
		"by the command": func(m *ownMount) error { _, err := g.Try("unmount", m.dir, "--lazy"); return err },
		"by SIGTERM":     func(m *ownMount) error { return errors.Join(m.Process.Signal(syscall.SIGTERM), m.Wait()) },
	} {
		t.Run(name, func(t *testing.T) { nothingSlipsPast(t, g, stop) })
	}
	t.Run("no change is written behind meanwhile", func(t *testing.T) { itStaysStrict(t, g) })
	t.Run("when it has died", func(t *testing.T) {
		m := startMount(t, g)
		m.kill()
		m.wantRefusal(t, g, "had died", false)
	})
	t.Run("in a cut", func(t *testing.T) { aCutKeepsItMounted(t, g) })
	t.Run("umount finds the helper of what mount has mounted", func(t *testing.T) { umountFindsTheHelper(t, g) })
	t.Run("by umount", func(t *testing.T) { umountWaits(t, g) })
}

func TestX2140ADeadStrictMountTellsOfWhatItsUsersWroteBehind(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	strict, chosen := startMountWith(t, g, "--write-behind=false"), startMountWith(t, g, "--write-behind=false")
	g.Run("write-behind", "on", chosen.work)
	gridtest.Eventually(t, "the mount to heed the choice", func() error {
		_, err := os.MkdirTemp(chosen.work, "")
		if m, _ := agent.MountedOn(chosen.dir); err == nil && !m.WritesBehind() {
			return errors.New("it is strict")
		}
		return err
	})
	strict.kill()
	chosen.kill()
	g.Run("unmount", strict.dir)
	chosen.wantRefusal(t, g, "changes may be lost", false)
}

func umountWaits(t *testing.T, g *gridtest.Grid) {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		gridtest.Skip(t, "it needs a mount namespace, and so root: %v", err)
	}
	dir := t.TempDir()
	succeed(t, os.Mkdir(dir+"/sbin", 0o755), os.Mkdir(dir+"/grid", 0o755), os.Symlink(gridtest.Binary(t), dir+"/sbin/umount.fuse.twinfs"))
	primary, processes := g.Status().Primary, g.State().Processes
	pid := processes[slices.IndexFunc(processes, func(p lab.ProcessState) bool { return p.Name == primary })].PID
	script := exec.Command("unshare", "--mount", "sh", "-c", umountScript, "sh", dir, gridtest.Binary(t), g.ConfigPath(), fmt.Sprint(pid))
	if said, err := script.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	if got := names(t, g.Mount(gridtest.North)+"/umount"); len(got) != 101 {
		t.Errorf("%d of 101 directories are left", len(got))
	}
}

// mount(8) gives its helper no PATH. With these options it makes no entry in utab by itself.
const mountAndUmountScript = `
set -eu
mount --bind "$1/sbin" /sbin
mkdir -p /run/mount
mount -t tmpfs utab /run/mount
mount -t fuse.twinfs -o "site=southmere,write_behind,log=$1/log" "$2" "$1/grid"
umount "$1/grid"
`

func umountFindsTheHelper(t *testing.T, g *gridtest.Grid) {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		gridtest.Skip(t, "it needs a mount namespace, and so root: %v", err)
	}
	dir := t.TempDir()
	helper := fmt.Sprintf("#!/bin/sh\n: >'%s/ran'\nexec '%s' unmount \"$1\"\n", dir, gridtest.Binary(t))
	succeed(t, os.Mkdir(dir+"/sbin", 0o755), os.Mkdir(dir+"/grid", 0o755), os.Symlink(gridtest.Binary(t), dir+"/sbin/mount.fuse.twinfs"))
	// A child writes it, since a file that a parallel test's fork has open for writing cannot be run.
	succeed(t, exec.Command("sh", "-c", `printf %s "$1" >"$2" && chmod +x "$2"`, "sh", helper, dir+"/sbin/umount.fuse.twinfs").Run())
	if said, err := exec.Command("unshare", "--mount", "sh", "-c", mountAndUmountScript, "sh", dir, g.ConfigPath()).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	if _, err := os.Stat(dir + "/ran"); err != nil {
		log, _ := os.ReadFile(dir + "/log")
		t.Errorf("umount did not run the helper; the mount said: %s", log)
	}
}

// An ownMount is the test's to stop.
type ownMount struct {
	*exec.Cmd
	dir, work, strict string // work is a directory of its own, which strict shows through another mount
}

func startMount(t *testing.T, g *gridtest.Grid) *ownMount {
	return startMountWith(t, g, "--write-behind")
}

func startMountWith(t *testing.T, g *gridtest.Grid, flag string) *ownMount {
	name, dir := fmt.Sprint("d", time.Now().UnixNano()), t.TempDir()
	m := &ownMount{g.Command("mount", dir, "--site", gridtest.South, flag), dir, filepath.Join(dir, name), filepath.Join(g.Mount(gridtest.North), name)}
	var log bytes.Buffer
	m.Stderr = &log
	succeed(t, m.Start())
	t.Cleanup(func() {
		m.kill()
		if _ = unix.Unmount(dir, unix.MNT_DETACH); t.Failed() {
			t.Log(&log)
		}
	})
	gridtest.Eventually(t, "the mount", func() error { _, err := unix.Getxattr(dir, agent.SocketXattr, nil); return err })
	succeed(t, os.Mkdir(m.work, 0o755))
	return m
}

func (m *ownMount) kill() { _, _ = m.Process.Kill(), m.Wait() }

func (m *ownMount) wantRefusal(t *testing.T, g *gridtest.Grid, reason string, staysMounted bool) {
	t.Helper()
	said, err := g.Try("unmount", m.dir)
	if _, mounted := agent.MountedOn(m.dir); err == nil || !strings.Contains(said+err.Error(), reason) || mounted != staysMounted {
		t.Errorf("unmounting gave %v (%s), and that it is still mounted is %v", err, said, mounted)
	}
}

// A program goes on making changes through a descriptor. All that returned before the unmount did must be there.
func nothingSlipsPast(t *testing.T, g *gridtest.Grid, stop func(*ownMount) error) {
	m := startMount(t, g)
	dir, err := os.Open(m.work)
	succeed(t, err)
	defer dir.Close()
	var mu sync.Mutex
	var made []string
	soFar := func() []string {
		mu.Lock()
		defer mu.Unlock()
		return made
	}
	var maker sync.WaitGroup
	maker.Go(func() {
		for i := 0; unix.Mkdirat(int(dir.Fd()), fmt.Sprintf("%06d", i), 0o755) == nil; i++ {
			mu.Lock()
			made = append(made, fmt.Sprintf("%06d", i))
			mu.Unlock()
			time.Sleep(time.Millisecond)
		}
	})
	gridtest.Eventually(t, "some changes", func() error {
		if len(soFar()) < 50 {
			return errors.New("there are too few")
		}
		return nil
	})
	err = stop(m)
	want := soFar()
	m.kill()
	maker.Wait()
	succeed(t, err)
	if got := names(t, m.strict); len(got) < len(want) || !slices.Equal(got[:len(want)], want) {
		t.Errorf("%d of %d directories are left", len(got), len(want))
	}
}

// A strict change cannot return in less than a round trip.
func itStaysStrict(t *testing.T, g *gridtest.Grid) {
	m := startMount(t, g)
	mounted, _ := agent.MountedOn(m.dir)
	resume, err := agent.Drain(t.Context(), mounted, gridtest.Patience)
	defer resume()
	succeed(t, err)
	for i := range 4 {
		began := time.Now()
		if succeed(t, os.Mkdir(fmt.Sprint(m.work, "/", i), 0o755)); time.Since(began) < 90*time.Millisecond {
			t.Fatal("a change was written behind")
		}
	}
}

// Both mounts have changes on their way when the cut comes. Another client then takes the directory of one.
func aCutKeepsItMounted(t *testing.T, g *gridtest.Grid) {
	kept, lost := startMount(t, g), startMount(t, g)
	var makers, refusals sync.WaitGroup
	var madeKept, madeLost atomic.Int64
	for m, made := range map[*ownMount]*atomic.Int64{kept: &madeKept, lost: &madeLost} {
		makers.Go(func() {
			for os.Mkdir(fmt.Sprint(m.work, "/", made.Load()), 0o755) == nil {
				made.Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	gridtest.Eventually(t, "both to write behind", func() error {
		if min(madeKept.Load(), madeLost.Load()) < 100 {
			return errors.New("they have made too little")
		}
		return nil
	})
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	refusals.Go(func() { kept.wantRefusal(t, g, "is still mounted", true) })
	names(t, lost.strict)
	makers.Wait()
	refusals.Wait()
	g.Heal()
	g.WaitHealthy()
	g.Run("unmount", kept.dir)
	kept.kill()
	if got := len(names(t, kept.strict)); int64(got) < madeKept.Load() {
		t.Errorf("%d of %d directories are left", got, madeKept.Load())
	}
	lost.wantRefusal(t, g, "changes may be lost", false)
}

func TestZ7AnUnmountFailsWhileAChangeIsUnsafe(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--both-kinds", "--stores=2", "--rtt=100ms")
	dir, strict := delegated(t, g)
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	succeed(t, os.Mkdir(dir+"/result", 0o755))
	unmount := func() error { return mount.Unmount(g.Mount(behind), false, false) }
	if unmount() == nil {
		t.Fatal("the unmount succeeded in the cut")
	}
	g.Heal()
	gridtest.Eventually(t, "the unmount", unmount)
	if got := names(t, strict); len(got) != 1 {
		t.Errorf("the grid has %v", got)
	}
}

// wantSavedAtSIGTERM stops a mount under a job that has put "unsaved" in its log, and then printed a line of errors.
func wantSavedAtSIGTERM(t *testing.T, script string) {
	g := gridtest.Start(t, "--stores=2")
	m := startMount(t, g)
	job := exec.Command("sh", "-c", script, m.work)
	end, inErr := job.StdinPipe()
	written, outErr := job.StderrPipe()
	succeed(t, inErr, outErr, job.Start())
	defer func() { _, _ = end.Close(), job.Wait() }() // its close fails
	_, err := written.Read(make([]byte, 1))
	succeed(t, err, m.Process.Signal(syscall.SIGTERM), m.Wait())
	if got := g.Run("cat", "/"+filepath.Base(m.work)+"/log"); strings.TrimSpace(got) != "unsaved" {
		t.Errorf("the mount exited 0, and the log has %q", got)
	}
}

func TestJ22SIGTERMSavesOpenFiles(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	wantSavedAtSIGTERM(t, `exec >"$0/log"; echo unsaved; echo >&2; read end`)
}

func TestX3067SIGTERMSavesAMappingsStores(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	wantSavedAtSIGTERM(t, `echo earlier >"$0/log"; exec python3 -c 'import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 7); mapping[:] = b"unsaved"
print(file=sys.stderr, flush=True); sys.stdin.read()' "$0/log"`)
}

func TestX3025AnOldMountLeavesItsSuccessorAlone(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	m := startMount(t, g)
	inUse, err := os.Open(m.work)
	succeed(t, err, mount.Detach(m.dir))
	defer inUse.Close()
	if err := syscall.Mount("successor", m.dir, "tmpfs", 0, ""); err != nil {
		gridtest.Skip(t, "it needs root: %v", err)
	}
	succeed(t, m.Process.Signal(syscall.SIGTERM), m.Wait())
	if err := mount.Detach(m.dir); err != nil {
		t.Errorf("the successor has gone: %v", err)
	}
}

// A container's end does the same: it detaches the mount, and kills its process.
func TestX3611ALazyUnmountThatSucceedsHasLostNothing(t *testing.T) {
	knownbug.Open(t, "X3611")
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--both-kinds", "--stores=2", "--rtt=100ms")
	dir, strict := delegated(t, g)
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	succeed(t, os.Mkdir(dir+"/result", 0o755))
	refusal := mount.Unmount(g.Mount(behind), false, true)
	g.Kill(behind)
	g.Heal()
	g.WaitHealthy()
	if _, err := os.Stat(strict + "/result"); refusal == nil && err != nil {
		t.Errorf("the unmount succeeded, and then: %v", err)
	}
}

func TestX3612SIGTERMSavesAStoreThatIsMadeWhileTheMountStillAnswers(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--stores=2")
	m := startMount(t, g)
	succeed(t, os.WriteFile(m.work+"/log", []byte("earlier"), 0o644))
	job := exec.Command("python3", "-c", `import mmap, os, sys
file = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(file, 7); mapping[:] = b"between"
print(flush=True)
while sys.argv[2] in open("/proc/self/mounts").read(): pass
mapping[:] = b"unsaved"
os.fstatvfs(file)
print(flush=True); sys.stdin.read()`, m.work+"/log", m.dir)
	end, inErr := job.StdinPipe()
	said, outErr := job.StdoutPipe()
	succeed(t, inErr, outErr, job.Start())
	defer func() { _, _, _ = end.Close(), job.Process.Kill(), job.Wait() }()
	_, err := said.Read(make([]byte, 1))
	succeed(t, err, m.Process.Signal(syscall.SIGTERM))
	_, tooLate := said.Read(make([]byte, 1))
	failure := m.Wait()
	if got := g.Run("cat", "/"+filepath.Base(m.work)+"/log"); tooLate == nil && failure == nil && strings.TrimSpace(got) != "unsaved" {
		t.Errorf("the mount exited 0, and the log has %q", got)
	}
}

func TestX3612AndEveryWriteThatItAnswers(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--stores=2", "--rtt=40ms")
	m := startMount(t, g)
	job := exec.Command("python3", "-c", `import os, sys, time
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
written = os.write(file, b"x")
print(flush=True)
try:
    while True: written += os.write(file, b"x"); time.sleep(0.001)
except OSError: print(written)`, m.work+"/log")
	said, err := job.StdoutPipe()
	succeed(t, err, job.Start())
	defer func() { _, _ = job.Process.Kill(), job.Wait() }()
	_, err = said.Read(make([]byte, 1))
	succeed(t, err, m.Process.Signal(syscall.SIGTERM), m.Wait())
	var written int
	_, err = fmt.Fscan(said, &written)
	succeed(t, err)
	if saved := strings.Count(g.Run("cat", "/"+filepath.Base(m.work)+"/log"), "x"); saved < written {
		t.Errorf("the mount exited 0, having saved %d bytes of %d", saved, written)
	}
}
