package posix

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A file is published when its writer has finished: no later, and no sooner.
var closingTests = []twinTest{
	{"O_TRUNC shows no empty file", truncatingOpenShowsNoEmptyFile},
	{"a shell's redirection shows no empty file", redirectionShowsNoEmptyFile},
	{"another mount's descriptor is not taken for a redirection", otherMountIsNoRedirection},
	{"a child's exit publishes only its own writes", childPublishesOnlyItsOwnWrites},
	{"O_SYNC saves each write", syncedWritesAreSaved},
	{"a mapping is saved by msync and by its end", mappingIsSaved},
	{"times set before the close are kept", timesSetBeforeCloseAreKept},
	{"signals do not break changes", signalsDoNotBreakChanges},
}

func truncatingOpenShowsNoEmptyFile(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.here, "old")
	f := open(t, file.here, os.O_WRONLY|os.O_TRUNC)
	wantContents(t, file.there, "old")
	must(t, f.Close())
	wantContents(t, file.there, "")
}

func redirectionShowsNoEmptyFile(t *testing.T, dir twins) {
	got := shell(t, `
		echo old >"$1"
		{ cat "$2" >&2; echo new; } >"$1"
		cat "$2"
		: >"$1"
		wc -c <"$2"`, dir.join("file").both()...)
	if got != "old\nnew\n0" {
		t.Fatalf("the other mount saw %q", got)
	}
}

// A file has one inode number on every mount. The child only keeps the file from
// being released, which would save it too, though later than its close.
func otherMountIsNoRedirection(t *testing.T, dir twins) {
	got := shell(t, `
		echo old >"$1"
		exec 3>>"$2" 4>"$1"
		sleep 60 >/dev/null 2>&1 &
		exec 4>&-
		wc -c <"$2"
		kill $!
		wait`, dir.join("file").both()...)
	if got != "0" {
		t.Fatalf("after a close, the other mount saw %s bytes of an emptied file", got)
	}
}

func childPublishesOnlyItsOwnWrites(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.here, "old")
	f := open(t, file.here, os.O_WRONLY|os.O_TRUNC)
	write(t, f, "half")
	shell(t, "true") // it has a copy of f until it execs
	wantContents(t, file.there, "old")

	child := script("printf ' and half'")
	child.Stdout = f
	must(t, child.Run())
	wantContents(t, file.there, "half and half")
}

func syncedWritesAreSaved(t *testing.T, dir twins) {
	file := dir.join("file")
	write(t, open(t, file.here, os.O_WRONLY|os.O_CREATE|os.O_SYNC), "safe")
	wantContents(t, file.there, "safe")
}

func mappingIsSaved(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.here, "......")
	f := open(t, file.here, os.O_RDWR)
	mapped := mapFile(t, f, 6, unix.PROT_READ|unix.PROT_WRITE)
	copy(mapped, "ab")
	must(t, unix.Msync(mapped, unix.MS_SYNC))
	wantContents(t, file.there, "ab....")

	copy(mapped[2:], "cd")
	must(t, f.Close())
	wantContents(t, file.there, "abcd..")

	copy(mapped[4:], "ef")
	must(t, unix.Munmap(mapped))
	gridtest.Eventually(t, "the save after munmap", func() error {
		if got, err := os.ReadFile(file.there); string(got) != "abcdef" {
			return fmt.Errorf("read %q, %v", got, err)
		}
		return nil
	})
}

func timesSetBeforeCloseAreKept(t *testing.T, dir twins) {
	file, then := dir.join("file"), time.Unix(1_000_000_000, 123_456_789)
	f := open(t, file.here, os.O_WRONLY|os.O_CREATE)
	write(t, f, "contents")
	must(t, os.Chtimes(file.here, then, then))
	must(t, f.Chmod(0o400))
	must(t, f.Close())
	info, err := os.Stat(file.there)
	must(t, err)
	if !info.ModTime().Equal(then) || info.Mode() != 0o400 {
		t.Fatalf("the file is %v, from %v", info.Mode(), info.ModTime())
	}
}

// signalsDoNotBreakChanges uses raw calls, since package os would retry them.
func signalsDoNotBreakChanges(t *testing.T, dir twins) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ctx, stop := context.WithCancel(t.Context())
	var storm sync.WaitGroup
	defer storm.Wait()
	defer stop()
	thread := unix.Gettid()
	storm.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Microsecond) {
			_ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG)
		}
	})
	text := strings.Repeat("x", 10_000)
	for i := range 10 {
		sub := dir.join(fmt.Sprint(i))
		must(t, unix.Mkdir(sub.here, 0o755))
		fd, err := unix.Open(sub.here+"/new", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o644)
		must(t, err)
		_, err = unix.Write(fd, []byte(text))
		must(t, err)
		must(t, unix.Close(fd))
		must(t, unix.Rename(sub.here+"/new", sub.here+"/done"))
		wantContents(t, sub.there+"/done", text)
	}
}
