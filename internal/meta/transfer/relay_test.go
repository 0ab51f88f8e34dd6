package transfer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const exportChunks = 3 * queuedChunks

// export numbers its chunks in their checksums.
func export() Source {
	var n uint32
	return func() (*wire.StateChunk, error) {
		n++
		return &wire.StateChunk{Checksum: n, Last: n == exportChunks}, nil
	}
}

func take(t *testing.T, source Source, chunks uint32) {
	t.Helper()
	for n := uint32(1); n <= chunks; n++ {
		if chunk, err := source(); err != nil || chunk.Checksum != n {
			t.Fatalf("chunk %d is %v, %v", n, chunk, err)
		}
	}
}

// subscribe takes each chunk after a pause, and tells in the end how that went.
func subscribe(t *testing.T, f *Relay, from membership.ID, since uint64, pause time.Duration) <-chan error {
	done, next := make(chan error, 1), uint32(1)
	go func() {
		done <- f.Subscribe(t.Context(), from, since, func(chunk *wire.StateChunk) error {
			if chunk.Checksum != next {
				t.Errorf("the subscriber got chunk %d, want %d", chunk.Checksum, next)
			}
			next++
			time.Sleep(pause)
			return nil
		})
	}()
	return done
}

func TestASubscriberGetsEveryChunkOfAnExportThatServesBoth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := New()
		done := subscribe(t, f, 0, 7, time.Second)
		c := f.Begin(t.Context(), 0, 9, true)
		if c.Since != 7 {
			t.Errorf("asked for the changes since %d, but the subscriber is at 7", c.Since)
		}
		take(t, c.Share(t.Context(), export()), exportChunks)
		c.Close()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
}

func TestASubscriberThatCannotBeServedIsLeftToFetchForItself(t *testing.T) {
	for name, r := range map[string]struct {
		from   membership.ID
		since  uint64
		pause  time.Duration
		absent bool
	}{
		"it follows another primary": {from: 1, since: 9},
		"its disk is empty":          {},
		"its disk hangs":             {since: 9, pause: time.Hour},
		"it was not expected":        {since: 9, absent: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, began := New(), time.Now()
				done := subscribe(t, f, r.from, r.since, r.pause)
				c := f.Begin(t.Context(), 0, 9, !r.absent)
				take(t, c.Share(t.Context(), export()), exportChunks)
				c.Close()
				if c.Since != 9 || time.Since(began) > lagAllowed {
					t.Errorf("the first server asked since %d, and took %v", c.Since, time.Since(began))
				}
				if err := <-done; !errors.Is(err, errLeftBehind) {
					t.Errorf("the subscriber was told %v", err)
				}
			})
		})
	}
}

func TestNeitherServerWaitsForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := New()
		take(t, f.Begin(t.Context(), 0, 9, true).Share(t.Context(), export()), exportChunks)

		done := subscribe(t, f, 0, 9, 0)
		take(t, f.Begin(t.Context(), 0, 9, true).Share(t.Context(), export()), 5)
		if err := <-done; !errors.Is(err, errLeftBehind) {
			t.Errorf("the subscriber of a server that hangs was told %v", err)
		}
	})
}

func only(chunk *wire.StateChunk) Source {
	return func() (*wire.StateChunk, error) { return chunk, nil }
}

func TestASubscriberNeverGoesBackToAnOlderState(t *testing.T) {
	if _, err := Unpack(only(&wire.StateChunk{Head: &wire.StateHead{Seq: 8}}), 9)(); !errors.Is(err, wire.Invalid) {
		t.Errorf("got %v", err)
	}
}

func TestPackStopsTheExportWhenSendingFails(t *testing.T) {
	endless := func(_ context.Context, send func(*wire.StateChunk) error) (err error) {
		for err == nil {
			err = send(&wire.StateChunk{})
		}
		return err
	}
	if err := Pack(t.Context(), endless, func(*wire.StateChunk) error { return io.ErrClosedPipe }); err != io.ErrClosedPipe {
		t.Errorf("got %v", err)
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte("\xff\xff\xff\xff\x0f"))
	f.Add(bytes.Repeat([]byte("key"), 100))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Unpack(only(&wire.StateChunk{Packed: data}), 0)()

		one := func(_ context.Context, send func(*wire.StateChunk) error) error {
			return send(&wire.StateChunk{Changes: data, Checksum: 1, Last: true})
		}
		err := Pack(t.Context(), one, func(packed *wire.StateChunk) error {
			got, err := Unpack(only(packed), 0)()
			if !got.EqualVT(&wire.StateChunk{Changes: data, Checksum: 1, Last: true}) {
				t.Errorf("got %v", got)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}
