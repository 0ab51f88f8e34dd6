package namespace

import (
	"bytes"

	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// No user may put off a change of accounts or of limits, and no answered change may be refused for one:
//
//  1. A holder answers a rename in its group's directory, and its path to the primary then collapses.
//  2. An administrator takes the user out of that group. This waits only until the holder has stopped answering.
//  3. The rename arrives.
//
// So an answered change is judged by the terms under which its lease began: the user's groups, and the
// limits. Those apply only inside the lease, where nobody else can look until the lease has ended. To everyone else,
// step 3 therefore came before step 2. A user or credential that has been removed or revoked has no terms left.

// terms are those of a hold or a delegation.
type terms struct {
	limits   uint64 // how often limits had been changed
	standing []byte // see accounts.Standing
}

// termsKey is for a delegation's number, or for a held directory's.
func termsKey(session, lease uint64) []byte { return append(delegationKey(session, lease), 2) }

// limitChangesKey counts the changes of quotas. No session has the number zero.
func limitChangesKey() []byte { return key(delegationTable, 0, nil) }

func (c *call) presentTerms() (t terms, err error) {
	if t.limits, err = loadNumber(c.r, limitChangesKey()); err == nil {
		t.standing, err = accounts.Standing(c.r, c.env.Peer, c.who)
	}
	return t, err
}

func (t terms) encode() []byte {
	return codec.NewWriter(8 + len(t.standing)).Uint(t.limits).Bytes(t.standing)
}

func (c *call) storeTerms(lease uint64) error {
	t, err := c.presentTerms()
	c.tx.Put(termsKey(c.session, lease), t.encode())
	return err
}

// termsStand reports whether a lease could begin now on the terms that it has.
func (c *call) termsStand(lease uint64) bool {
	stored, _ := c.r.Get(termsKey(c.session, lease))
	t, err := c.presentTerms()
	return err == nil && bytes.Equal(stored, t.encode())
}

// leaseAnswering returns the lease that covers all that a change names, if the change says that it has been answered.
func (c *call) leaseAnswering(req *wire.Request) (lease uint64) {
	if op := req.GetCreate(); op.GetAnswered() {
		dir, err := loadInode(c.r, op.Dir.GetIno())
		if err != nil || !claimsHold(op) || dir.heldBy != c.session {
			return 0
		}
		return dir.ino
	}
	if !c.behind || !CanTry(req) || req.GetCreate().GetHold() {
		return 0
	}
	for _, ref := range req.Refs() {
		if ref == nil {
			continue
		}
		n, err := loadInode(c.r, ref.Ino)
		if err == nil && !n.isDir() && n.links == 1 {
			n, err = loadInode(c.r, n.parent)
		}
		if err != nil || !n.isDir() || n.delegation != c.delegation {
			return 0
		}
	}
	return c.delegation
}

// claimsHold reports whether a creation says that it has been answered, and is of the kind that a hold allows to be.
func claimsHold(op *wire.Create) bool {
	return op.Answered && op.Exclusive && op.Mode&typeMask == typeFile && op.Replace == wire.Create_NEVER && len(op.Multipart) == 0 && !op.Hold
}

// changeOnTerms is change, by the terms of the lease under which the change was answered, if there is one.
func (c *call) changeOnTerms(req *wire.Request) (result, error) {
	if err := c.honourTerms(req); err != nil {
		return result{}, err
	}
	return c.change(req)
}

// honourTerms has a change that was answered under a lease judged by that lease's terms.
func (c *call) honourTerms(req *wire.Request) error {
	if c.mould != nil {
		c.who = c.mould.onTerms
		return nil
	}
	lease := c.leaseAnswering(req)
	if lease == 0 {
		return nil
	}
	stored, found := c.r.Get(termsKey(c.session, lease))
	if !found {
		return nil
	}
	fields := codec.NewReader(stored)
	t := terms{limits: fields.Uint(), standing: fields.Bytes()}
	if err := fields.Close("terms of a lease"); err != nil {
		return err
	}
	if c.tx.Overdraft > 0 { // which maxWarnings ends
		limits, err := loadNumber(c.r, limitChangesKey())
		if err != nil {
			return err
		}
		if limits != t.limits {
			c.tx.Overdraft = anyOverdraft
		}
	}
	var err error
	c.who, err = accounts.ResolveAsOf(t.standing, c.who, req.Caller)
	return err
}

// anyOverdraft is more files than a grid can have.
const anyOverdraft = 1 << 48

// changeQuota is quotaChange, once the holders of delegations have stopped answering. Making or
// dissolving a project also waits for what they have answered, since no terms could let a directory cross projects.
func (c *call) changeQuota(op *wire.QuotaChange) error {
	subject := limitsSubject
	if dir, err := loadInode(c.r, op.GetDir().GetIno()); err == nil && op.Kind == wire.Quota_PROJECT && dir.isTop() == op.Dissolve {
		subject = wire.ProjectsSubject
	}
	c.alsoTouched = append(c.alsoTouched, subject)
	changes, err := loadNumber(c.r, limitChangesKey())
	if err != nil {
		return err
	}
	storeNumber(c.tx, limitChangesKey(), changes+1)
	return c.quotaChange(op)
}
