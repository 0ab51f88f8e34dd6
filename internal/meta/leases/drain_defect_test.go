package leases

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// Changes keep arriving from a holder with no fault, and those that it has answered are the last of them.
func TestX162AnsweredWorkOutlastsAnyBacklog(t *testing.T) {
	knownbug.Open(t, "X162")
	for name, c := range map[string]struct {
		subject wire.Subject
		backlog time.Duration
	}{"a look at its directory": {holdA, 2 * time.Minute}, "a change to its account": {wire.AccountSubject([]byte("ada")), 10 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			ada := s.mount("ada")
			s.want("granted", s.caches(ada, holdA) && s.caches(ada, c.subject), true)
			s.want("admitted", s.admits("rival", c.subject), false)
			for range c.backlog / time.Second {
				ada.Progress(s.now)
				s.wait(time.Second)
				s.resumes()
			}
		})
	}
}

// A modified client sends one idle change a second, and never gives the directory back. Release 0.1.0 passed it
// in 1.5 s, or 5 s for a delegation. To fix this and X162 both, answered work must overtake its holder's backlog.
func TestX164APretendedBacklogKeepsNobodyWaitingLong(t *testing.T) {
	knownbug.Open(t, "X164")
	s := newStory(t)
	mallory := s.mount("mallory")
	s.want("granted", s.caches(mallory, holdA), true)
	s.want("admitted", s.admits("rival", holdA), false)
	for range longestDrain/time.Second + 1 {
		mallory.Progress(s.now)
		s.wait(time.Second)
	}
	s.resumes("rival")
}
