package kernelcache

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// What a snapshot shows never changes, so the kernel is lent its names, absences and attributes. But the kernel
// gives those to anyone, without asking the mount. Three rules keep that from letting anybody in:
//
//  1. A snapshot's own name is never lent. So every path into it is checked, and ends at once with the snapshot or the right to enter it.
//  2. A name is lent only if anyone who is in its directory could look it up.
//  3. Nothing is lent beyond LoanTerm from when every user who has been inside was last known to be allowed in.
//
// The third is for programs that are inside already. It needs no message to the kernel, and so holds while the mount is frozen.
// Without its "every", a user who is still allowed would keep refilling the cache for one who is not.
// Opens are never lent. See journal/490-the-kernel-keeps-snapshots.md.
const (
	// LoanTerm is how long a program that is inside a snapshot may still see names and attributes, once it could not enter again.
	LoanTerm = 5 * time.Second
	// maxBorrowers bounds the users of one snapshot who are remembered. With more, nothing is lent.
	maxBorrowers = 4096
)

// A Loan is what the kernel may keep of one snapshot. It lasts for as long as the kernel has any of the snapshot's nodes.
type Loan struct {
	mount *Mount
	admit func(context.Context, *wire.Caller) bool

	mu        sync.Mutex
	borrowers map[string]*borrower
	crowded   bool
	checking  bool
	nextCheck time.Time
}

type borrower struct {
	caller  *wire.Caller
	allowed time.Time // when it last surely was
}

// NewLoan takes a function that reports whether a user surely may enter the snapshot just now.
func (m *Mount) NewLoan(admit func(context.Context, *wire.Caller) bool) *Loan {
	return &Loan{mount: m, admit: admit, borrowers: map[string]*borrower{}}
}

// A Step is a look-up in a snapshot, or of its top, that a server or the mount's cache has allowed.
type Step struct {
	By    *wire.Caller
	Began time.Time  // by leaseclock
	Dir   *wire.Attr // nil for the top
	Found *wire.Attr // nil if the name is free
	Stale bool       // the answer possibly is, or the path to it
}

// Terms returns those of the step's reply.
func (l *Loan) Terms(s Step) (terms Terms) {
	now := leaseclock.Now()
	left := l.enter(s, now).Add(LoanTerm).Sub(now)
	if s.Stale || left <= 0 {
		return Terms{}
	}
	if terms.Attrs = left; s.Dir != nil && l.mount.showsAnyone(s.Dir, s.Found) {
		terms.Name = left
	}
	return terms
}

// showsAnyone is the second rule. The mount refuses some users a planted file, and a directory that they could not enter.
func (m *Mount) showsAnyone(dir, found *wire.Attr) bool {
	open := func(a *wire.Attr) bool { return a.Mode&0o111 == 0o111 && !a.HasXattrs } // an ACL is among those
	switch {
	case dir.Mode&unix.S_ISVTX != 0:
		return false
	case !m.severalUsers, m.kernelJudges && m.ids.NeedsGroups(): // it judges by the groups that the servers do
		return true
	}
	return open(dir) && (found.GetMode()&unix.S_IFMT != unix.S_IFDIR || open(found))
}

// enter notes the step's user, and returns when all users were last known to be allowed in.
func (l *Loan) enter(s Step, now time.Time) (allAllowed time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := fmt.Sprint(s.By.GetUid(), s.By.GetGid(), s.By.GetGroups(), s.By.GetDoubtedLocal())
	b := l.borrowers[key]
	if l.crowded = l.crowded || b == nil && len(l.borrowers) == maxBorrowers; l.crowded {
		return time.Time{}
	}
	if b == nil {
		b = &borrower{caller: s.By}
		l.borrowers[key] = b
	}
	if !s.Stale && b.allowed.Before(s.Began) {
		b.allowed = s.Began
	}
	allAllowed = now
	for _, b := range l.borrowers {
		if b.allowed.Before(allAllowed) {
			allAllowed = b.allowed
		}
	}
	if !s.Stale && !l.checking && now.Sub(allAllowed) > LoanTerm/2 && !now.Before(l.nextCheck) {
		l.checking = l.mount.workers.Spawn(l.check)
	}
	return allAllowed
}

// check asks about the users who have been quiet, so that no call waits for another user's answer.
func (l *Loan) check(ctx context.Context) {
	l.mu.Lock()
	var quiet []*borrower
	for _, b := range l.borrowers {
		if leaseclock.Now().Sub(b.allowed) > LoanTerm/4 {
			quiet = append(quiet, b)
		}
	}
	l.mu.Unlock()
	for _, b := range quiet {
		began := leaseclock.Now()
		if !l.admit(ctx, b.caller) {
			break
		}
		l.mu.Lock()
		if b.allowed.Before(began) {
			b.allowed = began
		}
		l.mu.Unlock()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.checking, l.nextCheck = false, leaseclock.Now().Add(LoanTerm/10)
}
