package posix

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The kernel takes the size in the reply to a chmod or a link whenever the caller next runs, whatever it has learnt since.
// It runs alone, as its slow thread can hold up the garbage collector, and so every other test.
func TestX201ASlowCallerDoesNotBringBackAnOldSize(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	for name, change := range map[string]func(path string) error{
		"chmod": func(path string) error { return os.Chmod(path, 0o644) },
		"link":  func(path string) error { return os.Link(path, path+rand.Text()) },
	} {
		t.Run(name, func(t *testing.T) {
			file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t).join("file")
			save(t, file.there, "")
			defer repeatSlowly(t, func() error { return change(file.here) })()
			var want []byte
			for began := time.Now(); time.Since(began) < 8*time.Second; {
				record := bytes.Repeat([]byte("x"), 100)
				writer := open(t, file.there, os.O_WRONLY|os.O_APPEND)
				write(t, writer, string(record))
				must(t, writer.Close())
				want = append(want, record...)
				reader := open(t, file.here, os.O_RDONLY)
				for range 10 {
					if got, err := bySendfile(int(reader.Fd()), 0); err != nil || !bytes.Equal(got, want) {
						t.Fatalf("a file was closed with %d bytes, and an open after that sent %d, %d of them zeros: %v",
							len(want), len(got), bytes.Count(got, []byte{0}), err)
					}
					time.Sleep(2 * time.Millisecond)
				}
				must(t, reader.Close())
			}
		})
	}
}

func TestKJ13AStatShowsASlowCallersTruncationOnceOthersDo(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.join("file")
	save(t, file.there, "")
	for range 6 { // more rivals for its processor
		defer repeatSlowly(t, func() error { return nil })()
	}
	var size int64
	defer repeatSlowly(t, func() error {
		for began := time.Now(); time.Since(began) < 500*time.Microsecond; { // so that it has had more than its share
		}
		size++
		return os.Truncate(file.here, size)
	})()
	for began := time.Now(); time.Since(began) < 8*time.Second; {
		var there, here unix.Stat_t
		must(t, errors.Join(unix.Stat(file.there, &there), unix.Stat(file.here, &here)))
		if here.Size < there.Size {
			t.Fatalf("a stat gave %d bytes, after another machine's gave %d", here.Size, there.Size)
		}
	}
}

// repeatSlowly keeps making a call from a thread that has to wait for its processor.
func repeatSlowly(t *testing.T, call func() error) (stop func()) {
	var allowed, one unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; one.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	var done atomic.Bool
	var threads errgroup.Group
	repeat := func(policy uint32, step func() error) {
		threads.Go(func() error {
			runtime.LockOSThread() // for good, so that the thread ends with the goroutine
			err := errors.Join(unix.SchedSetaffinity(0, &one), unix.SchedSetAttr(0, &unix.SchedAttr{Policy: policy, Nice: 19}, 0))
			for err == nil && !done.Load() {
				err = step()
			}
			if err != nil {
				return fmt.Errorf("the slow thread: %w", err)
			}
			return nil
		})
	}
	repeat(unix.SCHED_NORMAL, func() error { return nil })
	repeat(unix.SCHED_IDLE, call)
	return func() {
		done.Store(true)
		must(t, threads.Wait())
	}
}
