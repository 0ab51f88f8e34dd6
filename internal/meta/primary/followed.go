package primary

import (
	"slices"
	"sync"
)

// A client names each link or directory that it has followed in only one of the changes on a stream. That change may not be made:
//
//  1. A program looks up a link. Change A, of another program, names the link.
//  2. The first program sends save B, whose path led through the link. B does not name it again.
//  3. A fails, or waits. B is made.
//  4. A dead client's late change replaces the link, and so takes the path from under B.
//
// So B is given all that its stream has named and no admitted change has yet noted.
// See journal/211-rules-on-all-cores.md.

// maxUnnoted bounds a stream's list. The rest count as link zero, which stands for any.
const maxUnnoted = 2048

// unnotedLinks are the links that a stream's changes have named, until overtaken has them.
type unnotedLinks struct {
	mu       sync.Mutex
	arrivals uint64
	links    []unnotedLink // in order of arrival
}

// An unnotedLink was named by the stream's changes from first to last.
type unnotedLink struct{ ino, first, last uint64 }

// arrive takes the links that a stream's next change names, and returns that change's number.
func (u *unnotedLinks) arrive(inos []uint64) (arrival uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.arrivals++
	switch n := len(u.links); {
	case len(inos) == 0:
	case n+len(inos) <= maxUnnoted:
		for _, ino := range inos {
			u.links = append(u.links, unnotedLink{ino, u.arrivals, u.arrivals})
		}
	case n > 0 && u.links[n-1].ino == 0:
		u.links[n-1].last = u.arrivals
	default:
		u.links = append(u.links, unnotedLink{0, u.arrivals, u.arrivals})
	}
	return u.arrivals
}

// before returns the links that came before a change, each once. As a rule there are none.
func (u *unnotedLinks) before(arrival uint64) (inos []uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, link := range u.links {
		if link.first >= arrival {
			break
		}
		inos = append(inos, link.ino)
	}
	slices.Sort(inos)
	return slices.Compact(inos)
}

// noted forgets a change's links, and those that came before it.
func (u *unnotedLinks) noted(arrival uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for len(u.links) > 0 && u.links[0].last <= arrival {
		u.links = u.links[1:]
	}
}
