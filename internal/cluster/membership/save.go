package membership

import (
	"slices"
	"time"
)

// A voter's log is saved in the background, since a lease and a sign of life must not wait for a
// disk. What does wait is all that rests on the log: its Raft messages are held back, and its gossip
// and Committed tell of the log as it was last saved. To the others, that is a slow message.

// hungAfter is how long a write may take before the voter falls silent, so that the others
// stop waiting for its answers.
const hungAfter = 8 * time.Second

// A saver is the state of a voter's disk.
type saver struct {
	saved   raftLog       // as it is on disk, once the voter has caught up
	writing *raftLog      // nil unless the host is writing
	began   time.Duration // when the last write began
	dirty   bool          // there are changes that no write has been begun for
}

func (l *raftLog) clone() *raftLog {
	return &raftLog{term: l.term, vote: l.vote, base: l.base, tail: slices.Clone(l.tail)}
}

// save has the log and the conflict written before the voter next speaks of them.
func (v *Voter) save() { v.disk.dirty = true }

// saving reports whether there are changes that are not on disk.
func (v *Voter) saving() bool { return v.disk.dirty || v.disk.writing != nil }

// hung reports whether the voter has given up waiting for its disk. It takes no part until the write ends.
func (v *Voter) hung(now time.Duration) bool {
	return v.disk.writing != nil && v.saving() && now-v.disk.began > hungAfter
}

// settled returns the log that the voter may speak of. One that is recovering saves nothing,
// and its log is only what it has been told.
func (v *Voter) settled() *raftLog {
	if v.Recovering() {
		return &v.log
	}
	return &v.disk.saved
}

// startSaving begins a write if one is due, and none is under way.
func (v *Voter) startSaving(now time.Duration) {
	d := &v.disk
	if v.err != nil || d.writing != nil || !d.dirty {
		return
	}
	d.writing, d.began, d.dirty = v.log.clone(), now, false
	saved := v.log.message()
	saved.Conflict = v.conflict
	v.host.SaveMembership(saved)
}

// Saved ends a Host's SaveMembership.
func (v *Voter) Saved(now time.Duration, err error) {
	d := &v.disk
	if v.err != nil {
		return
	}
	if v.err = err; err != nil {
		return
	}
	d.saved, d.writing = *d.writing, nil
	v.tellAll()
	v.advance(now)
}
