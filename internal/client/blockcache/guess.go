package blockcache

import "sync"

// A Ledger tells a guesser what has become of the blocks that it had fetched for no reader. It is safe for concurrent use.
type Ledger struct {
	mu   sync.Mutex
	debt int64
}

const (
	// A byte that is evicted unread is made good by so many that were guessed and then read, or so many that were not guessed.
	usedPerWasted, plainPerWasted = 4, 16
	// maxSavings bounds what good guesses can put by, and so how long bad ones then go on.
	maxSavings = 16 << 20
)

// InDebt reports whether guesses have lately been evicted unread too often to go on with.
func (l *Ledger) InDebt() bool { return l.add(0) > 0 }

// NoteMiss is for bytes that a reader has had to wait for. They pay off a debt, so that guessing is tried again in time.
func (l *Ledger) NoteMiss(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.debt -= min(bytes/plainPerWasted, max(l.debt, 0))
}

// add allows a nil Ledger.
func (l *Ledger) add(bytes int64) (debt int64) {
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.debt = max(l.debt+bytes, -maxSavings)
	return l.debt
}

// Guess is Prefetch for the whole of a small blob that nobody may want. The ledger may be nil.
func (c *Cache) Guess(blob Blob, from Source, l *Ledger) (hadRoom bool) {
	started, hadRoom := c.load(keyOf(blob, Large, 0), from, l)
	prefetched.Add(float64(started))
	return hadRoom
}

// Pass starts to fetch a small blob that is about to be read, as part of a set that does not fit. Once it has been read to its end, it
// is the next to be evicted. So the part of the set that is here stays for the next pass, where taking turns would keep almost none.
func (c *Cache) Pass(blob Blob, from Source) {
	if blob.Size > Whole {
		return
	}
	c.load(keyOf(blob, Large, 0), from, nil)
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.findLocked(blob, 0); s.block != nil {
		s.passing = true
	}
}

// leaveGuess is for a block that leaves memory unread. It is wasted only once the disk has evicted it too.
func (d *Disk) leaveGuess(k blockKey, l *Ledger) (kept bool) {
	if !d.keeps(k) {
		return false
	}
	key := fileKeyOf(k)
	d.mu.Lock()
	defer d.mu.Unlock()
	if kept = d.files[key] != nil; kept {
		d.guesses[key] = l
	}
	return kept
}
