package meta

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/roster"
	"github.com/twinfs/twinfs/internal/wire"
)

// relayWhile is how recently the far site's first server must have answered for
// the second's journal to be sent through it.
const relayWhile = 3 * roster.Beat / 2

// relay redirects the outbox so that records cross the link once.
func (s *server) relay(now time.Duration) {
	first := roster.Seat(2 * (1 - s.holder.Seat.Site()))
	if !s.grid.Tuning.RelayJournal || now-s.relayHeard > relayWhile {
		return
	}
	var carriers []*wire.PeerMessage
	for i, out := range s.outbox {
		switch m := out.message; {
		case m.Append == nil:
		case out.to == first:
			carriers = append(carriers, m)
		case out.to == first+1:
			if len(carriers) > 0 && slices.Equal(carriers[0].Append.Records, m.Append.Records) {
				m.Append.Records = nil
				carriers[0].Relay, carriers = m, carriers[1:]
				s.outbox[i].message = nil
			} else {
				carriers = nil
				s.outbox[i] = outgoing{first, &wire.PeerMessage{Relay: m}}
			}
		}
	}
	s.outbox = slices.DeleteFunc(s.outbox, func(out outgoing) bool { return out.message == nil })
}

// pass hands a relayed message to the other server at this site, and returns what
// this one should act on.
func (s *server) pass(m *wire.PeerMessage) *wire.PeerMessage {
	if m.Relay == nil {
		return m
	}
	if roster.Seat(m.From).Site() == s.holder.Seat.Site() {
		return m.Relay
	}
	if m.Append != nil {
		m.Relay.Append.Records = m.Append.Records
	}
	s.holder.Send(s.holder.Seat^1, &wire.PeerMessage{Relay: m.Relay})
	return m
}
