package leases

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const sharedDir = 77

func (s *story) watchesNames(account string) *Holder {
	h := s.mount(account)
	s.say(h, &wire.LeaseRequest{Renewal: 1})
	s.want("granted", s.table.WatchNames(s.now, h, sharedDir, false), true)
	return h
}

func (s *story) gives(name string) (admitted bool) {
	create := &wire.Create{Dir: &wire.Ref{Ino: sharedDir}, Name: []byte(name)}
	touched := []wire.Subject{wire.EntriesSubject(sharedDir)}
	more := s.table.WatchesEndedBy(s.now, nil, touched, &wire.Request{Op: &wire.Request_Create{Create: create}})
	return s.admits(name, append(touched, more...)...)
}

func TestASilentWatcherOfNamesCostsOneLease(t *testing.T) {
	s := newStory(t)
	ada := s.watchesNames("ada")
	s.want("admitted", s.gives("first"), false)
	s.wait(wire.CacheLease)
	s.resumes("first")
	s.want("the next is admitted", s.gives("second"), true)
	s.want("directories with watchers", len(s.table.announced), 0)
	s.want("recalled", s.table.Outbox(ada).Recalled, []uint64{uint64(wire.WatchSubject(sharedDir))})
}

func TestANewWatcherHearsOfTheNamesThatAreWaiting(t *testing.T) {
	s, name := newStory(t), uint64(wire.NameSubject(sharedDir, []byte("first")))
	ada := s.watchesNames("ada")
	s.want("admitted", s.gives("first"), false)
	heard := s.table.Outbox(s.watchesNames("bob")).GetGiven()
	s.want("it has heard", len(heard) == 1 && heard[0].Name == name, true)
	s.say(ada, &wire.LeaseRequest{Released: []uint64{name}})
	s.resumes("first")
}

func TestNobodyElseHoldsADirectoryWhoseNamesAreWatched(t *testing.T) {
	s := newStory(t)
	ada, bob := s.watchesNames("ada"), s.mount("bob")
	s.wait(time.Minute)
	s.want("the watcher may", s.table.MayHold(s.now, ada, sharedDir, 1), true)
	s.want("another may", s.table.MayHold(s.now, bob, sharedDir, 2), false)
	s.say(ada, &wire.LeaseRequest{Released: []uint64{uint64(wire.WatchSubject(sharedDir))}})
	s.want("another may afterwards", s.table.MayHold(s.now, bob, sharedDir, 2), true)
}
