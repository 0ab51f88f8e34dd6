package mount

import (
	"slices"
	"sync"
)

// unopened is the handle in a request about a file that the kernel has opened by itself.
const unopened = 0

// maxSpareOpens bounds those that are idle.
const maxSpareOpens = 128

// spareOpens keeps opens that the mount has made for such requests, so that a program's next one finds the same stream.
// Each is for one node and one user.
type spareOpens[T any] struct {
	mu    sync.Mutex
	opens []*spareOpen[T] // the most lately used is last
}

type spareOpen[T any] struct {
	open  T
	node  uint64
	uid   uint32
	users int
}

// use runs a request on an open of its node.
func (s *spareOpens[T]) use(c *call, open func(*call) (T, error), release func(T, *call), do func(T) error) error {
	o := s.take(c)
	if o == nil {
		opened, err := open(c)
		if err != nil {
			return err
		}
		o = &spareOpen[T]{open: opened, node: c.nodeID, uid: c.from.Uid, users: 1}
	}
	err := do(o.open)
	if unwanted := s.giveBack(o); unwanted != nil {
		release(unwanted.open, c)
	}
	return err
}

func (s *spareOpens[T]) take(c *call) *spareOpen[T] {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range slices.Backward(s.opens) {
		if o.node == c.nodeID && o.uid == c.from.Uid {
			o.users++
			return o
		}
	}
	return nil
}

// giveBack returns one that is to be released, or nil.
func (s *spareOpens[T]) giveBack(o *spareOpen[T]) (unwanted *spareOpen[T]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o.users--
	s.opens = append(slices.DeleteFunc(s.opens, func(other *spareOpen[T]) bool { return other == o }), o)
	if idle := slices.IndexFunc(s.opens, func(o *spareOpen[T]) bool { return o.users == 0 }); len(s.opens) > maxSpareOpens && idle >= 0 {
		unwanted = s.opens[idle]
		s.opens = slices.Delete(s.opens, idle, idle+1)
	}
	return unwanted
}
