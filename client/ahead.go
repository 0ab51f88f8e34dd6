package client

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// These bound the memory of a walk that lists ahead. See journal/741-walks-and-many-paths.md.
const (
	aheadWindow = 128  // directories that are next in order, and so are listed
	aheadHeld   = 1024 // listings in hand, since those that turn up can push others out of the window
	aheadPage   = 256  // entries of each
)

// aheadLasts is how long a listing may wait for its turn. A walk can take hours, and a purge goes by the times that it shows.
const aheadLasts = 10 * time.Second

// ListingAhead returns a handle on the same directory, for one walk that goes down its tree in order of name, as
// [io/fs.WalkDir] does. While one directory is listed, those that come next are fetched, so the walk does not wait
// a round trip for each. A listing may therefore be up to ten seconds old. That goes for the directories that are opened
// from the handle too. No more than so many levels are fetched, of which d is the first. Call stop when the walk has ended.
func (d *Dir) ListingAhead(ctx context.Context, levels int) (walked *Dir, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	a := &lookahead{ctx: ctx, top: len(d.names), levels: levels, lasts: aheadLasts}
	walked = new(*d)
	walked.ahead = a
	return walked, func() {
		a.mu.Lock()
		cancel()
		a.mu.Unlock()
		a.fetches.Wait()
	}
}

// A lookahead fetches the first pages of the directories that a walk has seen and not reached.
type lookahead struct {
	ctx         context.Context
	top, levels int
	lasts       time.Duration
	fetches     sync.WaitGroup

	mu     sync.Mutex
	coming []*firstPage // by path, with the next at the end
	held   int          // how many of them have been asked for
}

type firstPage struct {
	of      *Dir
	asked   time.Time
	arrived chan struct{} // nil until it is asked for
	reply   *wire.Reply   // nil if that failed
	passed  bool          // the walk has left it out
}

// position returns where a path is in coming, or would be.
func (a *lookahead) position(names []string) (int, bool) {
	return slices.BinarySearchFunc(a.coming, names, func(p *firstPage, names []string) int { return slices.Compare(names, p.of.names) })
}

// take returns a directory's first page, or nil if the caller must ask for that. It drops those that the walk has passed over.
func (a *lookahead) take(ctx context.Context, d *Dir) *wire.Reply {
	a.mu.Lock()
	i, found := a.position(d.names)
	var taken *firstPage
	for n, p := range a.coming[i:] {
		if p.passed = n > 0 || !found || p.arrived == nil || !p.of.Same(d) || time.Since(p.asked) >= a.lasts; !p.passed {
			taken = p
		}
		if p.arrived != nil {
			a.held--
		}
	}
	a.coming = slices.Delete(a.coming, i, len(a.coming))
	a.fetchLocked()
	a.mu.Unlock()
	if taken == nil {
		return nil
	}
	select {
	case <-taken.arrived:
		return taken.reply
	case <-ctx.Done():
		return nil
	}
}

// note adds the subdirectories that a page of d shows.
func (a *lookahead) note(d *Dir, page *wire.Reply) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.noteLocked(d, page)
}

func (a *lookahead) noteLocked(d *Dir, page *wire.Reply) {
	var below []*firstPage
	for _, e := range slices.Backward(page.Entries) {
		info := &Info{name: string(e.Name), attr: e.Attr, stale: d.stale || page.Stale}
		if e.Attr.GetMode()&syscall.S_IFMT == syscall.S_IFDIR && !info.nameOnly() && len(d.names)+1-a.top < a.levels {
			below = append(below, &firstPage{of: &d.Entry(info).at.Dir})
		}
	}
	if len(below) == 0 {
		return
	}
	from, _ := a.position(below[0].of.names)
	if to, known := a.position(below[len(below)-1].of.names); from == to && !known { // or else the page has been listed before
		a.coming = slices.Insert(a.coming, from, below...)
		a.fetchLocked()
	}
}

func (a *lookahead) fetchLocked() {
	for _, p := range slices.Backward(a.coming[max(0, len(a.coming)-aheadWindow):]) {
		if a.held >= aheadHeld || a.ctx.Err() != nil {
			return
		} else if p.arrived == nil {
			p.asked, p.arrived = time.Now(), make(chan struct{})
			a.held++
			a.fetches.Go(func() { a.fetch(p) })
		}
	}
}

// fetch leaves a failure for the walk to meet when it gets there.
func (a *lookahead) fetch(p *firstPage) {
	defer close(p.arrived)
	reply, err := p.of.read(a.ctx, &wire.Request{Op: &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: p.of.ref, Limit: aheadPage, Attrs: true}}})
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil && !p.passed {
		p.reply = reply
		a.noteLocked(p.of, reply)
	}
}
