package attack

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// security.md allows a user about 250,000 open files over all clients. Mallory opens one session after
// another, and in each reports 65,536 that do not exist. She says no more, and the lists stand for 10 minutes.
func TestN8AUsersReportsOfOpenFilesTakeBoundedMemory(t *testing.T) {
	knownbug.Open(t, "N8")
	g := newTarget(t)
	channel := g.dial(t, "mallory", g.node(t, primary))
	before, accepted := g.Metric(primary, "process_resident_memory_bytes"), 0
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(250 * time.Millisecond) {
		m, holds := speakOn(t, channel), make([]*wire.Hold, 1<<16)
		for i := range holds {
			holds[i] = &wire.Hold{Ino: wire.FirstIno(m.session) + uint64(i) + 1}
		}
		if _, err := m.do(&wire.KeepAlive{Holds: holds}); err == nil {
			accepted += len(holds)
		}
	}
	grown := int64(g.Metric(primary, "process_resident_memory_bytes")-before) >> 20
	t.Logf("%d were accepted, and the primary has grown by %d MiB", accepted, grown)
	if accepted > 1<<20 {
		t.Errorf("the primary keeps %d open files for one user, and has grown by %d MiB in 20 s", accepted, grown)
	}
	g.unharmed(t)
}
