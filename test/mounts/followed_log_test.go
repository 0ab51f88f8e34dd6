package mounts

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1087AReaderWhoFollowsALogOfTwoMachinesGetsWhatItEndsUpHolding(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	here, there := g.Mount(gridtest.North), g.Mount(gridtest.South)
	gridtest.Shell(t, there, "echo start > log")
	job, err := os.OpenFile(here+"/log", os.O_WRONLY|os.O_APPEND, 0)
	succeed(t, err)
	tail, err := os.Open(here + "/log")
	succeed(t, err)
	defer tail.Close()
	var seen []byte
	follow := func() {
		more, err := io.ReadAll(tail)
		succeed(t, err)
		seen = append(seen, more...)
	}
	for step := range 3 {
		_, err := fmt.Fprintln(job, "step", step)
		succeed(t, err)
		before := len(seen)
		if follow(); len(seen) == before {
			t.Error("an append on the same mount was not seen")
		}
		gridtest.Shell(t, there, "echo the other job >> log")
		follow()
	}
	var busy sync.WaitGroup
	busy.Go(func() {
		for step := range 5000 {
			if _, err := fmt.Fprintln(job, "quick step", step); err != nil {
				t.Error(err)
			}
		}
	})
	for range 20 {
		more := make([]byte, 1<<20)
		n, _ := tail.Read(more)
		seen = append(seen, more[:n]...)
		gridtest.Shell(t, there, "echo the other job >> log")
	}
	busy.Wait()
	succeed(t, job.Close())
	follow()
	follow()
	if whole := gridtest.FileText(t, there+"/log"); string(seen) != whole {
		t.Errorf("it read %d bytes, %.90q, and the log has %d, %.90q", len(seen), seen, len(whole), whole)
	}
}

// unsavedLog has a line that the far site's mount has yet to save. Starting any program would save it.
func unsavedLog(t *testing.T) (g *gridtest.Grid, job, tail *os.File) {
	g = gridtest.Start(t, "--stores=2")
	succeed(t, os.WriteFile(g.Mount(gridtest.North)+"/log", []byte("start\n"), 0o644))
	path := g.Mount(gridtest.South) + "/log"
	job, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	succeed(t, err)
	tail, err = os.Open(path)
	succeed(t, err)
	t.Cleanup(func() { job.Close(); tail.Close() })
	_, err = job.WriteString("mine\n")
	succeed(t, err)
	return g, job, tail
}

func TestX1098AReadAsACutBeginsDropsNoAppends(t *testing.T) {
	gridtest.Long(t)
	if err := readAsACutBegins(t); !errors.Is(err, unix.EIO) {
		succeed(t, err)
	}
}

func TestX3552AReadAsACutBeginsSucceeds(t *testing.T) {
	knownbug.Open(t, "X3552")
	gridtest.Long(t)
	succeed(t, readAsACutBegins(t))
}

// readAsACutBegins checks that the append is neither hidden nor dropped, and returns the read's error.
func readAsACutBegins(t *testing.T) error {
	g, job, tail := unsavedLog(t)
	g.Cut(gridtest.North, gridtest.South)
	got, reading := io.ReadAll(tail)
	if reading == nil && string(got) != "start\nmine\n" || reading != nil && !strings.HasPrefix("start\n", string(got)) {
		t.Errorf("it read %q, %v", got, reading)
	}
	g.Heal()
	gridtest.Eventually(t, "the mount to take changes", func() error { return os.MkdirAll(g.Mount(gridtest.South)+"/back", 0o755) })
	succeed(t, job.Close())
	_, err := tail.Seek(0, io.SeekStart)
	succeed(t, err)
	if got, err := io.ReadAll(tail); string(got) != "start\nmine\n" {
		t.Errorf("after the cut it read %q, %v", got, err)
	}
	return reading
}

func TestX1099AnAppendThatWasReadKeepsItsPlaceThroughACut(t *testing.T) {
	gridtest.Long(t)
	g, job, tail := unsavedLog(t)
	seen, err := io.ReadAll(tail)
	succeed(t, err)
	g.Cut(gridtest.North, gridtest.South)
	other, err := os.OpenFile(g.Mount(gridtest.North)+"/log", os.O_WRONLY|os.O_APPEND, 0)
	succeed(t, err)
	_, err = other.WriteString("theirs\n")
	succeed(t, errors.Join(err, other.Close()))
	g.Heal()
	gridtest.Eventually(t, "the mount to take changes", func() error { return os.MkdirAll(g.Mount(gridtest.South)+"/back", 0o755) })
	succeed(t, job.Close())
	if whole := gridtest.FileText(t, g.Mount(gridtest.North)+"/log"); !strings.HasPrefix(whole, string(seen)) {
		t.Errorf("it read %q, and the log has %q", seen, whole)
	}
}

func TestX1162SendfileHoldsThePlaceOfAppends(t *testing.T) {
	gridtest.Long(t)
	g, job, tail := unsavedLog(t)
	both, err := os.OpenFile(job.Name(), os.O_RDWR, 0)
	succeed(t, err)
	defer both.Close()
	out, err := os.Create(t.TempDir() + "/out")
	succeed(t, err)
	defer out.Close()
	_, err = unix.Sendfile(int(out.Fd()), int(tail.Fd()), nil, 100)
	succeed(t, err)
	other, err := os.OpenFile(g.Mount(gridtest.North)+"/log", os.O_WRONLY|os.O_APPEND, 0)
	succeed(t, err)
	_, err = other.WriteString("theirs\n")
	succeed(t, errors.Join(err, other.Close(), job.Close()))
	if seen, whole := gridtest.FileText(t, out.Name()), gridtest.FileText(t, other.Name()); !strings.HasPrefix(whole, seen) {
		t.Errorf("it sent %q, and the log has %q", seen, whole)
	}
}

func TestX1163AReadThroughThePageCacheShowsItsMountsAppendInItsPlace(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	here, there := g.AddMount(gridtest.South, "--old-kernel")+"/log", g.Mount(gridtest.North)+"/log"
	succeed(t, os.WriteFile(there, nil, 0o644))
	other, mine := gridtest.OpenUntilTheEnd(t, there, os.O_WRONLY|os.O_APPEND), gridtest.OpenUntilTheEnd(t, here, os.O_WRONLY|os.O_APPEND)
	tail := gridtest.OpenUntilTheEnd(t, here, os.O_RDONLY)
	_, theirs := other.WriteString("a longer line\n")
	_, err := mine.WriteString("mine\n")
	succeed(t, errors.Join(theirs, err))
	seen := make([]byte, 100)
	n, err := unix.Pread(int(tail.Fd()), seen, 0)
	succeed(t, errors.Join(err, other.Sync(), mine.Sync()))
	if seen, whole := string(seen[:n]), gridtest.FileText(t, there); !strings.HasSuffix(seen, "mine\n") || !strings.HasPrefix(whole, seen) {
		t.Errorf("it read %q, and the log has %q", seen, whole)
	}
}

func TestX1164SendfileReachesItsMountsAppendBehindAnothersUnsavedOne(t *testing.T) {
	gridtest.Long(t)
	g, _, tail := unsavedLog(t)
	_, err := gridtest.OpenUntilTheEnd(t, g.Mount(gridtest.North)+"/log", os.O_WRONLY|os.O_APPEND).WriteString("a longer line\n")
	succeed(t, err)
	out := gridtest.OpenUntilTheEnd(t, t.TempDir()+"/out", os.O_WRONLY|os.O_CREATE)
	_, err = unix.Sendfile(int(out.Fd()), int(tail.Fd()), nil, 100)
	succeed(t, err)
	if sent := gridtest.FileText(t, out.Name()); !strings.HasSuffix(sent, "mine\n") {
		t.Errorf("it sent %q", sent)
	}
}

// The kernel takes its size without asking, and the other machine's append has moved the end since.
func TestX1164SendfileSendsATruePrefixBehindAnothersSavedAppend(t *testing.T) {
	gridtest.Long(t)
	g, _, tail := unsavedLog(t)
	other := gridtest.OpenUntilTheEnd(t, g.Mount(gridtest.North)+"/log", os.O_WRONLY|os.O_APPEND)
	_, err := other.WriteString("a longer line\n")
	succeed(t, errors.Join(err, other.Sync()))
	out := gridtest.OpenUntilTheEnd(t, t.TempDir()+"/out", os.O_WRONLY|os.O_CREATE)
	send := func() string {
		_, err := unix.Sendfile(int(out.Fd()), int(tail.Fd()), nil, 100)
		succeed(t, err)
		return gridtest.FileText(t, out.Name())
	}
	const whole = "start\na longer line\nmine\n"
	if sent := send(); !strings.HasPrefix(whole, sent) || len(sent) < len("start\nmine\n") {
		t.Errorf("it sent %q", sent)
	}
	_, err = tail.Stat()
	succeed(t, err)
	if sent := send(); sent != whole {
		t.Errorf("after an fstat it has sent %q", sent)
	}
}

func TestX1363TheSizeOfAnOpenLogEndsWithAWholeLine(t *testing.T) {
	gridtest.Long(t)
	g, _, tail := unsavedLog(t)
	_, err := gridtest.OpenUntilTheEnd(t, g.Mount(gridtest.North)+"/log", os.O_WRONLY|os.O_APPEND).WriteString("a longer line\n")
	succeed(t, err)
	info, err := tail.Stat()
	succeed(t, err)
	got := make([]byte, info.Size())
	_, err = io.ReadFull(tail, got)
	succeed(t, err)
	if !strings.HasSuffix(string(got), "mine\n") {
		t.Errorf("as much as fstat says is %q", got)
	}
}

func TestX1432TheSizeOfALogThatTwoMachinesKeepAppendingToEndsWithAWholeLine(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--stores=2")
	succeed(t, os.WriteFile(g.Mount(gridtest.North)+"/log", []byte("start\n"), 0o644))
	end := time.Now().Add(20 * time.Second)
	goesOn := func() bool {
		time.Sleep(10 * time.Millisecond)
		return !t.Failed() && time.Now().Before(end)
	}
	var all sync.WaitGroup
	defer all.Wait()
	for i, mount := range []string{g.Mount(gridtest.North), g.Mount(gridtest.South)} {
		job, tail := gridtest.OpenUntilTheEnd(t, mount+"/log", os.O_WRONLY|os.O_APPEND), gridtest.OpenUntilTheEnd(t, mount+"/log", os.O_RDONLY)
		all.Go(func() {
			for n := 1; goesOn(); n++ {
				_, err := fmt.Fprintln(job, n, strings.Repeat("y", n*(7+10*i)%90))
				if n%40 == 0 {
					err = errors.Join(err, job.Sync())
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
		all.Go(func() {
			for last := []byte{0}; goesOn(); {
				info, err := tail.Stat()
				if err == nil {
					_, err = tail.ReadAt(last, info.Size()-1)
				}
				if err != nil || last[0] != '\n' {
					t.Errorf("as much as fstat says ends with %q, %v", last, err)
				}
			}
		})
	}
}
