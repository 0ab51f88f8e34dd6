package catalog

import "github.com/twinfs/twinfs/internal/net/wire"

// A site that catches up gets all inline bytes with the journal, and saves then count on it to have them.
// No blob's record is rewritten for that. So only those of its present absence are known to be at one site.

var absenceKey = []byte{'O'}

// An absence is a time for which one site was out of sync.
type absence struct {
	parted uint64 // Env.Parted, which tells it from others
	after  uint64 // the last place that had been given out before it
}

func (k *txnContext) lastAbsence() (a absence) {
	k.load(absenceKey, func(d *decoder) { d.uints(&a.parted, &a.after) })
	return a
}

// noteAbsence comes before an inline blob is given its place in the queue.
func (k *txnContext) noteAbsence(env Env) {
	if env.Sites != wire.BothSites && env.Parted != 0 && k.lastAbsence().parted != env.Parted {
		k.tx.Put(absenceKey, appendUints(newValue(16), env.Parted, k.totals().place))
	}
}

// inlineAt returns the sites that may have an inline blob's bytes.
func (k *txnContext) inlineAt(env Env, b *Blob) wire.Sites {
	if b.Inline|env.Sites == wire.BothSites {
		return wire.BothSites
	}
	if a := k.lastAbsence(); a.parted == env.Parted && b.place > a.after {
		return b.Inline
	}
	return wire.BothSites
}
