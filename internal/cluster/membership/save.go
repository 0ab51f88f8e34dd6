package membership

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A voter's log is saved in the background, since a lease and a sign of life must not wait for a
// disk. What does wait is all that rests on the log: its Raft messages are held back, and its gossip
// and Committed tell of the log as it was last saved. To the others, that is a slow message.

// hungAfter is how long a write may take before the voter falls silent, so that the others
// stop waiting for its answers.
const hungAfter = 8 * time.Second

// highWaterEvery is how often the witness saves the newest commit that it has heard of. It has no
// journal, and is all that can tell that both of a sole site's disks have gone back in time.
// So a sole site waits for each write, and they then follow one another at once.
const highWaterEvery = time.Second

// A saver is the state of a voter's disk.
type saver struct {
	saved   raftLog       // as it is on disk, once the voter has caught up
	writing *raftLog      // nil unless the host is writing
	began   time.Duration // when the last write began
	slow    bool          // the last that ended took longer than a Beat
	dirty   bool          // there are changes that no write has been begun for

	highWater *wire.Position // as last written, or being written
	witnessed *wire.Position // as it is on disk
	failed    bool           // the last write did
	// routine means that the write under way is for highWater alone. No vote waits for it, and it may fail.
	routine bool
}

func (l *raftLog) clone() *raftLog {
	return &raftLog{term: l.term, vote: l.vote, base: l.base, tail: slices.Clone(l.tail)}
}

// save has the log and the conflict written before the voter next speaks of them.
func (v *Voter) save() { v.disk.dirty = true }

// saving reports whether there are changes that are not on disk.
func (v *Voter) saving() bool { return v.disk.dirty || v.disk.writing != nil && !v.disk.routine }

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
	due := now-d.began >= highWaterEvery || home(v.Latest()) != 0 && (!d.failed || now-d.began >= Beat)
	news := v.ID == Witness && !v.Recovering() && due && v.highWater.Compare(d.highWater) != 0
	if v.err != nil || d.writing != nil || !d.dirty && !news {
		return
	}
	d.writing, d.began, d.routine, d.dirty = v.log.clone(), now, !d.dirty, false
	saved := v.log.message()
	saved.Conflict, saved.Blank = v.conflict, v.excuse != nil && v.excuse.blank
	if v.ID == Witness {
		saved.HighWater, d.highWater = v.highWater, v.highWater
	}
	v.host.SaveMembership(saved)
}

// Saved ends a Host's SaveMembership.
func (v *Voter) Saved(now time.Duration, err error) {
	d := &v.disk
	switch {
	case v.err != nil:
		return
	case d.routine && err != nil:
		d.highWater = nil // so that it is tried again
	case err != nil:
		v.err = err
		return
	case !d.routine:
		if d.writing.base != d.saved.base {
			v.tellAll() // of the commit
		}
		d.saved = *d.writing
	}
	if err == nil && d.witnessed != d.highWater {
		d.witnessed = d.highWater
		if primary := v.Latest().Primary; primary < Voters && home(v.Latest()) != 0 {
			v.peers[primary].due = true
		}
	}
	d.writing, d.slow, d.failed = nil, now-d.began > Beat, err != nil
	v.advance(now)
}
