package metaclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file hears the recalls of range leases, and says when one can be relied on. Package
// files decides what to lease, and saves what is buffered. See journal/090-range-leases.md.

const (
	// A change that is answered shows, as a renewal does, that no recall has been missed. For
	// so long after it was sent that is enough, and after renewTermAfter a renewal is asked for.
	termLasts      = wire.CacheLease * 15 / 16
	renewTermAfter = wire.CacheLease * 2 / 5
	// endsGatherFor is how long leases that nobody waits for are kept, to be ended together.
	endsGatherFor = 100 * time.Millisecond
)

// A RangeLease is the client's right to buffer bytes for a file.
type RangeLease struct {
	leasedFile
	table    *rangeLeases
	id       uint64
	onRecall func()
	recalled atomic.Bool

	onPartRecall func(*wire.RangeLeaseName)
	partRecall   uint64 // the number of the last; guarded by table.mu
}

// A leasedFile is what a client can have one lease on: a file's written bytes, or its mapped pages.
type leasedFile struct {
	ino  uint64
	maps bool
}

// A Term is when, and to which primary, a change that names a range lease was sent.
type Term struct {
	grantor *grantor
	asked   time.Time
}

// rangeLeases is those that the client has. Its lock comes after the dispatcher's.
type rangeLeases struct {
	cache                   *cache.Cache // whose lease vouches for these too
	grantor                 *atomic.Pointer[grantor]
	toEnd, urgent, recalled wait.Notifier

	mu     wait.Latch
	byFile map[leasedFile]*RangeLease
	saving map[*RangeLease]bool // recalled, and not yet ended
	ended  []*wire.RangeLeaseName
	rebind bool // the primary may not know where this session's recalls are to go
}

func newRangeLeases(c *cache.Cache, grantor *atomic.Pointer[grantor]) *rangeLeases {
	return &rangeLeases{
		cache: c, grantor: grantor,
		toEnd: wait.NewNotifier(), urgent: wait.NewNotifier(), recalled: wait.NewNotifier(),
		byFile: map[leasedFile]*RangeLease{}, saving: map[*RangeLease]bool{},
	}
}

func (t *rangeLeases) isEmpty() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.byFile) == 0
}

// NewRangeLease numbers a lease, which a change is then to begin. It replaces any of its kind that the
// client has on the file. If it is recalled, onRecall is called once, and must only start a
// goroutine. End or Forget must follow.
func (r *Router) NewRangeLease(ino uint64, maps bool, onRecall func()) *RangeLease {
	t := r.ranges
	l := &RangeLease{leasedFile: leasedFile{ino, maps}, table: t, id: max(rand.Uint64(), 1), onRecall: onRecall}
	t.mu.Lock()
	defer t.mu.Unlock()
	if old := t.byFile[l.leasedFile]; old != nil {
		old.recalled.Store(true)
	}
	t.byFile[l.leasedFile] = l
	return l
}

// NewMappingLease is NewRangeLease for a mapping lease. A recall of part of it goes to onPartRecall, which
// must only start a goroutine, and is answered by Yield or End.
func (r *Router) NewMappingLease(ino uint64, onRecall func(), onPartRecall func(*wire.RangeLeaseName)) *RangeLease {
	l := r.NewRangeLease(ino, true, onRecall)
	l.table.mu.Lock()
	defer l.table.mu.Unlock()
	l.onPartRecall = onPartRecall
	return l
}

// Yield answers a recall of part of a mapping lease. If it fails, End must follow.
func (r *Router) Yield(ctx context.Context, l *RangeLease, recall uint64, part ranges.Set) error {
	names := []*wire.RangeLeaseName{{Ino: l.ino, Id: l.id, Recall: recall, Part: part.Bounds()}}
	_, err := r.Do(ctx, &wire.Request{Op: &wire.Request_EndRangeLeases{EndRangeLeases: &wire.EndRangeLeases{Leases: names}}})
	t := l.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil && l.partRecall == recall && !l.Recalled() {
		delete(t.saving, l)
	}
	return err
}

// Wanted reports whether all or part of the lease has been recalled, and not yet given up.
func (l *RangeLease) Wanted() bool {
	l.table.mu.Lock()
	defer l.table.mu.Unlock()
	return l.table.saving[l] || l.Recalled()
}

// BeginTerm comes before a change that names a range lease is sent.
func (r *Router) BeginTerm() Term { return Term{r.ranges.grantor.Load(), leaseclock.Now()} }

// ID returns the lease's number.
func (l *RangeLease) ID() uint64 { return l.id }

// Recalled reports whether the lease is to be ended.
func (l *RangeLease) Recalled() bool { return l.recalled.Load() }

// Holds reports whether bytes may be buffered just now, under a lease that was live when the
// change of the given term was answered. A recall that was sent on another stream may be lost.
func (l *RangeLease) Holds(t Term) bool {
	now := leaseclock.Now()
	age, renewed := now.Sub(t.asked), false
	if age >= renewTermAfter && t.grantor != nil {
		leased := l.table.cache.Use(now) // which asks for a renewal if one is due
		renewed = leased && l.table.grantor.Load() == t.grantor
	}
	return (renewed || age < termLasts) && !l.Recalled()
}

// End tells the primary that nothing is buffered under the lease, or will be.
func (l *RangeLease) End() { l.finish(true) }

// Lapse lets others go ahead of what is buffered, which can then be saved only where they
// have changed nothing. End must follow.
func (l *RangeLease) Lapse() { l.giveWay(&wire.RangeLeaseName{Ino: l.ino, Id: l.id, Lapse: true}) }

// Stall is Lapse, but lets only other mappers' truncations go ahead.
func (l *RangeLease) Stall() { l.giveWay(&wire.RangeLeaseName{Ino: l.ino, Id: l.id, Stall: true}) }

func (l *RangeLease) giveWay(name *wire.RangeLeaseName) {
	t := l.table
	t.mu.Lock()
	defer t.mu.Unlock()
	t.end(name, true)
}

// Forget is End for a lease that the primary is known not to have.
func (l *RangeLease) Forget() { l.finish(false) }

func (l *RangeLease) finish(tell bool) {
	t := l.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byFile[l.leasedFile] == l {
		delete(t.byFile, l.leasedFile)
		// A recall may have overtaken the save that ended it, and the answer is a sign of life.
		if tell || t.saving[l] {
			t.end(&wire.RangeLeaseName{Ino: l.ino, Id: l.id}, t.saving[l])
		}
	} else if t.saving[l] {
		t.end(&wire.RangeLeaseName{Ino: l.ino, Id: l.id}, true)
	}
	delete(t.saving, l)
}

func (t *rangeLeases) end(name *wire.RangeLeaseName, urgent bool) {
	t.ended = append(t.ended, name)
	t.toEnd.Notify()
	if urgent {
		t.urgent.Notify()
	}
}

// recall takes effect before anything that the primary said later.
func (t *rangeLeases) recall(names []*wire.RangeLeaseName) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, name := range names {
		l := t.byFile[leasedFile{name.Ino, false}]
		if l == nil || l.id != name.Id {
			l = t.byFile[leasedFile{name.Ino, true}]
		}
		switch {
		case l == nil || l.id != name.Id:
			t.end(&wire.RangeLeaseName{Ino: name.Ino, Id: name.Id}, true)
		case name.Recall != 0 && l.onPartRecall != nil:
			if name.Recall > l.partRecall { // or else it is a repeat
				l.partRecall, t.saving[l] = name.Recall, true
				t.recalled.Notify()
				l.onPartRecall(name)
			}
		case !l.Recalled():
			l.recalled.Store(true)
			t.saving[l] = true
			t.recalled.Notify()
			l.onRecall()
		}
	}
}

// primaryChanged has a client that may sit idle on buffered bytes make itself known.
func (t *rangeLeases) primaryChanged() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.byFile) > 0 {
		t.rebind = true
		t.toEnd.Notify()
		t.urgent.Notify()
	}
}

// A startFunc queues a request, as Router.Start does.
type startFunc func(context.Context, *wire.Request) *Call

// reportEnds runs until ctx ends.
func (t *rangeLeases) reportEnds(ctx context.Context, start startFunc) {
	for {
		select {
		case <-t.toEnd:
		case <-ctx.Done():
			return
		}
		select {
		case <-t.urgent:
		case <-time.After(endsGatherFor):
		case <-ctx.Done():
			return
		}
		t.sendEnds(ctx, start)
	}
}

// sendEnds does not wait for the answers. If one fails, whoever meets the lease has it recalled.
func (t *rangeLeases) sendEnds(ctx context.Context, start startFunc) (calls []*Call) {
	t.mu.Lock()
	batches := slices.Collect(slices.Chunk(t.ended, wire.MaxEndedLeases))
	if t.rebind && len(batches) == 0 {
		batches = append(batches, nil)
	}
	t.ended, t.rebind = nil, false
	t.mu.Unlock()
	for _, names := range batches {
		end := &wire.Request_EndRangeLeases{EndRangeLeases: &wire.EndRangeLeases{Leases: names}}
		calls = append(calls, start(ctx, &wire.Request{Op: end}))
	}
	return calls
}

// speakWhileSaving keeps the primary waiting for the saves that it has asked for, until ctx ends.
func (t *rangeLeases) speakWhileSaving(ctx context.Context) {
	for {
		select {
		case <-t.recalled:
		case <-ctx.Done():
			return
		}
		for wait.Sleep(ctx, wire.CacheLease/10) && t.isSaving() {
			t.cache.Use(leaseclock.Now())
		}
	}
}

func (t *rangeLeases) hasAny() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.byFile) > 0
}

func (t *rangeLeases) isSaving() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.saving) > 0
}
