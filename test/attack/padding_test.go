package attack

import (
	"io"
	"math"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// liveHeap returns how many MiB a server still uses after a garbage collection.
func liveHeap(t *testing.T, g *target, server string) int {
	for _, p := range g.State().Processes {
		for i := 0; i < 3 && p.Name == server; i++ { // pools take two to empty
			response, err := http.Get(p.Metrics + "/debug/pprof/heap?gc=1")
			succeed(t, err)
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	}
	return int(g.Metric(server, "go_memstats_heap_alloc_bytes")) >> 20
}

// A message is charged to its account only until it has been dealt with. But two kinds of part are
// kept for longer, with whatever unknown fields they came with. Here that is 40 of them; a user may
// have 1,024 records awaited on each of 1,024 streams, and 1,024 sessions.
func TestG10APaddedMessageIsNotKeptBeyondItsAccountsLimit(t *testing.T) {
	g := newTarget(t)
	const messages, limit = 40, 256 // MiB, as docs/security.md has it
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 15<<20))
	for _, c := range []struct {
		name string
		send func(*speaker)
	}{
		{"control: a padded batch", func(m *speaker) {
			batch := &wire.Requests{Awaited: []*wire.Position{{Epoch: math.MaxUint64}}}
			batch.ProtoReflect().SetUnknown(padding)
			m.stream.Send(batch)
		}},
		{"an awaited record", func(m *speaker) {
			never := &wire.Position{Epoch: math.MaxUint64}
			never.ProtoReflect().SetUnknown(padding)
			m.stream.Send(&wire.Requests{Awaited: []*wire.Position{never}})
		}},
		{"an open file", func(m *speaker) {
			opened := m.must(&wire.OpenSession{})
			m.session, m.secret = opened.Session, opened.Secret
			hold := &wire.Hold{Ino: wire.FirstIno(m.session) + 1}
			hold.ProtoReflect().SetUnknown(padding)
			m.do(&wire.KeepAlive{Holds: []*wire.Hold{hold}})
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			m, before := g.connect(t, "mallory"), liveHeap(t, g, primary)
			for range messages {
				c.send(m)
			}
			m.do(&wire.GetAttr{File: root}) // all before it have then been dealt with
			grown := liveHeap(t, g, primary) - before
			if t.Logf("the primary has grown by %d MiB", grown); grown > limit {
				t.Errorf("%d messages from one user have made the primary keep %d MiB", messages, grown)
			}
		})
	}
}

// A list of open files stays in force for the ten minutes that a silent session lasts, so those of many sessions add up.
func TestG14AnAccountsOpenFilesAreBoundedOverItsSessions(t *testing.T) {
	g := newTarget(t)
	const sessions, each, limit = 8, 1 << 18, 256 // MiB
	before, held := liveHeap(t, g, primary), 0
	for range sessions {
		m, keep := g.connect(t, "mallory"), new(wire.KeepAlive)
		for i := range uint64(each) {
			keep.Holds = append(keep.Holds, &wire.Hold{Ino: wire.FirstIno(m.session) + 1 + i})
		}
		if _, err := m.do(keep); err == nil {
			held += each
		}
		time.Sleep(2100 * time.Millisecond)
	}
	if grown := liveHeap(t, g, primary) - before; grown > limit {
		t.Errorf("one user, who may have about 250,000 files open, has %d, and they take %d MiB of the primary", held, grown)
	}
}
