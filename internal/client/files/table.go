package files

import (
	"cmp"
	"maps"
	"slices"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// maxOpen is how many vnodes may be open. It is less than a primary keeps, by room for those that are being opened.
	maxOpen = wire.MaxHolds - wire.MaxHolds/16
	// openShare times the room that is left is how many one user may have. So none can take it all.
	openShare = 7
)

// A vnodeTable has every vnode for as long as a handle, or some work, uses it.
type vnodeTable struct {
	newVnode func(ino uint64, private bool) *vnode

	mu     wait.Latch
	shared map[uint64]*vnode // by inode
	users  map[*vnode]int    // of every vnode, shared or private
	made   uint64            // vnodes, ever

	limit   int               // of those that are open
	openers map[*vnode]uint32 // the user who first opened each
	opened  map[uint32]int    // how many that is, by user
}

func newVnodeTable(newVnode func(ino uint64, private bool) *vnode) *vnodeTable {
	return &vnodeTable{
		newVnode: newVnode, shared: map[uint64]*vnode{}, users: map[*vnode]int{},
		limit: maxOpen, openers: map[*vnode]uint32{}, opened: map[uint32]int{},
	}
}

var errTooManyOpen = wire.Errorf(wire.TooManyOpen, "a client may have up to %d, and one user most of those", maxOpen)

func (t *vnodeTable) hasRoom(uid uint32) bool {
	return t.opened[uid] < openShare*(t.limit-len(t.openers))
}

// checkRoom comes before a file is made, so that a refused open seldom leaves one behind.
func (t *vnodeTable) checkRoom(caller *wire.Caller) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.hasRoom(caller.GetUid()) {
		return errTooManyOpen
	}
	return nil
}

// open counts a vnode that has been acquired as open, unless it is already. A primary would free the files
// of a client that had too many, so it fails if there is no room, unless the file has been promised.
func (t *vnodeTable) open(v *vnode, caller *wire.Caller, promised bool) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	uid := caller.GetUid()
	if _, counted := t.openers[v]; counted {
		return nil
	}
	if !promised && !t.hasRoom(uid) {
		return errTooManyOpen
	}
	t.openers[v] = uid
	t.opened[uid]++
	return nil
}

func (t *vnodeTable) close(v *vnode) {
	if uid, counted := t.openers[v]; counted {
		delete(t.openers, v)
		if t.opened[uid]--; t.opened[uid] == 0 {
			delete(t.opened, uid)
		}
	}
}

// acquire returns the inode's shared vnode, or a new private one.
func (t *vnodeTable) acquire(ino uint64, private bool) *vnode {
	t.mu.Lock()
	defer t.mu.Unlock()
	v := t.shared[ino]
	if private || v == nil {
		v = t.newVnode(ino, private)
		t.made++
		v.serial = t.made
		if !private {
			t.shared[ino] = v
		}
	}
	t.users[v]++
	return v
}

// find returns the inode's sharedFile, or nil if it is not open.
func (t *vnodeTable) find(ino uint64) *sharedFile {
	t.mu.Lock()
	defer t.mu.Unlock()
	if v := t.shared[ino]; v != nil {
		return v.shared()
	}
	return nil
}

// retain adds a user to a vnode, unless the last one has already left.
func (t *vnodeTable) retain(v *vnode) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.users[v] == 0 {
		return false
	}
	t.users[v]++
	return true
}

func (t *vnodeTable) release(v *vnode) {
	t.mu.Lock()
	t.users[v]--
	last := t.users[v] == 0
	if last {
		delete(t.users, v)
		t.close(v)
		if !v.private {
			delete(t.shared, v.ino)
		}
	}
	t.mu.Unlock()
	if last {
		v.abandon(errDiscarded)
	}
}

var errDiscarded = wire.Errorf(wire.Interrupted, "the file was closed without saving")

func (t *vnodeTable) all() []*vnode {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.users))
}

// openFiles lists them for the primary. That also keeps their uploads from being swept. Each file has a
// hold for each of its users, as far as the primary has room: it would free the files that did not fit.
func (t *vnodeTable) openFiles() []*wire.Hold {
	var holds, spare []*wire.Hold
	for ino, f := range t.byInode() {
		for i, u := range slices.SortedFunc(maps.Values(f.users), writersFirst) {
			hold := &wire.Hold{Ino: ino, Signature: f.signature, Version: f.version, Until: f.until, Uid: u.uid, OnlyReads: !u.wrote, Pinned: f.pinned}
			hold.OpenProof = f.grant.GetOpenProof()
			if i == 0 {
				hold.UploadStores = f.uploadStores
				holds = append(holds, hold)
			} else {
				spare = append(spare, hold)
			}
		}
	}
	if room := max(wire.MaxHolds-1-len(holds), 0); len(spare) > room { // one more may be the root's
		slices.SortFunc(spare, func(a, b *wire.Hold) int {
			return cmp.Or(writersFirst(user{uid: a.Uid, wrote: !a.OnlyReads}, user{uid: b.Uid, wrote: !b.OnlyReads}), cmp.Compare(a.Ino, b.Ino))
		})
		spare = spare[:room]
	}
	return append(holds, spare...)
}

// An openFile sums up the vnodes of one inode.
type openFile struct {
	signature, version, until uint64 // as in a Hold
	grant                     *wire.Grant
	pinned                    bool
	uploadStores              []uint32
	users                     map[uint32]user
}

func (t *vnodeTable) byInode() map[uint64]*openFile {
	files := map[uint64]*openFile{}
	for _, v := range t.all() {
		v.mu.Lock()
		f := files[v.ino]
		if f == nil {
			f = &openFile{version: v.base.held, users: map[uint32]user{}}
			files[v.ino] = f
		}
		f.version, f.until = min(f.version, v.base.held), max(f.until, v.base.seen+1)
		f.pinned = f.pinned || v.private && !v.onlyWrites
		f.uploadStores = v.addUploadStores(f.uploadStores)
		f.signature = cmp.Or(f.signature, v.base.attr.GetSignature())
		if v.opener != nil {
			f.grant = betterProof(f.grant, v.opener.held())
		}
		users := v.users
		if len(users) == 0 { // it is being opened
			users = []user{{wrote: true}}
		}
		for _, u := range users {
			f.users[u.uid] = user{uid: u.uid, wrote: u.wrote || f.users[u.uid].wrote}
		}
		v.mu.Unlock()
	}
	return files
}

// betterProof chooses between two grants for a file in any order, so that a list that has not changed is not sent again.
func betterProof(a, b *wire.Grant) *wire.Grant {
	if a == nil || b.GetOpenProof() > a.OpenProof {
		return b
	}
	return a
}

func writersFirst(a, b user) int {
	switch {
	case a.wrote == b.wrote:
		return cmp.Compare(a.uid, b.uid)
	case a.wrote:
		return -1
	}
	return 1
}

// A user is someone against whom the stores count what they keep for a vnode.
type user struct {
	uid     uint32
	handles int
	wrote   bool // one of them was for writing
}

// users are a vnode's. They are guarded by vnode.mu.
type users []user

// add counts a new handle.
func (us *users) add(h *Handle) {
	if h.access.held() != nil {
		h.vnode.opener = h.access
	}
	us.dropIdle(h.vnode)
	i := us.index(h.user())
	if i < 0 {
		i, *us = len(*us), append(*us, user{uid: h.user()})
	}
	u := &(*us)[i]
	u.handles, u.wrote = u.handles+1, u.wrote || h.flags.writes()
}

// drop undoes add.
func (us *users) drop(h *Handle) {
	if i := us.index(h.user()); i >= 0 {
		(*us)[i].handles--
	}
	us.dropIdle(h.vnode)
}

func (us users) index(uid uint32) int {
	return slices.IndexFunc(us, func(u user) bool { return u.uid == uid })
}

// dropIdle keeps a writer for as long as there is unsaved work, which may be theirs.
func (us *users) dropIdle(v *vnode) {
	*us = slices.DeleteFunc(*us, func(u user) bool { return u.handles <= 0 && !(u.wrote && v.latest() != nil) })
}

// addUploadStores adds to a sorted set the stores that the vnode's freed buffers rely on. The caller holds v.mu.
func (v *vnode) addUploadStores(stores []uint32) []uint32 {
	for _, d := range [...]*dirtySet{v.saving, v.open} {
		if d == nil {
			continue
		}
		for _, buf := range d.buffers {
			stores = buf.AddStores(stores)
		}
	}
	return stores
}
