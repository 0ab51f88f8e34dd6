package mount

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/ranges"
)

const statterPID, finderPID = 9001, 9002

// A fakeMachine is one mount's Kernel and Machine. It writes down the mount's notifications, and keeps
// each inode's size as Linux does. It has no pages.
type fakeMachine struct {
	Machine // the rest is never asked for
	fs      fuse.RawFileSystem
	ended   chan struct{}

	mu       sync.Mutex
	notes    []string
	sizes    map[uint64]uint64 // by node
	versions map[uint64]int    // each voids the replies to earlier requests
	call     caller.Call       // that every program is in
	memory   []byte            // every program's, from address zero
	mappings []caller.Mapping
	fdinfo   string
	state    string // a line of every thread's status. With none they seem to have ended
	hidden   bool   // programs' files cannot be seen
}

func (m *fakeMachine) with(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
}

func (m *fakeMachine) Settings() *fuse.InitIn {
	return &fuse.InitIn{Major: 7, Minor: 45, Flags: ^uint32(0), Flags2: ^uint32(0)}
}

func (m *fakeMachine) Serve()                             { <-m.ended }
func (m *fakeMachine) Ended() <-chan struct{}             { return m.ended }
func (m *fakeMachine) StepAside(uint64)                   {}
func (m *fakeMachine) Replied(uint64) <-chan struct{}     { return nil }
func (m *fakeMachine) UnlessBlocked(call func())          { call() }
func (m *fakeMachine) ExpireName(uint64, string)          {}
func (m *fakeMachine) Ticks() (now, step time.Duration)   { return 0, 0 }
func (m *fakeMachine) Prune([]uint64)                     {}
func (m *fakeMachine) Drain(context.Context, uint64) bool { return true }
func (m *fakeMachine) Exited(uint32) bool                 { return false }
func (m *fakeMachine) Job(uint32) uint32                  { return 0 }
func (m *fakeMachine) MemberOf(uint32) uint32             { return 0 }
func (m *fakeMachine) ShowsDescriptors(uint32) bool       { return true }
func (m *fakeMachine) OpenInodes(uint32) map[uint64]bool  { return nil }
func (m *fakeMachine) MayWriteTo(uint32, uint64) bool     { return true }
func (m *fakeMachine) NodeAt(uint32, int32) uint64        { return 0 }
func (m *fakeMachine) IsLocked(uint64) bool               { return true }

func (m *fakeMachine) AwaitPages(context.Context, uint64, bool)            {}
func (m *fakeMachine) Cached(context.Context, uint64, ranges.Range) uint64 { return 0 }

// DropPages writes down only the drops of a whole file. The others come when leases end, and so with time.
func (m *fakeMachine) DropPages(node uint64, r ranges.Range) {
	m.with(func() {
		if m.versions[node]++; r == ranges.All {
			m.notes = append(m.notes, "drop the pages")
		}
	})
}

func (m *fakeMachine) Grow(node, size uint64) {
	m.with(func() {
		m.sizes[node], m.notes = max(m.sizes[node], size), append(m.notes, fmt.Sprint("grow to ", size))
	})
}

func (m *fakeMachine) size(node uint64) (size uint64) {
	m.with(func() { size = m.sizes[node] })
	return size
}

func (m *fakeMachine) setSize(node, size uint64) {
	m.with(func() { m.sizes[node], m.versions[node] = size, m.versions[node]+1 })
}

// getAttr takes the size in the reply, unless that has been voided.
func (m *fakeMachine) getAttr(in fuse.InHeader, flags uint32) (fuse.Attr, fuse.Status) {
	var out fuse.AttrOut
	var asked int
	m.with(func() { asked = m.versions[in.NodeId] })
	status := m.fs.GetAttr(nil, &fuse.GetAttrIn{InHeader: in, Flags_: flags}, &out)
	m.with(func() {
		if status.Ok() && m.versions[in.NodeId] == asked {
			m.sizes[in.NodeId] = out.Size
		}
	})
	return out.Attr, status
}

// Read makes each thread a process of its own. Those from 100 on are the children of the one whose number is a hundredth of theirs.
func (m *fakeMachine) Read(tid uint32, name string) (text []byte) {
	var state string
	if m.with(func() { text, state = []byte(m.fdinfo), m.state }); name == "status" {
		return fmt.Appendf(nil, "Name:\tprogram\n%sTgid:\t%d\nPPid:\t%d\n", state, tid, tid/100)
	}
	return text
}

func (m *fakeMachine) Syscall(_ uint32, into []byte) (text []byte) {
	m.with(func() {
		if a := m.call.Args; m.call != caller.Unknown {
			text = fmt.Appendf(into[:0], "%d %d %d %d %d %d %d 0x7ffc00000000 0x7f0000000000", m.call.Number, a[0], a[1], a[2], a[3], a[4], a[5])
		}
	})
	return text
}

func (m *fakeMachine) Memory(_ uint32, into []byte, from ...ranges.Range) (ok bool) {
	m.with(func() {
		if ok = len(from) == 1 && from[0].To <= uint64(len(m.memory)); ok {
			copy(into, m.memory[from[0].From:])
		}
	})
	return ok
}

func (m *fakeMachine) Mappings(uint32, uint64) (all []caller.Mapping) {
	m.with(func() { all = m.mappings })
	return all
}

func (m *fakeMachine) RoleOf(pid uint32) caller.Role {
	return map[uint32]caller.Role{statterPID: caller.Statter, finderPID: caller.Finder}[pid]
}

func from(pid uint32, node uint64) fuse.InHeader {
	return fuse.InHeader{NodeId: node, Caller: fuse.Caller{Pid: pid}}
}

func (m *fakeMachine) Among(_ uint32, wanted caller.Wanted) (found caller.Inode) {
	m.with(func() {
		if !m.hidden {
			found = fakeInode{m, wanted.Node}
		}
	})
	return found
}

// findersLookup finds a name in the root.
func (m *fakeMachine) findersLookup(name string) uint64 {
	var out fuse.EntryOut
	m.fs.Lookup(nil, new(from(finderPID, fuse.FUSE_ROOT_ID)), name, &out)
	return out.NodeId
}

func (m *fakeMachine) Find(path string, wanted caller.Wanted, _ time.Duration) caller.Inode {
	var out fuse.OpenOut
	in := from(finderPID, m.findersLookup(path))
	if in.NodeId != wanted.Node || !m.fs.Open(nil, &fuse.OpenIn{InHeader: in}, &out).Ok() {
		return nil
	}
	m.getAttr(in, 0)
	m.fs.Release(nil, &fuse.ReleaseIn{InHeader: from(0, in.NodeId), Fh: out.Fh})
	m.with(func() { m.notes = append(m.notes, "a finder opens the file") })
	return fakeInode{m, in.NodeId}
}

func (m *fakeMachine) Touch(_ context.Context, path string) (wait func() error, err error) {
	return func() error {
		in := &fuse.SetAttrIn{SetAttrInCommon: fuse.SetAttrInCommon{InHeader: from(finderPID, m.findersLookup(path))}}
		m.fs.SetAttr(nil, in, new(fuse.AttrOut))
		return nil
	}, nil
}

type fakeInode struct {
	*fakeMachine
	node uint64
}

func (n fakeInode) Size() uint64  { return n.size(n.node) }
func (n fakeInode) Links() uint32 { return 2 }
func (n fakeInode) Close() error  { return nil }

func (n fakeInode) Again() caller.Inode { return n }

// Rights are those of the last reply, as this kernel ignores none.
func (n fakeInode) Rights() caller.Rights {
	fs := n.fs.(*handlers).fs
	return fs.cache.RightsShown(&fs.node(n.node).kernel)
}

func (n fakeInode) Stat(caller.Role) (wait func() error, err error) {
	attr, _ := n.getAttr(from(statterPID, n.node), 0)
	n.with(func() { n.notes = append(n.notes, fmt.Sprint("a child's stat shows ", attr.Size)) })
	return func() error { return nil }, nil
}

func (n fakeInode) WriteBack(caller.Flush) error {
	n.with(func() { n.notes = append(n.notes, "a child has the pages written back") })
	return nil
}

func (n fakeInode) Touch() (pid uint32, wait func() error, err error) {
	return statterPID, func() error {
		in := &fuse.SetAttrIn{SetAttrInCommon: fuse.SetAttrInCommon{InHeader: from(statterPID, n.node)}}
		n.fs.SetAttr(nil, in, new(fuse.AttrOut))
		return nil
	}, nil
}
