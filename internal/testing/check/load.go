package check

import (
	"cmp"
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
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faults"
)

const (
	// Contended files change their names every era. Loads on different machines
	// thus meet without talking, and no one file's history is too long to judge.
	era = 8 * time.Second

	keptFiles    = 150 // a worker's small files
	keptLarge    = 2
	recentFiles  = 512
	auditWorkers = 32

	patience = faults.Patience
)

var sharedDirs = []string{".", "new", "over", "moved", "swapped", "slots", "names", "logs", "locks", "gates", "put", behindDir}

// Load is the work of some clients, which all have the same folder.
type Load struct {
	Clients  []*adapter.Client // the first that is strict must be a mount or a Go client
	Workers  int               // on each of those; a third as many replace whole files
	Seed     uint64
	Recorder *Recorder
	// StepGap is the least time from one step of a worker to its next, by default 10 ms.
	StepGap time.Duration
	// LargestFile, if set, gives the present limit on the size of new files.
	LargestFile func() int

	callers []caller

	mu     sync.Mutex
	recent []string // new files, for any worker to read
	failed []*Call  // changes to contended names whose outcomes are unknown
}

// Start makes the folders and starts the workers. The function that it returns
// stops them, once their calls have ended.
func (l *Load) Start(ctx context.Context) (stop func(), err error) {
	strict := slices.DeleteFunc(slices.Clone(l.Clients), func(c *adapter.Client) bool { return c.WritesBehind })
	for _, dir := range sharedDirs {
		if err := strict[0].Mkdir(dir); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	var workers []*worker
	for _, c := range strict {
		k := newCaller(c, l.Recorder)
		l.callers = append(l.callers, k)
		for i := 0; i < l.Workers && c.Files != nil; i++ {
			workers = append(workers, l.newWorker(k, fmt.Sprint(i), false))
		}
		for i := 0; 3*i < l.Workers && !k.isMount(); i++ {
			workers = append(workers, l.newWorker(k, fmt.Sprint("put", i), true))
		}
	}
	var homes errgroup.Group
	for _, w := range workers {
		homes.Go(w.settleIn)
	}
	if err := homes.Wait(); err != nil {
		return nil, fmt.Errorf("%w; each load needs a name or a folder of its own", err)
	}
	var keepers []*gatekeeper
	for i, k := range l.callers {
		if k.Files == nil {
			continue
		}
		if keeper, err := l.newGatekeeper(k, uint64(i)); err != nil {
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
	strict = slices.DeleteFunc(strict, func(c *adapter.Client) bool { return c.Files == nil })
	for i, c := range l.Clients {
		if c.WritesBehind {
			w := &behindWorker{Client: c, load: l, strict: strict, random: rand.New(rand.NewPCG(l.Seed, uint64(i)))}
			running.Go(func() { w.run(ctx) })
		}
	}
	return func() { cancel(); running.Wait() }, nil
}

func (l *Load) newWorker(k caller, name string, puts bool) *worker {
	w := &worker{caller: k, load: l, home: "new/" + k.Name + "-" + name, puts: puts}
	w.random = rand.New(rand.NewPCG(l.Seed, w.hash()))
	return w
}

type worker struct {
	caller
	load   *Load
	random *rand.Rand
	home   string
	puts   bool // it only replaces files whole, as put.go says

	made         int
	small, large []string
	log          adapter.File // stays open from one append to the next
	logName      string
	logUse       logUse
}

func (w *worker) hash() uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(w.home))
	return hash.Sum64()
}

// settleIn makes the worker's folder, and in it a file that never changes.
func (w *worker) settleIn() error {
	if err := w.Mkdir(w.home); err != nil {
		return err
	}
	if value, size := 2+w.hash()>>12, blockBytes+100; w.puts {
		w.put(w.anchor(), value, size)
	} else {
		w.save(w.anchor(), value, size, atOnce)
	}
	return nil
}

func (w *worker) anchor() string { return w.home + "/anchor" }

func (w *worker) run(ctx context.Context) {
	linger := func() { wait.Sleep(ctx, time.Duration(w.random.Int64N(int64(3*time.Second)))) }
	for ctx.Err() == nil {
		began := time.Now()
		gap := cmp.Or(w.load.StepGap, 10*time.Millisecond)
		if w.puts {
			w.putStep()
			gap *= 2
		} else {
			w.step(linger)
		}
		// Refusals come at once, and would otherwise flood the record.
		wait.Sleep(ctx, gap-time.Since(began))
	}
	w.closeLog()
}

func (w *worker) step(linger func()) {
	if failed := w.load.takeFailed(w); failed != nil {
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
		w.appendTo(&w.log, &w.logUse, name, w.value())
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
func (w *worker) size() int { return w.limit(blockBytes + w.random.IntN(128<<w.random.IntN(12))) }

func (w *worker) limit(size int) int { return w.load.limit(size) }

func (l *Load) limit(size int) int {
	if l.LargestFile == nil {
		return size
	}
	return min(size, l.LargestFile())
}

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
	saved := w.save(w.newName(), w.value(), w.limit(size), pause)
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
	w.load.noteFailure(w.appendTo(&w.log, &w.logUse, w.logName, w.value()))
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

// takeFailed returns a change that failed at some other site, of a kind that the worker makes, or nil.
func (l *Load) takeFailed(w *worker) *Call {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.failed, func(c *Call) bool { return c.Site != w.Site && isPutName(c.Path) == w.puts })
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

// Audit reads back everything that a history tried to change. It is for when the faults
// have stopped: each of its calls must succeed. A gateway reads only what was put whole.
func Audit(ctx context.Context, client *adapter.Client, h *History, r *Recorder) {
	changed := map[string]Op{}
	for _, c := range h.Calls {
		if c.Op.changes() && (client.Files != nil || isPutName(c.Path)) {
			changed[c.Path] = c.Op
		}
	}
	k := newCaller(client, r)
	k.audit = true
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
