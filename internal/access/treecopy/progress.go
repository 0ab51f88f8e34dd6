package treecopy

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/twinfs/twinfs/internal/base/human"
)

// fileCost is the number of bytes that take about as long to copy as a file does
// to make. Counting it keeps the bar moving through a tree of small files.
const fileCost = 32 << 10

// ShowProgress draws a bar on a terminal until hide is called. The sources are
// measured beside the copy, which does not wait for that.
func (j *Job) ShowProgress(ctx context.Context, terminal io.Writer, sources []string) (hide func()) {
	ctx, stop := context.WithCancel(ctx)
	var size measure
	var group sync.WaitGroup
	group.Go(func() {
		l := newLocator(j.grid, localSide{new(Options)})
		defer l.close()
		exclude, _ := parsePatterns(j.Exclude)
		for _, source := range sources {
			if e, err := l.source(ctx, source, true); err == nil {
				size.add(ctx, e, exclude)
			}
		}
	})

	start := time.Now()
	done := func() (files, bytes int64) {
		return j.copied.Load() + j.unchanged.Load(), j.bytes.Load() + j.skippedBytes.Load()
	}
	display := mpb.New(mpb.WithOutput(terminal), mpb.WithWidth(30))
	bar := display.AddBar(0, mpb.AppendDecorators(decor.Any(func(decor.Statistics) string {
		files, bytes := done()
		return fmt.Sprintf("%s of %s, %s of %s, %s/s", human.Number(files), human.Count(size.files.Load(), "file"),
			human.Bytes(bytes), human.Bytes(size.bytes.Load()), human.Bytes(int64(float64(j.bytes.Load())/time.Since(start).Seconds())))
	})))
	group.Go(func() {
		for tick := time.Tick(100 * time.Millisecond); ctx.Err() == nil; {
			files, bytes := done()
			bar.SetTotal(size.files.Load()*fileCost+size.bytes.Load(), false)
			bar.SetCurrent(files*fileCost + bytes)
			select {
			case <-tick:
			case <-ctx.Done():
			}
		}
	})
	return func() {
		stop()
		group.Wait()
		bar.Abort(true)
		display.Wait()
	}
}

// A measure is the size of a tree. It leaves errors for the copy to find.
type measure struct{ files, bytes atomic.Int64 }

func (m *measure) add(ctx context.Context, e entry, exclude patterns) {
	if !e.isDir() {
		m.files.Add(1)
		if e.info.mode.IsRegular() {
			m.bytes.Add(e.info.size)
		}
		return
	}
	f, d, err := enter(ctx, e)
	if err != nil {
		return
	}
	f.close()
	defer d.close()
	for i, err := range d.list(ctx) {
		if err != nil || ctx.Err() != nil {
			return
		}
		if child := e.child(d, i.name, i); !exclude.match(child.below, i) {
			m.add(ctx, child, exclude)
		}
	}
}
