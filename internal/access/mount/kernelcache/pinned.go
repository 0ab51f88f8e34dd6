package kernelcache

import (
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files"
)

// A read past the page cache pins the pages of its buffer before the mount hears of it. If they are
// a mapped file's, the kernel may take them out of that file meanwhile, as it does at any mmap, and the
// reply then goes to pages that nothing writes back. So the mount itself writes the bytes to that file.
// That needs the caller to be traced. A read through the page cache pins nothing.
// See journal/bugs/F11-reads-into-mappings.md.

// mappedNodes is the nodes that have pages which could be stored to.
type mappedNodes struct {
	nodes sync.Map // by st_ino
	count atomic.Int32
}

// add counts a node until its last mapper goes.
func (m *mappedNodes) add(stIno uint64, n *Node) {
	n.mapping.Lock()
	defer n.mapping.Unlock()
	if n.mappers == 0 {
		return
	}
	if _, replaced := m.nodes.Swap(stIno, n); !replaced {
		m.count.Add(1)
	}
}

func (m *mappedNodes) remove(stIno uint64, n *Node) {
	if m.nodes.CompareAndDelete(stIno, n) {
		m.count.Add(-1)
	}
}

// storeIfMapped comes before the reply to a read past the page cache.
func (m *mappedNodes) storeIfMapped(c *Call, source *Node, data []byte, offset uint64) error {
	if m.count.Load() == 0 || len(data) == 0 {
		return nil
	}
	t, in, limit := c.thread(), c.SystemCall(), uint64(0)
	c.stepAside() // /proc may wait for a page fault
	buffers := t.ReadBuffers(in)
	if len(buffers) == 0 {
		return nil
	}
	for _, buffer := range buffers {
		limit = max(limit, buffer.To)
	}
	mappings := t.Of.Mappings(t.ID, limit)
	if len(mappings) == 0 {
		return nil
	}
	at, ok := t.ReadsFrom(in, c.mount.stIno(source.Ino))
	if !ok {
		return nil
	}
	stores := map[*Node][]files.Store{}
	for _, buffer := range buffers {
		for _, mapping := range mappings {
			// The part of the buffer that is in the mapping, by the offsets in the source of its bytes.
			from, to := max(buffer.From, mapping.Memory.From), min(buffer.To, mapping.Memory.To)
			n, ok := m.nodes.Load(mapping.Ino)
			if from >= to || !ok {
				continue
			}
			from, to = max(at+from-buffer.From, offset), min(at+to-buffer.From, offset+uint64(len(data)))
			if from < to {
				address := buffer.From + from - at
				stores[n.(*Node)] = append(stores[n.(*Node)], files.Store{Offset: int64(mapping.Offset + address - mapping.Memory.From), Data: data[from-offset : to-offset]})
			}
		}
		at += buffer.To - buffer.From
	}
	for n, some := range stores {
		if err := c.Inode(n).storeFor(some); err != nil {
			return err
		}
	}
	return nil
}

// storeFor writes what a caller is storing. It saves too, since the open that it borrows may
// not be the one that the caller will close.
func (k Inode) storeFor(stores []files.Store) error {
	c, n := k.c, k.n
	var pages ranges.Set
	for _, s := range stores {
		pages = pages.Union(ranges.Set{ranges.Of(uint64(s.Offset), uint64(len(s.Data)))})
	}
	k.dropRanges(pages) // they may have earlier stores
	defer k.dropRanges(pages)
	err := n.pages.Load().Save(c)
	if err != nil {
		return err
	}
	for _, f := range n.open.List() {
		if !f.Mappable || f.Releasing.Load() {
			continue
		}
		// The caller's mapping keeps its own open alive, but another may fail, or be released meanwhile.
		if err = f.SaveStores(c, stores); err == nil || c.Err() != nil {
			break
		}
	}
	return err
}
