package attack

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A user's unanswered requests may take 256 MiB of a server's memory, and a centre's 2 GiB. A change with an old
// echo stays unanswered for as long as its client likes, and so must be charged all that its empty parts take.
func TestK9UnansweredRequestsTakeNoMoreMemoryThanTheirLimit(t *testing.T) {
	gridtest.Long(t)
	t.Run("made of bytes", func(t *testing.T) {
		parkChanges(t, &wire.Save{Uploads: []*wire.Upload{{Inline: make([]byte, 1<<20)}}})
	})
	t.Run("made of empty parts", func(t *testing.T) {
		save := &wire.Save{}
		for range 60_000 {
			save.Uploads = append(save.Uploads, &wire.Upload{})
		}
		parkChanges(t, save)
	})
}

func parkChanges(t *testing.T, save *wire.Save) {
	const allowed = 6 * (256 << 20) // the limit, with ample room for garbage and for the transport's buffers
	g := newTarget(t)
	time.Sleep(wire.EchoLasts) // so that the primary's earliest stamp is old
	var clients []*speaker
	for range 16 {
		clients = append(clients, g.connect(t, "mallory"))
	}
	before := g.resident(t, primary)
	for _, mallory := range clients {
		go func() {
			for range 32 { // which is within one stream's budget, so that they stay parked
				if mallory.stream.Send(&wire.Requests{Echo: 1, Requests: []*wire.Request{mallory.request(save)}}) != nil {
					return
				}
			}
		}()
		time.Sleep(time.Second)
		if grown := g.resident(t, primary) - before; grown > allowed {
			t.Fatalf("one user has made the primary grow by %d MiB", grown>>20)
		}
	}
}

func (g *target) resident(t *testing.T, name string) (bytes int64) {
	for _, p := range g.State().Processes {
		if p.Name == name {
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
			succeed(t, err)
			bytes, err = strconv.ParseInt(string(regexp.MustCompile(`VmRSS:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
			succeed(t, err)
		}
	}
	return bytes << 10
}
