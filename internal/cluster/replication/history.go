package replication

import "github.com/twinfs/twinfs/internal/net/wire"

// A journal's history is the position of each epoch's first record. One process
// numbers all of an epoch's records, so two journals that have a record of the
// same epoch and sequence are the same up to it.

// epochAt returns the epoch of the record at seq, or zero before the first.
func epochAt(history []*wire.Position, seq uint64) uint64 {
	for i := len(history) - 1; i >= 0; i-- {
		if history[i].GetSeq() <= seq {
			return history[i].GetEpoch()
		}
	}
	return 0
}

// CommonPrefix returns the last sequence at which two journals agree.
func CommonPrefix(a []*wire.Position, lastA uint64, b []*wire.Position, lastB uint64) uint64 {
	n := 0
	for n < len(a) && n < len(b) && a[n].Compare(b[n]) == 0 {
		n++
	}
	if n < len(a) {
		lastA = a[n].GetSeq() - 1
	}
	if n < len(b) {
		lastB = b[n].GetSeq() - 1
	}
	return min(lastA, lastB)
}

// Ambiguous reports whether a journal may have had, under the given number, an epoch of its own
// that is not the grid's. After a conflict that is so at either site, since a server may have
// followed either history. The one that was promoted has a later epoch before it follows anyone.
//
// If the operator chose before the two histories met, only those who hold the other one know of the conflict.
func (r *Replica) Ambiguous(epoch uint64) bool {
	c := r.Membership().GetChoice()
	return r.voter.Contested(epoch) || c.GetAmbiguousFrom() != 0 && c.AmbiguousFrom <= epoch && epoch < c.Epoch
}
