package files

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAStreamRunsAsFarAheadAsTheStoresAreQuick(t *testing.T) {
	var s streams
	for _, step := range []struct {
		took time.Duration
		want int
	}{{stripeLead, leastStripes}, {0, mostStripes}, {stripeLead, mostStripes}, {2 * stripeLead, mostStripes / 2}, {time.Hour, leastStripes}} {
		if s.noteStripe(step.took); s.width() != step.want {
			t.Errorf("after a stripe of %v, the width is %d, want %d", step.took, s.width(), step.want)
		}
	}
}

// keptBytes returns how much of a file's open dirty set is on this machine.
func keptBytes(h *Handle) (bytes int64) {
	h.vnode.mu.Lock()
	defer h.vnode.mu.Unlock()
	for _, buf := range h.vnode.open.buffers {
		if size, _ := buf.length(); !buf.isFreed() {
			bytes += size
		}
	}
	return bytes
}

// A stoppedClock's timers never fire.
type stoppedClock struct{ systemClock }

func (c stoppedClock) AfterFunc(_ time.Duration, f func()) Timer {
	return c.systemClock.AfterFunc(time.Hour, f)
}

func TestStripes(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	here, there := g.engine(t), g.engine(t)
	here.clock = stoppedClock{}
	data := make([]byte, (mostStripes+2)*stripeSize+12345)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	const step = 1_000_003 // so that writes straddle stripes
	write := func(t *testing.T, h *Handle, data []byte) {
		for at := 0; at < len(data); at += step {
			check(t, h.WriteAt(ctx, data[at:min(at+step, len(data))], int64(at)))
			if kept := keptBytes(h); kept > mostStripes*stripeSize+step {
				t.Fatalf("%d bytes are kept, of %d", kept, at+step)
			}
		}
	}
	wantSpooled := func(t *testing.T, want int) {
		t.Helper()
		if spooled := here.space.spooled.Load(); spooled != int64(want) {
			t.Errorf("%d bytes are spooled, want %d", spooled, want)
		}
	}
	middling := data[:memoryBuffer+1]

	t.Run("a long stream needs no spool, and can be read before and after its save", func(t *testing.T) {
		h := g.create(t, here, nil)
		defer h.Discard()
		write(t, h, data)
		wantSpooled(t, 0)
		wantContents(t, h, data)
		check(t, h.Flush(ctx))
		wantSaved(t, there, h, data)
	})
	t.Run("bytes that overwrite others are spooled", func(t *testing.T) {
		h := g.create(t, here, []byte("old"))
		defer h.Discard()
		write(t, h, middling)
		wantSpooled(t, len(middling))
		check(t, h.Flush(ctx))
	})
	t.Run("so is one stream too many", func(t *testing.T) {
		var handles []*Handle
		for range maxStreams + 1 {
			h := g.create(t, here, nil)
			write(t, h, middling)
			handles = append(handles, h)
		}
		wantSpooled(t, len(middling))
		for _, h := range slices.Backward(handles) {
			check(t, h.Flush(ctx))
			wantSaved(t, there, h, middling)
			h.Discard()
		}
	})
}
