package locks

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Claim is a lock that is held or asked for, or an unlock. Claims can be compared.
type Claim struct{ lock }

// ClaimOf returns what a session asks for, or the zero Claim if that is malformed.
func ClaimOf(session uint64, l *wire.Lock) Claim {
	parsed, _ := parse(session, l) // the rules refuse it
	return Claim{parsed}
}

// Conflicts reports whether two locks cannot be held together.
func (c Claim) Conflicts(other Claim) bool { return c.conflicts(other.lock) }

// SameOwner reports whether two claims are of one owner and one family.
func (c Claim) SameOwner(other Claim) bool { return c.sameOwner(other.lock) }

// IsUnlock reports whether the claim is to give up a range.
func (c Claim) IsUnlock() bool { return c.kind == wire.Lock_UNLOCK }

// A Standing is how a request stands with a file's locks.
type Standing struct {
	Wants   Claim
	Blocker Claim // the oldest lock in its way; zero if there is none
	HasSome bool  // its owner has a lock on the file
}

// IsBlocked reports whether a lock is in the request's way.
func (s Standing) IsBlocked() bool { return s.Blocker != Claim{} }

// StandingOf reads a file's locks.
func StandingOf(r kv.Reader, ino uint64, wants Claim) (Standing, error) {
	t, err := load(r, ino)
	s := Standing{Wants: wants, HasSome: slices.ContainsFunc(t, wants.sameOwner)}
	if i := slices.IndexFunc(t, wants.conflicts); i >= 0 {
		s.Blocker = Claim{t[i]}
	}
	return s, err
}
