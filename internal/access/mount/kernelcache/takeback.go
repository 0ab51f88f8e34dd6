package kernelcache

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// While the kernel can answer from a loan, the mount keeps asking whether each borrower is still allowed in. Its own cache
// answers that, until a recall. At the first refusal, be it a revocation or the snapshot's deletion, the kernel's names, attributes
// and listings of the snapshot are emptied. See journal/571-breaking-reads-and-small-saves.md.

const watchEvery = LoanTerm / 10

// noPages is a range in which no file has one.
var noPages = ranges.Range{From: ranges.End - 1, To: ranges.End}

// Withdrawn reports whether some borrower was refused when last asked about.
func (l *Loan) Withdrawn() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.withdrawn
}

// Listing comes before each reply with a directory's entries, on a mount whose kernel opens directories by itself. That keeps
// every listing for all users, but uses none that lacks a page, and asks once more than there are entries for.
func (l *Loan) Listing(dir uint64) {
	if l.Withdrawn() {
		l.mount.kernel.DropPages(dir, ranges.All)
	}
}

func (l *Loan) watch(ctx context.Context) {
	for again := true; again; again = wait.Sleep(ctx, watchEvery) && l.staysWatched() {
		if !l.anyRefused(ctx) {
			continue
		}
		// The kernel takes a reply's terms when its caller wakes, which may be after the first message.
		if names, lent := l.withdraw(); lent {
			l.takeBack(ctx, names)
			wait.Sleep(ctx, watchEvery)
			l.takeBack(ctx, names)
		}
	}
}

// anyRefused asks about the borrowers, so that no call waits for another user's answer. Without an answer the terms just run out.
func (l *Loan) anyRefused(ctx context.Context) bool {
	l.mu.Lock()
	borrowers := slices.Collect(maps.Values(l.borrowers))
	l.mu.Unlock()
	allAllowed := true
	for _, b := range borrowers {
		began := leaseclock.Now()
		if err := l.lender.Admit(ctx, b.caller); isRefusal(err) {
			return true
		} else if err != nil {
			allAllowed = false
			continue
		}
		l.mu.Lock()
		if b.allowed.Before(began) {
			b.allowed = began
		}
		l.mu.Unlock()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.withdrawn = l.withdrawn && !allAllowed
	return false
}

func isRefusal(err error) bool {
	return err != nil && slices.Contains([]wire.Kind{wire.Gone, wire.AccessDenied, wire.Unauthorized}, wire.KindOf(err))
}

// withdraw stops the lending, and reports whether the kernel may have anything.
func (l *Loan) withdraw() (names []lentName, lent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	names, lent = l.names, !l.withdrawn
	l.withdrawn, l.names = true, nil
	return names, lent
}

// takeBack leaves files' pages. Those need an open, and a file that is open stays readable.
func (l *Loan) takeBack(ctx context.Context, names []lentName) {
	kernel := l.mount.kernel
	for _, n := range names {
		if ctx.Err() != nil {
			return
		}
		kernel.ExpireName(n.dir, n.name)
	}
	dirs, others := l.lender.Nodes()
	for _, node := range dirs {
		kernel.DropPages(node, ranges.All)
	}
	for _, node := range others {
		kernel.DropPages(node, noPages)
	}
}

// staysWatched forgets the names that have run out, and reports whether the kernel can still answer from the loan.
// A listing that it has kept is of use only through an open directory.
func (l *Loan) staysWatched() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	runOut := leaseclock.Now().Add(-LoanTerm - watchEvery)
	first, _ := slices.BinarySearchFunc(l.names, runOut, func(n lentName, t time.Time) int { return n.at.Compare(t) })
	if l.names = l.names[first:]; len(l.names) == 0 {
		l.names = nil
	}
	l.watched = !l.withdrawn && (l.listings > 0 || !l.lastLent.Before(runOut))
	return l.watched
}
