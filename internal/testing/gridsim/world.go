package gridsim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

// A world is what a seed draws before it starts: the grid's shape, its limits and its hardware.
// Limits are often tiny, so that paths which are rare in production are common here.
type world struct {
	Stores        [2]int
	Tuning        config.Tuning
	Link          link.Conditions
	Window        int
	SyncTime      time.Duration
	PowerLoss     float64 // the share of kills that are losses of power
	PageCache     bool
	KernelCache   bool // mounts that do not write behind have --kernel-cache
	Centre        bool // a mount is at neither site
	Relays        int  // through which that mount goes
	ClientMemory  int64
	MetadataCache int64
	Shrunk        bool          // the thresholds of package sizes are, and streamFiles passes them
	KeepVersions  time.Duration // of the load's files; zero for none

	Workers     int // on each client
	StepGap     time.Duration
	LargestFile int
	WanderGap   time.Duration
	Bursts      bool // see saveBursts
}

func oneOf[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

func drawWorld(deck []faults.Fault) world {
	t := config.DefaultTuning()
	t.OpenRoot = true
	t.CacheBytes = oneOf[int64](1<<20, 8<<20, 8<<20)
	t.JournalBytes = oneOf[int64](128<<10, 1<<20, 256<<20)
	t.InlineBytes = oneOf[int64](0, 1<<10, 64<<10)
	t.InlineMiddling = t.CacheBytes > 1<<20
	t.Grace = oneOf(5*time.Second, t.Grace)
	t.OrphanGrace = t.Grace
	t.StoreGoneAfter = oneOf(20*time.Second, t.StoreGoneAfter)
	t.SessionTimeout = oneOf(15*time.Second, t.SessionTimeout)
	t.SessionAutoclose = oneOf(2*time.Minute, t.SessionAutoclose)
	t.ScrubRest = oneOf(20*time.Second, t.ScrubRest)
	w := world{
		Stores:        [2]int{oneOf(3, 3, 4), 3},
		Tuning:        t,
		Link:          link.Conditions{RTT: oneOf(2*time.Millisecond, 9*time.Millisecond, 9*time.Millisecond, 30*time.Millisecond)},
		Window:        oneOf(64<<10, 4<<20),
		SyncTime:      oneOf(100*time.Microsecond, time.Millisecond, 5*time.Millisecond),
		PowerLoss:     oneOf(0, 0.5, 1),
		ClientMemory:  oneOf[int64](64<<10, 128<<20),
		MetadataCache: oneOf[int64](16<<10, 192<<20, 192<<20),
		Shrunk:        rand.IntN(2) == 0,
		Workers:       1,
		Bursts:        rand.IntN(3) == 0,
		StepGap:       oneOf(150*time.Millisecond, 250*time.Millisecond),
		WanderGap:     oneOf(200*time.Millisecond, time.Second, time.Second),
		LargestFile:   oneOf(4<<10, 100<<10, 600<<10),
	}
	// A busy grid costs several times as much to simulate. But a full site should meet many of the load's removals, which are rare.
	fills := slices.ContainsFunc(deck, func(f faults.Fault) bool { return f.Name == "site-fills" })
	if rand.IntN(30) == 0 || fills {
		w.Workers, w.StepGap = 2, 100*time.Millisecond
	}
	if !fills { // whose removals must free space
		w.KeepVersions = oneOf(0, 0, 0, 20*time.Second, time.Hour)
	}
	w.Centre = rand.IntN(4) == 0 || faults.NeedCentre(deck)
	if w.Centre && rand.IntN(3) == 0 || faults.NeedRelays(deck) {
		w.Relays = 2
	}
	return w
}

// drawDeck picks the faults that one seed draws from. Seeds with few kinds meet each again and again.
func drawDeck() []faults.Fault {
	open, _ := faults.Named("chaos", "chaos", "chaos", "disaster") // those with no script
	all := slices.Concat(faults.Table, faults.Simulated, faults.Simulated)
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return append(all[:oneOf(2, 6, 20)], open[rand.IntN(len(open)):]...)
}
