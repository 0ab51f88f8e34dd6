package mount

import "github.com/hanwen/go-fuse/v2/fuse"

// The kernel keeps every inode that it has met until memory runs short, even those that
// other machines have since removed. Each has a node here, which every garbage collection
// must visit while calls wait. So the mount asks the kernel to let go of the idle ones.
const (
	// keptNodes is how many new nodes must follow a node's last look-up for it to be idle.
	keptNodes = 1 << 16
	// pruneEvery new nodes, the idle ones are looked for.
	pruneEvery = keptNodes / 8
)

// prune runs until the connection ends. The kernel does just what it would for want of
// memory: it keeps whatever is in use, and sends a Forget for the rest.
func (fs *fileSystem) prune() {
	if !fs.kernel.Settings().SupportsNotify(fuse.NOTIFY_PRUNE) {
		return
	}
	for {
		select {
		case <-fs.nodes.grown:
		case <-fs.kernel.Ended():
			return
		}
		for i := range fs.nodes.shards {
			if ids := fs.nodes.idle(&fs.nodes.shards[i]); len(ids) > 0 {
				fs.kernel.Prune(ids)
			}
		}
	}
}

// idle returns a shard's idle nodes, unless it has no more than its share of keptNodes.
// One that the kernel keeps is not returned again until it has been idle as long again.
func (t *nodeTable) idle(s *nodeShard) (ids []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.nodes) <= keptNodes/len(t.shards) {
		return nil
	}
	made := t.made.Load()
	for id, n := range s.nodes {
		if made-n.foundAt >= keptNodes {
			ids, n.foundAt = append(ids, id), made
		}
	}
	return ids
}
