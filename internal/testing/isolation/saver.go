package isolation

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A Series is how long one kind of save took. Each is timed from when it was due, so a
// stall counts against all the saves that it held up.
type Series struct {
	Kind       string        `json:"kind"`
	Saves      int           `json:"saves"`
	P50        time.Duration `json:"p50_ns"`
	P99        time.Duration `json:"p99_ns"`
	Worst      time.Duration `json:"worst_ns"`
	Errors     int           `json:"errors"`
	FirstError string        `json:"first_error,omitempty"`
}

// A kind is one of Ada's ways to save.
type kind struct {
	name    string
	size    int
	every   time.Duration
	gateway bool
}

var kinds = []kind{
	{name: "4 KiB, mount", size: 4 << 10, every: 10 * time.Millisecond},
	{name: "512 KiB, mount", size: 512 << 10, every: 50 * time.Millisecond},
	{name: "4 KiB, gateway", size: 4 << 10, every: 25 * time.Millisecond, gateway: true},
}

// saverThreads each have a directory, since the kernel lets one creation at a time into each.
const saverThreads = 16

// A saver is Ada.
type saver struct {
	top   *os.File // of the mount, whose path only root may walk
	web   webClient
	files atomic.Int64
}

func newSaver(s site) (_ *saver, err error) {
	ada := new(saver)
	if ada.web, err = s.web("ada"); err != nil {
		return nil, err
	}
	ada.top, err = os.OpenFile(s.mount(), unix.O_PATH, 0)
	return ada, err
}

func (s *saver) close() {
	s.top.Close()
	s.web.CloseIdleConnections()
}

// measure saves until done is closed.
func (s *saver) measure(ctx context.Context, done <-chan struct{}) []Series {
	all := make([]Series, len(kinds))
	var measuring sync.WaitGroup
	for i, k := range kinds {
		measuring.Go(func() { all[i] = s.measureKind(ctx, k, done) })
	}
	measuring.Wait()
	return all
}

func (s *saver) measureKind(ctx context.Context, k kind, done <-chan struct{}) Series {
	var (
		mu      sync.Mutex
		took    []time.Duration
		threads sync.WaitGroup
		ready   sync.WaitGroup
	)
	series, due := Series{Kind: k.name}, make(chan time.Time, 1<<16)
	ready.Add(saverThreads)
	for range saverThreads {
		threads.Go(func() {
			runtime.LockOSThread() // and the thread ends with the goroutine
			unix.Setfsuid(adaUID)
			dir, data := fmt.Sprint("ada/", s.files.Add(1)), make([]byte, k.size)
			rand.Read(data)
			_ = unix.Mkdirat(int(s.top.Fd()), dir, 0o700) // a failure shows in every save
			ready.Done()
			for at := range due {
				err := s.save(ctx, k, fmt.Sprint(dir, "/", s.files.Add(1)), data)
				mu.Lock()
				if took = append(took, time.Since(at)); err != nil {
					if series.Errors++; series.Errors == 1 {
						series.FirstError = err.Error()
					}
				}
				mu.Unlock()
			}
		})
	}
	ready.Wait()
	schedule(ctx, due, k.every, done)
	threads.Wait()
	if slices.Sort(took); len(took) > 0 {
		series.Saves, series.P50, series.P99, series.Worst = len(took), took[len(took)/2], took[len(took)*99/100], took[len(took)-1]
	}
	return series
}

func schedule(ctx context.Context, due chan<- time.Time, every time.Duration, done <-chan struct{}) {
	defer close(due)
	for at := time.Now(); ; at = at.Add(every) {
		select {
		case <-time.After(time.Until(at)):
			due <- at
		case <-done:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (s *saver) save(ctx context.Context, k kind, path string, data []byte) error {
	if k.gateway {
		return s.web.do(ctx, http.MethodPut, "/"+path, bytes.NewReader(data))
	}
	f, err := createAt(s.top, path)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

func createAt(dir *os.File, path string) (*os.File, error) {
	fd, err := unix.Openat(int(dir.Fd()), path, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}
