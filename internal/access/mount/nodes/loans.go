package nodes

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// A loan lets the kernel keep a directory's dentry for a short term, so that a path through the directory sends no request.
// Each loan has a Cover, during which no machine can move the directory or change who may reach it. A change waits until the loan has run out.
//
// A term alone would not be enough, since it runs from when the borrower wakes:
//
//  1. A look-up is answered with a time-out. The mount is frozen before the reply is sent, or the caller is given no processor.
//  2. The cover ends, and another machine moves the directory.
//  3. The caller wakes, and the kernel starts the time-out. Paths now lead into the moved directory.
//
// So a term is counted only from the borrower's next request, or its exit. A loan that may have outlasted its cover is in doubt, however
// long ago that was. Every path ends with a request, as no other name and no attribute is lent. Below a loan in doubt, that request first
// repeats the step that the kernel may have skipped. See journal/205-lending-directories-names.md.
type loan struct {
	Step
	borrowers int           // that have not been seen to wake
	expires   time.Duration // by the kernel's clock, as far as the others go
	patience  time.Duration // likewise: until then the cover is kept for those borrowers
	covered   time.Time
	release   func() // nil once the cover has been given up
}

// A Step is a name in a directory, and the directory that the kernel has there.
type Step struct {
	Dir  *Node
	Name string
	Node *Node
}

// A Cover keeps a step as it is until some time, or until it is released.
type Cover struct {
	Until   time.Time
	Release func()
}

// A heat counts a directory's look-ups since the last pause, or the last change below it.
type heat struct {
	lookups int
	last    time.Time
}

const (
	// Terms double with a directory's heat. The longest is about what a change of the directory may have to wait.
	shortestTerm, longestTerm = 16 * time.Millisecond, 128 * time.Millisecond
	coolsAfter                = 2 * time.Second
	// A name is lent after so many look-ups. On a mount that is making changes, the next call may well be one that would wait for the loan.
	lentAfter, lentAfterChanges = 1, 16
)

// Loans has all of one mount's. It does no I/O. Under its lock it calls its three functions, and Covers' Release.
type Loans struct {
	// Now is the clock of the covers.
	Now func() time.Time
	// Ticks is the clock of the kernel's time-outs, which stands still while the machine sleeps. It also returns its step.
	Ticks func() (now, step time.Duration)
	// Ended reports whether there is surely no such thread.
	Ended func(thread uint32) bool

	mu        sync.Mutex
	covered   []*loan
	borrowers map[uint32]borrower
	barring   map[uint32]bool
	changed   time.Time
}

type borrower struct {
	loan *loan
	term time.Duration
}

// Term counts a look-up of a directory, and returns for how long its name is worth lending. That may be zero.
func (ls *Loans) Term(n *Node) time.Duration {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	now, after := ls.Now(), lentAfter
	if now.Sub(n.heat.last) > coolsAfter {
		n.heat.lookups = 0
	}
	if now.Sub(ls.changed) < coolsAfter {
		after = lentAfterChanges
	}
	if n.heat = (heat{n.heat.lookups + 1, now}); n.heat.lookups <= after {
		return 0
	}
	return min(shortestTerm<<min(n.heat.lookups-after-1, 8), longestTerm)
}

// Changing notes a change in or of a node, which cools the directories above.
func (ls *Loans) Changing(n *Node) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.changed = ls.Now()
	for depth := 0; n != nil && depth < maxDepth; n, depth = n.Parent.Load(), depth+1 {
		n.heat.lookups = 0
	}
}

// Lend takes over a cover for a step, which ends any doubt while the cover lasts. It reports whether the thread's reply may have the term.
func (ls *Loans) Lend(thread uint32, s Step, term time.Duration, cover Cover) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := s.Node.loan.Load()
	if l == nil {
		l = &loan{Step: s}
	}
	if l.Step != s { // the kernel may still have it by the other name
		cover.Release()
		return false
	}
	if l.release == nil {
		ls.covered = append(ls.covered, l)
	} else {
		l.release()
	}
	l.covered, l.release = cover.Until, cover.Release
	s.Node.loan.Store(l)

	ticks, step := ls.Ticks()
	maps.DeleteFunc(ls.barring, func(thread uint32, _ bool) bool { return ls.Ended(thread) })
	if term == 0 || thread == 0 || len(ls.barring) > 0 || cover.Until.Sub(ls.Now()) < 2*lasts(term, step) {
		return false
	}
	ls.woke(thread)
	if ls.borrowers == nil {
		ls.borrowers = map[uint32]borrower{}
	}
	ls.borrowers[thread], l.patience = borrower{l, term}, ticks+longestTerm
	l.borrowers++
	s.Node.wasLent.Store(true)
	return true
}

// lasts allows for the kernel's rounding up, for its keeping a dentry through the last tick, and for a tick that is under way.
func lasts(term, step time.Duration) time.Duration { return term + 3*step }

func (ls *Loans) woke(thread uint32) {
	if b, ok := ls.borrowers[thread]; ok {
		delete(ls.borrowers, thread)
		ticks, step := ls.Ticks()
		b.loan.borrowers--
		b.loan.expires = max(b.loan.expires, ticks+lasts(b.term, step))
	}
}

// Enter is for a request at which a path may end. It returns the steps on the way to the node that are in doubt.
func (ls *Loans) Enter(thread uint32, n *Node) (doubts []Step) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.woke(thread); !n.IsDir() { // its look-up has come this way
		return nil
	}
	for depth := 0; n != nil && depth < maxDepth; n, depth = n.Parent.Load(), depth+1 {
		if l := n.loan.Load(); l != nil && ls.inDoubt(l) {
			doubts = append(doubts, l.Step)
		}
	}
	return doubts
}

func (ls *Loans) inDoubt(l *loan) bool {
	if ls.Now().Before(l.covered) {
		return false
	}
	ticks, _ := ls.Ticks() // first, so that a pause between the two clocks makes the loan seem longer
	return l.borrowers > 0 || !ls.Now().Add(l.expires-ticks).Before(l.covered)
}

// Bar keeps names from being lent until the thread's Unbar, or its end. It reports whether the kernel still has some.
func (ls *Loans) Bar(thread uint32) (someLent bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.barring == nil {
		ls.barring = map[uint32]bool{}
	}
	if ls.barring[thread] = true; len(ls.barring)%1024 == 0 {
		maps.DeleteFunc(ls.barring, func(thread uint32, _ bool) bool { return ls.Ended(thread) })
	}
	ticks, _ := ls.Ticks()
	return slices.ContainsFunc(ls.covered, func(l *loan) bool { return l.runs(ticks) })
}

// Unbar undoes Bar.
func (ls *Loans) Unbar(thread uint32) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	delete(ls.barring, thread)
}

func (l *loan) runs(ticks time.Duration) bool {
	return ticks < l.expires || l.borrowers > 0 && ticks < l.patience
}

// Tend releases the covers of the loans that have run out, and reports whether any cover is left.
func (ls *Loans) Tend() (more bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for thread := range ls.borrowers {
		if ls.Ended(thread) {
			ls.woke(thread)
		}
	}
	ticks, _ := ls.Ticks()
	ls.covered = slices.DeleteFunc(ls.covered, func(l *loan) bool {
		if l.runs(ticks) {
			return false
		}
		if l.borrowers == 0 && !ls.inDoubt(l) {
			l.Node.loan.Store(nil)
		}
		l.release()
		l.covered, l.release = time.Time{}, nil
		return true
	})
	return len(ls.covered) > 0
}

// mayMoveTo reports whether a look-up may have the kernel move a directory's dentry to a place. A late borrower would give the dentry a term there.
func (n *Node) mayMoveTo(at place) bool {
	l := n.loan.Load()
	return l == nil || at == place{l.Dir.ID, l.Name}
}
