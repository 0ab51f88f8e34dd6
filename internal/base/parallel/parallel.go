// Package parallel bounds the work in flight during a parallel walk of a tree.
//
// A change takes a round trip between the sites, so a walk is only as fast as the
// number that it has in flight. Leaves wait for room. A branch never does, since
// it holds its place while waiting for its own children: when there is no room
// it runs in its parent's goroutine. So a walk cannot deadlock at any depth.
package parallel

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Size is how many leaves of weight 1 usually run at once: enough for 20,000 a second
// at 25 ms each.
const Size = 512

// A Group is shared by the whole of one walk.
type Group struct {
	size             int64
	leaves, branches *semaphore.Weighted
}

// New returns an idle group of the usual size.
func New() *Group { return NewOfSize(Size) }

// NewOfSize returns an idle group that runs so many leaves at once, and a quarter as many branches.
func NewOfSize(size int64) *Group {
	return &Group{size: size, leaves: semaphore.NewWeighted(size), branches: semaphore.NewWeighted(size / 4)}
}

// Size returns how many leaves of weight 1 run at once.
func (c *Group) Size() int64 { return c.size }

// Leaf waits for room and starts work in the group, unless ctx ends first. The
// work must not use the group, and its weight must not exceed the group's size.
func (c *Group) Leaf(ctx context.Context, group *sync.WaitGroup, weight int64, work func()) {
	if c.leaves.Acquire(ctx, weight) != nil {
		return
	}
	group.Go(func() {
		defer c.leaves.Release(weight)
		work()
	})
}

// Branch starts work in the group if there is room, and otherwise does it now.
func (c *Group) Branch(group *sync.WaitGroup, work func()) {
	if !c.branches.TryAcquire(1) {
		work()
		return
	}
	group.Go(func() {
		defer c.branches.Release(1)
		work()
	})
}
