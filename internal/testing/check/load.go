package check

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/wait"
)

const (
	// Contended files change their names every era. Loads on different machines
	// thus meet without talking, and no one file's history is too long to judge.
	era = 8 * time.Second

	keptFiles    = 150 // a worker's small files
	keptLarge    = 2
	recentFiles  = 512
	auditWorkers = 32

	// patience is how long anything may take before it counts as never.
	patience = 60 * time.Second
)

var sharedDirs = []string{".", "new", "over", "moved", "swapped", "slots", "names", "logs", "locks", "gates"}

// Load is the work of some clients.
type Load struct {
	Fronts   []*Front
	Workers  int // on each front
	Seed     uint64
	Recorder *Recorder

	mu     sync.Mutex
	recent []string // new files, for any worker to read
	failed []*Call  // changes to contended names whose outcomes are unknown
}

// Start makes the folders and starts the workers. The function that it returns
// stops them, once their calls have ended.
func (l *Load) Start(ctx context.Context) (stop func(), err error) {
	var workers []*worker
	for _, dir := range sharedDirs {
		if err := l.Fronts[0].mkdir(dir); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	var homes errgroup.Group
	for _, front := range l.Fronts {
		for i := range l.Workers {
			w := &worker{caller: caller{Front: front, recorder: l.Recorder}, load: l, home: fmt.Sprintf("new/%s-%d", front.name, i)}
			name := fnv.New64a()
			name.Write([]byte(w.home))
			w.random = rand.New(rand.NewPCG(l.Seed, name.Sum64()))
			workers = append(workers, w)
			homes.Go(func() error { return w.settleIn(2 + name.Sum64()>>12) })
		}
	}
	if err := homes.Wait(); err != nil {
		return nil, fmt.Errorf("%w; each load needs a name or a folder of its own", err)
	}
	var keepers []*gatekeeper
	for i, front := range l.Fronts {
		if keeper, err := l.newGatekeeper(front, uint64(i)); err != nil {
			return nil, err
		} else if keeper != nil {
			keepers = append(keepers, keeper)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	for _, keeper := range keepers {
		running.Go(func() { keeper.run(ctx) })
	}
	for _, w := range workers {
		running.Go(func() { w.run(ctx) })
	}
	return func() { cancel(); running.Wait() }, nil
}

type worker struct {
	caller
	load   *Load
	random *rand.Rand
	home   string

	made         int
	small, large []string
	log          file // stays open from one append to the next
	logName      string
	logLife      int32 // of the front, when the log was opened
}

// settleIn makes the worker's folder, and in it a file that never changes.
func (w *worker) settleIn(value uint64) error {
	if err := w.mkdir(w.home); err != nil {
		return err
	}
	w.save(w.anchor(), value, blockBytes+100, atOnce)
	return nil
}

func (w *worker) anchor() string { return w.home + "/anchor" }

func (w *worker) run(ctx context.Context) {
	linger := func() { wait.Sleep(ctx, time.Duration(w.random.Int64N(int64(3*time.Second)))) }
	for ctx.Err() == nil {
		began := time.Now()
		w.step(linger)
		// Refusals come at once, and would otherwise flood the record.
		wait.Sleep(ctx, 10*time.Millisecond-time.Since(began))
	}
	w.closeLog()
}

func (w *worker) step(linger func()) {
	if failed := w.load.takeFailed(w.site); failed != nil {
		w.supersede(failed)
		return
	}
	switch dice := w.random.IntN(1000); {
	case dice < 3:
		w.saveNew(&w.small, keptFiles, 300<<10, linger)
	case dice < 6:
		w.readWhileRemoved(linger)
	case dice < 12:
		w.saveNew(&w.large, keptLarge, 1<<20+w.random.IntN(5<<20), atOnce)
	case dice < 180:
		w.saveNew(&w.small, keptFiles, w.size(), atOnce)
	case dice < 220:
		w.read(w.contended("swapped", 2, true)+"/file", atOnce)
	case dice < 300:
		w.read(w.load.pickRecent(w.random), atOnce)
	case dice < 370:
		w.load.noteFailure(w.save(w.contended("over", 6, false), w.value(), w.size(), atOnce))
	case dice < 470:
		w.read(w.contended("over", 6, true), atOnce)
	case dice < 510:
		if saved := w.save(w.newName(), w.value(), w.size(), atOnce); saved.confirmed() {
			w.load.noteFailure(w.moveIn(saved, w.contended("moved", 3, false)))
		}
	case dice < 520:
		w.load.noteFailure(w.removeFile(w.contended("moved", 3, false)))
	case dice < 590:
		w.read(w.contended("moved", 3, true), atOnce)
	case dice < 630:
		w.load.noteFailure(w.save(w.slot(false), w.value(), slotBytes, atOnce))
	case dice < 680:
		w.read(w.slot(true), atOnce)
	case dice < 730:
		w.load.noteFailure(w.make(w.bareName(false)))
	case dice < 780:
		w.load.noteFailure(w.unmake(w.bareName(false)))
	case dice < 830:
		w.probe(w.bareName(true))
	case dice < 930:
		w.append()
	case dice < 960:
		w.readLog(w.contended("logs", 4, true))
	case dice < 980 && w.isMount():
		w.count("locks/counter")
	case w.isMount():
		w.swapIn(w.newName(), w.contended("swapped", 2, false)+"/file", w.value(), w.size())
	}
}

// supersede changes a name again after another site's client was told of an error, as
// its user would. The change that failed must not then turn up and undo this one.
func (w *worker) supersede(failed *Call) {
	switch name := failed.Path; {
	case failed.Op == Make:
		w.make(name)
		w.unmake(name)
	case failed.Op == Unmake:
		w.unmake(name)
		w.make(name)
	case failed.Op == Append:
		w.closeLog()
		w.logName = name
		w.appendTo(&w.log, &w.logLife, name, w.value())
	case strings.HasPrefix(name, "moved/"):
		if saved := w.save(w.newName(), w.value(), w.size(), atOnce); saved.confirmed() {
			w.moveIn(saved, name)
		}
	default:
		w.save(name, w.value(), slotBytes, atOnce)
	}
}

// value fits a float64, so that any tool can read the record.
func (w *worker) value() uint64 { return 2 + w.random.Uint64N(1<<52) }

// size is as likely to be under 1 KiB as over 16 KiB.
func (w *worker) size() int { return blockBytes + w.random.IntN(128<<w.random.IntN(12)) }

func (w *worker) newName() string {
	w.made++
	return fmt.Sprintf("%s/%d", w.home, w.made)
}

// contended picks one of the era's few files. Readers sometimes look further back.
func (w *worker) contended(dir string, files int, reading bool) string {
	now := w.recorder.now() / int64(era)
	if reading && w.random.IntN(4) == 0 {
		now -= w.random.Int64N(4)
	}
	return fmt.Sprintf("%s/%d-%d", dir, now, w.random.IntN(files))
}

func (w *worker) slot(reading bool) string {
	return fmt.Sprintf("%s#%d", w.contended("slots", 3, reading), w.random.IntN(4))
}

func (w *worker) bareName(reading bool) string {
	return w.contended("names", 4, reading) + []string{".d", ".f"}[w.random.IntN(2)]
}

// saveNew saves a new file. Beyond a limit, it reads an old one and removes it.
func (w *worker) saveNew(kept *[]string, limit, size int, pause func()) {
	saved := w.save(w.newName(), w.value(), size, pause)
	w.load.addRecent(saved.Path, w.random)
	if !saved.confirmed() {
		// While saves fail, the other reads soon ask only for files that were never made.
		w.read(w.anchor(), atOnce)
		return
	}
	w.mark(saved)
	if *kept = append(*kept, saved.Path); len(*kept) > limit {
		i := w.random.IntN(len(*kept))
		w.read((*kept)[i], atOnce)
		w.removeFile((*kept)[i])
		*kept = slices.Delete(*kept, i, i+1)
	}
}

// readWhileRemoved holds a file open, with no name, across whatever happens next.
func (w *worker) readWhileRemoved(linger func()) {
	if saved := w.save(w.newName(), w.value(), w.size(), atOnce); saved.confirmed() {
		w.read(saved.Path, func() {
			w.removeFile(saved.Path)
			linger()
		})
	}
}

func (w *worker) append() {
	if w.log == nil || w.random.IntN(10) == 0 {
		w.closeLog()
		w.logName = w.contended("logs", 4, false)
	}
	w.load.noteFailure(w.appendTo(&w.log, &w.logLife, w.logName, w.value()))
}

func (w *worker) closeLog() {
	if w.log != nil {
		defer w.own(w.logName)()
		w.log.Close() // everything in it was synced
		w.log = nil
	}
}

func (l *Load) noteFailure(c *Call) {
	if c.Errno == "EIO" {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.failed = append(l.failed[max(0, len(l.failed)-recentFiles):], c)
	}
}

// takeFailed returns a change that failed at some other site, or nil.
func (l *Load) takeFailed(site string) *Call {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.failed, func(c *Call) bool { return c.Site != site })
	if i < 0 {
		return nil
	}
	c := l.failed[i]
	l.failed = slices.Delete(l.failed, i, i+1)
	return c
}

func (l *Load) addRecent(name string, random *rand.Rand) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.recent = append(l.recent, name); len(l.recent) > recentFiles {
		i := random.IntN(recentFiles)
		l.recent = slices.Delete(l.recent, i, i+1)
	}
}

// pickRecent favours the very newest, which a stale server is likeliest to lack.
func (l *Load) pickRecent(random *rand.Rand) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.recent) == 0 {
		return "new/none"
	}
	return l.recent[len(l.recent)-1-random.IntN(min(len(l.recent), 1<<random.IntN(10)))]
}

// Audit reads back, through one front, everything that a history tried to
// change. It is for when the faults have stopped: each of its calls must succeed.
func Audit(ctx context.Context, front *Front, h *History, r *Recorder) {
	changed := map[string]Op{}
	for _, c := range h.Calls {
		if c.Op.changes() {
			changed[c.Path] = c.Op
		}
	}
	k := caller{Front: front, recorder: r, audit: true}
	var readers errgroup.Group
	readers.SetLimit(auditWorkers)
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		readers.Go(func() error {
			if ctx.Err() == nil {
				k.readBack(ctx, name, changed[name])
			}
			return nil
		})
	}
	readers.Wait()
}

func (k caller) readBack(ctx context.Context, name string, changedBy Op) {
	switch changedBy {
	case Save, Empty, Remove:
		k.read(name, atOnce)
	case Make, Unmake:
		k.probe(name)
	case Append:
		k.readLog(name)
	case Count:
		for began := time.Now(); k.isMount() && ctx.Err() == nil && k.count(name).Negative; wait.Sleep(ctx, 100*time.Millisecond) {
			if time.Since(began) > patience {
				k.recorder.failf("%s is still locked, and nobody has it open", name)
				return
			}
		}
	}
}
