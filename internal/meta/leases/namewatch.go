package leases

import (
	"maps"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Several clients may watch one directory, if they watch only its names. Each can then tell by itself that a name is
// free. A tracked change leaves such watches alone. But before it gives a name, the other watchers are told, and
// the change waits for their answers, as for a recall of that name's subject. See journal/274-shared-directories.md.

const (
	// maxNameWatchers bounds the messages that one new name costs.
	maxNameWatchers = 16
	// announcedFor is how long a name is remembered whose change was never admitted. If the change does run again, it is announced again.
	announcedFor = 10 * time.Second
)

// announcements are the names, of changes that have yet to be admitted, that all of a directory's watchers have been sent.
type announcements map[wire.Subject]time.Duration

// WatchNames is Watch for a directory's names. Resumed is as in Change.
func (t *Table[C]) WatchNames(now time.Duration, h *Holder, dir uint64, resumed bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := wire.WatchSubject(dir)
	watchers := len(t.callbacks.holdersOf(s))
	if !t.mayWatch(now, h, s) || watchers >= maxNameWatchers || t.queued[s]+t.queued[wire.InodeSubject(dir)] > 0 {
		return false
	}
	if t.announced[s] == nil {
		// A change that has waited already would have to wait again, and so lose its place.
		if watchers > 0 || resumed || t.queued[wire.EntriesSubject(dir)] > 0 {
			return false
		}
		t.announced[s] = announcements{}
	}
	t.grant(h, s)
	// No change need wait for these, since word of leases arrives ahead of the reply that grants the watch.
	for _, name := range slices.Sorted(maps.Keys(t.announced[s])) {
		h.tellOfName(s, name)
	}
	return true
}

// othersWatchNames keeps holds out of such a directory, since a holder gives names unannounced.
func (t *Table[C]) othersWatchNames(h *Holder, dir uint64) bool {
	s := wire.WatchSubject(dir)
	return t.announced[s] != nil && !slices.Equal(t.callbacks.holdersOf(s), []holderID{h.id})
}

// announce tells a directory's watchers of a name that a client is about to give. That client notes the name by itself.
func (t *Table[C]) announce(now time.Duration, giver *Holder, watch, name wire.Subject) {
	names := t.announced[watch]
	if _, told := names[name]; told || names == nil {
		return
	}
	names[name] = now
	for _, id := range t.callbacks.holdersOf(watch) {
		switch h := t.holders[id]; {
		case h == giver:
		case now >= h.leaseEnd:
			t.forget(h, watch)
			h.tellOfRecall(watch)
		default:
			h.tellOfName(watch, name)
			t.await(now, &recall{subject: name, holder: h, sent: now, deadline: h.leaseEnd})
		}
	}
}

func (h *Holder) tellOfName(watch, name wire.Subject) {
	if h.state != departed {
		h.say().Given = append(h.say().Given, &wire.GivenName{Watch: uint64(watch), Name: uint64(name)})
	}
}

// endAnnouncements is for a change that has been admitted. A later watcher finds its names by listing the directory.
func (t *Table[C]) endAnnouncements(touched []wire.Subject) {
	for _, s := range touched {
		if watch, _ := s.Watch(); s.IsEntries() && len(t.announced[watch]) > 0 {
			for _, name := range touched {
				delete(t.announced[watch], name)
			}
		}
	}
}

func (t *Table[C]) expireAnnouncements(now time.Duration) {
	for _, names := range t.announced {
		maps.DeleteFunc(names, func(_ wire.Subject, at time.Duration) bool { return now-at > announcedFor })
	}
}
