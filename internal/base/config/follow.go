package config

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// lookEvery is how often, at most, a process looks for a change in the file.
const lookEvery = 200 * time.Millisecond

// A follower keeps up with the file that a grid was loaded from, so that a node
// can be replaced without restarting the others.
type follower struct {
	nodes atomic.Pointer[map[string]Node]

	mu     sync.Mutex // held by the one caller who is looking
	looked time.Time
	file   Reloader
}

// A Reloader reads a grid's file whenever that has changed. The zero value has not read it yet.
type Reloader struct{ seen os.FileInfo }

// Reload returns nil if there is nothing new for that grid.
func (r *Reloader) Reload(g *Grid) (*Grid, error) {
	info, err := os.Stat(g.Path())
	if err != nil || r.seen != nil && os.SameFile(info, r.seen) && info.ModTime().Equal(r.seen.ModTime()) && info.Size() == r.seen.Size() {
		return nil, nil
	}
	fresh, err := Load(g.Path())
	if _, unread := errors.AsType[*fs.PathError](err); !unread { // putting that right need not change the file
		r.seen = info
	}
	if err != nil || fresh.ID != g.ID {
		return nil, err
	}
	return fresh, nil
}

// Current returns a node as the file describes it now. A file that is missing,
// invalid or another grid's is ignored, and so is an entry that is older than the
// one known: a mistake there must not stop a process, or bring back a machine that
// was replaced.
func (g *Grid) Current(node Node) Node {
	f := g.follower
	if f == nil {
		return node
	}
	if f.mu.TryLock() {
		f.look(g)
		f.mu.Unlock()
	}
	if now, ok := (*f.nodes.Load())[node.Name]; ok && now.Role == node.Role && now.Replaced > node.Replaced {
		return now
	}
	return node
}

func newFollower(g *Grid) *follower {
	f := &follower{}
	f.nodes.Store(&map[string]Node{})
	f.learn(g.Nodes)
	return f
}

func (f *follower) look(g *Grid) {
	if time.Since(f.looked) < lookEvery {
		return
	}
	f.looked = time.Now()
	if fresh, _ := f.file.Reload(g); fresh != nil {
		f.learn(fresh.Nodes)
	}
}

// learn notes the nodes that have been replaced.
func (f *follower) learn(nodes []Node) {
	known := maps.Clone(*f.nodes.Load())
	for _, n := range nodes {
		if n.Replaced > known[n.Name].Replaced {
			known[n.Name] = n
		}
	}
	f.nodes.Store(&known)
}
