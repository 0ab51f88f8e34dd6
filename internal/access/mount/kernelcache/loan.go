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
// A mount that is running does not wait for the term: see takeback.go. Opens are never lent. See journal/490-the-kernel-keeps-snapshots.md.
const (
	// LoanTerm is how long a program that is inside a snapshot may still see names, if the mount cannot learn that it has been shut out.
	LoanTerm = 5 * time.Second
	// maxBorrowers bounds the users of one snapshot who are remembered. With more, nothing is lent.
	maxBorrowers = 4096
	// maxLent bounds the names that are remembered, to be taken back. No more are lent.
	maxLent = 1 << 20
)

// A Lender is the mount's side of one snapshot.
type Lender interface {
	// Admit returns nil if a user surely may enter the snapshot just now. It may also refuse because of others, who need not ask.
	Admit(context.Context, *wire.Caller) error
	// Nodes returns those that the kernel has of it.
	Nodes() (dirs, others []uint64)
}

// A Loan is what the kernel may keep of one snapshot. It lasts for as long as the kernel has any of the snapshot's nodes.
type Loan struct {
	mount  *Mount
	lender Lender

	mu        sync.Mutex
	borrowers map[string]*borrower
	crowded   bool
	names     []lentName // in the order that they were lent
	lastLent  time.Time
	listings  int  // open directories
	withdrawn bool // a borrower has been refused, so nothing is lent
	watched   bool
}

type lentName struct {
	dir  uint64
	name string
	at   time.Time
}

type borrower struct {
	caller  *wire.Caller
	allowed time.Time // when it last surely was
}

// NewLoan returns one of which nothing has been lent.
func (m *Mount) NewLoan(lender Lender) *Loan {
	return &Loan{mount: m, lender: lender, borrowers: map[string]*borrower{}}
}

// A Step is a look-up in a snapshot, or of its top, that a server or the mount's cache has allowed.
type Step struct {
	By    *wire.Caller
	Began time.Time // by leaseclock
	In    uint64    // the directory's node
	Name  string
	Dir   *wire.Attr // nil for the top
	Found *wire.Attr // nil if the name is free
	Stale bool       // the answer possibly is, or the path to it
	Apart bool       // another user would be given another node
}

// Terms returns those of the step's reply.
func (l *Loan) Terms(s Step) (terms Terms) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := leaseclock.Now()
	if terms.Attrs = l.lend(s, now); terms.Attrs == 0 {
		return terms
	}
	if s.Dir != nil && !s.Apart && l.mount.expiresNames && l.mount.showsAnyone(s.Dir, s.Found) && len(l.names) < maxLent {
		terms.Name, l.names = terms.Attrs, append(l.names, lentName{s.In, s.Name, now})
	}
	return terms
}

// OpenListing returns the terms of a directory's open, which is a Step with no name. CloseListing must follow.
func (l *Loan) OpenListing(s Step) Terms {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.listings++
	if l.lend(s, leaseclock.Now()); s.Stale || l.withdrawn || l.crowded {
		return Past.Terms()
	}
	return snapshotListing.Terms()
}

// CloseListing is told of its release.
func (l *Loan) CloseListing() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.listings--
}

// lend is the third rule. It returns for how long the step's reply may be kept.
func (l *Loan) lend(s Step, now time.Time) time.Duration {
	allAllowed := l.enter(s, now)
	if s.Stale || l.crowded {
		return 0
	}
	if !l.watched {
		l.watched = l.mount.workers.Spawn(l.watch)
	}
	if l.withdrawn || s.Found.GetNarrowed() {
		return 0
	}
	l.lastLent = now
	return max(allAllowed.Add(LoanTerm).Sub(now), 0)
}

// JudgesAlike reports whether the kernel's checks tell the mount's users apart as the servers' do.
func (m *Mount) JudgesAlike() bool { return !m.severalUsers || m.kernelJudges && m.ids.NeedsGroups() }

// OpenToAll reports whether anyone may search a directory. An ACL would be among its extended attributes.
func OpenToAll(dir *wire.Attr) bool { return dir.Mode&0o111 == 0o111 && !dir.HasXattrs }

// showsAnyone is the second rule. The mount refuses some users a planted file, and a directory that they could not enter.
func (m *Mount) showsAnyone(dir, found *wire.Attr) bool {
	switch {
	case dir.Mode&unix.S_ISVTX != 0:
		return false
	case m.JudgesAlike():
		return true
	}
	return OpenToAll(dir) && (found.GetMode()&unix.S_IFMT != unix.S_IFDIR || OpenToAll(found))
}

// enter notes the step's user, and returns when all users were last known to be allowed in.
func (l *Loan) enter(s Step, now time.Time) (allAllowed time.Time) {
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
	return allAllowed
}
