package mount

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/nodes"
)

// A change that has been made in a second walk has yet to be shown to the kernel. Another that builds on it must not be shown first: the
// kernel would refuse the earlier one in a directory that it takes for dead, and inotify would report one name's changes out of order.
// The later one has the lock that the earlier one needs. So it is started again, and waits in its next look-up.

// giveWayWithin bounds that wait, since a look-up may be under a lock too.
const giveWayWithin = time.Second

// madeWhere returns the changes that are past step 2, and that have a name for which a function is true. The caller holds s.mu.
func (s *secondWalks) madeWhere(at func(pathEnd) bool) (earlier []*postponed) {
	for _, p := range s.byThread {
		if p.begun && slices.ContainsFunc(p.ends, at) && !p.by.Ended() { // the kernel is never shown a killed thread's
			earlier = append(earlier, p)
		}
	}
	return earlier
}

// startAgainAfter returns ESTALE, or nil if the call has had its one second try.
func (s *secondWalks) startAgainAfter(c *call, earlier []*postponed) error {
	if _, gaveWay := s.givingWay.Of(c.from.Pid); gaveWay || c.fs.names.isLastTryToChange(c) {
		s.givingWay.End(c.from.Pid)
		return nil
	}
	s.givingWay.Begin(c.from.Pid, &wayToGive{earlier: earlier}, nodes.NoName, 2*giveWayWithin)
	_ = c.fs.names.changeError(c, errPathChanged) // which notes the second try
	return errno(unix.ESTALE)
}

// A wayToGive is for one thread's requests.
type wayToGive struct{ earlier []*postponed }

// beforeGiving comes before a request gives a name.
func (s *secondWalks) beforeGiving(c *call, dir *node, name string) error {
	if !s.some.Load() {
		return nil
	}
	s.mu.Lock()
	earlier := s.madeWhere(func(e pathEnd) bool { return e.dir == dir && e.name == name })
	s.mu.Unlock()
	if len(earlier) == 0 {
		return nil
	}
	if c.fs.lastNames.walkOf(c) == nil { // its next look-up would be under the lock, for which the earlier change is queueing
		earlier = nil
	}
	return s.startAgainAfter(c, earlier)
}

// remove runs the removal of a directory, during which no change there gets to step 2. If giving way has not been
// enough, the removal counts as the earlier of the two, or as following a rename into the directory.
func (s *secondWalks) remove(c *call, dir *node, send func() error) error {
	s.mu.Lock()
	earlier := s.madeWhere(func(e pathEnd) bool { return e.dir == dir })
	if s.leaving == nil {
		s.leaving = map[*node]int{}
	}
	s.leaving[dir]++
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.leaving[dir]--; s.leaving[dir] == 0 {
			delete(s.leaving, dir)
		}
	}()
	if len(earlier) == 0 {
		s.givingWay.End(c.from.Pid)
		return send()
	}
	if err := s.startAgainAfter(c, earlier); err != nil {
		return err
	}
	return errno(unix.ENOTEMPTY)
}

// awaitWay comes before each look-up.
func (s *secondWalks) awaitWay(c *call) {
	if !s.some.Load() {
		return
	}
	way, gives := s.givingWay.Of(c.from.Pid)
	if !gives || c.from.Pid == 0 { // such threads cannot be told apart
		return
	}
	earlier, limit := way.earlier, time.After(giveWayWithin)
	way.earlier = nil
	for _, p := range earlier {
		select {
		case <-p.ended:
		case <-c.Done():
			return
		case <-limit:
			return
		}
	}
}
