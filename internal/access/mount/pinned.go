package mount

import (
	"bufio"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files"
)

// A read past the page cache pins the pages of its buffer before the mount hears of it. If they are
// a mapped file's, the kernel may take them out of that file meanwhile, as it does at any mmap, and the
// reply then goes to pages that nothing writes back. So the mount itself writes the bytes to that file.
// That needs the caller to be seen. One that is not, and opens only to read, uses the page cache, which pins nothing.
// See journal/bugs/F11-reads-into-mappings.md.

// mappedNodes is the nodes that have pages which could be stored to.
type mappedNodes struct {
	numbering
	device string   // the mount's, as /proc/TID/maps shows it; empty if the kernel is not this machine's
	nodes  sync.Map // by stIno
	count  atomic.Int32
}

// learnDevice sends no request, as it asks for no attribute.
func (m *mappedNodes) learnDevice(dir string) error {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &stat)
	m.device = deviceName(&stat)
	return err
}

// add counts a node until its last mapper goes.
func (m *mappedNodes) add(n *node) {
	n.mapping.Lock()
	defer n.mapping.Unlock()
	if n.mappers == 0 || m.device == "" {
		return
	}
	if _, replaced := m.nodes.Swap(m.stIno(n.ino), n); !replaced {
		m.count.Add(1)
	}
}

func (m *mappedNodes) remove(n *node) {
	if m.nodes.CompareAndDelete(m.stIno(n.ino), n) {
		m.count.Add(-1)
	}
}

// A mapping is some of a caller's memory, which is shared with a file of this mount's and can be stored to.
type mapping struct {
	memory ranges.Range
	node   *node
	offset uint64
}

// below returns a thread's mappings that begin below an address.
func (m *mappedNodes) below(t thread, limit uint64) (found []mapping) {
	maps, err := os.Open(t.path("maps"))
	if err != nil {
		return nil
	}
	defer maps.Close()
	lines := bufio.NewScanner(maps)
	lines.Buffer(nil, math.MaxInt32) // a line ends with a path
	for lines.Scan() {
		from, rest, _ := strings.Cut(lines.Text(), "-")
		if hex(from) >= limit {
			break
		}
		to, rest, _ := strings.Cut(rest, " ")
		if len(rest) < 4 || rest[1] != 'w' || rest[3] != 's' {
			continue
		}
		if fields := strings.Fields(rest); len(fields) > 3 && fields[2] == m.device {
			ino, _ := strconv.ParseUint(fields[3], 10, 64)
			if n, ok := m.nodes.Load(ino); ok {
				found = append(found, mapping{ranges.Range{From: hex(from), To: hex(to)}, n.(*node), hex(fields[1])})
			}
		}
	}
	return found
}

func hex(text string) uint64 {
	number, _ := strconv.ParseUint(text, 16, 64)
	return number
}

// readBuffers returns the memory that a thread's call reads into, in order, or nothing if it is no read.
func (c systemCall) readBuffers(t thread) []ranges.Range {
	switch c.number {
	case unix.SYS_READ, unix.SYS_PREAD64:
		return []ranges.Range{ranges.Of(c.args[1], c.args[2])}
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return t.vector(c.args[1], c.args[2])
	}
	return nil
}

// readsFrom returns the offset at which a thread's read began, if that is of the given inode.
func (c systemCall) readsFrom(t thread, ino uint64) (offset uint64, ok bool) {
	info := append([]byte("\n"), t.read(fmt.Sprint("fdinfo/", uint32(c.args[0])))...)
	if field(info, "ino") != strconv.FormatUint(ino, 10) {
		return 0, false
	}
	if c.number != unix.SYS_READ && c.number != unix.SYS_READV && int64(c.args[3]) >= 0 {
		return c.args[3], true
	}
	offset, err := strconv.ParseUint(field(info, "pos"), 10, 64) // which moves only when the call returns
	return offset, err == nil
}

// storeIfMapped comes before the reply to a read past the page cache.
func (c *call) storeIfMapped(source *node, data []byte, offset uint64) error {
	if c.fs.mapped.count.Load() == 0 || len(data) == 0 {
		return nil
	}
	t, in, limit := thread(c.from.Pid), c.systemCall(), uint64(0)
	c.stepAside() // /proc may wait for a page fault
	buffers := in.readBuffers(t)
	if len(buffers) == 0 {
		return nil
	}
	for _, buffer := range buffers {
		limit = max(limit, buffer.To)
	}
	mappings := c.fs.mapped.below(t, limit)
	if len(mappings) == 0 {
		return nil
	}
	at, ok := in.readsFrom(t, c.fs.stIno(source.ino))
	if !ok {
		return nil
	}
	stores := map[*node][]files.Store{}
	for _, buffer := range buffers {
		for _, m := range mappings {
			// The part of the buffer that is in the mapping, by the offsets in the source of its bytes.
			from, to := max(buffer.From, m.memory.From), min(buffer.To, m.memory.To)
			if from >= to {
				continue
			}
			from, to = max(at+from-buffer.From, offset), min(at+to-buffer.From, offset+uint64(len(data)))
			if from < to {
				address := buffer.From + from - at
				stores[m.node] = append(stores[m.node], files.Store{Offset: int64(m.offset + address - m.memory.From), Data: data[from-offset : to-offset]})
			}
		}
		at += buffer.To - buffer.From
	}
	for n, some := range stores {
		if err := c.storeFor(n, some); err != nil {
			return err
		}
	}
	return nil
}

// storeFor writes what a caller is storing. It saves too, since the open that it borrows may
// not be the one that the caller will close.
func (c *call) storeFor(n *node, stores []files.Store) error {
	var pages ranges.Set
	for _, s := range stores {
		pages = pages.Union(ranges.Set{ranges.Of(uint64(s.Offset), uint64(len(s.Data)))})
	}
	c.dropRanges(n, pages) // they may have earlier stores
	defer c.dropRanges(n, pages)
	err := n.pages.Load().Save(c)
	if err != nil {
		return err
	}
	for _, f := range n.open.list() {
		if !f.mappable || f.releasing.Load() {
			continue
		}
		// The caller's mapping keeps its own open alive, but another may fail, or be released meanwhile.
		if err = f.SaveStores(c, stores); err == nil || c.Err() != nil {
			break
		}
	}
	return err
}
