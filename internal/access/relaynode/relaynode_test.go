package relaynode

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
)

func TestX2213OnlyAClientThatTakesNothingIsGivenUp(t *testing.T) {
	for eachPart, want := range map[time.Duration]error{sendLimit / 2: nil, 2 * sendLimit: errNotTaken} {
		synctest.Test(t, func(t *testing.T) {
			var s server
			defer s.tasks.Wait()
			parts := slices.Repeat([]transport.Buffer{transport.BufferOf(make([]byte, partBytes))}, relay.MaxBlock/partBytes)
			err := s.send(parts, func(transport.Buffer) error { time.Sleep(eachPart); return nil })
			if !errors.Is(err, want) {
				t.Errorf("a client that takes a part every %v got %v", eachPart, err)
			}
		})
	}
}
