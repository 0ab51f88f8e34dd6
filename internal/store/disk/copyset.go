package disk

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// A gate keeps a volume open while it is in use.
type gate struct {
	users sync.RWMutex // held for reading by whatever uses the index or the log
}

// enter reports whether the volume is still open. If so, it stays open until leave.
func (g *gate) enter() bool { return g.users.TryRLock() }

func (g *gate) leave() { g.users.RUnlock() }

// shut waits for all who have entered, and admits no more.
func (g *gate) shut() { g.users.Lock() }

// A copySet is the copies that a disk holds: where each is, and whether it is whole. It
// reads them (reader.go) and notes their damage, but cannot add or delete one.
type copySet struct {
	*folder
	gate
	index    *index // nil until it has been opened
	onDamage func(Name)
	findings atomic.Uint64 // see Disk.Findings

	// deleting is held for reading by a deletion, from its check of the epoch until it is
	// in the index, and for writing by whatever must not see a deletion half done.
	deleting sync.RWMutex
}

// setDamage records what was found of copies, and returns those that are still where
// they were looked for. The others were moved or deleted meanwhile, so nothing was found.
func (s *copySet) setDamage(places []place, to damage, why string) (there []place, err error) {
	s.deleting.Lock()
	defer s.deleting.Unlock()
	var changed []place
	err = s.index.update(func(u *update) error {
		for _, p := range places {
			now, ok, err := u.holds(p)
			if err != nil {
				return err
			} else if !ok {
				continue
			}
			there = append(there, p)
			if now.damage != to {
				u.remove(now)
				now.damage, changed = to, append(changed, p)
				u.insert(now)
				u.backlog.unlogged = true
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(changed) > 0 {
		s.findings.Add(uint64(len(changed)))
		first := changed[0]
		s.Log.Warn(why, "file", s.pathOf(first), "copies", len(changed), "inode", first.Ino, "serial", fmt.Sprintf("%#x", first.Serial))
	}
	if to != undamaged {
		for _, p := range there {
			s.onDamage(p.Name)
		}
	}
	return there, nil
}
