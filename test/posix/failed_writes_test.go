package posix

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The kernel puts a write in its pages before it asks the mount, and may keep them if that refuses.
func TestX1AWriteThatFailedIsNotReadFromThePageCache(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms")
	dir, saved := g.AddMount(gridtest.South, "--old-kernel"), bytes.Repeat([]byte("saved "), 3000)
	var writers []*os.File
	for name, flags := range map[string]int{"write-only": os.O_WRONLY, "read-write": os.O_RDWR} {
		must(t, os.WriteFile(filepath.Join(g.Mount(gridtest.North), name), saved, 0o644))
		writers = append(writers, open(t, filepath.Join(dir, name), flags))
	}

	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "the mount to be read-only", func() error {
		if err := os.Chmod(dir, 0o777); !errors.Is(err, unix.EROFS) {
			return errors.Join(errors.New("it is not"), err)
		}
		return nil
	})
	for _, f := range writers {
		if _, err := f.Write(bytes.Repeat([]byte("failed"), 3000)); err == nil {
			t.Fatal("a write succeeded at a site that is cut off")
		}
		f.Close()
	}
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to save again", func() error { return os.WriteFile(filepath.Join(dir, "other"), saved, 0o644) })

	for _, f := range writers {
		if got, err := os.ReadFile(f.Name()); err != nil || !bytes.Equal(got, saved) {
			t.Errorf("%s begins %.12q (%v)", filepath.Base(f.Name()), got, err)
		}
	}
}

// The kernel cuts its pages only after a call that succeeds. A killed caller's is saved all the same, if it
// goes with earlier writes.
func TestX2AKilledCallersTruncationOrHoleLeavesNoOldPages(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	const size, written = 1 << 20, 256 << 10
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	stores := []string{"northgate-store1", "northgate-store2", "southmere-store1", "southmere-store2"}
	for _, change := range []struct {
		name, code string
		call       int
	}{
		{"ftruncate", fmt.Sprintf("os.ftruncate(3, %d)", written), unix.SYS_FTRUNCATE},
		{"fallocate", fmt.Sprintf("ctypes.CDLL(None).fallocate(3, %d, ctypes.c_long(%d), ctypes.c_long(%d))",
			unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, written, size-written), unix.SYS_FALLOCATE},
	} {
		t.Run(change.name, func(t *testing.T) {
			g.WaitHealthy()
			path := filepath.Join(g.Mount(gridtest.South), change.name)
			save(t, path, filled('o', size))
			f := open(t, path, os.O_WRONLY)
			job := script(`exec python3 -c "$1"`, fmt.Sprintf(
				"import ctypes, os; print(os.getpid(), flush=True); input(); os.write(3, b'n' * %d); %s", written, change.code))
			job.ExtraFiles = []*os.File{f}
			goAhead, inErr := job.StdinPipe()
			said, outErr := job.StdoutPipe()
			must(t, errors.Join(inErr, outErr, job.Start()))
			var pid int
			_, err := fmt.Fscan(said, &pid)
			must(t, err)
			_, err = openAndRead(path, bySendfile, size)
			must(t, err)

			g.Pause(stores...)
			_, err = goAhead.Write([]byte("\n"))
			must(t, err)
			awaitThreadsIn(t, pid, change.call, 1)
			must(t, job.Process.Kill())
			gridtest.Eventually(t, "the call to end", func() error { // its exit then waits for the save
				_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
				return expect(err != nil, true)
			})
			g.Resume(stores...)
			_ = job.Wait() // it was killed
			_, err = f.WriteAt([]byte("n"), size-1)
			must(t, errors.Join(err, f.Sync()))

			want, err := os.ReadFile(filepath.Join(g.Mount(gridtest.North), change.name))
			must(t, err)
			if got, err := openAndRead(path, bySendfile, size); err != nil || !bytes.Equal(got, want) {
				t.Errorf("sendfile gave %d old bytes, and the file has %d (%v)", bytes.Count(got, []byte("o")), bytes.Count(want, []byte("o")), err)
			}
		})
	}
}

// The page that has the refused bytes is written back, if a mapping has dirtied it.
func TestX340ARefusedWriteIsNotSavedWithAMappingsStores(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms")
	dir := twins{g.AddMount(gridtest.South, "--old-kernel"), g.Mount(gridtest.North)}.fresh(t)
	const size = 8192
	file := dir.join("file")
	save(t, file.there, filled('o', size))
	// A process of its own, as any fork of this one would close a copy of the descriptor, and so save.
	gridtest.Need(t, "python3")
	job := script(`exec python3 -c "$1" "$2"`, `import mmap, os, sys
f = os.open(sys.argv[1], os.O_RDWR); m = mmap.mmap(f, 0); m[0:1] = b"s"
for call in lambda: 0, lambda: os.pwrite(f, b"refused", 100), m.flush:
    try: call(); print("succeeded", flush=True)
    except OSError: print("failed", flush=True)
    input()`, file.here)
	goAhead, inErr := job.StdinPipe()
	said, outErr := job.StdoutPipe()
	must(t, errors.Join(inErr, outErr, job.Start()))
	defer func() { _, _ = goAhead.Close(), job.Wait() }() // its input ends
	next := func() (outcome string) {
		_, readErr := fmt.Fscanln(said, &outcome)
		must(t, readErr)
		return outcome
	}
	next()

	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "the mount to be read-only", func() error { return expect(errors.Is(os.Chmod(dir.here, 0o777), unix.EROFS), true) })
	fmt.Fprintln(goAhead)
	must(t, expect(next(), "failed"))
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to save again", func() error { return os.WriteFile(dir.join("other").here, []byte("x"), 0o644) })
	fmt.Fprintln(goAhead)
	synced := next() == "succeeded"

	got, err := os.ReadFile(file.there)
	must(t, err)
	if bytes.Contains(got, []byte("refused")) || synced && got[0] != 's' {
		t.Errorf("the file begins %.110q, and msync's success was %v", got, synced)
	}
}
