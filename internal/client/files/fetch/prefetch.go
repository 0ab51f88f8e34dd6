package fetch

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/client/blockcache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A program that reads its way through a directory's small files has the others fetched ahead.
// Few do so in order of name, so every file is a candidate, starting with those that follow.
// Each file that is read earns credit, and fetching spends it. That bounds the waste when the
// guess is wrong. See journal/091-content-cache.md.
//
// A set that is larger than the cache, and is read in no order, would still be fetched several times over. So
// while a user's guesses are being evicted unread, they go on only for a reader who keeps to the order of names.
const (
	firstCredit   = 64 // given with a directory's second file
	earlyReads    = 12 // in a small directory, given again with each miss among so many
	creditPerRead = 4
	maxCredit     = 256
	leastBatch    = 16 // a batch waits for this much credit
	listingCost   = 16
	inOrderAfter  = 8 // files, each with a later name than the last

	// maxPrefetch bounds how far ahead of the reader the candidates lie, in bytes.
	maxPrefetch = 16 << 20
	// laterPage is how many entries are listed at once, beyond a directory's first page.
	laterPage = 256
	// scanIdle ends a scan, and its credit and listing with it.
	scanIdle = 10 * time.Second
)

// A scan is one user's reading of small files in one directory.
type scan struct {
	mu       sync.Mutex
	dir      uint64
	uid      uint32
	lastFile uint64
	lastName string
	lastRead time.Time
	inOrder  int // how many names in a row have risen
	reads    int
	credit   int
	more     bool // the last batch left candidates
	busy     bool // a batch is being started; only it uses page

	page *listed
}

// listed is a page of a listing, with layouts and grants. It may be out of date, which can only
// waste a fetch: a reader finds a blob by its own layout.
type listed struct {
	after   []byte
	entries []*wire.Entry
	last    bool // no page follows
	afresh  bool // it is not from the router's cache
}

// ReadingIn says that a small file is about to be read, and where it was found. Its first blob is nil if it is unsaved.
func (p *Reader) ReadingIn(caller *wire.Caller, dir *wire.Ref, name string, first *Source) {
	ledger := p.walkerOf(caller).noteRead(caller.GetUid())
	missed := first.blob != nil && len(first.blob.Inline) == 0 && !p.cache.Has(first.name())
	if missed {
		if ledger.NoteMiss(int64(first.blob.Size)); ledger.InDebt() {
			p.cache.Pass(first.name(), first)
		}
	}
	s := &p.scans[(dir.GetIno()+uint64(caller.GetUid()))%uint64(len(p.scans))]
	if credit := s.note(dir.GetIno(), caller.GetUid(), first.ino, name, missed, ledger.InDebt()); credit > 0 {
		p.workers.SpawnAlways(func() { s.finish(p.prefetchNear(s, caller, dir, []byte(name), credit, ledger)) })
	}
}

// note counts a read. If a batch is due, it hands over the credit, and finish must follow.
func (s *scan) note(dir uint64, uid uint32, file uint64, name string, missed, inDebt bool) (credit int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.dir != dir || s.uid != uid || now.Sub(s.lastRead) > scanIdle {
		if s.busy {
			return 0
		}
		s.dir, s.uid, s.lastFile, s.reads, s.credit, s.more, s.page = dir, uid, 0, 0, 0, false, nil
	}
	s.lastRead = now
	if file == s.lastFile {
		return 0
	}
	if s.inOrder++; s.reads == 0 || name <= s.lastName {
		s.inOrder = 1
	}
	if s.lastName = name; inDebt && s.inOrder < inOrderAfter {
		s.lastFile, s.reads, s.credit = file, s.reads+1, min(s.credit, 0)
		return 0
	}
	s.lastFile, s.reads, s.credit = file, s.reads+1, min(s.credit+creditPerRead, maxCredit)
	if s.reads == 2 {
		s.credit += firstCredit
	}
	if !s.busy && missed && s.reads <= earlyReads && s.page.isSmallDirectory() { // whose reader keeps to no order
		s.credit = max(s.credit, firstCredit)
	}
	if s.busy || s.credit < leastBatch || !missed && !s.more {
		return 0
	}
	credit, s.credit, s.busy = s.credit, 0, true
	return credit
}

func (s *scan) finish(credit int, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.credit, s.more, s.busy = s.credit+credit, more, false
}

// prefetchNear starts a batch. It returns the credit that is left, which may be a debt.
func (p *Reader) prefetchNear(s *scan, caller *wire.Caller, dir *wire.Ref, name []byte, credit int, ledger *blockcache.Ledger) (left int, more bool) {
	if !s.page.serves(name) {
		credit -= listingCost
		s.page = p.listNear(caller, dir, name, s.page == nil)
		if s.page == nil {
			return credit - maxCredit, false
		}
	}
	next, found := s.page.find(name)
	if found {
		next++
	}
	started, all := p.guess(slices.Concat(s.page.entries[next:], s.page.entries[:next]), credit, ledger)
	return credit - started, !all || !s.page.last
}

func (p *listed) isSmallDirectory() bool {
	return p != nil && p.after == nil && p.last && len(p.entries) <= maxCredit
}

func (p *listed) find(name []byte) (int, bool) {
	return slices.BinarySearchFunc(p.entries, name, func(e *wire.Entry, name []byte) int { return bytes.Compare(e.Name, name) })
}

// serves reports whether the page has the files that follow a name, and grants that are still good.
func (p *listed) serves(name []byte) bool {
	if p == nil || bytes.Compare(name, p.after) < 0 {
		return false
	}
	at, _ := p.find(name)
	old := time.Now().Add(-RenewAfter).Unix() // the clocks may differ, which costs only a listing
	return (p.last || len(p.entries)-at > laterPage/4) &&
		(p.afresh || !slices.ContainsFunc(p.entries, func(e *wire.Entry) bool { return e.Grant != nil && e.Grant.Dated < old }))
}

// listNear returns a page that serves a name, or nil. A directory's first page is often in the
// router's cache. Others start at the name, where no other listing would, so they are kept out of it.
func (p *Reader) listNear(caller *wire.Caller, dir *wire.Ref, name []byte, tryFirst bool) *listed {
	request := func(after []byte, limit uint32) *wire.Request {
		list := &wire.ReadDir{Dir: dir, After: after, Limit: limit, Attrs: true, Open: true, Lean: true}
		return &wire.Request{Caller: caller, Op: &wire.Request_ReadDir{ReadDir: list}}
	}
	if tryFirst {
		reply, err := p.router.Guess(p.workers.Context(), request(nil, 0), true)
		if err != nil {
			return nil
		}
		if first := (&listed{entries: reply.Entries, last: !reply.More}); first.serves(name) {
			return first
		}
	}
	reply, err := p.router.Guess(p.workers.Context(), request(name, laterPage), false)
	if err != nil {
		return nil
	}
	return &listed{after: name, entries: reply.Entries, last: !reply.More, afresh: true}
}

// Prefetch starts to fetch the contents of up to so many small files, from entries that have
// layouts and grants. Those at one store share a message. It reports whether it came to the end.
func (p *Reader) Prefetch(entries []*wire.Entry, limit int) (started int, all bool) {
	return p.guess(entries, limit, nil)
}

func (p *Reader) guess(entries []*wire.Entry, limit int, ledger *blockcache.Ledger) (started int, all bool) {
	var span uint64
	for _, entry := range entries {
		if !entry.Grant.GetRead() || entry.Attr.GetSize() > blockcache.Whole {
			continue
		}
		for _, blob := range entry.Layout.GetBlobs() {
			if len(blob.Inline) > 0 || blob.Size > blockcache.Whole {
				continue
			}
			from := p.Source(entry.Attr.Ino, blob, func(context.Context) *wire.Grant { return entry.Grant })
			span += blob.Size
			if span > maxPrefetch {
				return started, false
			}
			if p.cache.Has(from.name()) {
				continue
			}
			if started >= limit || !p.cache.Guess(from.name(), from, ledger) {
				return started, false
			}
			started++
		}
	}
	return started, true
}
