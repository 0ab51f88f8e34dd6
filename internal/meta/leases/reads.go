package leases

import (
	"maps"
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxToldReads bounds the words about reads that wait for one client, and those that one call sends in all.
const maxToldReads = 1 << 14

// TellOfReads passes new atimes to the clients that have callbacks on their subjects. It recalls nothing and awaits no answer.
// Where a crowd has cached the files, only some of it may be told.
func (t *Table[C]) TellOfReads(noted map[wire.Subject][]*wire.NotedRead) {
	subjects, room := slices.Sorted(maps.Keys(noted)), maxToldReads
	t.bulk.Lock()
	defer t.bulk.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.told.add(subjects) // a client that misses the word must not keep its answers for the next primary
	for _, s := range subjects {
		for _, id := range t.callbacks.holdersOf(s) {
			if room -= len(noted[s]); room < 0 {
				return
			}
			if h := t.holders[id]; h.state == serving && len(h.outbox.GetReads()) < maxToldReads {
				h.say().Reads = append(h.say().Reads, noted[s]...)
			}
		}
	}
}
