package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Router sends requests to the metadata servers, as route.Router does.
type Router interface {
	Do(context.Context, *wire.Request) (*wire.Reply, error)
	Ask(ctx context.Context, server string, req *wire.Request) (*wire.Reply, error)
}

// MetadataOptions describes a load on the metadata servers alone. No mount and no
// cache is in the way, so every operation counted is one that a server answered.
type MetadataOptions struct {
	Routers []Router // workers are dealt out among them
	Server  string   // if set, it gets every read
	Files   int
	Dirs    int
	Workers int
	Rate    float64 // operations offered a second, each timed from when it is due; 0 is flat out
	Limit   time.Duration
	Seed    uint64
	// If Loaded is set, its files get all the reads and half the changes: a few far
	// more than the rest, unless Uniform is set.
	Loaded  Loaded
	Uniform bool
}

// MetadataResult is what Metadata measured. Times are in milliseconds.
type MetadataResult struct {
	Folder    string  `json:"folder"`
	Reads     int     `json:"reads"`
	Changes   int     `json:"changes"`
	PerSecond float64 `json:"operations_per_s"`
	ReadP50   float64 `json:"read_p50_ms"`
	ReadP99   float64 `json:"read_p99_ms"`
	ChangeP50 float64 `json:"change_p50_ms"`
	ChangeP99 float64 `json:"change_p99_ms"`
}

type metadataRun struct {
	MetadataOptions
	dirs, files []*wire.Attr

	offered atomic.Int64 // operations that workers have taken, if there is a rate

	mu             sync.Mutex
	reads, changes []time.Duration
}

// Metadata makes empty files in a new folder, then reads nine times in ten, a few
// files far more than the rest, and otherwise creates, renames and removes. Every
// answer is checked.
func Metadata(ctx context.Context, o MetadataOptions) (*MetadataResult, error) {
	if o.Loaded != nil {
		o.Files = 0
	}
	r := &metadataRun{MetadataOptions: o, dirs: make([]*wire.Attr, o.Dirs), files: make([]*wire.Attr, o.Files)}
	folder := (&Options{Seed: o.Seed}).Folder()
	top, err := create(ctx, o.Routers[0], &wire.Attr{Ino: wire.RootIno}, folder, syscall.S_IFDIR)
	if err == nil {
		err = r.each(ctx, o.Dirs, func(ctx context.Context, router Router, n int) (err error) {
			r.dirs[n], err = create(ctx, router, top, dirName(n), syscall.S_IFDIR)
			return err
		})
	}
	if err == nil {
		err = r.each(ctx, o.Files, func(ctx context.Context, router Router, n int) (err error) {
			r.files[n], err = create(ctx, router, r.dirs[n%o.Dirs], fmt.Sprint("f", n), syscall.S_IFREG)
			return err
		})
	}
	began := time.Now()
	if err == nil {
		err = r.each(ctx, o.Workers, func(ctx context.Context, router Router, n int) error { return r.work(ctx, router, n, began) })
	}
	if err != nil {
		return nil, err
	}
	result := &MetadataResult{Folder: folder, Reads: len(r.reads), Changes: len(r.changes)}
	result.PerSecond = math.Round(float64(result.Reads+result.Changes) / time.Since(began).Seconds())
	result.ReadP50, result.ReadP99 = middleAndTail(r.reads)
	result.ChangeP50, result.ChangeP99 = middleAndTail(r.changes)
	return result, nil
}

func middleAndTail(times []time.Duration) (p50, p99 float64) {
	if len(times) == 0 {
		return 0, 0
	}
	slices.Sort(times)
	return float64(times[len(times)/2].Microseconds()) / 1000, float64(times[len(times)*99/100].Microseconds()) / 1000
}

func (r *metadataRun) each(ctx context.Context, count int, do func(context.Context, Router, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.Workers)
	for n := 0; n < count && ctx.Err() == nil; n++ {
		group.Go(func() error { return do(ctx, r.Routers[n%len(r.Routers)], n) })
	}
	return group.Wait()
}

func create(ctx context.Context, router Router, dir *wire.Attr, name string, kind uint32) (*wire.Attr, error) {
	op := &wire.Create{Dir: dir.Ref(), Name: []byte(name), Mode: kind | 0o755, Exclusive: true}
	reply, err := router.Do(ctx, &wire.Request{Caller: &wire.Caller{}, Op: &wire.Request_Create{Create: op}})
	return reply.GetAttr(), err
}

func (r *metadataRun) work(ctx context.Context, router Router, worker int, began time.Time) (err error) {
	// Every wait locks its context's channel, so workers that shared one would queue for it.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	random := rand.New(rand.NewPCG(r.Seed, uint64(worker)))
	var reads, changes []time.Duration
	v, steps := &visitor{metadataRun: r, router: router, random: random}, 0
	for n := random.IntN(10); err == nil && time.Since(began) < r.Limit; n++ {
		start, times := time.Now(), &reads
		if r.Rate > 0 {
			start = dueAt(began, int(r.offered.Add(1)-1), r.Rate)
			if err = sleep(ctx, time.Until(start)); err != nil {
				break
			}
		}
		switch {
		case n%20 == 0 && v.file != nil:
			err, times = v.touch(ctx), &changes
		case n%10 == 0:
			err, times = r.change(ctx, router, worker, steps), &changes
			steps++
		case r.Loaded != nil:
			err = v.read(ctx)
		default:
			err = r.read(ctx, router, random)
		}
		*times = append(*times, time.Since(start))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads, r.changes = append(r.reads, reads...), append(r.changes, changes...)
	return err
}

// change takes a worker's file through its life: each step fails unless the one
// before it has happened.
func (r *metadataRun) change(ctx context.Context, router Router, worker, step int) (err error) {
	dir, name := r.dirs[(worker+step/3)%r.Dirs], fmt.Sprint("w", worker, "-", step/3)
	req := &wire.Request{Caller: &wire.Caller{}}
	switch step % 3 {
	case 0:
		_, err = create(ctx, router, dir, name+".tmp", syscall.S_IFREG)
		return err
	case 1:
		req.Op = &wire.Request_Rename{Rename: &wire.Rename{FromDir: dir.Ref(), FromName: []byte(name + ".tmp"), ToDir: dir.Ref(), ToName: []byte(name)}}
	default:
		req.Op = &wire.Request_Remove{Remove: &wire.Remove{Dir: dir.Ref(), Name: []byte(name)}}
	}
	_, err = router.Do(ctx, req)
	return err
}

func (r *metadataRun) read(ctx context.Context, router Router, random *rand.Rand) error {
	n := zipf(r.Files, random.Float64())
	file, req := r.files[n], &wire.Request{Caller: &wire.Caller{}}
	lookup := func(prefix string) {
		name := strconv.AppendInt(append(make([]byte, 0, 16), prefix...), int64(n), 10)
		req.Op = &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: r.dirs[n%r.Dirs].Ref(), Names: [][]byte{name}}}
	}
	switch dice := random.IntN(9); {
	case dice < 4:
		lookup("f")
	case dice < 5:
		lookup("absent")
		file = nil
	case dice < 7:
		req.Op = &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: file.Ref()}}
	default:
		req.Op = &wire.Request_Open{Open: &wire.Open{File: file.Ref(), Read: true}}
	}
	reply, err := r.ask(ctx, router, req)
	switch {
	case err != nil && (file != nil || !errors.Is(err, wire.NotFound)):
		return err
	case reply.Stale || !reply.Attr.EqualVT(file):
		return fmt.Errorf("%w: %v for %v", ErrWrongAnswer, reply, req)
	}
	return nil
}

func (r *metadataRun) ask(ctx context.Context, router Router, req *wire.Request) (*wire.Reply, error) {
	if r.Server != "" {
		return router.Ask(ctx, r.Server, req)
	}
	return router.Do(ctx, req)
}
