package leases

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// WatchesEndedBy returns the WatchSubjects and NameSubjects that a change by a client must touch, beside those that it does. A
// watch is recalled like any other callback, and has one holder unless it is only of names. The holder may be nil.
func (t *Table[C]) WatchesEndedBy(now time.Duration, h *Holder, touched []wire.Subject, req *wire.Request) (ended []wire.Subject) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range touched {
		watch, ok := s.Watch()
		if !ok || slices.Contains(ended, watch) {
			continue
		}
		holder, recalls := t.callbacks.first[watch], t.recalls[watch]
		inUse := len(recalls) > 0 && recalls[0].ranges == nil // an earlier change has recalled it, and had no answer yet
		switch ofNames := t.announced[watch] != nil; {
		case !inUse && ofNames && s.IsEntries() && req.IsTracked():
			for _, p := range req.Effects().Parts {
				if dir := p.Ref.GetIno(); p.Does(wire.GivesName) && wire.EntriesSubject(dir) == s {
					ended = append(ended, wire.NameSubject(dir, p.Name))
					t.announce(now, h, watch, ended[len(ended)-1])
				}
			}
		case inUse, ofNames, holder != 0 && (t.holders[holder] != h || !req.Tracks(s)):
			ended = append(ended, watch)
		}
	}
	return ended
}

// Watch grants a directory's WatchSubject to the client whose change has just been admitted, if it seems to be alone there.
// The goroutine that calls Admit calls it, so no change can come between that one and the callback.
func (t *Table[C]) Watch(now time.Duration, h *Holder, dir, by uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := wire.WatchSubject(dir)
	switch {
	case !t.mayWatch(now, h, s), !t.history.alone(now, dir, by):
		return false
	case t.callbacks.first[s] != 0 && t.callbacks.first[s] != h.id, t.announced[s] != nil:
		return false
	case t.queued[wire.InodeSubject(dir)]+t.queued[wire.EntriesSubject(dir)] > 0:
		return false
	}
	t.grant(h, s)
	return true
}

func (t *Table[C]) mayWatch(now time.Duration, h *Holder, watch wire.Subject) bool {
	return !t.closed && h.state == serving && !h.barred(now) && !h.evicted && t.hasRoom(h) && len(t.recalls[watch]) == 0
}
