package leases

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Range leases are in the journal, under their holders' sessions, so the table keeps only their
// recalls. A holder answers one by saving what it has buffered, which can take long. It is
// waited for as long as it keeps speaking, up to a limit.
//
// A client buffers new bytes only for a CacheLease after it sent something that was answered,
// and every answer follows the recalls before it. So a holder that has been silent for longer
// buffers no more, whether or not it has heard of the recall.

const (
	// silentFor is how long a holder may say nothing before its range leases can be made to lapse.
	silentFor = wire.CacheLease + holdGrace
	// detourTime takes the place of silentFor once a holder has said that it is going round a cut path.
	detourTime = 2200 * time.Millisecond
	// longestSave is how long a holder that keeps speaking can hold up the file's other writers.
	longestSave = time.Minute
	// repeatAfter is when a recall is sent again, as a client does not repeat an answer that failed.
	repeatAfter = 2 * wire.CacheLease
	// maxSessions bounds the sessions that one stream speaks for. A client has one at a time.
	maxSessions = 4
)

// A rangeLease names one. Clients choose the numbers, so one may come up on several files.
type rangeLease struct{ ino, id uint64 }

// A rangeRecall is a range lease that its holder has been asked to end.
type rangeRecall struct {
	rangeLease
	session  uint64
	sent     time.Duration // or an earlier one was, to the same session for the same change
	repeated time.Duration // when it was last sent
	maps     bool          // it is a mapping lease
	awaited  bool          // changes to the file are put aside for it

	// These are for a recall of part of a mapping lease.
	number uint64
	part   []uint64
	asker  *Wait
}

// A Wait remembers, over all runs of one change, when it first recalled from each session. A holder's
// longestSave counts from then, or it could begin again by stalling, or by exchanging its lease for another.
type Wait struct {
	began   map[uint64]time.Duration
	refusal error

	storesSaved map[uint64]bool
	gaveWay     bool // see AdmitMappersWrite
}

// StoresSaved returns the mapping leases whose holders have saved all their stores at the change's request.
func (w *Wait) StoresSaved() map[uint64]bool { return w.storesSaved }

// Refusal returns the error with which a resumed change is to fail, if it has waited too long for a live holder.
func (w *Wait) Refusal() error {
	if w == nil {
		return nil
	}
	return w.refusal
}

// begin returns when the wait for a session began, which may be now.
func (w *Wait) begin(now time.Duration, session uint64) time.Duration {
	if w.began == nil {
		w.began = map[uint64]time.Duration{}
	}
	if _, begun := w.began[session]; !begun {
		w.began[session] = now
	}
	return w.began[session]
}

// silence is how long a holder has been expected to speak.
type silence struct {
	expected bool
	since    time.Duration
	excused  time.Duration // until when
	futile   bool          // it can save nothing, so its words gain it no time
}

func (s *silence) expect(now time.Duration) {
	if !s.expected {
		s.expected, s.since = true, now
	}
}

// heard ends a holder's silence. One that has left can say no more, so its next begins at once.
func (h *Holder) heard(now time.Duration) {
	h.silence = silence{expected: h.state == departed, since: now, excused: h.silence.excused, futile: h.silence.futile}
}

// Vet comes before a holder's message is handled. While a recall awaits the holder, it asks whether that can still save.
func (t *Table[C]) Vet(h *Holder, admitted func() bool) {
	t.mu.Lock()
	matters := h.silence.expected || h.silence.futile
	t.mu.Unlock()
	if matters {
		futile := !admitted()
		t.mu.Lock()
		defer t.mu.Unlock()
		h.silence.futile = futile
	}
}

// AwaitDetour keeps a session's leases on ranges and directories from lapsing while its client goes round a cut path. Otherwise:
//  1. A mount has buffered a write when its path to the primary is cut, and another writes the same bytes.
//  2. The recall goes unanswered for silentFor, and the other write goes ahead.
//  3. A moment later the mount is back by a detour, and its close fails.
func (t *Table[C]) AwaitDetour(now time.Duration, session uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if h := t.sessions[session]; h != nil {
		h.silence.excused = now + detourTime
	}
}

// Bind says that a session has proved to be a client's, in a change about a lease. Its
// recalls go to the newest of the streams that have done so.
func (t *Table[C]) Bind(now time.Duration, h *Holder, session, stream uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if old := t.sessions[session]; old != nil && old.stream >= stream {
		old.heard(now)
		return
	}
	if t.holders[h.id] != h {
		return // it left long ago
	}
	if len(h.sessions) == maxSessions {
		t.unbind(h, h.sessions[0])
		h.sessions = h.sessions[1:]
	}
	t.sessions[session], h.sessions, h.stream = h, append(h.sessions, session), stream
	h.heard(now)
	for _, r := range t.rangeRecalls {
		if r.session == session {
			t.sendRecall(now, r)
		}
	}
}

func (t *Table[C]) unbind(h *Holder, session uint64) {
	if t.sessions[session] == h {
		delete(t.sessions, session)
	}
}

// AdmitWrite is Admit for a change to a file that others have range leases on, of which those
// that are given are in its way. If it is admitted, they have lapsed. Such changes take strict
// turns, or a truncation could wait for ever for new leases to be recalled.
func (t *Table[C]) AdmitWrite(now time.Duration, job C, wait *Wait, ino uint64, inTheWay []wire.RangeHolder) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := wire.WritersSubject(ino)
	if t.queued[s] == 0 {
		for _, held := range inTheWay {
			t.recallRanges(now, wait, ino, held)
		}
		if len(t.recalls[s]) == 0 {
			return true
		}
	}
	t.putAside(Change[C]{Job: job, Touched: []wire.Subject{s}})
	return false
}

// AdmitMappersWrite is AdmitWrite for a client with a mapping lease on the file. Its kernel may
// be unable to answer a recall until this change is made, so it does not queue behind others.
// So as not to starve them, it waits once for the leases of written bytes that they have recalled.
func (t *Table[C]) AdmitMappersWrite(now time.Duration, job C, wait *Wait, ino uint64, inTheWay []wire.RangeHolder) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	var awaits []*rangeRecall
	for _, held := range inTheWay {
		if r := t.recallRanges(now, wait, ino, held); r.awaited {
			awaits = append(awaits, r)
		}
	}
	s := wire.WritersSubject(ino)
	givesWay := t.queued[s] > 0 && !wait.gaveWay
	if givesWay {
		for _, r := range t.recalls[s] {
			if r.ranges != nil && !r.ranges.maps {
				awaits = append(awaits, r.ranges)
			}
		}
		wait.gaveWay, t.due = true, true
		t.Resumable()
	}
	if len(awaits) == 0 && !givesWay {
		return true
	}
	t.putAside(Change[C]{Job: job, awaits: awaits})
	return false
}

func (t *Table[C]) recallRanges(now time.Duration, wait *Wait, ino uint64, held wire.RangeHolder) *rangeRecall {
	lease := rangeLease{ino, held.Lease}
	r := t.rangeRecalls[lease]
	if r == nil {
		r = &rangeRecall{rangeLease: lease}
		t.rangeRecalls[lease] = r
	}
	if r.session != held.Session {
		r.session, r.sent = held.Session, wait.begin(now, held.Session)
		t.stats.Recalled++
		if r.maps = held.Maps; held.InPart {
			r.number, r.part, r.asker = t.Epoch<<40+t.stats.Recalled, held.Part, wait
		}
		t.sendRecall(now, r)
	}
	if s := wire.WritersSubject(ino); !r.awaited && now < t.lapsesAt(r) {
		r.awaited = true
		t.recalls[s] = append(t.recalls[s], &recall{subject: s, ranges: r})
	}
	return r
}

func (t *Table[C]) stopAwaiting(r *rangeRecall) {
	if r.awaited {
		r.awaited, t.due = false, true
		t.endRecallsOf(wire.WritersSubject(r.ino), func(other *recall) bool { return other.ranges == r })
		t.Resumable()
	}
}

func (t *Table[C]) sendRecall(now time.Duration, r *rangeRecall) {
	r.repeated = now
	if h := t.sessions[r.session]; h != nil && h.state != departed {
		h.say().RecalledRanges = append(h.say().RecalledRanges, &wire.RangeLeaseName{Ino: r.ino, Id: r.id, Recall: r.number, Part: r.part})
		h.silence.expect(now)
	}
}

// lapsesAt returns when a holder will have had its time, unless it speaks first.
func (t *Table[C]) lapsesAt(r *rangeRecall) time.Duration {
	switch h := t.sessions[r.session]; {
	case h == nil: // it has left, or has not come since the last primary's time
		return t.began + silentFor
	case h.silence.futile:
		return r.sent + silentFor
	case h.silence.expected:
		return min(max(h.silence.since+silentFor, h.silence.excused, h.backlogEnds()), r.sent+longestSave)
	}
	return r.sent + longestSave
}

// EndRanges says that a change which ends a range lease has been admitted.
func (t *Table[C]) EndRanges(ino, id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r := t.rangeRecalls[rangeLease{ino, id}]; r != nil {
		t.endRangeRecall(r)
	}
}

// YieldRanges is EndRanges for a change that answers a recall of part of a mapping lease.
func (t *Table[C]) YieldRanges(ino, id, number uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.rangeRecalls[rangeLease{ino, id}]
	if r == nil || r.number != number {
		return
	}
	if len(r.part) == 0 {
		if r.asker.storesSaved == nil {
			r.asker.storesSaved = map[uint64]bool{}
		}
		r.asker.storesSaved[id] = true
	}
	t.endRangeRecall(r)
}

func (t *Table[C]) endRangeRecall(r *rangeRecall) {
	delete(t.rangeRecalls, r.rangeLease)
	if h := t.sessions[r.session]; h != nil && h.state != departed {
		h.silence.expected = false // a Tick may have come since the change was heard
	}
	t.stopAwaiting(r)
}

func (t *Table[C]) expireRangeRecalls(now time.Duration) {
	for lease, r := range t.rangeRecalls {
		h := t.sessions[r.session]
		if h != nil {
			h.silence.expect(now)
		}
		if now < t.lapsesAt(r) {
			if now-r.repeated >= repeatAfter {
				t.sendRecall(now, r)
			}
			continue
		}
		if r.awaited {
			t.stopAwaiting(r)
			if h != nil {
				t.countLate(h)
			}
		} else if now >= t.lapsesAt(r)+remembered { // the changes that waited have had their turn
			delete(t.rangeRecalls, lease)
		}
	}
}
