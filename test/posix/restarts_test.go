package posix

import (
	"errors"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX3391AHangUpSavesOpenFiles(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	signal.Notify(make(chan os.Signal, 1), unix.SIGHUP) // or under nohup the mount would ignore it too
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	extra := mountAgain(t, g)
	file := twins{extra.dir, g.Mount(gridtest.North)}.join("state")
	save(t, file.there, "old")
	startJob(t, `exec python3 -c "$1" "$2"`, `import os, sys
os.write(os.open(sys.argv[1], os.O_WRONLY), b"new"); print(flush=True); input()`, file.here)
	must(t, errors.Join(extra.process.Process.Signal(unix.SIGHUP), extra.process.Wait()))
	wantContents(t, file.there, "new")
}

func flagOf(path string) string {
	flag := []byte{'?'}
	_, _ = unix.Getxattr(path, "user.twinfs.stale", flag) // a failure leaves the mark
	return string(flag)
}

func cutSouthOff(t *testing.T, g *gridtest.Grid) {
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "flagged answers", func() error { return expect(flagOf(g.Mount(gridtest.South)), "1") })
}

func TestX3026ASubdirIsMountedInACutAndCheckedAfterIt(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	north := g.Mount(gridtest.North) + "/projects"
	shell(t, `mkdir -p "$1/kept" "$1/replaced"; printf 42 >"$1/kept/input"`, north)
	cutSouthOff(t, g)
	gridtest.Eventually(t, "a change", func() error { return os.Rename(north+"/replaced", north+"/old") })
	must(t, os.Mkdir(north+"/replaced", 0o755))
	kept, replaced := mountAgain(t, g, "--subdir=/projects/kept").dir, mountAgain(t, g, "--subdir=/projects/replaced").dir
	wantContents(t, kept+"/input", "42")
	must(t, expect(flagOf(kept+"/input"), "1"))

	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "a save", func() error { return os.WriteFile(kept+"/output", []byte("43"), 0o644) })
	wantContents(t, north+"/kept/output", "43")
	gridtest.Eventually(t, "a refusal", func() error { return expect(errors.Is(os.Mkdir(replaced+"/astray", 0o755), unix.ESTALE), true) })
	must(t, expect(shell(t, `ls "$1/old"`, north), ""))
}

func TestX3008OpenFilesAreReadPromptlyAfterACutOffSitesRestart(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	var files []*os.File
	for _, name := range []string{"a", "b", "c"} {
		save(t, dir.join(name).there, strings.Repeat(name, 9<<20))
		files = append(files, open(t, dir.join(name).here, os.O_RDONLY))
	}
	cutSouthOff(t, g)
	g.Kill(gridtest.South)
	g.Start(gridtest.South)
	gridtest.Eventually(t, "the site to serve", func() error { return g.Command("ls", "--site", gridtest.South, "/").Run() })
	time.Sleep(10 * time.Second) // for the stores, which any read would show a new grant
	for _, f := range files {
		began := time.Now()
		_, err := f.ReadAt(make([]byte, 9), 5<<20)
		if took := time.Since(began); err != nil || took > 4*time.Second { // as is promised; it takes 2.5 s
			t.Errorf("a read took %v, and gave %v", took, err)
		}
	}
}

func TestX3571AFlagOutlastsTheKernelsWaitForPermissions(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.join("f")
	save(t, file.there, "old")
	cutSouthOff(t, g)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	servers := []string{"southmere-meta1", "southmere-meta2"}
	defer g.Resume(servers...)
	gridtest.Eventually(t, "a stat just before the servers stall", func() error {
		_, err := os.Stat(file.here)
		answered := time.Now()
		if g.Pause(servers...); err != nil || time.Since(answered) > 400*time.Millisecond {
			g.Resume(servers...)
			return errors.Join(err, errors.New("too late"))
		}
		return nil
	})
	healed := make(chan struct{})
	time.AfterFunc(1500*time.Millisecond, func() { defer close(healed); g.Heal() })
	flag := flagOf(file.here)
	<-healed
	must(t, expect(flag, "1"))
}

// Python repeats a call after EINTR.
func TestX3397AHandledSignalDoesNotInterruptACreate(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	finish := startJob(t, `exec python3 -c "$1" "$2/lock"`, `import os, signal, sys, threading
signal.signal(signal.SIGTERM, lambda *_: None); print(flush=True); input()
threading.Timer(0.3, signal.pthread_kill, [threading.get_ident(), signal.SIGTERM]).start()
os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_EXCL); print("won")`, g.Mount(gridtest.North))
	g.Kill(gridtest.South)
	must(t, expect(finish(), "won"))
}
