package mmap

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/spool"
)

// A rig is a file of eight pages, and a kernel that has read them all.
type rig struct {
	File
	Kernel
	pages           *Pages
	data            []byte
	marks           []Mark
	reads           int
	cached, dropped ranges.Set
}

func (r *rig) Mapped() File                 { return r }
func (r *rig) AwaitReplies(context.Context) {}
func (r *rig) Drop(pages ranges.Range)      { r.dropped = r.dropped.Union(ranges.Set{pages}) }

func (r *rig) ReadAt(_ context.Context, p []byte, off int64) (int, error) {
	r.reads++
	return copy(p, r.data[off:]), nil
}

func (r *rig) Marks(_ context.Context, off int64, pages int) []Mark {
	return slices.Clone(r.marks[off/pageSize:][:pages])
}

func (r *rig) Cached(_ context.Context, pages ranges.Range) uint64 {
	return ranges.Set{pages}.Without(r.cached).FreeStart(pages).To - pages.From
}

type diskWithRoom struct {
	spool.File
	room int64
}

func (d diskWithRoom) Room() int64 { return d.room }

func pagesAt(first, count int64) ranges.Set {
	return ranges.New(ranges.Of(uint64(first*pageSize), uint64(count*pageSize)))
}

func newRig(t *testing.T, room, twinLimit int64) *rig {
	workers := wait.NewWorkers()
	t.Cleanup(workers.Stop)
	r := &rig{data: make([]byte, 8*pageSize), marks: slices.Repeat([]Mark{100}, pagesPerBatch), cached: pagesAt(2, 3)}
	create := spool.In(t.TempDir())
	r.pages = New(nil, workers, func() (spool.File, error) {
		f, err := create()
		return diskWithRoom{f, room}, err
	}).NewPages(r, r)
	r.pages.leases.current, r.pages.twinLimit = &mapLease{refused: true}, twinLimit
	if _, err := r.pages.Read(t.Context(), r, make([]byte, len(r.data)), 0); err != nil {
		t.Fatal(err)
	}
	r.reads = 0
	return r
}

func TestX30OnlyPagesWithOtherBytesAreDropped(t *testing.T) {
	r := newRig(t, 0, maxTwins)
	for _, step := range []struct {
		name    string
		change  func()
		dropped ranges.Set
		reads   int
	}{
		{"no change", func() {}, nil, 0},
		{"the same bytes in another place", func() { r.marks[1] = 101 }, nil, 1},
		{"no change since", func() {}, nil, 0},
		{"other bytes", func() { r.marks[2], r.marks[3], r.data[3*pageSize+7] = 102, 102, 'x' }, pagesAt(3, 1), 1},
		{"a page that has been dropped", func() { r.marks[3], r.data[3*pageSize] = 103, 'y' }, nil, 0},
		{"unsaved bytes", func() { r.marks[5], r.data[5*pageSize] = Unmarked, 'z' }, pagesAt(5, 1), 1},
	} {
		r.dropped, r.reads = nil, 0
		step.change()
		if r.pages.DropChanged(t.Context(), r); !slices.Equal(r.dropped, step.dropped) || r.reads != step.reads {
			t.Errorf("%s: dropped %v after %d reads", step.name, r.dropped, r.reads)
		}
	}
}

func TestX30ASweepOfTwinsDropsPagesOnlyForWantOfRoom(t *testing.T) {
	for room, want := range map[int64]struct{ twins, dropped ranges.Set }{
		1 << 30:       {twins: pagesAt(2, 3)},
		-8 * pageSize: {dropped: pagesAt(2, 3)},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, room, 8*pageSize)
			synctest.Wait()
			if twins := r.pages.twins.pages(); !slices.Equal(twins, want.twins) || !slices.Equal(r.dropped, want.dropped) || r.pages.retiring != nil {
				t.Errorf("with room for %d, it kept twins of %v and dropped %v", room, twins, r.dropped)
			}
		})
	}
}
