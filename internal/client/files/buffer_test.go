package files

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A stoppedClock's timers never fire.
type stoppedClock struct{ systemClock }

func (c stoppedClock) AfterFunc(_ time.Duration, f func()) Timer {
	return c.systemClock.AfterFunc(time.Hour, f)
}

// An ended session's uploads cannot be committed, so the client must still have every byte.
func TestX2340ALongUnsavedStreamOutlivesItsSession(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	here, there := g.engine(t), g.engine(t)
	here.clock = stoppedClock{}
	data := make([]byte, 160<<20+12345)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	h := g.create(t, here, nil)
	defer h.Discard()
	const step = 1_000_003
	for at := 0; at < len(data); at += step {
		check(t, h.WriteAt(ctx, data[at:min(at+step, len(data))], int64(at)))
	}

	_, err := here.router.Do(ctx, &wire.Request{Op: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{}}})
	check(t, err)

	check(t, h.Flush(ctx))
	wantSaved(t, there, h, data)
}
