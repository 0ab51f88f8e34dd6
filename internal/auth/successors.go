package auth

import (
	"crypto/x509"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The certificate of a machine that has taken another's place says when it did. That is the authority's
// signed word, so anyone may pass it on, and whoever has seen it refuses the node's earlier certificates.

// Successors is the newest such certificate that a process has seen for each node. It never changes: a new one is made.
type Successors struct {
	Certificates [][]byte // in DER
	byAccount    map[string]successor
}

type successor struct {
	Identity
	der []byte
}

type successorTable struct {
	mu    sync.Mutex // orders changes
	known atomic.Pointer[Successors]
}

// IssueToSuccessor is Issue for a node that was last replaced at the given time, in seconds since 1970, or never if that is zero.
func (a *Authority) IssueToSuccessor(role Role, name, site string, replaced int64, lifetime time.Duration) (*Credential, error) {
	return a.issue(Identity{Role: role, Name: name, Site: site, Replaced: replaced}, lifetime)
}

func replacedIn(cert *x509.Certificate) int64 {
	seconds, _ := strconv.ParseInt(cert.Subject.SerialNumber, 10, 64)
	return seconds
}

// Successors returns those that this process knows of, or nil. The pointer changes only when they do.
func (c *Credential) Successors() *Successors { return c.successors.known.Load() }

// LearnSuccessors takes in certificates that were passed on, and ignores any that the authority did not sign.
func (c *Credential) LearnSuccessors(certificates [][]byte) {
	for _, der := range certificates {
		if cert, err := x509.ParseCertificate(der); err == nil {
			_, _ = c.Verify(cert, x509.ExtKeyUsageServerAuth)
		}
	}
}

// note is for a certificate that the authority has signed.
func (t *successorTable) note(id Identity, der []byte) {
	if id.Replaced == 0 || !id.Role.Server() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	next := &Successors{byAccount: map[string]successor{}}
	if known := t.known.Load(); known != nil {
		// A renewal takes the place of the one before, which can be passed on only until it expires.
		if old := known.byAccount[id.Account()]; id.Replaced < old.Replaced || id.Replaced == old.Replaced && !id.Expires.After(old.Expires) {
			return
		}
		maps.Copy(next.byAccount, known.byAccount)
	}
	next.byAccount[id.Account()] = successor{id, slices.Clone(der)}
	for _, account := range slices.Sorted(maps.Keys(next.byAccount)) {
		next.Certificates = append(next.Certificates, next.byAccount[account].der)
	}
	t.known.Store(next)
}

func (t *successorTable) screen(id Identity) error {
	if known := t.known.Load(); known != nil && id.Role.Server() && id.Issued.Unix() < known.byAccount[id.Account()].Replaced {
		return Replaced(id)
	}
	return nil
}

// Replaced is the refusal of a machine whose place another has taken.
func Replaced(id Identity) error {
	return wire.Errorf(wire.Unauthorized, "%s has been replaced, and this credential is the old machine's", id.Holder())
}
